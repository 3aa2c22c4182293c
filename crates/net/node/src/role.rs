//! Who a certificate belongs to, and how that is spelled in its DNS names.

use std::{fmt, str::FromStr};

use anyhow::{Context, anyhow};
use serde::{Deserialize, Serialize};
use tally_client::trust::NAME_SUFFIX;
use tonic::{Request, Status};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    Replica,
    Gateway,
    Dispatcher,
    Prover,
    Scaler,
    Operator,
    /// Reads metrics and status, and nothing else.
    Monitor,
    /// Gives permits and freezes accounts.
    Officer,
    /// Keeps a copy of the ledger with no vote, and serves the gateways of its zone.
    Mirror,
}

impl Role {
    pub const ALL: [Role; 9] = [
        Role::Replica,
        Role::Gateway,
        Role::Dispatcher,
        Role::Prover,
        Role::Scaler,
        Role::Operator,
        Role::Monitor,
        Role::Officer,
        Role::Mirror,
    ];

    pub fn name(self) -> &'static str {
        match self {
            Role::Replica => "replica",
            Role::Gateway => "gateway",
            Role::Dispatcher => "dispatcher",
            Role::Prover => "prover",
            Role::Scaler => "scaler",
            Role::Operator => "operator",
            Role::Monitor => "monitor",
            Role::Officer => "officer",
            Role::Mirror => "mirror",
        }
    }

    /// The name in the certificate of every node of this role.
    pub fn server_name(self) -> String {
        format!("{self}{NAME_SUFFIX}")
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.name())
    }
}

impl FromStr for Role {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let role = Role::ALL.into_iter().find(|role| role.name() == text);
        role.ok_or_else(|| anyhow!("unknown role {text:?}"))
    }
}

/// One node, written `replica-0`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Peer {
    pub role: Role,
    pub index: u32,
}

impl Peer {
    pub const fn new(role: Role, index: u32) -> Self {
        Self { role, index }
    }

    pub const fn replica(index: u32) -> Self {
        Self::new(Role::Replica, index)
    }

    pub const fn gateway(index: u32) -> Self {
        Self::new(Role::Gateway, index)
    }

    pub const fn dispatcher(index: u32) -> Self {
        Self::new(Role::Dispatcher, index)
    }

    pub const fn mirror(index: u32) -> Self {
        Self::new(Role::Mirror, index)
    }

    pub const fn prover(index: u32) -> Self {
        Self::new(Role::Prover, index)
    }

    /// The sender of a request to an [`InternalServer`](crate::InternalServer), if it has one of
    /// `roles`.
    pub fn require<T>(request: &Request<T>, roles: &[Role]) -> Result<Peer, Status> {
        let peer = Self::of(request)?;
        if roles.contains(&peer.role) {
            Ok(peer)
        } else {
            let role = peer.role;
            Err(Status::permission_denied(format!(
                "the {role} role may not make this call"
            )))
        }
    }

    /// The sender of a request to an [`InternalServer`](crate::InternalServer).
    pub fn of<T>(request: &Request<T>) -> Result<Peer, Status> {
        let caller = request.extensions().get::<crate::listener::Caller>();
        caller
            .and_then(|caller| caller.peer)
            .ok_or_else(|| Status::unauthenticated("this call needs a node certificate"))
    }

    /// The name in this node's certificate alone.
    pub fn server_name(self) -> String {
        format!("{self}{NAME_SUFFIX}")
    }
}

impl fmt::Display for Peer {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{}-{}", self.role, self.index))
    }
}

impl FromStr for Peer {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        let wrong = || format!("{text:?} is not a node name such as replica-0");
        let (role, index) = text.split_once('-').with_context(wrong)?;
        Ok(Self::new(
            role.parse().with_context(wrong)?,
            index.parse().with_context(wrong)?,
        ))
    }
}

impl From<Peer> for String {
    fn from(peer: Peer) -> String {
        peer.to_string()
    }
}

impl TryFrom<String> for Peer {
    type Error = anyhow::Error;

    fn try_from(text: String) -> anyhow::Result<Self> {
        text.parse()
    }
}
