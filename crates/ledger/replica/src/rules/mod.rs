//! The rules of which the [machine](crate::machine) is made, each with no clock, socket or file.

mod admission;
mod callers;
mod clocks;
mod closer;
mod copying;
mod freshness;
mod gathering;
mod outage;
mod pacer;
mod promising;
mod quorum;
mod rate;
mod sequencer;
mod slowness;
mod stall;
mod timeline;

pub use admission::{Admission, MAX_UNPROVED_BLOCKS, NoCredit, StreamId};
pub use callers::Callers;
pub use clocks::{Clocks, Reading};
pub use closer::{Closer, PoolWait};
pub use copying::Copying;
pub use freshness::{FRESH_FOR, Freshness};
pub use gathering::{Gathered, Gathering};
pub use outage::{ClockNote, Outage, Uptime};
pub use pacer::{LONGEST_READ_WAIT, Pacer, Purpose};
pub use promising::{ORPHANED_AFTER, PAUSE_LASTS, PROMISES_PER_SECOND, Promising, Standing};
pub use quorum::{Dissent, Quorum};
pub use sequencer::{GATHER_FOR, Sequencer};
pub use slowness::{Delay, Delays, LOOK_EVERY, PeerReport, Slowness};
pub use stall::{Behind, STALLED_AFTER, Stall};
pub use timeline::Timeline;
