//! Turns a plan into a signed intent at the end of the chain.

use std::sync::Arc;

use bytes::Bytes;
use rand::{CryptoRng, RngExt};
use tally_api::{Cause, Refusal};
use tally_kernel::{AccountState, Draft, InputNote, KernelError, Moment, SignedIntent};
use tally_protocol::Supply;
use tally_timing::RETRY_PAUSE;

use super::{
    Change, Event,
    chain::{Attempt, Device, Goal},
    clock::to_ms,
    orders::Stage,
    paths::Inputs,
    work::Step,
};
use crate::{
    Action, Order,
    record::{Envelope, Record},
};

pub(super) struct Plan {
    pub goal: Goal,
    pub orders: Vec<Order>,
    pub inputs: Option<Inputs>,
    pub deadline_ms: u64,
}

impl Plan {
    pub fn new(goal: Goal, inputs: Option<Inputs>, deadline_ms: u64) -> Self {
        Self {
            goal,
            orders: Vec::new(),
            inputs,
            deadline_ms,
        }
    }
}

impl Step<'_> {
    pub fn build(&mut self, old: AccountState, mut plan: Plan, rng: &mut impl CryptoRng) {
        if plan
            .orders
            .first()
            .is_some_and(|it| it.action == Action::Rotate)
        {
            plan.goal = Goal::Rotation;
            let generation = self
                .core
                .kept_generation()
                .max(self.core.progress.generation + 1);
            self.save(Change::Keys(self.core.keys.through(generation)));
        }
        match self.sign(old, &plan, rng) {
            Ok(signed) => self.start(plan, Arc::new(signed)),
            Err(KernelError::Seal(_)) if self.doom_unusable_addresses(&plan) => {}
            Err(error) => {
                self.work.chain.not_before = self.now + RETRY_PAUSE;
                self.has_reached(self.now + RETRY_PAUSE);
                self.tell(Event::Setback(Refusal::new(Cause::BadWitness, error)));
            }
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
        let next_generation = generation + u8::from(plan.goal == Goal::Rotation);
        let envelope = Envelope::new(keys, next_generation, rng.random());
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
        for Order { key, action, .. } in &plan.orders {
            match action {
                Action::Mint(amount) => draft.supply = Supply::Mint(*amount),
                Action::Redeem(amount) => draft.supply = Supply::Redeem(*amount),
                Action::Rotate => draft.new_owner = keys.owner(next_generation).public(),
                Action::Pay(payment) => {
                    record.moments.extend(payment.reclaim_after.map(|blocks| {
                        Moment::Clock(self.chain_now().saturating_add(self.reclaim_ms(blocks)))
                    }))
                }
            }
            record.orders.push((key.clone(), action.clone()));
        }
        let addresses = record.payments().map(|payment| payment.to);
        draft.outputs = envelope
            .notes(keys, &record)
            .into_iter()
            .zip(addresses)
            .collect();
        record.balance = draft.new_state(genesis)?.balance;
        draft.sign(genesis, &keys.owner(generation), envelope.seal(&record))
    }

    fn reclaim_ms(&self, blocks: u64) -> u64 {
        blocks.saturating_mul(to_ms(self.genesis().reclaim_block()))
    }

    /// Whether there was one.
    fn doom_unusable_addresses(&mut self, plan: &Plan) -> bool {
        let mut found = false;
        for order in &plan.orders {
            if let Action::Pay(payment) = &order.action
                && let Err(failure) = payment.check_sealable()
            {
                self.doom(&order.key, failure);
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
        let on_device = self.prefers_device();
        self.work.chain.attempts.push_back(Attempt {
            serial,
            signed,
            goal: plan.goal,
            keys,
            inputs: plan.inputs,
            give_up_at,
            built_at: self.now,
            sealed_witness: None,
            ticket: Bytes::new(),
            expected_at: None,
            turned_away: false,
            device: if on_device {
                Device::Wanted(self.now)
            } else {
                Device::Nothing
            },
            too_slow: false,
            receipt: None,
        });
        if !on_device {
            self.send_to_pool(serial);
        }
    }
}
