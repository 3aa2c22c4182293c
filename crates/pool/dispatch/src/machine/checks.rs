//! Having a witness checked ahead of its proof. Only a prover can see the owner's signature, so
//! until then a job has no bearing on the account that it names.

use super::{Class, Dispatcher, Job, Output, ProverId, Task, Time, Waiting};

/// Claims are checked at once if this many for each slot already wait for that. It bounds what a
/// stranger can keep in the queue to about 10 s of work.
const UNCHECKED_CLAIMS_PER_SLOT: usize = 50;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Check {
    NotWanted,
    /// It waits in `unchecked`.
    Wanted,
    Sent,
    Passed,
}

impl<J: Job> Dispatcher<J> {
    /// A caller wants to hear when this job has passed.
    pub fn handle_check_wanted(&mut self, now: Time, id: J::Id, caller: J::Caller) {
        match self.jobs.get(&id).map(|entry| entry.check) {
            Some(Check::Passed) => self.outputs.push_back(Output::Checked { caller }),
            _ => self.want_check(now, id),
        }
    }

    pub fn handle_check_passed(&mut self, now: Time, prover: ProverId, id: J::Id) {
        if self
            .provers
            .end_lease(now, prover, Task::Check, id)
            .is_none()
        {
            return;
        }
        if let Some(entry) = self
            .jobs
            .get_mut(&id)
            .filter(|it| it.check != Check::Passed)
        {
            entry.check = Check::Passed;
            let told = entry
                .callers
                .iter()
                .map(|&caller| Output::Checked { caller });
            self.outputs.extend(told);
            let (applicant, asked, waiting) = (entry.applicant, entry.asked, entry.waiting);
            self.lift_claims(now, applicant, asked);
            if waiting == Waiting::InQueue {
                self.charge_account(now, id);
            }
        }
        self.after_answer(now, prover);
    }

    pub(super) fn want_check(&mut self, now: Time, id: J::Id) {
        if let Some(entry) = self
            .jobs
            .get_mut(&id)
            .filter(|it| it.check == Check::NotWanted)
        {
            entry.check = Check::Wanted;
            self.unchecked.push_back(id);
            self.send_checks(now);
        }
    }

    /// Has a queued job checked although nobody has asked, without letting checks crowd out proofs.
    pub(super) fn plan_check(&mut self, now: Time, id: J::Id) {
        let most = UNCHECKED_CLAIMS_PER_SLOT * self.slots() as usize;
        if self.jobs[&id].class == Class::Claim && self.unchecked_claims.len() < most {
            // A payroll's claims come many times faster than the pool can prove.
            self.unchecked_claims.push_back(id);
        } else if self.wait_of(now, id) <= 2 * self.proof_time {
            // Before a short wait ends, a check could change little.
            self.check_later.push_back((now + self.proof_time, id));
        } else {
            self.want_check(now, id);
        }
    }

    /// The newest first, as the oldest are about to be proved anyway.
    pub(super) fn check_a_claim(&mut self, now: Time) {
        while self
            .unchecked_claims
            .front()
            .is_some_and(|id| !self.is(*id, Waiting::InQueue))
        {
            self.unchecked_claims.pop_front();
        }
        if let Some(id) = self
            .unchecked_claims
            .pop_back()
            .filter(|id| self.is(*id, Waiting::InQueue))
        {
            self.want_check(now, id);
        }
    }

    pub(super) fn check_the_waiting(&mut self, now: Time) {
        while let Some((_, id)) = self.check_later.pop_front_if(|(due, _)| *due <= now) {
            if self.is(id, Waiting::InQueue) {
                self.want_check(now, id);
            }
        }
    }

    /// A witness that provers keep dying on is left to its proof's attempts, which are counted.
    pub(super) fn check_again(&mut self, id: J::Id) {
        if let Some(entry) = self.jobs.get_mut(&id)
            && entry.check == Check::Sent
            && entry.checks_sent < self.config.max_attempts
        {
            entry.check = Check::Wanted;
            self.unchecked.push_front(id);
        }
    }

    pub(super) fn send_checks(&mut self, now: Time) {
        while let Some(&id) = self.unchecked.front() {
            if let Some(entry) = self
                .jobs
                .get_mut(&id)
                .filter(|it| it.check == Check::Wanted)
            {
                let Some(prover) = self.provers.next_with_room(now, Task::Check) else {
                    return;
                };
                (entry.check, entry.checks_sent) = (Check::Sent, entry.checks_sent + 1);
                let (job, task) = (entry.job.clone(), Task::Check);
                self.provers.grant(now, prover, task, id);
                self.outputs.push_back(Output::Assign { prover, job, task });
            }
            self.unchecked.pop_front();
        }
    }
}
