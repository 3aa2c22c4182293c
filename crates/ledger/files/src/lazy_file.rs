//! Files that are read now and then for years, through a fixed number of descriptors.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, LazyLock, OnceLock};

use parking_lot::Mutex;
use quick_cache::sync::Cache;

/// The most lazy files that a process keeps open, apart from deleted ones that are still in use.
pub const MAX_OPEN_FILES: usize = 256;

/// Holds a file open from just before it is deleted.
type Hold = Arc<OnceLock<Arc<File>>>;

static OPEN: LazyLock<Cache<u64, Arc<File>>> = LazyLock::new(|| Cache::new(MAX_OPEN_FILES));
static IN_USE: Mutex<BTreeMap<(PathBuf, u64), Hold>> = Mutex::new(BTreeMap::new());

/// A finished file, which is opened when it is read and closed when others need its descriptor.
pub struct LazyFile {
    path: PathBuf,
    id: u64,
    hold: Hold,
}

impl LazyFile {
    pub fn new(path: PathBuf) -> Self {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        let (id, hold) = (NEXT_ID.fetch_add(1, Ordering::Relaxed), Hold::default());
        IN_USE.lock().insert((path.clone(), id), hold.clone());
        Self { path, id, hold }
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    pub fn open(&self) -> io::Result<Arc<File>> {
        let opened = OPEN.get_or_insert_with(&self.id, || File::open(&self.path).map(Arc::new));
        // Asked last, since the file may have been deleted, and its name reused, meanwhile.
        self.hold.get().cloned().map_or(opened, Ok)
    }

    /// Deletes a file. Each `LazyFile` of that path goes on reading it until it is dropped.
    pub fn delete(path: &Path) -> io::Result<()> {
        Self::hold_open(path)?;
        fs::remove_file(path)
    }

    /// Renames a file. Each `LazyFile` of one that this replaces goes on reading the old one.
    pub fn replace(from: &Path, to: &Path) -> io::Result<()> {
        let is_other = |old: fs::Metadata| io::Result::Ok(old.ino() != from.metadata()?.ino());
        if to.try_exists()? && is_other(to.metadata()?)? {
            Self::hold_open(to)?;
        }
        fs::rename(from, to)
    }

    /// Whether it has been deleted or replaced.
    pub fn is_unlinked(&self) -> bool {
        self.hold.get().is_some()
    }

    fn hold_open(path: &Path) -> io::Result<()> {
        let in_use = IN_USE.lock();
        for (_, hold) in in_use.range((path.to_owned(), 0)..(path.to_owned(), u64::MAX)) {
            _ = hold.set(Arc::new(File::open(path)?));
        }
        Ok(())
    }
}

impl Drop for LazyFile {
    fn drop(&mut self) {
        OPEN.remove(&self.id);
        let path = std::mem::take(&mut self.path);
        IN_USE.lock().remove(&(path, self.id));
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn a_file_that_was_closed_and_then_deleted_is_still_read() {
        let dir = tempfile::tempdir().unwrap();
        let make = |number: u32| {
            let path = dir.path().join(number.to_string());
            fs::write(&path, number.to_le_bytes()).unwrap();
            LazyFile::new(path)
        };
        let files: Vec<_> = (0..MAX_OPEN_FILES as u32 * 2).map(make).collect();
        for (number, file) in (0..).zip(&files) {
            LazyFile::delete(file.path()).unwrap();
            let mut bytes = [0; 4];
            file.open().unwrap().read_exact_at(&mut bytes, 0).unwrap();
            assert_eq!(u32::from_le_bytes(bytes), number);
        }
        assert_eq!(dir.path().read_dir().unwrap().count(), 0);
    }
}
