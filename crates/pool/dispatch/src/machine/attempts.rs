//! Handing jobs to provers, their answers, and what follows when an attempt fails.

use std::time::Duration;

use super::{
    Cause, Class, Dismissal, Dispatcher, Job, MIN_PROOF_TIME, Output, ProverId, Refusal, Stages,
    Task, Time, Waiting,
};

/// The proof time is a moving average over about this many proofs.
const PROOF_TIME_SAMPLES: u32 = 16;

/// Provers that died on one witness, remembered while its job is not here.
pub(super) struct Strikes {
    pub count: u8,
    pub until: Time,
}

impl<J: Job> Dispatcher<J> {
    /// A prover offers this many slots in all. Each proof that it answers offers that slot again.
    pub fn handle_offer(&mut self, now: Time, prover: ProverId, slots: u32) {
        self.provers.offer(prover, slots);
        self.fill_slots(now);
    }

    /// Gives a prover no more jobs, and dismisses it once it has answered those it holds.
    pub fn handle_prover_draining(&mut self, now: Time, prover: ProverId) {
        self.provers.drain(prover);
        self.after_answer(now, prover);
    }

    pub fn handle_prover_lost(&mut self, now: Time, prover: ProverId) {
        for (task, id) in self.provers.remove(prover).unwrap_or_default() {
            self.task_failed(now, task, id);
        }
        self.fill_slots(now);
    }

    /// A proof of this prover's has turned out not to verify.
    pub fn handle_bad_proof(&mut self, now: Time, prover: ProverId) {
        self.counters.bad_proofs += 1;
        self.dismiss(now, prover, Dismissal::BadProof);
        self.fill_slots(now);
    }

    /// A prover returned a proof. `proof` is called only if somebody still waits for it.
    pub fn handle_proof(
        &mut self,
        now: Time,
        prover: ProverId,
        id: J::Id,
        proof: impl FnOnce(&J) -> J::Proof,
    ) {
        let Some(lease) = self.provers.end_lease(now, prover, Task::Prove, id) else {
            return;
        };
        // A prover that was frozen says little about how long proofs take.
        let took = (now - lease.in_slot_since).clamp(MIN_PROOF_TIME, self.lease_time() * 2);
        self.proof_time = (self.proof_time * (PROOF_TIME_SAMPLES - 1) + took) / PROOF_TIME_SAMPLES;
        self.counters.proofs_made += 1;
        match self.remove_job(now, id) {
            None => self.counters.proofs_wasted += 1,
            Some(entry) => {
                self.counters.proofs_wasted += u64::from(now > entry.deadline);
                let proof = proof(&entry.job);
                self.proofs.insert(id, proof.clone());
                self.proof_expiries
                    .push_back((now + self.config.proof_memory, id));
                self.lift_claims(now, entry.applicant, entry.asked);
                let started = entry.first_started.unwrap_or(now);
                let mut stages = Some(Stages {
                    admission: entry.admitted - entry.asked,
                    queue: started - entry.admitted,
                    proof: now - started,
                });
                self.outputs
                    .extend(entry.callers.iter().map(|&caller| Output::Proved {
                        caller,
                        proof: proof.clone(),
                        stages: stages.take(),
                    }));
            }
        }
        self.try_suspect(now, prover, lease.started);
        self.after_answer(now, prover);
        self.send_spare(now, prover);
        self.check_a_claim(now);
    }

    pub fn handle_bad_witness(
        &mut self,
        now: Time,
        prover: ProverId,
        task: Task,
        id: J::Id,
        fault: J::Fault,
    ) {
        if self.provers.end_lease(now, prover, task, id).is_none() {
            return;
        }
        if let Some(entry) = self.remove_job(now, id) {
            self.counters.bad_witnesses += 1;
            self.outputs
                .extend(entry.callers.iter().map(|&caller| Output::BadWitness {
                    caller,
                    fault: fault.clone(),
                }));
        }
        self.after_answer(now, prover);
    }

    /// The prover never looked at the job, so this is no sign that its witness kills provers.
    pub fn handle_declined(&mut self, now: Time, prover: ProverId, task: Task, id: J::Id) {
        if self.excuse(now, prover, task, id) {
            self.task_failed(now, task, id);
            self.after_answer(now, prover);
        }
    }

    /// The shell could not make up the task that was assigned. The job goes back to its callers.
    pub fn handle_unsent(&mut self, now: Time, prover: ProverId, task: Task, id: J::Id) {
        if self.excuse(now, prover, task, id) {
            self.task_failed(now, task, id);
            self.give_back(now, id);
            self.after_answer(now, prover);
        }
    }

    fn excuse(&mut self, now: Time, prover: ProverId, task: Task, id: J::Id) -> bool {
        let held = self.provers.end_lease(now, prover, task, id).is_some();
        if let Some(entry) = self.jobs.get_mut(&id).filter(|_| held) {
            let count = match task {
                Task::Prove => &mut entry.attempts,
                Task::Check => &mut entry.checks_sent,
            };
            *count = count.saturating_sub(1);
        }
        held
    }

    /// Restores the invariant.
    pub(super) fn fill_slots(&mut self, now: Time) {
        while let Some(prover) = self.provers.next_with_room(now, Task::Prove) {
            let Some(id) = self.next_job() else {
                self.last_idle = now;
                break;
            };
            self.start_if_in_time(now, prover, id);
        }
        self.send_checks(now);
    }

    fn next_job(&mut self) -> Option<J::Id> {
        while let Some(id) = self.retries.pop_front() {
            if self.is(id, Waiting::ForRetry) {
                return Some(id);
            }
        }
        self.queue.next(self.config.claim_every)
    }

    pub(super) fn is(&self, id: J::Id, waiting: Waiting) -> bool {
        self.jobs
            .get(&id)
            .is_some_and(|entry| entry.waiting == waiting)
    }

    pub(super) fn start_if_in_time(&mut self, now: Time, prover: ProverId, id: J::Id) {
        let starts = match self.provers.has_free_slot(prover) {
            true => now,
            false => now + self.proof_time,
        };
        let entry = &self.jobs[&id];
        let (class, rank, was_queued) =
            (entry.class, entry.rank, entry.waiting == Waiting::InQueue);
        let is_in_time = self.is_in_time(starts, entry.deadline);
        if !is_in_time && entry.unanswered == 0 {
            return self.drop_late(now, id);
        }
        self.set_waiting(id, Waiting::ForProver);
        if !is_in_time {
            return;
        }
        if was_queued {
            self.queue.count_turn(class, rank);
        }
        let entry = self.jobs.get_mut(&id).expect("it was just found");
        self.counters.second_attempts += u64::from(entry.attempts > 0);
        entry.first_started.get_or_insert(now);
        entry.attempts += 1;
        entry.unanswered += 1;
        let (job, task) = (entry.job.clone(), Task::Prove);
        self.provers.grant(now, prover, task, id);
        self.outputs.push_back(Output::Assign { prover, job, task });
    }

    pub(super) fn dismiss(&mut self, now: Time, prover: ProverId, why: Dismissal) {
        let Some(held) = self.provers.remove(prover) else {
            return;
        };
        self.outputs.push_back(Output::Dismiss { prover, why });
        for (task, id) in held {
            self.task_failed(now, task, id);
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
    }

    /// A slot would stand empty for a round trip between two jobs, so a full prover gets one more
    /// to start by itself. Only while over a round of payments waits: a spare takes a slot that a
    /// new payment would otherwise get.
    fn send_spare(&mut self, now: Time, prover: ProverId) {
        if self.queue.census(Class::Payment).ahead_of(now) > u64::from(self.slots())
            && self.retries.is_empty()
            && self.suspects.is_empty()
            && self.provers.has_room_for_spare(prover)
            && let Some(id) = self.queue.next(self.config.claim_every)
        {
            self.start_if_in_time(now, prover, id);
        }
    }

    /// Many provers can die together and be noticed one by one, and an innocent job would use up
    /// its attempts on them. So the last attempt waits for a prover that is known to be alive.
    pub(super) fn retry(&mut self, now: Time, id: J::Id) {
        if !self.is(id, Waiting::ForProver) {
            return;
        }
        match self
            .config
            .max_attempts
            .saturating_sub(self.jobs[&id].attempts)
        {
            0 => {}
            1 => {
                self.set_waiting(id, Waiting::ForLiveProver);
                self.suspects.push_back((now, id));
            }
            _ => {
                self.set_waiting(id, Waiting::ForRetry);
                self.retries.push_back(id);
            }
        }
    }

    /// `prover` has answered a job that it was given at `since`, so it was alive after that.
    fn try_suspect(&mut self, now: Time, prover: ProverId, since: Time) {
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
            self.set_waiting(id, Waiting::ForRetry);
            self.retries.push_back(id);
        }
        // With no prover left, nothing else would ever look at these again.
        while let Some(&id) = self.retries.front().filter(|_| self.slots() == 0) {
            let entry = self
                .jobs
                .get(&id)
                .filter(|it| it.waiting == Waiting::ForRetry);
            match entry.map(|it| it.unanswered > 0 || self.is_in_time(now, it.deadline)) {
                Some(true) => break,
                Some(false) => self.drop_late(now, id),
                None => _ = self.retries.pop_front(),
            }
        }
    }

    fn next_suspect(&mut self, failed_before: Time) -> Option<J::Id> {
        loop {
            let (_, id) = (self.suspects).pop_front_if(|(failed, _)| *failed < failed_before)?;
            if self.is(id, Waiting::ForLiveProver) {
                return Some(id);
            }
        }
    }

    fn task_failed(&mut self, now: Time, task: Task, id: J::Id) {
        if task == Task::Check {
            return self.check_again(id);
        }
        let Some(entry) = self.jobs.get_mut(&id) else {
            return;
        };
        // The attempt may date from an earlier admission of the same job.
        entry.unanswered = entry.unanswered.saturating_sub(1);
        if entry.unanswered > 0 || entry.attempts < self.config.max_attempts {
            return self.retry(now, id);
        }
        self.counters.given_up += 1;
        let refusal = Refusal::plain(Cause::GivenUp, self.config.poison_memory);
        for caller in self
            .remove_job(now, id)
            .into_iter()
            .flat_map(|it| it.callers)
        {
            self.refuse(caller, refusal);
        }
    }

    pub(super) fn remember_strikes(&mut self, now: Time, id: J::Id, count: u8) {
        if count > 0 {
            let until = now + self.config.poison_memory;
            self.strikes.insert(id, Strikes { count, until });
        }
    }
}
