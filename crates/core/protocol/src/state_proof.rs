//! Proofs about accounts, nullifiers, blocks and notes, each checked against one header.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;

use crate::{
    AccountId, Genesis, Hash, Header, Namespace, Nullifier, list_tree,
    sparse::{Key, SparseProof, Value},
};

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the proof does not hold: {0}")]
pub struct ProofError(pub &'static str);

pub(crate) fn require(holds: bool, otherwise: &'static str) -> Result<(), ProofError> {
    if holds {
        Ok(())
    } else {
        Err(ProofError(otherwise))
    }
}

/// All that the ledger holds of an account.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct AccountLeaf {
    pub commitment: Hash,
    pub nonce: u64,
    /// The block of the account's latest transaction, or 0 if it has made none.
    pub height: u64,
}

impl Value for AccountLeaf {
    fn leaf_hash(&self, account: &Key) -> Hash {
        Namespace::AccountLeaf.hash(&(account, self))
    }
}

/// A nullifier tree maps a digest to the height at which it was spent.
pub fn spent_leaf(digest: &Key, height: u64) -> Hash {
    Namespace::SpentLeaf.hash(&(digest, height))
}

impl Value for u64 {
    fn leaf_hash(&self, digest: &Key) -> Hash {
        spent_leaf(digest, *self)
    }
}

/// An era's leaf under the header's nullifier root.
pub fn era_leaf(era_root: &Hash) -> Hash {
    Namespace::EraLeaf.hash(era_root)
}

#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountProof(pub SparseProof<AccountLeaf>);

impl AccountProof {
    /// `None` means that the account is proved not to exist.
    pub fn check(
        &self,
        header: &Header,
        account: &AccountId,
    ) -> Result<Option<AccountLeaf>, ProofError> {
        let (root, leaf) = self.0.resolve(&account.0)?;
        require(
            root == header.account_root,
            "the account is not under the header's root",
        )?;
        Ok(leaf.copied())
    }
}

/// Both parts are empty for an era that has not begun.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NullifierProof {
    pub in_era: SparseProof<u64>,
    pub era_path: Vec<Hash>,
}

impl NullifierProof {
    /// The height at which the note was spent, or `None` if it is proved unspent.
    pub fn check(
        &self,
        genesis: &Genesis,
        header: &Header,
        nullifier: &Nullifier,
    ) -> Result<Option<u64>, ProofError> {
        let (era, eras) = (
            nullifier.era.into(),
            genesis.era_count(header.next_position()),
        );
        if era >= eras {
            return Ok(None);
        }
        let (era_root, spent_at) = self.in_era.resolve(&nullifier.digest.0)?;
        let included = list_tree::includes(
            &header.nullifier_root,
            eras,
            era,
            &era_leaf(&era_root),
            &self.era_path,
        );
        require(included, "the nullifier is not under the header's root")?;
        Ok(spent_at.copied())
    }
}

/// Shows that a block is a later one's ancestor, or is that block itself (with an empty path).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BlockPath {
    pub header: Header,
    pub path: Vec<Hash>,
}

impl BlockPath {
    pub fn check(&self, later: &Header) -> Result<(), ProofError> {
        later.check_ancestor(&self.header, &self.path)
    }
}

impl Header {
    /// Whether `path` shows `block` under this header's `chain_root`, or `block` is this one.
    pub fn check_ancestor(&self, block: &Header, path: &[Hash]) -> Result<(), ProofError> {
        let included = block == self
            || list_tree::includes(
                &self.chain_root,
                self.height,
                block.height,
                &block.hash(),
                path,
            );
        require(included, "the block is not in the chain")
    }
}

/// Shows where a note is in its block.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct NotePath {
    pub height: u64,
    pub index: u32,
    pub path: Vec<Hash>,
}

impl NotePath {
    /// Returns the note's position.
    pub fn check(&self, block: &Header, commitment: &Hash) -> Result<u64, ProofError> {
        let (count, index) = (block.note_count.into(), self.index.into());
        let included = block.height == self.height
            && list_tree::includes(&block.note_root, count, index, commitment, &self.path);
        require(included, "the note is not in its block")?;
        Ok(block.first_position.saturating_add(index))
    }
}
