//! Writing a tree as pages, and checking every page of one.
//!
//! A page is one bucket, or a few levels of forks that point to further pages. Saving writes only
//! the pages that have changed, to a new file whose pointers reach back into the older ones.

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::Hash;

use super::fetch::{Search, Wanted};
use super::page_files::{PageFiles, PageRef};
use super::patch::Patched;
use super::{Fork, Leaf, Node, Tree, bucket, take};
use crate::file::{FileInfo, FileWriter, StorageError, files_to_keep};

pub(crate) const PAGES_EXTENSION: &str = "pages";

pub(super) const FORK_LEVELS_PER_PAGE: usize = 4;

/// The first byte of a page. Its last four are the CRC-32 of the rest.
pub(super) const BUCKET_PAGE: u8 = 0;
pub(super) const FORK_PAGE: u8 = 1;

/// A fork page lists its nodes, each before its children, as these bytes.
pub(super) const EMPTY: u8 = 0;
pub(super) const FORK: u8 = 1;
/// A [`Pointer`] follows.
pub(super) const ELSEWHERE: u8 = 2;

/// More files make no read dearer, so a tree may have this many before any are folded together.
const UNFOLDED_FILES: usize = 8;
/// A subtree with about this many bytes of wanted pages is read in one go.
const BYTES_PER_READ: u64 = 2 << 20;
/// Roughly, the pages that a patch changes are this many times its size.
const PAGE_BYTES_PER_PATCH_BYTE: u64 = 6;

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct Pointer {
    pub hash: Hash,
    pub newest: u64,
    pub page: PageRef,
}

impl Pointer {
    /// The same as Borsh, but inlined: a claim reads about fifty.
    #[inline]
    pub fn take(bytes: &mut &[u8]) -> Option<Self> {
        let (hash, newest) = (Hash(take(bytes)?), u64::from_le_bytes(take(bytes)?));
        let ([file], offset) = (take(bytes)?, u64::from_le_bytes(take(bytes)?));
        let page = PageRef::new(file, offset, u16::from_le_bytes(take(bytes)?));
        Some(Self { hash, newest, page })
    }
}

/// All that is needed to open a tree's pages.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedPages {
    pub(super) root: Pointer,
    pub files: Vec<FileInfo>,
}

impl<L: Leaf> Tree<L> {
    /// Reads every page that is on disk, and keeps none.
    pub fn verify_pages(&self) -> Result<(), StorageError> {
        let (source, search) = self.all_but(0);
        source.verify(&self.root.node, &self.root.hash, search)
    }

    /// Saves a tree that is not empty. If it `shares` them, the result builds on its files.
    pub fn save_pages(
        &self,
        mut out: FileWriter,
        shares: bool,
    ) -> Result<SavedPages, StorageError> {
        let own = self.disk.iter().flat_map(|disk| disk.files.infos());
        let mut files: Vec<_> = own.filter(|_| shares).cloned().collect();
        let sizes: Vec<u64> = files.iter().map(|file| file.bytes).collect();
        let new_bytes = self.patch_bytes() * PAGE_BYTES_PER_PATCH_BYTE;
        let has_room = (sizes.split_first())
            .is_some_and(|(first, later)| later.iter().sum::<u64>() + new_bytes <= *first);
        if !has_room || files.len() >= UNFOLDED_FILES {
            files.truncate(files_to_keep(&sizes, new_bytes));
        }
        let file = files.len() as u8;
        let (source, search) = self.all_but(file);
        let mut writer = PageWriter {
            out: &mut out,
            file,
            source,
        };
        let root = writer.page(&self.root.node, &self.root.hash, search)?;
        files.push(out.finish(PAGES_EXTENSION)?);
        Ok(SavedPages { root, files })
    }

    fn all_but(&self, kept: u8) -> (Source<'_>, Search<'_, L>) {
        let files = self.disk.as_ref().map(|disk| &*disk.files);
        let wanted = files.iter().flat_map(|it| it.infos()).skip(kept.into());
        let wanted_bytes = wanted.map(|file| file.bytes).sum();
        let search = Search {
            depth: 0,
            patched: (self.disk.as_ref()).map_or(Patched::NONE, |disk| disk.patch.whole()),
            wanted: Wanted::AllBut(kept),
        };
        (
            Source {
                files,
                wanted_bytes,
            },
            search,
        )
    }
}

/// The files of a tree that is read through, a subtree at a time.
struct Source<'a> {
    files: Option<&'a PageFiles>,
    wanted_bytes: u64,
}

impl Source<'_> {
    /// All that is wanted below a page if that is little, and otherwise the page alone.
    fn read<L: Leaf>(
        &self,
        page: PageRef,
        hash: &Hash,
        mut search: Search<L>,
    ) -> Result<Node<L>, StorageError> {
        let share = self.wanted_bytes.unbounded_shr(search.depth as u32);
        if share + search.patched.bytes() * PAGE_BYTES_PER_PATCH_BYTE > BYTES_PER_READ {
            search.wanted = Wanted::Page;
        }
        search.read(page, hash, self.files.expect("a tree with pages has files"))
    }

    fn verify<L: Leaf>(
        &self,
        node: &Node<L>,
        hash: &Hash,
        search: Search<L>,
    ) -> Result<(), StorageError> {
        match node {
            Node::Empty | Node::Bucket(_) | Node::Pack(_) => Ok(()),
            Node::Stored(page, _) => self.verify(&self.read(*page, hash, search)?, hash, search),
            Node::Fork(fork) => (fork.nodes.iter().zip(&fork.hashes).zip(search.halves()))
                .try_for_each(|((node, hash), half)| self.verify(node, hash, half)),
        }
    }
}

struct PageWriter<'a> {
    out: &'a mut FileWriter,
    /// The index of the new file. Pages in those before it stay where they are.
    file: u8,
    source: Source<'a>,
}

impl PageWriter<'_> {
    /// Children are written before their parent, so the last pages of a path lie close together.
    fn page<L: Leaf>(
        &mut self,
        node: &Node<L>,
        hash: &Hash,
        search: Search<L>,
    ) -> Result<Pointer, StorageError> {
        let opened = self.opened(node, hash, search)?;
        let node = opened.as_ref().unwrap_or(node);
        let page = match node {
            Node::Stored(page, _) => *page,
            Node::Empty => unreachable!("an empty tree has no pages"),
            Node::Bucket(bucket) => self.append(BUCKET_PAGE, |out| {
                bucket.leaves().for_each(|leaf| leaf.encode(out))
            })?,
            Node::Pack(pack) => self.append(BUCKET_PAGE, |out| {
                pack.open().leaves().for_each(|leaf| leaf.encode(out))
            })?,
            Node::Fork(fork) => {
                let mut nodes = Vec::with_capacity(size_of::<Pointer>() << FORK_LEVELS_PER_PAGE);
                self.list_fork(fork, search, &mut nodes)?;
                self.append(FORK_PAGE, |out| out.extend(nodes))?
            }
        };
        Ok(Pointer {
            hash: *hash,
            newest: node.newest(),
            page,
        })
    }

    /// The node as one that makes a single page, unless it is one already or stays where it is.
    fn opened<L: Leaf>(
        &self,
        node: &Node<L>,
        hash: &Hash,
        search: Search<L>,
    ) -> Result<Option<Node<L>>, StorageError> {
        Ok(match node {
            Node::Stored(page, _) if search.wants(*page) => {
                let read = self.source.read(*page, hash, search)?;
                self.opened(&read, hash, search)?.or(Some(read))
            }
            Node::Pack(pack) if pack.open().len() > bucket::CAPACITY => {
                Some(Node::unpacked(pack, search.depth))
            }
            _ => None,
        })
    }

    fn list_fork<L: Leaf>(
        &mut self,
        fork: &Fork<L>,
        search: Search<L>,
        out: &mut Vec<u8>,
    ) -> Result<(), StorageError> {
        out.push(FORK);
        for ((node, hash), search) in fork.nodes.iter().zip(&fork.hashes).zip(search.halves()) {
            let opened = self.opened(node, hash, search)?;
            match opened.as_ref().unwrap_or(node) {
                Node::Empty => out.push(EMPTY),
                Node::Fork(fork) if !search.depth.is_multiple_of(FORK_LEVELS_PER_PAGE) => {
                    self.list_fork(fork, search, out)?;
                }
                node => {
                    let pointer = self.page(node, hash, search)?;
                    ((ELSEWHERE, pointer).serialize(out)).expect("a Vec takes any bytes");
                }
            }
        }
        Ok(())
    }

    fn append(
        &mut self,
        kind: u8,
        body: impl FnOnce(&mut Vec<u8>),
    ) -> Result<PageRef, StorageError> {
        let mut len = 0;
        let offset = self.out.append(|out| {
            let start = out.len();
            out.push(kind);
            body(out);
            let checksum = crc32fast::hash(&out[start..]);
            out.extend(checksum.to_le_bytes());
            len = u16::try_from(out.len() - start).expect("a page has at most 16 entries");
        })?;
        Ok(PageRef::new(self.file, offset, len))
    }
}
