//! The network's keys as they now are. Genesis gives charter 0, and the authority signs each later
//! one. A charter repeats all that still matters of the earlier ones, so the newest is enough.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{
    Attestation, Directive, Parameters, PublicKey, SealingKey, Signature, SignedDirective, decode,
    encode,
};

/// The most for which the rejoin gate is checked. Every replica's index is below this.
pub const MAX_REPLICAS: usize = 5;
/// Two is a step on the way to replacing one of three.
pub const MIN_REPLICAS: usize = 2;
/// It must fit a TLS handshake.
pub const MAX_CHARTER_BYTES: usize = 48 << 10;
/// A last height that no chain reaches.
const NOT_YET_KNOWN: u64 = 1 << 62;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Charter {
    /// The higher one holds.
    pub serial: u32,
    /// The operator's date. Wallets judge a certificate's expiry by it, and not by their own clocks.
    pub time_ms: u64,
    /// Every attestation key that there has been. An attestation names one by its place here.
    pub replica_keys: Vec<PublicKey>,
    /// Oldest first. The last is that of `replicas`.
    pub key_sets: Vec<KeySet>,
    /// By rising index.
    pub replicas: Vec<Member>,
    /// No longer replicas, though a log may still count them.
    pub leaving: Vec<Member>,
    /// Witnesses are sealed to this key.
    pub pool: SealingKey,
    /// The first owner key of the account that mints and redeems.
    pub issuer: PublicKey,
    /// X.509 certificates in DER, newest first. None means the one that came with genesis.
    pub tls_authorities: Vec<Vec<u8>>,
    /// Changes to the gateways that came with genesis.
    pub added_gateways: Vec<ListedGateway>,
    pub former_gateways: Vec<ListedGateway>,
    pub retired: Vec<Retired>,
}

/// Keys of which a majority proves a header.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeySet {
    /// Rising places in `replica_keys`.
    pub keys: Vec<u8>,
    /// It proves no later header. Set once one of its keys has been removed, or it is given up.
    pub last_height: Option<u64>,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Member {
    pub index: u32,
    /// A place in `replica_keys`.
    pub key: u8,
    /// `host:port`. Empty if it is where it was at genesis.
    pub address: String,
    pub zone: String,
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ListedGateway {
    /// `host:port`.
    pub address: String,
    pub datagram_key: Option<SealingKey>,
}

/// The certificates of `node`, such as `gateway-2`, that were issued before charter `serial`.
/// With a serial of 0 it retires nothing, and `node` is a note by release 0.4.0.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Retired {
    pub node: String,
    pub serial: u32,
}

/// Attestations that prove a header.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Quorum {
    pub attestations: Vec<Attestation>,
    /// False if more attestations could give one that a wallet which knows only genesis accepts.
    pub is_best: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the charter is not valid: {0}")]
pub struct CharterError(pub &'static str);

impl KeySet {
    fn majority(&self) -> usize {
        self.keys.len() / 2 + 1
    }

    fn signers<'a>(&self, all: &'a [Attestation]) -> impl Iterator<Item = &'a Attestation> {
        let by = |key: &u8| all.iter().find(|it| it.replica == *key);
        self.keys.iter().filter_map(by)
    }
}

impl Charter {
    pub(crate) fn first(parameters: &Parameters) -> Self {
        let keys = 0..parameters.replicas.len() as u8;
        let member = |key: u8| Member {
            index: key.into(),
            key,
            address: String::new(),
            zone: String::new(),
        };
        Self {
            serial: 0,
            time_ms: parameters.time_ms,
            replica_keys: parameters.replicas.clone(),
            key_sets: vec![KeySet {
                keys: keys.clone().collect(),
                last_height: None,
            }],
            replicas: keys.map(member).collect(),
            leaving: Vec::new(),
            pool: parameters.pool,
            issuer: parameters.issuer,
            tls_authorities: Vec::new(),
            added_gateways: Vec::new(),
            former_gateways: Vec::new(),
            retired: Vec::new(),
        }
    }

    pub fn member(&self, index: u32) -> Option<&Member> {
        self.replicas.iter().find(|member| member.index == index)
    }

    /// One more than the highest index of a replica.
    pub fn index_limit(&self) -> usize {
        self.replicas.last().map_or(0, |it| it.index as usize + 1)
    }

    /// Whether a program that knows only genesis can still count on checking new headers.
    pub fn keeps_first_keys(&self) -> bool {
        self.is_whole(&self.key_sets[0])
    }

    /// What an attestation by `key` names.
    pub fn key_number(&self, key: &PublicKey) -> Option<u8> {
        let place = self.replica_keys.iter().position(|it| it == key)?;
        place.try_into().ok()
    }

    /// Whether these attestations, if each is genuine, prove a header at `height`.
    pub(crate) fn is_proof(&self, attestations: &[Attestation], height: u64) -> bool {
        self.key_sets.iter().any(|set| {
            set.last_height.is_none_or(|last| height <= last)
                && set.signers(attestations).count() >= set.majority()
        })
    }

    /// Picks a proof from genuine attestations of the header at `height`. `in_force` is the charter
    /// that the ledger held after that block: a set that had lost a key by then is not used, since
    /// a later charter will end it.
    pub fn quorum(&self, in_force: &Self, height: u64, all: &[Attestation]) -> Option<Quorum> {
        let is_usable = |(place, set): &(usize, &KeySet)| {
            set.last_height.is_none_or(|last| height <= last)
                && (in_force.key_sets.get(*place)).is_none_or(|it| in_force.is_whole(it))
                && set.signers(all).count() >= set.majority()
        };
        let (place, set) = self.key_sets.iter().enumerate().find(is_usable)?;
        Some(Quorum {
            attestations: set.signers(all).take(set.majority()).copied().collect(),
            is_best: place == 0 || !self.keeps_first_keys(),
        })
    }

    /// Whether the replicas with these keys can prove new headers by themselves.
    pub fn is_enough_to_prove(&self, keys: &[u8]) -> bool {
        let signers = |set: &KeySet| set.keys.iter().filter(|key| keys.contains(key)).count();
        (self.key_sets.iter()).any(|set| self.is_whole(set) && signers(set) >= set.majority())
    }

    /// Whether every key of `set` is still a replica's.
    fn is_whole(&self, set: &KeySet) -> bool {
        let is_held = |key: &u8| self.replicas.iter().any(|member| member.key == *key);
        set.last_height.is_none() && set.keys.iter().all(is_held)
    }

    /// Gives `key` the next number.
    pub fn add_key(&mut self, key: PublicKey) -> Result<u8, CharterError> {
        let number = self.replica_keys.len().try_into();
        let number = number.map_err(|_| CharterError("there can be only 256 replicas' keys"))?;
        self.replica_keys.push(key);
        Ok(number)
    }

    /// Makes `replicas` the members, and their keys the newest set.
    pub fn set_replicas(&mut self, mut replicas: Vec<Member>) {
        replicas.sort_by_key(|member| member.index);
        self.replicas = replicas;
        let set = self.present_set();
        if self.key_sets.last() != Some(&set) {
            self.key_sets.push(set);
        }
    }

    /// Ends every set that has lost a key or been given up, by `height` at the latest. That must be
    /// one at which this charter was already in force, or headers that such a set rightly proved
    /// would stop holding.
    pub fn end_broken_sets(&mut self, height: u64) {
        for place in 0..self.key_sets.len() {
            if !self.is_whole(&self.key_sets[place]) {
                let last = self.key_sets[place].last_height.get_or_insert(height);
                *last = height.min(*last);
            }
        }
    }

    /// Has the replicas prove with the newest set alone. It voids no proof: the next charter ends
    /// the others, once their last header is known. Returns whether any was still in use.
    pub fn give_up_earlier_sets(&mut self) -> bool {
        let earlier = self.key_sets.iter_mut().rev().skip(1);
        let in_use = earlier.filter(|set| set.last_height.is_none());
        in_use
            .map(|set| set.last_height = Some(NOT_YET_KNOWN))
            .count()
            > 0
    }

    /// Whether a minority of the replicas, with the keys that they no longer hold, could prove a
    /// header that is yet to come.
    pub fn lets_a_minority_prove(&self) -> bool {
        let present = self.present_set();
        self.key_sets.iter().any(|set| {
            let former = set.keys.iter().filter(|key| !present.keys.contains(key));
            set.last_height.is_none_or(|last| last == NOT_YET_KNOWN)
                && set.majority() < present.majority() + former.count()
        })
    }

    fn present_set(&self) -> KeySet {
        let mut keys: Vec<u8> = self.replicas.iter().map(|member| member.key).collect();
        keys.sort_unstable();
        KeySet {
            keys,
            last_height: None,
        }
    }

    pub fn retire(&mut self, node: String) {
        self.retired.retain(|it| it.node != node);
        let serial = self.serial;
        self.retired.push(Retired { node, serial });
    }

    /// `issued_under` is the serial that the node's certificate carries.
    pub fn has_retired(&self, node: &str, issued_under: u32) -> bool {
        (self.retired.iter()).any(|it| it.node == node && issued_under < it.serial)
    }

    /// In words.
    pub fn changes_from(&self, earlier: &Self) -> Vec<String> {
        let members = self.replicas.iter().map(|it| it.index.to_string());
        let members = format!("replicas {}", members.collect::<Vec<_>>().join(" "));
        let changes = [
            (self.replicas != earlier.replicas, &*members),
            (self.key_sets != earlier.key_sets, "attestation keys"),
            (self.pool != earlier.pool, "the pool's key"),
            (self.issuer != earlier.issuer, "the issuer"),
            (
                self.tls_authorities != earlier.tls_authorities,
                "TLS authorities",
            ),
            (
                self.added_gateways != earlier.added_gateways,
                "added gateways",
            ),
        ];
        let changed = changes.iter().filter(|it| it.0).map(|it| it.1.to_owned());
        let retired = self
            .retired
            .iter()
            .filter(|it| it.serial > 0 && !earlier.retired.contains(it));
        (changed.chain(retired.map(|it| format!("certificates of {}", it.node)))).collect()
    }

    /// Whether this may take the place of `earlier`. It checks no signature.
    pub fn check_follows(&self, earlier: &Self) -> Result<(), CharterError> {
        let (keys, replicas) = (&self.replica_keys, &self.replicas);
        let is_set = |set: &KeySet| {
            set.keys.len() >= MIN_REPLICAS
                && set.keys.is_sorted_by(|a, b| a < b)
                && set.keys.iter().all(|key| usize::from(*key) < keys.len())
        };
        let keeps_set = |(place, old): (usize, &KeySet)| {
            (self.key_sets.get(place)).is_some_and(|new| new.keys == old.keys)
        };
        let is_new_and_sound = |at: usize| keys[at].is_sound() && !keys[..at].contains(&keys[at]);
        let why = if self.serial <= earlier.serial {
            "its serial is not higher"
        } else if encode(self).len() > MAX_CHARTER_BYTES {
            "it is over 48 KiB"
        } else if !keys.starts_with(&earlier.replica_keys)
            || !earlier.key_sets.iter().enumerate().all(keeps_set)
        {
            "it leaves out an earlier key or set"
        } else if !(earlier.replica_keys.len()..keys.len()).all(is_new_and_sound)
            || (self.issuer != earlier.issuer && !self.issuer.is_sound())
        {
            "a key is repeated, or is not a sound Ed25519 key"
        } else if !replicas.is_sorted_by(|a, b| a.index < b.index)
            || replicas.iter().any(|it| it.index as usize >= MAX_REPLICAS)
            || !self.key_sets.iter().all(is_set)
            || self.key_sets.last() != Some(&self.present_set())
        {
            "a network has 2 to 5 replicas, each with its own key"
        } else {
            return Ok(());
        };
        Err(CharterError(why))
    }
}

/// The signature is that of the directive which orders the charter. In JSON it is hex.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, derive_more::Deref)]
pub struct SignedCharter {
    #[deref(forward)]
    pub charter: Arc<Charter>,
    pub signature: Signature,
}

impl SignedCharter {
    pub fn to_directive(&self) -> SignedDirective {
        SignedDirective {
            directive: Directive::Charter(self.charter.clone()),
            signature: self.signature,
        }
    }
}

impl SignedDirective {
    pub fn to_charter(&self) -> Option<SignedCharter> {
        let Directive::Charter(charter) = &self.directive else {
            return None;
        };
        Some(SignedCharter {
            charter: charter.clone(),
            signature: self.signature,
        })
    }
}

impl Serialize for SignedCharter {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        hex::serialize(encode(self), serializer)
    }
}

impl<'de> Deserialize<'de> for SignedCharter {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        let bytes: Vec<u8> = hex::deserialize(deserializer)?;
        decode("charter", &bytes).map_err(de::Error::custom)
    }
}
