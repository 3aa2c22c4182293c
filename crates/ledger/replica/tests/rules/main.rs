//! The replica's state machines, in virtual time.

mod beginning;
mod closing;
mod credits;
mod jobs;
mod leading;
mod mirroring;
mod outages;
mod pacing;
mod promising;
mod proving;
mod quorum;
mod slowness;

use std::time::Duration;

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}
