//! Takes each transaction from its call to its outcome.
//!
//! An event changes a job's facts and marks it. [`Jobs::advance`] then moves every marked job as far
//! as the rules in `rules.rs` allow, and marks the children and rivals that this concerns.
//!
//! A job that has not committed here ends in a refusal, or its callers are told by `look_up`.

mod admission;
mod arrivals;
mod events;
mod inherited;
mod job;
mod junk;
mod keeping;
mod log_queue;
mod margin;
mod orders;
mod promises;
mod reviews;
mod rivals;
mod rules;
mod suspects;
mod table;
mod to_send;
mod verifying;

use std::{
    cmp::Reverse,
    collections::{BTreeSet, BinaryHeap, VecDeque},
    time::{Duration, Instant},
};

use slotmap::{Key, KeyData};
use tally_api::{Call, Cause, Refusal, ReplyBody, pb};
use tally_pool_link::{COMMIT_MARGIN, Command};
use tally_protocol::{Intent, Keyring, PublicKey};
use tally_timing::PROOF;

pub(crate) use self::{
    admission::Admission,
    inherited::RESERVING_RELEASE,
    job::Job,
    reviews::Blocks,
    table::JobId,
    verifying::{Unverified, unverified},
};

pub use self::promises::Obstacle;
pub use self::verifying::{Verdicts, Verification};
use self::{
    admission::Load,
    inherited::Inherited,
    job::{Account, Lineage, Order},
    junk::Junk,
    keeping::Keeping,
    log_queue::LogQueue,
    margin::Margin,
    orders::Orders,
    suspects::Suspects,
    table::Table,
    to_send::ToSend,
    verifying::Verifying,
};
use crate::{
    Caller, Config, Figures,
    accounts::AccountKey,
    chain::ChainView,
    fitness::PoolReach,
    gate::{Room, weight_of_jobs},
    limits::{FEW_JOBS, REVIEW_PERIOD},
    outbox::{Asker, Outbox},
    placed::{Placed, Slot},
};

pub(crate) struct Jobs<C> {
    keyring: Keyring,
    key: PublicKey,
    table: Table<C>,
    marked: VecDeque<JobId>,
    /// They wait for the next block.
    early: Vec<JobId>,
    /// They wait for their accounts' rows.
    rowless: BTreeSet<(AccountKey, JobId)>,
    /// Those of them that go on without it, if rows are late by the next tick.
    next_tick: Vec<JobId>,
    verifying: Verifying,
    to_send: ToSend,
    pub orders: Orders,
    keeping: Keeping,
    pub inherited: Inherited,
    /// When it could last have said "accepted", or else when it started.
    could_promise_at: Instant,
    blocks: Blocks,
    pub admission: Admission,
    pub log_queue: LogQueue,
    /// In a simulation, each job stands for so many.
    pub scale: usize,
    /// The weight of the jobs that [`Job::is_being_proved`].
    proving: usize,
    pool_reach: PoolReach,
    /// Every job is in one of these, so each is in order of time.
    reviews: VecDeque<(Instant, JobId)>,
    queued_reviews: VecDeque<(Instant, JobId)>,
    /// Callers' waits that end before their job's next review may.
    short_waits: BinaryHeap<Reverse<(Instant, JobId)>>,
    margin: Margin,
    suspects: Suspects,
    junk: Junk,
    /// Since when owners' jobs have waited and none has committed.
    pub fruitless_since: Option<Instant>,
    /// Only those that count up.
    totals: Figures,
}

/// How a job ends that did not commit in a block of the feed.
enum Ending {
    /// By the ledger, a rival, an ancestor's end, or its own deadline or patience. A replica tells
    /// its callers whether it is pending, committed or never will be.
    Decided,
    /// Another try might commit. A promised job has one, and other callers hear the same replica.
    Setback,
    Refuse(Refusal),
}

impl<C: Caller> Jobs<C> {
    pub fn new(now: Instant, config: &Config) -> Self {
        Self {
            keyring: config.keyring.clone(),
            key: config.credential.key,
            could_promise_at: now,
            blocks: Blocks::Coming,
            table: Table::default(),
            marked: VecDeque::new(),
            early: Vec::new(),
            rowless: BTreeSet::new(),
            next_tick: Vec::new(),
            verifying: Verifying::new(now, config.cores),
            to_send: ToSend::default(),
            orders: Orders::default(),
            keeping: Keeping::new(config.run),
            inherited: Inherited::default(),
            admission: Admission::new(now),
            log_queue: LogQueue::default(),
            scale: 1,
            proving: 0,
            pool_reach: PoolReach::Reached,
            reviews: VecDeque::new(),
            queued_reviews: VecDeque::new(),
            short_waits: BinaryHeap::new(),
            margin: Margin::default(),
            suspects: Suspects::default(),
            junk: Junk::default(),
            fruitless_since: None,
            totals: Figures::default(),
        }
    }

    pub fn figures(&self) -> Figures {
        Figures {
            jobs: self.table.len(),
            job_bytes: self.table.bytes(),
            debts: self.keeping.debts(),
            has_inherited_jobs: self.inherited.has_any(),
            ..self.totals
        }
    }

    pub fn has_any(&self) -> bool {
        self.table.len() > 0
    }

    /// The gate's window, unless it is to be open. The log may have been `stuck` since some time.
    pub fn room(
        &mut self,
        now: Instant,
        chain: &ChainView,
        stuck: Option<Instant>,
    ) -> Option<Room> {
        let queued = weight_of_jobs(self.to_send.len(), self.to_send.bytes());
        let under_way = self.proving + self.verifying.backlog() + queued + self.table.at_ledger;
        let load = Load {
            under_way,
            parked: self.table.len().saturating_sub(under_way),
            block_interval: Duration::from_millis(chain.tip().interval_ms.into()),
            stuck_for: stuck.map_or(Duration::ZERO, |it| now - it),
            few: FEW_JOBS.div_ceil(self.scale),
        };
        self.admission.measure(now, &load)
    }

    /// Readies the table for calls about these slots.
    pub fn expect(&self, slots: impl Iterator<Item = Slot>) {
        self.table.fetch_slots(slots);
    }

    pub fn poll_verification(&mut self, now: Instant, spacing: Duration) -> Option<Verification> {
        self.verifying.poll(now, spacing, &mut self.table)
    }

    pub fn holds_large(&self) -> bool {
        self.to_send.holds_large()
    }

    pub fn next_verification(&self) -> Option<Instant> {
        self.verifying.next_batch()
    }

    /// After a gap in the feed, anything may have happened to any job.
    pub fn doubt_all(&mut self) {
        for id in self.table.ids() {
            self.table[id].account = Account::Unknown;
            self.marked.push_back(id);
        }
        self.rowless.clear();
    }

    pub fn row_came(&mut self, account: &AccountKey) {
        let [first, last] = [0, u64::MAX].map(|it| JobId::from(KeyData::from_ffi(it)));
        for (_, id) in (self.rowless).extract_if((*account, first)..=(*account, last), |_| true) {
            self.table[id].account = Account::Unknown;
            if self.table[id].is_waiting() {
                self.table.charge(id, None);
            }
            self.marked.push_back(id);
        }
    }

    /// Lets every caller go. A job that was accepted or sent goes on, unless `all` are to end.
    pub fn send_away(&mut self, out: &mut Outbox<C>, refusal: &Refusal, all: bool) {
        for id in self.table.ids() {
            let job = &mut self.table[id];
            let goes_on = job.is_promised() || job.proof().is_some() || !job.has_sender();
            for waiter in std::mem::take(&mut job.waiters) {
                out.refuse_now(waiter.asker.caller, refusal.clone());
            }
            if all || !goes_on {
                self.remove(out, id);
            }
        }
        if all {
            self.suspects = Suspects::default();
            self.orders.forget();
            self.keeping.forget(out);
        }
    }

    /// Without the pool, the callers of unproved jobs had better prove for themselves, or go to a
    /// gateway that has it.
    pub fn set_pool_reach(&mut self, chain: &ChainView, out: &mut Outbox<C>, reach: PoolReach) {
        if std::mem::replace(&mut self.pool_reach, reach) == reach || reach == PoolReach::Reached {
            return;
        }
        for id in self.table.ids() {
            let job = &mut self.table[id];
            let Some(witness) = job.witness().filter(|_| job.proof().is_none()) else {
                continue;
            };
            if job.has_sender() && !job.is_promised() {
                if let Some(refusal) = no_pool(reach, witness.own_proof_ms) {
                    self.end(chain, out, id, Ending::Refuse(refusal));
                }
            } else if let Some(refusal) = no_pool(reach, 0) {
                for waiter in std::mem::take(&mut job.waiters) {
                    out.refuse_now(waiter.asker.caller, refusal.clone());
                }
            }
        }
    }

    /// Takes a job out of the table and the pool, and marks those that depended on it.
    fn remove(&mut self, out: &mut Outbox<C>, id: JobId) -> Option<Job<C>> {
        let job = self.table.remove(id)?;
        out.watches.accounts.release(out.now, job.slot().0);
        self.rowless.remove(&(job.slot().0, id));
        (self.keeping.left).extend(job.is_promised().then_some(job.slot().0));
        self.proving -= job.weight() * usize::from(job.is_being_proved());
        if job.is_pooled() {
            out.commands.push(Command::Withdraw(pool_id(id)));
        }
        if job.ancestry.lineage > Lineage::Broken {
            self.marked.extend(self.table.children(&job.intent));
        }
        if job.order() != Order::NotYet {
            self.marked.extend(self.table.rivals(&job.slot()));
        }
        Some(job)
    }

    /// A promised job does not end for a reason that may pass, since nobody would send it again.
    fn end(&mut self, chain: &ChainView, out: &mut Outbox<C>, id: JobId, ending: Ending) {
        let pause = match &ending {
            Ending::Decided => None,
            Ending::Setback => Some(Duration::ZERO),
            Ending::Refuse(it) => (it.cause().is_temporary()).then(|| it.retry_after()),
        };
        let is_promised = self.table.get(id).is_some_and(Job::is_promised);
        let Some(pause) = pause.filter(|_| is_promised) else {
            if is_promised && matches!(ending, Ending::Refuse(_)) {
                self.release(chain, out, id);
            }
            return self.give_up(chain, out, id, ending);
        };
        // An operator's rule may stand for days, so whoever waits is told of it.
        if let Ending::Refuse(refusal) = ending
            && refusal.cause().is_control()
        {
            self.table[id].setbacks.was_stopped = true;
            for waiter in std::mem::take(&mut self.table[id].waiters) {
                refuse(chain, out, waiter.asker, refusal.clone());
            }
        }
        self.start_again(out, id, Some(out.now + pause.max(REVIEW_PERIOD)));
    }

    fn give_up(&mut self, chain: &ChainView, out: &mut Outbox<C>, id: JobId, ending: Ending) {
        let Some(mut job) = self.remove(out, id) else {
            return;
        };
        self.marked.extend(self.table.rivals(&job.slot()));
        let is_late = job.intent.deadline <= chain.tip().clock_ms || job.patience_ends <= out.now;
        // A caller that left no time for a calm commit has shown nothing about commits.
        let had_time = out.now >= job.arrived + PROOF + COMMIT_MARGIN;
        if is_late && had_time && job.is_owners() && job.witness().is_some() && job.has_started() {
            let proved = job.proof().map_or(out.now, |proof| proof.came);
            self.margin.came_too_late(out.now, proved);
        }
        for waiter in std::mem::take(&mut job.waiters) {
            // One who only asked may have been given a stranger's copy to wait on.
            if !waiter.is_sender()
                && let Some(copy) = self.holding(&job.intent)
            {
                self.join(out, copy, waiter);
                continue;
            }
            match &ending {
                Ending::Refuse(refusal) if job.shares_refusal(waiter.sent, refusal) => {
                    refuse(chain, out, waiter.asker, refusal.clone())
                }
                _ => look_up(chain, out, waiter.asker, &job.intent),
            }
        }
    }
}

/// A phone that can prove for itself is told to, and any other to try a gateway that has the pool.
fn no_pool(reach: PoolReach, own_proof_ms: u32) -> Option<Refusal> {
    let why = "this gateway cannot reach the pool";
    match (reach, own_proof_ms) {
        (PoolReach::Reached, _) | (PoolReach::LostByAll, 0) => None,
        (PoolReach::LostHere, 0) => Some(Refusal::new(Cause::Unavailable, why)),
        _ => Some(Refusal {
            expected_wait_ms: u32::MAX,
            ..Refusal::new(Cause::PoolFull, why)
        }),
    }
}

/// A device that is told to prove needs a block to prove against, unless it has seen a later one.
pub(crate) fn refuse<C: Caller>(
    chain: &ChainView,
    out: &mut Outbox<C>,
    asker: Asker<C>,
    mut refusal: Refusal,
) {
    match (refusal.cause(), asker.min_height <= chain.height()) {
        (Cause::PoolFull | Cause::StaleReference, true) => refusal.tip = chain.signed.clone(),
        (Cause::PoolFull, false) => refusal.tip = out.relayed.at_least(asker.min_height),
        // That cause says that the intent is still alive, and a block yet to come here may hold it.
        (Cause::StaleReference, false) => {
            let why = "this gateway's blocks have not reached the call's height";
            refusal = Refusal::new(Cause::Behind, why);
        }
        _ => {}
    }
    out.refuse(asker.caller, asker.client, refusal);
}

fn pool_id(id: JobId) -> tally_pool_link::JobId {
    id.data().as_ffi()
}

/// Has a replica say what became of the intent. It must know all that this gateway does.
///
/// Every payment that an overload has shed asks once its deadline has passed, and relaying those would
/// cost more than the payments did. So that one answer is given from the account's row.
fn look_up<C: Caller>(chain: &ChainView, out: &mut Outbox<C>, asker: Asker<C>, intent: &Placed) {
    if chain.has_expired(intent) && chain.can_answer(out.now, asker.min_height) {
        let never = pb::Never {
            reason: pb::never::Reason::Expired.into(),
            ..pb::Never::default()
        };
        let response = pb::OutcomeResponse {
            height: chain.height(),
            outcome: Some(pb::outcome_response::Outcome::Never(never)),
            tip: chain.signed.clone(),
            ..Default::default()
        };
        return out.reply(asker.caller, ReplyBody::Outcome(response));
    }
    out.lost_races.note(out.now, chain, asker.client, intent);
    let min_height = asker.min_height.max(chain.height());
    out.forward(
        asker.caller,
        asker.client,
        outcome_of(intent).at_least(min_height),
    );
}

fn outcome_of(intent: &Intent) -> Call {
    Call::Outcome {
        intent: intent.bytes().clone(),
        wait_ms: 0,
    }
}
