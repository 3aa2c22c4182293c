//! Having a witness checked ahead of its proof. Only a prover can see the owner's signature, so
//! until then a job has no bearing on the account that it names.

use std::time::Duration;

use tally_pool_link::wire::to_gateway::Message;
use tally_timing::{HICCUP, READING_LIFE, SLOWEST_ANSWER};

use super::job::{Check, Entry, Stage};
use super::{Call, Class, Dispatcher, JobKey, Task, Time};

/// Claims are checked at once if this many for each slot already wait for that. It bounds what a
/// stranger can keep in the queue to about 10 s of work.
const UNCHECKED_CLAIMS_PER_SLOT: usize = 50;
/// Checks that can wait go out only while there is less than one under way for this many slots.
/// Prompt provers then make many for each proof, and those that are short of time make few.
const SLOTS_PER_CHECK: u32 = 16;
/// A backlog that takes less than this is only proved. Its callers would have their receipts later
/// for hearing "accepted" first.
const WORTH_A_LATE_CHECK: Duration = SLOWEST_ANSWER.saturating_mul(2);

impl Dispatcher {
    /// A caller wants to hear when this job has passed.
    pub fn handle_check_wanted(&mut self, now: Time, key: JobKey, caller: Call) {
        match self.jobs.get(&key).map(|it| (it.check, it.admitted)) {
            // Its gateway would promise what the new rules may refuse. Its proof will tell.
            Some((Check::Passed, admitted)) if Some(admitted) <= self.rules_changed => {}
            Some((Check::Passed, _)) => {
                self.tell_gateway(caller.link, Message::Checked(caller.job))
            }
            _ => self.want_check(now, key),
        }
    }

    pub(super) fn check_passed(&mut self, now: Time, key: JobKey) {
        if let Some(entry) = self.jobs.get_mut(&key)
            && std::mem::replace(&mut entry.check, Check::Passed) != Check::Passed
        {
            // A gateway promises a checked job by its last quote, so any new one comes first.
            if self.is_queued(key) {
                self.charge_account(now, key);
            }
            if self.jobs.contains_key(&key) {
                self.tell_callers(key, Message::Checked);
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
        let entry = &self.jobs[&key];
        let is_backlog = self.slots() == 0 || entry.asked + READING_LIFE < entry.admitted;
        if entry.applicant.class == Class::Claim && self.unchecked_claims.len() < most {
            // A payroll's claims come many times faster than the pool can prove.
            self.unchecked_claims.push_back(key);
        } else if is_backlog || self.are_provers_late() {
            // A check is as much work as a proof for the links, and for all but the prover's slot.
            self.unchecked_backlog.push_back(key);
            self.send_checks(now);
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
        if !self.are_provers_late()
            && let Some(key) = self.unchecked_claims.pop_back()
            && self.is_queued(key)
        {
            self.want_check(now, key);
        }
    }

    pub(super) fn check_the_waiting(&mut self, now: Time) {
        while (self.unchecked_backlog.front()).is_some_and(|key| !self.is_queued(*key)) {
            self.unchecked_backlog.pop_front();
        }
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
        while let Some(key) = self.next_to_check(now)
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

    /// Leaves it at the front of `unchecked`. A backlog's newest go first, as the claims' do.
    fn next_to_check(&mut self, now: Time) -> Option<JobKey> {
        while self.unchecked.is_empty() && self.has_time_for_checks() {
            let key = *self.unchecked_backlog.back()?;
            let wait = self.wait_of(now, key);
            if wait.is_some_and(|it| it < WORTH_A_LATE_CHECK) {
                return None;
            }
            self.unchecked_backlog.pop_back();
            if wait.is_some()
                && let Some(entry) = self.checked_as(key, Check::NotWanted)
            {
                entry.check = Check::Wanted;
                self.unchecked.push_back(key);
            }
        }
        self.unchecked.front().copied()
    }

    fn are_provers_late(&self) -> bool {
        self.echoes.usual() > HICCUP / 2
    }

    fn has_time_for_checks(&self) -> bool {
        self.provers.totals().checks < self.slots().div_ceil(SLOTS_PER_CHECK)
    }

    fn checked_as(&mut self, key: JobKey, check: Check) -> Option<&mut Entry> {
        let entry = self.jobs.get_mut(&key)?;
        (entry.check == check).then_some(entry)
    }

    fn is_queued(&self, key: JobKey) -> bool {
        (self.jobs.get(&key)).is_some_and(|entry| entry.queued_as().is_some())
    }
}
