//! Bringing the pages on keys' paths into the page cache, for many trees at once.
//!
//! A fetch keeps the disk as busy as its one tree has keys, and a thousand eras have a few each.
//! Nothing that is read here is kept or believed, so nothing is checked.

use std::mem;

use rayon::prelude::*;

use super::page_files::{PageFiles, PageRef};
use super::pages::{ELSEWHERE, FORK, FORK_PAGE, Pointer};
use super::{Key, Leaf, Tree, side};

/// Paths that one thread reads together. A tree with as many keeps the disk busy by itself.
const PATHS_AT_ONCE: usize = 64;

/// What is left to read of one key's path.
struct Unread<'a> {
    files: &'a PageFiles,
    key: &'a Key,
    page: PageRef,
    depth: usize,
    is_asked_for: bool,
}

pub(crate) fn read_ahead<'a, L: Leaf>(wanted: impl Iterator<Item = (&'a Tree<L>, &'a [Key])>) {
    let few = wanted.filter(|(_, keys)| keys.len() < PATHS_AT_ONCE);
    let paths = few.flat_map(|(tree, keys)| keys.iter().map_while(|key| Unread::of(tree, key)));
    (Vec::from_iter(paths).par_chunks_mut(PATHS_AT_ONCE)).for_each(|paths| {
        let (mut paths, mut bytes) = (Vec::from_iter(paths), Vec::new());
        while !paths.is_empty() {
            paths.retain_mut(|path| path.advance(&mut bytes));
        }
    });
}

impl<'a> Unread<'a> {
    /// A tree in memory has nothing to read.
    fn of<L: Leaf>(tree: &'a Tree<L>, key: &'a Key) -> Option<Self> {
        tree.disk.as_ref().map(|disk| Self {
            files: &disk.files,
            key,
            page: disk.top.page,
            depth: 0,
            is_asked_for: false,
        })
    }

    /// Waits for the page that it has asked for, goes on through those that are cached, and asks
    /// for the next. Returns whether there was one.
    fn advance(&mut self, bytes: &mut Vec<u8>) -> bool {
        loop {
            let waits = mem::take(&mut self.is_asked_for);
            match self.files.read_span(self.page, self.page, waits, bytes) {
                Ok(true) if self.descend(bytes).is_some() => {}
                Ok(false) => {
                    self.is_asked_for = true;
                    return true;
                }
                Ok(true) | Err(_) => return false,
            }
        }
    }

    /// Moves to the page below this one, if the path has one.
    fn descend(&mut self, page: &[u8]) -> Option<()> {
        let [FORK_PAGE, FORK, ..] = page else {
            return None;
        };
        let mut nodes = &page[1..];
        loop {
            match *nodes.split_off_first()? {
                FORK if self.depth < 8 * size_of::<Key>() => {
                    skip(&mut nodes, side(self.key, self.depth))?;
                    self.depth += 1;
                }
                ELSEWHERE => {
                    self.page = Pointer::take(&mut nodes)?.page;
                    return Some(());
                }
                _ => return None,
            }
        }
    }
}

fn skip(nodes: &mut &[u8], mut subtrees: usize) -> Option<()> {
    while subtrees > 0 {
        subtrees -= 1;
        match *nodes.split_off_first()? {
            FORK => subtrees += 2,
            ELSEWHERE => _ = Pointer::take(nodes)?,
            _ => {}
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use rand::prelude::*;

    use super::*;
    use crate::file::{FileWriter, VERSION};
    use crate::leaves::Spent;

    #[test]
    fn a_path_ends_at_the_page_that_holds_its_key() {
        let (dir, rng) = (tempfile::tempdir().unwrap(), &mut StdRng::seed_from_u64(1));
        let mut keys: Vec<Key> = (0..20_000).map(|_| rng.random()).collect();
        // Some paths are far longer than the rest, and have empty sides.
        (keys.iter_mut().take(500)).for_each(|key| key[..5].fill(0xa5));
        keys.sort_unstable();
        let leaves = Vec::from_iter(keys.iter().map(|&digest| Spent { digest, height: 1 }));
        let mut tree = Tree::default();
        tree.insert(&leaves, []);
        assert!(Unread::of(&tree, &keys[0]).is_none());

        let out = FileWriter::create(dir.path(), "era".into(), VERSION, None).unwrap();
        let pages = tree.save_pages(out, false).unwrap();
        let tree = Tree::<Spent>::open(dir.path(), &pages, None).unwrap();
        let mut bytes = Vec::new();
        for key in keys {
            let mut path = Unread::of(&tree, &key).unwrap();
            while path.advance(&mut bytes) {}
            assert!(
                bytes[1..]
                    .chunks(Spent::BYTES)
                    .any(|it| it.starts_with(&key))
            );
        }
    }
}
