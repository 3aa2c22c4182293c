//! Builds one transaction, and sees it through the pool or the device's own prover.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{CryptoRng, RngExt};
use tally_api::{Call, Cause, Refusal};
use tally_kernel::{Draft, KernelError, Transaction};
use tally_protocol::{
    BULK_CLAIM_NOTES, IntentId, LIFETIME_BLOCKS, MAX_NOTES, NeverReason, Outcome, Supply,
};

use super::{
    Change, Event, Output, Proving,
    calls::{LONGEST_HINT, Lane, pause},
    orders::Pending,
    plan::Goal,
    work::{Step, unsound},
};
use crate::{
    Action, Failure, Key, Time,
    record::{Envelope, Record},
};

/// What a finished proof needs to reach a gateway and be sealed, over a slow network.
const COMMIT_BLOCKS: u64 = 8;
/// A claim that has no receipt after this and two blocks is taken to be in the pool's queue.
const CLAIM_PATIENCE: Duration = Duration::from_millis(500);
/// What a wallet needs to fetch a header and build again, over a slow network.
const REBUILD_TIME: Duration = Duration::from_secs(3);
/// Between attempts that are refused for a cause that no retry is likely to mend.
const HOPELESS_PAUSE: Duration = Duration::from_secs(2);

/// All of it is about the account's current state, and is forgotten with it.
#[derive(Clone, Default)]
pub(super) struct Attempts {
    pub current: Option<Attempt>,
    /// The pool has one line for payments, one for claims and one for bulk claims.
    lines: [Line; 3],
    /// Attempts that came to nothing, other than by a full pool.
    setbacks: u32,
    /// The device's proof failed, was refused or came too late.
    device_failed: bool,
    pool_failed: bool,
}

#[derive(Clone, Default)]
struct Line {
    ticket: Bytes,
    not_before: Time,
}

#[derive(Clone)]
pub(super) struct Attempt {
    transaction: Arc<Transaction>,
    goal: Goal,
    keys: Vec<Key>,
    consumed: Vec<u64>,
    /// About when its reference block was the tip.
    reference_at: Time,
    built_at: Time,
    stage: Stage,
}

#[derive(Clone, PartialEq, Eq)]
enum Stage {
    InPool,
    OnDevice,
    Proved(Bytes),
    Submitted,
}

impl Attempts {
    pub fn reset(&mut self) {
        *self = Self::default();
    }

    pub fn not_before(&self, goal: Goal, notes: usize) -> Time {
        self.lines[line_of(goal, notes)].not_before
    }

    pub fn proved(&mut self, now: Time, id: IntentId, proof: Option<Bytes>) {
        let awaited = |it: &&mut Attempt| it.stage == Stage::OnDevice && it.id() == id;
        match (self.current.as_mut().filter(awaited), proof) {
            (None, _) => {}
            (Some(attempt), Some(proof)) => attempt.stage = Stage::Proved(proof),
            (Some(_), None) => self.abandon(now, Duration::ZERO),
        }
    }

    /// The attempt may still commit. If it does, the next one finds its nonce taken.
    fn abandon(&mut self, now: Time, wait: Duration) {
        let Some(attempt) = self.current.take() else {
            return;
        };
        let on_device = attempt.stage != Stage::InPool;
        (self.device_failed, self.pool_failed) = (on_device, !on_device);
        let backoff = self.setbacks.checked_sub(1).map_or(Duration::ZERO, pause);
        self.setbacks = self.setbacks.saturating_add(1);
        self.lines[attempt.line()].not_before = now + wait.max(backoff);
    }
}

impl Attempt {
    fn id(&self) -> IntentId {
        self.transaction.intent.id()
    }

    fn line(&self) -> usize {
        line_of(self.goal, self.consumed.len())
    }
}

fn line_of(goal: Goal, notes: usize) -> usize {
    match (goal, notes) {
        (Goal::Orders, _) => 0,
        (_, ..BULK_CLAIM_NOTES) => 1,
        _ => 2,
    }
}

impl Step<'_> {
    /// `draft` has its reference block and its inputs, which are at `consumed`.
    pub fn build(
        &mut self,
        goal: Goal,
        mut draft: Draft,
        consumed: Vec<u64>,
        reference_at: Time,
        rng: &mut impl CryptoRng,
    ) {
        let orders = match goal {
            Goal::Orders => self.affordable_orders(self.funds_with(&consumed)),
            _ => Vec::new(),
        };
        let mut generation = self.core.progress.generation;
        let owner = self.core.keys.owner(generation);
        match orders.first() {
            Some((_, Action::Mint(amount))) => draft.supply = Supply::Mint(*amount),
            Some((_, Action::Redeem(amount))) => draft.supply = Supply::Redeem(*amount),
            Some((key, Action::Rotate)) if self.core.keys.newest() == generation => {
                return self.doom(key, Failure::NoNextKey);
            }
            Some((key, Action::Rotate)) if draft.old.is_unopened() && consumed.is_empty() => {
                return self.doom(key, Failure::NotOpen);
            }
            Some((_, Action::Rotate)) => {
                generation += 1;
                draft.new_owner = self.core.keys.owner(generation).public();
                self.save(Change::Keys(self.core.keys.through(generation)));
            }
            Some((_, Action::Pay(_))) | None => {}
        }
        if let (Supply::Mint(amount), Some((key, _))) = (draft.supply, orders.first())
            && draft.reference.supply.checked_add(amount).is_none()
        {
            return self.doom(key, Failure::Overflow);
        }
        let envelope = Envelope::new(&self.core.keys, generation, rng.random());
        let mut record = Record {
            previous_height: self.core.progress.last_height,
            balance: 0,
            consumed,
            orders,
        };
        let notes = envelope.notes(&self.core.keys, draft.reference.height, record.payments());
        let addresses = record.payments().map(|payment| payment.to);
        draft.outputs = notes.into_iter().zip(addresses).collect();
        draft.new_salt = envelope.salt();
        let genesis = self.genesis();
        let signed = draft.new_state(genesis).and_then(|state| {
            record.balance = state.balance;
            draft.sign(genesis, &owner, envelope.seal(&record))
        });
        match signed {
            Ok(transaction) => self.start(Attempt {
                transaction: Arc::new(transaction),
                goal,
                keys: record.orders.into_iter().map(|(key, _)| key).collect(),
                consumed: record.consumed,
                reference_at,
                built_at: self.now,
                stage: Stage::InPool,
            }),
            Err(KernelError::Seal(_)) => self.doom_unusable_addresses(&record),
            Err(error) => {
                let line = line_of(goal, record.consumed.len());
                self.work.attempts.lines[line].not_before = self.now + HOPELESS_PAUSE;
                self.tell(Event::Setback(Refusal::new(Cause::BadWitness, error)));
            }
        }
    }

    /// The run of payments at the front that `funds` covers, or one order of another kind.
    fn affordable_orders(&self, mut funds: u64) -> Vec<(Key, Action)> {
        let mut orders = Vec::new();
        for pending in self.work.orders.live().take(MAX_NOTES) {
            let (key, action) = (&pending.order.key, &pending.order.action);
            let alone = !matches!(action, Action::Pay(_));
            if action.cost() > funds || (alone && !orders.is_empty()) {
                break;
            }
            funds -= action.cost();
            orders.push((key.clone(), action.clone()));
            if alone {
                break;
            }
        }
        orders
    }

    fn doom_unusable_addresses(&mut self, record: &Record) {
        for ((key, _), payment) in record.orders.iter().zip(record.payments()) {
            if let Err(failure) = payment.check_sealable() {
                self.doom(key, failure);
            }
        }
    }

    fn start(&mut self, mut attempt: Attempt) {
        if attempt.keys.is_empty() {
            // Too few of the notes had paths to pay with, so the pool sees a claim.
            attempt.goal = match attempt.goal {
                Goal::Orders => Goal::SafeNotes,
                goal => goal,
            };
        }
        let Transaction { intent, witness } = &*attempt.transaction;
        self.tell(Event::Submitted {
            transaction: attempt.transaction.clone(),
            keys: attempt.keys.clone(),
        });

        let own_time = self.own_proof_time(&attempt);
        let prefers_device =
            matches!(self.core.proving, Proving::Device(_)) || self.work.attempts.pool_failed;
        let sealed = (own_time.is_none() || !prefers_device)
            .then(|| witness.seal(self.genesis(), intent.id()));
        match sealed {
            None => self.prove_on_device(attempt),
            Some(Ok(sealed_witness)) => {
                let own_proof_ms = own_time.map_or(0, |time| time.as_millis().max(1) as u32);
                let call = Call::Prove {
                    intent: intent.bytes().clone(),
                    sealed_witness,
                    ticket: self.work.attempts.lines[attempt.line()].ticket.clone(),
                    own_proof_ms,
                };
                self.send_attempt(attempt.keys.len(), intent.expiry(), call);
                self.work.attempts.current = Some(attempt);
            }
            Some(Err(error)) => {
                self.work.attempts.current = Some(attempt);
                self.work.attempts.abandon(self.now, HOPELESS_PAUSE);
                self.tell(Event::Setback(Refusal::new(Cause::BadWitness, error)));
            }
        }
    }

    /// Only an attempt that has left the device can commit, so only that puts off a failure.
    fn send_attempt(&mut self, orders: usize, expiry: u64, call: Call) {
        self.work.orders.mark_sent(orders, expiry);
        self.core.progress.open_until = self.core.progress.open_until.max(expiry);
        self.save_progress();
        self.ask(Lane::Attempt, call);
    }

    fn prove_on_device(&mut self, mut attempt: Attempt) {
        attempt.stage = Stage::OnDevice;
        let output = Output::Prove(attempt.transaction.clone());
        self.work.outputs.push_back(output);
        self.work.attempts.current = Some(attempt);
    }

    /// How long the device would take, if its proof would be of use.
    fn own_proof_time(&self, attempt: &Attempt) -> Option<Duration> {
        let (Proving::Either(time) | Proving::Device(time)) = self.core.proving else {
            return None;
        };
        let last_chance = attempt.reference_at + self.blocks(LIFETIME_BLOCKS - COMMIT_BLOCKS);
        (!self.work.attempts.device_failed && self.now + time <= last_chance).then_some(time)
    }

    /// The pool serves small claims last, so neither an order nor a bulk claim waits long for one
    /// that it could take along.
    fn overtake_slow_claim(&mut self) {
        let Some(claim) = &self.work.attempts.current else {
            return;
        };
        let payable = |it: &Pending| it.order.action.cost() <= self.funds_with(&claim.consumed);
        let outgrown = || claim.consumed.len() < BULK_CLAIM_NOTES && self.has_bulk_claim();
        if claim.goal == Goal::SafeNotes
            && claim.stage == Stage::InPool
            && (self.work.orders.first().is_some_and(payable) || outgrown())
            && self.has_reached(claim.built_at + CLAIM_PATIENCE + self.blocks(2))
        {
            self.work.calls.cancel(Lane::Attempt);
            self.work.attempts.current = None;
        }
    }

    pub fn tend_attempt(&mut self) {
        self.overtake_slow_claim();
        let Some(attempt) = &self.work.attempts.current else {
            return;
        };
        let question = self.work.calls.on(Lane::Attempt);
        // One that is on the device is dropped at once, before its order can fail and be renewed.
        let still_to_send = question.is_some_and(|it| it.ask_at <= self.now)
            || matches!(attempt.stage, Stage::OnDevice | Stage::Proved(_));
        let expires = attempt.reference_at + self.blocks(LIFETIME_BLOCKS);
        if still_to_send && !attempt.keys.iter().all(|key| self.work.orders.is_live(key)) {
            self.work.calls.cancel(Lane::Attempt);
            self.work.attempts.current = None;
            self.work.mark_stale();
        } else if attempt.stage == Stage::OnDevice {
            if self.has_reached(expires) {
                self.work.attempts.abandon(self.now, Duration::ZERO);
            }
        } else if let Some(attempt) = &mut self.work.attempts.current
            && let Stage::Proved(proof) = attempt.stage.clone()
        {
            attempt.stage = Stage::Submitted;
            let (orders, intent) = (attempt.keys.len(), &attempt.transaction.intent);
            let (expiry, intent) = (intent.expiry(), intent.bytes().clone());
            self.send_attempt(orders, expiry, Call::Submit { intent, proof });
        }
    }

    pub fn outcome(&mut self, outcome: Outcome) -> Result<(), Refusal> {
        let Some(attempt) = &self.work.attempts.current else {
            return Ok(());
        };
        let (goal, intent) = (attempt.goal, attempt.transaction.intent.clone());
        match outcome {
            Outcome::Pending { .. } => {
                let why = "the transaction is in no block yet";
                return Err(Refusal::new(Cause::Unavailable, why).with_retry_after(Duration::ZERO));
            }
            Outcome::Committed(receipt) => {
                let receipt = receipt.check(self.headers, intent.id());
                let receipt = receipt.map_err(unsound)?;
                // A receipt that comes late does not make its header recent.
                let age = receipt
                    .header()
                    .height
                    .saturating_sub(intent.reference_height());
                let sealed_at = attempt.reference_at + self.blocks(age);
                self.saw(receipt.header(), sealed_at.min(self.now));
                let planner = &mut self.work.planner;
                planner.turns = planner.turns.saturating_add(1);
                if goal == Goal::ContestedNotes {
                    (planner.turns, planner.halvings) = (0, planner.halvings.saturating_sub(1));
                }
                if let Some(opened) = self.open(intent, receipt, None) {
                    self.settle(opened);
                }
            }
            Outcome::Never(never) => self.never(never.reason),
        }
        Ok(())
    }

    /// Nothing here believes the server: it only decides where to look.
    fn never(&mut self, reason: NeverReason) {
        match reason {
            NeverReason::Expired | NeverReason::UnknownReference => self.core.tip = None,
            NeverReason::NonceTaken | NeverReason::WrongState => self.work.mark_stale(),
            NeverReason::NoteSpent(_) => {
                self.suspect_reclaimable();
                let Some(attempt) = &self.work.attempts.current else {
                    return;
                };
                let plain = |at: &&u64| {
                    let entry = self.core.notes.by_position.get(at);
                    entry.is_some_and(|entry| entry.held.note.reclaim.is_none())
                };
                self.work
                    .mailbox
                    .suspects
                    .extend(attempt.consumed.iter().filter(plain));
                if attempt.goal == Goal::ContestedNotes {
                    let size = attempt.consumed.len().next_power_of_two();
                    self.work.planner.halvings = (MAX_NOTES / size).ilog2() + 1;
                    self.work.planner.turns = 0;
                }
                self.work.mark_stale();
            }
        }
        self.work.attempts.abandon(self.now, Duration::ZERO);
        if reason != NeverReason::Expired {
            // Whoever made the proof was not at fault.
            (
                self.work.attempts.device_failed,
                self.work.attempts.pool_failed,
            ) = (false, false);
        }
    }

    /// A copy of a refused attempt may still get in. The next attempt would find that out, but an
    /// order that gives up before there is one has to look.
    fn look_for_stray_copy(&mut self, attempt: &Attempt, come_back: Time) {
        let expires = attempt.reference_at + self.blocks(LIFETIME_BLOCKS);
        let last_try = |(give_up, _)| give_up <= come_back + REBUILD_TIME;
        if come_back > expires
            && !attempt.keys.is_empty()
            && self.work.orders.next_give_up().is_some_and(last_try)
        {
            self.work.account.read_by(expires);
        }
    }

    /// Whether to send the same bytes again.
    pub fn attempt_refused(&mut self, refusal: &Refusal) -> bool {
        let cause = refusal.cause();
        let Some(attempt) = self.work.attempts.current.clone() else {
            return false;
        };
        if cause != Cause::PoolFull && cause.is_temporary() {
            // Once the pool has been out of reach for as long as the device takes, the device tries.
            let waited = self.now.saturating_sub(attempt.built_at);
            let switch = attempt.stage == Stage::InPool
                && self
                    .own_proof_time(&attempt)
                    .is_some_and(|own| own < waited);
            if switch {
                self.prove_on_device(attempt);
            }
            return !switch;
        }
        if cause != Cause::PoolFull {
            let can_switch = attempt.stage != Stage::InPool && self.work.attempts.setbacks == 0;
            let wait = if can_switch {
                Duration::ZERO
            } else {
                HOPELESS_PAUSE
            };
            self.work.attempts.abandon(self.now, wait);
            return false;
        }
        let line = &mut self.work.attempts.lines[attempt.line()];
        if !refusal.ticket.is_empty() {
            line.ticket = refusal.ticket.clone();
        }
        let expected = Duration::from_millis(refusal.expected_wait_ms.into());
        match self.own_proof_time(&attempt).filter(|own| *own < expected) {
            Some(own) => {
                self.tell(Event::Waiting { expected: own });
                self.prove_on_device(attempt);
            }
            None => {
                let come_back = self.now + refusal.retry_after().clamp(pause(0), LONGEST_HINT);
                self.work.attempts.lines[attempt.line()].not_before = come_back;
                self.work.attempts.current = None;
                self.core.tip = None;
                self.look_for_stray_copy(&attempt, come_back);
                self.tell(Event::Waiting { expected });
            }
        }
        false
    }
}
