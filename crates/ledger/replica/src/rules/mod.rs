//! The replica's decisions, as state machines with no clock, socket or file of their own. Each
//! `now` is the time since any one moment, on a monotonic clock.

mod admission;
mod clocks;
mod closer;
mod freshness;
mod quorum;
mod sequencer;
mod slowness;
mod stall;
mod timeline;

pub use admission::{Admission, MAX_UNPROVED_BLOCKS, NoCredit, StreamId};
pub use clocks::Clocks;
pub use closer::{Closer, PoolWait};
pub use freshness::{FRESH_FOR, Freshness};
pub use quorum::{Dissent, Quorum};
pub use sequencer::{GATHER_FOR, Sequencer};
pub use slowness::{Delay, Delays, LOOK_EVERY, PeerReport, Slowness};
pub use stall::{Behind, STALLED_AFTER, Stall};
pub use timeline::Timeline;
