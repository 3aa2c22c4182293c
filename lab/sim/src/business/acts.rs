//! What honest people do in a business.

use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use tally_kernel::{Address, Refund, Sale};
use tally_protocol::ChainTime;
use tally_wallet_machine::{
    Action, Authorisation, Capture, Evidence, Governance, HeldNote, Payment, PolicyTerms, Schedule,
    Wallet, hold_id,
};

use super::{CLERK, GUARDIAN, HEIR, LONGEST_HOLD, SHOP, TILL, WARD};
use crate::network::Node;
use crate::setting::{ACCOUNTS, millis, pick};
use crate::users::PATIENT;
use crate::world::World;

const PERIODS: u16 = 3;
const PATIENCE: Duration = Duration::from_secs(20);

impl World {
    pub(super) fn do_business(&mut self) -> Result<()> {
        if !self.business().forgers.is_empty() && self.net.chance(0.2) {
            self.forge()?;
        }
        let index = self.net.rng.random_range(0..self.devices.len());
        let is_lost = index == WARD && self.business().is_phone_lost;
        if is_lost || !self.net.is_running(Node::Device(index)) {
            return Ok(());
        }
        let upgrades = self.business().upgrades;
        match index {
            SHOP | WARD if upgrades && self.net.chance(0.4) => self.use_version_2(index)?,
            HEIR if self.net.chance(0.5) => self.devices[index].wallet.sync(),
            HEIR if !self.is_inherited() => self.ask_for_the_account()?,
            HEIR => self.hold(index)?,
            TILL | CLERK if self.net.chance(0.3) => self.steal(index)?,
            TILL if self.net.chance(0.5) => self.refund()?,
            CLERK if self.net.chance(0.15) => self.pay_with_approval()?,
            WARD if self.net.chance(0.05) => {
                self.order(&[index], Action::Govern(Governance::Veto), PATIENT, false)?
            }
            _ => match self.net.rng.random_range(0..8) {
                0 | 1 => self.buy(index)?,
                2 | 3 => self.hold(index)?,
                4 | 5 => self.devices[index].wallet.sync(),
                _ => self.act_on(index)?,
            },
        }
        self.poll(Node::Device(index))
    }

    /// Most payees capture a hold that they find, and some payers cancel. Half aim at an end of its period.
    pub fn plan_to_end_hold(&mut self, index: usize, held: &HeldNote) {
        let Some((terms, hold)) = held.note.hold().zip(hold_id(&held.note)) else {
            return;
        };
        if index == HEIR && !self.is_inherited() {
            return;
        }
        let (wallet, rng) = (&self.devices[index].wallet, &mut self.net.rng);
        let (chance, amount) = match held.note.recipient == wallet.account() {
            true => (0.7, pick(rng, &[0, 37, 37, 37, 50, 51])),
            false => (0.2, 0),
        };
        let within_ms = rng.random_range(terms.opens_ms..terms.expires_ms);
        let aim_ms = pick(
            rng,
            &[terms.opens_ms, within_ms, within_ms, terms.expires_ms],
        );
        let seen_ms = ChainTime::from(wallet.progress().seen_clock_ms).measured_ms();
        let delay_ms = aim_ms.saturating_sub(seen_ms + rng.random_range(0..1000));
        let capture = Action::Capture(Capture {
            hold,
            position: held.position,
            amount,
        });
        if self.net.chance(chance) && seen_ms < terms.expires_ms {
            let order = move |world: &mut World| world.order(&[index], capture, PATIENCE, false);
            self.net
                .after(Node::Device(index), Duration::from_millis(delay_ms), order);
        }
    }

    fn anothers_address(&mut self, index: usize) -> Address {
        let (own, rng) = (self.devices[index].account, &mut self.net.rng);
        let to = match own != SHOP && rng.random() {
            true => SHOP,
            false => (own + rng.random_range(1..ACCOUNTS)) % ACCOUNTS,
        };
        self.setting.keys[to].address()
    }

    fn buy(&mut self, index: usize) -> Result<()> {
        let to = self.anothers_address(index);
        let payment = Payment {
            return_address: true,
            ..Payment::new(to, pick(&mut self.net.rng, &[7, 40, 250, 1500]))
        };
        self.order(&[index], Action::Pay(payment), PATIENCE, false)
    }

    fn hold(&mut self, index: usize) -> Result<()> {
        let longest_ms = LONGEST_HOLD.as_millis() as u64 / u64::from(PERIODS);
        let period = millis(&mut self.net.rng, 2000..longest_ms).into();
        let schedules = [Schedule::Firm(period), Schedule::Mandate(period, PERIODS)];
        let authorisation = Authorisation {
            to: self.anothers_address(index),
            amount: 50,
            memo: String::new(),
            schedule: pick(&mut self.net.rng, &schedules),
        };
        self.order(&[index], Action::Hold(authorisation), PATIENCE, false)
    }

    /// Each has a key of its own, so only its stamp keeps a sale from being refunded twice.
    fn refund(&mut self) -> Result<()> {
        let seen = Vec::from_iter(self.devices[TILL].wallet.notes().cloned());
        self.business().sales.extend(seen);
        let (genesis, rng) = (self.setting.genesis(), &mut self.net.rng);
        let sales = self.business.iter().flat_map(|it| &it.sales);
        let sales = sales.filter(|it| it.note.hold().is_none());
        let sale = sales.filter_map(|it| Some((it, it.note.return_address?)));
        let tip = &self.replicas[rng.random_range(0..self.replicas.len())].tip;
        let Some((sale, to)) = sale.choose(rng) else {
            self.devices[TILL].wallet.claim();
            return Ok(());
        };
        let refund = Refund {
            spent: (tip.view).nullifier_proof(&sale.note.nullifier(genesis, sale.position))?,
            note: sale.note.clone(),
            position: sale.position,
        };
        let payment = Action::Pay(Payment::new(to, sale.note.amount));
        let evidence = Evidence::Refund((refund, (*tip.header).clone()).into());
        self.order_with(TILL, evidence, payment, PATIENCE)
    }

    /// An owner moves the account, and from then on sets its policy again and refunds sales.
    fn use_version_2(&mut self, index: usize) -> Result<()> {
        let Some(rules) = self.devices[index].wallet.rules().cloned() else {
            return Ok(());
        };
        let sales = self.business.iter().flat_map(|it| &it.sales);
        let sales = sales.filter(|it| index == SHOP && it.note.hold().is_none());
        let sale = sales.filter_map(|it| Some((it.clone(), it.note.return_address?)));
        let order = match sale.choose(&mut self.net.rng) {
            _ if rules.additions.is_none() => Governance::Upgrade,
            Some((sale, to)) if self.net.chance(0.7) => {
                let (note, position) = (sale.note.clone(), sale.position);
                let payment = Action::Pay(Payment::new(to, note.amount));
                let evidence = Evidence::Sale(Sale { note, position }.into());
                return self.order_with(index, evidence, payment, PATIENCE);
            }
            _ => Governance::SetPolicy(PolicyTerms::of(&rules.policy).into()),
        };
        self.order(&[index], Action::Govern(order), PATIENCE, false)
    }

    fn pay_with_approval(&mut self) -> Result<()> {
        let action = Action::Pay(Payment::new(self.anothers_address(CLERK), 400));
        let (key, wallet) = (self.oracle.next_key(), &self.devices[CLERK].wallet);
        let Ok(mut proposed) = wallet.propose((key, action.clone()), u64::MAX, 0) else {
            return Ok(());
        };
        let partner = self.keys_in_newest_box(SHOP, &self.setting.seeds[GUARDIAN]);
        let mut saved = wallet.saved();
        saved.keys = partner.expect("the board has it");
        saved.progress.generation = 0;
        let partner = Wallet::load(self.setting.genesis(), saved);
        partner.approve(&self.setting.genesis().network(), &mut proposed)?;
        self.order_with(
            CLERK,
            Evidence::Approvals(proposed.approvals),
            action,
            PATIENCE,
        )
    }

    fn ask_for_the_account(&mut self) -> Result<()> {
        let heir = &self.devices[HEIR];
        let pending = heir.wallet.rules().and_then(|it| it.counters.recovery);
        if !heir.open.is_empty() {
            Ok(())
        } else if pending.is_some() {
            self.order(&[HEIR], Action::Rotate, PATIENT, false)
        } else {
            let evidence = Evidence::Approvals(self.approved_request()?.0.approvals);
            let start = Action::Govern(Governance::StartRecovery);
            self.order_with(HEIR, evidence, start, PATIENT)
        }
    }

    fn order_with(
        &mut self,
        index: usize,
        evidence: Evidence,
        action: Action,
        patience: Duration,
    ) -> Result<()> {
        self.devices[index]
            .wallet
            .show(self.oracle.next_key(), evidence);
        self.order(&[index], action, patience, false)
    }
}
