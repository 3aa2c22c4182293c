//! Calls to gateways or replicas. A [`Link`] carries them to one server, by datagram or on a
//! session, and a [`Client`] moves between several.

mod black_hole;
mod budget;
pub mod channel;
mod client;
mod delivery;
mod dial;
mod gateways;
mod link;
mod memory;
pub mod names;
mod ranking;
mod reads;
mod renewal;
mod sent;
pub mod sockets;
mod traffic;
pub mod trust;
pub mod wire;

pub use client::{Client, Connection};
pub use dial::{Dialer, GATEWAY_NAME};
pub use gateways::Gateways;
pub use link::{Link, Patience};
pub use memory::Learned;
pub use reads::{CheckedReader, ReadError};
pub use sent::Sent;
pub use traffic::Traffic;
pub use trust::Trust;
