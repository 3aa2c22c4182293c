//! What people exchange and order to run an account that has a policy.

mod kit;
mod proposal;
mod recovery;
mod shutouts;
mod succession;
mod text;

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_kernel::{Policy, PolicyError, Power, Role, SignerKey};
use tally_protocol::TierCertificate;

pub(crate) use self::{kit::split_annex, succession::UNCHANGED};
pub use self::{
    kit::{KeyBox, Kit},
    proposal::{Approvals, PROPOSAL_LIFE_MS, Proposed},
    recovery::RecoveryRequest,
    shutouts::Shutouts,
    succession::Succession,
};

/// An order that moves no money.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Governance {
    /// A plain account becomes ruled by it, for good.
    SetPolicy(Arc<PolicyTerms>),
    /// Ends any pending recovery.
    Veto,
    /// Makes this device's key the heir. It needs the guardians' approval.
    StartRecovery,
    /// Puts the account in a tier of its own. A plain account becomes ruled by it.
    AddTier(Certificate),
    /// Moves a ruled account to version 2, which devices of 0.5.0 cannot read.
    Upgrade,
}

impl Governance {
    /// The policy that it sets in the place of `present`, if any.
    pub(crate) fn policy_after(&self, present: &Policy) -> Option<Policy> {
        match self {
            Self::SetPolicy(terms) => Some(terms.in_place_of(present)),
            Self::AddTier(Certificate(certificate)) => Some(Policy {
                certificate: Some(certificate.clone()),
                ..present.clone()
            }),
            Self::Upgrade => Some(present.clone()),
            Self::Veto | Self::StartRecovery => None,
        }
    }
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate(pub Arc<TierCertificate>);

const CERTIFICATE: text::Form = text::Form {
    name: "tier's certificate",
    prefix: "tallytier1",
};
text::as_text!(Certificate, CERTIFICATE);

/// What an owner chooses of a [`Policy`]. The wallet supplies the rest.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct PolicyTerms {
    pub roles: Vec<Role>,
    pub recovery_delay_ms: u64,
}

impl PolicyTerms {
    pub fn of(policy: &Policy) -> Self {
        Self {
            roles: policy.roles.clone(),
            recovery_delay_ms: policy.recovery_delay_ms,
        }
    }

    pub fn check(&self) -> Result<(), PolicyError> {
        Policy::check_roles(&self.roles, self.recovery_delay_ms)
    }

    pub fn in_place_of(&self, present: &Policy) -> Policy {
        Policy {
            recovery_delay_ms: self.recovery_delay_ms,
            roles: self.roles.clone(),
            ..present.clone()
        }
    }

    /// After a recovery only the heir and the guardians are left, since the lost device may have held
    /// any other key.
    pub(crate) fn inherited_by(mut self, heir: SignerKey) -> Self {
        let governor = self.roles.iter().find(|it| it.power == Power::Govern);
        let heir = Role::of(
            &governor.expect("a policy has one").name,
            Power::Govern,
            heir,
        );
        self.roles.retain(|it| it.power == Power::Recover);
        self.roles.insert(0, heir);
        self
    }

    pub(crate) fn replacing(mut self, old: &[SignerKey], new: SignerKey) -> Self {
        for role in &mut self.roles {
            if let Some(place) = role.keys.iter().position(|it| old.contains(it)) {
                role.keys.retain(|it| !old.contains(it));
                role.keys.insert(place, new);
            }
        }
        self
    }
}

/// Why a kit, a proposal or a request for a recovery cannot be used.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum DocumentError {
    #[error("not a {name}: it must start with {prefix:?}")]
    OtherKind {
        name: &'static str,
        prefix: &'static str,
    },
    #[error("the {0} is damaged or cut short")]
    Damaged(&'static str),
    #[error("the {0} belongs to another account or network")]
    Foreign(&'static str),
    #[error("the account's policy does not name this phrase's key")]
    NoMember,
    #[error(
        "the account's policy no longer names this phrase's key: if the phrase made the account, and its first key still has a role, join as the maker"
    )]
    FormerMember,
    #[error("this phrase's key is not among the account's guardians")]
    NoGuardian,
    #[error("the request was made with another phrase")]
    OtherHeir,
    #[error(
        "a rotation has replaced this phrase's key, and a stolen device may hold it: make the heir's phrase with `member new`"
    )]
    ReplacedHeir,
    #[error("the heir's wallet file is from before the account's keys were rotated: use a new one")]
    OutdatedFile,
    #[error("no guardian has approved a request that was made from this kit")]
    Unapproved,
    #[error("these are approvals of different requests")]
    Unrelated,
    #[error("that signature is not by that key, over this document's digest")]
    BadSignature,
    #[error("the policy has changed since this was proposed: propose it again")]
    Outdated,
    #[error(
        "only a final payment, a mint, a redemption, a policy, a tier or an upgrade of a ruled account can be proposed"
    )]
    NotProposable,
}
