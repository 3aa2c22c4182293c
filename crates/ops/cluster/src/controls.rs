//! Freezing accounts, capping the supply and giving permits.

use anyhow::Result;
use tally_api::pb::Rules;
use tally_protocol::{AccountId, Control, Directive};

use crate::{Operator, directives::ORDER_TIMEOUT};

/// A directive of 128 KiB.
const PERMITS_AT_ONCE: usize = 4096;

pub fn accounts_in(bytes: &[u8]) -> impl Iterator<Item = AccountId> {
    bytes.as_chunks().0.iter().copied().map(AccountId)
}

fn holds(rules: &Rules, control: Control) -> bool {
    let is_frozen = |account| accounts_in(&rules.frozen).any(|it| it == account);
    match control {
        Control::Freeze(account) => is_frozen(account),
        Control::Unfreeze(account) => !is_frozen(account),
        Control::Ceiling(supply) => rules.ceiling == supply,
        Control::RequirePermits(is_on) => rules.requires_permits == is_on,
    }
}

impl Operator {
    /// Returns a height at which it holds.
    pub async fn control(&self, control: Control) -> Result<u64> {
        self.check_upgraded(&[]).await?;
        let needed = async || {
            let rules = self.read_rules(&[]).await?;
            let serial = rules.serial + 1;
            let directive = Directive::Control { serial, control };
            Ok((!holds(&rules, control)).then_some(directive))
        };
        self.order("control", ORDER_TIMEOUT, needed).await?;
        let rules = self.rules(&[]).await?;
        self.key_record(|record| {
            let is_new = record.controls.last().is_none_or(|it| it.0 < rules.serial);
            let recorded = (is_new && holds(&rules, control)).then_some((rules.serial, control));
            record.controls.extend(recorded);
        })?;
        Ok(rules.height)
    }

    /// Returns once each of `accounts` is open or may open.
    pub async fn permit(&self, accounts: &[AccountId]) -> Result<()> {
        self.check_upgraded(&[]).await?;
        for some in accounts.chunks(PERMITS_AT_ONCE) {
            let needed = async || {
                let lacking: Vec<_> =
                    accounts_in(&self.read_rules(some).await?.without_permit).collect();
                Ok((!lacking.is_empty()).then_some(Directive::Permit(lacking)))
            };
            self.order("permit", ORDER_TIMEOUT, needed).await?;
        }
        Ok(())
    }
}
