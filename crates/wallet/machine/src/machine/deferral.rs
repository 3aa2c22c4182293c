//! Puts off what nobody waits for, when a gateway says that it is clearing an outage's backlog.

use std::time::Duration;

use rand::{CryptoRng, RngExt};
use tally_api::MAX_DEFER;
use tally_timing::SLOWEST_ANSWER;

use super::work::Step;
use crate::Time;

/// The first part of the time is left to receipts and expiries.
const QUIET_PART: u32 = 8;
/// Few wallets have so many notes to claim, and they need the money.
const NOTES_THAT_GO: usize = 8;

#[derive(Clone, Copy, Default)]
pub(super) enum Deferral {
    #[default]
    None,
    Told(Duration),
    Until(Time),
}

impl Deferral {
    /// What has waited once goes out before a gateway can put it off again.
    pub fn hear(&mut self, now: Time, defer: Duration) {
        let has_drawn = self.until().is_some_and(|at| now < at + SLOWEST_ANSWER);
        if !(defer.is_zero() || has_drawn) {
            *self = Self::Told(defer.min(MAX_DEFER));
        }
    }

    pub fn until(self) -> Option<Time> {
        match self {
            Self::Until(time) => Some(time),
            Self::None | Self::Told(_) => None,
        }
    }
}

impl Step<'_> {
    pub fn draw_deferral(&mut self, rng: &mut impl CryptoRng) {
        self.work.deferral = match self.work.deferral {
            // Its caller is waiting.
            _ if self.work.mailbox.claiming => Deferral::None,
            Deferral::Told(time) => {
                Deferral::Until(self.now + rng.random_range(time / QUIET_PART..=time))
            }
            drawn => drawn,
        };
    }

    /// A note that its sender can take back never waits.
    pub fn defers_claim_of(&mut self, positions: &[u64]) -> bool {
        let is_final =
            |at: &u64| (self.core.notes.get(*at)).is_some_and(|it| it.reclaim_ms == u64::MAX);
        positions.len() < NOTES_THAT_GO
            && positions.iter().all(is_final)
            && (self.work.deferral.until()).is_some_and(|at| !self.has_reached(at))
    }
}
