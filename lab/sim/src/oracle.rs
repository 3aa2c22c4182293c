//! Sees every block and every answer, and fails the run at the first broken promise.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tally_api::{Answer, Call, Refusal, Response};
use tally_audit::{Auditor, Report};
use tally_ledger::Applied;
use tally_protocol::{
    Block, CLOCK_TOLERANCE_MS, ChainTime, Entry, Genesis, Header, Intent, IntentId, Outcome,
    PublicKey, Rejection, Tag,
};
use tally_wallet_machine::{Failure, Key, Limit, OpenOrder};

use crate::clock::TrueClock;
use crate::device::Question;
use crate::network::{LinkId, Network, Node};
use crate::promised::{Promised, VOID_MS};
use crate::setting::{Setting, Time};

/// Not the product's constant, so that a change to that is noticed.
const LIFETIME: u64 = 60;
/// The most that a tip may be out of date: a replica's allowance, and a gateway's on top.
const STALEST: Duration = Duration::from_millis(2500);
/// How far a block's date may be ahead of true time while most replicas' dates are right.
const CLOCK_SLACK_MS: u64 = 2 * CLOCK_TOLERANCE_MS;

/// A device, for as long as it forgets nothing. Its "never" binds only its own attempts.
pub type Holder = (usize, u32);

pub struct Oracle {
    genesis: Genesis,
    /// From block 1, as first published by any replica: when, and with which links.
    chain: Vec<(Block, Time, Vec<u64>)>,
    /// The header that was first signed at each height.
    signed: HashMap<u64, Header>,
    auditor: Auditor,
    /// Each note's mailbox and block.
    notes: Vec<(Tag, u64)>,
    committed_at: HashMap<IntentId, u64>,
    said_never: HashSet<IntentId>,
    pub promised: Promised,
    attempts: HashMap<IntentId, (Holder, Vec<Key>)>,
    /// How often each stream has carried each proof, and the ledger has rejected each intent.
    carried: HashMap<(LinkId, IntentId, u64, PublicKey), u32>,
    rejected: HashMap<IntentId, u32>,
    orders: BTreeMap<Key, Fate>,
    /// The furthest that the chain clock has been ahead of true time.
    lead_ms: u64,
    pub clock: TrueClock,
    pub were_most_dates_wrong: bool,
}

#[derive(Default)]
struct Fate {
    give_up_at: Time,
    must_commit: bool,
    /// A restarted wallet knows only this give-up time on the chain clock, which a leap passes.
    saved_deadline: Option<ChainTime>,
    /// The account, if it is a rotation.
    rotates: Option<usize>,
    failed_on: Vec<Holder>,
    expired_on: Vec<Holder>,
    committed: Option<(IntentId, Holder)>,
}

impl Oracle {
    pub fn new(setting: &Setting) -> Result<Self> {
        Ok(Self {
            genesis: setting.genesis().clone(),
            chain: Vec::new(),
            signed: HashMap::new(),
            notes: Vec::new(),
            auditor: Auditor::new(setting.keyring().clone(), setting.funded.clone())?,
            committed_at: HashMap::new(),
            said_never: HashSet::new(),
            promised: Promised::new(setting.replicas()),
            attempts: HashMap::new(),
            carried: HashMap::new(),
            rejected: HashMap::new(),
            orders: BTreeMap::new(),
            lead_ms: 0,
            clock: TrueClock::default(),
            were_most_dates_wrong: false,
        })
    }

    pub fn block(&self, height: u64) -> &Block {
        &self.chain[height as usize - 1].0
    }

    pub fn links(&self, height: u64) -> Vec<u64> {
        self.chain[height as usize - 1].2.clone()
    }

    /// The newest block up to `time` that has a note for this mailbox, or 0.
    pub fn last_note_for(&self, mailbox: Tag, time: Time) -> u64 {
        let notes = self.notes.iter().rev();
        let mut old = notes.filter(|(_, height)| self.chain[*height as usize - 1].1 <= time);
        old.find(|(tag, _)| *tag == mailbox).map_or(0, |it| it.1)
    }

    pub fn report(&self) -> &Report {
        self.auditor.report()
    }

    pub fn height_of(&self, intent: IntentId) -> Option<u64> {
        self.committed_at.get(&intent).copied()
    }

    pub fn next_key(&self) -> Key {
        Key::from(self.orders.len() as u64)
    }

    pub fn new_order(
        &mut self,
        give_up_at: Time,
        must_commit: bool,
        rotates: Option<usize>,
    ) -> Key {
        let key = self.next_key();
        let fate = Fate {
            give_up_at,
            must_commit,
            rotates,
            ..Fate::default()
        };
        self.orders.insert(key.clone(), fate);

        key
    }

    pub fn excuse(&mut self, key: &Key) {
        self.fate(key).must_commit = false;
    }

    pub fn loaded(&mut self, open: &OpenOrder) {
        if let Limit::Deadline(deadline_ms) = open.limit {
            let saved = &mut self.fate(&open.order.key).saved_deadline;
            *saved = saved.iter().copied().chain([deadline_ms.into()]).min();
        }
    }

    pub fn has_another_rotated(&self, account: usize, holder: Holder) -> bool {
        let rotations = self
            .orders
            .values()
            .filter(|it| it.rotates == Some(account));
        rotations
            .filter_map(|it| it.committed)
            .any(|(_, by)| by != holder)
    }

    pub fn built(
        &mut self,
        by: Holder,
        intent: &Intent,
        keys: Vec<Key>,
        has_clock_jumped: bool,
    ) -> Result<()> {
        for key in &keys {
            let latest_ms = self.fate(key).give_up_at.as_millis() as u64 + self.lead_ms + 1;
            let deadline = ChainTime::from(intent.deadline()).measured();
            let is_late = deadline.as_millis() as u64 > latest_ms && !has_clock_jumped;
            ensure!(
                !is_late,
                "P5: order {key} could commit after its give-up time"
            );
        }
        let is_asked_for = match by {
            (usize::MAX, _) => intent.deadline() < self.promised.clock_ms + VOID_MS / 2,
            (device, _) => !keys.is_empty() || self.promised.cancellers.contains(&device),
        };
        self.promised.built(intent, is_asked_for);
        self.attempts.insert(intent.id(), (by, keys));
        Ok(())
    }

    /// However often wallets send a transaction again, the log's work must not grow with it. Each
    /// rejection earns a copy, as it may be of another. So does a parent that is dropped, once.
    pub fn offered(&mut self, stream: LinkId, entry: &Entry) -> Result<()> {
        let Entry::Batch(batch) = entry else {
            return Ok(());
        };
        for (index, id) in batch.intents().iter().map(Intent::id).enumerate() {
            let proof = (
                stream,
                id,
                batch.window_of(index).0.height,
                *batch.prover_of(index),
            );
            let copies = self.carried.entry(proof).or_default();
            *copies += 1;
            let allowed = 2 + self.rejected.get(&id).unwrap_or(&0);
            ensure!(
                *copies <= allowed,
                "a gateway orders a transaction as often as it is sent"
            );
        }
        Ok(())
    }

    pub fn applied(&mut self, replica: usize, header: &Header) -> Result<()> {
        let (height, first) = (header.height, self.signed.entry(header.height));
        let is_same = first.or_insert_with(|| header.clone()) == header;
        ensure!(
            is_same,
            "P3: replica {replica} signed another block {height}"
        );
        Ok(())
    }

    pub fn published(
        &mut self,
        net: &mut Network,
        replica: Node,
        block: Block,
        applied: &Applied,
        close_index: u64,
    ) -> Result<()> {
        let header = &block.signed.header;
        let height = header.height;
        if let Some((known, ..)) = self.chain.get(height as usize - 1) {
            let same = known.signed.header == *header && known.entries == block.entries;
            ensure!(same, "P1: {replica:?} published another block {height}");
            return Ok(());
        }
        net.trace(format_args!(
            "block {height} at {} ms holds {}",
            header.clock_ms, header.transaction_count
        ));
        self.check_times(net.now, header)?;
        (self.promised.height, self.promised.clock_ms) = (height, header.clock_ms);
        if self.clock.check(header, close_index)? {
            net.note(replica, "leaps of the chain clock");
        }
        let lead = header.clock().measured().saturating_sub(net.now);
        self.lead_ms = self.lead_ms.max(lead.as_micros().div_ceil(1000) as u64);
        if header.interval_ms > self.genesis.parameters().block_interval_ms {
            net.note(replica, "blocks that promise a longer interval");
        }
        for (judged, verdicts) in block.entries.iter().zip(&applied.verdicts) {
            let Entry::Batch(batch) = &judged.entry else {
                continue;
            };
            for (index, (intent, verdict)) in batch.intents().iter().zip(verdicts).enumerate() {
                let age = height.saturating_sub(batch.window_of(index).0.height);
                let late_ms = i128::from(header.clock_ms) - i128::from(intent.deadline());
                *self.rejected.entry(intent.id()).or_default() += u32::from(verdict.is_err());
                if matches!(verdict, Err(Rejection::NoteSpent | Rejection::Frozen)) {
                    self.promised.barred(intent.id());
                }
                if verdict.is_ok() {
                    ensure!(
                        age <= LIFETIME,
                        "P5: a commit {age} blocks after its reference"
                    );
                    ensure!(late_ms <= 0, "P5: a commit {late_ms} ms after its deadline");
                    self.committed(intent.id(), height)?;
                    (self.notes).extend(intent.outputs().map(|it| (it.tag, height)));
                }
                net.note(
                    replica,
                    match verdict {
                        Ok(_) if (age, late_ms) == (LIFETIME, 0) => {
                            "commits on the last block and ms"
                        }
                        Ok(_) => "transactions committed",
                        Err(_) if (age, late_ms) == (LIFETIME + 1, 0) => {
                            "rejections: one block late"
                        }
                        Err(_) if (age, late_ms) == (1, 1) => "rejections: one ms late",
                        Err(Rejection::StaleAccount) => "rejections: stale account",
                        Err(Rejection::NoteSpent) => "rejections: note spent",
                        Err(Rejection::RevokedProver) => "rejections: revoked prover",
                        Err(_) => "rejections: other",
                    },
                );
            }
        }
        self.promised.follow(&applied.reservations.accounts)?;
        self.auditor.check(&block)?;
        let report = self.report();
        ensure!(
            report.is_clean(),
            "P2, P5 or P6: {}",
            report.findings.join("; ")
        );
        self.chain.push((block, net.now, applied.links.clone()));
        Ok(())
    }

    fn check_times(&self, now: Time, header: &Header) -> Result<()> {
        let (height, now_ms) = (header.height, now.as_millis() as u64);
        let earlier = self.chain.iter().rev().map(|it| &it.0.signed.header);
        let promised = earlier
            .clone()
            .take(LIFETIME as usize)
            .map(|it| it.interval_ms)
            .max();
        let parent_ms = earlier.clone().next().map_or(0, |it| it.clock_ms);
        let is_soon = header.clock_ms < parent_ms + u64::from(promised.unwrap_or(0));
        ensure!(
            !is_soon,
            "P5: block {height} was closed sooner than promised"
        );
        let is_misdated =
            header.time_ms > self.genesis.parameters().time_ms + now_ms + CLOCK_SLACK_MS;
        ensure!(
            !is_misdated || self.were_most_dates_wrong,
            "a minority's clocks have misdated block {height}"
        );
        Ok(())
    }

    pub fn newest_header(&self) -> Option<&Header> {
        self.chain.last().map(|(block, ..)| &block.signed.header)
    }

    /// A gateway gives this answer.
    pub fn answered(
        &mut self,
        question: &Question,
        reply: &Result<Response, Refusal>,
    ) -> Result<()> {
        let Ok(Response { height, answer, .. }) = reply else {
            return Ok(());
        };
        let (intent, outcome) = match (&question.request.call, answer) {
            (
                Call::Outcome { intent, .. }
                | Call::Prove { intent, .. }
                | Call::Submit { intent, .. },
                Answer::Outcome(outcome),
            ) => (intent, outcome),
            (call, _) => {
                ensure!(
                    *height >= question.request.min_height,
                    "P3: an answer is older than its caller allows"
                );
                let next = self.chain.get(*height as usize);
                let is_stale = next.is_some_and(|(_, at, _)| *at + STALEST < question.asked_at);
                ensure!(
                    !is_stale,
                    "P7: {call:?} was answered from block {height}, which is stale"
                );
                return Ok(());
            }
        };
        ensure!(
            *height >= question.request.min_height,
            "P3: an outcome is older than its caller allows"
        );
        let id = Intent::decode(&self.genesis.network(), intent.clone())?.id();
        let committed_at = self.committed_at.get(&id).copied();
        match outcome {
            Outcome::Committed(receipt) => {
                ensure!(
                    committed_at == Some(receipt.height()),
                    "P4: a receipt names another block"
                );
            }
            Outcome::Never { .. } => {
                ensure!(
                    committed_at.is_none(),
                    "P8: a server denied a committed transaction"
                );
                self.said_never.insert(id);
            }
            Outcome::Pending { tip } => {
                let hidden = committed_at.is_some_and(|at| at <= tip.header.height);
                ensure!(
                    !hidden,
                    "P8: a server called a committed transaction pending"
                );
            }
            Outcome::Accepted { tip, .. } => match committed_at {
                Some(at) => ensure!(
                    at > tip.header.height,
                    "P8: a server called a committed transaction accepted"
                ),
                None => self.promised.accepted(id, tip.header.height)?,
            },
        }
        Ok(())
    }

    pub fn reported_committed(&mut self, key: &Key, id: IntentId) -> Result<()> {
        let holds = self.fate(key).committed.is_some_and(|(it, _)| it == id);
        ensure!(
            holds,
            "P1: order {key} has a receipt, and the chain does not hold it"
        );
        Ok(())
    }

    pub fn reported_failed(&mut self, on: Holder, key: &Key, failure: Failure) -> Result<()> {
        let (leaps, fate) = (self.clock.leaps, self.fate(key));
        let has_leapt = fate.saved_deadline.is_some_and(|it| it.leaps() < leaps);
        ensure!(
            !fate.must_commit
                || (has_leapt && matches!(failure, Failure::GaveUp | Failure::Voided)),
            "P8: order {key} had no reason to fail: {failure}"
        );
        let is_paid = fate.committed.is_some_and(|(_, by)| by == on);
        ensure!(!is_paid, "P8: order {key} committed, and then failed");
        fate.failed_on.push(on);
        Ok(())
    }

    pub fn reported_expired(&mut self, on: Holder, key: &Key) -> Result<()> {
        let fate = self.fate(key);
        let is_paid = fate.committed.is_some_and(|(_, by)| by == on);
        ensure!(!is_paid, "P8: order {key} committed, and then expired");
        fate.expired_on.push(on);
        Ok(())
    }

    /// An order that has neither committed nor been reported failed.
    pub fn unresolved(&self) -> Option<&Key> {
        let is_open = |(_, it): &(_, &Fate)| it.failed_on.is_empty() && it.committed.is_none();
        self.orders.iter().find(is_open).map(|(key, _)| key)
    }

    fn committed(&mut self, id: IntentId, height: u64) -> Result<()> {
        ensure!(
            !self.said_never.contains(&id),
            "P8: a transaction committed after a 'never'"
        );
        ensure!(
            self.committed_at.insert(id, height).is_none(),
            "P4: a transaction committed twice"
        );
        self.promised.committed(id);
        let (by, keys) =
            (self.attempts.remove(&id)).context("P6: nobody built a committed transaction")?;
        for key in keys {
            let fate = self.fate(&key);
            ensure!(
                fate.committed.replace((id, by)).is_none(),
                "P4: order {key} committed twice"
            );
            ensure!(
                !fate.failed_on.contains(&by) && !fate.expired_on.contains(&by),
                "P8: order {key} failed or expired, and then committed"
            );
        }
        Ok(())
    }

    fn fate(&mut self, key: &Key) -> &mut Fate {
        (self.orders.get_mut(key)).expect("every key comes from `new_order`")
    }
}
