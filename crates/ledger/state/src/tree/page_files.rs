//! The files that hold one tree's pages, and reading many pages from them at once.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use tally_files::LazyFile;

use crate::file::{FileInfo, FileReader, StorageError, count_read};

/// Copying this many bytes between two pages costs about as much as a second call.
const BRIDGED_BYTES: u64 = 2048;

/// Oldest first.
pub(super) struct PageFiles(Vec<(LazyFile, FileInfo)>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct PageRef {
    /// An index into the tree's files.
    pub file: u8,
    /// Little-endian. As a number it would be aligned, and make every node larger.
    offset: [u8; 8],
    len: u16,
}

impl PageRef {
    /// Stands for a subtree of which the files have no leaf.
    pub const NONE: Self = Self::new(0, 0, 0);

    pub const fn new(file: u8, offset: u64, len: u16) -> Self {
        let offset = offset.to_le_bytes();
        Self { file, offset, len }
    }

    fn start(self) -> u64 {
        u64::from_le_bytes(self.offset)
    }

    fn end(self) -> u64 {
        self.start().saturating_add(self.len.into())
    }

    fn is_just_before(self, next: Self) -> bool {
        let gap = next.start().checked_sub(self.end());
        self.file == next.file && gap.is_some_and(|gap| gap <= BRIDGED_BYTES)
    }
}

impl PageFiles {
    /// Checks that the files are there, but reads no page: each is checked when it is used.
    pub fn open(dir: &Path, infos: &[FileInfo]) -> Result<Self, StorageError> {
        let open = |info: &FileInfo| {
            let path = FileReader::open(dir, info)?.path().to_owned();
            Ok((LazyFile::new(path), info.clone()))
        };
        infos.iter().map(open).collect::<Result<_, _>>().map(Self)
    }

    /// Not if a name has gone, or has gone to a peer's file, which may have other bytes.
    pub fn are(&self, infos: &[FileInfo]) -> bool {
        let named = self
            .0
            .iter()
            .map(|(file, info)| (!file.is_unlinked()).then_some(info));
        named.eq(infos.iter().map(Some))
    }

    pub fn infos(&self) -> impl Iterator<Item = &FileInfo> {
        self.0.iter().map(|(_, info)| info)
    }

    /// Gives `take` the body of each page, and counts it as damaged if that returns `None`.
    pub fn read<T: Copy>(
        &self,
        mut pages: Vec<(PageRef, T)>,
        mut take: impl FnMut(PageRef, T, &[u8]) -> Option<()>,
    ) -> Result<(), StorageError> {
        pages.sort_unstable_by_key(|(page, _)| (page.file, page.start()));
        let (mut bytes, mut uncached) = (Vec::new(), Vec::new());
        let mut read = |pages: &[(PageRef, T)], waits: bool| {
            let (first, last) = (pages[0].0, pages[pages.len() - 1].0);
            if !self.read_span(first, last, waits, &mut bytes)? {
                return Ok(false);
            }
            for &(page, beside) in pages {
                let bytes = &bytes[(page.start() - first.start()) as usize..][..page.len.into()];
                (bytes.split_last_chunk())
                    .filter(|(body, sum)| crc32fast::hash(body) == u32::from_le_bytes(**sum))
                    .and_then(|(body, _)| take(page, beside, body))
                    .ok_or_else(|| self.damaged(page, "a page fails its checksum"))?;
            }
            Ok(true)
        };
        for together in pages.chunk_by(|(a, _), (b, _)| a.is_just_before(*b)) {
            if !read(together, together.len() == pages.len())? {
                uncached.push(together);
            }
        }
        count_read(pages.iter().map(|(page, _)| usize::from(page.len)).sum());
        (uncached.into_iter()).try_for_each(|together| read(together, true).map(drop))
    }

    /// Fills `bytes` from the start of one page to the end of another in its file. Unless it
    /// `waits`, it only starts the disk on bytes that are not cached, and returns false.
    pub fn read_span(
        &self,
        first: PageRef,
        last: PageRef,
        waits: bool,
        bytes: &mut Vec<u8>,
    ) -> Result<bool, StorageError> {
        let Some((file, _)) =
            (self.0.get(usize::from(first.file))).filter(|(_, info)| last.end() <= info.bytes)
        else {
            return Err(self.damaged(first, "a page points outside the files"));
        };
        bytes.resize((last.end() - first.start()) as usize, 0);
        let is_read = file.open().and_then(|file| match waits {
            true => (file.read_exact_at(bytes, first.start())).map(|()| true),
            false => Ok(read_or_ask_for(&file, bytes, first.start())),
        });
        is_read.map_err(StorageError::reading(file.path()))
    }

    pub fn damaged(&self, page: PageRef, problem: &'static str) -> StorageError {
        let file = self.0.get(usize::from(page.file)).or(self.0.last());
        let path = file.map_or(Path::new("an era"), |(file, _)| file.path());
        StorageError::damaged(path, problem)
    }
}

/// Says whether the bytes were in the page cache. If not, it starts the disk on them without
/// waiting. Whatever goes wrong, the read that waits will report.
#[cfg(target_os = "linux")]
fn read_or_ask_for(file: &File, bytes: &mut [u8], offset: u64) -> bool {
    use rustix::fs::{Advice, fadvise};
    use rustix::io::{ReadWriteFlags, preadv2};

    let (len, buffers) = (bytes.len(), &mut [std::io::IoSliceMut::new(bytes)]);
    let is_read = preadv2(file, buffers, offset, ReadWriteFlags::NOWAIT) == Ok(len);
    if !is_read {
        _ = fadvise(
            file,
            offset,
            std::num::NonZero::new(len as u64),
            Advice::WillNeed,
        );
    }
    is_read
}

#[cfg(not(target_os = "linux"))]
fn read_or_ask_for(_: &File, _: &mut [u8], _: u64) -> bool {
    false
}
