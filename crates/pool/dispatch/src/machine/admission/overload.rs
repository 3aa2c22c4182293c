//! Turns away at once what the pool would not get to.
//!
//! A job in the queue costs its gateway a check, a hold and a caller who keeps asking, whether or not it
//! is proved in the end. A refusal costs one answer. So once the queue is longer than a new payment's
//! time, the pool takes only the payments that it can prove in half of theirs. It keeps a few voids, for
//! the slots that would idle. See `journal/pool-refuses-early.md`.

use std::time::Duration;

use tally_timing::{HICCUP, READING_LIFE, SLOWEST_ANSWER};

use crate::machine::{Class, Dispatcher, Request, Time};

/// A queue of this part of a deadline is gone within one deadline, once the load is half of the pool.
const PART_OF_TIME: u32 = 2;
/// A void joins only a queue that the pool needs less than this for. Gateways call the pool full sooner.
const QUEUE_FOR_VOIDS: Duration = SLOWEST_ANSWER;
/// It leaves a wallet the time to hear `failed` within a minute of the pool having room.
const LONGEST_VOID_PAUSE: Duration = Duration::from_secs(45);
/// A job that its gateway has had for longer may have been promised.
const NEW_FOR: Duration = HICCUP.saturating_mul(5);

impl Dispatcher {
    /// The pause for a job that finds no free slot, if it is not to queue.
    pub(super) fn pause_for(&mut self, now: Time, request: &Request) -> Option<Duration> {
        match request.applicant.class {
            _ if request.held => None,
            Class::Payment => self.pause_for_payment(now, request),
            Class::Claim | Class::BulkClaim => None,
            Class::Void => self.pause_for_void(now),
        }
    }

    /// Those who were turned away come back in turn, as fast as an empty pool could prove them, so that no
    /// slot idles. They come less often as the overload lasts.
    fn pause_for_void(&self, now: Time) -> Option<Duration> {
        let time_for = |jobs: u64| Duration::from_secs_f64(jobs as f64 / self.capacity());
        if self.slots() == 0 || time_for(self.queue.counts().total()) <= QUEUE_FOR_VOIDS {
            return None;
        }
        let turn = time_for(self.turned_away.expected(Class::Void));
        let pause = turn.max(now.saturating_sub(self.last_idle) / 4);
        Some(pause.min(LONGEST_VOID_PAUSE))
    }

    /// It is judged by the whole queue, whatever its ticket says, so no caller gains by coming back early.
    /// A hiccup looks just like the start of a surge, so the pause is only as long as the overload has lasted.
    fn pause_for_payment(&mut self, now: Time, request: &Request) -> Option<Duration> {
        let may_be_promised = request.moved
            || request.waited >= NEW_FOR
            || self.promised.keeps_room_for(request.job.key);
        // Nobody knows when a pool with no prover will be back, or how large.
        if may_be_promised || self.slots() == 0 {
            return None;
        }
        let overload = (self.turned_away.overload.clone()).filter(|it| now < it.end + READING_LIFE);
        let part = overload.as_ref().map_or(1, |_| PART_OF_TIME);
        // Unchecked jobs may be a stranger's, and leave as soon as a prover has seen them.
        let checked = self.shares.counts.payments as f64 / self.service_rate(Class::Payment);
        let wait = self.queueing_time(now, Class::Payment, now);
        let wait = wait.min(Duration::from_secs_f64(checked)) * part;
        if self.is_in_time(now + wait, now.saturating_add(request.time_left)) {
            return None;
        }
        let began = overload.map_or(now, |it| it.start);
        self.turned_away.overload = Some(began..now);
        Some((now - began).min(self.config.max_come_back))
    }
}
