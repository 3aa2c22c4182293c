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
    /// The pause for a job that finds no free slot, if it is not to queue. A hiccup looks just like the
    /// start of a surge, so an overload is trusted to last only as long again as it has.
    pub(super) fn pause_for(&mut self, now: Time, request: &Request) -> Option<Duration> {
        match request.applicant.class {
            _ if request.held => None,
            Class::Payment => self.pause_for_payment(now, request),
            Class::Claim | Class::BulkClaim => None,
            Class::Void => {
                let room = QUEUE_FOR_VOIDS.as_secs_f64() * self.capacity();
                let is_full = self.slots() > 0 && self.queue.counts().total() as f64 > room;
                is_full.then(|| now.saturating_sub(self.last_idle).min(LONGEST_VOID_PAUSE))
            }
        }
    }

    /// It is judged by the whole queue, whatever its ticket says, so no caller gains by coming back early.
    fn pause_for_payment(&mut self, now: Time, request: &Request) -> Option<Duration> {
        let may_be_promised =
            request.moved || request.waited >= NEW_FOR || self.line.keeps_room_for(request.job.key);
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
