//! What a caller can do about a job once it is admitted.

use super::checks::Check;
use super::{Cause, Class, Dispatcher, Job, Output, Refusal, Request, Time, Waiting};

/// A recall looks this far down a queue for each job that it wants, since others' jobs are there too.
const RECALL_REACH: usize = 16;

impl<J: Job> Dispatcher<J> {
    /// A job is held until any of its callers releases it.
    pub fn handle_release(&mut self, now: Time, id: J::Id) {
        let Some(entry) = self
            .jobs
            .get(&id)
            .filter(|it| it.waiting == Waiting::ForRelease)
        else {
            return;
        };
        // Its parents may have passed their checks only after it did.
        if entry.check == Check::Passed {
            self.lift_claims(now, entry.applicant, entry.asked);
        }
        self.start_or_queue(now, id);
    }

    /// The job goes with its last caller.
    pub fn handle_withdrawal(&mut self, now: Time, id: J::Id, caller: J::Caller) {
        if let Some(entry) = self.jobs.get_mut(&id) {
            entry.callers.retain(|other| *other != caller);
            if entry.callers.is_empty() {
                self.remove_job(now, id);
            }
        }
    }

    /// Gives back up to `limit` jobs from the front of the queue that only these callers wait for.
    pub fn handle_recall(&mut self, now: Time, limit: usize, is_mine: impl Fn(&J::Caller) -> bool) {
        let reach = limit.saturating_mul(RECALL_REACH);
        let front =
            (Class::ALL.into_iter()).flat_map(|class| self.queue.in_order(class).take(reach));
        let mine = front.filter(|id| self.jobs[id].callers.iter().all(&is_mine));
        for id in mine.take(limit).collect::<Vec<_>>() {
            self.give_back(now, id);
        }
    }

    /// Gives the job back to its callers, unless a prover holds it and its lease still runs.
    pub fn handle_recall_of(&mut self, now: Time, id: J::Id) {
        if let Some(entry) = self.jobs.get_mut(&id)
            && (entry.unanswered == 0 || entry.waiting != Waiting::ForProver)
        {
            // An overdue attempt counts against the witness, should it come back.
            entry.unanswered = 0;
            self.give_back(now, id);
        }
    }

    pub(super) fn give_back(&mut self, now: Time, id: J::Id) {
        let callers = self
            .remove_job(now, id)
            .into_iter()
            .flat_map(|it| it.callers);
        self.outputs
            .extend(callers.map(|caller| Output::Returned { caller }));
    }

    pub(super) fn add_copy(&mut self, now: Time, request: Request<J>) {
        let (id, caller) = (request.job.id(), request.caller);
        let entry = self.jobs.get_mut(&id).expect("the caller found the job");
        if entry.callers.len() >= self.config.max_copies {
            return self.refuse(
                caller,
                Refusal::plain(Cause::Full, self.config.min_come_back),
            );
        }
        entry.callers.push(caller);
        // Whoever sent it first must not be able to cut short the patience of its owner.
        let deadline = entry.deadline.max(now.saturating_add(request.time_left));
        let arrival = entry.rank.arrival;
        if self.deadlines.remove(&(entry.deadline, arrival)).is_some() {
            self.deadlines.insert((deadline, arrival), id);
        }
        entry.deadline = deadline;
        let (waiting, class, place) = (entry.waiting, entry.class, entry.rank.place);
        if entry.check == Check::Passed {
            self.outputs.push_back(Output::Checked { caller });
        } else if request.held || request.check {
            self.want_check(now, id);
        }
        if waiting == Waiting::InQueue {
            let wait = self.expected_wait(now, class, place);
            self.outputs.push_back(Output::Queued { caller, wait });
        } else if !request.held {
            self.handle_release(now, id);
        }
    }
}
