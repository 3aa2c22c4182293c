//! Handing jobs to provers, and what follows when an attempt fails.

use std::time::Duration;

use super::{
    Applicant, Cause, Dismissal, Dispatcher, Job, Output, ProverId, Refusal, Time, Waiting,
};

/// Provers that died on one applicant's witnesses, remembered while its job is not here.
pub(super) struct Strikes {
    pub count: u8,
    pub until: Time,
}

impl<J: Job> Dispatcher<J> {
    /// Restores the invariant. With no prover left, it sends the waiting jobs elsewhere instead.
    pub(super) fn fill_slots(&mut self, now: Time) {
        while let Some(prover) = self.provers.next_free() {
            let Some(id) = self.next_job() else {
                self.last_idle = now;
                return;
            };
            self.start_if_in_time(now, prover, id);
        }
        while self.provers.totals().staying == 0
            && let Some(id) = self.next_job().or_else(|| self.next_suspect(Time::MAX))
        {
            self.evict(now, id, Cause::NoProvers);
        }
    }

    fn next_job(&mut self) -> Option<J::Id> {
        while let Some(id) = self.retries.pop_front() {
            if self
                .jobs
                .get(&id)
                .is_some_and(|entry| entry.waiting == Waiting::ForRetry)
            {
                return Some(id);
            }
        }
        self.queue.pop(self.config.claim_every)
    }

    pub(super) fn start(&mut self, now: Time, prover: ProverId, id: J::Id) {
        let entry = self
            .jobs
            .get_mut(&id)
            .expect("only admitted jobs are started");
        self.counters.second_attempts += u64::from(entry.attempts > 0);
        entry.first_started.get_or_insert(now);
        entry.waiting = Waiting::ForProver;
        entry.attempts += 1;
        entry.unanswered += 1;
        let job = entry.waiters[0].job.clone();
        self.provers.grant(now, prover, job.clone());
        self.outputs.push_back(Output::Assign { prover, job });
    }

    /// An attempt that ended with an answer is no sign that the witness kills provers.
    pub(super) fn excuse_attempt(&mut self, id: J::Id) {
        if let Some(entry) = self.jobs.get_mut(&id) {
            entry.attempts = entry.attempts.saturating_sub(1);
        }
    }

    pub(super) fn dismiss(&mut self, now: Time, prover: ProverId, why: Dismissal) {
        let Some(leases) = self.provers.remove(prover) else {
            return;
        };
        self.outputs.push_back(Output::Dismiss { prover, why });
        for lease in leases {
            self.attempt_failed(now, lease.job.id());
        }
    }

    pub(super) fn lease_time(&self) -> Duration {
        self.proof_time.max(self.config.proof_time) * self.config.lease_multiple
    }

    pub(super) fn after_answer(&mut self, now: Time, prover: ProverId) {
        if self.provers.is_drained(prover) {
            self.dismiss(now, prover, Dismissal::Drained);
        }
        self.fill_slots(now);
        self.send_spare(now, prover);
    }

    /// A slot would stand empty for a round trip between two jobs, so a full prover gets one more
    /// to start by itself. Only from a queue of over a round: a shorter one is served sooner by
    /// whichever slot comes free first.
    fn send_spare(&mut self, now: Time, prover: ProverId) {
        let class = self.queue.next_class(self.config.claim_every);
        let round = u64::from(self.provers.totals().slots_serving);
        if self.queue.census(class).total() > round
            && self.retries.is_empty()
            && self.suspects.is_empty()
            && self.provers.has_room_for_spare(prover)
            && let Some(id) = self.queue.pop(self.config.claim_every)
        {
            self.start_if_in_time(now, prover, id);
        }
    }

    fn start_if_in_time(&mut self, now: Time, prover: ProverId, id: J::Id) {
        let entry = self
            .jobs
            .get_mut(&id)
            .expect("only admitted jobs are started");
        let starts = match self.provers.has_free_slot(prover) {
            true => now,
            false => now + self.proof_time,
        };
        if starts <= entry.start_by {
            self.start(now, prover, id);
        } else if entry.unanswered > 0 {
            entry.waiting = Waiting::ForProver;
        } else {
            self.evict(now, id, Cause::Busy);
        }
    }

    /// Many provers can die together and be noticed one by one, and an innocent job would use up
    /// its attempts on them. So the last attempt waits for a prover that is known to be alive.
    pub(super) fn retry(&mut self, now: Time, id: J::Id) {
        let Some(entry) = self.jobs.get_mut(&id) else {
            return;
        };
        if entry.waiting != Waiting::ForProver {
            return;
        }
        match self.config.max_attempts.saturating_sub(entry.attempts) {
            0 => {}
            1 => {
                entry.waiting = Waiting::ForLiveProver;
                self.suspects.push_back((now, id));
            }
            _ => {
                entry.waiting = Waiting::ForRetry;
                self.retries.push_back(id);
            }
        }
    }

    /// `prover` has answered a job that it was given at `since`, so it was alive after that.
    pub(super) fn try_suspect(&mut self, now: Time, prover: ProverId, since: Time) {
        if !self.suspects.is_empty()
            && self.provers.has_free_slot(prover)
            && let Some(id) = self.next_suspect(since)
        {
            self.start_if_in_time(now, prover, id);
        }
    }

    /// In a quiet pool no prover answers anything, but in time the dead ones are disconnected.
    pub(super) fn release_suspects(&mut self, now: Time) {
        while let Some(id) = self.next_suspect(now.saturating_sub(self.config.dead_prover_notice)) {
            self.jobs
                .entry(id)
                .and_modify(|entry| entry.waiting = Waiting::ForRetry);
            self.retries.push_back(id);
        }
    }

    fn next_suspect(&mut self, failed_before: Time) -> Option<J::Id> {
        loop {
            let (_, id) = self
                .suspects
                .pop_front_if(|(failed, _)| *failed < failed_before)?;
            if self
                .jobs
                .get(&id)
                .is_some_and(|entry| entry.waiting == Waiting::ForLiveProver)
            {
                return Some(id);
            }
        }
    }

    pub(super) fn attempt_failed(&mut self, now: Time, id: J::Id) {
        let Some(entry) = self.jobs.get_mut(&id) else {
            return;
        };
        // The attempt may date from an earlier admission of the same job.
        entry.unanswered = entry.unanswered.saturating_sub(1);
        if entry.unanswered > 0 || entry.attempts < self.config.max_attempts {
            return self.retry(now, id);
        }
        let Some(entry) = self.remove_job(id) else {
            return;
        };
        self.counters.given_up += 1;
        self.remember_strikes(now, entry.applicant, entry.attempts);
        for waiter in entry.waiters {
            self.refuse(
                waiter.caller,
                Refusal::plain(Cause::GivenUp, self.config.poison_memory),
            );
        }
    }

    pub(super) fn remember_strikes(&mut self, now: Time, applicant: Applicant, count: u8) {
        if count > 0 {
            self.strikes.insert(
                applicant,
                Strikes {
                    count,
                    until: now + self.config.poison_memory,
                },
            );
        }
    }
}
