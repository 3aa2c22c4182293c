//! What people do with their wallets.

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use tally_protocol::SigningKey;
use tally_wallet_machine::{Action, Order, Payment, Proving};

use crate::network::{Network, Node};
use crate::setting::{ACCOUNTS, FUNDED, ISSUER, OPENING_BALANCE, Setting, millis, pick};
use crate::world::World;

/// Longer than any run, and than any clock's error.
pub const PATIENT: Duration = Duration::from_secs(3600);

/// The account that each device holds. Two accounts have a second device.
pub const ACCOUNT_OF_DEVICE: [usize; ACCOUNTS + 2] = [0, 1, 2, 3, 4, 5, 1, 4];

impl World {
    /// A pool that `phones` will overload, and whose queue refuses nobody.
    pub fn with_one_prover(mut net: Network, phones: usize, owners: &[SigningKey]) -> Result<Self> {
        let mut setting = Setting::draw(&mut net.rng, phones, owners)?;
        (setting.provers, setting.queue_bytes) = (1, usize::MAX / 2);
        Self::new(net, setting)
    }

    /// The phone pays itself through the pool, and claims nothing.
    pub fn tap_later(&mut self, index: usize, delay: Duration, give_up: Duration) {
        let wallet = &mut self.devices[index].wallet;
        wallet.set_proving(Proving::Pool);
        wallet.set_watching(false);
        let pay = Action::Pay(Payment::new(wallet.address(), 1));
        let order = move |world: &mut World| world.order(&[index], pay, give_up, false);
        self.net.after(Node::Device(index), delay, order);
    }

    /// Has one running device do one thing.
    pub fn act(&mut self) -> Result<()> {
        let index = self.net.rng.random_range(0..self.devices.len());
        self.act_on(index)
    }

    pub fn act_on(&mut self, index: usize) -> Result<()> {
        let (device, node) = (&mut self.devices[index], Node::Device(index));
        if !self.net.is_running(node) {
            return Ok(());
        }
        match self.net.rng.random_range(0..14) {
            0..2 => device.wallet.claim(),
            2 => device.wallet.sync(),
            3 if device.wallet.check_may_pay().is_ok() => device.wallet.reclaim_all(),
            4 => device.backup = device.store.clone(),
            // Most of these notes are final or claimed, and the wallet says so.
            5 => _ = (device.sent_notes.last()).map(|note| device.wallet.reclaim(*note)),
            6 | 7 => {
                if let Some(Order { key, .. }) = device.open.choose(&mut self.net.rng) {
                    self.net.note(node, "cancels");
                    self.oracle.excuse(key);
                    self.oracle.promised.cancellers.insert(index);
                    device.wallet.cancel(key);
                }
            }
            // Taps in quick succession make a chain.
            8 => (0..4).for_each(|_| {
                let delay = millis(&mut self.net.rng, 0..400);
                self.net
                    .after(node, delay, move |world| world.draw_order(index));
            }),
            _ => self.draw_order(index)?,
        }
        self.poll(node)
    }

    /// A payment that has no excuse to fail, if the account is funded.
    pub fn sure_order(&mut self, index: usize) -> Result<()> {
        let payment = self.payment(index);
        self.order(&[index], Action::Pay(payment), PATIENT, true)
    }

    fn draw_order(&mut self, index: usize) -> Result<()> {
        let (account, payment) = (self.devices[index].account, self.payment(index));
        let rng = &mut self.net.rng;
        let amount = rng.random_range(1..300);
        let (action, patience, is_sure) = match rng.random_range(0..40) {
            0..20 if account == ISSUER => (Action::Mint(amount), PATIENT, false),
            20..24 if account == ISSUER => (Action::Redeem(amount), PATIENT, false),
            24 => (Action::Rotate, PATIENT, false),
            25..28 => {
                let amount = 10 * OPENING_BALANCE;
                (Action::Pay(Payment { amount, ..payment }), PATIENT, false)
            }
            28..40 => {
                let patience = Duration::from_millis(pick(rng, &[100, 1000, 4000, 10_000]));
                (Action::Pay(payment), patience, false)
            }
            _ => (Action::Pay(payment), PATIENT, true),
        };
        let on_every_device = rng.random_bool(0.2);
        let holds = |other: &usize| {
            let is_twin = on_every_device && ACCOUNT_OF_DEVICE.get(*other) == Some(&account);
            (is_twin || *other == index) && self.net.is_running(Node::Device(*other))
        };
        let holders = Vec::from_iter((0..self.devices.len()).filter(holds));
        self.order(&holders, action, patience, is_sure)
    }

    pub fn order(
        &mut self,
        holders: &[usize],
        action: Action,
        patience: Duration,
        is_sure: bool,
    ) -> Result<()> {
        let account = self.devices[holders[0]].account;
        let must_commit = is_sure && FUNDED.contains(&account) && self.business.is_none();
        let rotates = (action == Action::Rotate).then_some(account);
        let key = (self.oracle).new_order(self.net.now + patience, must_commit, rotates);
        for &index in holders {
            self.net.trace(format_args!(
                "Device({index}) is given {key} for {patience:?}: {action:?}"
            ));
            let order = Order {
                key: key.clone(),
                action: action.clone(),
                give_up_at: self.device_clock(index) + patience,
            };
            self.devices[index].order(&self.setting, order)?;
            self.poll(Node::Device(index))?;
        }
        Ok(())
    }

    fn payment(&mut self, index: usize) -> Payment {
        let rng = &mut self.net.rng;
        let to = (self.devices[index].account + rng.random_range(1..ACCOUNTS)) % ACCOUNTS;
        let holder = &self.devices[to].wallet;
        let address = pick(rng, &[holder.address(), self.setting.keys[to].address()]);
        Payment {
            reclaim_after: pick(rng, &[None, None, Some(0), Some(8), Some(60)]),
            ..Payment::new(address, rng.random_range(1..100))
        }
    }
}
