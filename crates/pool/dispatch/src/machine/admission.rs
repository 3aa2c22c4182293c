//! Who gets in, what they are quoted, and what the others are told.
//!
//! The queue is sorted by place, which is the time of first asking. When it is full, an earlier
//! place pushes out the latest. No room is ever kept for a ticket holder.

mod overload;

use std::time::Duration;

use smallvec::smallvec;
use tally_pool_link::wire;
use tally_timing::RETRY_PAUSE;

use super::attempts::Strikes;
use super::job::{Check, Entry, Stage};
use super::{Applicant, Cause, Class, Dispatcher, JobKey, Request, Task, Ticket, Time};

/// No place is further than this from now, which bounds the census whatever another clock says.
pub(super) const MAX_SENIORITY: Duration = Duration::from_secs(3600);
/// Times to come back are shortened by up to this share, so that a burst does not return as one.
const COME_BACK_SPREAD: f64 = 0.2;
/// Payments push claims out of a full queue, down to one part in this many of its bytes.
const CLAIMS_PART: usize = 16;
/// Held jobs cannot be pushed out, so they may take only one part in this many.
const HELD_PART: usize = 4;
/// Anyone can name an anchor that never comes, so those jobs count apart.
const MAX_PARKED_BYTES: usize = 256 << 20;
const CLAIMS: [Class; 2] = [Class::Claim, Class::BulkClaim];

impl Dispatcher {
    pub fn handle_request(&mut self, now: Time, request: Request) {
        let (key, caller, applicant) = (request.job.key, request.caller, request.applicant);
        if let Some(made) = self.proofs.get(&key) {
            return self.give_proof(caller, made.proved.clone());
        }
        self.note_call(caller, key);
        if self.jobs.contains_key(&key) {
            return self.add_copy(now, request);
        }
        if let Some(&Strikes { refused_until, .. }) = self.strikes.get(&key)
            && now < refused_until
        {
            return self.refuse(caller, &Cause::GivenUp.refusal(refused_until - now));
        }
        let ticket = (self.tickets.check(applicant, &request.ticket))
            .filter(|shown| now <= shown.come_back + self.config.ticket_life);
        if let Some(ticket) = &ticket {
            self.turned_away.leave(ticket);
        } else if !request.moved {
            self.counters.offered[applicant.class] += 1;
            self.arrivals_of[applicant.class].since_sample += 1;
        }
        let deadline = now.saturating_add(request.time_left);
        if !self.is_in_time(now, deadline) {
            self.counters.out_of_time += 1;
            return self.refuse(caller, &Cause::OutOfTime.refusal(Duration::ZERO));
        }
        let place = (now.saturating_sub(request.waited))
            .min(ticket.map_or(now, |ticket| ticket.place))
            .max(now.saturating_sub(MAX_SENIORITY));
        let is_bound = self.chain.can_bind(request.job.anchor_height);
        if !is_bound && self.parked_bytes + request.job.bytes > MAX_PARKED_BYTES {
            return self.refuse(caller, &Cause::Full.refusal(RETRY_PAUSE / 2));
        }
        if let Err((cause, pause)) = self.make_room(now, place, &request) {
            self.departed.insert(applicant, deadline);
            let refusal = self.give_ticket(now, applicant, place, cause, pause);
            return self.refuse(caller, &refusal);
        }

        self.promised.free_room(key);
        self.arrivals += 1;
        self.bytes += request.job.bytes;
        let strikes = self.strikes.remove(&key);
        let (attempts, rounds) = strikes.map_or((0, 0), |it| (it.count, it.rounds));
        let entry = Entry {
            job: request.job,
            applicant,
            asked: place,
            arrival: self.arrivals,
            admitted: now,
            found_ahead: 0,
            deadline,
            due: None,
            callers: smallvec![caller],
            stage: Stage::Passing,
            check: Check::NotWanted,
            checks_sent: 0,
            attempts,
            pardons: 0,
            rounds,
        };
        self.jobs.insert(key, Box::new(entry));
        match (is_bound, request.held) {
            (false, is_held) => self.park(key, is_held),
            (true, true) => self.set_stage(key, Stage::Held),
            (true, false) => self.start_or_queue(now, key),
        }
        if request.held || request.check {
            self.want_check(now, key);
        }
    }

    pub(super) fn start_or_queue(&mut self, now: Time, key: JobKey) {
        if let Some(prover) = self.provers.next_with_room(now, Task::Prove) {
            return self.start_if_in_time(now, prover, key);
        }
        let entry = self.jobs.get_mut(&key).expect("the caller found the job");
        let (class, place, check) = (entry.applicant.class, entry.asked, entry.check);
        entry.found_ahead = self.queue.census(class).ahead_of(place);
        self.queue_at(key, class, place, false);
        match check {
            Check::Passed => return self.charge_account(now, key),
            _ => self.plan_check(now, key),
        }
        self.quote(now, key);
    }

    /// The time to its proof, if it is queued.
    pub(super) fn wait_of(&self, now: Time, key: JobKey) -> Option<Duration> {
        let (class, rank) = self.jobs.get(&key)?.queued_as()?;
        Some(self.expected_wait(now, class, rank.place))
    }

    /// Decides whether a job may stay, pushing out others if that makes it fit. A refusal may have a pause
    /// of its own, in place of the time until there is room.
    fn make_room(
        &mut self,
        now: Time,
        place: Time,
        request: &Request,
    ) -> Result<(), (Cause, Option<Duration>)> {
        let (class, bytes) = (request.applicant.class, request.job.bytes);
        if request.held && self.held_bytes + bytes > self.config.max_bytes / HELD_PART {
            return Err((Cause::Full, None));
        }
        if !request.held && self.free_slots() > 0 {
            return Ok(());
        }
        if (request.own_proof).is_some_and(|own| own < self.expected_wait(now, class, place)) {
            return Err((Cause::FasterOnDevice, None));
        }
        if let Some(pause) = self.pause_for(now, request) {
            return Err((Cause::Full, Some(pause)));
        }
        while self.bytes - self.parked_bytes + bytes > self.config.max_bytes {
            let victim = self.victim(now, class, place).ok_or((Cause::Full, None))?;
            self.evict(now, victim);
        }
        Ok(())
    }

    /// First a void, then a job that is beyond its account's share, then one of the kind that has too
    /// much of the queue, then one of the same class that came later. A void pushes out only a void.
    fn victim(&self, now: Time, class: Class, place: Time) -> Option<JobKey> {
        let later_than = |classes, place| {
            let (rank, key) = self.queue.last(classes)?;
            (rank.place > place).then_some(key)
        };
        let reserve = (self.config.max_bytes / CLAIMS_PART) as u64;
        let other_kind = match (class, self.queue.bytes().all_claims() > reserve) {
            (Class::Payment, true) => self.queue.last(&CLAIMS),
            (Class::Claim | Class::BulkClaim, false) => self.queue.last(&[Class::Payment]),
            _ => None,
        };
        let of_another_class = || {
            let void = self.queue.last(&[Class::Void]).map(|(_, key)| key);
            void.or_else(|| later_than(&Class::ALL, now + self.config.min_come_back))
                .or(other_kind.map(|(_, key)| key))
        };
        let own_class = [class];
        (of_another_class().filter(|_| class != Class::Void))
            .or_else(|| later_than(&own_class, place))
    }

    /// Trades an admitted job's witness for a ticket with the same place.
    pub(super) fn evict(&mut self, now: Time, key: JobKey) {
        if let Some(entry) = self.remove_job(now, key) {
            self.departed.insert(entry.applicant, entry.deadline);
            let refusal = self.give_ticket(now, entry.applicant, entry.asked, Cause::Full, None);
            for caller in entry.callers {
                self.refuse(caller, &refusal);
            }
        }
    }

    pub(super) fn drop_late(&mut self, now: Time, key: JobKey) {
        let entry = &self.jobs[&key];
        let class = entry.queued_as().map_or(entry.applicant.class, |it| it.0);
        self.counters.out_of_time += 1;
        self.lapsing_payments.since_sample += u64::from(class == Class::Payment);
        self.refuse_job(now, key, &Cause::OutOfTime.refusal(Duration::ZERO));
    }

    fn give_ticket(
        &mut self,
        now: Time,
        applicant: Applicant,
        place: Time,
        cause: Cause,
        pause: Option<Duration>,
    ) -> wire::Refused {
        let in_queue = self.expected_wait(now, applicant.class, place);
        let in_line = match cause {
            Cause::Full => pause.unwrap_or_else(|| self.time_in_line(applicant.class, place)),
            _ => Duration::ZERO,
        };
        // A hiccup looks just like the start of a surge, and nobody can be called back early. So an
        // overload is trusted to last only as long again as it has.
        let latest = now
            .saturating_sub(self.last_idle)
            .min(self.config.max_come_back);
        let spread = 1.0 - COME_BACK_SPREAD * f64::from(applicant.account as u8) / 256.0;
        let pause = pause.unwrap_or((in_line + in_queue / 2).min(latest));
        let retry_after = pause.mul_f64(spread).max(self.config.min_come_back);
        let ticket = Ticket {
            applicant,
            place,
            come_back: now + retry_after,
        };
        if cause == Cause::Full {
            self.turned_away.join(&ticket);
        }
        wire::Refused {
            expected_wait_us: (in_line + in_queue).as_micros() as u64,
            ticket: self.tickets.sign(&ticket),
            ..cause.refusal(retry_after)
        }
    }

    /// How long until a full queue has taken in the ticket holders before this place. They are
    /// those who came since the last one in the queue did.
    fn time_in_line(&self, class: Class, place: Time) -> Duration {
        let last = self
            .queue
            .last(&[class])
            .map_or(place, |(rank, _)| rank.place);
        let overload = self.arrivals_of[class].per_second / self.service_rate(class);
        place.saturating_sub(last).mul_f64(overload.max(1.0))
    }

    /// The time to a proof for this place, if the pool stays as it is.
    pub(super) fn expected_wait(&self, now: Time, class: Class, place: Time) -> Duration {
        self.next_proof_time() + self.queueing_time(now, class, place)
    }

    pub(super) fn queueing_time(&self, now: Time, class: Class, place: Time) -> Duration {
        let ahead = self.queue.census(class).ahead_of(place) as f64;
        let lapsing = match class {
            Class::Payment => self.lapsing_payments.per_second,
            Class::Claim | Class::BulkClaim | Class::Void => 0.0,
        };
        // A pool with no prover is expected to stay so for as long again as it has.
        let unstaffed = self.last_staffed.filter(|_| self.slots() == 0);
        let unstaffed = unstaffed.map_or(Duration::ZERO, |since| now.saturating_sub(since));
        unstaffed + Duration::from_secs_f64(ahead / (self.service_rate(class) + lapsing))
    }

    /// Proofs a second. Never zero.
    pub(super) fn capacity(&self) -> f64 {
        f64::from(self.slots().max(1)) / self.proof_time.as_secs_f64()
    }

    /// Proofs a second that a class can count on. Never zero, even for voids, which may get none.
    pub(super) fn service_rate(&self, class: Class) -> f64 {
        let capacity = self.capacity();
        let guaranteed = capacity / f64::from(self.config.claim_every);
        let queued = self.queue.counts();
        // A backlog counts as the rate that would clear it in a second.
        let for_payments = self.arrivals_of.payments.per_second + queued.payments as f64;
        let for_claims = |it| self.arrivals_of[it].per_second + queued[it] as f64;
        let rival = match class {
            Class::Payment if queued.all_claims() == 0 => return capacity,
            Class::Payment => return (capacity - guaranteed).max(guaranteed),
            Class::Void => {
                let for_claims: f64 = CLAIMS.map(for_claims).iter().sum();
                return guaranteed.max(capacity - for_payments - for_claims);
            }
            Class::Claim => Class::BulkClaim,
            Class::BulkClaim => Class::Claim,
        };
        let all_claims = guaranteed.max(capacity - for_payments);
        all_claims - (queued[rival] as f64).min(all_claims / 2.0)
    }
}
