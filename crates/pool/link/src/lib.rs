//! The proving pool as a gateway sees it: [`Command`]s go into a [`Router`] and [`Event`]s come
//! out. Nothing here does I/O or reads a clock.

mod busy_period;
mod claims;
mod health;
pub mod needs;
mod recalls;
mod route;
mod router;
mod types;
mod voids;
pub mod wire;

pub use health::{STALE_BLOCKS, TICK};
pub use route::{account_digest, rendezvous};
pub use router::{LinkKind, Output, Router};
pub use types::*;

/// Time since any fixed moment. It never moves backward.
pub type Time = std::time::Duration;
