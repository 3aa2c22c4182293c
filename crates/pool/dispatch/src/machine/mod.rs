//! The whole dispatcher, with no I/O and no clock: the messages of its links and the chain's
//! headers go in, and messages come out.
//!
//! Call [`Dispatcher::handle_tick`] every [`TICK`], and [`Dispatcher::drain`] after any batch of
//! inputs.

mod admission;
mod anchors;
mod attempts;
mod balance;
mod callers;
mod census;
mod chain;
mod checks;
mod config;
mod gateways;
mod job;
mod neighbours;
mod old_pings;
mod patience;
mod promised;
mod provers;
mod queue;
mod reports;
mod roster;
mod schedule;
mod shares;
pub mod testing;
mod ticket;
mod turned_away;
mod types;
mod voids;

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use tally_pool_link::wire::{self, MAX_DISPATCHERS, to_gateway, to_prover};
use tally_proof::Verifier;
use tally_protocol::{Genesis, PublicKey, Requirements};

use self::attempts::{Made, Strikes};
use self::chain::References;
pub use self::config::Config;
use self::gateways::Gateway;
pub use self::job::{Call, Job, JobKey, Request, key_of};
use self::job::{Entry, Stage};
use self::neighbours::Neighbours;
use self::patience::Patience;
use self::promised::PromisedQueue;
use self::provers::Provers;
use self::queue::Queue;
use self::reports::Reports;
use self::roster::Echoes;
use self::shares::Shares;
pub use self::ticket::{Ticket, TicketKey};
use self::turned_away::TurnedAway;
pub use self::types::*;
use self::voids::Departed;
use crate::Report;

/// How often to call [`Dispatcher::handle_tick`]. Calling it less often only makes leases longer.
pub const TICK: Duration = tally_timing::PROOF.checked_div(4).unwrap();
/// Rates are sampled this often, and smoothed over a few samples.
const SAMPLE_INTERVAL: Duration = TICK.saturating_mul(10);
/// Keeps rates finite when proofs take no time, as in tests.
const MIN_PROOF_TIME: Duration = Duration::from_millis(1);

/// Invariant: while any slot is free, `queue` and `retries` hold no job.
pub struct Dispatcher {
    index: u32,
    config: Config,
    genesis: Genesis,
    tickets: TicketKey,
    verifier: Verifier,
    chain: References,
    block_interval: Duration,
    is_stopping: bool,

    /// Boxed, so that a table of a million jobs grows without a long pause. The fields below it
    /// only index it.
    jobs: HashMap<JobKey, Box<Entry>>,
    bytes: usize,
    held_bytes: usize,
    parked_bytes: usize,
    arrivals: u64,
    /// By anchor and arrival.
    parked: BTreeMap<u64, BTreeMap<u64, JobKey>>,
    queue: Queue,
    shares: Shares,
    /// The jobs that have not started, by deadline and arrival.
    deadlines: BTreeMap<(Time, u64), JobKey>,
    promised: PromisedQueue,
    /// Jobs whose attempt was lost or is slow. They go before the queue.
    retries: VecDeque<JobKey>,
    /// Jobs that wait for a prover known to have been alive after that time.
    suspects: VecDeque<(Time, JobKey)>,
    unchecked: VecDeque<JobKey>,
    /// Jobs to check if they are still queued at that time.
    check_later: VecDeque<(Time, JobKey)>,
    /// Small claims, of which one is checked for each proof that is made.
    unchecked_claims: VecDeque<JobKey>,
    /// Jobs from an outage, or from while the provers were late, to check as they have time.
    unchecked_backlog: VecDeque<JobKey>,

    turned_away: TurnedAway,
    departed: Departed,
    /// Recent proofs, and when to forget each.
    proofs: HashMap<JobKey, Made>,
    proof_expiries: VecDeque<(Time, JobKey)>,
    strikes: HashMap<JobKey, Strikes>,
    /// When the last few provers died or went silent, newest first.
    losses: VecDeque<Time>,

    gateways: BTreeMap<LinkId, Gateway>,
    reports: Reports,
    neighbours: Neighbours,
    provers: Provers,
    echoes: Echoes,
    no_calls_until: Time,
    /// Since when no gateway has given it a share.
    unused_since: Option<Time>,
    /// Names that may not join, until when, and what they are told.
    barred: BTreeMap<String, (Time, &'static str)>,
    revoked: HashSet<PublicKey>,
    requirements: Requirements,
    /// When their rulebook was last replaced.
    rules_changed: Option<Time>,
    /// Theirs. A later one may have fewer amendments.
    chain_of_requirements: u64,
    others: BTreeMap<u32, wire::Address>,

    proof_time: Duration,
    /// The most that one proof counts as. Those that come together after a pause do not raise it
    /// for each other.
    longest_sample: Duration,
    patience: Patience,
    /// When a slot was last left without a job.
    last_idle: Time,
    /// When there last was a slot at all.
    last_staffed: Option<Time>,
    arrivals_of: ByClass<Rate>,
    /// Payments that leave the queue because their time ran out.
    lapsing_payments: Rate,
    last_sample: Time,
    counters: Counters,
    outputs: Vec<Output>,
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

impl Dispatcher {
    /// Tickets under the old key are void, which costs their holders only their places in line.
    pub fn set_ticket_key(&mut self, ticket_key: &[u8]) {
        self.tickets = TicketKey::new(ticket_key);
    }

    /// Dispatchers with the same `ticket_key` honour each other's tickets.
    pub fn new(index: u32, genesis: &Genesis, config: Config, ticket_key: &[u8]) -> Self {
        Self {
            index,
            proof_time: config.proof_time.max(MIN_PROOF_TIME),
            longest_sample: config.proof_time.max(MIN_PROOF_TIME) * config.lease_multiple * 2,
            patience: Patience::default(),
            config,
            genesis: genesis.clone(),
            tickets: TicketKey::new(ticket_key),
            verifier: Verifier::new(genesis.clone()),
            chain: References::default(),
            block_interval: Duration::ZERO,
            is_stopping: false,
            jobs: HashMap::default(),
            bytes: 0,
            held_bytes: 0,
            parked_bytes: 0,
            arrivals: 0,
            parked: BTreeMap::new(),
            queue: Queue::default(),
            shares: Shares::default(),
            deadlines: BTreeMap::new(),
            promised: PromisedQueue::default(),
            retries: VecDeque::new(),
            suspects: VecDeque::new(),
            unchecked: VecDeque::new(),
            check_later: VecDeque::new(),
            unchecked_claims: VecDeque::new(),
            unchecked_backlog: VecDeque::new(),
            turned_away: TurnedAway::default(),
            departed: Departed::default(),
            proofs: HashMap::default(),
            proof_expiries: VecDeque::new(),
            strikes: HashMap::default(),
            losses: VecDeque::new(),
            gateways: BTreeMap::new(),
            reports: Reports::default(),
            neighbours: Neighbours::default(),
            provers: Provers::default(),
            echoes: Echoes::default(),
            unused_since: None,
            no_calls_until: Time::ZERO,
            barred: BTreeMap::new(),
            revoked: HashSet::default(),
            requirements: Requirements::default(),
            rules_changed: None,
            chain_of_requirements: 0,
            others: BTreeMap::new(),
            last_idle: Time::ZERO,
            last_staffed: None,
            arrivals_of: ByClass::default(),
            lapsing_payments: Rate::default(),
            last_sample: Time::ZERO,
            counters: Counters::default(),
            outputs: Vec::new(),
        }
    }

    /// Everything that the inputs so far have led to.
    pub fn drain(&mut self, now: Time) -> impl Iterator<Item = Output> {
        self.report_changes(now);
        self.outputs.drain(..)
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

    pub fn report(&self, now: Time, started_at: Time) -> Report {
        let others = self.others.values();
        Report {
            started_at,
            figures: self.figures(now),
            provers: self.provers.figures(),
            dispatchers: (others.map(|it| (it.dispatcher, it.address.clone()))).collect(),
        }
    }

    pub fn slots(&self) -> u32 {
        self.provers.totals().slots_serving
    }

    pub fn free_slots(&self) -> u32 {
        self.provers.totals().slots_free
    }

    /// Whether every request has been answered.
    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty()
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping
    }

    /// Finishes the proofs in progress. Its provers then move, and gateways recall the rest.
    pub fn handle_stop(&mut self, now: Time) {
        self.is_stopping = true;
        self.release_provers(now, |_| true);
    }

    pub fn handle_closed(&mut self, now: Time, link: LinkId) {
        self.gateway_lost(now, link);
        self.prover_lost(now, link);
        self.neighbours.handle_closed(link);
    }

    /// Another dispatcher has said where it is, which gateways and provers may not know.
    pub fn handle_announcement(&mut self, address: wire::Address) {
        let index = address.dispatcher;
        if index < MAX_DISPATCHERS
            && self.others.insert(index, address.clone()).as_ref() != Some(&address)
        {
            for link in self.gateways.keys().copied().collect::<Vec<_>>() {
                self.tell_gateway(link, to_gateway::Message::Dispatcher(address.clone()));
            }
            for link in self.provers.select(|_| true) {
                self.tell_prover(link, to_prover::Message::Dispatcher(address.clone()));
            }
        }
    }

    pub fn handle_tick(&mut self, now: Time) {
        self.watch_leases(now);
        while let Some((&(deadline, _), &key)) = self.deadlines.first_key_value()
            && !self.is_in_time(now, deadline)
        {
            self.drop_late(now, key);
        }
        self.unpark(now, ..);
        self.check_the_waiting(now);
        self.release_suspects(now);
        self.fill_slots(now);
        self.share_promised_jobs(now);
        self.send_echo(now);
        self.call_provers(now);
        self.note_use(now);
        self.report_to_the_rest(now);
        while let Some((_, key)) = self.proof_expiries.pop_front_if(|(until, _)| *until <= now) {
            self.proofs.remove(&key);
        }
        if self.slots() > 0 || self.last_staffed.is_none() {
            self.last_staffed = Some(now);
        }
        self.barred.retain(|_, (until, _)| *until > now);
        if now >= self.last_sample + SAMPLE_INTERVAL {
            let after = now - std::mem::replace(&mut self.last_sample, now);
            for class in Class::ALL {
                self.arrivals_of[class].sample(after);
            }
            self.lapsing_payments.sample(after);
            (self.patience).sample(self.counters, self.queue.counts().total() > 0);
            self.longest_sample = self.lease_time() * 2;
            self.turned_away.forget_absent(now);
            self.departed.forget_old(now);
            self.promised.free_expired_room(now);
            self.strikes.retain(|_, strikes| strikes.until > now);
        }
    }

    /// A pool with idle slots makes few proofs, so a time that it measured too high may be long out of date.
    fn next_proof_time(&self) -> Duration {
        match self.free_slots() > 0 && self.queue.counts().total() == 0 {
            true => self.proof_time.min(self.config.proof_time),
            false => self.proof_time,
        }
    }

    fn is_in_time(&self, start: Time, deadline: Time) -> bool {
        start + self.next_proof_time() + self.config.commit_margin + self.block_interval <= deadline
    }

    /// Every change of a job's stage goes through here, which keeps the indexes true.
    fn set_stage(&mut self, key: JobKey, stage: Stage) {
        let entry = self.jobs.get_mut(&key).expect("the job is admitted");
        let (bytes, arrival) = (entry.job.bytes, entry.arrival);
        let before = std::mem::replace(&mut entry.stage, stage);
        match before {
            Stage::Parked { anchor, .. } => {
                self.parked_bytes -= bytes;
                let waiting = self.parked.entry(anchor).or_default();
                waiting.remove(&arrival);
                if waiting.is_empty() {
                    self.parked.remove(&anchor);
                }
            }
            Stage::Held => self.held_bytes -= bytes,
            Stage::Queued { class, rank } => {
                self.queue.remove(class, rank);
                if let Some(due) = entry.due {
                    self.promised.remove(due, arrival);
                }
                if entry.queued_as().is_none() {
                    self.shares.remove(entry.applicant.account, key);
                }
            }
            Stage::Passing | Stage::Started(_) => {}
        }
        match stage {
            Stage::Parked { anchor, .. } => {
                self.parked_bytes += bytes;
                self.parked.entry(anchor).or_default().insert(arrival, key);
            }
            Stage::Held => self.held_bytes += bytes,
            Stage::Queued { class, rank } => {
                self.queue.push(class, rank, key, bytes);
                if let Some(due) = entry.due {
                    self.promised.insert(due, arrival, key);
                }
            }
            Stage::Passing | Stage::Started(_) => {}
        }
        match [before, stage].map(|it| matches!(it, Stage::Passing | Stage::Started(_))) {
            [true, false] => _ = self.deadlines.insert((entry.deadline, arrival), key),
            [false, true] => _ = self.deadlines.remove(&(entry.deadline, arrival)),
            _ => {}
        }
    }

    fn remove_job(&mut self, now: Time, key: JobKey) -> Option<Box<Entry>> {
        if self.jobs.get(&key)?.run().is_none() {
            self.set_stage(key, Stage::Passing);
        }
        let entry = self.jobs.remove(&key)?;
        self.bytes -= entry.job.bytes;
        let count = entry.attempts.saturating_sub(entry.unanswered());
        if count > 0 {
            let until = now + self.config.poison_memory;
            // Its last attempt may have been recalled while it hung.
            let is_spent = count >= self.config.max_attempts;
            let strikes = Strikes {
                count: count - u8::from(is_spent),
                rounds: entry.rounds,
                refused_until: if is_spent { until } else { now },
                until,
            };
            self.strikes.insert(key, strikes);
        }
        Some(entry)
    }

    fn tell_gateway(&mut self, link: LinkId, message: to_gateway::Message) {
        self.outputs.push(Output::ToGateway(link, message.into()));
    }

    fn tell_prover(&mut self, link: LinkId, message: to_prover::Message) {
        self.outputs.push(Output::ToProver(link, message.into()));
    }
}
