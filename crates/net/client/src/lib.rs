//! Calls to gateways or replicas. A [`Link`] carries them to one server, by datagram or on a
//! session, and a [`Client`] moves between several.

pub mod channel;
mod client;
mod delivery;
mod dial;
mod gateways;
mod link;
mod memory;
mod ranking;
mod reads;
mod sent;
pub mod sockets;
pub mod wire;

pub use client::{Client, Connection};
pub use dial::{Dialer, GATEWAY_NAME};
pub use gateways::Gateways;
pub use link::{Link, Patience};
pub use memory::Learned;
pub use reads::{CheckedReader, ReadError};
pub use sent::Sent;

/// A trial: a phone sends each payment to two gateways at once, in place of hedging.
static SENDS_TO_BOTH: std::sync::LazyLock<bool> =
    std::sync::LazyLock::new(|| std::env::var_os("TALLY_SENDS_TO_BOTH").is_some());
/// A trial: a phone that expects money keeps one subscription, and pings twice a second.
static PINGS_OFTEN: std::sync::LazyLock<bool> =
    std::sync::LazyLock::new(|| std::env::var_os("TALLY_PINGS_OFTEN").is_some());
