//! What the operator's tiers leave an account free to do.

use tally_kernel::day_of;
use tally_protocol::{AccountId, Fee, Keyring, Tier};

use crate::Progress;

/// The tier that binds an account on one day.
pub struct Allowance<'a> {
    pub tier: &'a Tier,
    /// Of its certificate, unless it is in the base tier.
    pub last_day: Option<u32>,
    /// What its next transaction would pay on its income.
    pub fee: Option<Fee>,
    sent_today: u64,
}

impl Progress {
    /// `None` for a plain account, which keeps no such count.
    pub fn sent_on(&self, measured_ms: u64) -> Option<u64> {
        let counters = self.rules.as_ref()?.counters;
        Some(counters.sent * u64::from(counters.day == day_of(measured_ms)))
    }

    pub fn allowance(
        &self,
        keyring: &Keyring,
        account: AccountId,
        measured_ms: u64,
    ) -> Option<Allowance<'_>> {
        let tiers = self.rulebook().tiers();
        let tiers = tiers.filter(|_| account != keyring.issuer_account())?;
        let rules = self.rules.as_ref();
        let granted = rules.and_then(|it| {
            it.policy
                .certificate_on(keyring, tiers, &account, day_of(measured_ms))
        });
        let tier = granted.map_or(&tiers.base, |it| &it.grant.tier);
        let nonce = self.state.map_or(0, |it| it.nonce);
        let is_ruled = rules.is_some() || tiers.plain_last_nonce.is_some_and(|last| nonce >= last);
        Some(Allowance {
            tier,
            last_day: granted.map(|it| it.grant.last_day),
            fee: tier.fee.filter(|_| is_ruled),
            sent_today: self.sent_on(measured_ms).unwrap_or(0),
        })
    }
}

impl Allowance<'_> {
    /// What is left of the `income`, after its fees, that does not fit under the balance cap while the
    /// account pays `cost`. A payment takes the largest notes first.
    pub fn over_the_cap(&self, own: u64, mut income: Vec<u64>, cost: u64) -> u64 {
        let Some(cap) = self.tier.balance_cap else {
            return 0;
        };
        let (mut room, mut over) = (cap.saturating_add(cost).saturating_sub(own), 0u64);
        income.sort_unstable();
        for amount in income.into_iter().rev() {
            let gain = amount - self.fee.map_or(0, |it| it.on(amount));
            match room.checked_sub(gain) {
                Some(left) => room = left,
                None => over = over.saturating_add(gain),
            }
        }
        over
    }

    /// The sum up to which any payment is allowed, of the account's `own` money and of the payments that
    /// wait for it. Those count smallest first, after their fees, for as long as they fit under the cap.
    pub fn spendable(&self, own: u64, mut income: Vec<u64>) -> u64 {
        income.sort_unstable();
        let sums = income.into_iter().scan(own, |sum, amount| {
            *sum = sum.saturating_add(amount - self.fee.map_or(0, |it| it.on(amount)));
            Some(*sum)
        });
        let fits = |sum: &u64| self.tier.balance_cap.is_none_or(|cap| *sum <= cap);
        let held = sums.take_while(fits).last().unwrap_or(own);
        let left_today = |cap: u64| cap.saturating_sub(self.sent_today);
        held.min(self.tier.daily_cap.map_or(u64::MAX, left_today))
    }
}
