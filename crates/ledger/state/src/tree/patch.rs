//! What a tree on disk has gained since its pages were written.
//!
//! A changed path takes about 3 KB in memory, and 2 KB to save as pages. A patch keeps only the new
//! leaves and the hashes that the pages have wrong, in about 170 bytes for a leaf. It points to no
//! page, so it holds for any files that have the older leaves. See `journal/late-claims.md`.

use prefetch_index::prefetch_index;
use rayon::prelude::*;
use tally_protocol::Hash;
use triomphe::Arc;

use super::pages::FORK_LEVELS_PER_PAGE as LEVELS;
use super::{CACHE_LINE, Fork, Key, Leaf, Node, left_count, merged, newest, take};

/// Above this depth, the two halves of a tree go to different threads.
const PARALLEL_DEPTH: usize = 3;

/// That of one node, whose depth is a multiple of [`LEVELS`].
#[derive(Clone)]
pub(super) enum Patch<L> {
    Leaves(Arc<[L]>),
    /// The node is a fork. These are in order, and there is at least one.
    Parts(Arc<[Part<L>]>),
}

/// One of the ways down from a fork, for as many levels as a page has.
#[derive(Clone)]
pub(super) struct Part<L> {
    turns: u8,
    /// `hash` is that of the node after this many of the turns, as of block `newest`. 0 if unknown.
    hashed_level: u8,
    hash: Hash,
    /// The memory that this part and all below it take.
    bytes: u32,
    newest: u64,
    below: Patch<L>,
}

/// What a patch has below a node of any depth.
#[derive(Clone, Copy)]
pub(super) struct Patched<'a, L> {
    /// At most one of these two has anything.
    leaves: &'a [L],
    parts: &'a [Part<L>],
    /// The node's hash, if the patch changes it and has it.
    pub hash: Option<&'a Hash>,
    pub newest: u64,
}

impl<L: Leaf> Default for Patch<L> {
    fn default() -> Self {
        Self::Leaves(Vec::new().into())
    }
}

impl<L: Leaf> Patch<L> {
    /// The leaves in memory that were written under `node` at `height` or later.
    pub fn of(node: &Node<L>, depth: usize, height: u64) -> Self {
        let Node::Fork(fork) = node else {
            return Self::Leaves(leaves_since(node, height).into());
        };
        let mut parts = Vec::new();
        Part::gather(fork, depth, 0, height, &mut parts);
        Self::from_parts(parts)
    }

    /// With a later patch of the same node.
    pub fn followed_by(&self, later: &Self, depth: usize) -> Self {
        let (old, new) = match (self, later) {
            (Self::Leaves(old), Self::Leaves(new)) => {
                return Self::Leaves(Vec::from_iter(merged(old, new)).into());
            }
            (Self::Leaves(old), Self::Parts(new)) => (&Part::split(old, depth)[..], &new[..]),
            (Self::Parts(old), Self::Leaves(new)) => (&old[..], &Part::split(new, depth)[..]),
            (Self::Parts(old), Self::Parts(new)) => (&old[..], &new[..]),
        };
        old.iter().for_each(|part| part.below.prefetch());
        let (mut parts, mut old) = (Vec::with_capacity(old.len() + new.len()), old);
        for new in new {
            let (before, rest) = old.split_at(old.partition_point(|it| it.turns < new.turns));
            let same = rest.first().filter(|it| it.turns == new.turns);
            let both = same.map(|same| same.below.followed_by(&new.below, depth + LEVELS));
            parts.extend_from_slice(before);
            parts.push(both.map_or_else(|| new.clone(), |both| new.above(both)));
            old = &rest[usize::from(same.is_some())..];
        }
        parts.extend_from_slice(old);
        Self::from_parts(parts)
    }

    /// Without the leaves that were written before `height`.
    pub fn since(&self, height: u64, depth: usize) -> Self {
        let recent = |part: &Part<L>| {
            (part.newest >= height).then(|| part.above(part.below.since(height, depth + LEVELS)))
        };
        match self {
            Self::Leaves(leaves) => {
                let leaves = leaves.iter().filter(|leaf| leaf.height() >= height);
                Self::Leaves(Vec::from_iter(leaves.copied()).into())
            }
            Self::Parts(parts) if depth < PARALLEL_DEPTH => {
                Self::from_parts(parts.par_iter().filter_map(recent).collect())
            }
            Self::Parts(parts) => Self::from_parts(parts.iter().filter_map(recent).collect()),
        }
    }

    pub fn whole(&self) -> Patched<'_, L> {
        let (leaves, parts) = self.contents();
        let newest = parts
            .iter()
            .map(|it| it.newest)
            .fold(newest(leaves), u64::max);
        Patched {
            leaves,
            parts,
            hash: None,
            newest,
        }
    }

    /// Appends what [`Self::since`] would keep.
    pub fn encode_since(&self, height: u64, out: &mut Vec<u8>) {
        let (leaves, parts) = self.contents();
        let parts = parts.iter().filter(|part| part.newest >= height);
        let count = parts
            .clone()
            .map(|part| part.below.prefetch())
            .fold(0, |it, ()| it + 1);
        out.push(count);
        if count == 0 {
            let leaves = leaves.iter().filter(|leaf| leaf.height() >= height);
            out.extend((leaves.clone().count() as u32).to_le_bytes());
            leaves.for_each(|leaf| leaf.encode(out));
        }
        for part in parts {
            out.extend([part.turns, part.hashed_level]);
            out.extend(part.hash.0);
            part.below.encode_since(height, out);
        }
    }

    pub fn decode(bytes: &mut &[u8], depth: usize) -> Option<Self> {
        let [count] = take(bytes)?;
        if count == 0 {
            let count = u32::from_le_bytes(take(bytes)?) as usize;
            let leaves = bytes.split_off(..count * L::BYTES)?.chunks_exact(L::BYTES);
            return Some(Self::Leaves(leaves.map(L::decode).collect()));
        }
        let part = |_| {
            let ([turns, level], hash) = (take(bytes)?, Hash(take(bytes)?));
            let below = (depth < 8 * size_of::<Key>()).then(|| Self::decode(bytes, depth + LEVELS));
            Some(Part::new(turns, level, hash, below??))
        };
        Some(Self::from_parts(
            (0..count).map(part).collect::<Option<_>>()?,
        ))
    }

    fn from_parts(parts: Vec<Part<L>>) -> Self {
        match parts.is_empty() {
            true => Self::default(),
            false => Self::Parts(parts.into()),
        }
    }

    fn contents(&self) -> (&[L], &[Part<L>]) {
        match self {
            Self::Leaves(leaves) => (leaves, &[]),
            Self::Parts(parts) => (&[], parts),
        }
    }

    fn prefetch(&self) {
        match self {
            Self::Leaves(leaves) => prefetch_index(&leaves[..], 0),
            Self::Parts(parts) => prefetch_index(&parts[..], 0),
        }
    }
}

impl<L: Leaf> Part<L> {
    fn new(turns: u8, hashed_level: u8, hash: Hash, below: Patch<L>) -> Self {
        let whole = below.whole();
        let bytes = (size_of::<Self>() + size_of::<usize>()) as u64 + whole.bytes();
        Self {
            turns,
            hashed_level,
            hash,
            bytes: bytes.try_into().unwrap_or(u32::MAX),
            newest: whole.newest,
            below,
        }
    }

    fn above(&self, below: Patch<L>) -> Self {
        Self::new(self.turns, self.hashed_level, self.hash, below)
    }

    /// Parts with no hashes, for the levels that `depth` is among.
    fn split(leaves: &[L], depth: usize) -> Vec<Self> {
        const _: () = assert!(LEVELS == 4);
        let turns = |leaf: &L| leaf.key()[depth / 8] >> (4 - (depth & 4)) & 15;
        let part = |it: &[L]| Self::new(turns(&it[0]), 0, Hash::ZERO, Patch::Leaves(it.into()));
        Vec::from_iter(leaves.chunk_by(|a, b| turns(a) == turns(b)).map(part))
    }

    /// `turns` lead to the fork from the last depth that is a multiple of [`LEVELS`].
    fn gather(fork: &Fork<L>, depth: usize, turns: u8, height: u64, out: &mut Vec<Self>) {
        let level = (depth % LEVELS + 1) as u8;
        let gather = |side: usize, out: &mut Vec<Self>| {
            let (hash, turns) = (fork.hashes[side], 2 * turns + side as u8);
            match &fork.nodes[side] {
                // An earlier step of the block has put what it wrote there in the patch.
                Node::Stored(..) => {}
                node if node.newest() < height => {}
                node if usize::from(level) == LEVELS => {
                    out.push(Self::new(
                        turns,
                        level,
                        hash,
                        Patch::of(node, depth + 1, height),
                    ));
                }
                Node::Fork(fork) => Self::gather(fork, depth + 1, turns, height, out),
                node => {
                    for mut part in Self::split(&leaves_since(node, height), depth) {
                        (part.hashed_level, part.hash) = (level, hash);
                        out.push(part);
                    }
                }
            }
        };
        if depth < PARALLEL_DEPTH {
            let mut right = Vec::new();
            rayon::join(|| gather(0, out), || gather(1, &mut right));
            out.append(&mut right);
        } else {
            gather(0, out);
            gather(1, out);
        }
    }
}

impl<'a, L: Leaf> Patched<'a, L> {
    pub const NONE: Self = Self {
        leaves: &[],
        parts: &[],
        hash: None,
        newest: 0,
    };

    pub fn is_empty(&self) -> bool {
        self.leaves.is_empty() && self.parts.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        let of_parts: u64 = self.parts.iter().map(|it| u64::from(it.bytes)).sum();
        of_parts + size_of_val(self.leaves) as u64
    }

    /// Whether the node, at `depth`, is known to be a fork. If not, the patch has few leaves here.
    pub fn shows_fork(&self, depth: usize) -> bool {
        (self.parts.iter()).any(|part| usize::from(part.hashed_level) > depth % LEVELS)
    }

    /// Those of the children of a node at `depth`.
    #[inline]
    pub fn halves(&self, depth: usize) -> [Self; 2] {
        if self.is_empty() {
            return [Self::NONE; 2];
        } else if self.parts.is_empty() {
            let halves = (self.leaves).split_at(left_count(self.leaves, depth, L::key));
            return <[_; 2]>::from(halves).map(|leaves| Self {
                leaves,
                newest: newest(leaves),
                ..Self::NONE
            });
        }
        let level = depth % LEVELS + 1;
        let middle = (self.parts).partition_point(|it| it.turns >> (LEVELS - level) & 1 == 0);
        <[_; 2]>::from(self.parts.split_at(middle)).map(|parts| {
            // Any other part's hash may be from before the node's last change.
            let Some(last) = parts.iter().max_by_key(|part| part.newest) else {
                return Self::NONE;
            };
            let (leaves, parts) = match level {
                LEVELS => last.below.contents(),
                _ => (&[][..], parts),
            };
            Self {
                leaves,
                parts,
                hash: (usize::from(last.hashed_level) == level).then_some(&last.hash),
                newest: last.newest,
            }
        })
    }

    pub fn prefetch(&self) {
        prefetch_index(self.leaves, 0);
        if let Some(first) = self.parts.first() {
            for line in 0..=size_of_val(self.parts) / CACHE_LINE {
                prefetch_index(&first.hash.0[..], line * CACHE_LINE);
            }
        }
    }

    pub fn first_key(&self) -> Option<&'a Key> {
        let (mut leaves, mut parts) = (self.leaves, self.parts);
        while let Some(part) = parts.first() {
            (leaves, parts) = part.below.contents();
        }
        leaves.first().map(L::key)
    }

    /// In the order of their keys.
    pub fn push_leaves(&self, out: &mut Vec<L>) {
        out.extend(self.leaves);
        (self.parts.iter()).for_each(|part| part.below.whole().push_leaves(out));
    }
}

fn leaves_since<L: Leaf>(node: &Node<L>, height: u64) -> Vec<L> {
    match node {
        Node::Bucket(it) => (it.leaves().copied().filter(|it| it.height() >= height)).collect(),
        Node::Pack(it) => (it.open().since(height).map(|at| it.open().leaf(at))).collect(),
        _ => Vec::new(),
    }
}
