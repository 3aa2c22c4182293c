//! Putting back the amendments of lost blocks.

use std::collections::BTreeSet;

use tally_protocol::{
    Amendment, Change, Control, Genesis, Register, SignedAmendment, SignedCharter, SigningKey,
};

/// The amendments that are known outside the ledger. Their signatures have been checked.
#[derive(Clone, Debug, Default)]
pub struct Remembered {
    /// A ledger has taken these. They may be of several histories, and may repeat.
    pub settled: Vec<SignedAmendment>,
    /// These were on their way to one.
    pub proposed: Vec<SignedAmendment>,
}

fn revokes_or_freezes(change: &Change) -> bool {
    matches!(
        change,
        Change::Revoke(_) | Change::Dismiss(_) | Change::Control(Control::Freeze(_))
    )
}

impl Remembered {
    /// What a folder keeps once it has seen `register`: that history, and then all that it lacks.
    pub fn after_seeing(register: &Register, kept: &[SignedAmendment]) -> Vec<SignedAmendment> {
        [register.history(), &Self::lacking(register, kept)].concat()
    }

    /// Those of `amendments` that `register` has taken in no form.
    pub fn lacking(register: &Register, amendments: &[SignedAmendment]) -> Vec<SignedAmendment> {
        let stamps = BTreeSet::from_iter(register.history().iter().map(|it| it.drafted));
        amendments
            .iter()
            .filter(|it| !stamps.contains(&it.drafted))
            .cloned()
            .collect()
    }

    pub fn newest_charter(&self) -> Option<&SignedCharter> {
        let changes = self.settled.iter().flat_map(|it| &it.changes);
        let charters = changes.filter_map(|change| match change {
            Change::Charter(charter) => Some(charter),
            _ => None,
        });
        charters.max_by_key(|it| it.serial)
    }

    /// The amendments that give `register` all that it lacks, in order.
    ///
    /// After a plain loss those are the lost ones themselves. If the register has gone another way
    /// since, each is signed again to follow it, without the changes that a later one has overruled.
    pub fn replay(
        &self,
        genesis: &Genesis,
        authority: &SigningKey,
        register: &Register,
    ) -> Vec<SignedAmendment> {
        let mut stamps = BTreeSet::from_iter(register.history().iter().map(|it| it.drafted));
        let undecided = self.undecided(register);
        let all = self
            .settled
            .iter()
            .map(|it| &*it.amendment)
            .chain(&undecided);
        let mut lost = Vec::from_iter(all.filter(|it| stamps.insert(it.drafted)));
        lost.sort_by_key(|it| it.drafted);
        let mut register = register.clone();
        let follow = |lost: &Amendment| {
            let changes = lost.changes.iter().map(Change::as_order);
            let fitted = Amendment {
                expects: register.revision(),
                changes: changes.filter(|it| stands(it, lost, &register)).collect(),
                ..*lost
            };
            let same = self.settled.iter().find(|it| *it.amendment == fitted);
            let same = same.filter(|it| register.check(it).is_ok()).cloned();
            let signed = same.unwrap_or_else(|| {
                let again = Amendment {
                    is_replay: true,
                    officer: None,
                    ..fitted
                };
                again.sign(&genesis.network(), authority)
            });
            (register.amend(genesis, &signed, 0)).expect("it expects this revision");
            signed
        };
        lost.into_iter().map(follow).collect()
    }

    /// The revocations and freezes among the proposals that may have been taken just before the loss.
    /// A proposal is decided once it or a rival, drafted from the same revision on the same chain,
    /// is settled.
    fn undecided(&self, register: &Register) -> Vec<Amendment> {
        let race = |it: &SignedAmendment| (it.drafted.chain, it.expects.hash);
        let settled = self.settled.iter().chain(register.history());
        let decided = BTreeSet::from_iter(settled.filter(|it| !it.is_replay).map(race));
        let open = (self.proposed.iter()).filter(|it| it.is_replay || !decided.contains(&race(it)));
        let restrictions = open.map(|it| Amendment {
            changes: it
                .changes
                .iter()
                .filter(|it| revokes_or_freezes(it))
                .cloned()
                .collect(),
            ..Amendment::clone(it)
        });
        restrictions.filter(|it| !it.changes.is_empty()).collect()
    }
}

/// A charter names heights of the lost chain, so a resume first fits it to the new one, and orders
/// it by itself.
fn stands(change: &Change, lost: &Amendment, register: &Register) -> bool {
    if let Change::Charter(charter) = change {
        return register
            .charter()
            .is_some_and(|it| it.serial >= charter.serial);
    }
    !(register.history().iter()).any(|it| it.overrules(change, lost.drafted))
}
