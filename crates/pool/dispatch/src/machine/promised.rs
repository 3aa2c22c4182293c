//! The promised queue: the queued jobs whose phones may leave, in the order in which they are due.
//!
//! A job joins only if three quarters of the pool could still start every job of the queue before it
//! is due, and the queue takes every turn from the moment that this would no longer be true. Until
//! then its jobs wait in the fair queue like any other. So no later job can break a promise, and a
//! smaller pool keeps them all while it has three fifths of the slots. See `journal/the-line.md`.
//!
//! A fault can leave one dispatcher with fewer than that, or with another's jobs. Its queue is then
//! [short](needs::SHORT): it goes by deadline, no queue takes a new job, and the others take over its
//! first jobs. See `journal/lines-share-the-pool.md`.

use std::time::Duration;

use foldhash::HashMap;
use tally_pool_link::needs::{self, Needs, PromisedNeed};
use tally_pool_link::{TAKEN_ALONG, longest_promise};
use tally_timing::HICCUP;

use super::schedule::{Counts, Schedule};
use super::{Class, Dispatcher, JobKey, TICK, Time};

/// The part of the pool's proofs that the queue counts on.
const SHARE: f64 = 0.75;
/// A gateway judges a quote by its own clock, after the job and the quote have crossed a link.
const SLACK: Duration = HICCUP.saturating_mul(3);
/// Jobs with one deadline reach a dispatcher with slightly different ones. This is paid out of [`SLACK`].
const SAME_TIME: Duration = HICCUP;

/// What the queue owes a job.
#[derive(Clone, Copy)]
pub(super) struct Due {
    /// It starts by then, while the queue is not short.
    pub start: Time,
    /// Its own, or that of a job which is built on it.
    pub deadline: Time,
}

impl Due {
    fn of(now: Time, deadline: Time) -> Self {
        let start = now + longest_promise(deadline.saturating_sub(now)).saturating_sub(SLACK);
        Self { start, deadline }
    }

    fn min(self, other: Self) -> Self {
        Self {
            start: self.start.min(other.start),
            deadline: self.deadline.min(other.deadline),
        }
    }
}

#[derive(Default)]
pub(super) struct PromisedQueue {
    by_start: Schedule,
    by_deadline: Schedule,
    /// The jobs that left with their gateway's link. Its journal or its standby may bring them back.
    away: HashMap<JobKey, Due>,
    /// The starts of those that are here and of those that are away.
    booked: Counts,
    /// As of the last tick.
    need: u32,
    another_is_short: bool,
    /// The fraction of a job that the last tick did not hand over.
    to_hand_over: f64,
}

impl PromisedQueue {
    pub fn insert(&mut self, due: Due, arrival: u64, key: JobKey) {
        self.by_start.insert(due.start, arrival, key);
        self.by_deadline.insert(due.deadline, arrival, key);
        self.booked.add(due.start);
    }

    pub fn remove(&mut self, due: Due, arrival: u64) {
        self.by_start.remove(due.start, arrival);
        self.by_deadline.remove(due.deadline, arrival);
        self.booked.remove(due.start);
    }

    pub fn keep_room(&mut self, key: JobKey, due: Due) {
        self.free_room(key);
        self.away.insert(key, due);
        self.booked.add(due.start);
    }

    pub fn keeps_room_for(&self, key: JobKey) -> bool {
        self.away.contains_key(&key)
    }

    pub fn free_room(&mut self, key: JobKey) {
        if let Some(due) = self.away.remove(&key) {
            self.booked.remove(due.start);
        }
    }

    pub fn free_expired_room(&mut self, now: Time) {
        for (_, due) in self.away.extract_if(|_, due| due.deadline <= now) {
            self.booked.remove(due.start);
        }
    }

    pub fn need(&self) -> u32 {
        self.need
    }

    fn is_short(&self) -> bool {
        self.need > needs::SHORT
    }
}

impl Dispatcher {
    /// The queue's first job, if the queue needs this turn.
    pub(super) fn next_promised(&self, now: Time) -> Option<JobKey> {
        let (queue, rate) = (&self.promised, self.capacity() * SHARE);
        if queue.is_short() {
            return queue.by_deadline.first();
        }
        let first = queue.by_start.first()?;
        (!queue.by_start.counts.has_room(now, rate, Time::ZERO, 0)).then_some(first)
    }

    /// Measures the queue's need, and hands its first jobs back if others can better afford them.
    pub(super) fn share_promised_jobs(&mut self, now: Time) {
        let last_start = self.proof_time + self.config.commit_margin;
        let rate = self
            .promised
            .by_deadline
            .counts
            .least_rate(now + last_start);
        let need = rate / self.capacity() * f64::from(needs::ALL_SLOTS);
        self.promised.need = (need as u32).min(needs::GREATEST);
        let mut queues = self.other_needs(now);
        self.promised.another_is_short = queues.iter().any(|it| it.need > needs::SHORT);
        queues.push(PromisedNeed {
            dispatcher: self.index,
            slots: self.slots(),
            need: self.promised.need,
        });
        let slots = Needs::of(queues.into_iter()).slots_for(self.index);
        let count = self.promised.to_hand_over + slots * TICK.div_duration_f64(self.proof_time);
        self.promised.to_hand_over = count.fract();
        for _ in 0..count as usize {
            let Some(key) = self.promised.by_deadline.first() else {
                break;
            };
            self.give_back(now, key);
        }
    }

    /// A checked job joins with the few ancestors that are not due as soon, or not at all.
    pub(super) fn try_to_promise(&mut self, now: Time, key: JobKey) {
        let entry = &self.jobs[&key];
        let mut due = entry.due.unwrap_or(Due::of(now, entry.deadline));
        let start_of = |key: JobKey| self.jobs[&key].due.map(|it| it.start);
        let parent = self.shares.below(entry.applicant).next().and_then(start_of);
        if entry.due.is_none()
            && let Some(start) = parent.filter(|it| *it <= due.start + SAME_TIME)
        {
            due.start = due.start.max(start);
        }
        let is_later = |key: &JobKey| start_of(*key).is_none_or(|it| it > due.start);
        let ancestors = self.shares.below(entry.applicant).take_while(is_later);
        let ancestors = Vec::from_iter(ancestors.take(TAKEN_ALONG + 1));
        let (queue, rate) = (&self.promised, self.capacity() * SHARE);
        let fits = || {
            !(queue.is_short() || queue.another_is_short)
                && (self.fair_wait(now, key)).is_some_and(|wait| now + wait <= due.start)
                && ancestors.len() <= TAKEN_ALONG
                && (queue.booked).has_room(now, rate, due.start, ancestors.len() + 1)
        };
        if entry.due.is_some() || fits() {
            for ancestor in ancestors {
                self.make_due_by(ancestor, due);
                self.quote(now, ancestor);
            }
            self.make_due_by(key, due);
        }
    }

    /// The queue is no way around the fair queue, so it takes only a job whose turn there should come in time.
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
        self.handle_promise_by(now, key, Time::MAX);
    }

    /// Its gateway or another queue may know an earlier `deadline` for it than its own.
    pub(super) fn handle_promise_by(&mut self, now: Time, key: JobKey, deadline: Time) {
        let is_news = |due: Option<Due>| due.is_none_or(|it| deadline < it.deadline);
        if let Some(entry) = self.jobs.get(&key).filter(|it| is_news(it.due)) {
            self.make_due_by(key, Due::of(now, deadline.min(entry.deadline)));
            self.quote(now, key);
        }
    }

    pub(super) fn make_due_by(&mut self, key: JobKey, due: Due) {
        let entry = self.jobs.get_mut(&key).expect("the caller found the job");
        let due = entry.due.map_or(due, |it| it.min(due));
        let before = entry.due.replace(due);
        if entry.queued_as().is_some() {
            before.inspect(|it| self.promised.remove(*it, entry.arrival));
            self.promised.insert(due, entry.arrival, key);
        }
    }
}
