//! Ordering the next rulebook, and granting tiers under it.

use anyhow::{Context, Result, ensure};
use tally_kernel::day_of;
use tally_node::Role;
use tally_protocol::{
    AccountId, AmendmentError, Change, Grant, Register, Rulebook, Tier, TierCertificate, TierGrant,
    Tiers,
};

use crate::{Operator, directives::READ_TIMEOUT};

const UNOPENED: &str = "the network has no rulebook yet: finish `tally upgrade` first";

fn rulebooks(register: &Register) -> impl Iterator<Item = &Rulebook> {
    let changes = register.history().iter().flat_map(|it| &it.changes);
    changes.filter_map(|change| match change {
        Change::Rulebook(rulebook) => Some(rulebook),
        _ => None,
    })
}

/// The next rulebook, if `change` alters the tiers or the one in force doubts fees that may be owed.
fn mended_rulebook(register: &Register, change: fn(&mut Tiers, &Register)) -> Option<Rulebook> {
    let in_force = register.rulebook()?;
    let mut tiers = in_force.tiers()?.clone();
    change(&mut tiers, register);
    let next = in_force.followed_by(tiers, rulebooks(register));
    (next.tiers() != in_force.tiers() || next.owed_bound() > in_force.owed_bound()).then_some(next)
}

impl Operator {
    /// Lets accounts owe the fees that any earlier rulebook let them. It refuses no payment.
    pub async fn mend_rulebook(&self) -> Result<()> {
        self.mend_rulebook_with(|_, _| {}).await
    }

    /// A kernel sees only the rulebook, so this takes the revoked officers out of it. That may end
    /// payments, unless it runs [`between_promises`](Self::between_promises).
    pub async fn drop_revoked_officers(&self) -> Result<()> {
        self.mend_rulebook_with(|tiers, it| tiers.officers.retain(|key| !it.is_revoked(key)))
            .await
    }

    async fn mend_rulebook_with(&self, change: fn(&mut Tiers, &Register)) -> Result<()> {
        let next = |it: &Register| mended_rulebook(it, change).map(Change::Rulebook);
        if next(&self.cached_register()?).is_some() {
            let draft = |it: &Register| Ok(Vec::from_iter(next(it)));
            self.amend_register("rulebook", draft).await?;
        }
        Ok(())
    }

    /// Whether a revoked officer's certificates still count, as far as this folder has seen.
    pub fn lists_revoked_officer(&self) -> Result<bool> {
        let register = self.cached_register()?;
        let tiers = register.rulebook().and_then(Rulebook::tiers);
        Ok(tiers.is_some_and(|it| it.officers.iter().any(|key| register.is_revoked(key))))
    }

    pub(crate) async fn check_tiers_can_change(&self) -> Result<()> {
        let is_officer = self.folder().config.role == Role::Officer;
        ensure!(!is_officer, AmendmentError::BeyondAnOfficer);
        self.wait_for_ledger("rulebook").await
    }

    /// Orders a rulebook with what `change` makes of the tiers, and returns a height at which it holds.
    pub async fn amend_tiers(&self, change: impl Fn(&mut Tiers, &Register)) -> Result<u64> {
        self.check_tiers_can_change().await?;
        self.amend_register("rulebook", |register| {
            let in_force = register.rulebook().context(UNOPENED)?;
            let mut tiers = in_force.tiers().cloned().unwrap_or_default();
            change(&mut tiers, register);
            Ok(vec![Change::Rulebook(
                in_force.followed_by(tiers, rulebooks(register)),
            )])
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
        // Its date must be later than that of any certificate issued before this call.
        let reader = self.reader()?;
        let (present, _) = reader.current_account(account).await?;
        let later = async || {
            let tip = reader.tip().await?;
            ensure!(
                tip.time_ms > present.time_ms,
                "no block with a later date has come"
            );
            Ok(tip)
        };
        let tip = self.keep_trying(READ_TIMEOUT, later).await?;
        let grant = TierGrant {
            account,
            tier,
            issued_ms: tip.time_ms,
            last_day: day_of(tip.clock().measured_ms()) + u32::from(days),
        };
        Ok(grant.sign(&self.genesis().network(), &key))
    }
}
