//! Calls to gateways or replicas. A [`Link`] carries them to one server, by datagram or on a
//! session, and a [`Client`] moves between several. Both are handles to a [`machine::Machine`], which
//! makes every decision and does no I/O.

#[cfg(not(target_family = "wasm"))]
pub mod channel;
mod client;
mod dial;
mod driver;
mod gateways;
mod learned;
mod link;
pub mod machine;
#[cfg(not(target_family = "wasm"))]
pub mod names;
mod reads;
mod relay;
mod renewal;
mod sealed;
mod sent;
pub mod sockets;
mod traffic;
pub mod trust;
pub mod wire;

pub use client::Client;
pub use dial::{Dialer, GATEWAY_NAME};
pub use gateways::Gateways;
pub use learned::Learned;
pub use link::Link;
pub use machine::{Connection, Patience};
pub use reads::{CheckedReader, ReadError};
pub use sealed::{Opened, Sealed};
pub use sent::Sent;
pub use traffic::Traffic;
pub use trust::Trust;
