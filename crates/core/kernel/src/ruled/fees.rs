//! What a ruled account's income costs, and when the collector gets it.
//!
//! A sweep turns `owed` into money, and a stored `owed` may be made up. So it is believed only below a
//! bound that the authority has signed, and the kernel never lets a true one reach that bound.

use tally_protocol::{Fee, Tier};

use super::{Policy, Transition};
use crate::{Address, Condition, Note, Salt};

pub(super) struct Charge {
    pub fee: u64,
    /// Afterwards.
    pub owed: u64,
    /// Pays the collector what was owed, once that is enough.
    pub sweep: Option<(Note, Address)>,
}

impl Transition<'_> {
    /// `policy` and `tier` are the account's after the transaction.
    pub(super) fn charge(
        &self,
        policy: &Policy,
        tier: Option<&Tier>,
        income: &[u64],
        owed: u64,
        serial: Salt,
    ) -> Charge {
        let terms = tier.and_then(|it| it.fee);
        // No sum of an account's money is above the supply.
        let fee =
            (income.iter().filter_map(|it| Some(terms?.on(*it)))).fold(0, u64::saturating_add);

        let former = self.old_policy().and_then(|it| self.fee_above_bound(it));
        let [old_bound, new_bound] = [former, self.fee_above_bound(policy)]
            .map(|it| it.map_or(self.owed_bound, |it| it.sweep_at));
        // It is kept and not written off, since the authority may yet vouch for it.
        let doubted = if owed < old_bound.max(new_bound) {
            0
        } else {
            owed
        };
        let due = (owed - doubted).saturating_add(fee);

        let is_time = |it: &Fee| fee > 0 && (doubted > 0 || due >= it.sweep_at.min(new_bound));
        let sweeps_under = (terms.filter(is_time)).or(former.filter(|_| due >= new_bound));
        Charge {
            fee,
            owed: doubted + if sweeps_under.is_some() { 0 } else { due },
            sweep: sweeps_under.map(|terms| self.sweep(&terms, due, serial)),
        }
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

    fn sweep(&self, terms: &Fee, amount: u64, serial: Salt) -> (Note, Address) {
        let (account, sealing_key, tag) = terms.collector;
        let to = Address {
            network: self.genesis.network().prefix(),
            account,
            sealing_key,
            tag,
        };
        let note = Note {
            recipient: account,
            amount,
            serial,
            memo: String::new(),
            return_address: None,
            condition: Condition::Final,
        };
        (note, to)
    }
}
