//! A shop that is paid a few times a second would spend a proof on nearly every note, so a watcher
//! that keeps making small claims gathers them. See `journal/fewer-proofs.md`.

use std::time::Duration;

use crate::Time;

/// With the claim's own time, this stays short of what makes a standby take over.
const GAP: Duration = Duration::from_millis(750);
/// So many small claims go with no wait, which is all that a quiet shop ever needs.
const BURST: u32 = 16;
/// A claim of this many notes costs each of them little, so a busy shop never waits either.
const WORTH_A_PROOF: usize = 8;

/// When a watcher claims final notes.
#[derive(Clone, Copy, Default)]
pub struct ClaimPace {
    /// Each small claim moves this on by a gap.
    paid_until: Time,
}

impl ClaimPace {
    pub fn soonest(self, notes: usize) -> Time {
        match notes < WORTH_A_PROOF {
            true => self.paid_until.saturating_sub(GAP * (BURST - 1)),
            false => Time::ZERO,
        }
    }

    pub fn count(&mut self, now: Time, notes: usize) {
        if notes < WORTH_A_PROOF {
            self.paid_until = self.paid_until.max(now) + GAP;
        }
    }
}
