//! Which job gets which slot, with no I/O and no clock.
//!
//! Feed it with the `handle_*` methods, call [`Dispatcher::handle_tick`] every [`TICK`], and drain
//! [`Dispatcher::poll_output`] after either.

mod admission;
mod attempts;
mod callers;
mod census;
mod checks;
mod config;
mod provers;
mod queue;
mod shares;
mod turned_away;
mod types;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use smallvec::SmallVec;

use self::attempts::Strikes;
use self::checks::Check;
pub use self::config::Config;
use self::provers::Provers;
use self::queue::{Queue, Rank};
use self::shares::Shares;
use self::turned_away::TurnedAway;
pub use self::types::*;

/// How often to call [`Dispatcher::handle_tick`]. Calling it less often only makes leases longer.
pub const TICK: Duration = tally_timing::PROOF.checked_div(4).unwrap();
/// Rates are sampled this often, and smoothed over a few samples.
const SAMPLE_INTERVAL: Duration = TICK.saturating_mul(10);
/// Keeps rates finite when proofs take no time, as in tests.
const MIN_PROOF_TIME: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, PartialEq)]
enum Waiting {
    ForRelease,
    InQueue,
    ForRetry,
    ForLiveProver,
    ForProver,
}

struct Entry<J: Job> {
    job: J,
    applicant: Applicant,
    /// The queue that it waits in: the applicant's, unless a payment depends on it.
    class: Class,
    /// When the applicant first asked.
    asked: Time,
    rank: Rank,
    admitted: Time,
    /// A commit after this is too late.
    deadline: Time,
    first_started: Option<Time>,
    /// Never empty.
    callers: SmallVec<[J::Caller; 1]>,
    waiting: Waiting,
    check: Check,
    checks_sent: u8,
    attempts: u8,
    /// Attempts that may still bring a proof.
    unanswered: u8,
}

/// Invariant: while any slot is free, `queue` and `retries` hold no job.
pub struct Dispatcher<J: Job> {
    config: Config,
    /// Boxed, so that a table of a million jobs grows without a long pause.
    jobs: HashMap<J::Id, Box<Entry<J>>>,
    bytes: usize,
    held_bytes: usize,
    arrivals: u64,
    queue: Queue<J::Id>,
    shares: Shares<J::Id>,
    /// The held and queued jobs, by deadline and arrival.
    deadlines: BTreeMap<(Time, u64), J::Id>,
    /// Jobs whose attempt was lost or is slow. They go before the queue.
    retries: VecDeque<J::Id>,
    /// Jobs with one attempt left, and when the one before failed.
    suspects: VecDeque<(Time, J::Id)>,
    unchecked: VecDeque<J::Id>,
    /// Jobs to check if they are still queued at that time.
    check_later: VecDeque<(Time, J::Id)>,
    /// Small claims, of which one is checked for each proof that is made.
    unchecked_claims: VecDeque<J::Id>,
    turned_away: TurnedAway,
    provers: Provers<J::Id>,
    /// Recent proofs, and when to forget each.
    proofs: HashMap<J::Id, J::Proof>,
    proof_expiries: VecDeque<(Time, J::Id)>,
    strikes: HashMap<J::Id, Strikes>,
    proof_time: Duration,
    block_interval: Duration,
    /// When a slot was last left without a job.
    last_idle: Time,
    /// When there last was a slot at all.
    last_staffed: Option<Time>,
    arrivals_of: ByClass<Rate>,
    /// Payments that leave the queue because their time ran out.
    lapsing_payments: Rate,
    last_sample: Time,
    counters: Counters,
    outputs: VecDeque<Output<J>>,
}

#[derive(Default)]
struct Rate {
    per_second: f64,
    since_sample: u64,
}

impl Rate {
    fn sample(&mut self, after: Duration) {
        let latest = std::mem::take(&mut self.since_sample) as f64 / after.as_secs_f64();
        self.per_second += (latest - self.per_second) / 4.0;
    }
}

impl<J: Job> Dispatcher<J> {
    pub fn new(config: Config) -> Self {
        Self {
            proof_time: config.proof_time.max(MIN_PROOF_TIME),
            config,
            jobs: HashMap::default(),
            bytes: 0,
            held_bytes: 0,
            arrivals: 0,
            queue: Queue::new(),
            shares: Shares::new(),
            deadlines: BTreeMap::new(),
            retries: VecDeque::new(),
            suspects: VecDeque::new(),
            unchecked: VecDeque::new(),
            check_later: VecDeque::new(),
            unchecked_claims: VecDeque::new(),
            turned_away: TurnedAway::default(),
            provers: Provers::new(),
            proofs: HashMap::default(),
            proof_expiries: VecDeque::new(),
            strikes: HashMap::default(),
            block_interval: Duration::ZERO,
            last_idle: Time::ZERO,
            last_staffed: None,
            arrivals_of: ByClass::default(),
            lapsing_payments: Rate::default(),
            last_sample: Time::ZERO,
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
            queued: self.queue.counts(),
            in_line: ByClass::from_fn(|class| self.turned_away.expected(class)),
            expected_wait: ByClass::from_fn(|class| self.expected_wait(now, class, now)),
            proof_time: self.proof_time,
        }
    }

    pub fn slots(&self) -> u32 {
        self.provers.totals().slots_serving
    }

    pub fn free_slots(&self) -> u32 {
        self.provers.totals().slots_free
    }

    /// The jobs that another dispatcher might start sooner. Without a prover, that is all of them.
    pub fn backlog(&self) -> u64 {
        match self.slots() {
            0 => self.jobs.len() as u64,
            _ => self.queue.counts().total(),
        }
    }

    /// Whether every request has been answered.
    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    /// How many of a prover's slots are in use, if it serves or is still draining.
    pub fn busy_slots(&self, prover: ProverId) -> Option<u32> {
        self.provers.busy_slots(prover)
    }

    /// The proofs that late copies would get, in no order.
    pub fn recent_proofs(&self) -> impl Iterator<Item = &J::Proof> {
        self.proofs.values()
    }

    /// Stops handing out a proof, such as one whose key has been revoked since.
    pub fn forget_proofs(&mut self, is_void: impl Fn(&J::Proof) -> bool) {
        self.proofs.retain(|_, proof| !is_void(proof));
    }

    /// A proof waits up to this long for its block.
    pub fn handle_block_interval(&mut self, interval: Duration) {
        self.block_interval = interval;
    }

    pub fn handle_tick(&mut self, now: Time) {
        while let Some((task, id)) = self.provers.pop_overdue(now, self.lease_time()) {
            match task {
                Task::Prove => self.retry(now, id),
                Task::Check => self.check_again(id),
            }
        }
        while let Some(prover) = self.provers.pop_hung(now, self.config.max_overdue) {
            self.dismiss(now, prover, Dismissal::Hung);
        }
        while let Some((&(deadline, _), &id)) = self.deadlines.first_key_value()
            && !self.is_in_time(now, deadline)
        {
            self.drop_late(now, id);
        }
        self.check_the_waiting(now);
        self.release_suspects(now);
        self.fill_slots(now);
        while let Some((_, id)) = self.proof_expiries.pop_front_if(|(until, _)| *until <= now) {
            self.proofs.remove(&id);
        }
        if self.slots() > 0 || self.last_staffed.is_none() {
            self.last_staffed = Some(now);
        }
        if now >= self.last_sample + SAMPLE_INTERVAL {
            let after = now - std::mem::replace(&mut self.last_sample, now);
            for class in Class::ALL {
                self.arrivals_of[class].sample(after);
            }
            self.lapsing_payments.sample(after);
            self.turned_away.forget_absent(now);
            self.strikes.retain(|_, strikes| strikes.until > now);
        }
    }

    fn is_in_time(&self, start: Time, deadline: Time) -> bool {
        start + self.proof_time + self.config.commit_margin + self.block_interval <= deadline
    }

    /// Every change of a job's state goes through here, which keeps the queue and its indexes true.
    fn set_waiting(&mut self, id: J::Id, waiting: Waiting) {
        let entry = self.jobs.get_mut(&id).expect("the job is admitted");
        let (bytes, due) = (entry.job.bytes(), (entry.deadline, entry.rank.arrival));
        match std::mem::replace(&mut entry.waiting, waiting) {
            Waiting::ForRelease => {
                self.held_bytes -= bytes;
                self.deadlines.remove(&due);
            }
            Waiting::InQueue => {
                self.queue.remove(entry.class, entry.rank);
                self.shares.remove(entry.applicant.account, id);
                self.deadlines.remove(&due);
            }
            _ => {}
        }
        match waiting {
            Waiting::ForRelease => self.held_bytes += bytes,
            Waiting::InQueue => self.queue.push(entry.class, entry.rank, id, bytes),
            _ => return,
        }
        self.deadlines.insert(due, id);
    }

    fn remove_job(&mut self, now: Time, id: J::Id) -> Option<Box<Entry<J>>> {
        if self.jobs.get(&id)?.waiting != Waiting::ForProver {
            self.set_waiting(id, Waiting::ForProver);
        }
        let entry = self.jobs.remove(&id)?;
        self.bytes -= entry.job.bytes();
        self.remember_strikes(now, id, entry.attempts.saturating_sub(entry.unanswered));
        Some(entry)
    }

    fn refuse(&mut self, caller: J::Caller, refusal: Refusal) {
        self.counters.refusals += 1;
        self.outputs.push_back(Output::Refused { caller, refusal });
    }
}
