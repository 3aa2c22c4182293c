//! Which tier a ruled account is in, and what that costs it.

use tally_protocol::{Genesis, Tier, TierCertificate, Tiers};

use super::{Forbidden, Policy, Transition, require};
use crate::{Address, Condition, Note, Salt};

fn is_in_force(certificate: &TierCertificate, genesis: &Genesis, tiers: &Tiers, day: u32) -> bool {
    let signer = certificate.signer;
    day <= certificate.grant.last_day
        && (signer == genesis.authority() || tiers.officers.contains(&signer))
}

impl Policy {
    /// `None` means the base tier. Its signature was checked when it was put in the policy.
    pub fn certificate_on(
        &self,
        genesis: &Genesis,
        tiers: &Tiers,
        day: u32,
    ) -> Option<&TierCertificate> {
        self.certificate
            .as_deref()
            .filter(|it| is_in_force(it, genesis, tiers, day))
    }
}

/// What a transaction's income costs.
#[derive(Default)]
pub(super) struct Charge {
    pub fee: u64,
    /// Afterwards.
    pub owed: u64,
    /// Pays the collector all that was owed, once that is enough.
    pub sweep: Option<(Note, Address)>,
}

impl Transition<'_> {
    /// Under `policy`, which is the account's after the transaction. `None` if nothing limits it.
    pub(super) fn tier<'a>(&'a self, policy: &'a Policy) -> Result<Option<&'a Tier>, Forbidden> {
        let (genesis, day) = (self.genesis, self.ruled.day);
        let old = self.ruled.rules.as_ref().map(|it| &*it.policy);
        if policy.certificate.as_ref() != old.and_then(|it| it.certificate.as_ref()) {
            let in_force =
                |policy: Option<&'a Policy>| policy?.certificate_on(genesis, self.tiers?, day);
            let new = in_force(Some(policy)).ok_or(Forbidden::BadCertificate)?;
            require(new.grant.account == self.account, Forbidden::BadCertificate)?;
            require(new.is_signed(&genesis.network()), Forbidden::BadCertificate)?;
            // Or else a merchant could claim in a tier without a fee, and pay in one without a cap.
            let is_newer = in_force(old).is_none_or(|it| it.grant.issued_ms < new.grant.issued_ms);
            require(is_newer, Forbidden::BadCertificate)?;
        }
        let granted = |tiers| {
            policy
                .certificate_on(genesis, tiers, day)
                .map(|it| &it.grant.tier)
        };
        Ok(self
            .tiers
            .map(|tiers| granted(tiers).unwrap_or(&tiers.base)))
    }

    pub(super) fn charge(
        &self,
        tier: Option<&Tier>,
        income: &[u64],
        owed: u64,
        serial: Salt,
    ) -> Charge {
        let Some(terms) = tier.and_then(|it| it.fee) else {
            return Charge {
                owed,
                ..Charge::default()
            };
        };
        // No sum of an account's money is above the supply.
        let fee = income
            .iter()
            .map(|it| terms.on(*it))
            .fold(0, u64::saturating_add);
        let owed = owed.saturating_add(fee);
        if fee == 0 || owed < terms.sweep_at {
            return Charge {
                fee,
                owed,
                sweep: None,
            };
        }
        let (account, sealing_key, tag) = terms.collector;
        let to = Address {
            network: self.genesis.network().prefix(),
            account,
            sealing_key,
            tag,
        };
        let note = Note {
            recipient: account,
            amount: owed,
            serial,
            memo: String::new(),
            return_address: None,
            condition: Condition::Final,
        };
        Charge {
            fee,
            owed: 0,
            sweep: Some((note, to)),
        }
    }
}
