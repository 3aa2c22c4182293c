//! Freezing accounts, capping the supply and giving permits.

use anyhow::{Result, ensure};
use tally_api::pb::Rules;
use tally_node::Role;
use tally_protocol::{AccountId, AmendmentError, Change, Control, Directive};

use crate::{Operator, directives::ORDER_TIMEOUT};

/// A directive of 128 KiB.
const PERMITS_AT_ONCE: usize = 4096;

pub fn accounts_in(bytes: &[u8]) -> impl Iterator<Item = AccountId> {
    bytes.as_chunks().0.iter().copied().map(AccountId)
}

pub(crate) fn holds(rules: &Rules, control: Control) -> bool {
    match control {
        Control::Freeze(account) => accounts_in(&rules.frozen).any(|it| it == account),
        Control::Unfreeze(account) => !holds(rules, Control::Freeze(account)),
        Control::Ceiling(supply) => rules.ceiling == supply,
        Control::RequirePermits(is_on) => rules.requires_permits == is_on,
    }
}

impl Operator {
    /// Returns a height at which it holds. It is ordered even if it seems to hold already, since the
    /// replica that says so may be behind.
    pub async fn control(&self, control: Control) -> Result<u64> {
        ensure!(
            self.folder().config.role != Role::Officer || matches!(control, Control::Freeze(_)),
            AmendmentError::BeyondAnOfficer
        );
        self.wait_for_ledger("control").await?;
        self.amend_register_at_once("control", |_| Ok(vec![Change::Control(control)]))
            .await
    }

    /// Those that differ from a new network's.
    pub(crate) async fn controls_in_force(&self) -> Result<Vec<Control>> {
        let rules = self.rules(&[]).await?;
        let others = [
            Control::Ceiling(rules.ceiling),
            Control::RequirePermits(rules.requires_permits),
        ];
        let all = accounts_in(&rules.frozen)
            .map(Control::Freeze)
            .chain(others);
        Ok(all.filter(|it| it.restricts()).collect())
    }

    /// Returns once each of `accounts` is open or may open.
    pub async fn permit(&self, accounts: &[AccountId]) -> Result<()> {
        self.wait_for_ledger("permit").await?;
        let folder = self.folder();
        let sign = |accounts| match folder.config.role {
            Role::Officer => {
                let permit = Directive::OfficersPermit(folder.credential()?.into(), accounts);
                Ok(permit.sign(&self.genesis().network(), &folder.signing_key()?))
            }
            _ => self.sign(Directive::Permit(accounts)),
        };
        for some in accounts.chunks(PERMITS_AT_ONCE) {
            let needed = async || {
                let lacking =
                    Vec::from_iter(accounts_in(&self.read_rules(some).await?.without_permit));
                (!lacking.is_empty()).then(|| sign(lacking)).transpose()
            };
            self.order_signed("permit", ORDER_TIMEOUT, needed).await?;
        }
        Ok(())
    }
}
