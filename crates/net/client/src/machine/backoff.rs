//! A phone takes a silence of several gateways for an overload, and falls nearly silent itself.
//!
//! One dead gateway or one lost packet costs a call at most three further packets, so those go out as
//! quickly as ever. Each one after them waits for a pause, until any gateway is heard. See
//! `journal/silence-as-overload.md`.

use std::time::Duration;

use rand::{Rng, RngExt};
use tally_timing::{RETRY_PAUSE, STALL, backoff};

use super::budget::Extra;

/// A copy, a repeat, and a probe of a third gateway. A phone that was told of an overload does without the last.
const QUICK_EXTRAS: u32 = 3;
/// With a round trip, a wallet still learns its outcome within 5 s of an outage's end.
const LONGEST_PAUSE: Duration = RETRY_PAUSE.saturating_mul(2);
/// Dials' pauses grow fourfold up to this, once a full gateway has shown that datagrams pass. Until then a
/// dial may be the phone's only way, and the budget alone slows it.
const LONGEST_DIAL_PAUSE: Duration = STALL.saturating_mul(32);
/// A wallet adds a pause of its own to a gateway's, and asks again within this.
const RETURNS_WITHIN: Duration = RETRY_PAUSE.saturating_mul(3);

#[derive(Default, Clone, Copy)]
pub(super) struct Backoff {
    /// Since a gateway was last heard.
    packets: Pace,
    dials: Pace,
    /// When the phone will be back from the last pause that a full gateway gave it, and how long that was.
    full_until: Duration,
    told: Duration,
    /// The same for its last payment.
    refused_until: Duration,
}

#[derive(Default, Clone, Copy)]
struct Pace {
    sent: u32,
    next_at: Duration,
}

impl Backoff {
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
        match extra {
            Extra::Hedge | Extra::Resubscribe | Extra::Redial => {}
            Extra::Retry | Extra::Move | Extra::Packet => {
                let is_full = now < self.full_until;
                self.packets.sent += 1;
                let slow = (self.packets.sent + u32::from(is_full)).checked_sub(QUICK_EXTRAS);
                if let Some(slow) = slow {
                    // The answer that it has missed would most likely have given that pause again.
                    let least = self.told * u32::from(is_full);
                    let [first, longest] = [RETRY_PAUSE, LONGEST_PAUSE].map(|it| it.max(least));
                    self.packets.next_at = now + backoff(first, longest, slow + 1, rng.random());
                }
            }
            Extra::Dial => {
                let doublings = 2 * self.dials.sent + 1;
                self.dials.sent += 1;
                let was_full = !self.told.is_zero() && now < self.full_until + LONGEST_DIAL_PAUSE;
                let longest = if was_full { LONGEST_DIAL_PAUSE } else { STALL };
                self.dials.next_at = now + backoff(STALL, longest, doublings, rng.random());
            }
        }
    }

    /// A gateway has been heard, or the phone is on another network.
    pub fn end(&mut self) {
        (self.packets, self.dials) = Default::default();
    }

    pub fn refund_dial(&mut self) {
        self.dials = Pace::default();
    }

    pub fn is_on(&self) -> bool {
        !self.packets.next_at.is_zero()
    }

    pub fn handle_full_gateway(&mut self, now: Duration, pause: Duration, is_payment: bool) {
        (self.full_until, self.told) = (now + pause + RETURNS_WITHIN, pause);
        if is_payment {
            self.refused_until = self.full_until;
        }
    }

    /// Any other answer shows that its gateway has room.
    pub fn handle_answer(&mut self, is_payment: bool) {
        self.full_until = Duration::ZERO;
        if is_payment {
            self.refused_until = Duration::ZERO;
        }
    }

    /// Whether a payment that is sent now has been refused, or has met silence, before.
    pub fn has_waited(&self, now: Duration) -> bool {
        now < self.refused_until || self.packets.sent > QUICK_EXTRAS
    }
}
