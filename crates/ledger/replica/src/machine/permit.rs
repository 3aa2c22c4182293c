//! Whether this replica may answer clients. It is a plain value, so that reads need not ask the machine.

use std::time::Duration;

use tally_api::{Cause, Refusal};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Permit {
    pub(super) has_diverged: bool,
    /// Why the disk is not known to hold every committed block.
    pub(super) hold: Option<&'static str>,
    pub(super) fresh_until: Duration,
    /// The tip's.
    pub(super) height: u64,
    /// The highest block for which this replica or a peer holds a proof.
    pub(super) proved: u64,
}

impl Permit {
    /// A mirror's, which nothing but its lease limits.
    pub(crate) fn until(fresh_until: Duration, height: u64, proved: u64) -> Self {
        Self {
            fresh_until,
            height,
            proved,
            ..Self::default()
        }
    }

    pub fn time_left(&self, now: Duration) -> Result<Duration, Refusal> {
        self.check(now).map(|()| self.fresh_until - now)
    }

    /// Covers any tip that is read after this permit was.
    pub fn check(&self, now: Duration) -> Result<(), Refusal> {
        let unavailable = |why| Err(Refusal::new(Cause::Unavailable, why));
        if self.has_diverged {
            unavailable("this replica disagrees with the majority, and has stopped serving")
        } else if let Some(why) = self.hold {
            unavailable(why)
        } else if now < self.fresh_until {
            Ok(())
        } else if self.height < self.proved {
            let height = self.height;
            let why = format!("this replica is catching up, and is at block {height}");
            Err(Refusal::new(Cause::Behind, why))
        } else {
            unavailable("this replica is rejoining, or is cut off from the others")
        }
    }
}
