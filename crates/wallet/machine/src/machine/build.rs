//! Turns a plan into a signed intent at the end of the chain.

mod fitting;
mod ruled;
pub(super) mod signing;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use rand::{
    CryptoRng, RngExt,
    distr::{Alphanumeric, SampleString},
};
use tally_api::{Cause, Refusal};
use tally_kernel::{AccountState, Draft, Forbidden, InputNote, KernelError, Moment, SignedIntent};
use tally_protocol::Supply;
use tally_timing::{RESTART, RETRY_PAUSE, SLOWEST_ANSWER, SLOWEST_ROUND_TRIP};

use super::{
    Change, Event,
    chain::{Attempt, Device, Goal},
    clock::to_ms,
    expiry::VoidTime,
    issuing::minted_by,
    orders::{Stage, Voiding},
    paths::Inputs,
    work::Step,
};
use crate::{
    Action, Authorisation, Failure, Key, Order, Payment,
    keys::Epoch,
    record::{
        ClaimedNote, Envelope, Extension, Record, VOID_ROOM, are_shared, listed_bytes,
        record_nonce, stand_ins,
    },
};

/// A reclaim moment counts from the attempt's deadline, since it can commit that late. So that the
/// payer need not wait much longer than it asked, a first attempt outlives just one fault on the
/// slowest link.
pub(super) const FIRST_ATTEMPT: Duration = SLOWEST_ANSWER.saturating_add(SLOWEST_ROUND_TRIP);
/// A later one may be left in a queue by a phone that goes offline. It outlives a few restarts of
/// the pool, and the quoted wait several times over.
const LATER_ATTEMPT: Duration = RESTART.saturating_mul(3);
const QUOTES_OUTLIVED: u32 = 4;
/// A window that is so many times the order's patience is hardly longer for all of that patience, so
/// only its first attempt is hurried.
const LONG_WINDOW: u64 = 20;

/// The longest key that leaves room for the longest note in the same record.
const ROOM_KEY_BYTES: usize = 11;

pub(super) struct Plan {
    pub goal: Goal,
    pub orders: Vec<Order>,
    pub inputs: Option<Inputs>,
    pub deadline_ms: u64,
    voids: Vec<Key>,
    is_hurried: bool,
    /// The rulebook lets the account stay plain no longer.
    takes_policy: bool,
    /// It is a veto with nothing else in it, which the ledger takes from a frozen account.
    pub passes_a_freeze: bool,
}

impl Plan {
    pub fn new(goal: Goal, inputs: Option<Inputs>, deadline_ms: u64) -> Self {
        Self {
            goal,
            orders: Vec::new(),
            inputs,
            deadline_ms,
            voids: Vec::new(),
            is_hurried: false,
            takes_policy: false,
            passes_a_freeze: false,
        }
    }
}

impl Step<'_> {
    pub fn build(&mut self, old: AccountState, mut plan: Plan, rng: &mut impl CryptoRng) {
        if self.waits_to_choose_a_version(&plan) {
            return;
        }
        if let Some(order) = plan.orders.first().filter(|it| it.action == Action::Rotate) {
            let epoch = Epoch::at(self.core.progress.restored_ms, plan.deadline_ms);
            self.core.keys.prepare(&order.key, epoch, rng);
            plan.goal = Goal::Rotation;
            self.save(Change::Keys(self.core.keys.without_seed()));
        }
        if self.takes_voids_along(&plan)
            && !plan.passes_a_freeze
            && self.work.orders.to_void().next().is_some()
            && !self.overtakes_a_sent_order(&plan.orders)
        {
            plan.voids = self.keys_to_void(&plan);
        }
        self.end_before_its_holds(&mut plan);
        self.hurry(&mut plan);
        self.note_short_holds(&plan);
        match self.fit(&mut plan, old, |plan| self.sign(old, plan, rng)) {
            Ok(signed) => self.start(plan, Arc::new(signed)),
            Err(KernelError::Seal(_)) if self.doom_unusable_addresses(&plan) => {}
            Err(KernelError::Forbidden(why)) => self.forbid(&plan, old.nonce, why),
            Err(error) => {
                self.work.chain.not_before = self.now + RETRY_PAUSE;
                self.has_reached(self.now + RETRY_PAUSE);
                self.tell(Event::Setback(Refusal::new(Cause::BadWitness, error)));
            }
        }
    }

    /// A claim takes only voids that were put off, and only where no rule could refuse it for them and no
    /// note of a receipt needs the record's room.
    fn takes_voids_along(&self, plan: &Plan) -> bool {
        let mut notes = (plan.inputs.iter().flat_map(|it| &it.positions))
            .filter_map(|at| self.core.notes.get(*at));
        match plan.goal {
            Goal::Orders | Goal::Funds | Goal::Race => true,
            Goal::SafeNotes => {
                self.work
                    .orders
                    .to_void_at(VoidTime::Spread)
                    .next()
                    .is_some()
                    && !self.wants_to_void()
                    && !self.is_ruled(plan)
                    && !notes.any(|it| it.is_from_receipt)
            }
            Goal::Rotation | Goal::ContestedNotes => false,
        }
    }

    /// As many as the record has room for.
    fn keys_to_void(&self, plan: &Plan) -> Vec<Key> {
        let others = plan
            .orders
            .iter()
            .filter(|it| it.action.output_count() == 0 && !are_shared(&plan.orders));
        let mut used: usize = others.map(|it| listed_bytes(&it.key)).sum();
        let keys = self.work.orders.to_void().map(|it| &it.order.key);
        let fits = |key: &&Key| {
            used += listed_bytes(key);
            used <= VOID_ROOM
        };
        keys.take_while(fits).cloned().collect()
    }

    /// The longer of the pool's and the device's.
    fn proof_wait(&self) -> Duration {
        (self.work.chain.quoted_wait).max(self.own_proof_time().unwrap_or_default())
    }

    fn hurry(&self, plan: &mut Plan) {
        // A signer may take until the give-up time.
        if self.core.keys.outside_key().is_some() {
            return;
        }
        let patience_ms = plan.deadline_ms.saturating_sub(self.chain_now());
        let window_ms = |order: &Order| match &order.action {
            Action::Pay(payment) => payment.reclaim_after.map(|it| self.reclaim_ms(it)),
            // It counts from the wallet's guess of the clock, which this deadline then checks.
            Action::Hold(hold) => Some(hold.schedule.shortest_ms()),
            _ => None,
        };
        let windows = plan.orders.iter().filter_map(window_ms);
        let Some(shortest_ms) = windows.filter(|it| *it > 0).min() else {
            return;
        };
        let is_first = |order: &Order| {
            let pending = self.work.orders.get(&order.key);
            pending.is_some_and(|it| it.sent_in == 0)
        };
        let wait = self.proof_wait();
        let life_ms = to_ms(
            match plan.orders.iter().all(is_first) && !self.prefers_device() {
                true => FIRST_ATTEMPT,
                false if shortest_ms >= patience_ms.saturating_mul(LONG_WINDOW) => return,
                false => LATER_ATTEMPT.max(wait.saturating_mul(QUOTES_OUTLIVED)),
            },
        );
        if life_ms < patience_ms {
            (plan.is_hurried, plan.deadline_ms) = (true, self.chain_now() + life_ms);
        }
    }

    fn sign(
        &self,
        old: AccountState,
        plan: &Plan,
        rng: &mut impl CryptoRng,
    ) -> Result<SignedIntent, KernelError> {
        let (genesis, keys) = (self.genesis(), &self.core.keys);
        let generation = self.core.progress.generation;
        let nonce = record_nonce(keys, old.nonce + 1, rng.random());
        let envelope = match plan.goal {
            Goal::Rotation => Envelope::of_next(
                keys,
                keys.prepared(&plan.orders[0].key).expect("it was drawn"),
                nonce,
            ),
            _ => Envelope::new(keys, generation, nonce),
        };
        let mut draft = Draft::new(keys.account(), old, envelope.salt(), plan.deadline_ms);
        let mut record = Record::default();
        if let Some(Inputs { paths, positions }) = &plan.inputs {
            (draft.anchor, draft.blocks) = (Some((*paths.anchor).clone()), paths.blocks.clone());
            for &position in positions {
                let (entry, path) = (self.core.notes.get(position), paths.of(position));
                let (entry, path) = entry.zip(path).expect("a plan names held notes with paths");
                let (note, path) = (entry.held.note.clone(), path.clone());
                draft.inputs.push(InputNote { note, path });
                record.consumed.push(position);
            }
        }
        if let Some(amount) = minted_by(&plan.orders) {
            draft.supply = Supply::Mint(amount);
            record
                .orders
                .push((Key::of_shared_mint(rng.random()), Action::Mint(amount)));
        }
        let listed = match are_shared(&plan.orders) {
            // A policy would count the stand-ins as payments. The plan is cut down to one order.
            true if self.is_ruled(plan) => return Err(Forbidden::NoPower.into()),
            true => stand_ins(&plan.orders, keys.address_of(generation), rng.random()),
            false => {
                Vec::from_iter((plan.orders.iter()).map(|it| (it.key.clone(), it.action.clone())))
            }
        };
        for (key, action) in listed {
            match &action {
                Action::TopUp(payment) => {
                    record.orders.push((key, Action::Pay(payment.clone())));
                    continue;
                }
                Action::Mint(amount) => draft.supply = Supply::Mint(*amount),
                Action::Redeem(amount) => draft.supply = Supply::Redeem(*amount),
                Action::Rotate => draft.new_owner = keys.owner_after(&key).expect("it was learned"),
                Action::Hold(_) => record.starts.push(self.start_of_hold()),
                Action::Capture(_)
                | Action::Govern(_)
                | Action::Unexplained(_)
                | Action::Lent(_)
                | Action::Fee(_) => {}
                Action::Pay(payment) => {
                    let moment = |blocks| match self.reclaim_ms(blocks) {
                        0 => Moment::Clock(self.chain_now()),
                        window_ms => Moment::Clock(plan.deadline_ms.saturating_add(window_ms)),
                    };
                    record.moments.extend(payment.reclaim_after.map(moment));
                }
            }
            record.orders.push((key, action));
        }
        let voids = plan.voids.iter().map(|key| (key.clone(), Action::Rotate));
        record.orders.extend(voids);
        self.share_note(&mut record, self.is_ruled(plan), rng);
        if self.has_only_lookalikes_of_rows(&plan.orders) {
            record.extension = Some(Extension::NoRows);
        }
        let made = envelope
            .notes(keys, &record)
            .into_iter()
            .map(|(_, note, to)| (note, to));
        draft.outputs = made.chain(self.changes(plan)).collect();
        let (charter, rulebook) = (self.charter(), self.core.progress.rulebook());
        tally_kernel::check_issuer(genesis, &charter, &draft.account, draft.supply)?;
        draft.tiers = tally_kernel::tiers_of(genesis, &charter, rulebook, &draft.account).cloned();
        let unsigned = if self.is_ruled(plan) {
            record.consumed.clear();
            self.prepare_ruled(draft, plan, &envelope, &record)?
        } else {
            record.balance = draft.new_state()?.balance;
            draft.prepare(genesis, envelope.seal(&record))?
        };
        self.sign_if_held(unsigned)
    }

    /// Tells the account's other devices of a note that came from a receipt. A record's room grows
    /// only with its outputs, so for a long note a plain account pays itself 1.
    fn share_note(&self, record: &mut Record, is_ruled: bool, rng: &mut impl CryptoRng) {
        let first = record
            .consumed
            .first()
            .and_then(|at| self.core.notes.get(*at));
        let Some(entry) = first.filter(|it| it.is_from_receipt && !self.core.is_alone) else {
            return;
        };
        debug_assert!(record.consumed.len() == 1 && record.orders.is_empty());
        let extension = Extension::ClaimedNote(ClaimedNote::of(&entry.held));
        if !is_ruled && !extension.fits_in_a_claim() {
            let key = Alphanumeric.sample_string(rng, ROOM_KEY_BYTES);
            let own = self.core.keys.address_of(self.core.progress.generation);
            let key = Key::new(&key).expect("it is short and plain");
            record.orders.push((key, Action::Pay(Payment::new(own, 1))));
        }
        record.extension = Some(extension);
    }

    fn has_only_lookalikes_of_rows(&self, orders: &[Order]) -> bool {
        let looks_like_one = |it: &Order| {
            (it.action.payment().is_some() || are_shared(orders))
                && crate::payout_of(&it.key).is_some()
        };
        let mut pending = orders.iter().filter_map(|it| self.work.orders.get(&it.key));
        orders.iter().any(looks_like_one) && !pending.any(|it| it.precondition.is_row)
    }

    fn reclaim_ms(&self, blocks: u64) -> u64 {
        blocks.saturating_mul(to_ms(self.genesis().reclaim_block()))
    }

    /// Whether there was one.
    fn doom_unusable_addresses(&mut self, plan: &Plan) -> bool {
        let mut found = false;
        for order in &plan.orders {
            if let Action::Pay(Payment { to, .. })
            | Action::TopUp(Payment { to, .. })
            | Action::Hold(Authorisation { to, .. }) = &order.action
                && !to.is_sealable()
            {
                self.doom(&order.key, Failure::UnusableAddress);
                found = true;
            }
        }
        found
    }

    fn start(&mut self, plan: Plan, signed: Arc<SignedIntent>) {
        let serial = self.work.chain.next_serial();
        let give_up_at = plan.orders.iter().map(|it| it.give_up_at).min();
        let keys: Vec<_> = plan.orders.into_iter().map(|it| it.key).collect();
        for key in &keys {
            self.work
                .orders
                .update(key, |it| it.stage = Stage::Riding(serial));
        }
        let is_void = plan.goal == Goal::Race
            && signed.intent.moves_nothing()
            && !plan.voids.is_empty()
            && !plan.voids.iter().any(|key| self.is_void_awaited(key))
            && self.race_deadline().is_none();
        let is_cancel = (signed.intent.moves_nothing())
            .then(|| !keys.is_empty() || self.work.orders.doomed().any(|it| it.is_called_off()));
        self.note_cancels(&signed.intent, &plan.voids);
        for key in &plan.voids {
            self.work
                .orders
                .update(key, |it| it.voiding = Voiding::UnderWay);
        }
        if let Some(Inputs { paths, positions }) = &plan.inputs {
            for position in positions {
                self.core
                    .notes
                    .update(*position, |entry| entry.taken = true);
            }
            self.work.paths.drop_used(paths, &self.core.notes);
        }
        self.tell(Event::Submitted {
            transaction: signed.clone(),
            keys: keys.clone(),
        });
        self.work.chain.attempts.push_back(Attempt {
            serial,
            signed,
            goal: plan.goal,
            keys,
            voids: plan.voids,
            is_void,
            is_cancel,
            is_hurried: plan.is_hurried,
            inputs: plan.inputs,
            give_up_at,
            built_at: self.now,
            sealed_witness: None,
            ticket: Bytes::new(),
            expected_at: None,
            promise_at: None,
            turned_away: false,
            device: Device::Nothing,
            too_slow: false,
            receipt: None,
        });
        self.dispatch(serial);
    }
}
