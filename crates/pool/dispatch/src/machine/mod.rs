//! The dispatcher's logic, with no I/O and no clock.
//!
//! Feed it with the `handle_*` methods, call [`Dispatcher::handle_tick`] every [`TICK`], and drain
//! [`Dispatcher::poll_output`] after either.

mod admission;
mod attempts;
mod census;
mod config;
mod line;
mod provers;
mod queue;
mod types;

use std::collections::VecDeque;
use std::collections::hash_map::Entry as MapEntry;
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;

use self::attempts::Strikes;
pub use self::config::Config;
use self::line::Line;
use self::provers::{Lease, Provers};
use self::queue::{Queue, Rank};
pub use self::types::*;

/// How often to call [`Dispatcher::handle_tick`]. Calling it less often only makes leases longer.
pub const TICK: Duration = Duration::from_millis(50);
/// How often the whole queue is searched for jobs that have waited too long.
const SWEEP_INTERVAL: Duration = Duration::from_millis(500);
/// The proof time is a moving average over about this many proofs.
const PROOF_TIME_SAMPLES: u32 = 16;
/// Keeps rates finite when proofs take no time, as in tests.
const MIN_PROOF_TIME: Duration = Duration::from_millis(1);

/// One request that waits for a job. Each keeps its own witness, so that a bad one sent under an
/// honest intent costs only its sender.
struct Waiter<J: Job> {
    job: J,
    caller: J::Caller,
}

#[derive(Clone, Copy, PartialEq)]
enum Waiting {
    InQueue,
    ForRetry,
    ForLiveProver,
    ForProver,
}

struct Entry<J: Job> {
    applicant: Applicant,
    rank: Rank,
    admitted: Time,
    /// A proof started later than this could expire before it commits.
    start_by: Time,
    first_started: Option<Time>,
    /// Never empty. The first one's witness is the one that is proved.
    waiters: SmallVec<[Waiter<J>; 1]>,
    waiting: Waiting,
    attempts: u8,
    /// Attempts that may still bring a proof.
    unanswered: u8,
}

/// Invariant: while any slot is free, `queue` and `retries` hold no job.
pub struct Dispatcher<J: Job> {
    config: Config,
    jobs: HashMap<J::Id, Entry<J>>,
    jobs_of: HashMap<u64, SmallVec<[J::Id; 1]>>,
    bytes: usize,
    arrivals: u64,
    queue: Queue<J::Id>,
    /// Jobs whose attempt was lost or is slow. They go before the queue.
    retries: VecDeque<J::Id>,
    /// Jobs with one attempt left, and when the one before failed.
    suspects: VecDeque<(Time, J::Id)>,
    line: Line,
    provers: Provers<J>,
    /// Recent proofs, and when to forget each.
    proofs: HashMap<J::Id, J::Proof>,
    proof_expiries: VecDeque<(Time, J::Id)>,
    strikes: HashMap<Applicant, Strikes>,
    proof_time: Duration,
    /// When a slot was last left without a job.
    last_idle: Time,
    /// New payments a second, smoothed over a few sweeps.
    payment_rate: f64,
    last_sweep: Time,
    payments_at_last_sweep: u64,
    counters: Counters,
    outputs: VecDeque<Output<J>>,
}

impl<J: Job> Dispatcher<J> {
    pub fn new(config: Config) -> Self {
        Self {
            proof_time: config.proof_time.max(MIN_PROOF_TIME),
            config,
            jobs: HashMap::default(),
            jobs_of: HashMap::default(),
            bytes: 0,
            arrivals: 0,
            queue: Queue::new(),
            retries: VecDeque::new(),
            suspects: VecDeque::new(),
            line: Line::default(),
            provers: Provers::new(),
            proofs: HashMap::default(),
            proof_expiries: VecDeque::new(),
            strikes: HashMap::default(),
            last_idle: Time::ZERO,
            payment_rate: 0.0,
            last_sweep: Time::ZERO,
            payments_at_last_sweep: 0,
            counters: Counters::default(),
            outputs: VecDeque::new(),
        }
    }

    pub fn poll_output(&mut self) -> Option<Output<J>> {
        self.outputs.pop_front()
    }

    pub fn figures(&self, now: Time) -> Figures {
        let totals = self.provers.totals();
        Figures {
            counters: self.counters,
            provers_serving: totals.serving,
            slots_serving: totals.slots_serving,
            slots_busy: totals.slots_busy,
            queued: ByClass::from_fn(|class| self.queue.census(class).total()),
            in_line: ByClass::from_fn(|class| self.line.expected(class).total()),
            expected_wait: ByClass::from_fn(|class| self.expected_wait(class, now)),
            proof_time: self.proof_time,
        }
    }

    /// The share of the jobs that this dispatcher should get. Zero only if it has no prover.
    pub fn weight(&self) -> u32 {
        let totals = self.provers.totals();
        totals.slots_serving.max(totals.staying.min(1))
    }

    /// Whether every request has been answered.
    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    /// How many of a prover's slots are in use, if it is connected.
    pub fn busy_slots(&self, prover: ProverId) -> Option<u32> {
        self.provers.busy_slots(prover)
    }

    /// A prover offers its slots. Each answer that it gives offers that slot again.
    pub fn handle_prover_joined(&mut self, now: Time, prover: ProverId, slots: u32) {
        self.provers.add(prover, slots);
        self.fill_slots(now);
    }

    /// Gives a prover no more jobs, and dismisses it once it has answered those it holds.
    pub fn handle_prover_draining(&mut self, now: Time, prover: ProverId) {
        self.provers.drain(prover);
        self.after_answer(now, prover);
    }

    pub fn handle_prover_lost(&mut self, now: Time, prover: ProverId) {
        for lease in self.provers.remove(prover).unwrap_or_default() {
            self.attempt_failed(now, lease.job.id());
        }
        self.fill_slots(now);
    }

    /// A prover returned a proof that is known to be good: both steps below at once.
    pub fn handle_proof(&mut self, now: Time, prover: ProverId, id: J::Id, proof: J::Proof) {
        if self.handle_returned(now, prover, id).is_some() {
            self.handle_checked(now, prover, id, Some(proof));
        }
    }

    /// A prover returned a proof. Its slot is refilled at once, without waiting for the check.
    /// Returns the job if the prover did hold it, and then `handle_checked` must follow.
    #[must_use]
    pub fn handle_returned(&mut self, now: Time, prover: ProverId, id: J::Id) -> Option<J> {
        let Lease {
            job,
            started,
            in_slot_since,
            ..
        } = self.provers.end_lease(now, prover, id)?;
        // A prover that was frozen says little about how long proofs take.
        let took = (now - in_slot_since).clamp(MIN_PROOF_TIME, self.lease_time() * 2);
        self.proof_time = (self.proof_time * (PROOF_TIME_SAMPLES - 1) + took) / PROOF_TIME_SAMPLES;
        if let Some(entry) = self
            .jobs
            .get_mut(&id)
            .filter(|e| e.waiting != Waiting::InQueue)
        {
            entry.waiting = Waiting::ForProver;
        }
        self.try_suspect(now, prover, started);
        self.after_answer(now, prover);
        Some(job)
    }

    /// The proof if it verifies for this very job, or `None`.
    pub fn handle_checked(
        &mut self,
        now: Time,
        prover: ProverId,
        id: J::Id,
        proof: Option<J::Proof>,
    ) {
        let Some(proof) = proof else {
            self.counters.bad_proofs += 1;
            self.dismiss(now, prover, Dismissal::BadProof);
            self.excuse_attempt(id);
            self.attempt_failed(now, id);
            return self.fill_slots(now);
        };
        self.counters.proofs_made += 1;
        if self.proofs.insert(id, proof.clone()).is_none() {
            self.proof_expiries
                .push_back((now + self.config.proof_memory, id));
        }
        let Some(entry) = self.remove_job(id) else {
            self.counters.proofs_wasted += 1;
            return;
        };
        let expired = now > entry.start_by + self.proof_time + self.config.commit_margin;
        self.counters.proofs_wasted += u64::from(expired);
        let started = entry.first_started.unwrap_or(now);
        let mut stages = Some(Stages {
            admission: entry.admitted - entry.rank.place,
            queue: started - entry.admitted,
            proof: now - started,
        });
        for Waiter { caller, .. } in entry.waiters {
            let (proof, stages) = (proof.clone(), stages.take());
            self.outputs.push_back(Output::Proved {
                caller,
                proof,
                stages,
            });
        }
    }

    /// A prover refused a witness. Callers who sent another one for this job still get their turn.
    pub fn handle_bad_witness(&mut self, now: Time, prover: ProverId, id: J::Id, fault: J::Fault) {
        let Some(lease) = self.provers.end_lease(now, prover, id) else {
            return;
        };
        self.counters.bad_witnesses += 1;
        self.excuse_attempt(id);
        for caller in self.remove_waiters(id, |waiter| waiter.job.same_witness(&lease.job)) {
            self.outputs.push_back(Output::BadWitness {
                caller,
                fault: fault.clone(),
            });
        }
        self.attempt_failed(now, id);
        self.after_answer(now, prover);
    }

    /// Forgets callers who can no longer be answered, and the jobs that only they waited for.
    pub fn handle_callers_gone(&mut self, is_gone: impl Fn(&J::Caller) -> bool) {
        let affected = |entry: &Entry<J>| entry.waiters.iter().any(|w| is_gone(&w.caller));
        let ids: Vec<_> = self
            .jobs
            .iter()
            .filter(|(_, e)| affected(e))
            .map(|(id, _)| *id)
            .collect();
        for id in ids {
            self.remove_waiters(id, |waiter| is_gone(&waiter.caller));
        }
    }

    /// Stops handing out a proof, such as one whose key has been revoked since.
    pub fn forget_proofs(&mut self, is_void: impl Fn(&J::Proof) -> bool) {
        self.proofs.retain(|_, proof| !is_void(proof));
    }

    pub fn handle_tick(&mut self, now: Time) {
        while let Some(id) = self.provers.pop_overdue(now, self.lease_time()) {
            self.retry(now, id);
        }
        while let Some(prover) = self.provers.pop_hung(now, self.config.max_overdue) {
            self.dismiss(now, prover, Dismissal::Hung);
        }
        self.release_suspects(now);
        self.fill_slots(now);
        while let Some((_, id)) = self.proof_expiries.pop_front_if(|(until, _)| *until <= now) {
            self.proofs.remove(&id);
        }
        if now >= self.last_sweep + SWEEP_INTERVAL {
            self.sweep(now);
        }
    }

    fn sweep(&mut self, now: Time) {
        let payments = self.counters.offered.payments;
        let rate =
            (payments - self.payments_at_last_sweep) as f64 / (now - self.last_sweep).as_secs_f64();
        self.payment_rate += (rate - self.payment_rate) / 4.0;
        (self.last_sweep, self.payments_at_last_sweep) = (now, payments);

        for id in self.queue.due_before(now) {
            self.evict(now, id, Cause::Busy);
        }
        self.line.forget_absent(now, self.config.holder_grace);
        self.strikes.retain(|_, strikes| strikes.until > now);
    }

    /// Removes some of a job's waiters, and the job with the last of them.
    fn remove_waiters(&mut self, id: J::Id, select: impl Fn(&Waiter<J>) -> bool) -> Vec<J::Caller> {
        let Some(entry) = self.jobs.get_mut(&id) else {
            return Vec::new();
        };
        let (removed, kept): (SmallVec<_>, _) = entry.waiters.drain(..).partition(select);
        entry.waiters = kept;
        self.bytes -= removed
            .iter()
            .map(|waiter| waiter.job.bytes())
            .sum::<usize>();
        if entry.waiters.is_empty() {
            self.remove_job(id);
        }
        removed.into_iter().map(|waiter| waiter.caller).collect()
    }

    fn remove_job(&mut self, id: J::Id) -> Option<Entry<J>> {
        let entry = self.jobs.remove(&id)?;
        if entry.waiting == Waiting::InQueue {
            self.queue.remove(entry.applicant.class, entry.rank);
        }
        self.bytes -= entry
            .waiters
            .iter()
            .map(|waiter| waiter.job.bytes())
            .sum::<usize>();
        if let MapEntry::Occupied(mut ids) = self.jobs_of.entry(entry.applicant.account) {
            ids.get_mut().retain(|other| *other != id);
            if ids.get().is_empty() {
                ids.remove();
            }
        }
        Some(entry)
    }

    fn refuse(&mut self, caller: J::Caller, refusal: Refusal) {
        self.counters.refusals += 1;
        self.outputs.push_back(Output::Refused { caller, refusal });
    }
}
