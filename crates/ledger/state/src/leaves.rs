//! What the two kinds of tree hold, and its bytes, which are both hashed and stored.

use std::cell::RefCell;
use std::sync::LazyLock;
use std::thread::LocalKey;

use tally_protocol::sparse::{Key, Value};
use tally_protocol::{AccountLeaf, Hash, Namespace, spent_leaf};

use crate::tree::{Leaf, Plan, SparesByKey};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Account {
    pub id: Key,
    pub state: AccountLeaf,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Spent {
    pub digest: Key,
    pub height: u64,
}

impl Leaf for Account {
    type Bytes = [u8; 80];
    /// Few accounts have made 65,536 transactions.
    const USUAL_BYTES: usize = 66;
    /// Ids begin to reach it at 5 million accounts.
    const PACKS_FROM: usize = 20;

    fn key(&self) -> &Key {
        &self.id
    }

    fn height(&self) -> u64 {
        self.state.height
    }

    fn hash(&self) -> Hash {
        self.state.leaf_hash(&self.id)
    }

    #[inline]
    fn bytes(&self) -> Self::Bytes {
        let mut bytes = [0; Self::BYTES];
        bytes[..32].copy_from_slice(&self.id);
        bytes[32..64].copy_from_slice(&self.state.commitment.0);
        bytes[64..72].copy_from_slice(&self.state.nonce.to_le_bytes());
        bytes[72..].copy_from_slice(&self.state.height.to_le_bytes());
        bytes
    }

    fn hash_each(leaves: &[Self], hashes: &mut [Hash]) {
        Namespace::AccountLeaf.hash_each(leaves, Self::bytes, hashes);
    }

    fn plan() -> &'static LocalKey<RefCell<Plan<Self>>> {
        thread_local!(static PLAN: RefCell<Plan<Account>> = RefCell::default());
        &PLAN
    }

    fn spares() -> &'static SparesByKey<Self> {
        static SPARES: LazyLock<SparesByKey<Account>> = LazyLock::new(SparesByKey::default);
        &SPARES
    }

    #[inline]
    fn decode(bytes: &[u8]) -> Self {
        let state = AccountLeaf {
            commitment: Hash(array(bytes, 32)),
            nonce: u64::from_le_bytes(array(bytes, 64)),
            height: u64::from_le_bytes(array(bytes, 72)),
        };
        Self {
            id: array(bytes, 0),
            state,
        }
    }
}

impl Leaf for Spent {
    type Bytes = [u8; 40];
    const USUAL_BYTES: usize = 32;
    /// Only an era of over twice the usual size has packs, which make a claim about 1.3 µs dearer.
    const PACKS_FROM: usize = 23;

    fn key(&self) -> &Key {
        &self.digest
    }

    fn height(&self) -> u64 {
        self.height
    }

    fn hash(&self) -> Hash {
        spent_leaf(&self.digest, self.height)
    }

    #[inline]
    fn bytes(&self) -> Self::Bytes {
        let mut bytes = [0; Self::BYTES];
        bytes[..32].copy_from_slice(&self.digest);
        bytes[32..].copy_from_slice(&self.height.to_le_bytes());
        bytes
    }

    fn hash_each(leaves: &[Self], hashes: &mut [Hash]) {
        Namespace::SpentLeaf.hash_each(leaves, Self::bytes, hashes);
    }

    fn plan() -> &'static LocalKey<RefCell<Plan<Self>>> {
        thread_local!(static PLAN: RefCell<Plan<Spent>> = RefCell::default());
        &PLAN
    }

    fn spares() -> &'static SparesByKey<Self> {
        static SPARES: LazyLock<SparesByKey<Spent>> = LazyLock::new(SparesByKey::default);
        &SPARES
    }

    #[inline]
    fn decode(bytes: &[u8]) -> Self {
        Self {
            digest: array(bytes, 0),
            height: u64::from_le_bytes(array(bytes, 32)),
        }
    }
}

fn array<const N: usize>(bytes: &[u8], at: usize) -> [u8; N] {
    *bytes[at..]
        .first_chunk()
        .expect("the caller passes a whole leaf")
}
