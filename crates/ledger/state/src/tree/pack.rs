//! The bottom of a large tree: a few dozen sorted leaves in as few bytes as will do.
//!
//! A [bucket](super::bucket) keeps a hash for every leaf. A pack keeps one for every group of about
//! six, and works out the rest when it needs them. It also leaves out the bytes that its keys share,
//! and the high bytes of numbers. A write then costs more, so only the deep nodes of a tree are
//! packs, and a small tree has none. See `journal/packed-trees.md`.

use std::cmp::Ordering;
use std::marker::PhantomData;
use std::ops::Range;

use prefetch_index::prefetch_index;
use tally_protocol::{Hash, hash_pair};
use triomphe::{Arc, HeaderSlice};

use super::{CACHE_LINE, Key, Leaf, even_place, side};

/// Larger packs save forks, but a changed pack is copied whole.
pub(super) const CAPACITY: usize = 64;

/// The first bytes of the keys, which are the same throughout a node that is deep enough to be a pack.
const SHARED: usize = 2;
const KEY_REST: usize = size_of::<Key>() - SHARED;
const HEIGHT: usize = size_of::<u64>();
const NARROW_HEIGHT: usize = size_of::<u32>();
const LARGEST_LEAF: usize = 80;

const _: () = assert!(CAPACITY <= u64::BITS as usize);

/// A [`Head`], each leaf's height, each group's hash, and each leaf's other bytes, which are its
/// row. The last rows may lie apart: see [`bytes_apart`].
#[derive(Clone)]
pub(super) struct Pack<L>(Arc<HeaderSlice<Box<[u8]>, [u8]>>, PhantomData<L>);

#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Head {
    /// The greatest height, little-endian.
    newest: [u8; 8],
    shared: [u8; SHARED],
    count: u8,
    /// 1 if some leaf has a number too large for the narrow form.
    is_wide: u8,
}

impl Head {
    /// The groups are the subtrees this far below the pack's top.
    fn levels(self) -> usize {
        (self.count / 4).max(1).ilog2().min(3) as usize
    }

    /// The bytes of a height, and of a row.
    fn widths<L: Leaf>(self) -> (usize, usize) {
        match self.is_wide {
            0 => (NARROW_HEIGHT, L::USUAL_BYTES - SHARED),
            _ => (HEIGHT, L::BYTES - HEIGHT - SHARED),
        }
    }
}

/// A pack's parts.
pub(super) struct Packed<'a, L> {
    head: Head,
    heights: &'a [u8],
    /// Only those of groups with several leaves mean anything.
    pub hashes: &'a [Hash],
    rows: [&'a [u8]; 2],
    leaf: PhantomData<L>,
}

/// Neighbouring leaves of a pack that make a whole subtree.
#[derive(Clone, Copy)]
pub(super) struct Span {
    pub start: usize,
    pub end: usize,
    /// The turns from the pack's top after a leading 1, as far as the groups. Below them it is 0.
    turns: usize,
}

impl Span {
    pub fn len(self) -> usize {
        self.end - self.start
    }

    /// It must not be empty.
    pub fn holds_any(self, leaves: u64) -> bool {
        leaves >> self.start << (64 - self.len()) != 0
    }
}

/// Puts packs together.
#[derive(Default)]
pub(super) struct Packer {
    bytes: Vec<u8>,
    /// For each new leaf, the old ones that it replaces, which are one or none.
    places: Vec<Range<usize>>,
}

impl Packer {
    /// Its hashes are yet to be filled in.
    pub fn pack<L: Leaf>(&mut self, leaves: impl ExactSizeIterator<Item = L> + Clone) -> Pack<L> {
        const { assert!(8 * SHARED <= L::PACKS_FROM) };
        let first = leaves.clone().next().expect("no pack is empty");
        let newest = leaves.clone().map(|it| it.height()).fold(0, u64::max);
        let head = Head {
            newest: newest.to_le_bytes(),
            shared: *first.key().first_chunk().expect("a key is longer"),
            count: leaves.len() as u8,
            is_wide: u8::from(!leaves.clone().all(|it| is_narrow(&it))),
        };
        self.begin(head);
        leaves.clone().for_each(|it| self.push_height(head, &it));
        self.push_no_hashes(head);
        leaves.for_each(|it| self.push_row(head, &it));
        self.finish(head)
    }

    /// `old`, at `depth`, with `leaves`. With it comes a bit for each leaf whose group's hash is yet to
    /// be filled in. `None` if they do not fit in a pack of its form.
    pub fn amend<L: Leaf>(
        &mut self,
        old: &Packed<L>,
        depth: usize,
        leaves: &[L],
    ) -> Option<(Pack<L>, u64)> {
        let (mut head, mut added, mut changed) = (old.head, 0, 0);
        self.places.clear();
        for leaf in leaves {
            let place = (old.find(leaf.key(), depth)).map_or_else(|at| at..at, |at| at..at + 1);
            changed |= 1u64.unbounded_shl((place.start + added) as u32);
            added += 1 - place.len();
            self.places.push(place);
            head.newest = (u64::from_le_bytes(head.newest).max(leaf.height())).to_le_bytes();
        }
        if old.len() + added > CAPACITY || head.is_wide == 0 && !leaves.iter().all(is_narrow) {
            return None;
        }
        head.count += added as u8;
        let (height_bytes, row_bytes) = head.widths::<L>();
        self.begin(head);
        self.splice([old.heights, &[]], height_bytes, |it, at| {
            it.push_height(head, &leaves[at]);
        });
        if head.levels() == old.head.levels() {
            (self.bytes).extend_from_slice(bytemuck::cast_slice(old.hashes));
        } else {
            self.push_no_hashes(head);
            changed = u64::MAX;
        }
        self.splice(old.rows, row_bytes, |it, at| it.push_row(head, &leaves[at]));
        Some((self.finish(head), changed))
    }

    /// Copies a column, and has `push` add each new leaf's cell in its place.
    fn splice(&mut self, old: [&[u8]; 2], width: usize, push: impl Fn(&mut Self, usize)) {
        let (mut from, split) = (0, old[0].len());
        let copy = |out: &mut Vec<u8>, Range { start, end }: Range<usize>| {
            out.extend_from_slice(&old[0][start.min(split)..end.min(split)]);
            out.extend_from_slice(&old[1][start.saturating_sub(split)..end.saturating_sub(split)]);
        };
        for at in 0..self.places.len() {
            let Range { start, end } = self.places[at];
            copy(&mut self.bytes, from..start * width);
            push(self, at);
            from = end * width;
        }
        copy(&mut self.bytes, from..split + old[1].len());
    }

    fn finish<L: Leaf>(&self, head: Head) -> Pack<L> {
        let apart = bytes_apart(head.count.into(), head.widths::<L>().1);
        let (first, apart) = self.bytes.split_at(self.bytes.len() - apart);
        Pack(Arc::from_header_and_slice(apart.into(), first), PhantomData)
    }

    fn begin(&mut self, head: Head) {
        self.bytes.clear();
        self.bytes.extend_from_slice(bytemuck::bytes_of(&head));
    }

    fn push_no_hashes(&mut self, head: Head) {
        let end = self.bytes.len() + (size_of::<Hash>() << head.levels());
        self.bytes.resize(end, 0);
    }

    #[inline]
    fn push_height<L: Leaf>(&mut self, head: Head, leaf: &L) {
        (self.bytes).extend_from_slice(&leaf.height().to_le_bytes()[..head.widths::<L>().0]);
    }

    #[inline]
    fn push_row<L: Leaf>(&mut self, head: Head, leaf: &L) {
        (self.bytes).extend_from_slice(&leaf.bytes().as_ref()[SHARED..][..head.widths::<L>().1]);
    }
}

/// Allocators round a size up to three significant bits, which would waste a tenth of a large tree.
/// So a large pack keeps as many rows apart as make such a size, and only the rest is rounded.
fn bytes_apart(rows: usize, row_bytes: usize) -> usize {
    match rows * row_bytes {
        ..1536 => 0,
        bytes => (bytes & 7 << (bytes.ilog2() - 2)) / row_bytes * row_bytes,
    }
}

#[inline]
fn is_narrow<L: Leaf>(leaf: &L) -> bool {
    let bytes = leaf.bytes();
    let mut left_out = bytes.as_ref()[L::USUAL_BYTES..L::BYTES - HEIGHT].iter();
    leaf.height() <= u32::MAX.into() && left_out.all(|byte| *byte == 0)
}

impl<L: Leaf> Pack<L> {
    #[inline]
    pub fn open(&self) -> Packed<'_, L> {
        let (head, hashes) = (self.head(), self.hash_bytes());
        Packed {
            head,
            heights: &self.0.slice[size_of::<Head>()..hashes.start],
            rows: [&self.0.slice[hashes.end..], &self.0.header],
            hashes: bytemuck::cast_slice(&self.0.slice[hashes]),
            leaf: PhantomData,
        }
    }

    /// The pack must be new.
    pub fn hashes_mut(&mut self) -> &mut [Hash] {
        let hashes = self.hash_bytes();
        let bytes = Arc::get_mut(&mut self.0).expect("a new pack has no other owner");
        bytemuck::cast_slice_mut(&mut bytes.slice[hashes])
    }

    pub fn newest(&self) -> u64 {
        u64::from_le_bytes(self.head().newest)
    }

    /// Fetches the head, and the heights that follow it.
    pub fn prefetch_start(&self) {
        prefetch_index(&self.0.slice[..], 0);
    }

    pub fn prefetch_heights(&self) {
        prefetch(&self.0.slice, size_of::<Head>() + CAPACITY * NARROW_HEIGHT);
    }

    /// It waits for the start.
    pub fn prefetch_all(&self) {
        prefetch(&self.0.slice, self.0.slice.len());
        if !self.0.header.is_empty() {
            prefetch(&self.0.header, self.0.header.len());
        }
    }

    #[inline]
    fn head(&self) -> Head {
        bytemuck::pod_read_unaligned(&self.0.slice[..size_of::<Head>()])
    }

    #[inline]
    fn hash_bytes(&self) -> Range<usize> {
        let head = self.head();
        let start = size_of::<Head>() + usize::from(head.count) * head.widths::<L>().0;
        start..start + (size_of::<Hash>() << head.levels())
    }
}

fn prefetch(start: &[u8], bytes: usize) {
    (0..=bytes / CACHE_LINE).for_each(|line| prefetch_index(start, line * CACHE_LINE));
}

impl<L: Leaf> Packed<'_, L> {
    pub fn len(&self) -> usize {
        self.head.count.into()
    }

    #[inline]
    pub fn leaf(&self, at: usize) -> L {
        let mut bytes = [0; LARGEST_LEAF];
        bytes[..SHARED].copy_from_slice(&self.head.shared);
        // Two copies of constant lengths are quicker than one of either.
        bytes[SHARED..L::USUAL_BYTES].copy_from_slice(&self.row(at)[..L::USUAL_BYTES - SHARED]);
        if self.head.is_wide != 0 {
            let rest = &self.row(at)[L::USUAL_BYTES - SHARED..];
            bytes[L::USUAL_BYTES..L::BYTES - HEIGHT].copy_from_slice(rest);
        }
        bytes[L::BYTES - HEIGHT..L::BYTES].copy_from_slice(&self.height(at).to_le_bytes());
        L::decode(&bytes[..L::BYTES])
    }

    pub fn leaves(&self) -> impl ExactSizeIterator<Item = L> {
        (0..self.len()).map(|at| self.leaf(at))
    }

    /// The places of the leaves that were written at `height` or later.
    pub fn since(&self, height: u64) -> impl Iterator<Item = usize> {
        (0..self.len()).filter(move |at| self.height(*at) >= height)
    }

    /// The pack's top is at `depth`.
    pub fn get(&self, key: &Key, depth: usize) -> Option<L> {
        self.find(key, depth).ok().map(|at| self.leaf(at))
    }

    /// The first leaf whose key is `key` or higher.
    pub fn get_from(&self, key: &Key, depth: usize) -> Option<L> {
        let (Ok(at) | Err(at)) = self.find(key, depth);
        (at < self.len()).then(|| self.leaf(at))
    }

    /// Fetches what `get` is likely to read.
    pub fn prefetch_near(&self, key: &Key, depth: usize) {
        let at = even_place(key, depth, self.len());
        prefetch_index(self.heights, at * self.head.widths::<L>().0);
        let near = at.saturating_sub(4)..(at + 6).min(self.len());
        near.for_each(|at| prefetch_index(self.row(at), 0));
    }

    pub fn prefetch_leaf(&self, at: usize) {
        let row = self.row(at);
        prefetch_index(row, 0);
        prefetch_index(row, row.len() - 1);
    }

    pub fn whole(&self) -> Span {
        Span {
            start: 0,
            end: self.len(),
            turns: 1,
        }
    }

    /// The children of a span at `depth` that has several leaves.
    #[inline]
    pub fn halves(&self, span: Span, depth: usize) -> [Span; 2] {
        let (byte, shift) = (depth / 8 - SHARED, 7 - depth % 8);
        let on_the_right = (span.start..span.end).map(|at| self.row(at)[byte]);
        let on_the_right: usize = on_the_right.map(|it| usize::from(it >> shift & 1)).sum();
        let middle = span.end - on_the_right;
        let is_above_groups = (1..self.hashes.len()).contains(&span.turns);
        let half = |side: usize, start, end| Span {
            start,
            end,
            turns: usize::from(is_above_groups) * (2 * span.turns + side),
        };
        [half(0, span.start, middle), half(1, middle, span.end)]
    }

    /// Its index in `hashes`, if the span is a group.
    #[inline]
    pub fn group(&self, span: Span) -> Option<usize> {
        span.turns.checked_sub(self.hashes.len())
    }

    /// Follows `key` from the pack's top, whose depth is `siblings.len()`, to at most one leaf.
    pub fn prove(&self, key: &Key, siblings: &mut Vec<Hash>) -> Option<L> {
        let mut rest = self.whole();
        while rest.len() > 1 {
            let depth = siblings.len();
            let (halves, taken) = (self.halves(rest, depth), side(key, depth));
            siblings.push(self.hash_of(halves[1 - taken], depth + 1));
            rest = halves[taken];
        }
        (rest.len() == 1).then(|| self.leaf(rest.start))
    }

    fn hash_of(&self, span: Span, depth: usize) -> Hash {
        match (span.len(), self.group(span)) {
            (0, _) => Hash::ZERO,
            (1, _) => self.leaf(span.start).hash(),
            (_, Some(group)) => self.hashes[group],
            (_, None) => {
                let [left, right] = self.halves(span, depth);
                let hash_of = |half| self.hash_of(half, depth + 1);
                hash_pair(&hash_of(left), &hash_of(right))
            }
        }
    }

    /// Like a slice's `binary_search`, but it starts where the key is likely to be.
    #[inline]
    fn find(&self, key: &Key, depth: usize) -> Result<usize, usize> {
        let start = |key: &[u8]| u64::from_be_bytes(*key.first_chunk().expect("it is longer"));
        let order = |at: usize| {
            let (ours, theirs) = (&key[SHARED..], &self.row(at)[..KEY_REST]);
            (start(ours).cmp(&start(theirs))).then_with(|| ours.cmp(theirs))
        };
        let mut at = even_place(key, depth, self.len());
        while at > 0 && order(at).is_lt() {
            at -= 1;
        }
        while at < self.len() {
            match order(at) {
                Ordering::Equal => return Ok(at),
                Ordering::Less => break,
                Ordering::Greater => at += 1,
            }
        }
        Err(at)
    }

    #[inline]
    fn row(&self, at: usize) -> &[u8] {
        let row_bytes = self.head.widths::<L>().1;
        match (at * row_bytes).checked_sub(self.rows[0].len()) {
            Some(start) => &self.rows[1][start..][..row_bytes],
            None => &self.rows[0][at * row_bytes..][..row_bytes],
        }
    }

    #[inline]
    fn height(&self, at: usize) -> u64 {
        match self.head.is_wide {
            0 => u32::from_le_bytes(self.heights.as_chunks().0[at]).into(),
            _ => u64::from_le_bytes(self.heights.as_chunks().0[at]),
        }
    }
}
