//! Who gets in, and what the others are told.
//!
//! The queue holds a few seconds of work, sorted by place in line. When it is full, an earlier
//! place pushes out the latest. No room is ever kept for a ticket holder, so one who never returns
//! costs nothing.

use std::time::Duration;

use smallvec::smallvec;

use super::attempts::Strikes;
use super::queue::Rank;
use super::{
    Applicant, Cause, Class, Dispatcher, Entry, Job, Output, Refusal, Request, Ticket, Time,
    Waiter, Waiting,
};

/// Older places count as this old, which bounds the census whatever another dispatcher's clock says.
const MAX_SENIORITY: Duration = Duration::from_secs(3600);
/// Times to come back are shortened by up to this share, so that a burst does not return as one.
const COME_BACK_SPREAD: f64 = 0.2;

impl<J: Job> Dispatcher<J> {
    pub fn handle_request(&mut self, now: Time, request: Request<J>) {
        let Request {
            job,
            caller,
            applicant,
            time_left,
            own_proof,
            ticket,
        } = request;
        let id = job.id();
        if let Some(proof) = self.proofs.get(&id).cloned() {
            return self.outputs.push_back(Output::Proved {
                caller,
                proof,
                stages: None,
            });
        }
        if self.jobs.contains_key(&id) {
            return self.add_copy(Waiter { job, caller });
        }
        if let Some(&Strikes { count, until }) = self.strikes.get(&applicant)
            && count >= self.config.max_attempts
        {
            return self.refuse(
                caller,
                Refusal::plain(Cause::GivenUp, until.saturating_sub(now)),
            );
        }
        let Some(slack) = time_left.checked_sub(self.proof_time + self.config.commit_margin) else {
            return self.refuse(caller, Refusal::plain(Cause::TooLate, Duration::ZERO));
        };
        for &class in applicant.class.supersedes() {
            self.displace(now, Applicant { class, ..applicant });
        }
        if self.jobs_of(applicant.account).len() >= self.config.max_jobs_per_account as usize {
            return self.refuse(caller, self.over_limit());
        }

        let held = self.held_ticket(now, applicant, ticket);
        if held.is_none() {
            self.counters.offered[applicant.class] += 1;
        }
        let ticket = held.unwrap_or(Ticket {
            applicant,
            place: now,
            come_back: now,
        });
        if self.provers.next_free().is_none()
            && let Err(cause) = self.make_room(now, ticket, slack, own_proof, job.bytes())
        {
            let refusal = self.send_to_line(now, ticket, cause);
            return self.refuse(caller, refusal);
        }
        self.admit(now, ticket, now + slack, Waiter { job, caller });
    }

    fn jobs_of(&self, account: u64) -> &[J::Id] {
        self.jobs_of.get(&account).map_or(&[], |ids| ids)
    }

    /// A wallet folds a waiting claim into its payment, or into a larger claim. Proving it as well
    /// would waste a proof, or take the nonce that the other's ticket is for. Its own ticket stays good.
    fn displace(&mut self, now: Time, claim: Applicant) {
        while let Some(&id) = self.jobs_of(claim.account).iter().find(|id| {
            let entry = &self.jobs[id];
            entry.applicant == claim && entry.waiting == Waiting::InQueue
        }) {
            self.evict(now, id, Cause::Busy);
        }
        self.line.leave(claim);
    }

    /// The ticket that the applicant was last given, whether or not it was shown.
    fn held_ticket(
        &self,
        now: Time,
        applicant: Applicant,
        shown: Option<Ticket>,
    ) -> Option<Ticket> {
        let shown = shown.filter(|shown| {
            shown.applicant == applicant && now <= shown.come_back + self.config.ticket_life
        });
        let mut ticket = self.line.ticket_of(applicant).or(shown)?;
        let place = shown.map_or(ticket.place, |shown| shown.place.min(ticket.place));
        ticket.place = place.clamp(now.saturating_sub(MAX_SENIORITY), now);
        if ticket.come_back > now + self.max_come_back(applicant.class) {
            // Only a clock that runs ahead of ours could have written this.
            ticket.come_back = now;
        }
        Some(ticket)
    }

    /// Decides whether a job may queue, pushing out later places if that makes it fit.
    fn make_room(
        &mut self,
        now: Time,
        ticket: Ticket,
        slack: Duration,
        own_proof: Option<Duration>,
        bytes: usize,
    ) -> Result<(), Cause> {
        let class = ticket.applicant.class;
        if self.provers.totals().staying == 0 {
            return Err(Cause::NoProvers);
        }
        if own_proof.is_some_and(|own| own < self.expected_wait(class, ticket.place)) {
            return Err(Cause::FasterOnDevice);
        }
        let queued_ahead = self.queue.census(class).ahead_of(ticket.place);
        let rate = self.service_rate(class);
        // One job a slot may always wait, so that a freed slot finds work of any class.
        let round = u64::from(self.provers.totals().slots_serving.max(1));
        let fits_in = |time: Duration| round.max((time.as_secs_f64() * rate) as u64);
        if now < ticket.come_back || queued_ahead >= fits_in(slack) {
            return Err(Cause::Busy);
        }
        while self.queue.census(class).total() >= fits_in(self.config.queue_window)
            || self.bytes + bytes > self.config.max_bytes
        {
            match self.queue.last(class) {
                Some((last, id)) if last.place > ticket.place => self.evict(now, id, Cause::Busy),
                _ => return Err(Cause::Busy),
            }
            // A queue left too long by lost provers shrinks by being served, not all at once.
            if self.bytes + bytes <= self.config.max_bytes {
                break;
            }
        }
        Ok(())
    }

    fn admit(&mut self, now: Time, ticket: Ticket, start_by: Time, waiter: Waiter<J>) {
        let Ticket {
            applicant, place, ..
        } = ticket;
        let id = waiter.job.id();
        self.line.leave(applicant);
        self.arrivals += 1;
        self.bytes += waiter.job.bytes();
        self.jobs_of.entry(applicant.account).or_default().push(id);
        let rank = Rank {
            place,
            arrival: self.arrivals,
        };
        let entry = Entry {
            applicant,
            rank,
            admitted: now,
            start_by,
            first_started: None,
            waiters: smallvec![waiter],
            waiting: Waiting::InQueue,
            attempts: self
                .strikes
                .remove(&applicant)
                .map_or(0, |strikes| strikes.count),
            unanswered: 0,
        };
        self.jobs.insert(id, entry);
        match self.provers.next_free() {
            Some(prover) => self.start(now, prover, id),
            None => self.queue.push(applicant.class, rank, id, start_by),
        }
    }

    fn add_copy(&mut self, waiter: Waiter<J>) {
        let bytes = waiter.job.bytes();
        let entry = self
            .jobs
            .get_mut(&waiter.job.id())
            .expect("the caller found the job");
        if entry.waiters.len() >= self.config.max_copies
            || self.bytes + bytes > self.config.max_bytes
        {
            return self.refuse(waiter.caller, self.over_limit());
        }
        self.bytes += bytes;
        entry.waiters.push(waiter);
    }

    /// Trades an admitted job's witness for a ticket with the same place.
    pub(super) fn evict(&mut self, now: Time, id: J::Id, cause: Cause) {
        let Some(entry) = self.remove_job(id) else {
            return;
        };
        let ticket = Ticket {
            applicant: entry.applicant,
            place: entry.rank.place,
            come_back: now,
        };
        self.remember_strikes(
            now,
            entry.applicant,
            entry.attempts.saturating_sub(entry.unanswered),
        );
        let refusal = self.send_to_line(now, ticket, cause);
        for waiter in entry.waiters {
            self.refuse(waiter.caller, refusal);
        }
    }

    /// Renews a ticket that is due. One shown early comes back unchanged.
    fn send_to_line(&mut self, now: Time, mut ticket: Ticket, cause: Cause) -> Refusal {
        let expected_wait = self.expected_wait(ticket.applicant.class, ticket.place);
        if ticket.come_back <= now {
            let after = self.come_back_after(now, ticket.applicant, expected_wait, cause);
            ticket.come_back = now + after;
        }
        if self.line.remembered() < self.config.max_holders {
            self.line.join(ticket, cause != Cause::FasterOnDevice);
        }
        Refusal {
            cause,
            retry_after: ticket.come_back - now,
            expected_wait,
            ticket: Some(ticket),
        }
    }

    /// Aims at the middle of the queue, so that being some seconds off either way costs nothing.
    fn come_back_after(
        &self,
        now: Time,
        applicant: Applicant,
        wait: Duration,
        cause: Cause,
    ) -> Duration {
        let window = self.config.queue_window;
        let until_queue = wait.saturating_sub(window / 2);
        // A hiccup looks just like the start of a surge, and nobody can be called back early. So an
        // overload is trusted to last only as long again as it has, and an empty pool not at all.
        let overloaded_for = match cause {
            Cause::NoProvers => Duration::ZERO,
            _ => now.saturating_sub(self.last_idle),
        };
        let latest = overloaded_for
            .max(window / 4)
            .min(self.max_come_back(applicant.class));
        let spread = 1.0 - COME_BACK_SPREAD * f64::from(applicant.account as u8) / 256.0;
        until_queue
            .min(latest)
            .mul_f64(spread)
            .max(self.config.min_come_back)
    }

    fn max_come_back(&self, class: Class) -> Duration {
        match class {
            Class::Payment => self.config.max_payment_come_back,
            Class::Claim | Class::BulkClaim => self.config.max_claim_come_back,
        }
    }

    /// The time to a proof for this place, if everyone ahead returns and the pool stays as it is.
    pub(super) fn expected_wait(&self, class: Class, place: Time) -> Duration {
        let ahead =
            self.queue.census(class).ahead_of(place) + self.line.expected(class).ahead_of(place);
        self.proof_time + Duration::from_secs_f64(ahead as f64 / self.service_rate(class))
    }

    /// Proofs a second that a class can count on. Never zero.
    fn service_rate(&self, class: Class) -> f64 {
        let slots = self.provers.totals().slots_serving.max(1);
        let capacity = f64::from(slots) / self.proof_time.as_secs_f64();
        let rival = match class {
            Class::Payment => return capacity,
            Class::Claim => Class::BulkClaim,
            Class::BulkClaim => Class::Claim,
        };
        // Waiting payments will take the coming window's slots before any claim does.
        let backlog_rate = |class| {
            let backlog = self.queue.census(class).total() + self.line.expected(class).total();
            backlog as f64 / self.config.queue_window.as_secs_f64()
        };
        let guaranteed = capacity / f64::from(self.config.claim_every);
        let all_claims =
            guaranteed.max(capacity - self.payment_rate - backlog_rate(Class::Payment));
        all_claims - backlog_rate(rival).min(all_claims / 2.0)
    }

    fn over_limit(&self) -> Refusal {
        Refusal::plain(Cause::AccountLimit, self.config.min_come_back)
    }
}

impl Refusal {
    /// A refusal that holds no place in line.
    pub(super) fn plain(cause: Cause, retry_after: Duration) -> Self {
        Self {
            cause,
            retry_after,
            expected_wait: retry_after,
            ticket: None,
        }
    }
}
