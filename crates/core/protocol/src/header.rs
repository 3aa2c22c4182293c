//! Block headers, and the attestations that prove them committed.

use std::{io, ops::Deref, sync::Arc, time::Duration};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use serde::Serialize;

use crate::{
    ChainTime, Charter, Close, DecodeError, FIRST_VERSION, Genesis, Hash, Keyring, LIFETIME_BLOCKS,
    Namespace, NetworkId, Signature, SignatureBatch, SigningKey, VERSION,
};

/// Clocks that are this close count as the same.
pub const CLOCK_TOLERANCE_MS: u64 = 60_000;

/// A version 1 header ends with `entries_hash`, and its later fields read as 0.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Header {
    pub version: u8,
    pub network: NetworkId,
    pub parent: Hash,
    pub height: u64,
    /// The date, in ms since 1970. No rule depends on it.
    pub time_ms: u64,
    /// The position of the block's first note.
    pub first_position: u64,
    pub note_count: u32,
    /// Accepted transactions.
    pub transaction_count: u32,
    /// All money in accounts and unspent notes after this block.
    pub supply: u64,
    pub account_root: Hash,
    /// A list tree with one `era_leaf` for each of `Genesis::era_count` eras.
    pub nullifier_root: Hash,
    /// A list tree of the block's note commitments.
    pub note_root: Hash,
    /// A list tree of the accepted transactions' ids.
    pub transaction_root: Hash,
    /// A list tree of the hashes of headers 0 to `height - 1`.
    pub chain_root: Hash,
    pub entries_hash: Hash,
    /// The chain clock, on which deadlines are read. Every block is later than its parent.
    pub clock_ms: u64,
    /// Each of the next `LIFETIME_BLOCKS` blocks comes at least this long after the one before.
    pub interval_ms: u32,
    /// When a restore last lost committed blocks, in ms since 1970, or 0.
    pub restored_ms: u64,
}

/// Lists the fields once, for both directions.
macro_rules! header_bytes {
    ($($always:ident)*; $($since_version_2:ident)*) => {
        impl BorshSerialize for Header {
            fn serialize<W: io::Write>(&self, out: &mut W) -> io::Result<()> {
                BorshSerialize::serialize(&(self.version, $(self.$always),*), out)?;
                match self.version {
                    FIRST_VERSION => Ok(()),
                    _ => BorshSerialize::serialize(&($(self.$since_version_2),*), out),
                }
            }
        }

        impl BorshDeserialize for Header {
            fn deserialize_reader<R: io::Read>(input: &mut R) -> io::Result<Self> {
                let version = DecodeError::check_version(u8::deserialize_reader(input)?)
                    .map_err(|error| io::Error::new(io::ErrorKind::InvalidData, error))?;
                let ($($always),*) = BorshDeserialize::deserialize_reader(input)?;
                let ($($since_version_2),*) = match version {
                    FIRST_VERSION => Default::default(),
                    _ => BorshDeserialize::deserialize_reader(input)?,
                };
                Ok(Self { version, $($always,)* $($since_version_2),* })
            }
        }
    };
}

header_bytes! {
    network parent height time_ms first_position note_count transaction_count supply account_root
    nullifier_root note_root transaction_root chain_root entries_hash;
    clock_ms interval_ms restored_ms
}

/// The fields of a header that its block's close decides.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Times {
    pub time_ms: u64,
    pub clock_ms: u64,
    pub interval_ms: u32,
}

impl Header {
    pub fn hash(&self) -> Hash {
        Namespace::Header.hash(self)
    }

    /// The chain clock, with its leaps told apart from its measured time.
    pub fn clock(&self) -> ChainTime {
        self.clock_ms.into()
    }

    /// The position of the first note after this block.
    pub fn next_position(&self) -> u64 {
        self.first_position.saturating_add(self.note_count.into())
    }

    /// The least time for which a transaction that refers to this block can still commit, counted
    /// from when the block was closed.
    pub fn proving_window(&self) -> Duration {
        Duration::from_millis(LIFETIME_BLOCKS * u64::from(self.interval_ms))
    }

    /// The times of the next block, which follows the rules of `version` and ends with `close`.
    pub fn next_times(&self, genesis: &Genesis, version: u8, close: &Close) -> Times {
        // The date stands still while a slower clock catches up, but follows one that was put
        // right: else a year's jump would misdate a year of receipts.
        let time_ms = match self.time_ms.saturating_sub(close.time_ms) {
            1..=CLOCK_TOLERANCE_MS => self.time_ms,
            _ => close.time_ms,
        };
        if version == FIRST_VERSION {
            return Times {
                time_ms,
                clock_ms: 0,
                interval_ms: 0,
            };
        }
        let (shortest, longest) = genesis.intervals_ms();
        let (elapsed_ms, interval_ms) = (close.pace).map_or((shortest.into(), shortest), |pace| {
            (pace.elapsed_ms, pace.interval_ms)
        });
        Times {
            time_ms,
            clock_ms: genesis.clock_at(self).saturating_add(elapsed_ms.max(1)),
            interval_ms: interval_ms.clamp(shortest, longest),
        }
    }
}

/// One replica's signature over a header's hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Attestation {
    /// The key's place in the charter's `replica_keys`.
    pub replica: u8,
    pub signature: Signature,
}

impl Attestation {
    pub fn new(replica: u8, key: &SigningKey, header_hash: &Hash) -> Self {
        Self {
            replica,
            signature: key.sign(header_hash),
        }
    }

    pub fn attests(&self, charter: &Charter, header_hash: &Hash) -> bool {
        let key = charter.replica_keys.get(usize::from(self.replica));
        key.is_some_and(|key| key.signed(header_hash, &self.signature))
    }

    /// Checks them together, which takes a phone less work than each alone.
    fn all_attest(all: &[Self], charter: &Charter, header_hash: &Hash) -> bool {
        let mut batch = SignatureBatch::default();
        let add = |one: &Self| {
            let key = charter.replica_keys.get(usize::from(one.replica))?;
            batch.add(key, header_hash, &one.signature);
            Some(())
        };
        all.iter().try_for_each(add).is_some() && batch.all_valid()
    }
}

/// A header with its block proof, as it travels.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SignedHeader {
    pub header: Header,
    /// From a majority, in rising order of replica.
    pub attestations: Vec<Attestation>,
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum HeaderError {
    #[error("the header belongs to another network")]
    WrongNetwork,
    #[error("the header has protocol version {0}, and this program knows version {VERSION}")]
    UnknownVersion(u8),
    #[error("header {0} is not attested by a majority of the replicas")]
    NotAttested(u64),
}

impl SignedHeader {
    pub fn check(self, keyring: &Keyring) -> Result<CheckedHeader, HeaderError> {
        let (genesis, charter) = (keyring.genesis(), keyring.keys());
        let Self {
            header,
            attestations,
        } = &self;
        if header.network != genesis.network() {
            return Err(HeaderError::WrongNetwork);
        }
        if DecodeError::check_version(header.version).is_err() {
            return Err(HeaderError::UnknownVersion(header.version));
        }
        let hash = header.hash();
        let proved = if header.height == 0 {
            *header == genesis.header()
        } else {
            charter.is_proof(attestations, header.height)
                && attestations.is_sorted_by(|a, b| a.replica < b.replica)
                && Attestation::all_attest(attestations, &charter, &hash)
        };
        if !proved {
            return Err(HeaderError::NotAttested(header.height));
        }
        Ok(CheckedHeader(Arc::new((self, hash))))
    }
}

/// A header that is known to be committed. Cloning is cheap.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CheckedHeader(Arc<(SignedHeader, Hash)>);

impl CheckedHeader {
    pub fn genesis(genesis: &Genesis) -> Self {
        let header = genesis.header();
        let hash = header.hash();
        Self(Arc::new((
            SignedHeader {
                header,
                attestations: Vec::new(),
            },
            hash,
        )))
    }

    pub fn signed(&self) -> &SignedHeader {
        &self.0.0
    }

    pub fn hash(&self) -> Hash {
        self.0.1
    }
}

impl Deref for CheckedHeader {
    type Target = Header;

    fn deref(&self) -> &Header {
        &self.signed().header
    }
}

/// Checks headers and remembers recent ones, so that many answers share the work of one check.
#[derive(Debug)]
pub struct HeaderChecker {
    keyring: Keyring,
    by_height: Vec<RwLock<Option<CheckedHeader>>>,
}

impl HeaderChecker {
    /// Two transaction lifetimes.
    const REMEMBERED: usize = 128;

    pub fn new(keyring: Keyring) -> Self {
        Self {
            keyring,
            by_height: (0..Self::REMEMBERED).map(|_| RwLock::default()).collect(),
        }
    }

    pub fn genesis(&self) -> &Genesis {
        &self.keyring
    }

    pub fn keyring(&self) -> &Keyring {
        &self.keyring
    }

    /// For a header seen before, the result holds the attestations that were checked then.
    pub fn check(&self, signed: SignedHeader) -> Result<CheckedHeader, HeaderError> {
        let slot = &self.by_height[signed.header.height as usize % Self::REMEMBERED];
        if let Some(known) = &*slot.read()
            && **known == signed.header
        {
            return Ok(known.clone());
        }
        let checked = signed.check(&self.keyring)?;
        *slot.write() = Some(checked.clone());
        Ok(checked)
    }
}
