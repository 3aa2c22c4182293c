//! Checks receipts in two halves, so that the generator leaves the machine's cores to the ledger.
//!
//! A block's signed header is checked when it first comes. Each receipt's id, index and path go into
//! a fingerprint, which is compared after the run with one made from the audited block.

use std::{collections::VecDeque, hash::BuildHasher};

use anyhow::Result;
use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::quality::FixedState;
use tally_protocol::{CheckedHeader, IntentId, Keyring, ListTree, Receipt, decode, encode};

/// Each gateway may have other attestations for a block, and a few blocks are answered at once.
const REMEMBERED_HEADERS: usize = 16;

/// Stands for a set of one block's receipts: equal sets give equal values in any order.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct ReceiptSet {
    pub count: u64,
    sum: u64,
}

impl ReceiptSet {
    /// The right receipts for the transactions at `indexes` of a block.
    pub fn owed(transactions: &ListTree, indexes: &[u32]) -> Self {
        let mut set = Self::default();
        for &index in indexes {
            let position = Receipt::encode_with(&[], index, &transactions.path(index as usize));
            set.add(IntentId(transactions.leaves()[index as usize].0), &position);
        }
        set
    }

    /// `position` is all of a receipt that follows its signed header.
    pub fn add(&mut self, id: IntentId, position: &[u8]) {
        let sum = FixedState::default().hash_one((id, position));
        self.merge(Self { count: 1, sum });
    }

    pub fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.sum = self.sum.wrapping_add(other.sum);
    }
}

/// Signed headers that have passed, each with its bytes, newest first.
#[derive(Default)]
pub(crate) struct KnownHeaders(VecDeque<(Vec<u8>, CheckedHeader)>);

impl KnownHeaders {
    /// A receipt's checked header, and the bytes that follow it.
    pub fn split<'a>(
        &mut self,
        keyring: &Keyring,
        receipt: &'a [u8],
    ) -> Result<(&CheckedHeader, &'a [u8])> {
        let known = (self.0.iter()).position(|(bytes, _)| receipt.starts_with(bytes));
        if known.is_none() {
            let Receipt { block, .. } = decode("receipt", receipt)?;
            let header = block.check(keyring)?;
            self.0.truncate(REMEMBERED_HEADERS - 1);
            self.0.push_front((encode(header.signed()), header));
        }
        let (bytes, header) = &self.0[known.unwrap_or(0)];
        Ok((header, &receipt[bytes.len()..]))
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::{Hash, Header, testing::TestNetwork};

    use super::*;

    #[test]
    fn a_header_is_known_only_with_the_attestations_that_were_checked() {
        let network = TestNetwork::default();
        let header = Header {
            height: 1,
            ..network.genesis.header()
        };
        let (mut block, mut known) = (network.sign(header), KnownHeaders::default());
        for index in [0, 1] {
            let receipt = Receipt::encode_with(&encode(&block), index, &[Hash::ZERO]);
            let (header, position) = known.split(&network.keyring(), &receipt).unwrap();
            assert_eq!(header.height, 1);
            assert_eq!(position, Receipt::encode_with(&[], index, &[Hash::ZERO]));
        }
        block.attestations[1].signature.0[0] ^= 1;
        let forged = Receipt::encode_with(&encode(&block), 0, &[]);
        assert!(known.split(&network.keyring(), &forged).is_err());
    }
}
