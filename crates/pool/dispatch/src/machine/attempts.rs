//! Handing jobs to provers, their answers, and what follows when an attempt fails.

use std::time::Duration;

use bytes::Bytes;
use tally_pool_link::wire::{self, answer, to_gateway, to_prover};
use tally_proof::MAX_PROOF_BYTES;
use tally_protocol::{Hash, PublicKey};
use tally_timing::{HICCUP, READING_LIFE};

use super::admission::MAX_SENIORITY;
use super::callers::bad_witness;
use super::job::{Entry, Need, Run, Stage, key_of};
use super::provers::Lease;
use super::{
    Call, Cause, Class, Dismissal, Dispatcher, JobKey, LinkId, MIN_PROOF_TIME, Output, Stages,
    Task, Time,
};

/// The proof time is a moving average over about this many proofs.
const PROOF_TIME_SAMPLES: u32 = 16;

/// The last attempt is not held against a witness if more provers than it has attempts were lost
/// within this long. The next waits as much longer each time, and there are only so many.
const MASS_FAILURE: Duration = READING_LIFE;
const PARDONS: u8 = 3;

/// Provers that died on one witness, remembered while its job is not here.
pub(super) struct Strikes {
    pub count: u8,
    /// How often it has been given up. Each time it is refused for twice as long.
    pub rounds: u8,
    pub refused_until: Time,
    pub until: Time,
}

/// A proof that nobody has verified.
#[derive(Clone)]
pub(super) struct Made {
    pub intent: Bytes,
    pub proved: wire::Proved,
    pub key: PublicKey,
}

impl Dispatcher {
    /// An answer about a job that the prover does not hold is ignored.
    pub(super) fn take_answer(&mut self, now: Time, prover: LinkId, answer: wire::Answer) {
        let key = key_of(&answer.job);
        let task = [Task::Prove, Task::Check][usize::from(answer.check)];
        if let (Some(answer::Result::Proof(proof)), Task::Prove) = (&answer.result, task)
            && (proof.len() > MAX_PROOF_BYTES || answer.reference_hash.len() != size_of::<Hash>())
        {
            return self.handle_bad_proof(now, prover);
        }
        let Some(lease) = self.provers.end_lease(now, prover, task, key) else {
            return;
        };
        match answer.result {
            Some(answer::Result::Proof(_)) if answer.check => self.check_passed(now, key),
            Some(answer::Result::Proof(proof)) => {
                let proved = wire::Proved {
                    job: 0,
                    reference_height: answer.reference_height,
                    reference_hash: answer.reference_hash,
                    proof,
                    prover,
                };
                return self.take_proof(now, &lease, proved);
            }
            Some(answer::Result::BadWitness(fault)) => {
                self.counters.bad_witnesses += u64::from(self.jobs.contains_key(&key));
                self.refuse_job(now, key, &bad_witness(&fault));
            }
            // The prover never looked at the job, so this is no sign that its witness kills provers.
            Some(answer::Result::Declined(_)) | None => {
                if let Some(entry) = self.jobs.get_mut(&key) {
                    let count = match task {
                        Task::Prove => &mut entry.attempts,
                        Task::Check => &mut entry.checks_sent,
                    };
                    *count = count.saturating_sub(1);
                }
                self.task_failed(now, task, key);
            }
        }
        self.after_answer(now, prover);
    }

    fn take_proof(&mut self, now: Time, lease: &Lease, proved: wire::Proved) {
        // A prover that was frozen says little about how long proofs take.
        let took = (now - lease.in_slot_since).clamp(MIN_PROOF_TIME, self.longest_sample);
        self.proof_time = (self.proof_time * (PROOF_TIME_SAMPLES - 1) + took) / PROOF_TIME_SAMPLES;
        (self.provers).note_proof(
            proved.prover,
            took,
            self.config.proof_time,
            self.echoes.usual(),
        );
        self.counters.proofs_made += 1;
        let (prover, entry) = (proved.prover, self.remove_job(now, lease.job));
        self.counters.proofs_wasted += u64::from(entry.as_ref().is_none_or(|it| now > it.deadline));
        if let Some(entry) = entry {
            let started = entry.run().map_or(now, |run| run.since);
            self.outputs.push(Output::Measured(Stages {
                admission: entry.admitted.saturating_sub(entry.asked),
                queue: started - entry.admitted,
                proof: now - started,
            }));
            for caller in entry.callers {
                self.give_proof(caller, proved.clone());
            }
            let made = Made {
                intent: entry.job.sealed.intent,
                proved,
                key: self.provers[prover].key,
            };
            self.proofs.insert(lease.job, made);
            let until = now + self.config.proof_memory;
            self.proof_expiries.push_back((until, lease.job));
        }
        self.try_suspects(now, prover, lease.started);
        self.after_answer(now, prover);
        self.send_spare(now, prover);
        self.check_a_claim(now);
    }

    pub(super) fn give_proof(&mut self, caller: Call, mut proved: wire::Proved) {
        proved.job = caller.job;
        self.end_call(caller, to_gateway::Message::Proved(proved));
    }

    pub(super) fn after_answer(&mut self, now: Time, prover: LinkId) {
        if self.provers.is_drained(prover) {
            self.dismiss(now, prover, Dismissal::Drained);
        }
        self.fill_slots(now);
    }

    /// Restores the invariant.
    pub(super) fn fill_slots(&mut self, now: Time) {
        while let Some(prover) = self.provers.next_with_room(now, Task::Prove) {
            if let Some(key) = self.next_retry() {
                self.start_if_in_time(now, prover, key);
            } else if !self.start_next_queued(now, prover) {
                self.last_idle = now;
                break;
            }
        }
        self.send_checks(now);
    }

    fn next_retry(&mut self) -> Option<JobKey> {
        while let Some(key) = self.retries.pop_front() {
            if self.run_that_needs(key, Need::AnySlot).is_some() {
                return Some(key);
            }
        }
        None
    }

    fn run_that_needs(&mut self, key: JobKey, need: Need) -> Option<&mut Run> {
        let run = self.jobs.get_mut(&key)?.run_mut()?;
        (run.needs == need).then_some(run)
    }

    pub(super) fn start_if_in_time(&mut self, now: Time, prover: LinkId, key: JobKey) {
        let starts = match self.provers.has_free_slot(prover) {
            true => now,
            false => now + self.proof_time,
        };
        let entry = &self.jobs[&key];
        let is_in_time = self.is_in_time(starts, entry.deadline);
        if !is_in_time && entry.unanswered() == 0 {
            return self.drop_late(now, key);
        }
        if let Some((class, rank)) = entry.queued_as() {
            self.queue.count_turn(class, rank);
        }
        let run = Run {
            since: entry.run().map_or(now, |run| run.since),
            unanswered: entry.unanswered() + u8::from(is_in_time),
            needs: Need::Answer,
        };
        self.set_stage(key, Stage::Started(run));
        if let Some(entry) = self.jobs.get_mut(&key).filter(|_| is_in_time) {
            self.counters.second_attempts += u64::from(entry.attempts > 0);
            entry.attempts += 1;
            self.assign(now, prover, Task::Prove, key);
        }
    }

    /// The job is bound to the newest header only now, so that it does not age while it waits.
    pub(super) fn assign(&mut self, now: Time, prover: LinkId, task: Task, key: JobKey) {
        let job = &self.jobs[&key].job;
        let Some((reference, path)) = self.chain.bind(job.anchor_height) else {
            return self.give_back(now, key);
        };
        let message = wire::Task {
            job: Bytes::copy_from_slice(&key.to_le_bytes()),
            sealed: Some(job.sealed.clone()),
            check: task == Task::Check,
            reference,
            anchor_path: Vec::from_iter(path.iter().flat_map(|hash| hash.0)).into(),
        };
        self.provers.grant(now, prover, task, key);
        self.tell_prover(prover, to_prover::Message::Task(message));
    }

    /// A slot would stand empty for a round trip between two jobs, so a full prover gets one more
    /// to start by itself. Only while over a round of payments waits: a spare takes a slot that a
    /// new payment would otherwise get.
    fn send_spare(&mut self, now: Time, prover: LinkId) {
        if self.queue.census(Class::Payment).ahead_of(now) > u64::from(self.slots())
            && self.retries.is_empty()
            && self.suspects.is_empty()
            && self.provers.has_room_for_spare(prover)
        {
            self.start_next_queued(now, prover);
        }
    }

    fn usual_time(&self) -> Duration {
        self.patience
            .with(self.proof_time.max(self.config.proof_time))
    }

    pub(super) fn lease_time(&self) -> Duration {
        self.usual_time() * self.config.lease_multiple
    }

    /// A prover that is late with a proof is asked for an echo. If it is alive it has the whole lease.
    pub(super) fn watch_leases(&mut self, now: Time) {
        let usual = self.usual_time();
        let (quiet, silent) = self.provers.check_silences(usual, usual + HICCUP);
        for prover in quiet {
            self.tell_prover(prover, to_prover::Message::Echo(now.as_micros() as u64));
        }
        // Its neighbours may have gone with it, and not be missed until they are given a job.
        let went = now.saturating_sub(usual + HICCUP);
        for (task, key) in silent {
            self.retry(task, key, Some(went), now);
        }
        while let Some((task, key)) = self.provers.pop_overdue(now, self.lease_time()) {
            self.retry(task, key, None, now);
        }
        while let Some(prover) = self.provers.pop_hung(now, self.config.max_overdue) {
            self.dismiss(now, prover, Dismissal::Hung);
        }
    }

    /// Many provers can die together and be noticed one by one, and an innocent job would use up
    /// its attempts on them. So the last attempt always waits for a prover that is known to be alive.
    fn retry(&mut self, task: Task, key: JobKey, alive_after: Option<Time>, now: Time) {
        if task == Task::Check {
            return self.check_again(key);
        }
        let made = self.jobs.get(&key).map_or(0, |it| it.attempts);
        let left = self.config.max_attempts.saturating_sub(made);
        let Some(run) = self.run_that_needs(key, Need::Answer).filter(|_| left > 0) else {
            return;
        };
        if let Some(after) = alive_after.max((left == 1).then_some(now)) {
            run.needs = Need::LiveProver;
            let place = self
                .suspects
                .partition_point(|(other, _)| *other <= after.max(now));
            self.suspects.insert(place, (after, key));
        } else {
            run.needs = Need::AnySlot;
            self.retries.push_back(key);
        }
    }

    /// `prover` has answered what it was sent at `since`, so it was alive after that.
    pub(super) fn try_suspects(&mut self, now: Time, prover: LinkId, since: Time) {
        while !self.suspects.is_empty()
            && self.provers.has_free_slot(prover)
            && let Some(key) = self.next_suspect(since)
        {
            self.start_if_in_time(now, prover, key);
        }
    }

    /// In time the dead provers are disconnected, and any other will do.
    pub(super) fn release_suspects(&mut self, now: Time) {
        while let Some(key) = self.next_suspect(now.saturating_sub(self.config.dead_prover_notice))
            && let Some(run) = self.run_that_needs(key, Need::LiveProver)
        {
            run.needs = Need::AnySlot;
            self.retries.push_back(key);
        }
        // With no prover left, nothing else would ever look at these again.
        while let Some(&key) = self.retries.front().filter(|_| self.slots() == 0) {
            match self.run_that_needs(key, Need::AnySlot).copied() {
                None => _ = self.retries.pop_front(),
                Some(run) if run.unanswered > 0 => break,
                Some(_) if self.is_in_time(now, self.jobs[&key].deadline) => break,
                Some(_) => self.drop_late(now, key),
            }
        }
    }

    fn next_suspect(&mut self, alive_at: Time) -> Option<JobKey> {
        loop {
            let (_, key) = (self.suspects).pop_front_if(|(after, _)| *after < alive_at)?;
            if self.run_that_needs(key, Need::LiveProver).is_some() {
                return Some(key);
            }
        }
    }

    /// A prover has died or gone silent with these tasks.
    pub(super) fn prover_failed(&mut self, now: Time, held: Vec<(Task, JobKey)>) {
        self.losses.truncate(self.config.max_attempts.into());
        self.losses.push_front(now);
        (held.into_iter()).for_each(|(task, key)| self.task_failed(now, task, key));
    }

    /// Its prover is alive after all.
    pub(super) fn take_attempt_back(&mut self, key: JobKey) {
        if let Some(entry) = self.jobs.get_mut(&key) {
            entry.pardon();
        }
    }

    fn task_failed(&mut self, now: Time, task: Task, key: JobKey) {
        let most = self.config.max_attempts;
        let is_one_of_many =
            (self.losses.get(usize::from(most))).is_some_and(|at| now < *at + MASS_FAILURE);
        let mut alive_after = None;
        if let Some(entry) = self.jobs.get_mut(&key).filter(|_| task == Task::Prove) {
            let is_last = entry.attempts >= most;
            // The attempt may date from an earlier admission of the same job.
            let Some(run) = entry.run_mut() else { return };
            run.unanswered = run.unanswered.saturating_sub(1);
            if is_last && run.unanswered == 0 {
                if !(is_one_of_many && entry.pardon()) {
                    return self.give_up(now, key);
                }
                alive_after = Some(now + MASS_FAILURE * entry.pardons.into());
            }
        }
        self.retry(task, key, alive_after, now);
    }

    /// Nothing has shown the witness to be bad, so it may come back for one more attempt.
    fn give_up(&mut self, now: Time, key: JobKey) {
        self.counters.given_up += 1;
        let rounds = self.jobs[&key].rounds.saturating_add(1);
        let pause =
            (self.config.poison_memory).saturating_mul(2u32.saturating_pow((rounds - 1).into()));
        let pause = pause.min(MAX_SENIORITY);
        self.refuse_job(now, key, &Cause::GivenUp.refusal(pause));
        let strikes = Strikes {
            count: self.config.max_attempts - 1,
            rounds,
            refused_until: now + pause,
            until: now + 2 * pause,
        };
        self.strikes.insert(key, strikes);
    }
}

impl Entry {
    /// Takes an attempt back, unless that has been done too often for the witness to be innocent.
    fn pardon(&mut self) -> bool {
        let may = self.pardons < PARDONS && self.attempts > 0 && self.rounds == 0;
        (self.pardons, self.attempts) =
            (self.pardons + u8::from(may), self.attempts - u8::from(may));
        may
    }
}
