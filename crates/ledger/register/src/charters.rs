//! What the charters of lost blocks had ended, and the charter in force allows again.
//!
//! A charter names heights of its own chain, and the serials leap after a loss. So unless the resume
//! took it up, a lost one is never ordered again as it was, and is judged by its effects.

use std::fmt;

use tally_protocol::{Charter, PublicKey, Retired};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Undone {
    /// With the key that had taken its place.
    Issuer(PublicKey),
    Pool,
    TlsAuthority,
    /// The attestation key of this replica.
    Replica(u32),
    Certificates(Retired),
}

impl Undone {
    /// `lost` was made from `before`.
    pub fn of(lost: &Charter, before: &Charter, in_force: &Charter) -> Vec<Self> {
        let mut undone = Vec::new();
        if lost.issuer != before.issuer && in_force.issuer == before.issuer {
            undone.push(Self::Issuer(lost.issuer));
        }
        if lost.pool != before.pool && in_force.pool == before.pool {
            undone.push(Self::Pool);
        }
        // With none listed, the one that came with genesis holds.
        let trusted = &in_force.tls_authorities;
        let mut dropped =
            (before.tls_authorities.iter()).filter(|it| !lost.tls_authorities.contains(it));
        if dropped.any(|it| trusted.is_empty() || trusted.contains(it)) {
            undone.push(Self::TlsAuthority);
        }
        let keys = |of: &Charter| {
            let key = |place: u8| of.replica_keys.get(usize::from(place)).copied();
            Vec::from_iter(of.replicas.iter().map(|it| (it.index, key(it.key))))
        };
        let is_back = |it: &_| !keys(lost).contains(it) && keys(in_force).contains(it);
        undone.extend((keys(before).into_iter().filter(is_back)).map(|it| Self::Replica(it.0)));
        let retired = lost
            .retired
            .iter()
            .filter(|it| it.serial > 0 && !before.retired.contains(it));
        let valid = retired.filter(|it| !in_force.has_retired(&it.node, it.serial - 1));
        undone.extend(valid.map(|it| Self::Certificates(it.clone())));
        undone
    }

    /// Ends it again in `next`, unless that takes new secrets, or would shut out a present replica.
    pub fn redo(&self, next: &mut Charter) {
        let is_member =
            |node| (next.replicas.iter()).any(|it| format!("replica-{}", it.index) == node);
        match self {
            Self::Issuer(key) => next.issuer = *key,
            // Under the lost serial, so that the certificates which took their place stay good.
            Self::Certificates(retired) if !is_member(retired.node.clone()) => {
                next.retired.retain(|it| it.node != retired.node);
                next.retired.push(retired.clone());
            }
            Self::Pool | Self::TlsAuthority | Self::Replica(_) | Self::Certificates(_) => {}
        }
    }
}

/// As `tally credential replace` names it.
impl fmt::Display for Undone {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Issuer(_) => f.write_str("issuer"),
            Self::Pool => f.write_str("pool"),
            Self::TlsAuthority => f.write_str("tls-authority"),
            Self::Replica(index) => write!(f, "replica-{index}"),
            Self::Certificates(retired) => f.write_str(&retired.node),
        }
    }
}
