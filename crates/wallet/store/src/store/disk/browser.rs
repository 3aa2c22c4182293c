//! A browser's files, under the names that the system's have. One worker has them all, so nothing is
//! gained by waiting for a lock. A folder is only the start of a name.

use std::{
    io::{ErrorKind, Result},
    path::{Path, PathBuf},
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use tally_config::files::beside;
use tally_runtime::Instant;

use super::{
    slots::{Contents, Slot, Slots},
    vfs,
};

/// A restore holds up to 13 files at once.
pub const SLOTS: usize = 16;

static DISK: Mutex<Option<Disk>> = Mutex::new(None);

struct Disk {
    slots: Slots,
    mounted_at: Instant,
    /// Each lock's holder, as a clone of its [`File::contents`].
    locked: Vec<Arc<Contents>>,
}

/// Call it once, before any wallet is opened.
pub fn mount(slots: Vec<Arc<dyn Slot>>) -> Result<()> {
    *DISK.lock().unwrap_or_else(PoisonError::into_inner) = Some(Disk {
        slots: Slots::mount(slots)?,
        mounted_at: Instant::now(),
        locked: Vec::new(),
    });
    vfs::register();
    Ok(())
}

/// Call it between two of the wallet's writes.
pub fn read(path: &Path) -> Result<Vec<u8>> {
    let file = File::open(path)?;
    let mut bytes = vec![0; length(&file)? as usize];
    file.read_exact_at(&mut bytes, 0).map(|()| bytes)
}

/// Puts a file at `path` if that is free and `check` passes it. It appears whole or not at all.
pub fn import(
    path: &Path,
    bytes: &[u8],
    check: impl FnOnce(&Path) -> std::result::Result<(), crate::Error>,
) -> std::result::Result<(), crate::Error> {
    if is_taken(path) {
        return Err(crate::Error::Exists(path.to_owned()));
    }
    let folder = beside(path, "-imported");
    remove_dir_all(&folder)?;
    let copy = folder.join("wallet");
    let file = create_new(&copy)?;
    let written = file.write_all_at(bytes, 0).and_then(|()| file.sync_all());
    let checked = written.map_err(Into::into).and_then(|()| check(&copy));
    let named = checked.and_then(|()| Ok(rename(&copy, path)?));
    named.and(Ok(remove_dir_all(&folder)?))
}

fn with<T>(work: impl FnOnce(&mut Disk) -> Result<T>) -> Result<T> {
    let mut disk = DISK.lock().unwrap_or_else(PoisonError::into_inner);
    work(disk.as_mut().ok_or(ErrorKind::NotConnected)?)
}

/// It starts when this worker gets the files, which is after the last one has lost them. So, like an
/// uptime after a boot, it never counts more than has passed since any reading in a file. It may stand
/// still in a sleep, whose time the wallet then doubts.
pub(crate) fn uptime() -> Duration {
    with(|it| Ok(it.mounted_at.elapsed())).unwrap_or_default()
}

pub(crate) fn process_id() -> u32 {
    0
}

pub(crate) struct File {
    pub(super) contents: Arc<Contents>,
}

impl From<Contents> for File {
    fn from(contents: Contents) -> Self {
        let contents = contents.into();
        Self { contents }
    }
}

impl Drop for File {
    fn drop(&mut self) {
        _ = unlock(self);
    }
}

impl File {
    pub fn open(path: impl AsRef<Path>) -> Result<Self> {
        with(|it| it.slots.open(path.as_ref())).map(Self::from)
    }

    pub fn set_len(&self, length: u64) -> Result<()> {
        self.contents.set_length(length)
    }

    pub fn sync_all(&self) -> Result<()> {
        self.contents.sync()
    }

    pub fn sync_data(&self) -> Result<()> {
        self.contents.sync()
    }
}

pub(crate) trait FileExt {
    fn read_exact_at(&self, bytes: &mut [u8], at: u64) -> Result<()>;
    fn write_all_at(&self, bytes: &[u8], at: u64) -> Result<()>;
}

impl FileExt for File {
    fn read_exact_at(&self, bytes: &mut [u8], at: u64) -> Result<()> {
        match self.contents.read(bytes, at)? == bytes.len() {
            true => Ok(()),
            false => Err(ErrorKind::UnexpectedEof.into()),
        }
    }

    fn write_all_at(&self, bytes: &[u8], at: u64) -> Result<()> {
        self.contents.write(bytes, at)
    }
}

pub(crate) fn absolute(path: &Path) -> Result<PathBuf> {
    Ok(path.to_owned())
}

pub(crate) fn canonicalize(path: &Path) -> Result<PathBuf> {
    File::open(path).map(|_| path.to_owned())
}

pub(crate) fn open_to_write(path: &Path) -> Result<File> {
    File::open(path)
}

pub(crate) fn open_or_create(path: &Path) -> Result<File> {
    File::open(path).or_else(|_| create_new(path))
}

pub(crate) fn create_new(path: &Path) -> Result<File> {
    with(|it| it.slots.create(path)).map(File::from)
}

pub(crate) fn copy_owner(_: &Path, _: &File) -> Result<()> {
    Ok(())
}

pub fn is_file(path: &Path) -> bool {
    File::open(path).is_ok()
}

pub(crate) use is_file as is_taken;

pub(crate) fn length_at(path: &Path) -> Result<u64> {
    length(&File::open(path)?)
}

pub(crate) fn length(file: &File) -> Result<u64> {
    file.contents.length()
}

pub(crate) fn create_folder(_: &Path) -> Result<()> {
    Ok(())
}

pub(crate) fn files_in(folder: &Path) -> Result<Vec<PathBuf>> {
    let is_inside = |name: &&PathBuf| name.starts_with(folder);
    with(|it| Ok(it.slots.names().filter(is_inside).cloned().collect()))
}

pub(crate) fn remove_file(path: impl AsRef<Path>) -> Result<()> {
    with(|it| it.slots.remove(path.as_ref()))
}

pub(crate) fn remove_dir_all(folder: &Path) -> Result<()> {
    files_in(folder)?.iter().try_for_each(remove_file)
}

pub(crate) fn rename(from: &Path, to: &Path) -> Result<()> {
    with(|it| it.slots.rename(from, to))
}

pub(crate) fn rename_unless_taken(from: &Path, to: &Path) -> Result<()> {
    match is_taken(to) {
        true => Err(ErrorKind::AlreadyExists.into()),
        false => rename(from, to),
    }
}

/// A name is synced as it is given.
pub(crate) fn sync_name(_: &Path) -> Result<()> {
    Ok(())
}

pub(crate) fn lock(file: &File, _patience: &mut Duration) -> Result<bool> {
    with(|disk| {
        let holder = disk.locked.iter().find(|it| it.is(&file.contents));
        if let Some(holder) = holder {
            return Ok(Arc::ptr_eq(holder, &file.contents));
        }
        disk.locked.push(file.contents.clone());
        Ok(true)
    })
}

pub(crate) fn unlock(file: &File) -> Result<()> {
    with(|disk| {
        disk.locked.retain(|it| !Arc::ptr_eq(it, &file.contents));
        Ok(())
    })
}
