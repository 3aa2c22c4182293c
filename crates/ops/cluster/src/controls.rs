//! Freezing accounts, capping the supply and giving permits.

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tally_api::pb::Rules;
use tally_node::Role;
use tally_protocol::{AccountId, AmendmentError, Change, Control, Controls, Directive};
use tally_timing::unix_ms;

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
        match self.has_register()? {
            true => {
                self.amend_register_at_once("control", |_| Ok(vec![Change::Control(control)]))
                    .await
            }
            false => self.order_numbered(control).await,
        }
    }

    /// The form that replicas of release 0.4.0 read. Only this folder remembers it for a resume.
    async fn order_numbered(&self, control: Control) -> Result<u64> {
        let (signed, height) = (Mutex::new(None), Mutex::new(0));
        let needed = async || {
            let rules = self.read_rules(&[]).await?;
            let mut signed = signed.lock();
            let serial = match *signed {
                Some(serial) if rules.serial < serial => serial,
                Some(serial) if holds(&rules, control) => {
                    self.key_record(|record| record.controls.push((serial, control)))?;
                    *height.lock() = rules.height;
                    return Ok(None);
                }
                // The ledger ignores a control that a higher serial has overtaken.
                _ => Controls::serial_at(unix_ms()).max(rules.serial.saturating_add(1)),
            };
            *signed = Some(serial);
            Ok(Some(Directive::Control { serial, control }))
        };
        self.order("control", ORDER_TIMEOUT, needed).await?;
        Ok(height.into_inner())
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
