//! Small steps that every file format here needs.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use crate::naming;

/// Makes the names in a folder durable.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)
        .and_then(|folder| folder.sync_all())
        .map_err(|error| naming(path, error))
}

/// Makes a folder and its missing parents, durably.
pub fn create_folder(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let missing: Vec<_> = path
        .ancestors()
        .take_while(|folder| !folder.exists())
        .collect();
    fs::create_dir_all(&path).map_err(|error| naming(&path, error))?;
    missing
        .iter()
        .filter_map(|folder| folder.parent())
        .try_for_each(sync_folder)
}

/// Advises the kernel that the start of a synced file need not stay in the page cache.
pub fn uncache(file: &File, first_bytes: u64) {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{Advice, fadvise};
        _ = fadvise(file, 0, first_bytes.try_into().ok(), Advice::DontNeed);
    }
}
