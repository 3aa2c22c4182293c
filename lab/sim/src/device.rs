//! A phone: the wallet's state machine, what its store would hold, and a backup of that.

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use rand::prelude::*;
use tally_kernel::execute;
use tally_proof::{Effort, Prover};
use tally_protocol::{Grant, Hash, SigningKey};
use tally_wallet::{Action, Event, Key, Order, Output, Proving, Saved, Wallet};

use crate::message::{Caller, Message, Node};
use crate::network::Network;
use crate::oracle::Oracle;
use crate::setting::{GATEWAYS, Setting, millis, pick};

pub struct Device {
    index: usize,
    pub account: usize,
    pub wallet: Wallet,
    /// Keys that the store knows to have ended, and so never gives the wallet again.
    ended: BTreeSet<Key>,
    /// Orders that the app gives again after every restart, until they end.
    open: Vec<Order>,
    /// Notes that it sent and may take back.
    pub sent_notes: Vec<Hash>,
    backup: (Saved, BTreeSet<Key>),
    life: u32,
    seen_height: u64,
    proving: Proving,
    watching: bool,
    prover: Prover,
}

impl Device {
    pub fn new(net: &mut Network, setting: &Setting, index: usize, account: usize) -> Self {
        let wallet = Wallet::new(setting.keys[account].clone());
        let own_time = millis(&mut net.rng, 100..6000);
        let provings = [
            Proving::Pool,
            Proving::Pool,
            Proving::Either(own_time),
            Proving::Device(own_time),
        ];
        let key = SigningKey::from_seed(&net.rng.random());
        let mut device = Self {
            index,
            account,
            prover: setting.prover(Grant::Device(wallet.account()), key),
            backup: (wallet.saved(), BTreeSet::new()),
            wallet,
            ended: BTreeSet::new(),
            open: Vec::new(),
            sent_notes: Vec::new(),
            life: 0,
            seen_height: 0,
            proving: pick(&mut net.rng, &provings),
            watching: net.chance(0.3),
        };
        device.configure();
        device
    }

    pub fn node(&self) -> Node {
        Node::Device(self.index)
    }

    pub fn open_orders(&self) -> usize {
        self.open.len()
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
        if !self.ended.contains(&order.key) {
            self.wallet.order(setting.genesis(), order.clone())?;
            self.open.push(order);
        }
        Ok(())
    }

    pub fn back_up(&mut self) {
        self.backup = (self.wallet.saved(), self.ended.clone());
    }

    /// Each round of outputs was saved before it was acted on, so `saved` is what a crash leaves.
    pub fn restart(&mut self, setting: &Setting) -> Result<()> {
        self.start_from(setting, self.wallet.saved())
    }

    pub fn roll_back(&mut self, setting: &Setting, oracle: &mut Oracle) -> Result<()> {
        let (saved, ended) = self.backup.clone();
        // The backup knows neither the attempts that came after it, nor the verdicts.
        for order in saved.orders.iter().chain(&self.open) {
            oracle.shared(&order.key);
        }
        (self.ended, self.seen_height) = (ended, saved.progress.seen_height);
        self.start_from(setting, saved)
    }

    /// A new phone, with nothing but the recovery phrase.
    pub fn replace(&mut self, setting: &Setting, oracle: &mut Oracle) -> Result<()> {
        self.backup = (
            Wallet::new(setting.keys[self.account].clone()).saved(),
            BTreeSet::new(),
        );
        self.roll_back(setting, oracle)
    }

    fn start_from(&mut self, setting: &Setting, saved: Saved) -> Result<()> {
        (self.wallet, self.life) = (Wallet::load(saved), self.life + 1);
        self.configure();
        std::mem::take(&mut self.open)
            .into_iter()
            .try_for_each(|order| self.order(setting, order))
    }

    fn configure(&mut self) {
        self.wallet.set_proving(self.proving);
        self.wallet.set_watching(self.watching);
    }

    pub fn handle(&mut self, net: &Network, setting: &Setting, message: Message) -> Result<()> {
        match message {
            Message::Reply(caller, reply) if caller.life == self.life => {
                let behind = reply
                    .as_ref()
                    .is_ok_and(|reply| reply.height < caller.min_height);
                ensure!(
                    !behind,
                    "P3: an answer came from before the height that the caller had seen"
                );
                self.wallet
                    .handle_reply(net.now, &setting.headers, caller.call, reply);
            }
            Message::Lost(caller) if caller.life == self.life => {
                self.wallet.handle_lost(net.now, caller.call)
            }
            Message::OwnProof { life, id, proof } if life == self.life => {
                self.wallet.handle_proof(net.now, id, Some(proof));
            }
            Message::Reply(..) | Message::Lost(_) | Message::OwnProof { .. } => {}
            _ => bail!("a device got {}", message.describe()),
        }
        Ok(())
    }

    /// Acts on the wallet's outputs. Call it after each input, and when the wallet asks to wake.
    pub fn poll(
        &mut self,
        net: &mut Network,
        setting: &Setting,
        oracle: &mut Oracle,
    ) -> Result<()> {
        while let Some(output) = self
            .wallet
            .poll_output(net.now, &setting.headers, &mut net.rng)
        {
            match output {
                Output::Save(_) => {}
                Output::Send { call, request } => {
                    let min_height = request.min_height;
                    ensure!(
                        min_height >= self.seen_height,
                        "P3: a call allows an older answer"
                    );
                    let caller = Caller {
                        device: self.index,
                        life: self.life,
                        call,
                        min_height,
                    };
                    let gateway = Node::Gateway(net.rng.random_range(0..GATEWAYS));
                    net.send(self.node(), gateway, Message::Call(caller, request));
                }
                Output::Prove(transaction) => {
                    let (intent, life) = (&transaction.intent, self.life);
                    let executed = execute(setting.genesis(), intent, &transaction.witness)?;
                    let (id, proof) = (intent.id(), executed.prove(&self.prover, Effort::Timer));
                    net.note(self.node(), "proofs on devices");
                    net.set_timer(
                        self.node(),
                        self.own_time(),
                        Message::OwnProof { life, id, proof },
                    );
                }
                Output::Event(event) => self.event(net, oracle, event)?,
            }
        }
        let seen_height = self.wallet.progress().seen_height;
        ensure!(
            seen_height >= self.seen_height,
            "P3: a wallet moved back to block {seen_height}"
        );
        self.seen_height = seen_height;
        Ok(())
    }

    fn own_time(&self) -> Duration {
        match self.proving {
            Proving::Either(time) | Proving::Device(time) => time,
            Proving::Pool => Duration::ZERO,
        }
    }

    fn event(&mut self, net: &mut Network, oracle: &mut Oracle, event: Event) -> Result<()> {
        match event {
            Event::Submitted { transaction, keys } => {
                net.trace(&format!(
                    "{:?} builds nonce {} for {keys:?}",
                    self.node(),
                    transaction.intent.nonce()
                ));
                oracle.built(transaction.intent.id(), keys);
            }
            Event::Committed {
                key,
                note,
                transaction,
            } => {
                net.note(self.node(), "orders committed");
                oracle.reported_committed(&key, transaction.intent.id())?;
                self.sent_notes.extend(note);
                self.end(key);
            }
            Event::Failed { key, failure } => {
                net.note(self.node(), "orders failed");
                oracle.reported_failed(&key, failure)?;
                self.end(key);
            }
            Event::Settled(settled) => settled
                .orders
                .iter()
                .for_each(|done| self.end(done.key.clone())),
            Event::NoteLost(_) => net.note(self.node(), "notes lost to the other party"),
            Event::LockedOut => bail!("a wallet is locked out, and no key was rotated"),
            _ => {}
        }
        Ok(())
    }

    fn end(&mut self, key: Key) {
        self.open.retain(|order| order.key != key);
        self.ended.insert(key);
    }
}
