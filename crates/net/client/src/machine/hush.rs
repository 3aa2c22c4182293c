//! A phone takes a silence of several gateways for an overload, and falls nearly silent itself.
//!
//! One dead gateway or one lost packet costs a call at most three further packets, so those go out as
//! quickly as ever. Each one after them waits for a pause, until any gateway is heard. See
//! `journal/silence-as-overload.md`.

use std::time::Duration;

use rand::{Rng, RngExt};
use tally_timing::{RETRY_PAUSE, STALL, backoff};

use super::budget::Extra;

/// A copy, a repeat, and a probe of a third gateway.
const QUICK_EXTRAS: u32 = 3;
/// With a round trip, a wallet still learns its outcome within 5 s of an outage's end.
const LONGEST_PAUSE: Duration = RETRY_PAUSE.saturating_mul(2);
/// A wallet adds a pause of its own to a gateway's, and asks again within this.
const RETURNS_WITHIN: Duration = RETRY_PAUSE.saturating_mul(3);

#[derive(Default)]
pub(super) struct Hush {
    /// Since a gateway was last heard.
    packets: Pace,
    dials: Pace,
    /// A gateway has said that it is full, and this is when the phone will have come back.
    full_until: Duration,
}

#[derive(Default)]
struct Pace {
    sent: u32,
    next_at: Duration,
}

impl Hush {
    pub fn allows(&self, now: Duration, extra: Extra) -> bool {
        match extra {
            Extra::Hedge | Extra::Resubscribe => true,
            Extra::Retry | Extra::Move | Extra::Packet => now >= self.packets.next_at,
            // A gateway has just been heard, so the silence is neither a hung one's nor the network's.
            Extra::Redial => now >= self.full_until,
            Extra::Dial => now >= self.dials.next_at.max(self.full_until),
        }
    }

    pub fn handle_sent(&mut self, now: Duration, extra: Extra, rng: &mut impl Rng) {
        let (pace, quick, first, longest) = match extra {
            Extra::Hedge | Extra::Resubscribe | Extra::Redial => return,
            Extra::Retry | Extra::Move | Extra::Packet => {
                let quick = if now < self.full_until {
                    1
                } else {
                    QUICK_EXTRAS
                };
                (&mut self.packets, quick, RETRY_PAUSE, LONGEST_PAUSE)
            }
            Extra::Dial => (&mut self.dials, 1, STALL, 4 * STALL),
        };
        pace.sent += 1;
        if let Some(slow) = pace.sent.checked_sub(quick) {
            pace.next_at = now + backoff(first, longest, slow + 1, rng.random());
        }
    }

    /// A gateway has been heard, or the phone is on another network.
    pub fn end(&mut self) {
        (self.packets, self.dials) = Default::default();
    }

    pub fn handle_full_gateway(&mut self, now: Duration, pause: Duration) {
        self.full_until = now + pause + RETURNS_WITHIN;
    }

    /// Whether a payment that is sent now has been refused, or has met silence, before.
    pub fn has_waited(&self, now: Duration) -> bool {
        now < self.full_until || self.packets.sent > QUICK_EXTRAS
    }
}
