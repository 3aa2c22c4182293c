//! The orders that change the [`Register`](crate::Register).

use std::fmt;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{
    Control, Credential, Directive, Grant, Hash, Namespace, NetworkId, PublicKey, RELEASE,
    Rulebook, SealingKey, Signature, SignedCharter, SignedDirective, SigningKey,
};

/// A state of the register: how many amendments made it, and the hash of the last. Each amendment
/// holds the revision before it, so equal revisions have equal histories.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Revision {
    pub number: u64,
    pub hash: Hash,
}

impl Revision {
    pub const EMPTY: Self = Self {
        number: 0,
        hash: Hash::ZERO,
    };
}

/// When an amendment was drafted. One that is signed again after a loss of blocks keeps its stamp,
/// which so names it and orders it among the amendments of another history.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct Drafted {
    /// The `restored_ms` of the newest block.
    pub chain: u64,
    pub time_ms: u64,
    pub random: u64,
}

impl Drafted {
    /// In the year 2109. Past this, a stamp rises only by 1 with each amendment.
    pub const LATEST_DATE_MS: u64 = 1 << 42;
}

/// Changes that take effect together, and only if the register is still at `expects`.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Amendment {
    pub expects: Revision,
    pub drafted: Drafted,
    /// It was drafted from another revision, in a history that is lost.
    pub is_replay: bool,
    /// Who signs it, if the authority does not.
    pub officer: Option<Credential>,
    pub changes: Vec<Change>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Change {
    /// Servers of earlier releases are refused. It never falls.
    LeastRelease(u16),
    Rulebook(Rulebook),
    /// Only registered keys prove and fold from here on.
    RequireRegistration,
    Register(RegisteredKey),
    Revoke(PublicKey),
    /// Revokes every key that has this name, and drops its node.
    Dismiss(String),
    Node(RegisteredNode),
    Control(Control),
    Charter(SignedCharter),
    /// The public key that the dispatchers' newest ticket key would have as a signing key.
    TicketKey(PublicKey),
    /// The chain clock makes at least this many leaps. It needs a rulebook, and never falls.
    LeastLeaps(u32),
    /// A numbered control that held when the register was opened. A register that has taken any
    /// control ignores it, since a later one may have lifted it. A replay orders it as a `Control`.
    EarlierControl(Control),
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct RegisteredKey {
    /// A node such as `prover-3`, or `device-N`.
    pub name: String,
    pub grant: Grant,
    pub key: PublicKey,
    /// The key that its holder had before. That one holds until it is revoked.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub replaces: Option<PublicKey>,
    /// A gateway's, for `client.json`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub datagram_key: Option<SealingKey>,
    /// A gateway's, if it came after genesis.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub address: Option<String>,
}

/// Where a gateway, dispatcher, prover or scaler runs. The charter lists the replicas.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RegisteredNode {
    pub name: String,
    pub host: String,
    pub zone: String,
    pub port: Option<u16>,
    pub metrics_port: u16,
}

impl Amendment {
    /// A network's first. No replica of release 0.4.0 can read it.
    pub fn opening(more: Vec<Change>) -> Self {
        let first = [
            Change::LeastRelease(RELEASE),
            Change::Rulebook(Rulebook::FIRST),
        ];
        Self {
            expects: Revision::EMPTY,
            drafted: Drafted::default(),
            is_replay: false,
            officer: None,
            changes: first.into_iter().chain(more).collect(),
        }
    }

    /// An officer only freezes, and under no stamp that would leave none for later amendments.
    pub fn is_within_powers(&self) -> bool {
        let is_freeze = |it: &Change| matches!(it, Change::Control(Control::Freeze(_)));
        self.officer.is_none()
            || self.changes.iter().all(is_freeze)
                && self.drafted.time_ms
                    <= Drafted::LATEST_DATE_MS.saturating_add(self.expects.number)
    }

    /// The register's revision once this has taken effect.
    pub fn revision(&self) -> Revision {
        Revision {
            number: self.expects.number.saturating_add(1),
            hash: Namespace::Amendment.hash(self),
        }
    }

    pub fn sign(self, network: &NetworkId, key: &SigningKey) -> SignedAmendment {
        let amendment = std::sync::Arc::new(self);
        let signed = Directive::Amend(amendment.clone()).sign(network, key);
        SignedAmendment {
            amendment,
            signature: signed.signature,
        }
    }
}

/// The signature is that of the directive which orders the amendment.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Deref)]
pub struct SignedAmendment {
    #[deref(forward)]
    pub amendment: std::sync::Arc<Amendment>,
    pub signature: Signature,
}

impl SignedAmendment {
    pub fn to_directive(&self) -> SignedDirective {
        SignedDirective {
            directive: Directive::Amend(self.amendment.clone()),
            signature: self.signature,
        }
    }
}

impl SignedDirective {
    pub fn to_amendment(&self) -> Option<SignedAmendment> {
        let Directive::Amend(amendment) = &self.directive else {
            return None;
        };
        Some(SignedAmendment {
            amendment: amendment.clone(),
            signature: self.signature,
        })
    }
}

impl fmt::Display for Change {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::LeastRelease(release) => write!(f, "servers need release 0.{release}.0"),
            Self::Rulebook(rulebook) => write!(f, "rulebook {}", rulebook.serial),
            Self::RequireRegistration => f.write_str("only registered keys prove"),
            Self::Register(it) => write!(f, "register {} for {}", it.key, it.name),
            Self::Revoke(key) => write!(f, "revoke {key}"),
            Self::Dismiss(name) => write!(f, "dismiss {name}"),
            Self::Node(node) => write!(f, "{} runs on {}", node.name, node.host),
            Self::Control(control) => control.fmt(f),
            Self::EarlierControl(control) => write!(f, "ordered earlier: {control}"),
            Self::Charter(charter) => write!(f, "charter {}", charter.serial),
            Self::LeastLeaps(leaps) => write!(f, "the chain clock has made {leaps} leaps"),
            Self::TicketKey(_) => f.write_str("a new ticket key"),
        }
    }
}
