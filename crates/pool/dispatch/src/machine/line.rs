//! The line: the queued jobs whose phones may leave, in the order in which they are due.
//!
//! A job joins only if three quarters of the pool could still start every job of the line before it
//! is due, and the line takes every turn from the moment that this would no longer be true. Until
//! then its jobs wait in the fair queue like any other. So no later job can break a promise, and a
//! smaller pool keeps them all while it has three fifths of the slots. See `journal/the-line.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_pool_link::{TAKEN_ALONG, longest_promise};
use tally_timing::HICCUP;

use super::{Class, Dispatcher, JobKey, Time};

/// The part of the pool's proofs that the line counts on.
const SHARE: f64 = 0.75;
/// A gateway judges a quote by its own clock, after the job and the quote have crossed a link.
const SLACK: Duration = HICCUP.saturating_mul(3);

#[derive(Default)]
pub(super) struct Line {
    /// By when each is due, and by arrival.
    jobs: BTreeMap<(Time, u64), JobKey>,
    /// How many are due in each second. None is zero.
    counts: BTreeMap<u64, usize>,
}

impl Line {
    pub fn insert(&mut self, due: Time, arrival: u64, key: JobKey) {
        self.jobs.insert((due, arrival), key);
        *self.counts.entry(due.as_secs()).or_default() += 1;
    }

    pub fn remove(&mut self, due: Time, arrival: u64) {
        self.jobs.remove(&(due, arrival));
        match self.counts.get_mut(&due.as_secs()) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = self.counts.remove(&due.as_secs()),
        }
    }

    /// Whether at this `rate` no job that is due at `due` or later would start late, with `more` due then.
    fn has_room(&self, now: Time, rate: f64, due: Time, more: usize) -> bool {
        let turns_until = |second| Time::from_secs(second).saturating_sub(now).as_secs_f64() * rate;
        let (all, due) = (self.jobs.len() + more, due.as_secs());
        let mut count = more + self.counts.range(..=due).map(|it| it.1).sum::<usize>();
        let later = self.counts.range(due + 1..).map(|it| (*it.0, *it.1));
        let seconds = [(due, 0)].into_iter().chain(later);
        (seconds.take_while(|(second, _)| turns_until(*second) < all as f64)).all(
            |(second, jobs)| {
                count += jobs;
                count as f64 <= turns_until(second)
            },
        )
    }
}

impl Dispatcher {
    /// The line's first job, if the line needs this turn.
    pub(super) fn next_in_line(&self, now: Time) -> Option<JobKey> {
        let (_, &key) = self.line.jobs.first_key_value()?;
        let rate = self.capacity() * SHARE;
        (!self.line.has_room(now, rate, Time::ZERO, 0)).then_some(key)
    }

    /// A checked job joins with the few ancestors that are not due as soon, or not at all.
    pub(super) fn try_to_join_line(&mut self, now: Time, key: JobKey) {
        let entry = &self.jobs[&key];
        let due = entry.due.unwrap_or(self.due_of(now, key));
        let is_later = |key: &JobKey| self.jobs[key].due.is_none_or(|it| it > due);
        let ancestors = self.shares.below(entry.applicant).take_while(is_later);
        let ancestors = Vec::from_iter(ancestors.take(TAKEN_ALONG + 1));
        let rate = self.capacity() * SHARE;
        let fits = || {
            (self.fair_wait(now, key)).is_some_and(|wait| now + wait <= due)
                && ancestors.len() <= TAKEN_ALONG
                && self.line.has_room(now, rate, due, ancestors.len() + 1)
        };
        if entry.due.is_some() || fits() {
            for ancestor in ancestors {
                self.make_due_by(ancestor, due);
                self.quote(now, ancestor);
            }
            self.make_due_by(key, due);
        }
    }

    /// The line is no way around the fair queue, so it takes only a job whose turn there should come in time.
    fn fair_wait(&self, now: Time, key: JobKey) -> Option<Duration> {
        let (class, rank) = self.jobs[&key].queued_as()?;
        let rate = match class {
            Class::Payment => self.service_rate(class),
            // Its sender stays for the outcome, so a copy at a standby would only be more work.
            Class::Void => return None,
            // Later payments may leave them no more, and the two kinds take turns.
            _ => self.capacity() / f64::from(2 * self.config.claim_every),
        };
        let ahead = self.queue.census(class).ahead_of(rank.place);
        let ahead = ahead.min(self.jobs[&key].found_ahead + 1);
        Some(rank.place.saturating_sub(now) + Duration::from_secs_f64(ahead as f64 / rate))
    }

    /// A job that was promised elsewhere, or with no quote, joins whether it fits or not.
    pub fn handle_promise(&mut self, now: Time, key: JobKey) {
        if self.jobs.get(&key).is_some_and(|it| it.due.is_none()) {
            self.make_due_by(key, self.due_of(now, key));
            self.quote(now, key);
        }
    }

    fn due_of(&self, now: Time, key: JobKey) -> Time {
        now + longest_promise(self.jobs[&key].deadline.saturating_sub(now)).saturating_sub(SLACK)
    }

    pub(super) fn make_due_by(&mut self, key: JobKey, due: Time) {
        let entry = self.jobs.get_mut(&key).expect("the caller found the job");
        let due = entry.due.map_or(due, |it| it.min(due));
        let before = entry.due.replace(due);
        if entry.queued_as().is_some() {
            before.inspect(|it| self.line.remove(*it, entry.arrival));
            self.line.insert(due, entry.arrival, key);
        }
    }
}
