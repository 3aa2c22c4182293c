//! Bringing part of a tree on disk into memory, so that judging a block reads no disk.
//!
//! All paths go down a page at a time, and the disk hears of every page of a round before any is
//! waited for. The pages and the patch make an outline, which is hashed in one go. Nothing in it is
//! trusted until its top has the hash that it should.

use std::mem;

use tally_files::read_twice_if;
use tally_protocol::Hash;
use triomphe::Arc;

use super::bucket::Slot;
use super::outline::{Outline, Piece};
use super::page_files::{PageFiles, PageRef};
use super::pages::{BUCKET_PAGE, ELSEWHERE, EMPTY, FORK, FORK_PAGE, Pointer};
use super::patch::Patched;
use super::{Fork, Key, Leaf, Node, Tree, is_below, left_count, merged, order};
use crate::StorageError;

/// Keys whose paths one thread reads together.
const BATCH_KEYS: usize = 192;

/// A node of a tree on disk, and what is wanted below it.
#[derive(Clone, Copy)]
pub(super) struct Search<'a, L> {
    pub depth: usize,
    pub patched: Patched<'a, L>,
    pub wanted: Wanted<'a>,
}

#[derive(Clone, Copy)]
pub(super) enum Wanted<'a> {
    /// The paths of these sorted keys. The forks beside them are hashed, but not kept.
    Paths(&'a [Key]),
    /// The nodes of one page, and none below it.
    Page,
    /// All but the subtrees that this many of the oldest files hold as they are now.
    AllBut(u8),
}

struct Reader<'a, L> {
    outline: Outline<L>,
    /// The next round's pages, each with the piece that it becomes.
    round: Vec<(PageRef, (usize, Search<'a, L>))>,
    patched: Vec<L>,
}

impl<L: Leaf> Tree<L> {
    /// Reads the path of each of these sorted keys, which stays until the next insert. No other
    /// path can be read before then.
    pub fn fetch(&mut self, keys: &[Key]) -> Result<(), StorageError> {
        let Some(disk) = &self.disk else {
            return Ok(());
        };
        (self.root.node).fetch(&self.root.hash, keys, 0, disk.patch.whole(), &disk.files)
    }
}

impl<L: Leaf> Node<L> {
    fn fetch(
        &mut self,
        hash: &Hash,
        keys: &[Key],
        depth: usize,
        patched: Patched<L>,
        files: &PageFiles,
    ) -> Result<(), StorageError> {
        if keys.is_empty() {
            return Ok(());
        }
        if let Self::Stored(page, _) = *self {
            let is_batch = keys.len() <= BATCH_KEYS;
            let search = Search {
                depth,
                patched,
                wanted: if is_batch {
                    Wanted::Paths(keys)
                } else {
                    Wanted::Page
                },
            };
            *self = search.read(page, hash, files)?;
            if is_batch {
                return Ok(());
            }
        }
        let Self::Fork(fork) = self else {
            return Ok(());
        };
        let Fork {
            nodes: [left, right],
            hashes,
            ..
        } = Arc::make_mut(fork);
        let keys: [_; 2] = keys.split_at(left_count(keys, depth, |key| key)).into();
        let patched = patched.halves(depth);
        let fetch = |node: &mut Self, side: usize| {
            node.fetch(&hashes[side], keys[side], depth + 1, patched[side], files)
        };
        let (left, right) = rayon::join(|| fetch(left, 0), || fetch(right, 1));
        left.and(right)
    }
}

impl<L: Leaf> Search<'_, L> {
    /// The node that `page` and the patch make, which must have `hash`, with what is wanted below it.
    pub fn read(
        mut self,
        page: PageRef,
        hash: &Hash,
        files: &PageFiles,
    ) -> Result<Node<L>, StorageError> {
        self.patched.hash = None;
        read_twice_if(StorageError::is_damage, || {
            let subtree = Reader::outline(page, self, files)?.build(self.depth);
            let wrong = || files.damaged(page, "a page here, or one below it, has the wrong hash");
            (subtree.hash == *hash)
                .then_some(subtree.node)
                .ok_or_else(wrong)
        })
    }

    #[inline]
    pub fn halves(&self) -> [Self; 2] {
        let wanted = match self.wanted {
            Wanted::Paths(keys) => {
                let halves = keys.split_at(left_count(keys, self.depth, |key| key));
                [Wanted::Paths(halves.0), Wanted::Paths(halves.1)]
            }
            all => [all; 2],
        };
        let patched = self.patched.halves(self.depth);
        [0, 1].map(|side| Self {
            depth: self.depth + 1,
            patched: patched[side],
            wanted: wanted[side],
        })
    }

    /// A page points only into its own file and older ones.
    pub fn wants(&self, page: PageRef) -> bool {
        match self.wanted {
            Wanted::Paths(keys) => !keys.is_empty(),
            Wanted::Page => false,
            Wanted::AllBut(files) => page.file >= files || !self.patched.is_empty(),
        }
    }
}

impl<'a, L: Leaf> Reader<'a, L> {
    fn outline(
        page: PageRef,
        search: Search<'a, L>,
        files: &PageFiles,
    ) -> Result<Outline<L>, StorageError> {
        let mut reader = Self {
            outline: Outline {
                pieces: vec![Piece::Slots(0..0)],
                slots: Vec::new(),
            },
            round: Vec::new(),
            patched: Vec::new(),
        };
        match page {
            PageRef::NONE => reader.take_leaves(0, page, &[], search),
            _ => reader.round.push((page, (0, search))),
        }
        while !reader.round.is_empty() {
            files.read(
                mem::take(&mut reader.round),
                |page, (at, search), body| match body.split_first()? {
                    (&BUCKET_PAGE, leaves) => reader.take_bucket(at, page, leaves, search),
                    (&FORK_PAGE, mut branch @ [FORK, ..]) => {
                        reader.take_branch(at, &mut branch, &search)
                    }
                    _ => None,
                },
            )?;
        }
        Ok(reader.outline)
    }

    fn take_branch(&mut self, at: usize, bytes: &mut &[u8], search: &Search<'a, L>) -> Option<()> {
        match *bytes.split_off_first()? {
            EMPTY => self.take_leaves(at, PageRef::NONE, &[], *search),
            FORK if search.depth < 8 * size_of::<Key>() => {
                let (left, halves) = (self.fork(at, search), search.halves());
                self.take_branch(left, bytes, &halves[0])?;
                self.take_branch(left + 1, bytes, &halves[1])?;
            }
            ELSEWHERE => {
                let (saved, patched) = (Pointer::take(bytes)?, &search.patched);
                let hash = patched.hash.or(patched.is_empty().then_some(&saved.hash));
                match hash.filter(|_| !search.wants(saved.page)) {
                    Some(hash) => {
                        self.leave(at, saved.page, hash, saved.newest.max(patched.newest))
                    }
                    None => {
                        patched.prefetch();
                        self.round.push((saved.page, (at, *search)));
                    }
                }
            }
            _ => return None,
        }
        Some(())
    }

    fn take_bucket(
        &mut self,
        at: usize,
        page: PageRef,
        bytes: &[u8],
        search: Search<'a, L>,
    ) -> Option<()> {
        let mut leaves: Vec<_> = bytes.chunks_exact(L::BYTES).map(L::decode).collect();
        // The page is an ancestor's if the patch has made that a fork.
        let key = *search.patched.first_key().or(leaves.first().map(L::key))?;
        leaves.retain(|leaf| is_below(leaf.key(), &key, search.depth));
        (leaves.is_sorted_by(|a, b| order(a.key(), b.key()).is_lt()))
            .then(|| self.take_leaves(at, page, &leaves, search))
    }

    /// `saved` are all the leaves that the pages have below this node.
    fn take_leaves(&mut self, at: usize, page: PageRef, saved: &[L], search: Search<'a, L>) {
        let patched = search.patched;
        if let Some(hash) = patched.hash.filter(|_| !search.wants(page)) {
            self.leave(at, page, hash, patched.newest);
        } else if patched.shows_fork(search.depth) {
            let saved = saved.split_at(left_count(saved, search.depth, L::key));
            let (left, halves) = (self.fork(at, &search), search.halves());
            self.take_leaves(left, page, saved.0, halves[0]);
            self.take_leaves(left + 1, page, saved.1, halves[1]);
        } else {
            self.patched.clear();
            patched.push_leaves(&mut self.patched);
            let Outline { pieces, slots } = &mut self.outline;
            let (first, parting) = (slots.len(), Hash::ZERO);
            slots.extend(merged(saved, &self.patched).map(|leaf| Slot { leaf, parting }));
            pieces[at] = Piece::Slots(first..slots.len());
        }
    }

    fn leave(&mut self, at: usize, page: PageRef, &hash: &Hash, newest: u64) {
        self.outline.pieces[at] = Piece::Stored(Pointer { hash, newest, page });
    }

    /// Returns the place of its left child.
    fn fork(&mut self, at: usize, search: &Search<L>) -> usize {
        let pieces = &mut self.outline.pieces;
        let left = pieces.len();
        pieces.extend([Piece::Slots(0..0), Piece::Slots(0..0)]);
        pieces[at] = Piece::Fork {
            left,
            newest: 0,
            is_kept: !matches!(search.wanted, Wanted::Paths([])),
        };
        left
    }
}
