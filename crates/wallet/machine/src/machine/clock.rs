//! Takes in headers, and reckons the chain clock from them and the device's own.

use std::time::Duration;

use tally_api::{Call, Cause, Refusal};
use tally_protocol::{CheckedHeader, SignedHeader};
use tally_timing::{READING_LIFE, RETRY_PAUSE};

use super::{
    BlockMark,
    build::FIRST_ATTEMPT,
    calls::{Question, Topic},
    work::{Step, unsound},
};
use crate::Time;

/// A header this recent says what the chain clock is, and not just what it should be.
const RECENT: Duration = READING_LIFE.saturating_mul(10);
/// A guess that is further than this past the last header is more likely a wrong clock, and would
/// sign a deadline as far off.
const LONGEST_GUESS_MS: u64 = 60 * 24 * 3_600_000;

pub(super) fn to_ms(time: Duration) -> u64 {
    time.as_millis().try_into().unwrap_or(u64::MAX)
}

pub(super) fn offset(chain_ms: u64, at: Time) -> i64 {
    let offset = i128::from(chain_ms) - i128::from(to_ms(at));
    offset.clamp(i64::MIN.into(), i64::MAX.into()) as i64
}

impl super::Core {
    pub fn tip_at(&self) -> Time {
        Time::from_nanos(self.tip_at_ns)
    }
}

impl Step<'_> {
    /// What the chain clock should show at `time` on the device's.
    pub fn chain_ms(&self, time: Time) -> u64 {
        to_ms(time).saturating_add_signed(self.core.progress.clock_offset_ms.unwrap_or(0))
    }

    pub fn chain_now(&self) -> u64 {
        self.chain_ms(self.now)
            .max(self.core.progress.seen_clock_ms)
    }

    pub fn has_recent_tip(&self) -> bool {
        self.core.tip.is_some() && self.now.saturating_sub(self.core.tip_at()) <= RECENT
    }

    /// Whether a header has come lately. If not, it asks for one.
    pub fn needs_recent_tip(&mut self) -> bool {
        let recent = self.has_recent_tip();
        if !recent {
            self.ask_once(Topic::Tip, Call::TIP);
        }
        !recent
    }

    /// Whether the wallet has yet to see a block being made. One header alone may be the last before an
    /// outage. If so, it asks for another.
    pub fn needs_moving_tip(&mut self) -> bool {
        let is_moving = (self.work.chain.moved_at).is_some_and(|at| self.now <= at + RECENT);
        let next_at = self.core.tip_at() + self.genesis().shortest_interval();
        if !is_moving && self.has_reached(next_at) {
            self.ask_once(Topic::Tip, Call::TIP);
        }
        !is_moving
    }

    /// Whether the stored offset is missing or plainly wrong. If so, it asks for a header.
    pub fn needs_clock(&mut self) -> bool {
        let progress = &self.core.progress;
        let since_seen = self.chain_ms(self.now).checked_sub(progress.seen_clock_ms);
        let plausible = since_seen.is_some_and(|it| it <= LONGEST_GUESS_MS);
        !(plausible && progress.clock_offset_ms.is_some()) && self.needs_recent_tip()
    }

    /// When to ask again for a header that has reached `clock_ms`. While the chain stands still
    /// the questions grow rarer. The tip may be the last before an outage that is about to end.
    pub fn time_to_look_for(&self, clock_ms: u64, last_asked: Time) -> Time {
        let latest_at = |time| {
            self.chain_ms(time)
                .saturating_add(self.core.tip_set_back_ms)
        };
        let ahead =
            clock_ms.saturating_sub(latest_at(last_asked).max(self.core.progress.seen_clock_ms));
        let overdue = latest_at(self.core.tip_at()).saturating_sub(clock_ms);
        let interval = self.genesis().shortest_interval();
        let least = Duration::from_millis(overdue)
            .min(RETRY_PAUSE)
            .max(interval);
        last_asked.saturating_add(Duration::from_millis(ahead).max(least))
    }

    /// Checks the header that an answer is given at, and refuses one from before the question.
    pub fn check_tip(
        &mut self,
        question: &Question,
        tip: SignedHeader,
    ) -> Result<CheckedHeader, Refusal> {
        let tip = self.headers.check(tip).map_err(unsound)?;
        self.check_same_chain(&tip)?;
        if tip.height < question.min_height {
            let why = "the server answered from an older block";
            return Err(Refusal::new(Cause::Behind, why));
        }
        // An answer may be long on its way, but one to a call that waits can be of any time.
        let sent_at = question.sent_at.filter(|_| question.wait().is_zero());
        let age = Duration::from_millis(tip.interval_ms.into());
        self.saw(&tip, sent_at.map_or(self.now, |at| at.saturating_sub(age)));
        Ok(tip)
    }

    /// `header` was the tip at some time from `earliest` to now. Where the offset cannot be kept,
    /// the header is taken as new, so that deadlines err on the early side.
    pub fn saw(&mut self, header: &CheckedHeader, earliest: Time) {
        let (clock_ms, core) = (self.genesis().clock_at(header), &mut *self.core);
        let last_tip_at = core.tip_at();
        let (progress, first) = (&mut core.progress, core.tip.is_none());
        if header.height < progress.seen.height {
            return;
        }
        let possible = offset(clock_ms, self.now)..=offset(clock_ms, earliest);
        let holds = progress
            .clock_offset_ms
            .is_some_and(|it| possible.contains(&it));
        let (is_new, before) = (
            first || header.height > progress.seen.height,
            progress.clock_offset_ms,
        );
        if first || (is_new && !holds) {
            progress.clock_offset_ms = Some(*possible.start());
        }
        if is_new {
            let is_fresh = !first && self.now <= last_tip_at + FIRST_ATTEMPT;
            self.work.chain.moved_at = is_fresh.then_some(self.now);
            let set_back = before
                .zip(progress.clock_offset_ms)
                .filter(|(old, new)| old > new);
            core.tip_set_back_ms = set_back.map_or(0, |(old, new)| old.abs_diff(new));
        }
        (progress.seen, progress.seen_clock_ms) = (BlockMark::of(header), clock_ms);
        progress.restored_ms = header.restored_ms;
        core.notes.follow_clock(clock_ms.into());
        (core.tip, core.tip_at_ns) = (Some(header.clone()), self.now.as_nanos() as u64);
    }
}
