//! Who gets in, what they are quoted, and what the others are told.
//!
//! The queue is sorted by place, which is the time of first asking. When it is full, an earlier
//! place pushes out the latest. No room is ever kept for a ticket holder.

use std::time::Duration;

use smallvec::smallvec;

use super::attempts::Strikes;
use super::checks::Check;
use super::queue::Rank;
use super::{
    Applicant, Cause, Class, Dispatcher, Entry, Job, Output, Refusal, Request, Task, Ticket, Time,
    Waiting,
};

/// No place is further than this from now, which bounds the census whatever another clock says.
pub(super) const MAX_SENIORITY: Duration = Duration::from_secs(3600);
/// Times to come back are shortened by up to this share, so that a burst does not return as one.
const COME_BACK_SPREAD: f64 = 0.2;
/// Payments push claims out of a full queue, down to one part in this many of its bytes.
const CLAIMS_PART: usize = 16;
/// Held jobs cannot be pushed out, so they may take only one part in this many.
const HELD_PART: usize = 4;
const CLAIMS: [Class; 2] = [Class::Claim, Class::BulkClaim];

impl<J: Job> Dispatcher<J> {
    pub fn handle_request(&mut self, now: Time, request: Request<J>) {
        let (id, caller, applicant) = (request.job.id(), request.caller, request.applicant);
        if let Some(proof) = self.proofs.get(&id).cloned() {
            return self.outputs.push_back(Output::Proved {
                caller,
                proof,
                stages: None,
            });
        }
        if self.jobs.contains_key(&id) {
            return self.add_copy(now, request);
        }
        if let Some(&Strikes { count, until }) = self.strikes.get(&id)
            && count >= self.config.max_attempts
        {
            return self.refuse(
                caller,
                Refusal::plain(Cause::GivenUp, until.saturating_sub(now)),
            );
        }
        let ticket = request.ticket.filter(|shown| {
            shown.applicant == applicant && now <= shown.come_back + self.config.ticket_life
        });
        if let Some(ticket) = &ticket {
            self.turned_away.leave(ticket);
        } else if !request.moved {
            self.counters.offered[applicant.class] += 1;
            self.arrivals_of[applicant.class].since_sample += 1;
        }
        let deadline = now.saturating_add(request.time_left);
        if !self.is_in_time(now, deadline) {
            self.counters.out_of_time += 1;
            return self.refuse(caller, Refusal::plain(Cause::OutOfTime, Duration::ZERO));
        }
        let place = (now.saturating_sub(request.waited))
            .min(ticket.map_or(now, |ticket| ticket.place))
            .max(now.saturating_sub(MAX_SENIORITY));
        if let Err(cause) = self.make_room(now, place, &request) {
            let refusal = self.give_ticket(now, applicant, place, cause);
            return self.refuse(caller, refusal);
        }

        self.arrivals += 1;
        self.bytes += request.job.bytes();
        let entry = Entry {
            job: request.job,
            applicant,
            class: applicant.class,
            asked: place,
            rank: Rank {
                place,
                arrival: self.arrivals,
                is_heavy: false,
            },
            admitted: now,
            deadline,
            first_started: None,
            callers: smallvec![caller],
            waiting: Waiting::ForProver,
            check: Check::NotWanted,
            checks_sent: 0,
            attempts: self.strikes.remove(&id).map_or(0, |strikes| strikes.count),
            unanswered: 0,
        };
        self.jobs.insert(id, Box::new(entry));
        if request.held {
            self.set_waiting(id, Waiting::ForRelease);
        } else {
            self.start_or_queue(now, id);
        }
        if request.held || request.check {
            self.want_check(now, id);
        }
    }

    pub(super) fn start_or_queue(&mut self, now: Time, id: J::Id) {
        if let Some(prover) = self.provers.next_with_room(now, Task::Prove) {
            return self.start_if_in_time(now, prover, id);
        }
        self.set_waiting(id, Waiting::InQueue);
        match self.jobs[&id].check {
            Check::Passed => self.charge_account(now, id),
            _ => self.plan_check(now, id),
        }
        self.quote(now, id);
    }

    /// Tells a queued job's callers how long it will wait.
    pub(super) fn quote(&mut self, now: Time, id: J::Id) {
        let Some(entry) = self
            .jobs
            .get(&id)
            .filter(|it| it.waiting == Waiting::InQueue)
        else {
            return;
        };
        let wait = self.wait_of(now, id);
        let told = entry
            .callers
            .iter()
            .map(|&caller| Output::Queued { caller, wait });
        self.outputs.extend(told);
    }

    pub(super) fn wait_of(&self, now: Time, id: J::Id) -> Duration {
        let entry = &self.jobs[&id];
        self.expected_wait(now, entry.class, entry.rank.place)
    }

    /// Decides whether a job may stay, pushing out others if that makes it fit.
    fn make_room(&mut self, now: Time, place: Time, request: &Request<J>) -> Result<(), Cause> {
        let (class, bytes) = (request.applicant.class, request.job.bytes());
        if request.held && self.held_bytes + bytes > self.config.max_bytes / HELD_PART {
            return Err(Cause::Full);
        }
        if !request.held && self.free_slots() > 0 {
            return Ok(());
        }
        if (request.own_proof).is_some_and(|own| own < self.expected_wait(now, class, place)) {
            return Err(Cause::FasterOnDevice);
        }
        while self.bytes + bytes > self.config.max_bytes {
            let victim = self.victim(now, class, place).ok_or(Cause::Full)?;
            self.evict(now, victim);
        }
        Ok(())
    }

    /// First a job that is beyond its account's share, then one of the kind that has too much of
    /// the queue, then one of the same class that came later.
    fn victim(&self, now: Time, class: Class, place: Time) -> Option<J::Id> {
        let later_than = |classes, place| {
            let (rank, id) = self.queue.last(classes)?;
            (rank.place > place).then_some(id)
        };
        let reserve = (self.config.max_bytes / CLAIMS_PART) as u64;
        let other_kind = match (class, self.queue.bytes().all_claims() > reserve) {
            (Class::Payment, true) => self.queue.last(&CLAIMS),
            (Class::Claim | Class::BulkClaim, false) => self.queue.last(&[Class::Payment]),
            _ => None,
        };
        let own_class = [class];
        later_than(&Class::ALL, now + self.config.min_come_back)
            .or(other_kind.map(|(_, id)| id))
            .or_else(|| later_than(&own_class, place))
    }

    /// Trades an admitted job's witness for a ticket with the same place.
    pub(super) fn evict(&mut self, now: Time, id: J::Id) {
        if let Some(entry) = self.remove_job(now, id) {
            let refusal = self.give_ticket(now, entry.applicant, entry.asked, Cause::Full);
            for caller in entry.callers {
                self.refuse(caller, refusal);
            }
        }
    }

    pub(super) fn drop_late(&mut self, now: Time, id: J::Id) {
        if let Some(entry) = self.remove_job(now, id) {
            self.counters.out_of_time += 1;
            self.lapsing_payments.since_sample += u64::from(entry.class == Class::Payment);
            for caller in entry.callers {
                self.refuse(caller, Refusal::plain(Cause::OutOfTime, Duration::ZERO));
            }
        }
    }

    fn give_ticket(
        &mut self,
        now: Time,
        applicant: Applicant,
        place: Time,
        cause: Cause,
    ) -> Refusal {
        let in_queue = self.expected_wait(now, applicant.class, place);
        let in_line = match cause {
            Cause::Full => self.time_in_line(applicant.class, place),
            _ => Duration::ZERO,
        };
        // A hiccup looks just like the start of a surge, and nobody can be called back early. So an
        // overload is trusted to last only as long again as it has.
        let latest = now
            .saturating_sub(self.last_idle)
            .min(self.config.max_come_back);
        let spread = 1.0 - COME_BACK_SPREAD * f64::from(applicant.account as u8) / 256.0;
        let retry_after =
            ((in_line + in_queue / 2).min(latest).mul_f64(spread)).max(self.config.min_come_back);
        let ticket = Ticket {
            applicant,
            place,
            come_back: now + retry_after,
        };
        if cause == Cause::Full {
            self.turned_away.join(&ticket);
        }
        Refusal {
            cause,
            retry_after,
            expected_wait: in_line + in_queue,
            ticket: Some(ticket),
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
        self.proof_time + self.queueing_time(now, class, place)
    }

    pub fn queueing_time(&self, now: Time, class: Class, place: Time) -> Duration {
        let ahead = self.queue.census(class).ahead_of(place) as f64;
        let lapsing = match class {
            Class::Payment => self.lapsing_payments.per_second,
            Class::Claim | Class::BulkClaim => 0.0,
        };
        // A pool with no prover is expected to stay so for as long again as it has.
        let unstaffed = self.last_staffed.filter(|_| self.slots() == 0);
        let unstaffed = unstaffed.map_or(Duration::ZERO, |since| now.saturating_sub(since));
        unstaffed + Duration::from_secs_f64(ahead / (self.service_rate(class) + lapsing))
    }

    /// Proofs a second that a class can count on. Never zero.
    pub(super) fn service_rate(&self, class: Class) -> f64 {
        let capacity = f64::from(self.slots().max(1)) / self.proof_time.as_secs_f64();
        let guaranteed = capacity / f64::from(self.config.claim_every);
        let queued = self.queue.counts();
        let rival = match class {
            Class::Payment if queued.all_claims() == 0 => return capacity,
            Class::Payment => return (capacity - guaranteed).max(guaranteed),
            Class::Claim => Class::BulkClaim,
            Class::BulkClaim => Class::Claim,
        };
        // A backlog counts as the rate that would clear it in a second.
        let for_payments = self.arrivals_of.payments.per_second + queued.payments as f64;
        let all_claims = guaranteed.max(capacity - for_payments);
        all_claims - (queued[rival] as f64).min(all_claims / 2.0)
    }
}

impl Refusal {
    /// A refusal that holds no place in line.
    pub(crate) fn plain(cause: Cause, retry_after: Duration) -> Self {
        Self {
            cause,
            retry_after,
            expected_wait: retry_after,
            ticket: None,
        }
    }
}
