//! Which dispatchers a gateway pings, and how often.
//!
//! While its own zone can take its jobs, it holds the other zones' dispatchers *in reserve*: their links
//! stay open, so that turning to them takes no handshake, but it does not ping them. The rest are pinged
//! every tick while work is out or something is in doubt, and otherwise just often enough for them to
//! know that they are used. See `journal/quiet-fleet.md`.

use std::time::Duration;

use tally_timing::{READING_LIFE, STALL};

use super::{Dispatcher, Dispatchers, LAGGING_BLOCKS, MARGIN, TICK};
use crate::Time;
use crate::wire::{self, Ping, Status, WHOLE_SHARE};

/// Well within the time for which a dispatcher believes a ping.
const IDLE_ROUND: Duration = TICK.saturating_mul(12);
/// The other zones stay out of reserve for this long after they were last needed.
const LINGER: Duration = READING_LIFE;
/// Jobs leave their zone before this part of its slots is taken. All gateways there count on the
/// same free slots until their next news, and a job that has to queue costs a check.
const ZONE_MARGIN: u32 = 32;

#[derive(Default)]
pub(super) struct Attention {
    needs_all_until: Time,
    tip_came: Option<Time>,
    next_round: Time,
    /// The last round's `uses` and `reserves`.
    told: [u64; 2],
}

impl Dispatcher {
    fn is_overdue(&self, now: Time) -> bool {
        let mut unanswered = self.rounds.iter().filter(|it| it.took.is_none());
        unanswered.any(|it| self.distance.excess(now - it.sent) > MARGIN.slack)
    }

    fn is_in_doubt(&self, now: Time, tip: u64) -> bool {
        self.used_since.is_none()
            || !self.can_prove(tip)
            || !self.health.evidence.is_clear()
            || self.is_overdue(now)
    }
}

impl Dispatchers {
    /// One that owes no answer is taken to keep up with the chain, unless that leaps.
    pub fn handle_tip(&mut self, now: Time, tip: u64) {
        let advance = u64::from(tip > std::mem::replace(&mut self.tip, tip));
        self.attention.tip_came = Some(now);
        for it in self.all.values_mut().filter(|it| !it.owes_answer()) {
            if let Some(height) = it.status.as_mut().and_then(|it| it.height.as_mut()) {
                *height = match it.is_in_reserve {
                    true => tip,
                    false => height.saturating_add(advance).min(tip).max(*height),
                };
            }
        }
    }

    pub fn near_with_room(&self) -> impl Iterator<Item = (u32, &Status)> {
        let near = self.in_use_where(|it| it.is_near);
        near.filter(|(_, it)| it.free_slots > it.slots / ZONE_MARGIN)
    }

    pub fn is_in_reserve(&self, index: u32) -> bool {
        self.all.get(&index).is_some_and(|it| it.is_in_reserve)
    }

    /// One dispatcher alone has none to be judged against, and a zone that gets no blocks cannot tell
    /// whether the others do.
    fn zone_is_enough(&self, now: Time) -> bool {
        let mut near = self.watched().map(|(_, it)| it).filter(|it| it.is_near);
        let is_current = |it: &Dispatcher| it.height() >= self.tip.checked_sub(LAGGING_BLOCKS);
        near.clone().count() > 1
            && near.any(|it| is_current(it) && !it.is_overdue(now) && !it.lacks_room(now))
            && self.near_with_room().next().is_some()
            && self.attention.tip_came.is_none_or(|it| now < it + STALL)
    }

    /// Call it every tick. Returns the pings to send.
    pub fn pings(&mut self, now: Time) -> Vec<(u32, Ping)> {
        if !self.zone_is_enough(now) {
            self.attention.needs_all_until = now + LINGER;
        }
        let (mut uses, mut reserves, mut is_urgent) = (0, 0, false);
        for (&index, it) in self.all.iter_mut().filter(|(_, it)| it.is_connected) {
            let needs_pings = it.jobs > 0 || it.is_in_doubt(now, self.tip);
            it.is_in_reserve = !(it.is_near || needs_pings || now < self.attention.needs_all_until)
                && it.is_in_use(self.tip)
                && it.status.is_some_and(|it| it.has_near_gateway);
            is_urgent |= needs_pings;
            if it.is_in_reserve {
                reserves |= wire::bit(index);
                it.rounds.clear();
            } else if it.is_in_use(self.tip) {
                uses |= wire::bit(index);
            }
        }
        let told = std::mem::replace(&mut self.attention.told, [uses, reserves]);
        if !is_urgent && told == [uses, reserves] && now < self.attention.next_round {
            return Vec::new();
        }
        self.attention.next_round = now + IDLE_ROUND - TICK / 2;
        let round = self.start_round(now);
        let ping = |(index, it): (u32, &Dispatcher)| {
            let ping = Ping {
                round,
                sent_us: now.as_micros() as u64,
                share: match it.is_in_use(self.tip) {
                    true => WHOLE_SHARE / (uses | reserves).count_ones(),
                    false => 0,
                },
                uses,
                reserves,
                is_near: it.is_near,
                ..Ping::default()
            };
            (index, ping)
        };
        // One that goes into reserve is told so.
        let connected = self.connected();
        let pinged = connected.filter(|(index, _)| reserves & told[1] & wire::bit(*index) == 0);
        pinged.map(ping).collect()
    }
}
