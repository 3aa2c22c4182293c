//! One phone or server: the product's wallet, and what the generator keeps beside it.

use std::time::Duration;

use tally_api::Refusal;
use tally_kernel::{Note, Transaction, execute};
use tally_proof::{Effort, Prover};
use tally_protocol::{Credential, Grant, Hash};
use tally_wallet::{Action, CallId, Event, Key, Order, Output, Payment, Proving, Wallet};

use super::{
    impatience::Pestering,
    shard::{Shard, Task},
};
use crate::{
    draws::Traits,
    plan::PaymentId,
    record::Built,
    workload::{FIRST_PHONE, Ms, WalletId, ms},
};

/// From a wallet's last visit, at which its clock read 0, to the start of the schedule.
const IDLE_MS: u64 = 600_000;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum DeviceId {
    Own(WalletId),
    /// It lives for this one payment.
    Second(PaymentId),
}

impl DeviceId {
    pub fn number(self) -> u64 {
        match self {
            Self::Own(wallet) => wallet.into(),
            Self::Second(payment) => 1 << 32 | u64::from(payment),
        }
    }
}

pub(super) struct Device {
    pub id: DeviceId,
    pub owner: WalletId,
    pub wallet: Wallet,
    pub traits: Traits,
    /// The time of its earliest `Task::Wake`.
    pub alarm: Option<Ms>,
    /// The highest header that it has been sent.
    pub seen_height: u64,
    /// Its latest transaction, as an index into `Evidence::built`.
    pub built: usize,
    pub submissions: u32,
    pub offline_until: Option<Ms>,
    /// Counts its broken connections. A reply reaches only the connection that asked.
    pub connection: u32,
    /// When it last used a connection of its own, if it holds one.
    pub used_at: Option<Ms>,
    /// A phone's unanswered calls and unresolved payments.
    pub calls: Vec<CallId>,
    pub open: Vec<PaymentId>,
    pub pestering: Option<Box<Pestering>>,
}

impl Device {
    /// What its own clock reads.
    pub fn time(&self, at: Ms) -> Duration {
        Duration::from_millis(self.clock_at_start_ms() + u64::from(at))
    }

    fn clock_at_start_ms(&self) -> u64 {
        IDLE_MS.saturating_add_signed(self.traits.drift_ms.into())
    }

    pub fn install(&mut self, wallet: Wallet) {
        self.wallet = wallet;
        self.wallet.set_proving(proving(self.traits));
    }
}

fn proving(traits: Traits) -> Proving {
    let own_proof = traits.proof_ms.map(|ms| Duration::from_millis(ms.into()));
    own_proof.map_or(Proving::Pool, Proving::Either)
}

/// The memo tells the payee which payment a note is, as an invoice number would.
pub(super) fn payment_of(note: &Note) -> Option<PaymentId> {
    PaymentId::from_str_radix(&note.memo, 16).ok()
}

fn payment_under(key: &Key) -> PaymentId {
    PaymentId::from_str_radix(key.as_str(), 16).expect("the generator made the key")
}

impl Shard<'_> {
    /// Does nothing for a second device that has gone.
    pub fn with_device(&mut self, id: DeviceId, act: impl FnOnce(&mut Self, &mut Device)) {
        match id {
            DeviceId::Own(owner) => {
                let place = self.world.placement.of(owner).1;
                let mut device = self.devices[place]
                    .take()
                    .unwrap_or_else(|| self.new_device(id, owner, self.world.new_wallet(owner)));
                act(self, &mut device);
                self.devices[place] = Some(device);
            }
            DeviceId::Second(payment) => {
                let Some(mut device) = self.second_devices.remove(&payment) else {
                    return;
                };
                act(self, &mut device);
                if !device.open.is_empty() {
                    self.second_devices.insert(payment, device);
                } else {
                    self.break_connection(&mut device);
                }
            }
        }
    }

    fn new_device(&self, id: DeviceId, owner: WalletId, mut wallet: Wallet) -> Box<Device> {
        let traits = Traits::of(&self.world.workload, owner);
        wallet.set_proving(proving(traits));
        Box::new(Device {
            id,
            owner,
            traits,
            alarm: None,
            seen_height: wallet.progress().seen_height,
            built: 0,
            submissions: 0,
            offline_until: None,
            connection: 0,
            used_at: None,
            calls: Vec::new(),
            open: Vec::new(),
            pestering: None,
            wallet,
        })
    }

    /// Makes the device that will tap `payment`: the same account state, and nothing under way.
    pub fn fork(&mut self, owner: WalletId, payment: PaymentId) {
        self.with_device(DeviceId::Own(owner), |shard, first| {
            let mut saved = first.wallet.saved();
            (saved.orders, saved.notes, saved.progress.unlocated) = Default::default();
            saved.progress.open_until = 0;
            let second = shard.new_device(DeviceId::Second(payment), owner, Wallet::load(saved));
            shard.second_devices.insert(payment, second);
        });
    }

    /// Gives the wallet a payment that has been tapped.
    pub fn order(&mut self, device: &mut Device, id: PaymentId) {
        let (planned, name) = (self.world.plan.payment(id), format!("{id:x}"));
        let to = self.world.addresses[planned.payee as usize].as_deref();
        let mut row = self.world.row(id);
        let give_up_at = row.tap.unwrap_or(self.now) + ms(self.world.workload.give_up_s.0);
        let order = Order {
            key: Key::new(&name).expect("a number is a fit key"),
            action: Action::Pay(Payment {
                memo: name,
                reclaim_after: planned.reclaim_after.map(|_| 0),
                ..Payment::new(
                    *to.expect("every payee is in the book"),
                    planned.amount.into(),
                )
            }),
            give_up_at: device.time(give_up_at),
        };
        row.dropped_until = device.offline_until;
        match device.wallet.order(self.headers.genesis(), order) {
            Err(_) => row.failed = Some(self.now),
            Ok(()) if device.owner >= FIRST_PHONE => device.open.push(id),
            Ok(()) => {}
        }
    }

    pub fn set_alarm(&mut self, device: &mut Device, at: Ms) {
        if device.alarm.is_none_or(|alarm| at < alarm) {
            device.alarm = Some(at);
            self.schedule(at, Task::Wake(device.id));
        }
    }

    /// Carries out all that the wallet wants done. Returns the setback that it reported, if any.
    pub fn drive(&mut self, device: &mut Device) -> Option<Refusal> {
        let mut setback = None;
        while let Some(output) =
            device
                .wallet
                .poll_output(device.time(self.now), &self.headers, &mut self.secret_rng)
        {
            match output {
                // A wallet's state survives a drop, so memory is its disk.
                Output::Save(_) => {}
                Output::Send { call, request } => self.send(device, call, request),
                Output::Prove(transaction) => {
                    let done = self.now + device.traits.proof_ms.unwrap_or(0);
                    self.schedule(done, Task::Proved(device.id, transaction));
                }
                Output::Event(Event::Setback(refusal)) => setback = Some(refusal),
                Output::Event(event) => self.observe(device, event),
            }
        }
        match device.wallet.wake_at() {
            Some(at) => self.set_alarm(
                device,
                ((at.saturating_sub(device.time(0)))
                    .as_micros()
                    .div_ceil(1000) as Ms)
                    .max(self.now + 1),
            ),
            None => device.calls = Vec::new(),
        }
        setback
    }

    pub fn finish_proof(&mut self, device: &mut Device, transaction: &Transaction) {
        let (genesis, key) = (
            self.headers.genesis(),
            self.world.accounts.device_key(device.owner),
        );
        let grant = Grant::Device(device.wallet.account());
        let credential = Credential::issue(
            &genesis.network(),
            &self.world.authority,
            grant,
            key.public(),
        );
        self.evidence.own_keys.insert(key.public());
        let executed = execute(genesis, &transaction.intent, &transaction.witness).ok();
        let proof = executed
            .map(|executed| executed.prove(&Prover::new(genesis, key, credential), Effort::Timer));
        device
            .wallet
            .handle_proof(device.time(self.now), transaction.intent.id(), proof);
        self.drive(device);
    }

    fn observe(&mut self, device: &mut Device, event: Event) {
        match event {
            Event::Submitted { transaction, keys } => {
                // Building it took the wallet time, which is no lateness of the generator's.
                self.read_clock();
                let inputs = transaction.witness.inputs.iter();
                device.built = self.evidence.built.len();
                self.evidence.built.push(Built {
                    id: transaction.intent.id().into(),
                    wallet: device.owner,
                    pays: keys.iter().map(payment_under).collect(),
                    consumes: inputs.filter_map(|input| payment_of(&input.note)).collect(),
                });
            }
            Event::Committed { key, note, .. } => self.resolve(device, payment_under(&key), note),
            Event::Failed { key, .. } => self.resolve(device, payment_under(&key), None),
            Event::Settled(settled) => {
                self.evidence
                    .receipts
                    .push((settled.intent.id().into(), settled.receipt.header().height));
                if let Some(pestering) = &mut device.pestering {
                    pestering.forget();
                }
            }
            Event::NoteFound(held) => self.note_found(device, &held.note),
            Event::NoteConsumed { note, .. } => self.note_ended(device, &note.note, true),
            Event::NoteLost(held) => self.note_ended(device, &held.note, false),
            _ => {}
        }
    }

    /// `note` is `None` if the payment will never commit.
    fn resolve(&mut self, device: &mut Device, payment: PaymentId, note: Option<Hash>) {
        device.open.retain(|&open| open != payment);
        if device.open.is_empty() {
            device.open = Vec::new();
        }
        match note {
            Some(note) => {
                self.world.row(payment).receipt = Some(self.now);
                self.set_claim_due(payment, note);
            }
            None => self.world.row(payment).failed = Some(self.now),
        }
    }
}
