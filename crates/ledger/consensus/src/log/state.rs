//! The log as it stands in memory, unflushed entries included.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;

use super::{Entry, Vote};
use crate::config::{BATCH_BYTES, CATCH_UP_BYTES};
use crate::members::{Change, Members, Roster};
use crate::{Checkpoint, Location, Position};

/// Durable payloads stay in memory up to this size, for followers and a machine that lag a little.
const CACHE_BYTES: u64 = 64 << 20;
/// What an entry counts for beside its payload, so that limits in bytes bound empty entries too.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

pub fn next_index(position: Option<Position>) -> u64 {
    position.map_or(0, |position| position.index.saturating_add(1))
}

/// An entry whose payload is in memory, on disk, in both, or (when it has none) in neither.
#[derive(Clone, Debug)]
pub struct Slot {
    pub position: Position,
    pub cached: Option<Bytes>,
    pub location: Option<Location>,
    pub members: Option<Members>,
    /// The entry's span in a running count of the log's bytes.
    span: Range<u64>,
}

impl Slot {
    pub fn has_payload(&self) -> bool {
        self.cached.is_some() || self.location.is_some()
    }

    pub fn only_on_disk(&self) -> Option<Location> {
        self.location.filter(|_| self.cached.is_none())
    }
}

/// `purged <= checkpoint <= delivered <= max(committed, inferred)`, and `slots` follows `purged` with no gap.
pub struct LogState {
    pub vote: Vote,
    pub roster: Roster,
    pub purged: Option<Position>,
    pub checkpoint: Option<Checkpoint>,
    /// The last entry that the machine has taken.
    pub delivered: Option<Position>,
    /// Not stored: a restarted replica learns it again from a leader.
    pub committed: Option<Position>,
    /// Committed too, as this replica has [worked out](crate::inference) before Raft knows it.
    pub inferred: Option<Position>,
    slots: VecDeque<Slot>,
    /// The first index that is not durable yet.
    unflushed: u64,
    /// No earlier index has its payload in memory.
    first_cached: u64,
}

impl LogState {
    pub fn new(
        vote: Vote,
        roster: Roster,
        purged: Option<Position>,
        entries: Vec<(Position, Option<Location>)>,
        checkpoint: Option<Checkpoint>,
    ) -> Self {
        let resume_at = checkpoint.as_ref().map(|checkpoint| checkpoint.position);
        let end = next_index(purged) + entries.len() as u64;
        let mut state = Self {
            vote,
            roster,
            purged,
            checkpoint,
            delivered: resume_at,
            committed: resume_at,
            inferred: None,
            slots: VecDeque::with_capacity(entries.len()),
            unflushed: end,
            first_cached: end,
        };
        for (position, location) in entries {
            state.push(position, None, location, state.roster.members_in(position));
        }
        state
    }

    pub fn last(&self) -> Option<Position> {
        self.slots.back().map(|slot| slot.position).or(self.purged)
    }

    pub fn flushed(&self) -> Option<Position> {
        self.position_at(self.unflushed.checked_sub(1)?)
    }

    pub fn checkpointed(&self) -> Option<Position> {
        self.checkpoint
            .as_ref()
            .map(|checkpoint| checkpoint.position)
    }

    pub fn contains(&self, position: Position) -> bool {
        self.position_at(position.index) == Some(position)
    }

    /// The newest change that this log holds or has purged, which is the one that Raft goes by.
    pub fn last_change(&self) -> Option<Change> {
        let changes = self.roster.committed.iter().chain(&self.roster.pending);
        let held = (changes.filter(|it| self.contains(it.position))).max_by_key(|it| it.position);
        held.copied().or(self.roster.change_at(self.purged))
    }

    pub fn members(&self) -> Members {
        self.last_change()
            .map_or(self.roster.first, |it| it.members)
    }

    /// Those of `indexes` that the log holds.
    pub fn range(&self, indexes: Range<u64>) -> impl Iterator<Item = &Slot> {
        let start = self.offset(indexes.start);
        self.slots.range(start..self.offset(indexes.end).max(start))
    }

    /// As many of `indexes` as make a batch, and none if the first is not held.
    pub fn batch(&self, indexes: Range<u64>) -> Vec<Slot> {
        self.up_to(BATCH_BYTES, indexes)
    }

    /// A request leaves whole, however it is paced. So a follower that is catching up gets short ones.
    pub fn for_follower(&self, indexes: Range<u64>) -> Vec<Slot> {
        match indexes.start < next_index(self.committed) {
            true => self.up_to(CATCH_UP_BYTES, indexes),
            false => self.batch(indexes),
        }
    }

    fn up_to(&self, bytes: u64, indexes: Range<u64>) -> Vec<Slot> {
        let Some(first) = self.slot(indexes.start) else {
            return Vec::new();
        };
        let limit = first.span.end.max(first.span.start + bytes);
        self.range(indexes)
            .take_while(|slot| slot.span.end <= limit)
            .cloned()
            .collect()
    }

    /// The next entries for the machine: committed, and durable here.
    pub fn deliverable(&self) -> Vec<Slot> {
        let committed = next_index(self.committed.max(self.inferred));
        self.batch(next_index(self.delivered)..committed.min(self.unflushed))
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.bytes_from(self.unflushed)
    }

    /// The last index that may be purged while keeping `retained_bytes` before the checkpoint.
    pub fn purgeable(&self, retained_bytes: u64) -> Option<u64> {
        let checkpoint = self.slot(self.checkpointed()?.index)?;
        let limit = checkpoint.span.end.checked_sub(retained_bytes)?;
        let count = self.slots.partition_point(|slot| slot.span.end <= limit);
        Some(self.slots[count.checked_sub(1)?].position.index)
    }

    /// The segments that hold the durable payloads. Each holds a stretch of neighbours.
    pub fn segments(&self) -> Vec<u64> {
        let segment_at = |at: usize| Some(self.slots.get(at)?.location?.segment);
        let (mut segments, mut at) = (Vec::new(), 0);
        while at < self.slots.len() {
            if let Some(segment) = segment_at(at) {
                segments.push(segment);
                for step in (0..=self.slots.len().ilog2()).rev().map(|bit| 1 << bit) {
                    at += step * usize::from(segment_at(at + step) == Some(segment));
                }
            }
            at += 1;
        }
        segments
    }

    /// The last position of each term, oldest first.
    pub fn term_ends(&self) -> Vec<Position> {
        let mut ends = Vec::new();
        let mut end = self.last();
        while let Some(position) = end {
            ends.push(position);
            end = self.last_before_term(position.term);
        }
        ends.reverse();
        ends
    }

    /// The last position that this log, from `purged` on, shares with one that has these
    /// [`term_ends`](Self::term_ends). A term starts at the same index in every log that has it.
    pub fn last_shared(&self, term_ends: &[Position]) -> Option<Position> {
        term_ends.iter().rev().find_map(|theirs| {
            let ours = self.last_before_term(theirs.term.saturating_add(1))?;
            let shared = ours.min(*theirs);
            (ours.term == theirs.term && self.contains(shared)).then_some(shared)
        })
    }

    pub(super) fn append(&mut self, entries: &[Entry]) {
        for entry in entries {
            self.push(entry.position, entry.payload.clone(), None, entry.members);
        }
    }

    pub(super) fn mark_durable(
        &mut self,
        positions: &[Position],
        locations: Vec<Option<Location>>,
    ) {
        for (position, location) in positions.iter().zip(locations) {
            // Unless it was truncated or purged meanwhile.
            if position.index == self.unflushed && self.contains(*position) {
                let offset = self.offset(position.index);
                self.slots[offset].location = location;
                self.unflushed += 1;
            }
        }
        while self.first_cached < self.unflushed && self.bytes_from(self.first_cached) > CACHE_BYTES
        {
            let offset = self.offset(self.first_cached);
            self.slots[offset].cached = None;
            self.first_cached += 1;
        }
    }

    pub(super) fn truncate(&mut self, from: u64) {
        self.slots.truncate(self.offset(from));
        self.unflushed = self.unflushed.min(from);
        self.first_cached = self.first_cached.min(from);
    }

    pub(super) fn purge(&mut self, position: Position) {
        let first = next_index(Some(position));
        if !self.contains(position) {
            self.truncate(next_index(self.purged));
        }
        self.slots.drain(..self.offset(first));
        self.purged = Some(position);
        self.unflushed = self.unflushed.max(first);
        self.first_cached = self.first_cached.max(first);
    }

    fn push(
        &mut self,
        position: Position,
        cached: Option<Bytes>,
        location: Option<Location>,
        members: Option<Members>,
    ) {
        let length = cached
            .as_ref()
            .map(Bytes::len)
            .or(location.map(|at| at.length()));
        let start = self.slots.back().map_or(0, |slot| slot.span.end);
        let span = start..start + ENTRY_OVERHEAD_BYTES + length.unwrap_or(0) as u64;
        self.slots.push_back(Slot {
            position,
            cached,
            location,
            members,
            span,
        });
    }

    /// Where `index` falls in `slots`, or the nearer end.
    fn offset(&self, index: u64) -> usize {
        index
            .saturating_sub(next_index(self.purged))
            .min(self.slots.len() as u64) as usize
    }

    fn slot(&self, index: u64) -> Option<&Slot> {
        self.slots
            .get(self.offset(index))
            .filter(|slot| slot.position.index == index)
    }

    fn position_at(&self, index: u64) -> Option<Position> {
        let purged = self.purged.filter(|purged| purged.index == index);
        self.slot(index).map(|slot| slot.position).or(purged)
    }

    fn last_before_term(&self, term: u64) -> Option<Position> {
        match self.slots.partition_point(|slot| slot.position.term < term) {
            0 => self.purged.filter(|purged| purged.term < term),
            count => Some(self.slots[count - 1].position),
        }
    }

    fn bytes_from(&self, index: u64) -> u64 {
        let ends = self.slots.get(self.offset(index)).zip(self.slots.back());
        ends.map_or(0, |(first, last)| last.span.end - first.span.start)
    }
}
