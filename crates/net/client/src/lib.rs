//! Connections to gateways or replicas. A [`Link`] multiplexes calls to one server, and a
//! [`Client`] moves between several.

pub mod channel;
mod failover;
mod link;
mod pace;
mod reads;

pub use failover::Client;
pub use link::{Link, Patience};
pub use reads::{CheckedReader, ReadError};
