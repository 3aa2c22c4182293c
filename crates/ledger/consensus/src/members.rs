//! Who the log's members are, and have been.

use std::fmt;
use std::ops::{BitOr, Sub};

use borsh::{BorshDeserialize, BorshSerialize};

use crate::config::MAX_REPLICAS;
use crate::{Position, ReplicaIndex};

/// A set of replicas.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash, derive_more::BitOr, derive_more::BitAnd)]
pub struct ReplicaSet(u32);

impl ReplicaSet {
    /// Replicas `0..count`.
    pub fn first(count: u32) -> Self {
        (0..count).collect()
    }

    /// Bit `i` stands for replica `i`.
    pub fn from_bits(bits: u32) -> Self {
        Self(bits)
    }

    pub fn bits(self) -> u32 {
        self.0
    }

    pub fn only(replica: ReplicaIndex) -> Self {
        Self(1u32.checked_shl(replica).unwrap_or(0))
    }

    pub fn contains(self, replica: ReplicaIndex) -> bool {
        !(self & Self::only(replica)).is_empty()
    }

    pub fn without(self, replica: ReplicaIndex) -> Self {
        self - Self::only(replica)
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn majority(self) -> usize {
        self.len() / 2 + 1
    }

    pub fn has_majority_in(self, part: Self) -> bool {
        (self & part).len() >= self.majority()
    }

    /// In rising order.
    pub fn iter(self) -> impl Iterator<Item = ReplicaIndex> + Clone {
        (0..u32::BITS - self.0.leading_zeros()).filter(move |it| self.contains(*it))
    }

    pub(crate) fn is_valid(self) -> bool {
        !self.is_empty() && (self - Self::first(MAX_REPLICAS)).is_empty()
    }
}

impl FromIterator<ReplicaIndex> for ReplicaSet {
    fn from_iter<T: IntoIterator<Item = ReplicaIndex>>(replicas: T) -> Self {
        (replicas.into_iter().map(Self::only)).fold(Self::default(), BitOr::bitor)
    }
}

impl Sub for ReplicaSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(self.0 & !other.0)
    }
}

impl fmt::Debug for ReplicaSet {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_set().entries(self.iter()).finish()
    }
}

#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, prost::Message)]
pub struct Members {
    #[prost(uint32, tag = "1")]
    voters: u32,
    #[prost(uint32, tag = "2")]
    learners: u32,
}

impl Members {
    pub fn new(voters: ReplicaSet, learners: ReplicaSet) -> Self {
        let (voters, learners) = (voters.0, (learners - voters).0);
        Self { voters, learners }
    }

    pub fn of(voters: ReplicaSet) -> Self {
        Self::new(voters, ReplicaSet::default())
    }

    pub fn voters(self) -> ReplicaSet {
        ReplicaSet(self.voters)
    }

    /// They get the log, and count for nothing.
    pub fn learners(self) -> ReplicaSet {
        ReplicaSet(self.learners)
    }

    pub fn all(self) -> ReplicaSet {
        self.voters() | self.learners()
    }
}

/// An entry that names new members. They hold from when it is appended.
#[derive(Clone, Copy, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, prost::Message)]
pub struct Change {
    #[prost(message, required, tag = "1")]
    pub position: Position,
    #[prost(message, required, tag = "2")]
    pub members: Members,
}

/// Every change since the log began. It is a few bytes for each, and outlives the log's purging.
#[derive(Clone, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize, prost::Message)]
pub struct Roster {
    /// The members from before the first entry. So no replica ever initializes the log, and an
    /// empty one cannot start a second history.
    #[prost(message, required, tag = "1")]
    pub first: Members,
    /// Known to be committed, whether or not this log has come that far.
    #[prost(message, repeated, tag = "2")]
    pub committed: Vec<Change>,
    /// In this log, and not known to be committed.
    #[prost(message, repeated, tag = "3")]
    pub pending: Vec<Change>,
    /// The disk was empty, and `first` is only whom the application named.
    #[prost(bool, tag = "4")]
    #[borsh(skip)]
    pub is_guess: bool,
}

impl Roster {
    pub fn new(voters: ReplicaSet) -> Self {
        Self {
            first: Members::of(voters),
            ..Self::default()
        }
    }

    pub fn guess(voters: ReplicaSet) -> Self {
        Self {
            is_guess: true,
            ..Self::new(voters)
        }
    }

    /// The members after the newest change that is known to be committed.
    pub fn settled(&self) -> Members {
        self.committed.last().map_or(self.first, |it| it.members)
    }

    /// Whoever may lead or stand, and so count a promise that a replica has forgotten. A removed
    /// voter may until the next change, which is why one always follows a removal.
    pub fn to_poll(&self) -> ReplicaSet {
        let before = self.committed.iter().nth_back(1);
        let before = before.map_or(self.first, |it| it.members);
        before.voters() | self.settled().voters() | self.pending_voters(self)
    }

    /// The voters that `other` has pending beyond what this roster knows to be committed.
    pub fn pending_voters(&self, other: &Self) -> ReplicaSet {
        let pending = other.pending.iter().filter(|it| self.is_later(it));
        pending.fold(ReplicaSet::default(), |all, it| all | it.members.voters())
    }

    /// The newest change up to `end`, which is committed.
    pub fn change_at(&self, end: Option<Position>) -> Option<Change> {
        let is_reached = |it: &&Change| end.is_some_and(|end| it.position.index <= end.index);
        self.committed.iter().rfind(is_reached).copied()
    }

    pub fn members_in(&self, position: Position) -> Option<Members> {
        let mut changes = self.committed.iter().chain(&self.pending);
        Some(changes.find(|it| it.position == position)?.members)
    }

    /// Drops the pending changes that the log no longer `holds`, and notes which are committed:
    /// those up to `committed`, and any that another follows.
    pub fn settle(&mut self, holds: impl Fn(Position) -> bool, committed: Option<Position>) {
        self.pending.retain(|it| holds(it.position));
        while let Some(&change) = self.pending.first()
            && (self.pending.len() > 1 || Some(change.position) <= committed)
        {
            self.pending.remove(0);
            if self.is_later(&change) {
                self.committed.push(change);
            }
        }
    }

    /// Takes what a peer knows. Of two guesses, that with the longer log behind it is the better.
    pub fn adopt(&mut self, peers: &Self, has_longer_log: bool) {
        if self.is_guess && (!peers.is_guess || has_longer_log) && peers.first.voters().is_valid() {
            (self.first, self.is_guess) = (peers.first, peers.is_guess);
        }
        if self.first == peers.first && peers.committed.starts_with(&self.committed) {
            self.committed.clone_from(&peers.committed);
        }
    }

    fn is_later(&self, change: &Change) -> bool {
        (self.committed.last()).is_none_or(|last| last.position < change.position)
    }
}
