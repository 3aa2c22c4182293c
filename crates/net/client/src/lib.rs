//! Calls to gateways or replicas. A [`Link`] carries them to one server, by datagram or on a
//! session, and a [`Client`] moves between several.

pub mod channel;
mod dial;
mod errand;
mod failover;
mod gateways;
mod link;
mod reads;
pub mod sockets;
mod standing;
pub mod wire;

pub use dial::{Dialer, GATEWAY_NAME};
pub use errand::Sent;
pub use failover::Client;
pub use gateways::{Gateways, Learned};
pub use link::{Link, Patience};
pub use reads::{CheckedReader, ReadError};
