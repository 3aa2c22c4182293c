//! The entries that leaders write for the replicas alone. No block holds one.

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use tally_protocol::{decode, encode};

/// No entry of the protocol begins with it.
const FIRST_BYTE: u8 = 128;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Mark {
    /// In the head: here goes each other lane, from lane 1 on, until it has counted this far.
    Cut(Vec<u64>),
    /// In another lane: it has counted at least this far. After an announced loss of blocks, that
    /// lets a cut pass whose batches are gone. At any other time it changes nothing.
    Skip(u64),
}

impl Mark {
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        decode("mark", bytes.strip_prefix(&[FIRST_BYTE])?).ok()
    }

    pub fn to_bytes(&self) -> Bytes {
        encode(&(FIRST_BYTE, self)).into()
    }
}
