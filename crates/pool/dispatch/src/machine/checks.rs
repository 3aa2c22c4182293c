//! Having a witness checked ahead of its proof. Only a prover can see the owner's signature, so
//! until then a job has no bearing on the account that it names.

use tally_pool_link::wire::to_gateway::Message;

use super::job::{Check, Entry, Stage};
use super::{Call, Class, Dispatcher, JobKey, Task, Time};

/// Claims are checked at once if this many for each slot already wait for that. It bounds what a
/// stranger can keep in the queue to about 10 s of work.
const UNCHECKED_CLAIMS_PER_SLOT: usize = 50;

impl Dispatcher {
    /// A caller wants to hear when this job has passed.
    pub fn handle_check_wanted(&mut self, now: Time, key: JobKey, caller: Call) {
        match self.jobs.get(&key).map(|entry| entry.check) {
            Some(Check::Passed) => self.tell_gateway(caller.link, Message::Checked(caller.job)),
            _ => self.want_check(now, key),
        }
    }

    pub(super) fn check_passed(&mut self, now: Time, key: JobKey) {
        if let Some(entry) = self.jobs.get_mut(&key)
            && std::mem::replace(&mut entry.check, Check::Passed) != Check::Passed
        {
            self.tell_callers(key, Message::Checked);
            if self.is_queued(key) {
                self.charge_account(now, key);
            }
        }
    }

    pub(super) fn want_check(&mut self, now: Time, key: JobKey) {
        if let Some(entry) = self.checked_as(key, Check::NotWanted) {
            entry.check = Check::Wanted;
            self.unchecked.push_back(key);
            self.send_checks(now);
        }
    }

    /// Has a queued job checked although nobody has asked, without letting checks crowd out proofs.
    pub(super) fn plan_check(&mut self, now: Time, key: JobKey) {
        let most = UNCHECKED_CLAIMS_PER_SLOT * self.slots() as usize;
        if self.jobs[&key].applicant.class == Class::Claim && self.unchecked_claims.len() < most {
            // A payroll's claims come many times faster than the pool can prove.
            self.unchecked_claims.push_back(key);
        } else if self.wait_of(now, key) <= Some(2 * self.proof_time) {
            // Before a short wait ends, a check could change little.
            self.check_later.push_back((now + self.proof_time, key));
        } else {
            self.want_check(now, key);
        }
    }

    /// The newest first, as the oldest are about to be proved anyway.
    pub(super) fn check_a_claim(&mut self, now: Time) {
        while (self.unchecked_claims.front()).is_some_and(|key| !self.is_queued(*key)) {
            self.unchecked_claims.pop_front();
        }
        if let Some(key) = self.unchecked_claims.pop_back()
            && self.is_queued(key)
        {
            self.want_check(now, key);
        }
    }

    pub(super) fn check_the_waiting(&mut self, now: Time) {
        while let Some((_, key)) = self.check_later.pop_front_if(|(due, _)| *due <= now) {
            if self.is_queued(key) {
                self.want_check(now, key);
            }
        }
    }

    /// A witness that provers keep dying on is left to its proof's attempts, which are counted.
    pub(super) fn check_again(&mut self, key: JobKey) {
        let most = self.config.max_attempts;
        if let Some(entry) = self.checked_as(key, Check::Sent)
            && entry.checks_sent < most
        {
            entry.check = Check::Wanted;
            self.unchecked.push_front(key);
        }
    }

    pub(super) fn send_checks(&mut self, now: Time) {
        while let Some(&key) = self.unchecked.front()
            && let Some(prover) = self.provers.next_with_room(now, Task::Check)
        {
            self.unchecked.pop_front();
            if let Some(entry) = self.checked_as(key, Check::Wanted)
                && !matches!(entry.stage, Stage::Parked { .. })
            {
                (entry.check, entry.checks_sent) = (Check::Sent, entry.checks_sent + 1);
                self.assign(now, prover, Task::Check, key);
            }
        }
    }

    fn checked_as(&mut self, key: JobKey, check: Check) -> Option<&mut Entry> {
        let entry = self.jobs.get_mut(&key)?;
        (entry.check == check).then_some(entry)
    }

    fn is_queued(&self, key: JobKey) -> bool {
        (self.jobs.get(&key)).is_some_and(|entry| entry.queued_as().is_some())
    }
}
