//! The gateway's rules, from a wallet's call to its receipt. `docs/gateway.md` explains them.
//!
//! [`Gateway`] does no I/O and reads no clock. Its owner calls the `handle_*` methods, then
//! [`Gateway::poll_output`] until it is empty, and comes back by [`Gateway::poll_timeout`]. The same
//! inputs give the same outputs. Work that needs no state is left to the owner's other cores:
//! [`Decoded::new`], [`Slice::check`], [`Verification::run`] and [`Receipts::into_replies`].

mod accounts;
mod backlog;
mod block;
mod chain;
mod feed;
mod fitness;
mod gate;
mod gateway;
mod jobs;
pub mod limits;
mod listeners;
mod lost_races;
mod offers;
mod outbox;
mod placed;
mod rate_limit;
mod reads;
mod relayed;
mod replicas;
mod shares;
mod types;
mod watches;

pub use block::{Block, Receipts, Slice, Waits};
pub use fitness::{Trouble, Unfit};
pub use gate::{Gate, Kind, Queue, Totals};
pub use gateway::Gateway;
pub use jobs::{Obstacle, Verdicts, Verification};
pub use reads::{Read, ReadId, ReadKind};
pub use replicas::{FIRST_MIRROR, Probed};
pub use types::{Caller, Client, Config, Decoded, Figures, Output, StreamId};
