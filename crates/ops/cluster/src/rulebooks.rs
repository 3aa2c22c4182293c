//! Ordering the next rulebook, and granting tiers under it.

use anyhow::{Context, Result, ensure};
use tally_kernel::day_of;
use tally_node::Role;
use tally_protocol::{
    AccountId, AmendmentError, Change, Grant, Register, Rule, Rulebook, Tier, TierCertificate,
    TierGrant, Tiers,
};

use crate::Operator;

impl Operator {
    /// Orders a rulebook with what `change` makes of the tiers, and returns a height at which it holds.
    pub async fn amend_tiers(&self, change: impl Fn(&mut Tiers, &Register)) -> Result<u64> {
        let is_officer = self.folder().config.role == Role::Officer;
        ensure!(!is_officer, AmendmentError::BeyondAnOfficer);
        self.wait_for_ledger("rulebook").await?;
        let unopened = "the network has no rulebook yet: finish `tally upgrade` first";
        ensure!(self.has_register()?, unopened);
        self.amend_register("rulebook", |register| {
            let in_force = register.rulebook().context(unopened)?;
            let mut tiers = in_force.tiers().cloned().unwrap_or_default();
            change(&mut tiers, register);
            let others = in_force
                .rules
                .iter()
                .filter(|it| !matches!(it, Rule::Tiers(_)));
            Ok(vec![Change::Rulebook(Rulebook {
                serial: in_force.serial + 1,
                rules: others.cloned().chain([Rule::Tiers(tiers.into())]).collect(),
            })])
        })
        .await
    }

    /// A kernel cannot see which officers are revoked, so the rulebook lists the others.
    pub async fn name_tier_officers(&self) -> Result<u64> {
        self.amend_tiers(|tiers, register| {
            let officers = register
                .keys()
                .iter()
                .filter(|it| it.grant == Grant::Officer);
            tiers.officers = officers
                .map(|it| it.key)
                .filter(|it| !register.is_revoked(it))
                .collect();
        })
        .await
    }

    pub async fn issue_tier(
        &self,
        account: AccountId,
        tier: Tier,
        days: u16,
    ) -> Result<TierCertificate> {
        let register = self.snapshot().await?.register;
        let tiers = register.rulebook().and_then(Rulebook::tiers);
        let tiers = tiers.context("the network has no tiers yet: run `tally tier base` first")?;
        let key = match self.folder().config.role {
            Role::Officer => self.folder().signing_key()?,
            _ => self.authority()?,
        };
        ensure!(
            key.public() == self.genesis().authority() || tiers.officers.contains(&key.public()),
            "this officer's certificates do not count: the operator must run `tally tier officers`"
        );
        let tip = self.reader()?.tip().await?;
        let grant = TierGrant {
            account,
            tier,
            issued_ms: tip.time_ms,
            last_day: day_of(tip.clock().measured_ms()) + u32::from(days),
        };
        Ok(grant.sign(&self.genesis().network(), &key))
    }
}
