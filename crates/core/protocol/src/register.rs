//! The one record of who may do what: a network's nodes, keys, controls and least release.
//!
//! It is part of the ledger's state, outside the header's roots. It changes by [`Amendment`]s, each
//! of which names the revision that it was drafted from, so no two commands undo each other.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::HashSet;

use crate::{
    Amendment, Change, Controls, Credential, Directive, Genesis, Grant, PublicKey, RegisteredKey,
    RegisteredNode, Revision, Rulebook, RulebookId, SignedAmendment, SignedCharter,
    SignedDirective,
};

#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Register {
    /// Every amendment that has taken effect, in order.
    history: Vec<SignedAmendment>,
    least_release: u16,
    rulebook: Option<Rulebook>,
    former_rulebooks: Vec<(RulebookId, u64)>,
    least_leaps: u32,
    requires_registration: bool,
    /// In the order of their registration, revoked ones included.
    keys: Vec<RegisteredKey>,
    registered: HashSet<PublicKey>,
    revoked: BTreeSet<PublicKey>,
    /// Dismissed ones included, so that no name is given twice.
    nodes: BTreeMap<String, RegisteredNode>,
    dismissed: BTreeSet<String>,
    controls: Controls,
    charter: Option<SignedCharter>,
    ticket_key: Option<PublicKey>,
}

/// What gateways and dispatchers need of the register, beside the revoked keys.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Requirements {
    /// The number of the register's revision. A follower keeps the highest that it has been sent.
    pub revision: u64,
    pub least_release: u16,
    pub rulebook: Option<Rulebook>,
    /// Each earlier one, with the height of the block that replaced it. It still holds for a proof whose
    /// reference is below that, so a new rulebook spoils none that is under way.
    pub former_rulebooks: Vec<(RulebookId, u64)>,
    /// `None` while any certified key counts.
    pub registered: Option<HashSet<PublicKey>>,
    pub mirrors: Vec<RegisteredNode>,
}

impl Requirements {
    pub fn of(register: &Register) -> Self {
        Self {
            revision: register.history.len() as u64,
            least_release: register.least_release,
            rulebook: register.rulebook().cloned(),
            former_rulebooks: register.former_rulebooks.clone(),
            registered: (register.requires_registration).then(|| register.registered.clone()),
            mirrors: register.mirrors().cloned().collect(),
        }
    }

    pub fn lacks(&self, key: &PublicKey) -> bool {
        (self.registered.as_ref()).is_some_and(|keys| !keys.contains(key))
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum AmendmentError {
    #[error("the register has changed since the amendment was drafted")]
    Outdated,
    #[error("this officer's key is revoked, or is not registered")]
    NotAnOfficer,
    #[error("an officer can only permit and freeze: use the operator's folder")]
    BeyondAnOfficer,
}

impl Register {
    /// What the directives of releases before 0.5.0 have come to.
    pub fn unopened(
        revoked: BTreeSet<PublicKey>,
        charter: Option<SignedCharter>,
        controls: Controls,
    ) -> Self {
        Self {
            revoked,
            charter,
            controls,
            ..Self::default()
        }
    }

    /// Takes a directive that is ordered into block `height`. The caller has checked its signature.
    pub fn obey(&mut self, genesis: &Genesis, signed: &SignedDirective, height: u64) {
        if let Some(amendment) = signed.to_amendment() {
            // Its author sees the refusal in the history, and drafts another.
            _ = self.amend(genesis, &amendment, height);
        } else if let Some(charter) = signed.to_charter() {
            self.change(genesis, &Change::Charter(charter), height);
        } else if let Directive::Revoke(key) = signed.directive {
            self.revoked.insert(key);
        } else if let Directive::Control { serial, control } = signed.directive {
            self.controls.obey(serial, control);
        }
    }

    /// The compare-and-set. A refusal changes nothing.
    pub fn amend(
        &mut self,
        genesis: &Genesis,
        amendment: &SignedAmendment,
        height: u64,
    ) -> Result<(), AmendmentError> {
        self.check(amendment)?;
        for change in &amendment.changes {
            if let Change::Control(_) = change {
                self.controls.overrule_until(amendment.drafted.time_ms);
            }
            self.change(genesis, change, height);
        }
        self.history.push(amendment.clone());
        debug_assert_eq!(self.revision().number, self.history.len() as u64);
        debug_assert_eq!(self.keys.len(), self.registered.len());
        Ok(())
    }

    /// Whether it would take effect now. It checks no signature.
    pub fn check(&self, amendment: &Amendment) -> Result<(), AmendmentError> {
        if amendment.expects != self.revision() {
            return Err(AmendmentError::Outdated);
        }
        let Some(officer) = &amendment.officer else {
            return Ok(());
        };
        self.check_officer(officer)?;
        match amendment.is_within_powers() {
            true => Ok(()),
            false => Err(AmendmentError::BeyondAnOfficer),
        }
    }

    pub fn check_officer(&self, officer: &Credential) -> Result<(), AmendmentError> {
        match self.is_registered(&officer.key) && !self.is_revoked(&officer.key) {
            true => Ok(()),
            false => Err(AmendmentError::NotAnOfficer),
        }
    }

    /// Makes one change with no amendment, as a draft does to see what it would come to. Repeating a
    /// change does nothing.
    pub fn change(&mut self, genesis: &Genesis, change: &Change, height: u64) {
        match change {
            Change::LeastRelease(release) => self.least_release = self.least_release.max(*release),
            Change::Rulebook(next) if next.may_follow(self.rulebook()) => {
                let former = self.rulebook.replace(next.clone());
                self.former_rulebooks
                    .extend(former.map(|it| (it.id(), height)));
            }
            Change::LeastLeaps(leaps) if self.rulebook.is_some() => {
                self.least_leaps = self.least_leaps.max(*leaps);
            }
            Change::EarlierControl(it) if self.controls.serial == 0 => self.controls.set(*it),
            Change::Rulebook(_) | Change::LeastLeaps(_) | Change::EarlierControl(_) => {}
            Change::RequireRegistration => self.requires_registration = true,
            Change::Register(new) => self.register(new),
            Change::Revoke(key) => _ = self.revoked.insert(*key),
            Change::Dismiss(name) => {
                let keys = self.keys.iter().filter(|it| it.name == *name);
                self.revoked.extend(keys.map(|it| it.key));
                self.dismissed.insert(name.clone());
            }
            Change::Node(node) => _ = self.nodes.insert(node.name.clone(), node.clone()),
            Change::Control(control) => self.controls.set(*control),
            Change::Charter(next) => {
                let follows = match &self.charter {
                    Some(earlier) => next.check_follows(earlier),
                    None => next.check_follows(&genesis.first_charter()),
                };
                if follows.is_ok() && next.to_directive().is_issued_by(genesis) {
                    self.charter = Some(next.clone());
                }
            }
            Change::TicketKey(key) => self.ticket_key = Some(*key),
        }
    }

    /// A copy of the operator's folder that is imported late may bring one more key of a dismissed
    /// node. A device that shares only its name with a dismissed one is another account's.
    fn register(&mut self, new: &RegisteredKey) {
        if !self.registered.insert(new.key) {
            return;
        }
        let is_same_holder = || match new.grant {
            Grant::Device(_) => self.keys_of(&new.name).any(|it| it.grant == new.grant),
            _ => true,
        };
        if self.is_dismissed(&new.name) && is_same_holder() {
            self.revoked.insert(new.key);
        }
        self.keys.push(new.clone());
    }

    pub fn history(&self) -> &[SignedAmendment] {
        &self.history
    }

    /// `None` if the register has never been at `revision`.
    pub fn history_after(&self, revision: Revision) -> Option<&[SignedAmendment]> {
        let (before, after) = self
            .history
            .split_at_checked(revision.number.try_into().ok()?)?;
        (before.last().map_or(Revision::EMPTY, |it| it.revision()) == revision).then_some(after)
    }

    pub fn revision(&self) -> Revision {
        (self.history.last()).map_or(Revision::EMPTY, |it| it.revision())
    }

    /// Until its first amendment, servers of release 0.4.0 can follow the chain.
    pub fn is_open(&self) -> bool {
        !self.history.is_empty()
    }

    pub fn least_release(&self) -> u16 {
        self.least_release
    }

    /// Whether servers of 0.5.0 are shut out, so that a result may differ from theirs.
    pub fn is_past_release_5(&self) -> bool {
        self.least_release > 5
    }

    /// Whether servers of 0.6.0, which cannot read [`Orders`](crate::Orders), are shut out.
    pub fn allows_reservations(&self) -> bool {
        self.least_release > 6
    }

    /// The height of the block that last replaced a rulebook, or 0.
    pub fn rulebook_since(&self) -> u64 {
        self.former_rulebooks.last().map_or(0, |(_, since)| *since)
    }

    pub fn rulebook(&self) -> Option<&Rulebook> {
        self.rulebook.as_ref()
    }

    pub fn least_leaps(&self) -> u32 {
        self.least_leaps
    }

    pub fn requires_registration(&self) -> bool {
        self.requires_registration
    }

    /// Whether the ledger takes what this certified key has proved or folded.
    pub fn admits(&self, key: &PublicKey) -> bool {
        !self.is_revoked(key) && (!self.requires_registration || self.is_registered(key))
    }

    pub fn is_registered(&self, key: &PublicKey) -> bool {
        self.registered.contains(key)
    }

    pub fn is_revoked(&self, key: &PublicKey) -> bool {
        self.revoked.contains(key)
    }

    pub fn revoked(&self) -> &BTreeSet<PublicKey> {
        &self.revoked
    }

    pub fn keys(&self) -> &[RegisteredKey] {
        &self.keys
    }

    pub fn keys_of(&self, name: &str) -> impl DoubleEndedIterator<Item = &RegisteredKey> {
        self.keys.iter().filter(move |it| it.name == name)
    }

    pub fn is_replaced(&self, key: &PublicKey) -> bool {
        self.keys.iter().any(|it| it.replaces == Some(*key))
    }

    pub fn nodes(&self) -> &BTreeMap<String, RegisteredNode> {
        &self.nodes
    }

    pub fn mirrors(&self) -> impl Iterator<Item = &RegisteredNode> {
        let is_valid = |it: &&RegisteredKey| it.grant == Grant::Mirror && !self.is_revoked(&it.key);
        (self.keys.iter().filter(is_valid)).filter_map(|it| self.nodes.get(&it.name))
    }

    /// The numbers of those that have a key which is not revoked.
    pub fn gateways(&self) -> BTreeSet<u32> {
        let is_valid =
            |it: &&RegisteredKey| it.grant == Grant::Gateway && !self.is_revoked(&it.key);
        let number = |it: &RegisteredKey| it.name.strip_prefix("gateway-")?.parse().ok();
        self.keys
            .iter()
            .filter(is_valid)
            .filter_map(number)
            .collect()
    }

    pub fn is_dismissed(&self, name: &str) -> bool {
        self.dismissed.contains(name)
    }

    pub fn controls(&self) -> &Controls {
        &self.controls
    }

    /// The charter in force, unless that is charter 0.
    pub fn charter(&self) -> Option<&SignedCharter> {
        self.charter.as_ref()
    }

    pub fn ticket_key(&self) -> Option<PublicKey> {
        self.ticket_key
    }
}
