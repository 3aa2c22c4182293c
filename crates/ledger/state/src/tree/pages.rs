//! Trees that live on disk, in pages that are read when a key needs them.
//!
//! A page is one bucket, or a few levels of forks that point to further pages. Saving writes only
//! the pages that are in memory, to a new file whose pointers reach back into the older ones.

use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_files::{LazyFile, read_twice_if};
use tally_protocol::Hash;
use triomphe::Arc;

use super::{Fork, Leaf, Node, Subtree, Tree, bucket};
use crate::file::{FileInfo, FileReader, FileWriter, StorageError, files_to_keep};

pub(crate) const PAGES_EXTENSION: &str = "pages";

const FORK_LEVELS_PER_PAGE: usize = 4;
const BUCKET_PAGE: u8 = 0;
const FORK_PAGE: u8 = 1;

/// Above this depth, the two halves of an eviction go to different threads.
const PARALLEL_DEPTH: usize = 6;

pub(super) type Files = [Arc<PageFile>];

pub(super) struct PageFile {
    file: LazyFile,
    info: FileInfo,
}

impl PageFile {
    /// `None` once its name has gone, or has gone to a peer's file, which may have other bytes.
    fn as_named(&self) -> Option<&FileInfo> {
        (!self.file.is_unlinked()).then_some(&self.info)
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct PageRef {
    /// An index into the tree's stack of files.
    file: u8,
    /// Little-endian. As a number it would be aligned, and make every node larger.
    offset: [u8; 8],
    len: u16,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
struct Pointer {
    hash: Hash,
    newest: u64,
    page: PageRef,
}

/// The body of a fork page.
#[derive(Clone, BorshSerialize, BorshDeserialize)]
enum Branch {
    Empty,
    Fork(Box<[Branch; 2]>),
    Elsewhere(Pointer),
}

/// All that is needed to open a tree on disk.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct SavedPages {
    root: Pointer,
    pub files: Vec<FileInfo>,
}

impl<L: Leaf> Tree<L> {
    /// Checks that the files are there, but reads no page: each is checked when it is used.
    pub fn open_pages(dir: &Path, saved: &SavedPages) -> Result<Self, StorageError> {
        let open = |info: &FileInfo| {
            let file = LazyFile::new(FileReader::open(dir, info)?.path().to_owned());
            Ok(Arc::new(PageFile {
                file,
                info: info.clone(),
            }))
        };
        let files = saved.files.iter().map(open).collect::<Result<_, _>>()?;
        Ok(Self {
            root: Branch::Elsewhere(saved.root).into_subtree(),
            files,
        })
    }

    pub fn is_on_disk(&self) -> bool {
        !self.files.is_empty()
    }

    pub fn reads_from(&self, saved: &SavedPages) -> bool {
        let named = self.files.iter().map(|file| file.as_named());
        named.eq(saved.files.iter().map(Some))
    }

    /// Reads every page that is on disk, and keeps none.
    pub fn verify_pages(&self) -> Result<(), StorageError> {
        (self.root.node).verify_pages(&self.root.hash, 0, &self.files)
    }

    /// Saves a tree that is not empty, building on those of its files that are still `available`.
    pub fn save_pages(
        &self,
        mut out: FileWriter,
        available: &[FileInfo],
    ) -> Result<SavedPages, StorageError> {
        let usable = self
            .files
            .iter()
            .take_while(|file| file.as_named().is_some_and(|it| available.contains(it)));
        let sizes: Vec<u64> = usable.map(|file| file.info.bytes).collect();
        let keep = files_to_keep(&sizes, self.root.node.bytes_in_memory());
        let mut writer = PageWriter {
            out: &mut out,
            files: &self.files,
            keep: keep as u8,
        };
        let root = writer.page(&self.root.node, &self.root.hash, 0)?;
        let mut files: Vec<_> = self.files[..keep]
            .iter()
            .map(|file| file.info.clone())
            .collect();
        files.push(out.finish(PAGES_EXTENSION)?);
        Ok(SavedPages { root, files })
    }

    /// This tree, with whatever has not changed since `height` left to `saved`, which is the same
    /// tree as it was at that height.
    pub fn evict(&self, saved: &Self, height: u64) -> Result<Self, StorageError> {
        let (Subtree { hash, node }, files) = (&saved.root, &saved.files);
        let node = self.root.node.evict(node, hash, height, 0, files)?;
        Ok(Self {
            root: Subtree { node, ..self.root },
            files: saved.files.clone(),
        })
    }
}

impl<L: Leaf> Node<L> {
    /// Roughly what saving the part that is in memory would write.
    fn bytes_in_memory(&self) -> u64 {
        let pointer = size_of::<Pointer>() as u64;
        match self {
            Self::Empty => 0,
            Self::Stored(..) => pointer,
            Self::Bucket(bucket) => pointer + (bucket.leaves().len() * L::BYTES) as u64,
            Self::Pack(pack) => pointer + (pack.open().len() * L::BYTES) as u64,
            Self::Fork(fork) => fork.nodes.iter().map(Self::bytes_in_memory).sum(),
        }
    }

    fn verify_pages(&self, hash: &Hash, depth: usize, files: &Files) -> Result<(), StorageError> {
        match self {
            Self::Empty | Self::Bucket(_) | Self::Pack(_) => Ok(()),
            Self::Stored(page, _) => {
                (page.load::<L>(hash, depth, files)?).verify_pages(hash, depth, files)
            }
            Self::Fork(fork) => (fork.nodes.iter().zip(&fork.hashes))
                .try_for_each(|(node, hash)| node.verify_pages(hash, depth + 1, files)),
        }
    }

    fn evict(
        &self,
        saved: &Self,
        saved_hash: &Hash,
        height: u64,
        depth: usize,
        files: &Files,
    ) -> Result<Self, StorageError> {
        if self.newest() <= height {
            return Ok(saved.clone());
        }
        match (self, saved) {
            (Self::Fork(_), Self::Stored(page, _)) => {
                let saved = page.load(saved_hash, depth, files)?;
                self.evict(&saved, saved_hash, height, depth, files)
            }
            (Self::Fork(ours), Self::Fork(theirs)) => {
                let evict = |side: usize| {
                    let (saved, hash) = (&theirs.nodes[side], &theirs.hashes[side]);
                    ours.nodes[side].evict(saved, hash, height, depth + 1, files)
                };
                let (left, right) = if depth < PARALLEL_DEPTH {
                    rayon::join(|| evict(0), || evict(1))
                } else {
                    (evict(0), evict(1))
                };
                Ok(Self::fork([left?, right?], ours.hashes))
            }
            // It was at most a bucket then and has changed since, so all of it is in memory.
            _ => Ok(self.clone()),
        }
    }
}

impl PageRef {
    /// Starts the disk on this page, without waiting. Whatever goes wrong, `load` will report.
    pub(super) fn ask_for(self, files: &Files) {
        #[cfg(target_os = "linux")]
        if let Some(Ok(file)) = files.get(usize::from(self.file)).map(|it| it.file.open()) {
            use rustix::fs::{Advice, fadvise};
            let len = std::num::NonZero::new(self.len.into());
            _ = fadvise(
                &file,
                u64::from_le_bytes(self.offset),
                len,
                Advice::WillNeed,
            );
        }
    }

    /// Reads the subtree at `depth`, which its parent says has `hash`.
    pub(super) fn load<L: Leaf>(
        self,
        hash: &Hash,
        depth: usize,
        files: &Files,
    ) -> Result<Node<L>, StorageError> {
        read_twice_if(StorageError::is_damage, || self.read(hash, depth, files))
    }

    fn read<L: Leaf>(
        self,
        hash: &Hash,
        depth: usize,
        files: &Files,
    ) -> Result<Node<L>, StorageError> {
        let Some(PageFile { file, .. }) = files.get(usize::from(self.file)).map(Arc::as_ref) else {
            return Err(StorageError::damaged(
                files
                    .last()
                    .map_or(Path::new("an era"), |it| it.file.path()),
                "a page points to no file",
            ));
        };
        let mut page = vec![0; usize::from(self.len)];
        let path = file.path();
        (file
            .open()
            .and_then(|file| file.read_exact_at(&mut page, u64::from_le_bytes(self.offset))))
        .map_err(StorageError::reading(path))?;
        crate::file::count_read(page.len());
        decode(&page, depth)
            .and_then(|subtree| (subtree.hash == *hash).then_some(subtree.node))
            .ok_or_else(|| StorageError::damaged(path, "a page fails its checksum or its hash"))
    }
}

fn decode<L: Leaf>(page: &[u8], depth: usize) -> Option<Subtree<L>> {
    let (body, checksum) = page.split_last_chunk()?;
    if crc32fast::hash(body) != u32::from_le_bytes(*checksum) {
        return None;
    }
    match body.split_first()? {
        (&BUCKET_PAGE, leaves) => {
            let leaves: Vec<_> = leaves.chunks_exact(L::BYTES).map(L::decode).collect();
            Some(Node::Empty.with(&Hash::ZERO, &leaves, depth, Vec::new()))
        }
        (&FORK_PAGE, branch) => Some(borsh::from_slice::<Branch>(branch).ok()?.into_subtree()),
        _ => None,
    }
}

impl Branch {
    fn into_subtree<L: Leaf>(self) -> Subtree<L> {
        match self {
            Self::Empty => Subtree::EMPTY,
            Self::Fork(children) => Subtree::fork(children.map(Self::into_subtree)),
            Self::Elsewhere(Pointer { hash, newest, page }) => Subtree {
                hash,
                node: Node::Stored(page, newest),
            },
        }
    }
}

struct PageWriter<'a> {
    out: &'a mut FileWriter,
    files: &'a Files,
    /// Pages in this many of the oldest files stay where they are. The new file comes next.
    keep: u8,
}

impl PageWriter<'_> {
    /// Children are written before their parent, so the last pages of a path lie close together.
    fn page<L: Leaf>(
        &mut self,
        node: &Node<L>,
        hash: &Hash,
        depth: usize,
    ) -> Result<Pointer, StorageError> {
        let page = match node {
            Node::Stored(page, _) if page.file < self.keep => *page,
            Node::Stored(page, _) => {
                return self.page(&page.load::<L>(hash, depth, self.files)?, hash, depth);
            }
            Node::Empty => self.append(BUCKET_PAGE, |_| {})?,
            Node::Bucket(bucket) => self.append(BUCKET_PAGE, |out| {
                bucket.leaves().for_each(|leaf| leaf.encode(out))
            })?,
            Node::Pack(pack) if pack.open().len() <= bucket::CAPACITY => self
                .append(BUCKET_PAGE, |out| {
                    pack.open().leaves().for_each(|leaf| leaf.encode(out))
                })?,
            Node::Pack(pack) => return self.page(&Node::unpacked(pack, depth), hash, depth),
            Node::Fork(fork) => {
                let fork = self.fork(fork, depth)?;
                self.append(FORK_PAGE, |out| {
                    fork.serialize(out).expect("a Vec takes any bytes")
                })?
            }
        };
        Ok(Pointer {
            hash: *hash,
            newest: node.newest(),
            page,
        })
    }

    fn fork<L: Leaf>(&mut self, fork: &Fork<L>, depth: usize) -> Result<Branch, StorageError> {
        let depth = depth + 1;
        let mut branch = |side: usize| self.branch(&fork.nodes[side], &fork.hashes[side], depth);
        Ok(Branch::Fork(Box::new([branch(0)?, branch(1)?])))
    }

    fn branch<L: Leaf>(
        &mut self,
        node: &Node<L>,
        hash: &Hash,
        depth: usize,
    ) -> Result<Branch, StorageError> {
        match node {
            Node::Empty => Ok(Branch::Empty),
            Node::Fork(fork) if !depth.is_multiple_of(FORK_LEVELS_PER_PAGE) => {
                self.fork(fork, depth)
            }
            Node::Pack(pack) if pack.open().len() > bucket::CAPACITY => {
                self.branch(&Node::unpacked(pack, depth), hash, depth)
            }
            _ => self.page(node, hash, depth).map(Branch::Elsewhere),
        }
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
        Ok(PageRef {
            file: self.keep,
            offset: offset.to_le_bytes(),
            len,
        })
    }
}
