//! A block of the feed, checked and indexed, and the answers that are cut from it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tally_api::{
    AccountRow, BlockSummary, ReplyBody,
    pb::{self, outcome_response::Outcome},
};
use tally_protocol::{
    CheckedHeader, DecodeError, HeaderChecker, IntentId, ListTree, NotePath, Output, PublicKey,
    Receipt, Rejection, Requirements, Tag, encode,
};

use crate::jobs::Job;

pub struct Block {
    pub(crate) header: CheckedHeader,
    /// The signed header's bytes, which every answer at this height shares.
    pub(crate) signed: Bytes,
    pub(crate) transactions: Arc<ListTree>,
    pub(crate) changes: Vec<AccountRow>,
    pub(crate) rejected: Vec<(IntentId, Rejection)>,
    pub(crate) revoked: Vec<PublicKey>,
    pub(crate) requirements: Option<Requirements>,
    pub(crate) gateways: Vec<u32>,
    pub(crate) leader: Option<u32>,
    /// Absent if the feed left them out.
    pub(crate) notes: Option<Notes>,
}

impl Block {
    /// The summary must have its `changes`.
    pub fn check(headers: &HeaderChecker, summary: BlockSummary) -> Result<Self, DecodeError> {
        let header = headers.check(summary.header.clone()).map_err(malformed)?;
        let has_notes = header.note_count == 0 || !summary.notes.is_empty();
        let notes = has_notes.then(|| Notes::index(&summary)).transpose()?;
        let transactions = ListTree::new(summary.accepted);
        if transactions.root() != header.transaction_root
            || transactions.leaves().len() != summary.changes.len()
            || (notes.as_ref()).is_some_and(|notes| notes.tree.root() != header.note_root)
        {
            return Err(malformed("it does not match its header"));
        }
        Ok(Self {
            signed: encode(header.signed()).into(),
            header,
            transactions: Arc::new(transactions),
            changes: summary.changes,
            rejected: summary.rejected,
            revoked: summary.revoked,
            requirements: summary.requirements,
            gateways: summary.gateways,
            leader: summary.leader,
            notes,
        })
    }

    pub fn header(&self) -> &CheckedHeader {
        &self.header
    }

    /// Keys that have been revoked, by this block or before it.
    pub fn revoked(&self) -> &[PublicKey] {
        &self.revoked
    }
}

fn malformed(why: impl std::fmt::Display) -> DecodeError {
    DecodeError::malformed("block summary", why)
}

pub(crate) struct Notes {
    bytes: Bytes,
    starts: Vec<u32>,
    /// Each note's tag and index, sorted.
    by_tag: Vec<(u64, u32)>,
    /// A bit for each tag, by its remainder. Most blocks hold nothing for a mailbox, and this says so
    /// in one look.
    seen: Vec<u64>,
    tree: ListTree,
}

impl Notes {
    fn index(summary: &BlockSummary) -> Result<Self, DecodeError> {
        let (mut starts, mut by_tag, mut leaves, mut at) = (Vec::new(), Vec::new(), Vec::new(), 0);
        for (output, index) in summary.outputs().zip(0..) {
            let output = output?;
            starts.push(at as u32);
            by_tag.push((u64::from_le_bytes(output.tag.0), index));
            leaves.push(output.commitment);
            at += Output::HEAD_BYTES + output.sealed.len();
        }
        by_tag.sort_unstable();
        let mut seen = vec![0; (by_tag.len() / 4).next_power_of_two()];
        for (tag, _) in &by_tag {
            let (word, bit) = place_of(*tag, &seen);
            seen[word] |= bit;
        }
        Ok(Self {
            bytes: summary.notes.clone(),
            starts,
            by_tag,
            seen,
            tree: ListTree::new(leaves),
        })
    }

    pub fn memory(&self) -> usize {
        self.bytes.len() + 84 * self.starts.len()
    }

    /// Each once.
    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        let runs = self.by_tag.chunk_by(|a, b| a.0 == b.0);
        runs.map(|run| Tag(run[0].0.to_le_bytes()))
    }

    /// The indexes of a mailbox's notes, from index `from` on.
    pub fn find(&self, tag: Tag, from: u32) -> impl Iterator<Item = u32> {
        let tag = u64::from_le_bytes(tag.0);
        let (word, bit) = place_of(tag, &self.seen);
        let rest = match self.seen[word] & bit {
            0 => &[],
            _ => &self.by_tag[self.by_tag.partition_point(|it| *it < (tag, from))..],
        };
        (rest.iter()).map_while(move |(found, index)| (*found == tag).then_some(*index))
    }

    pub fn note(&self, height: u64, index: u32) -> pb::LedgerNote {
        let bytes = &self.bytes[self.starts[index as usize] as usize..];
        let output = Output::decode(bytes).expect("it was decoded when it was indexed");
        let path = NotePath {
            height,
            index,
            path: self.tree.path(index as usize),
        };
        pb::LedgerNote {
            commitment: self.bytes.slice_ref(&bytes[..32]),
            tag: self.bytes.slice_ref(&bytes[32..40]),
            sealed: self.bytes.slice_ref(output.sealed),
            path: encode(&path).into(),
        }
    }
}

fn place_of(tag: u64, seen: &[u64]) -> (usize, u64) {
    ((tag >> 6) as usize & (seen.len() - 1), 1 << (tag & 63))
}

/// Some of one block's receipts, not yet built.
pub struct Receipts<C> {
    pub height: u64,
    signed: Bytes,
    transactions: Arc<ListTree>,
    distance: Duration,
    /// Each with its transaction's index.
    pub(crate) callers: Vec<(u32, C)>,
    /// By the same index, for the few transactions that have any.
    pub(crate) lost_races: foldhash::HashMap<u32, Vec<Bytes>>,
    /// For each transaction, whether or not its caller stayed.
    pub waits: Vec<Waits>,
    /// Freed wherever the receipts are built.
    pub(crate) finished: Vec<Job<C>>,
}

pub struct Waits {
    /// Its place among the finished jobs.
    pub(crate) job: usize,
    pub in_all: Duration,
    /// To its proof, from there to its batch, and from there to its block, if this gateway sent it.
    pub stages: Option<[Duration; 3]>,
}

impl<C> Receipts<C> {
    pub(crate) fn of(block: &Block, distance: Duration) -> Self {
        Self {
            distance,
            height: block.header.height,
            signed: block.signed.clone(),
            transactions: block.transactions.clone(),
            callers: Vec::new(),
            lost_races: Default::default(),
            waits: Vec::new(),
            finished: Vec::new(),
        }
    }

    pub fn intent_of(&self, waits: &Waits) -> &tally_protocol::Intent {
        &self.finished[waits.job].intent
    }

    pub fn into_replies(self) -> impl ExactSizeIterator<Item = (C, ReplyBody)> {
        self.callers.into_iter().map(move |(index, caller)| {
            let path = self.transactions.path(index as usize);
            let receipt = Receipt::encode_with(&self.signed, index, &path);
            let response = pb::OutcomeResponse {
                height: self.height,
                outcome: Some(Outcome::Committed(receipt.into())),
                tip: Bytes::new(),
                lost_races: self.lost_races.get(&index).cloned().unwrap_or_default(),
                distance_ms: crate::offers::millis(self.distance),
            };
            (caller, ReplyBody::Outcome(response))
        })
    }
}
