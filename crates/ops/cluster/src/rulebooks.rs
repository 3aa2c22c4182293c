//! Ordering the next rulebook.

use anyhow::{Context, Result, ensure};
use tally_node::Role;
use tally_protocol::{AmendmentError, Change, Rule, Rulebook};

use crate::Operator;

impl Operator {
    /// Orders what `change` makes of the rules in force, and returns a height at which that holds.
    pub async fn amend_rulebook(&self, change: impl Fn(&mut Vec<Rule>)) -> Result<u64> {
        let is_officer = self.folder().config.role == Role::Officer;
        ensure!(!is_officer, AmendmentError::BeyondAnOfficer);
        self.wait_for_ledger("rulebook").await?;
        let unopened = "the network has no rulebook yet: finish `tally upgrade` first";
        ensure!(self.has_register()?, unopened);
        self.amend_register("rulebook", |register| {
            let in_force = register.rulebook().context(unopened)?;
            let mut next = Rulebook {
                serial: in_force.serial + 1,
                rules: in_force.rules.clone(),
            };
            change(next.rules.to_mut());
            Ok(vec![Change::Rulebook(next)])
        })
        .await
    }
}
