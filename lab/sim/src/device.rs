//! A phone: the wallet's machine, what its store would hold, a backup of that, and its link.

use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::prelude::*;
use tally_api::{Call, Cause, Refusal, Request, Response};
use tally_kernel::KernelError;
use tally_proof::{Effort, Prover};
use tally_protocol::{Grant, Hash, SigningKey};
use tally_wallet_machine::{
    Action, CallId, Change, Event, Key, Order, Output, Proving, Saved, Seed, Wallet,
};

use crate::client::Client;
use crate::network::{Kind, LinkId, Network, Node};
use crate::replica::Heard;
use crate::setting::{FUNDED, Setting, Time, millis, pick};
use crate::world::World;

/// A phone turns to another gateway after this much silence.
const SILENCE: Duration = Duration::from_millis(900);
/// Of a call that is repeated on its way.
const COPIES: u32 = 5;
/// What a right clock shows when the run begins.
const CLOCK_START_MS: u64 = 1_000_000_000;

#[derive(Clone)]
pub struct Question {
    pub device: usize,
    gateway: usize,
    /// `None` for a call that is not its wallet's.
    call: Option<CallId>,
    pub request: Rc<Request>,
    pub asked_at: Time,
}

impl Question {
    /// From a client that is no device, and listens for no answer.
    pub fn stray(now: Time, gateway: usize, call: Call) -> Self {
        let order_keys = matches!(call, Call::Prove { .. }).then_some(u64::MAX >> 1);
        Self::heard(
            now,
            gateway,
            Request {
                order_keys,
                ..call.at_least(0)
            },
        )
    }

    /// A real client's, as its gateway knows it.
    pub fn heard(now: Time, gateway: usize, request: Request) -> Self {
        Self {
            device: usize::MAX,
            gateway,
            call: None,
            request: Rc::new(request),
            asked_at: now,
        }
    }
}

/// All that outlasts a restart.
#[derive(Clone)]
pub struct Store {
    saved: Saved,
    /// Keys that have ended, which the wallet is never given again.
    ended: BTreeSet<Key>,
}

pub struct Device {
    pub account: usize,
    pub seed: Seed,
    pub wallet: Wallet,
    pub store: Store,
    pub backup: Store,
    /// Rises when the store is replaced by one that knows less.
    pub memory: u32,
    /// Orders that the app gives again after every restart, until they end.
    pub open: Vec<Order>,
    /// Notes that it sent and may take back.
    pub sent_notes: Vec<Hash>,
    pub proving: Proving,
    pub is_watching: bool,
    pub is_listening: bool,
    pub has_clock_jumped: bool,
    /// The newest block in which it has found a note.
    pub last_found: u64,
    /// Without it, each call has a link of its own to a gateway, as if on a session that is always open.
    pub client: Option<Box<Client>>,
    prover: Prover,
    gateway: usize,
    calls: BTreeMap<CallId, LinkId>,
}

impl Store {
    pub fn of(wallet: &Wallet) -> Self {
        let (saved, ended) = (wallet.saved(), BTreeSet::new());
        Self { saved, ended }
    }

    fn apply(&mut self, change: Change) -> Result<()> {
        let saved = &mut self.saved;
        match change {
            Change::Keys(keys) => saved.keys = keys,
            Change::Succession(succession) => saved.succession = succession,
            Change::Progress(progress) => {
                let seen = progress.seen.height;
                ensure!(
                    seen >= saved.progress.seen.height,
                    "P3: a wallet moved back to block {seen}"
                );
                saved.progress = progress;
            }
            Change::Ordered(open) => match saved
                .orders
                .iter_mut()
                .find(|it| it.order.key == open.order.key)
            {
                Some(known) => *known = open,
                None => saved.orders.push(open),
            },
            Change::Failed(order, _) => _ = self.ended.insert(order.key),
            Change::Settled(settled) => {
                (self.ended).extend(settled.orders.iter().map(|it| it.key.clone()));
                saved.consumed_ahead.extend(&settled.consumed);
            }
            Change::Note(held) if saved.notes.contains(&held) => {}
            Change::Note(held) => saved.notes.push(held),
            Change::NoteLost(position) => saved.notes.retain(|it| it.position != position),
            Change::HoldExpired(_) | Change::Evidence(..) => {}
            Change::Undated(notes) => saved.undated = notes,
            Change::Cancels(sent) => saved.cancels = sent,
            Change::StartOver | Change::Reread => bail!("P1: a wallet says that blocks were lost"),
        }
        saved
            .orders
            .retain(|it| !self.ended.contains(&it.order.key));
        (saved.notes).retain(|it| !saved.consumed_ahead.contains(&it.position));
        Ok(())
    }
}

impl Device {
    pub fn new(net: &mut Network, setting: &Setting, account: usize) -> Self {
        let keys = setting.keys[account].clone();
        let wallet = match FUNDED.contains(&account) {
            true => Wallet::funded(keys, setting.genesis()),
            false => Wallet::new(keys),
        };
        let own = millis(&mut net.rng, 100..6000);
        let provings = [
            Proving::Pool,
            Proving::Pool,
            Proving::Either(own),
            Proving::Device(own),
        ];
        let key = SigningKey::from_seed(&net.rng.random());
        Self {
            account,
            seed: setting.seeds[account].clone(),
            prover: setting.prover(Grant::Device(wallet.account()), key),
            store: Store::of(&wallet),
            backup: Store::of(&wallet),
            wallet,
            memory: 0,
            open: Vec::new(),
            sent_notes: Vec::new(),
            proving: pick(&mut net.rng, &provings),
            is_watching: net.chance(0.4),
            is_listening: false,
            has_clock_jumped: false,
            last_found: 0,
            client: None,
            gateway: account % setting.gateways,
            calls: BTreeMap::new(),
        }
    }

    /// How long it must prove for its open mints and redemptions, if it never uses the pool. Each
    /// takes a transaction of its own, and parts the payments before it from those after it.
    pub fn supply_backlog(&self) -> Duration {
        let Proving::Device(each) = self.proving else {
            return Duration::ZERO;
        };
        let is_payment = |order: &Order| matches!(order.action, Action::Pay(_));
        let transactions = self.open.chunk_by(|a, b| is_payment(a) && is_payment(b));
        each * transactions.skip(1).count() as u32
    }

    pub fn order(&mut self, setting: &Setting, order: Order) -> Result<()> {
        if !self.store.ended.contains(&order.key) {
            if order.action == Action::Rotate {
                self.wallet.lend_seed(&self.seed)?;
            }
            self.wallet.order(setting.keyring(), order.clone())?;
            self.open.push(order);
        }
        Ok(())
    }
}

impl World {
    pub fn device_clock(&mut self, index: usize) -> Time {
        let skew_ms = self.net.machine(Node::Device(index)).skew_ms;
        self.net.now + Time::from_millis(CLOCK_START_MS.saturating_add_signed(skew_ms))
    }

    pub fn start_device(&mut self, index: usize) -> Result<()> {
        let it = &mut self.devices[index];
        let mut saved = it.store.saved.clone();
        (saved.consumed_ahead).retain(|at| *at >= saved.progress.cursor);
        // A backup may hold orders that the app had seen fail.
        let stored = saved.orders.iter().map(|it| it.order.clone());
        let orders = Vec::from_iter(stored.filter(|order| !it.open.contains(order)));
        it.open.extend(orders);
        saved.orders.iter().for_each(|it| self.oracle.loaded(it));
        it.wallet = Wallet::load(self.setting.genesis(), saved);
        it.wallet.set_proving(it.proving);
        it.wallet.set_watching(it.is_watching);
        it.wallet.set_listening(it.is_listening);
        it.calls.clear();
        (std::mem::take(&mut it.open).into_iter())
            .try_for_each(|order| it.order(&self.setting, order))?;
        if it.client.is_some() {
            self.start_client(index);
        }
        Ok(())
    }

    /// A new phone, with nothing but the recovery phrase.
    pub fn restore_device(&mut self, index: usize) -> Result<()> {
        let keys = self.keys_from_a_kit(index)?;
        let (it, node) = (&mut self.devices[index], Node::Device(index));
        self.net.note(node, "wallets restored from their phrase");
        let keys = keys.unwrap_or_else(|| self.setting.keys[it.account].clone());
        it.store = Store::of(&Wallet::new(keys));
        it.memory += 1;
        self.net.crash(node);
        self.net.machine(node).is_down = false;
        self.start_device(index)?;
        let it = &mut self.devices[index];
        it.wallet.lend_seed(&it.seed)?;
        it.wallet.sync();
        Ok(())
    }

    pub fn poll_device(&mut self, index: usize) -> Result<()> {
        let (node, clock) = (Node::Device(index), self.device_clock(index));
        while let Some(output) = (self.devices[index].wallet).poll_output(
            clock,
            &self.setting.headers,
            &mut self.net.rng,
        ) {
            let it = &mut self.devices[index];
            match output {
                Output::Save(change) => {
                    match &change {
                        Change::Note(held) => self.plan_to_end_hold(index, held),
                        Change::HoldExpired(_) if self.business.is_none() => {
                            bail!("a wallet reports a hold that nobody made")
                        }
                        _ => {}
                    }
                    self.devices[index].store.apply(change)?;
                }
                Output::Send { call, request } => self.ask(index, Some(call), request)?,
                Output::Prove(job) => {
                    let (Proving::Either(takes) | Proving::Device(takes)) = it.proving else {
                        bail!("a phone that cannot prove was asked to");
                    };
                    let proof = match job.execute(self.setting.keyring()) {
                        // The wallet has learnt of a new rulebook since it built the attempt.
                        Err(KernelError::Forbidden(_) | KernelError::OtherContents)
                            if self.business.is_some() =>
                        {
                            None
                        }
                        executed => Some(executed?.prove(&it.prover, Effort::Timer)),
                    };
                    self.net.note(node, "proofs on devices");
                    self.net.after(node, takes, move |world| {
                        world.devices[index].wallet.handle_proof(job.id(), proof);
                        Ok(())
                    });
                }
                Output::Event(event) => self.event(index, event)?,
            }
        }
        let Device {
            wallet,
            calls,
            open,
            store,
            ..
        } = &mut self.devices[index];
        open.retain(|order| !store.ended.contains(&order.key));
        for (_, link) in calls.extract_if(.., |call, _| !wallet.awaits(*call)) {
            self.net.hang_up(link, node);
        }
        if let Some(at) = wallet.wake_at() {
            self.net.wake(node, self.net.now + at.saturating_sub(clock));
        }
        match self.poll_client(index)? {
            true => self.poll_device(index),
            false => Ok(()),
        }
    }

    /// Its app shows the balance, without the wallet.
    pub fn read_own_account(&mut self, index: usize, by_client: bool) -> Result<()> {
        let it = &self.devices[index];
        let request =
            Call::Account(it.wallet.account()).at_least(it.store.saved.progress.seen.height);
        if by_client && it.client.is_some() {
            self.send_by_client(index, None, request);
            return Ok(());
        }
        self.ask(index, None, request)
    }

    pub fn tell_wallet(
        &mut self,
        index: usize,
        call: CallId,
        mut reply: Result<Response, Refusal>,
    ) {
        if let Some(it) = reply.as_mut().ok().filter(|_| self.setting.has_old_wallets) {
            it.pool_is_full = false;
        }
        if let Err(refusal) = &reply {
            self.crowd_sees_refusal(index, refusal);
        }
        let clock = self.device_clock(index);
        (self.devices[index].wallet).handle_reply(clock, &self.setting.headers, call, reply);
    }

    fn ask(&mut self, index: usize, call: Option<CallId>, mut request: Request) -> Result<()> {
        if self.setting.has_old_wallets {
            (request.is_void, request.is_cancel, request.order_keys) = (None, None, None);
        }
        let (it, node) = (&mut self.devices[index], Node::Device(index));
        let is_probe = request == Call::TIP.at_least(0);
        let allows_older = request.min_height < it.store.saved.progress.seen.height;
        ensure!(
            is_probe || !allows_older,
            "P3: a call allows an older answer"
        );
        if call.is_some() && it.client.is_some() {
            self.send_by_client(index, call, request);
            return Ok(());
        }
        let question = Question {
            device: index,
            gateway: it.gateway,
            call,
            request: Rc::new(request),
            asked_at: self.net.now,
        };
        let (to, lost) = (it.gateway, question.clone());
        let gateway = Node::Gateway(to);
        let asked = std::fmt::from_fn(|f| f.pad(&format!("{:?}", question.request.call)));
        (self.net).trace(format_args!(
            "{node:?} asks {gateway:?}: {call:?} {asked:.24}"
        ));
        let link = self.net.open(node, gateway, SILENCE, move |world| {
            world.reply_arrived(&lost, None)
        });
        if let Some(earlier) = call.and_then(|call| it.calls.insert(call, link)) {
            self.net.hang_up(earlier, node);
        }
        for _ in 0..COPIES * u32::from(self.net.chance(self.net.fault_rates.repeat)) {
            let (to, copy) = (
                pick(
                    &mut self.net.rng,
                    &[to, to, (to + 1) % self.setting.gateways],
                ),
                question.clone(),
            );
            let delay = millis(&mut self.net.rng, 0..4000);
            self.net.after(Node::Gateway(to), delay, move |world| {
                world.call_arrived(to, 0, copy)
            });
        }
        let message = Kind::Call.of_request(&question.request);
        self.net.send(link, node, message, move |world| {
            match world.withholds(&question)? {
                true => world.net.hang_up(link, gateway),
                false => world.call_arrived(to, link, question)?,
            }
            Ok(())
        });
        Ok(())
    }

    pub fn reply_arrived(&mut self, question: &Question, heard: Heard) -> Result<()> {
        let (index, Some(call)) = (question.device, question.call) else {
            self.read_ended(matches!(heard, Some(Ok(_))));
            return Ok(());
        };
        let (clock, it) = (self.device_clock(index), &mut self.devices[index]);
        let brief = heard
            .as_ref()
            .map(|it| it.as_ref().map(|it| it.height).map_err(|it| &it.message));
        self.net
            .trace(format_args!("Device({index}) hears: {call} {brief:?}"));
        it.calls.remove(&call);
        if matches!(&heard, Some(Err(refusal)) if refusal.cause() == Cause::PoolFull) {
            self.net.note(Node::Device(index), "jobs refused");
        }
        let is_elsewhere = |it: &Refusal| it.cause().is_local_to_server();
        if (heard.as_ref()).is_none_or(|it| it.as_ref().is_err_and(is_elsewhere)) {
            it.gateway = (question.gateway + 1) % self.setting.gateways;
        }
        match heard {
            Some(reply) => self.tell_wallet(index, call, reply),
            None => it.wallet.handle_lost(clock, call),
        }
        Ok(())
    }

    fn event(&mut self, index: usize, event: Event) -> Result<()> {
        self.crowd_sees(index, &event);
        let (it, node, net) = (&mut self.devices[index], Node::Device(index), &mut self.net);
        let holder = (index, it.memory);
        match event {
            Event::Submitted { transaction, keys } => {
                let intent = &transaction.intent;
                net.trace(format_args!(
                    "{node:?} builds nonce {} by {} for {keys:?}",
                    intent.nonce(),
                    intent.deadline()
                ));
                if intent.nonce() > it.wallet.progress().state.map_or(0, |it| it.nonce) + 1 {
                    net.note(node, "attempts built on another");
                }
                (self.oracle).built(holder, intent, keys, it.has_clock_jumped)?;
                if let Some(business) = &mut self.business {
                    business.remember(transaction);
                }
            }
            Event::Committed {
                key,
                note,
                transaction,
            } => {
                net.note(node, "orders committed");
                self.oracle
                    .reported_committed(&key, transaction.intent.id())?;
                it.sent_notes.extend(note);
            }
            Event::Failed { key, failure } => {
                net.trace(format_args!("{node:?} fails {key}: {failure}"));
                net.note(node, "orders failed");
                self.oracle.reported_failed(holder, &key, failure)?;
            }
            Event::Expired { key } => {
                net.note(node, "tries expired");
                self.oracle.reported_expired(holder, &key)?;
            }
            Event::NoteFound(held) => it.last_found = it.last_found.max(held.height),
            Event::Accepted { .. } => net.note(node, "attempts accepted to wait"),
            Event::NoteLost(_) => net.note(node, "notes lost to the other party"),
            Event::LockedOut => {
                ensure!(
                    self.oracle.has_another_rotated(it.account, holder),
                    "a wallet is locked out, and nobody else rotated its key"
                );
                net.note(node, "wallets locked out by a rotation");
                self.restore_device(index)?;
            }
            _ => {}
        }
        Ok(())
    }
}
