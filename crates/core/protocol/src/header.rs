//! Block headers, and the attestations that prove them committed.

use std::{ops::Deref, sync::Arc};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use serde::Serialize;

use crate::{Genesis, Hash, Namespace, NetworkId, Signature, SigningKey, VERSION};

/// Clocks that are this close count as the same.
pub const CLOCK_TOLERANCE_MS: u64 = 60_000;

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Header {
    pub version: u8,
    pub network: NetworkId,
    pub parent: Hash,
    pub height: u64,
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
}

impl Header {
    pub fn hash(&self) -> Hash {
        Namespace::Header.hash(self)
    }

    /// The position of the first note after this block.
    pub fn next_position(&self) -> u64 {
        self.first_position.saturating_add(self.note_count.into())
    }

    /// The time of the next block. It stands still while a slower clock catches up, but follows
    /// one that was put right: else a year's jump would misdate a year of receipts.
    pub fn next_time_ms(&self, seal_ms: u64) -> u64 {
        match self.time_ms.saturating_sub(seal_ms) {
            1..=CLOCK_TOLERANCE_MS => self.time_ms,
            _ => seal_ms,
        }
    }
}

/// One replica's signature over a header's hash.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct Attestation {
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

    pub fn attests(&self, genesis: &Genesis, header_hash: &Hash) -> bool {
        let key = genesis.parameters().replicas.get(usize::from(self.replica));
        key.is_some_and(|key| key.signed(header_hash, &self.signature))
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
    pub fn check(self, genesis: &Genesis) -> Result<CheckedHeader, HeaderError> {
        let Self {
            header,
            attestations,
        } = &self;
        if header.network != genesis.network() {
            return Err(HeaderError::WrongNetwork);
        }
        if header.version != VERSION {
            return Err(HeaderError::UnknownVersion(header.version));
        }
        let hash = header.hash();
        let proved = if header.height == 0 {
            *header == genesis.header()
        } else {
            attestations.len() >= genesis.majority()
                && attestations.is_sorted_by(|a, b| a.replica < b.replica)
                && attestations
                    .iter()
                    .all(|attestation| attestation.attests(genesis, &hash))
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
    genesis: Genesis,
    by_height: Vec<RwLock<Option<CheckedHeader>>>,
}

impl HeaderChecker {
    /// Two transaction lifetimes.
    const REMEMBERED: usize = 128;

    pub fn new(genesis: Genesis) -> Self {
        Self {
            genesis,
            by_height: (0..Self::REMEMBERED).map(|_| RwLock::default()).collect(),
        }
    }

    pub fn genesis(&self) -> &Genesis {
        &self.genesis
    }

    /// For a header seen before, the result holds the attestations that were checked then.
    pub fn check(&self, signed: SignedHeader) -> Result<CheckedHeader, HeaderError> {
        let slot = &self.by_height[signed.header.height as usize % Self::REMEMBERED];
        if let Some(known) = &*slot.read()
            && **known == signed.header
        {
            return Ok(known.clone());
        }
        let checked = signed.check(&self.genesis)?;
        *slot.write() = Some(checked.clone());
        Ok(checked)
    }
}
