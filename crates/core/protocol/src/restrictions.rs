//! The part of a lost amendment that the replicas may put back with no key: what it forbids.

use crate::{
    AccountId, Amendment, Change, Control, Controls, Drafted, Genesis, Register, Rulebook,
};

/// What a change sets, if a later change can set it otherwise.
#[derive(PartialEq, Eq)]
enum Subject<'a> {
    Account(AccountId),
    Ceiling,
    Permits,
    TicketKey,
    Rulebook,
    Node(&'a str),
}

impl Change {
    /// Whether it forbids something, and allows nothing that the controls `in_force` forbid.
    pub fn restricts(&self, in_force: &Controls) -> bool {
        match self {
            Self::Revoke(_) | Self::Dismiss(_) => true,
            Self::Control(Control::Ceiling(Some(new))) => {
                in_force.ceiling.is_none_or(|it| *new <= it)
            }
            Self::Control(control) => control.restricts(),
            _ => false,
        }
    }

    /// A numbered control may have been lost along with the amendment that tells of it.
    #[must_use]
    pub fn as_order(&self) -> Self {
        match self {
            Self::EarlierControl(control) => Self::Control(*control),
            other => other.clone(),
        }
    }

    pub fn sets_the_same_as(&self, other: &Self) -> bool {
        self.subject().is_some() && self.subject() == other.subject()
    }

    fn subject(&self) -> Option<Subject<'_>> {
        match self {
            Self::Control(Control::Freeze(it) | Control::Unfreeze(it)) => {
                Some(Subject::Account(*it))
            }
            Self::Control(Control::Ceiling(_)) => Some(Subject::Ceiling),
            Self::Control(Control::RequirePermits(_)) => Some(Subject::Permits),
            Self::TicketKey(_) => Some(Subject::TicketKey),
            Self::Node(node) => Some(Subject::Node(&node.name)),
            // Every opening has the first, and chooses nothing by it.
            Self::Rulebook(it) => (it.serial > Rulebook::FIRST.serial).then_some(Subject::Rulebook),
            Self::LeastRelease(_)
            | Self::LeastLeaps(_)
            | Self::RequireRegistration
            | Self::Register(_)
            | Self::Revoke(_)
            | Self::Dismiss(_)
            | Self::Charter(_)
            | Self::EarlierControl(_) => None,
        }
    }
}

impl Amendment {
    /// Whether this is later than a `change` that was `drafted` then, and sets the same thing.
    pub fn overrules(&self, change: &Change, drafted: Drafted) -> bool {
        self.drafted > drafted
            && (self.changes.iter()).any(|it| it.as_order().sets_the_same_as(change))
    }
}

impl Register {
    /// Obeys a [`Directive::Reinstate`](crate::Directive::Reinstate), and returns what took effect.
    pub fn reinstate(&mut self, genesis: &Genesis, lost: &Amendment, height: u64) -> Vec<Change> {
        let restrictions = self.restrictions_of(lost);
        for change in &restrictions {
            self.change(genesis, change, height);
        }
        restrictions
    }

    /// What a `lost` amendment forbids that is allowed now, and that no later one has allowed.
    pub fn restrictions_of(&self, lost: &Amendment) -> Vec<Change> {
        let is_taken = self.history().iter().any(|it| it.drafted == lost.drafted);
        let is_revoked = lost.officer.is_some_and(|it| self.is_revoked(&it.key));
        if !self.is_open() || is_taken || is_revoked || !lost.is_within_powers() {
            return Vec::new();
        }
        let is_lacking = |change: &Change| {
            // Later releases close holes, this one's own among them. No block of release 0.5.0 names one.
            (change.restricts(self.controls()) || matches!(change, Change::LeastRelease(6..)))
                && !self.lists(change)
                && !(self.history().iter()).any(|it| it.overrules(change, lost.drafted))
        };
        lost.changes
            .iter()
            .map(Change::as_order)
            .filter(is_lacking)
            .collect()
    }

    /// Whether the ledger judges transactions by its controls. Release 0.5.0 took no notice of any while
    /// all were reinstated ones, and its blocks must replay with the same verdicts.
    pub fn applies_controls(&self) -> bool {
        self.controls().serial != 0 || self.is_past_release_5()
    }

    /// Whether it has that restriction.
    pub fn lists(&self, restriction: &Change) -> bool {
        let controls = self.controls();
        match restriction {
            Change::LeastRelease(release) => self.least_release() >= *release,
            Change::Revoke(key) => self.is_revoked(key),
            Change::Dismiss(name) => self.is_dismissed(name),
            Change::Control(Control::Freeze(account)) => controls.frozen.contains(account),
            Change::Control(Control::Ceiling(supply)) => controls.ceiling == *supply,
            Change::Control(Control::RequirePermits(_)) => controls.requires_permits,
            _ => false,
        }
    }
}
