//! A block in the form from which slices are cut.

use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use tally_api::{
    AccountRow,
    pb::{AccountsLostRace, Cut},
};
use tally_protocol::{
    AccountReservations, IntentId, ListTree, Output, Rejection, Run, Tag, encode,
};

use crate::AccountKey;

/// Anyone may listen to a large shop at every gateway. More notes than this in one block are left to reads.
/// Those cannot keep up with such a shop at the peak, so it allows for 16,000 notes a second.
pub const MAX_NOTES_OF_TAG: usize = 2048;

/// It has its block proof.
#[derive(Debug)]
pub struct Block {
    pub height: u64,
    /// An encoded `SignedHeader`.
    pub header: Bytes,
    /// The replica that this one takes for the leader.
    pub leader: Option<u32>,
    pub contents: Contents,
}

/// What a block changes in the register, or all that the register holds. The fields are those of a [`Cut`].
#[derive(Debug, Clone, Default)]
pub struct RegisterNews {
    pub revoked: Bytes,
    pub requirements: Bytes,
    pub gateways: Vec<u32>,
}

/// All that is known of a block before it has its proof.
#[derive(Debug)]
pub struct Contents {
    /// Of the accepted intents' ids.
    pub transactions: ListTree,
    /// One for each of those.
    pub changes: Vec<AccountRow>,
    pub rejected: Vec<(AccountKey, IntentId, Rejection)>,
    /// Of the commitments of `notes`.
    pub note_tree: ListTree,
    /// The accepted intents' outputs, back to back.
    pub notes: Bytes,
    pub register: RegisterNews,
    /// Each account whose reservations have changed, as it now is.
    pub reservations: Vec<Arc<AccountReservations>>,
    /// The runs that have come to keep a reservation, with its account.
    pub kept: Vec<(Run, AccountKey)>,
    pub(crate) tags: Vec<[u8; 8]>,
    /// Where each note starts, and where the last ends.
    bounds: Vec<u32>,
}

/// One stream's part of a block, as rising indexes.
#[derive(Clone, Default)]
pub(crate) struct Selection {
    pub accepted: Vec<u32>,
    pub rejected: Vec<u32>,
    pub notes: Vec<u32>,
    pub reservations: Vec<u32>,
    pub lost_races: Vec<AccountsLostRace>,
}

impl Contents {
    /// # Panics
    /// If the lists are not those of the trees.
    pub fn new(
        (transactions, changes): (ListTree, Vec<AccountRow>),
        (note_tree, notes): (ListTree, Bytes),
        rejected: Vec<(AccountKey, IntentId, Rejection)>,
        register: RegisterNews,
    ) -> Self {
        let count = note_tree.leaves().len();
        let (mut tags, mut bounds) = (Vec::with_capacity(count), Vec::with_capacity(count + 1));
        let mut at = 0;
        while at < notes.len() {
            let output = Output::decode(&notes[at..]).expect("its intent was decoded");
            let Tag(tag) = output.tag;
            tags.push(tag);
            bounds.push(at as u32);
            at += Output::HEAD_BYTES + output.sealed.len();
        }
        bounds.push(at as u32);
        assert_eq!(
            (changes.len(), tags.len()),
            (transactions.leaves().len(), count)
        );
        Self {
            transactions,
            changes,
            rejected,
            note_tree,
            notes,
            register,
            reservations: Vec::new(),
            kept: Vec::new(),
            tags,
            bounds,
        }
    }

    /// In bytes, roughly. A tree has two nodes for each leaf.
    pub(crate) fn memory(&self) -> usize {
        let register = self.register.revoked.len() + self.register.requirements.len();
        let lists = size_of_val(&self.changes[..]) + size_of_val(&self.rejected[..]);
        let trees = 2 * 32 * (self.changes.len() + self.tags.len());
        let chains = self
            .reservations
            .iter()
            .map(|it| size_of_val(&it.chain[..]));
        let reserved = chains.map(|it| it + 96).sum::<usize>() + size_of_val(&self.kept[..]);
        register + lists + trees + reserved + self.notes.len() + 12 * self.tags.len()
    }

    /// Takes the notes of tags that have too many out of `indexes`, and returns those tags.
    fn take_overflowed(&self, indexes: &mut Vec<u32>) -> Vec<[u8; 8]> {
        if indexes.len() <= MAX_NOTES_OF_TAG {
            return Vec::new();
        }
        let tag = |index: &u32| self.tags[*index as usize];
        let (mut counts, mut overflowed) = (HashMap::<_, usize>::default(), Vec::new());
        for tag in indexes.iter().map(tag) {
            let count = counts.entry(tag).or_default();
            *count += 1;
            overflowed.extend((*count == MAX_NOTES_OF_TAG + 1).then_some(tag));
        }
        if !overflowed.is_empty() {
            indexes.retain(|index| counts[&tag(index)] <= MAX_NOTES_OF_TAG);
        }
        overflowed
    }
}

impl Block {
    pub(crate) fn cut(&self, mut part: Selection, register: RegisterNews) -> Cut {
        let whole = &self.contents;
        let overflowed = whole.take_overflowed(&mut part.notes);
        let mut notes = Vec::new();
        for &index in &part.notes {
            let [start, end] = [index, index + 1].map(|it| whole.bounds[it as usize] as usize);
            notes.extend_from_slice(&whole.notes[start..end]);
        }
        let rejected = pick(&whole.rejected, &part.rejected).into_iter();
        Cut {
            header: self.header.clone(),
            leader: self.leader,
            revoked: register.revoked,
            charter: Bytes::new(),
            requirements: register.requirements,
            gateways: register.gateways,
            accepted: pack(&pick(whole.transactions.leaves(), &part.accepted)),
            changes: pack(&pick(&whole.changes, &part.accepted)),
            proof: pack(&whole.transactions.multiproof(&part.accepted)),
            indexes: part.accepted,
            rejected: encode(&Vec::from_iter(rejected.map(|(_, id, why)| (id, why)))).into(),
            notes: notes.into(),
            note_proof: pack(&whole.note_tree.multiproof(&part.notes)),
            note_indexes: part.notes,
            overflowed_tags: pack(&overflowed),
            reservations: list(&pick(&whole.reservations, &part.reservations)),
            lost_races: part.lost_races,
        }
    }
}

fn pick<T: Clone>(list: &[T], indexes: &[u32]) -> Vec<T> {
    indexes
        .iter()
        .map(|index| list[*index as usize].clone())
        .collect()
}

/// No bytes if there are none, so that a calm slice is no larger for them.
pub(crate) fn list(reservations: &[Arc<AccountReservations>]) -> Bytes {
    match reservations {
        [] => Bytes::new(),
        all => encode(&all).into(),
    }
}

pub(crate) fn pack<T: bytemuck::Pod>(list: &[T]) -> Bytes {
    Bytes::copy_from_slice(bytemuck::cast_slice(list))
}
