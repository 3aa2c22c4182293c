//! The fixed-size names of things.

use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{DecodeError, Hash, Namespace, PublicKey};

/// A fixed number of bytes that reads and prints as hex.
macro_rules! byte_string {
    ($(#[$doc:meta])* $name:ident, $length:literal) => {
        $(#[$doc])*
        #[derive(
            Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, bytemuck::Pod, bytemuck::Zeroable,
            borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize,
        )]
        #[repr(transparent)]
        pub struct $name(#[serde(with = "hex")] pub [u8; $length]);

        impl std::fmt::Display for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                f.pad(&hex::encode(self.0))
            }
        }

        impl std::fmt::Debug for $name {
            fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                std::fmt::Display::fmt(self, f)
            }
        }

        impl std::str::FromStr for $name {
            type Err = crate::DecodeError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| {
                    let why = format!("expected {} hex digits", 2 * $length);
                    crate::DecodeError::malformed(stringify!($name), why)
                })
            }
        }
    };
}
pub(crate) use byte_string;

byte_string!(
    /// The hash of a network's parameters.
    NetworkId, 32
);
byte_string!(
    /// The hash of a network and an account's first owner key.
    AccountId, 32
);
byte_string!(
    /// The hash of an intent, which its owner signs. At most one transaction of an intent commits,
    /// so blocks, receipts and users know a transaction by this.
    IntentId, 32
);
byte_string!(
    /// The hash of an intent's id and a reference block, which a proof binds.
    TxId, 32
);
byte_string!(
    /// Names a mailbox.
    Tag, 8
);

impl NetworkId {
    /// Intents and addresses carry this, so that a mix-up of networks can be named as such.
    pub fn prefix(&self) -> [u8; 4] {
        [self.0[0], self.0[1], self.0[2], self.0[3]]
    }
}

impl AccountId {
    pub fn derive(network: &NetworkId, first_owner: &PublicKey) -> Self {
        Self(Namespace::AccountId.hash(&(network, first_owner)).0)
    }
}

impl Tag {
    /// The mailbox of the address with this account and tag. A note can go only to a mailbox of its
    /// own recipient, so nobody fills another's without paying them.
    pub fn mailbox_of(self, account: &AccountId) -> Self {
        let digest = Namespace::Mailbox.hash(&(account, self));
        Self(*digest.0.first_chunk().expect("a hash is longer than a tag"))
    }
}

impl From<IntentId> for Hash {
    fn from(id: IntentId) -> Self {
        Self(id.0)
    }
}

/// Marks one note as spent. It shows the note's era and nothing else.
#[derive(
    Debug,
    Clone,
    Copy,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
    derive_more::Display,
)]
#[display("{era}:{digest}")]
pub struct Nullifier {
    pub era: u32,
    pub digest: Hash,
}

impl Nullifier {
    pub const BYTES: usize = 36;

    #[inline]
    pub fn from_bytes(bytes: &[u8; Self::BYTES]) -> Self {
        let [a, b, c, d, digest @ ..] = *bytes;
        Self {
            era: u32::from_le_bytes([a, b, c, d]),
            digest: Hash(digest),
        }
    }
}

impl FromStr for Nullifier {
    type Err = DecodeError;

    fn from_str(text: &str) -> Result<Self, DecodeError> {
        text.split_once(':')
            .and_then(|(era, digest)| {
                Some(Self {
                    era: era.parse().ok()?,
                    digest: digest.parse().ok()?,
                })
            })
            .ok_or_else(|| DecodeError::malformed("nullifier", "expected ERA:64 hex digits"))
    }
}

impl serde::Serialize for Nullifier {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}
