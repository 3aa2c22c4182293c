//! What a caller can do about a job once it is admitted, and what it is told.

use std::time::Duration;

use tally_pool_link::NEVER_FITS;
use tally_pool_link::wire::{self, refused, to_gateway::Message};

use super::job::{Check, Need, Stage};
use super::{Call, Cause, Class, Dispatcher, JobKey, Request, Time};

/// A recall looks this far down a queue for each job that it wants, since others' jobs are there too.
const RECALL_REACH: usize = 16;
/// No prover decides how large a reply is.
const MAX_FAULT_BYTES: usize = 256;

impl Dispatcher {
    /// A job is held until any of its callers releases it.
    pub fn handle_release(&mut self, now: Time, key: JobKey) {
        let Some(entry) = self.jobs.get_mut(&key) else {
            return;
        };
        match &mut entry.stage {
            Stage::Parked { is_held, .. } => *is_held = false,
            Stage::Held => self.start_or_queue(now, key),
            _ => {}
        }
    }

    /// The job goes with its last caller.
    pub fn handle_withdrawal(&mut self, now: Time, key: JobKey, caller: Call) {
        self.forget_call(caller);
        if let Some(entry) = self.jobs.get_mut(&key) {
            entry.callers.retain(|other| *other != caller);
            if entry.callers.is_empty() {
                self.departed.insert(entry.applicant, entry.deadline);
                self.remove_job(now, key);
            }
        }
    }

    /// Gives back up to `limit` jobs from the front of the queue that only these callers wait for.
    pub fn handle_recall(&mut self, now: Time, limit: usize, is_mine: impl Fn(&Call) -> bool) {
        let reach = limit.saturating_mul(RECALL_REACH);
        let front =
            (Class::ALL.into_iter()).flat_map(|class| self.queue.in_order(class).take(reach));
        let mine = front.filter(|key| self.jobs[key].callers.iter().all(&is_mine));
        for key in mine.take(limit).collect::<Vec<_>>() {
            self.give_back(now, key);
        }
    }

    /// Gives the job back to its callers, unless a prover holds it and its lease still runs.
    pub fn handle_recall_of(&mut self, now: Time, key: JobKey) {
        if let Some(run) = self.jobs.get_mut(&key).and_then(|it| it.run_mut()) {
            if run.unanswered > 0 && run.needs == Need::Answer {
                return;
            }
            // An overdue attempt counts against the witness, should it come back.
            run.unanswered = 0;
        }
        self.give_back(now, key);
    }

    pub(super) fn add_copy(&mut self, now: Time, request: Request) {
        let (key, caller) = (request.job.key, request.caller);
        let entry = self.jobs.get_mut(&key).expect("the caller found the job");
        if entry.callers.len() >= self.config.max_copies {
            return self.refuse(caller, &Cause::Full.refusal(self.config.min_come_back));
        }
        entry.callers.push(caller);
        let is_checked = entry.check == Check::Passed;
        self.extend_deadline(key, now.saturating_add(request.time_left));
        if request.held || request.check || is_checked {
            self.handle_check_wanted(now, key, caller);
        }
        match self.waits_of(now, key) {
            Some(waits) => self.tell_gateway(caller.link, queued(caller.job, waits)),
            None if request.held => {}
            None => self.handle_release(now, key),
        }
    }

    /// Whoever sent it first must not be able to cut short the patience of its owner.
    pub(super) fn extend_deadline(&mut self, key: JobKey, deadline: Time) {
        let entry = self.jobs.get_mut(&key).expect("the caller found the job");
        let deadline = deadline.max(entry.deadline);
        if (self.deadlines.remove(&(entry.deadline, entry.arrival))).is_some() {
            self.deadlines.insert((deadline, entry.arrival), key);
        }
        entry.deadline = deadline;
    }

    /// Of two checked jobs: whether they are one intent sealed twice, and the callers of `key` would
    /// lose nothing by waiting for `twin`.
    pub(super) fn can_stand_for(&self, twin: JobKey, key: JobKey) -> bool {
        let (twin, entry) = (&self.jobs[&twin], &self.jobs[&key]);
        twin.job.sealed.intent == entry.job.sealed.intent
            && [entry.applicant.class, Class::Payment].contains(&twin.applicant.class)
            && twin.callers.len() + entry.callers.len() <= self.config.max_copies
    }

    /// One proof will do for both, and their account is charged for one.
    pub(super) fn join_twin(&mut self, now: Time, key: JobKey, twin: JobKey) {
        let entry = self.remove_job(now, key).expect("the caller found the job");
        self.extend_deadline(twin, entry.deadline);
        if let Some(due) = entry.due {
            self.make_due_by(twin, due);
        }
        let waits = self.waits_of(now, twin).expect("it has a share");
        for caller in entry.callers {
            self.note_call(caller, twin);
            self.jobs
                .entry(twin)
                .and_modify(|it| it.callers.push(caller));
            self.tell_gateway(caller.link, queued(caller.job, waits));
            self.tell_gateway(caller.link, Message::Checked(caller.job));
        }
    }

    /// Tells a queued job's callers how long it will wait.
    pub(super) fn quote(&mut self, now: Time, key: JobKey) {
        if let Some(waits) = self.waits_of(now, key) {
            self.tell_callers(key, |job| queued(job, waits));
        }
    }

    /// What any of its callers is told, if it is queued.
    fn waits_of(&self, now: Time, key: JobKey) -> Option<wire::Queued> {
        let entry = self.jobs.get(&key)?;
        let (class, rank) = entry.queued_as()?;
        let longest = entry
            .due
            .map_or(NEVER_FITS, |it| it.start.saturating_sub(now));
        let expected = self.expected_wait(now, class, rank.place);
        Some(wire::Queued {
            job: 0,
            wait_us: expected.min(longest).as_micros() as u64,
            longest_wait_us: longest.as_micros() as u64,
            needed_in_us: (entry.due).map(|it| it.deadline.saturating_sub(now).as_micros() as u64),
        })
    }

    pub(super) fn tell_callers(&mut self, key: JobKey, message: impl Fn(u64) -> Message) {
        for caller in self.jobs[&key].callers.clone() {
            self.tell_gateway(caller.link, message(caller.job));
        }
    }

    /// The job is its callers' again, to send elsewhere.
    pub(super) fn give_back(&mut self, now: Time, key: JobKey) {
        for caller in self.end_job(now, key) {
            self.end_call(caller, Message::Returned(caller.job));
        }
    }

    pub(super) fn refuse_job(&mut self, now: Time, key: JobKey, refusal: &wire::Refused) {
        for caller in self.end_job(now, key) {
            self.refuse(caller, refusal);
        }
    }

    fn end_job(&mut self, now: Time, key: JobKey) -> impl Iterator<Item = Call> + use<> {
        let entry = self.remove_job(now, key);
        entry.into_iter().flat_map(|entry| entry.callers)
    }

    pub(super) fn refuse(&mut self, caller: Call, refusal: &wire::Refused) {
        self.counters.refusals += 1;
        let (job, refusal) = (caller.job, refusal.clone());
        self.end_call(caller, Message::Refused(wire::Refused { job, ..refusal }));
    }

    /// Each request ends here once, unless its caller left.
    pub(super) fn end_call(&mut self, caller: Call, message: Message) {
        self.forget_call(caller);
        self.tell_gateway(caller.link, message);
    }
}

fn queued(job: u64, waits: wire::Queued) -> Message {
    Message::Queued(wire::Queued { job, ..waits })
}

pub(super) fn bad_witness(fault: &str) -> wire::Refused {
    wire::Refused {
        cause: refused::Cause::BadWitness.into(),
        message: fault[..fault.floor_char_boundary(MAX_FAULT_BYTES)].to_owned(),
        ..Default::default()
    }
}

impl Cause {
    /// A refusal that holds no place in line.
    pub fn refusal(self, retry_after: Duration) -> wire::Refused {
        use refused::Cause::{Full, OutOfTime};
        let (cause, message) = match self {
            Self::Full => (Full, "the proving pool is full"),
            Self::FasterOnDevice => (Full, "this device can prove sooner than the pool"),
            Self::OutOfTime => (OutOfTime, "its time ran out before the pool could prove it"),
            Self::GivenUp => (Full, "several provers failed on this witness"),
        };
        wire::Refused {
            cause: cause.into(),
            message: message.to_owned(),
            retry_after_us: retry_after.as_micros() as u64,
            expected_wait_us: retry_after.as_micros() as u64,
            ..Default::default()
        }
    }
}
