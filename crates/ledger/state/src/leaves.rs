//! What the two kinds of tree hold, and its bytes on disk.

use tally_protocol::sparse::{Key, Value};
use tally_protocol::{AccountLeaf, Hash, spent_leaf};

use crate::tree::Leaf;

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
    const BYTES: usize = 80;

    fn key(&self) -> &Key {
        &self.id
    }

    fn height(&self) -> u64 {
        self.state.height
    }

    fn hash(&self) -> Hash {
        self.state.leaf_hash(&self.id)
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.id);
        out.extend(self.state.commitment.0);
        out.extend(self.state.nonce.to_le_bytes());
        out.extend(self.state.height.to_le_bytes());
    }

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
    const BYTES: usize = 40;

    fn key(&self) -> &Key {
        &self.digest
    }

    fn height(&self) -> u64 {
        self.height
    }

    fn hash(&self) -> Hash {
        spent_leaf(&self.digest, self.height)
    }

    fn encode(&self, out: &mut Vec<u8>) {
        out.extend(self.digest);
        out.extend(self.height.to_le_bytes());
    }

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
