//! A slice of the feed, checked and indexed, and the answers that are cut from it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use tally_api::{
    AccountRow, ReplyBody,
    pb::{self, outcome_response::Outcome},
};
use tally_protocol::{
    AccountReservations, CheckedHeader, DecodeError, Hash, HeaderChecker, IntentId, NotePath,
    Output, PartialTree, PublicKey, Receipt, Rejection, Requirements, Tag, decode, encode,
};

use crate::{accounts::AccountKey, jobs::Job};

/// Its block comes first, and its `serial` and `first_rows` take effect after that.
pub struct Slice {
    pub(crate) block: Option<Block>,
    pub(crate) serial: u64,
    pub(crate) first_rows: Vec<AccountRow>,
    pub(crate) first_reservations: Vec<AccountReservations>,
    /// Accounts of which this run may keep a reservation.
    pub(crate) kept: Vec<AccountKey>,
    /// That of the block at which those rows hold.
    pub(crate) height: u64,
}

impl Slice {
    pub fn check(headers: &HeaderChecker, slice: pb::Slice) -> Result<Self, DecodeError> {
        let block = slice.block.map(|cut| Block::check(headers, cut));
        Ok(Self {
            block: block.transpose()?,
            serial: slice.serial,
            first_rows: AccountRow::unpack(&slice.first_rows)?.to_vec(),
            first_reservations: reservations(&slice.first_reservations)?,
            kept: unpack(&slice.kept, |it| it)?,
            height: slice.height,
        })
    }

    pub fn block(&self) -> Option<&Block> {
        self.block.as_ref()
    }
}

/// What a block holds for the gateway's watches.
pub struct Block {
    pub(crate) header: CheckedHeader,
    /// The signed header's bytes, which every answer at this height shares.
    pub(crate) signed: Bytes,
    pub(crate) transactions: Arc<PartialTree>,
    /// For each accepted transaction: its index in the block, its intent's id and its account's row.
    pub(crate) indexes: Vec<u32>,
    pub(crate) accepted: Vec<Hash>,
    pub(crate) changes: Vec<AccountRow>,
    pub(crate) rejected: Vec<(IntentId, Rejection)>,
    /// Of the watched accounts whose reservations it has changed.
    pub(crate) reservations: Vec<AccountReservations>,
    pub(crate) lost_races: Vec<pb::AccountsLostRace>,
    pub(crate) revoked: Vec<PublicKey>,
    pub(crate) requirements: Option<Requirements>,
    pub(crate) leader: Option<u32>,
    /// Until the chain takes them.
    pub(crate) notes: Option<Notes>,
    /// Their notes were too many, and are left out.
    pub(crate) overflowed_tags: Vec<Tag>,
}

impl Block {
    fn check(headers: &HeaderChecker, cut: pb::Cut) -> Result<Self, DecodeError> {
        let header = (headers.check(decode("header", &cut.header)?)).map_err(malformed)?;
        let notes = Notes::check(&header, &cut)?;
        let (accepted, changes) = (
            unpack(&cut.accepted, Hash)?,
            AccountRow::unpack(&cut.changes)?,
        );
        let transactions = PartialTree::check(
            &header.transaction_root,
            header.transaction_count,
            &cut.indexes,
            &accepted,
            &unpack(&cut.proof, Hash)?,
        );
        let transactions = (transactions.filter(|_| accepted.len() == changes.len()))
            .ok_or_else(|| malformed("its transactions do not match its header"))?;
        Ok(Self {
            signed: encode(header.signed()).into(),
            header,
            transactions: Arc::new(transactions),
            accepted,
            changes: changes.to_vec(),
            rejected: (!cut.rejected.is_empty())
                .then(|| decode("rejections", &cut.rejected))
                .transpose()?
                .unwrap_or_default(),
            revoked: unpack(&cut.revoked, PublicKey)?,
            requirements: (!cut.requirements.is_empty())
                .then(|| decode("requirements", &cut.requirements))
                .transpose()?,
            overflowed_tags: unpack(&cut.overflowed_tags, Tag)?,
            reservations: reservations(&cut.reservations)?,
            lost_races: cut.lost_races,
            indexes: cut.indexes,
            leader: cut.leader,
            notes: Some(notes),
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

fn reservations(bytes: &[u8]) -> Result<Vec<AccountReservations>, DecodeError> {
    match bytes {
        [] => Ok(Vec::new()),
        _ => decode("reservations", bytes),
    }
}

fn malformed(why: impl std::fmt::Display) -> DecodeError {
    DecodeError::malformed("slice", why)
}

fn unpack<const N: usize, T>(bytes: &[u8], item: fn([u8; N]) -> T) -> Result<Vec<T>, DecodeError> {
    match bytes.as_chunks() {
        (items, []) => Ok(items.iter().copied().map(item).collect()),
        _ => Err(malformed("a list ends within an item")),
    }
}

/// A block's notes for the watched mailboxes.
pub(crate) struct Notes {
    bytes: Bytes,
    /// Each note's tag, its index in the block and its start in `bytes`, sorted.
    by_tag: Vec<(u64, u32, u32)>,
    /// A bit for each tag, by its remainder. Most blocks hold nothing for a mailbox, and this says so
    /// in one look.
    seen: Vec<u64>,
    tree: PartialTree,
}

impl Notes {
    fn check(header: &CheckedHeader, cut: &pb::Cut) -> Result<Self, DecodeError> {
        let (mut by_tag, mut leaves, mut at) = (Vec::new(), Vec::new(), 0);
        for index in &cut.note_indexes {
            let output = Output::decode(&cut.notes[at..])?;
            by_tag.push((u64::from_le_bytes(output.tag.0), *index, at as u32));
            leaves.push(output.commitment);
            at += Output::HEAD_BYTES + output.sealed.len();
        }
        let tree = PartialTree::check(
            &header.note_root,
            header.note_count,
            &cut.note_indexes,
            &leaves,
            &unpack(&cut.note_proof, Hash)?,
        );
        let tree = (tree.filter(|_| at == cut.notes.len()))
            .ok_or_else(|| malformed("its notes do not match its header"))?;
        by_tag.sort_unstable();
        let mut seen = vec![0; (by_tag.len() / 4).next_power_of_two()];
        for (tag, ..) in &by_tag {
            let (word, bit) = place_of(*tag, &seen);
            seen[word] |= bit;
        }
        Ok(Self {
            // A slice of it would keep the whole of the link's buffer.
            bytes: Bytes::copy_from_slice(&cut.notes),
            by_tag,
            seen,
            tree,
        })
    }

    pub fn memory(&self) -> usize {
        self.bytes.len() + size_of_val(&self.by_tag[..]) + self.tree.memory()
    }

    /// Each once.
    pub fn tags(&self) -> impl Iterator<Item = Tag> {
        let runs = self.by_tag.chunk_by(|a, b| a.0 == b.0);
        runs.map(|run| Tag(run[0].0.to_le_bytes()))
    }

    /// A mailbox's notes from index `from` on: each one's index, and its start.
    pub fn find(&self, tag: Tag, from: u32) -> impl Iterator<Item = (u32, u32)> {
        let tag = u64::from_le_bytes(tag.0);
        let (word, bit) = place_of(tag, &self.seen);
        let rest = match self.seen[word] & bit {
            0 => &[],
            _ => &self.by_tag[self.by_tag.partition_point(|it| *it < (tag, from, 0))..],
        };
        (rest.iter()).map_while(move |it| (it.0 == tag).then_some((it.1, it.2)))
    }

    pub fn note(&self, height: u64, (index, start): (u32, u32)) -> pb::LedgerNote {
        let bytes = &self.bytes[start as usize..];
        let output = Output::decode(bytes).expect("it was decoded when it was indexed");
        let path = NotePath {
            height,
            index,
            path: self.tree.path(index),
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
    transactions: Arc<PartialTree>,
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
            let path = self.transactions.path(index);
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
