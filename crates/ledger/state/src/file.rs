//! The files of a checkpoint: written once, versioned, and named after their contents.

use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use borsh::{BorshDeserialize, BorshSerialize};

const MAGIC: &[u8; 12] = b"tally-ledger";
/// That of every file but a manifest, which has its header's. So an older program can take a
/// checkpoint for as long as it can follow the chain, and then says that it is too old.
pub(crate) const VERSION: u32 = 1;
/// That of a manifest once the register is open.
pub(crate) const WITH_REGISTER: u32 = 3;
/// That of a manifest which names a file of reservations.
pub(crate) const WITH_RESERVATIONS: u32 = 4;
const NEWEST_VERSION: u32 = WITH_RESERVATIONS;
pub(crate) const PREAMBLE_BYTES: usize = MAGIC.len() + size_of::<u32>();
pub(crate) const UNFINISHED: &str = "unfinished";

/// Of a file's BLAKE3 hash, in its name.
const HASH_DIGITS: usize = 32;

/// Syncing as we go keeps a large file from queueing ahead of the Raft log's own syncs.
const SYNC_BYTES: usize = 4 << 20;

/// Why the state could not be read from disk, or written to it.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("{}: {cause}", path.display())]
    Io { path: PathBuf, cause: io::Error },
    /// It is missing, or has an unreadable sector.
    #[error("{} is damaged: {cause}", path.display())]
    Unreadable { path: PathBuf, cause: io::Error },
    #[error("{} is damaged: {problem}", path.display())]
    Damaged {
        path: PathBuf,
        problem: &'static str,
    },
    #[error("{} has format version {found}, and this program reads up to {NEWEST_VERSION}", path.display())]
    UnknownVersion { path: PathBuf, found: u32 },
    #[error("{} belongs to another network", path.display())]
    OtherNetwork { path: PathBuf },
    #[error("the state at height {height} is older than the checkpoint at height {latest}")]
    Superseded { height: u64, latest: u64 },
}

impl StorageError {
    pub(crate) fn io(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| Self::Io {
            path: path.to_owned(),
            cause,
        }
    }

    /// Only a read shows damage. A write that fails says nothing of the files that are there.
    pub(crate) fn reading(path: &Path) -> impl Fn(io::Error) -> Self {
        move |cause| match cause.kind() {
            io::ErrorKind::UnexpectedEof => Self::damaged(path, "it is cut short"),
            _ if tally_files::is_damage(&cause) => Self::Unreadable {
                path: path.to_owned(),
                cause,
            },
            _ => Self::io(path)(cause),
        }
    }

    /// The file that could not be read.
    pub fn path(&self) -> Option<&Path> {
        match self {
            Self::Io { path, .. } | Self::Unreadable { path, .. } | Self::Damaged { path, .. } => {
                Some(path)
            }
            _ => None,
        }
    }

    /// Whether part of the checkpoint is lost, as opposed to out of reach for now.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Damaged { .. } | Self::Unreadable { .. })
    }

    pub(crate) fn damaged(path: &Path, problem: &'static str) -> Self {
        Self::Damaged {
            path: path.to_owned(),
            problem,
        }
    }
}

/// One finished file. Two with the same name have the same bytes if the name has a hash in it.
///
/// Earlier releases named files by their checksum alone. That says nothing of a file of pages:
/// each page ends in its own CRC-32, so the whole file's depends only on the pages' lengths.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct FileInfo {
    pub name: String,
    pub bytes: u64,
    /// CRC-32 of the whole file.
    pub checksum: u32,
}

static BYTES_READ: AtomicU64 = AtomicU64::new(0);

/// How much this process has read of checkpoints, which shows how far a check or a load has come.
pub fn bytes_read() -> u64 {
    BYTES_READ.load(Relaxed)
}

pub(crate) fn count_read(bytes: usize) {
    BYTES_READ.fetch_add(bytes as u64, Relaxed);
}

pub(crate) struct FileWriter {
    file: File,
    path: PathBuf,
    stem: String,
    pending: Vec<u8>,
    written: u64,
    checksum: crc32fast::Hasher,
    hash: blake3::Hasher,
    pause: Option<Pause>,
}

/// Called after every few megabytes, to let a more urgent writer have the disk.
#[derive(Clone, derive_more::Debug)]
#[debug("Pause")]
pub(crate) struct Pause(pub Arc<dyn Fn() + Send + Sync>);

impl FileWriter {
    pub fn create(
        dir: &Path,
        stem: String,
        version: u32,
        pause: Option<Pause>,
    ) -> Result<Self, StorageError> {
        let path = dir.join(format!("{stem}.{UNFINISHED}"));
        let file = File::create(&path).map_err(StorageError::io(&path))?;
        let pending = [&MAGIC[..], &version.to_le_bytes()].concat();
        Ok(Self {
            file,
            path,
            stem,
            pending,
            written: 0,
            checksum: crc32fast::Hasher::new(),
            hash: blake3::Hasher::new(),
            pause,
        })
    }

    /// Appends what `encode` pushes, and returns the offset at which it starts.
    pub fn append(&mut self, encode: impl FnOnce(&mut Vec<u8>)) -> Result<u64, StorageError> {
        let offset = self.written + self.pending.len() as u64;
        encode(&mut self.pending);
        if self.pending.len() >= SYNC_BYTES {
            self.sync()?;
            self.pause.iter().for_each(|Pause(pause)| pause());
        }
        Ok(offset)
    }

    pub fn append_all(&mut self, bytes: &[u8]) -> Result<(), StorageError> {
        let append = |piece| self.append(|out| out.extend_from_slice(piece)).map(drop);
        bytes.chunks(SYNC_BYTES).try_for_each(append)
    }

    /// Syncs the file and names it by its hash. The name is durable after `sync_dir`.
    pub fn finish(mut self, extension: &str) -> Result<FileInfo, StorageError> {
        let hash = self.hash.clone().update(&self.pending).finalize().to_hex();
        self.stem = format!("{}-{}", self.stem, &hash[..HASH_DIGITS]);
        self.finish_by_checksum(extension)
    }

    /// For a manifest, whose name every release parses.
    pub fn finish_by_checksum(mut self, extension: &str) -> Result<FileInfo, StorageError> {
        self.sync()?;
        let checksum = self.checksum.finalize();
        let name = format!("{}-{checksum:08x}.{extension}", self.stem);
        fs::rename(&self.path, self.path.with_file_name(&name))
            .map_err(StorageError::io(&self.path))?;
        Ok(FileInfo {
            name,
            bytes: self.written,
            checksum,
        })
    }

    fn sync(&mut self) -> Result<(), StorageError> {
        self.file
            .write_all(&self.pending)
            .and_then(|()| self.file.sync_data())
            .map_err(StorageError::io(&self.path))?;
        self.checksum.update(&self.pending);
        self.hash.update(&self.pending);
        self.written += self.pending.len() as u64;
        self.pending.clear();
        Ok(())
    }
}

/// Reads a file from start to end. What it returns is known to be sound only after `finish`.
pub(crate) struct FileReader {
    file: File,
    path: PathBuf,
    remaining: u64,
    checksum: crc32fast::Hasher,
    expected: u32,
}

impl FileReader {
    pub fn open(dir: &Path, info: &FileInfo) -> Result<Self, StorageError> {
        let path = dir.join(&info.name);
        let file = File::open(&path).map_err(StorageError::reading(&path))?;
        if file.metadata().map_err(StorageError::io(&path))?.len() != info.bytes {
            return Err(StorageError::damaged(&path, "its length is wrong"));
        }
        let checksum = crc32fast::Hasher::new();
        let mut reader = Self {
            file,
            path,
            remaining: info.bytes,
            checksum,
            expected: info.checksum,
        };
        let preamble = reader.next(PREAMBLE_BYTES)?;
        match preamble
            .strip_prefix(MAGIC)
            .and_then(|rest| rest.try_into().ok())
        {
            Some(version) if (VERSION..=NEWEST_VERSION).contains(&u32::from_le_bytes(version)) => {
                Ok(reader)
            }
            Some(version) => {
                // A flipped bit here is damage, which can be repaired, and not a newer format.
                let path = reader.path.clone();
                reader.finish()?;
                Err(StorageError::UnknownVersion {
                    path,
                    found: u32::from_le_bytes(version),
                })
            }
            None => Err(StorageError::damaged(
                &reader.path,
                "it is not a ledger file",
            )),
        }
    }

    /// The whole body, checked.
    pub fn read_all(dir: &Path, info: &FileInfo) -> Result<Vec<u8>, StorageError> {
        let mut reader = Self::open(dir, info)?;
        let body = reader.next(usize::MAX)?;
        reader.finish().map(|()| body)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The next `limit` bytes, or all that remain.
    pub fn next(&mut self, limit: usize) -> Result<Vec<u8>, StorageError> {
        let mut bytes = vec![0; self.remaining.min(limit as u64) as usize];
        self.file
            .read_exact(&mut bytes)
            .map_err(StorageError::reading(&self.path))?;
        count_read(bytes.len());
        self.checksum.update(&bytes);
        self.remaining -= bytes.len() as u64;
        Ok(bytes)
    }

    /// Reads whatever remains, and checks the checksum.
    pub fn finish(mut self) -> Result<(), StorageError> {
        while !self.next(SYNC_BYTES)?.is_empty() {}
        if self.checksum.finalize() != self.expected {
            return Err(StorageError::damaged(&self.path, "its checksum is wrong"));
        }
        Ok(())
    }
}

/// Reads the body of a file in parts, in any order and on many threads. What it returns is known to
/// be sound only after `finish`.
pub(crate) struct PartReader {
    whole: FileReader,
    /// Where each part that was read lies, and its checksum.
    parts: Mutex<Vec<(Range<u64>, crc32fast::Hasher)>>,
}

impl PartReader {
    pub fn open(dir: &Path, info: &FileInfo) -> Result<Self, StorageError> {
        Ok(Self {
            whole: FileReader::open(dir, info)?,
            parts: Mutex::default(),
        })
    }

    pub fn path(&self) -> &Path {
        self.whole.path()
    }

    pub fn body_bytes(&self) -> u64 {
        self.whole.remaining
    }

    /// Bytes that `finish` does not vouch for.
    pub fn peek<const N: usize>(&self, at: u64) -> Result<[u8; N], StorageError> {
        let mut bytes = [0; N];
        self.read(at, &mut bytes).map(|()| bytes)
    }

    pub fn part(&self, place: Range<u64>) -> Result<Vec<u8>, StorageError> {
        let mut bytes = vec![0; (place.end - place.start) as usize];
        self.read(place.start, &mut bytes)?;
        count_read(bytes.len());
        let mut checksum = crc32fast::Hasher::new();
        checksum.update(&bytes);
        self.parts.lock().expect("no panic").push((place, checksum));
        Ok(bytes)
    }

    /// Checks the checksum of the parts, which must make up the whole body.
    pub fn finish(mut self) -> Result<(), StorageError> {
        let mut parts = self.parts.into_inner().expect("no panic");
        parts.sort_by_key(|(place, _)| place.start);
        for (_, checksum) in &parts {
            self.whole.checksum.combine(checksum);
        }
        self.whole.remaining = 0;
        self.whole.finish()
    }

    fn read(&self, at: u64, bytes: &mut [u8]) -> Result<(), StorageError> {
        let read = (self.whole.file).read_exact_at(bytes, PREAMBLE_BYTES as u64 + at);
        read.map_err(StorageError::reading(self.path()))
    }
}

pub(crate) fn sync_dir(dir: &Path) -> Result<(), StorageError> {
    File::open(dir)
        .and_then(|dir| dir.sync_all())
        .map_err(StorageError::io(dir))
}

/// A tree is saved as a stack of files, each of which amends those before it. Returns how many of
/// them stay when `new_bytes` are added: the rest are folded into the new file. Sizes then halve
/// along the stack, so it stays short and each byte is rewritten only a few times.
pub(crate) fn files_to_keep(sizes: &[u64], mut new_bytes: u64) -> usize {
    let mut keep = sizes.len();
    while keep > 0 && sizes[keep - 1] <= new_bytes.saturating_mul(2) {
        keep -= 1;
        new_bytes = new_bytes.saturating_add(sizes[keep]);
    }
    keep
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use super::*;

    #[test]
    fn a_writer_pauses_after_each_few_megabytes_and_loses_none() {
        let (dir, pauses) = (tempfile::tempdir().unwrap(), Arc::<AtomicUsize>::default());
        let counted = pauses.clone();
        let pause = Pause(Arc::new(move || _ = counted.fetch_add(1, Relaxed)));
        let mut writer =
            FileWriter::create(dir.path(), "large".into(), VERSION, Some(pause)).unwrap();
        let piece = vec![7; SYNC_BYTES / 2];
        for _ in 0..5 {
            writer.append(|out| out.extend(&piece)).unwrap();
        }
        let info = writer.finish("run").unwrap();
        assert_eq!(pauses.load(Relaxed), 2);
        let mut reader = FileReader::open(dir.path(), &info).unwrap();
        assert!(reader.next(usize::MAX).unwrap() == piece.repeat(5));
        reader.finish().unwrap();
    }
}
