//! What the operator's tiers leave an account free to do.

use std::collections::BTreeSet;

use tally_kernel::day_of;
use tally_protocol::{AccountId, Fee, Keyring, MAX_NOTES, Tier};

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
    /// What the account keeps of a payment.
    fn gain(&self, amount: u64) -> u64 {
        amount - self.fee.map_or(0, |it| it.on(amount))
    }

    /// Whether an account with no money may take in a payment of `amount`.
    pub fn can_open_with(&self, amount: u64) -> bool {
        (self.tier.balance_cap).is_none_or(|cap| self.gain(amount) <= cap)
    }

    /// If the account's `own` money and its `income` cannot pay these `costs` in their order within the balance
    /// cap, how much is at hand up to the first that they cannot pay.
    ///
    /// It chooses as the planner does. A transaction that lacks money for its first payment takes the largest
    /// notes that fit, for all its payments if that is possible, and else for the first.
    pub fn stops_at(&self, own: u64, income: &[u64], mut costs: &[u64]) -> Option<u64> {
        let cap = self.tier.balance_cap?;
        let mut notes = BTreeSet::from_iter(income.iter().map(|it| self.gain(*it)).zip(0..));
        let (mut balance, mut paid) = (own, 0u64);
        while let Some(&first) = costs.first() {
            let run = &costs[..costs.len().min(MAX_NOTES)];
            if balance < first {
                let total = run.iter().copied().fold(0, u64::saturating_add);
                let mut funds = largest_that_fit(&notes, balance, total, cap, MAX_NOTES);
                if funds.0 < total {
                    funds = largest_that_fit(&notes, balance, first, cap, usize::MAX);
                }
                if funds.0 < first {
                    return Some(paid.saturating_add(funds.0));
                }
                balance = funds.0;
                funds.1.iter().for_each(|it| _ = notes.remove(it));
            }
            for cost in run {
                let Some(left) = balance.checked_sub(*cost) else {
                    break;
                };
                (balance, paid, costs) = (left, paid.saturating_add(*cost), &costs[1..]);
            }
        }
        None
    }

    /// The sum up to which any payment is allowed, of the account's `own` money and of the payments that
    /// wait for it. Those count smallest first, after their fees, for as long as they fit under the cap.
    pub fn spendable(&self, own: u64, mut income: Vec<u64>) -> u64 {
        income.sort_unstable();
        let sums = income.into_iter().scan(own, |sum, amount| {
            *sum = sum.saturating_add(self.gain(amount));
            Some(*sum)
        });
        let fits = |sum: &u64| self.tier.balance_cap.is_none_or(|cap| *sum <= cap);
        let held = sums.take_while(fits).last().unwrap_or(own);
        let left_today = |cap: u64| cap.saturating_sub(self.sent_today);
        held.min(self.tier.daily_cap.map_or(u64::MAX, left_today))
    }
}

/// Adds up to `most` notes to `funds` until they cover `cost`, so that paying it leaves at most `cap`.
fn largest_that_fit(
    notes: &BTreeSet<(u64, usize)>,
    mut funds: u64,
    cost: u64,
    cap: u64,
    most: usize,
) -> (u64, Vec<(u64, usize)>) {
    let mut taken = Vec::new();
    while funds < cost && taken.len() < most {
        let too_large = (cap.saturating_add(cost - funds), usize::MAX);
        let below = taken.last().map_or(too_large, |it| too_large.min(*it));
        let Some(note) = notes.range(..below).next_back() else {
            break;
        };
        funds = funds.saturating_add(note.0);
        taken.push(*note);
    }
    (funds, taken)
}
