//! Which tier a ruled account is in, and what that costs it.

use tally_protocol::{AccountId, Fee, Genesis, Tier, TierCertificate, Tiers};

use super::{Forbidden, Policy, Transition, require};

impl Policy {
    /// Its certificate, if that is in force for `account`. `None` means the base tier.
    pub fn certificate_on(
        &self,
        genesis: &Genesis,
        tiers: &Tiers,
        account: &AccountId,
        day: u32,
    ) -> Option<&TierCertificate> {
        self.certificate.as_deref().filter(|it| {
            day <= it.grant.last_day
                && (it.signer == genesis.authority() || tiers.officers.contains(&it.signer))
                && it.is_signed_for(&genesis.network(), account)
        })
    }
}

impl Transition<'_> {
    /// Under `policy`, which is the account's after the transaction. `None` if nothing limits it.
    pub(super) fn tier<'a>(&'a self, policy: &'a Policy) -> Result<Option<&'a Tier>, Forbidden> {
        let in_force = |policy: &'a Policy| {
            policy.certificate_on(self.genesis, self.tiers?, &self.account, self.ruled.day)
        };
        let (old, new) = (self.old_policy(), in_force(policy));
        if policy.certificate.as_ref() != old.and_then(|it| it.certificate.as_ref()) {
            let issued_ms = new.ok_or(Forbidden::BadCertificate)?.grant.issued_ms;
            // Or else a merchant could claim in a tier without a fee, and pay in one without a cap.
            let is_newer = (old.and_then(in_force)).is_none_or(|it| it.grant.issued_ms < issued_ms);
            require(is_newer, Forbidden::BadCertificate)?;
        }
        Ok((new.map(|it| &it.grant.tier)).or(self.tiers.map(|it| &it.base)))
    }

    /// What the account would be charged if this transaction set no policy.
    pub(super) fn former_fee(&self) -> Option<Fee> {
        let (tiers, day) = (self.tiers?, self.ruled.day);
        let certificate =
            (self.old_policy()?).certificate_on(self.genesis, tiers, &self.account, day);
        certificate.map_or(&tiers.base, |it| &it.grant.tier).fee
    }

    pub(super) fn old_policy(&self) -> Option<&Policy> {
        self.ruled.rules.as_ref().map(|it| &*it.policy)
    }
}
