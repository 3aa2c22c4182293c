//! What a ruled account's income costs, and when the collector gets it.
//!
//! A sweep turns what is owed into money, and the `owed` of version 1 may be made up. So it is believed
//! only below a bound that the authority has signed, and the kernel never lets a true one reach that bound.
//! Version 2 keeps a [`Debt`] instead, which only the kernel can have written.

use tally_protocol::{AccountId, Fee, SealingKey, Tag};

use super::{Actor, Additions, Debt, Policy, Transition, transition::Derived};
use crate::{Address, Condition, Note, SealError};

pub(super) struct Charge {
    pub fee: u64,
    /// Afterwards, like `debt`.
    pub owed: u64,
    pub debt: Option<Debt>,
    /// Pay collectors what they were owed.
    pub sweeps: Vec<(Note, Address)>,
}

impl Transition<'_> {
    /// `policy` and `terms` are the account's after the transaction.
    pub(super) fn charge(
        &self,
        policy: &Policy,
        terms: Option<Fee>,
        income: &[u64],
        owed: u64,
        additions: Option<Additions>,
    ) -> Result<Charge, SealError> {
        // No sum of an account's money is above the supply.
        let fee =
            (income.iter().filter_map(|it| Some(terms?.on(*it)))).fold(0, u64::saturating_add);
        let mut charge = Charge {
            fee,
            owed,
            debt: additions.and_then(|it| it.debt),
            sweeps: Vec::new(),
        };
        match additions {
            // Its account may be frozen.
            _ if matches!(self.ruled.actor, Actor::Vetoer { .. }) => {}
            None => {
                self.settle_with_former_tier(&mut charge, terms);
                self.add_to_owed(&mut charge, policy, terms);
            }
            Some(_) => {
                self.take_over_owed(&mut charge, policy, terms);
                self.add_to_debt(&mut charge, terms)?;
            }
        }
        Ok(charge)
    }

    /// Version 1 knows that the collector changes only when a new certificate does that.
    fn settle_with_former_tier(&self, charge: &mut Charge, terms: Option<Fee>) {
        if charge.owed == 0 || self.ruled.policy.is_none() || self.is_of_release_5 {
            return;
        }
        let vouching = self.old_policy().and_then(|it| self.fee_above_bound(it));
        if let Some(Fee { collector, .. }) = self.former_fee()
            && terms.is_none_or(|it| it.collector != collector)
            && charge.owed < vouching.map_or(self.owed_bound, |it| it.sweep_at)
            && self.address_of(collector).is_sealable()
        {
            let amount = std::mem::take(&mut charge.owed);
            let sweep = self.sweep(Debt { amount, collector }, Derived::FormerSweepSerial);
            charge.sweeps.push(sweep);
        }
    }

    fn add_to_owed(&self, charge: &mut Charge, policy: &Policy, terms: Option<Fee>) {
        let (fee, owed) = (charge.fee, charge.owed);
        let former = self.old_policy().and_then(|it| self.fee_above_bound(it));
        let [old_bound, new_bound] = [former, self.fee_above_bound(policy)]
            .map(|it| it.map_or(self.owed_bound, |it| it.sweep_at));
        // It is kept and not written off, since the authority may yet vouch for it.
        let doubted = if owed < old_bound.max(new_bound) {
            0
        } else {
            owed
        };
        let amount = (owed - doubted).saturating_add(fee);

        let is_time = |it: &Fee| fee > 0 && (doubted > 0 || amount >= it.sweep_at.min(new_bound));
        let sweeps_under = (terms.filter(is_time)).or(former.filter(|_| amount >= new_bound));
        charge.owed = doubted + if sweeps_under.is_some() { 0 } else { amount };
        let debt = sweeps_under.map(|Fee { collector, .. }| Debt { amount, collector });
        charge
            .sweeps
            .extend(debt.map(|it| self.sweep(it, Derived::SweepSerial)));
    }

    /// What version 1 left becomes a debt, once it is believed and some tier names a collector.
    fn take_over_owed(&self, charge: &mut Charge, policy: &Policy, terms: Option<Fee>) {
        if charge.owed == 0 {
            return;
        }
        let policies = self.old_policy().into_iter().chain([policy]);
        let vouching = (policies.filter_map(|it| self.fee_above_bound(it)))
            .find(|it| charge.owed < it.sweep_at);
        let charged_under = match vouching {
            _ if charge.owed < self.owed_bound => self.former_fee().or(vouching).or(terms),
            vouching => vouching,
        };
        if let Some(Fee { collector, .. }) = charged_under
            && self.address_of(collector).is_sealable()
            && charge.debt.is_none_or(|it| it.collector == collector)
        {
            let amount = std::mem::take(&mut charge.owed);
            charge.debt = Some(Debt::grown(charge.debt, amount, collector));
        }
    }

    fn add_to_debt(&self, charge: &mut Charge, terms: Option<Fee>) -> Result<(), SealError> {
        let is_former = |it: &mut Debt| terms.is_none_or(|terms| terms.collector != it.collector);
        let former = charge.debt.take_if(is_former);
        charge
            .sweeps
            .extend(former.map(|it| self.sweep(it, Derived::FormerSweepSerial)));
        if let Some(terms) = terms.filter(|_| charge.fee > 0) {
            // A debt that could not be swept would stop every transaction under another tier.
            if !self.address_of(terms.collector).is_sealable() {
                return Err(SealError::UnusableKey);
            }
            charge.debt = Some(Debt::grown(charge.debt, charge.fee, terms.collector));
            let due = charge.debt.take_if(|it| it.amount >= terms.sweep_at);
            charge
                .sweeps
                .extend(due.map(|it| self.sweep(it, Derived::SweepSerial)));
        }
        Ok(())
    }

    /// The fee of a certificate that lets this account owe more than others, even if it has expired. An
    /// officer's does not, or a stolen officer could make money.
    fn fee_above_bound(&self, policy: &Policy) -> Option<Fee> {
        let certificate = policy.certificate.as_deref()?;
        certificate.grant.tier.fee.filter(|fee| {
            fee.sweep_at > self.owed_bound
                && certificate.signer == self.genesis.authority()
                && certificate.is_signed_for(&self.genesis.network(), &self.account)
        })
    }

    fn address_of(&self, (account, sealing_key, tag): (AccountId, SealingKey, Tag)) -> Address {
        Address {
            network: self.genesis.network().prefix(),
            account,
            sealing_key,
            tag,
        }
    }

    fn sweep(&self, debt: Debt, serial: Derived) -> (Note, Address) {
        let to = self.address_of(debt.collector);
        let note = Note {
            recipient: to.account,
            amount: debt.amount,
            serial: self.derive(serial),
            memo: String::new(),
            return_address: None,
            condition: Condition::Final,
        };
        (note, to)
    }
}

impl Debt {
    fn grown(before: Option<Self>, by: u64, collector: (AccountId, SealingKey, Tag)) -> Self {
        Self {
            amount: before.map_or(0, |it| it.amount).saturating_add(by),
            collector,
        }
    }
}
