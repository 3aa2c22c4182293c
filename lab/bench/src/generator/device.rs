//! One phone or server: the product's wallet, and what the generator keeps beside it.

mod holds;

use std::time::{Duration, Instant};

use tally_api::Refusal;
use tally_kernel::Note;
use tally_proof::{Effort, Prover};
use tally_protocol::{Credential, Grant, Hash, Intent, IntentId};
use tally_wallet_machine::{
    Action, CallId, DeviceJob, Event, Key, Order, Output, Payment, Proving, Wallet,
};

use self::holds::authorisation;
use super::{
    impatience::Pestered,
    network::Ticket,
    shard::{Shard, Task},
};
use crate::{
    draws::Traits,
    plan::PaymentId,
    record::Built,
    workload::{FIRST_PHONE, Ms, WalletId, ms},
};

/// How long each wallet has been idle when the set-up starts.
const IDLE: Duration = Duration::from_secs(600);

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
    /// Those above the last nonce that it has seen committed.
    pub attempts: Vec<Attempt>,
    pub submissions: u32,
    pub offline_until: Option<Ms>,
    /// Counts its broken connections. A reply reaches only the connection that asked.
    pub connection: u32,
    /// When it last used a connection of its own, if it holds one.
    pub used_at: Option<Ms>,
    /// A phone's unanswered calls and unresolved payments.
    pub calls: Vec<CallId>,
    pub open: Vec<PaymentId>,
    /// The wallet's calls that a client has, each with its ticket.
    pub under_way: Vec<(CallId, Ticket)>,
    /// A `Task::Pester` is scheduled.
    pub is_pestering: bool,
}

/// A transaction that the wallet has built.
pub(super) struct Attempt {
    pub intent: Intent,
    /// An index into `Evidence::built`.
    pub built: usize,
    /// The wallet's latest call about it.
    pub call: CallId,
    pub pestered: Option<Box<Pestered>>,
}

impl Device {
    pub fn attempt_mut(&mut self, id: IntentId) -> Option<&mut Attempt> {
        self.attempts
            .iter_mut()
            .rfind(|attempt| attempt.intent.id() == id)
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

/// The memo tells the payee which payment a note is, as an invoice number would. A mandate's later
/// periods are none.
pub(super) fn payment_of(note: &Note) -> Option<PaymentId> {
    PaymentId::from_str_radix(&note.memo, 16)
        .ok()
        .filter(|_| note.hold().is_none_or(|it| it.opens_ms == 0))
}

/// `None` for the key of a capture.
fn payment_under(key: &Key) -> Option<PaymentId> {
    PaymentId::from_str_radix(key.as_str(), 16).ok()
}

impl Shard<'_> {
    /// Does nothing for a second device that has gone.
    pub fn with_device(&mut self, id: DeviceId, act: impl FnOnce(&mut Self, &mut Device)) {
        match id {
            DeviceId::Own(owner) => {
                let place = self.world.placement.of(owner).1;
                let mut device = self.devices[place]
                    .take()
                    .unwrap_or_else(|| self.new_device(id, owner, self.idle_wallet(owner)));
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

    /// What the device's own clock reads.
    pub fn time(&self, device: &Device) -> Duration {
        self.time_at(device, self.now)
    }

    fn time_at(&self, device: &Device, at: Ms) -> Duration {
        let start = self.clock.map_or_else(Instant::now, |clock| clock.start);
        let ms = (IDLE + (start - self.world.epoch)).as_millis() as u64 + u64::from(at);
        Duration::from_millis(ms.saturating_add_signed(device.traits.drift_ms.into()))
    }

    /// It knows how its clock stood to the chain's before it drifted, and holds no header.
    fn idle_wallet(&self, owner: WalletId) -> Wallet {
        let mut wallet = self.world.funded_wallet(owner);
        wallet.remember_clock(IDLE, self.world.visit.clock_ms);
        wallet
    }

    fn new_device(&self, id: DeviceId, owner: WalletId, mut wallet: Wallet) -> Box<Device> {
        let traits = Traits::of(&self.world.workload, owner);
        wallet.set_proving(proving(traits));
        Box::new(Device {
            id,
            owner,
            traits,
            alarm: None,
            seen_height: wallet.progress().seen.height,
            attempts: Vec::new(),
            submissions: 0,
            offline_until: None,
            connection: 0,
            used_at: None,
            calls: Vec::new(),
            open: Vec::new(),
            under_way: Vec::new(),
            is_pestering: false,
            wallet,
        })
    }

    /// Makes the device that will tap `payment`: the same account state, and nothing under way.
    pub fn fork(&mut self, owner: WalletId, payment: PaymentId) {
        self.with_device(DeviceId::Own(owner), |shard, first| {
            let mut saved = first.wallet.saved();
            (saved.orders, saved.notes, saved.progress.unlocated) = Default::default();
            saved.progress.exposure = Default::default();
            let second = shard.new_device(
                DeviceId::Second(payment),
                owner,
                Wallet::load(shard.headers.genesis(), saved),
            );
            shard.second_devices.insert(payment, second);
        });
    }

    /// Gives the wallet a payment that has been tapped.
    pub fn order(&mut self, device: &mut Device, id: PaymentId) {
        let (planned, name) = (self.world.plan.payment(id), format!("{id:x}"));
        let to = self.world.addresses[planned.payee as usize].as_deref();
        let to = *to.expect("every payee is in the book");
        let mut row = self.world.row(id);
        let give_up_at = row.tap.unwrap_or(self.now) + ms(self.world.workload.give_up_s.0);
        let order = Order {
            key: Key::new(&name).expect("a number is a fit key"),
            action: authorisation(planned.method, to, name.clone()).unwrap_or_else(|| {
                Action::Pay(Payment {
                    memo: name,
                    reclaim_after: planned.reclaim_after.map(|_| 0),
                    ..Payment::new(to, planned.amount.into())
                })
            }),
            give_up_at: self.time_at(device, give_up_at),
        };
        (row.ordered, row.dropped_until) = (Some(self.now), device.offline_until);
        match device.wallet.order(self.headers.keyring(), order) {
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
                .poll_output(self.time(device), &self.headers, &mut self.secret_rng)
        {
            match output {
                // A wallet's state survives a drop, so memory is its disk.
                Output::Save(change) => self.remember_hold(&change),
                Output::Send { call, request } => self.send(device, call, request),
                Output::Prove(job) => {
                    let done = self.now + device.traits.proof_ms.unwrap_or(0);
                    self.schedule(done, Task::Proved(device.id, job));
                }
                Output::Event(Event::Setback(refusal)) => setback = Some(refusal),
                Output::Event(event) => self.observe(device, event),
            }
        }
        self.cancel_calls(device, |wallet, call| !wallet.awaits(call));
        if let Some(at) = device.wallet.wake_at() {
            let ms = at
                .saturating_sub(self.time_at(device, 0))
                .as_micros()
                .div_ceil(1000);
            if ms <= self.world.workload.run_end().into() {
                self.set_alarm(device, (ms as Ms).max(self.now + 1));
            }
        }
        if !device.wallet.is_busy() {
            device.attempts = Vec::new();
            device.calls.retain(|&call| device.wallet.awaits(call));
            device.calls.shrink_to_fit();
            device.under_way.shrink_to_fit();
        }
        setback
    }

    pub fn finish_proof(&mut self, device: &mut Device, job: &DeviceJob) {
        let (keyring, key) = (
            self.headers.keyring(),
            self.world.accounts.device_key(device.owner),
        );
        let grant = Grant::Device(device.wallet.account());
        let credential = Credential::issue(
            &keyring.network(),
            &self.world.authority,
            grant,
            key.public(),
        );
        self.evidence.own_keys.insert(key.public());
        let executed = job.execute(keyring).ok();
        let proof = executed
            .map(|executed| executed.prove(&Prover::new(keyring, key, credential), Effort::Timer));
        device.wallet.handle_proof(job.id(), proof);
        self.drive(device);
    }

    fn observe(&mut self, device: &mut Device, event: Event) {
        match event {
            Event::Submitted { transaction, keys } => {
                // Building it took the wallet time, which is no lateness of the generator's.
                self.read_clock();
                let inputs = transaction.witness.inputs.iter();
                device.attempts.push(Attempt {
                    intent: transaction.intent.clone(),
                    built: self.evidence.built.len(),
                    call: 0,
                    pestered: None,
                });
                self.evidence.built.push(Built {
                    id: transaction.intent.id().into(),
                    wallet: device.owner,
                    pays: keys.iter().filter_map(payment_under).collect(),
                    consumes: inputs
                        .filter_map(|input| self.payment_behind(&input.note))
                        .collect(),
                });
                self.respend_after_claims(device);
            }
            Event::Accepted { keys, .. } => self.accepted(device, &keys),
            Event::Committed { key, note, .. } if let Some(id) = payment_under(&key) => {
                self.resolve(device, id, note)
            }
            Event::Expired { key } if let Some(id) = payment_under(&key) => {
                self.world.row(id).expired.get_or_insert(self.now);
            }
            Event::Failed { key, .. } if let Some(id) = payment_under(&key) => {
                self.resolve(device, id, None)
            }
            Event::Settled(settled) => {
                self.evidence
                    .receipts
                    .push((settled.intent.id().into(), settled.receipt.header().height));
                device
                    .attempts
                    .retain(|it| it.intent.nonce() > settled.intent.nonce());
            }
            Event::NoteFound(held) => self.note_found(device, &held),
            Event::NoteConsumed { note, .. } => self.note_ended(device, &note.note, true),
            Event::NoteLost(held) => self.note_ended(device, &held.note, false),
            _ => {}
        }
    }

    fn accepted(&mut self, device: &mut Device, keys: &[Key]) {
        let world = self.world;
        let taps = keys.iter().filter_map(|key| {
            let mut row = world.row(payment_under(key)?);
            row.accepted = true;
            row.tap
        });
        let leaves = world.options.offline_when_accepted && device.owner >= FIRST_PHONE;
        if let Some(tap) = taps.max().filter(|_| leaves) {
            self.go_offline(device, tap + ms(world.workload.give_up_s.0));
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
