//! What the authority has ordered, kept apart from the ledger's own record of it.

use std::sync::Arc;

use foldhash::HashSet;
use tally_protocol::{AccountId, Charter, Control, Directive, Genesis, Intent, PublicKey, Supply};

pub(crate) struct Directives {
    pub charter: Arc<Charter>,
    pub revoked: HashSet<PublicKey>,
    serial: u64,
    frozen: HashSet<AccountId>,
    ceiling: Option<u64>,
    requires_permits: bool,
    permits: HashSet<AccountId>,
}

impl Directives {
    pub fn new(genesis: &Genesis) -> Self {
        Self {
            charter: genesis.first_charter().into(),
            revoked: HashSet::default(),
            serial: 0,
            frozen: HashSet::default(),
            ceiling: None,
            requires_permits: false,
            permits: HashSet::default(),
        }
    }

    /// Returns what to show of it: nothing for a repeat, which changes nothing.
    pub fn obey(&mut self, directive: &Directive) -> Option<String> {
        let is_news = match directive {
            Directive::Revoke(key) => self.revoked.insert(*key),
            Directive::Charter(next) if next.check_follows(&self.charter).is_ok() => {
                let changes = next.changes_from(&self.charter).join(", ");
                self.charter = next.clone();
                let changes = if changes.is_empty() {
                    "no change"
                } else {
                    &changes
                };
                return Some(format!("charter {}: {changes}", next.serial));
            }
            Directive::Control { serial, control } if *serial > self.serial => {
                self.serial = *serial;
                match *control {
                    Control::Freeze(account) => _ = self.frozen.insert(account),
                    Control::Unfreeze(account) => _ = self.frozen.remove(&account),
                    Control::Ceiling(supply) => self.ceiling = supply,
                    Control::RequirePermits(is_on) => self.requires_permits = is_on,
                }
                true
            }
            Directive::Permit(accounts) => {
                let new = accounts.iter().filter(|it| self.permits.insert(**it));
                new.count() > 0
            }
            _ => false,
        };
        is_news.then(|| directive.to_string())
    }

    pub fn issuer(&self, genesis: &Genesis) -> AccountId {
        AccountId::derive(&genesis.network(), &self.charter.issuer)
    }

    /// The control that forbids `intent`, which leaves `supply` and `opens` its account or not.
    pub fn forbids(&self, intent: &Intent, supply: Option<u64>, opens: bool) -> Option<&str> {
        let is_mint = matches!(intent.supply(), Supply::Mint(_));
        if self.frozen.contains(&intent.account()) {
            Some("is of a frozen account")
        } else if is_mint && self.ceiling.is_some() && supply > self.ceiling {
            Some("mints above the ceiling")
        } else if opens && self.requires_permits && !self.permits.contains(&intent.account()) {
            Some("opens an account that has no permit")
        } else {
            None
        }
    }
}
