//! The system's files.

use std::{
    fs::{self, DirBuilder, OpenOptions},
    io,
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, fchown},
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant},
};
pub use std::{
    fs::{File, canonicalize, remove_dir_all, remove_file, rename},
    os::unix::fs::FileExt,
    path::absolute,
    process::id as process_id,
};

use rustix::{
    fs::{FlockOperation, flock},
    io::Errno,
    time::{ClockId, clock_gettime},
};
use tally_config::files::folder_of;
use tempfile::TempPath;

const POLL: Duration = Duration::from_millis(10);

/// The uptime that counts sleep, which `Instant` does not.
pub fn uptime() -> Duration {
    #[cfg(any(target_os = "linux", target_os = "android"))]
    const UPTIME: ClockId = ClockId::Boottime;
    #[cfg(not(any(target_os = "linux", target_os = "android")))]
    const UPTIME: ClockId = ClockId::Monotonic;
    Duration::try_from(clock_gettime(UPTIME)).unwrap_or_default()
}

fn for_owner() -> OpenOptions {
    let mut options = File::options();
    options.read(true).write(true).mode(0o600);
    options
}

pub fn open_to_write(path: &Path) -> io::Result<File> {
    for_owner().open(path)
}

pub fn open_or_create(path: &Path) -> io::Result<File> {
    for_owner().create(true).open(path)
}

pub fn create_new(path: &Path) -> io::Result<File> {
    for_owner().create_new(true).open(path)
}

pub fn copy_owner(from: &Path, to: &File) -> io::Result<()> {
    fchown(to, Some(from.metadata()?.uid()), None)
}

pub fn is_file(path: &Path) -> bool {
    path.is_file()
}

/// By anything, a broken link included.
pub fn is_taken(path: &Path) -> bool {
    path.symlink_metadata().is_ok()
}

pub fn length_at(path: &Path) -> io::Result<u64> {
    Ok(path.metadata()?.len())
}

pub fn length(file: &File) -> io::Result<u64> {
    Ok(file.metadata()?.len())
}

pub fn create_folder(path: &Path) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(path)
}

pub fn files_in(folder: &Path) -> io::Result<Vec<PathBuf>> {
    fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect()
}

/// Android allows no hard link to do it with.
pub fn rename_unless_taken(from: &Path, to: &Path) -> io::Result<()> {
    let renamed = TempPath::try_from_path(from)?.persist_noclobber(to);
    renamed.map_err(|failed| failed.error)
}

/// Syncing a new file does not make its name outlast a power cut.
pub fn sync_name(path: &Path) -> io::Result<()> {
    File::open(folder_of(path))?.sync_all()
}

/// False if another has the lock for longer than `patience`, which is cut by the time that it waits.
/// The standard library's locks do not work on Android.
pub fn lock(file: &File, patience: &mut Duration) -> io::Result<bool> {
    let deadline = Instant::now() + *patience;
    loop {
        match flock(file, FlockOperation::NonBlockingLockExclusive) {
            Err(Errno::WOULDBLOCK) if !patience.is_zero() => sleep(POLL),
            Err(Errno::WOULDBLOCK) => return Ok(false),
            locked => return Ok(locked.map(|()| true)?),
        }
        *patience = deadline - Instant::now();
    }
}

pub fn unlock(file: &File) -> io::Result<()> {
    Ok(flock(file, FlockOperation::Unlock)?)
}
