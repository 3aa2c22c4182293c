//! Putting back the amendments of lost blocks.

use std::collections::BTreeSet;

use tally_protocol::{
    Amendment, Change, Charter, Control, Drafted, Genesis, Register, SignedAmendment,
    SignedCharter, SigningKey,
};

use crate::Undone;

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
        let charters = self.settled.iter().flat_map(|it| charters_of(it));
        charters.max_by_key(|it| it.serial)
    }

    /// All that the charters which `register` lacks had ended, and that its own allows.
    pub fn undone(&self, genesis: &Genesis, register: &Register) -> Vec<Undone> {
        let in_force = charter_in(genesis, register);
        let lost = self.lost_charters(genesis, register).into_iter();
        lost.flat_map(|(lost, before)| Undone::of(&lost, &before, &in_force))
            .collect()
    }

    /// Has `next` end as much of that again as it [can](Undone::redo).
    pub fn redo(&self, genesis: &Genesis, register: &Register, next: &mut Charter) {
        for (lost, before) in self.lost_charters(genesis, register) {
            (Undone::of(&lost, &before, next).iter()).for_each(|it| it.redo(next));
        }
    }

    /// In order, each with the one that it was made from.
    fn lost_charters(
        &self,
        genesis: &Genesis,
        register: &Register,
    ) -> Vec<(SignedCharter, Charter)> {
        let mut all = Vec::from_iter(self.settled.iter().chain(register.history()));
        all.sort_by_key(|it| it.drafted);
        let all = Vec::from_iter(all.into_iter().flat_map(|it| charters_of(it)));
        // The history also holds those that came too late for their serials, and had no effect.
        let mut newest = None;
        let taken = register.history().iter().flat_map(|it| charters_of(it));
        let taken = Vec::from_iter(taken.filter(|it| {
            let is_newer = newest < Some(it.serial);
            newest = newest.max(Some(it.serial));
            is_newer
        }));
        let lost = all.iter().enumerate().filter(|(_, it)| !taken.contains(it));
        let with_its_base = |(place, lost): (usize, &&SignedCharter)| {
            // The one in force may have come in no amendment.
            let earlier = register
                .charter()
                .into_iter()
                .chain(all[..place].iter().copied());
            let before = earlier
                .filter(|it| it.serial < lost.serial)
                .max_by_key(|it| it.serial);
            (
                (*lost).clone(),
                before.map_or_else(|| genesis.first_charter(), |it| Charter::clone(it)),
            )
        };
        lost.map(with_its_base).collect()
    }

    /// The amendments that give `register` all that it lacks, in order.
    ///
    /// Replicas may serve between two of them, so none lifts a control that a later one sets again.
    /// If that changes one, or the register has gone another way since, each is signed again to follow
    /// it, without the changes that the register has overruled.
    /// One whose charter is [undone](Self::undone) must still count as lost, so its stamp stays unused,
    /// and its other changes get the one beside it.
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
        let (in_force, mut undone) = (
            charter_in(genesis, register),
            self.lost_charters(genesis, register),
        );
        undone.retain(|(lost, before)| !Undone::of(lost, before, &in_force).is_empty());
        let is_blocked = |it: &Change| matches!(it, Change::Charter(it) if undone.iter().any(|(lost, _)| lost == it));
        let unblocked = |lost: &Amendment| {
            let mut rest = lost.clone();
            rest.changes.retain(|it| !is_blocked(it));
            if rest == *lost {
                return Some(rest);
            }
            rest.drafted.random ^= 1;
            Some(rest).filter(|it| !it.changes.is_empty() && stamps.insert(it.drafted))
        };
        let lost = Vec::from_iter(lost.into_iter().filter_map(unblocked));
        let mut register = register.clone();
        let follow = |one: &Amendment| {
            let changes = one.changes.iter().map(Change::as_order);
            let fitted = Amendment {
                expects: register.revision(),
                changes: (changes.filter(|it| stands(it, one.drafted, &lost, &register))).collect(),
                ..*one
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
        lost.iter().map(follow).collect()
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

/// Those of a folder's `numbered` controls, oldest first, that lift a restriction, unless a later one
/// or any amendment has set the same thing.
pub fn last_lifts(register: &Register, numbered: &[Control]) -> Vec<Control> {
    let amended = register.history().iter().flat_map(|it| &it.changes);
    let amended = Vec::from_iter(amended.map(Change::as_order));
    let is_last = |(place, lift): &(usize, Control)| {
        let later = numbered[place + 1..].iter().copied().map(Change::Control);
        let is_rival = |it: Change| it.sets_the_same_as(&Change::Control(*lift));
        !lift.restricts() && !later.chain(amended.iter().cloned()).any(is_rival)
    };
    let all = numbered.iter().copied().enumerate();
    all.filter(is_last).map(|it| it.1).collect()
}

fn charters_of(amendment: &Amendment) -> impl Iterator<Item = &SignedCharter> {
    amendment.changes.iter().filter_map(|change| match change {
        Change::Charter(charter) => Some(charter),
        _ => None,
    })
}

fn charter_in(genesis: &Genesis, register: &Register) -> Charter {
    (register.charter()).map_or_else(|| genesis.first_charter(), |it| Charter::clone(it))
}

/// A charter names heights of the lost chain, so a resume first fits it to the new one, and orders
/// it by itself.
fn stands(change: &Change, drafted: Drafted, lost: &[Amendment], register: &Register) -> bool {
    if let Change::Charter(charter) = change {
        return register
            .charter()
            .is_some_and(|it| it.serial >= charter.serial);
    }
    let overrules = |it: &Amendment| it.overrules(change, drafted);
    let lifts = matches!(change, Change::Control(_)) && !change.restricts(register.controls());
    !(register.history().iter().any(|it| overrules(it)) || lifts && lost.iter().any(overrules))
}
