//! SHA-256, with a namespace for every use.

use std::sync::Once;

use borsh::BorshSerialize;
use sha2::{Digest, Sha256};

use crate::ids::byte_string;

byte_string!(Hash, 32);

impl Hash {
    pub const ZERO: Self = Self([0; 32]);
}

/// Every purpose that the protocol hashes for. A signature is always over one of these hashes.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Namespace {
    Network,
    Genesis,
    AccountId,
    AccountState,
    Note,
    Nullifier,
    /// A version 1 intent.
    Statement,
    Credential,
    Work,
    Proof,
    Batch,
    Directive,
    Entries,
    Header,
    AccountLeaf,
    SpentLeaf,
    EraLeaf,
    Ticket,
    WalletKey,
    Intent,
    Transaction,
    Mailbox,
    SealingSeed,
}

impl Namespace {
    /// Each ends in a newline, so none is a prefix of another.
    pub const fn prefix(self) -> &'static [u8] {
        match self {
            Self::Network => b"tally1 network\n",
            Self::Genesis => b"tally1 genesis\n",
            Self::AccountId => b"tally1 account id\n",
            Self::AccountState => b"tally1 account state\n",
            Self::Note => b"tally1 note\n",
            Self::Nullifier => b"tally1 nullifier\n",
            Self::Statement => b"tally1 statement\n",
            Self::Credential => b"tally1 credential\n",
            Self::Work => b"tally1 work\n",
            Self::Proof => b"tally1 proof\n",
            Self::Batch => b"tally1 batch\n",
            Self::Directive => b"tally1 directive\n",
            Self::Entries => b"tally1 entries\n",
            Self::Header => b"tally1 header\n",
            Self::AccountLeaf => b"tally1 account leaf\n",
            Self::SpentLeaf => b"tally1 spent\n",
            Self::EraLeaf => b"tally1 era\n",
            Self::Ticket => b"tally1 ticket\n",
            Self::WalletKey => b"tally1 wallet key\n",
            Self::Intent => b"tally1 intent\n",
            Self::Transaction => b"tally1 transaction\n",
            Self::Mailbox => b"tally1 mailbox\n",
            Self::SealingSeed => b"tally1 sealing seed\n",
        }
    }

    pub fn hasher(self) -> Hasher {
        Hasher(Sha256::new_with_prefix(self.prefix()))
    }

    /// The hash of this namespace's prefix and the value's Borsh bytes.
    pub fn hash(self, value: &impl BorshSerialize) -> Hash {
        let mut hasher = self.hasher();
        hasher.value(value);
        hasher.finish()
    }
}

pub struct Hasher(Sha256);

impl Hasher {
    /// Adds bytes as they are, with no length.
    pub fn bytes(&mut self, bytes: &[u8]) {
        self.0.update(bytes);
    }

    pub fn value(&mut self, value: &impl BorshSerialize) {
        value
            .serialize(self)
            .expect("no value here has 2^32 elements");
    }

    pub fn finish(self) -> Hash {
        Hash(self.0.finalize().into())
    }
}

impl std::io::Write for Hasher {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.bytes(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

/// An inner node of any tree. It needs no namespace: no leaf is the hash of exactly 64 bytes.
pub fn hash_pair(left: &Hash, right: &Hash) -> Hash {
    let mut parent = [Hash::ZERO];
    hash_pairs(&[*left, *right], &mut parent);
    parent[0]
}

/// Hashes neighbours in bulk: `parents[i]` covers `children[2i]` and `children[2i + 1]`.
pub fn hash_pairs(children: &[Hash], parents: &mut [Hash]) {
    static CHOOSE_INSTRUCTIONS: Once = Once::new();
    CHOOSE_INSTRUCTIONS.call_once(|| _ = hashtree_rs::init());
    // The library checks no bounds.
    assert_eq!(children.len(), 2 * parents.len());
    let count = parents.len();
    if count > 0 {
        hashtree_rs::hash(
            bytemuck::cast_slice_mut(parents),
            bytemuck::cast_slice(children),
            count,
        );
    }
}
