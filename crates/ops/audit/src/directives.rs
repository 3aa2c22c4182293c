//! What the authority has ordered, followed from the blocks alone.

use std::sync::Arc;

use foldhash::HashSet;
use tally_protocol::{
    AccountId, Change, Charter, Directive, Genesis, Intent, Register, SignedDirective, Supply,
};

pub(crate) struct Directives {
    pub charter: Arc<Charter>,
    pub register: Register,
    permits: HashSet<AccountId>,
}

impl Directives {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            charter: genesis.first_charter().into(),
            register: Register::default(),
            permits: HashSet::default(),
        }
    }

    /// Returns its controls, permits, revocations and charter in words: none if it was refused.
    pub fn obey(
        &mut self,
        genesis: &Genesis,
        signed: &SignedDirective,
        height: u64,
    ) -> Vec<String> {
        let register = &mut self.register;
        let (revision, serial) = (register.revision(), register.controls().serial);
        let revoked = register.revoked().clone();
        register.obey(genesis, signed, height);
        let mut orders = Vec::new();
        let is_control = |it: &&Change| matches!(it, Change::Control(_));
        match &signed.directive {
            Directive::Amend(amendment) if register.revision() != revision => {
                orders.extend(
                    amendment
                        .changes
                        .iter()
                        .filter(is_control)
                        .map(Change::to_string),
                );
            }
            Directive::Reinstate(lost) => {
                let taken = register.reinstate(genesis, lost, height);
                orders.extend(taken.iter().filter(is_control).map(Change::to_string));
            }
            Directive::Control { control, .. } if register.controls().serial != serial => {
                orders.push(control.to_string());
            }
            Directive::OfficersPermit(by, _) if register.check_officer(by).is_err() => {}
            Directive::Permit(accounts) | Directive::OfficersPermit(_, accounts) => {
                let new = accounts.iter().filter(|it| self.permits.insert(**it));
                orders.extend((new.count() > 0).then(|| signed.directive.to_string()));
            }
            _ => {}
        }
        let newly_revoked = register.revoked().difference(&revoked);
        orders.extend(newly_revoked.map(|key| Change::Revoke(*key).to_string()));
        if let Some(next) = register
            .charter()
            .filter(|it| it.serial > self.charter.serial)
        {
            let changes = next.changes_from(&self.charter).join(", ");
            let changes = if changes.is_empty() {
                "no change"
            } else {
                &changes
            };
            orders.push(format!("charter {}: {changes}", next.serial));
            self.charter = next.charter.clone();
        }
        orders
    }

    pub fn issuer(&self, genesis: &Genesis) -> AccountId {
        AccountId::derive(&genesis.network(), &self.charter.issuer)
    }

    /// The control that forbids `intent`, which leaves `supply` and `opens` its account or not.
    pub fn forbids(&self, intent: &Intent, supply: Option<u64>, opens: bool) -> Option<&str> {
        let is_mint = matches!(intent.supply(), Supply::Mint(_));
        let controls = self.register.controls();
        if self.register.freezes(intent) {
            Some("is of a frozen account")
        } else if is_mint && controls.ceiling.is_some() && supply > controls.ceiling {
            Some("mints above the ceiling")
        } else if opens && controls.requires_permits && !self.permits.contains(&intent.account()) {
            Some("opens an account that has no permit")
        } else {
            None
        }
    }
}
