//! One process at a time acts for a wallet file. The system frees the lock of one that dies.
//!
//! The lock's file holds the wallet's [`Stamp`], which tells a wallet that crashed in a write from
//! a file that has taken its place. The [outbox](super::outbox) follows that.

use std::{
    io,
    path::{Path, PathBuf},
    sync::{Mutex, MutexGuard, PoisonError},
    time::Duration,
};

use tally_config::files::beside;

use super::disk::{self, File, FileExt, process_id, unlock};
use crate::{Error, Store};

pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(60);

/// The descriptors that hold the locks, each with its process and its wallet. A fork shares a lock
/// with the child, which must be able to find them all.
static HELD: Mutex<Vec<(u32, PathBuf, File)>> = Mutex::new(Vec::new());

fn all_held() -> MutexGuard<'static, Vec<(u32, PathBuf, File)>> {
    HELD.lock().unwrap_or_else(PoisonError::into_inner)
}

impl Store {
    /// For a child to call after a fork. It would otherwise keep its parent's wallets locked once
    /// the parent has been killed.
    pub fn drop_inherited_locks() {
        // A thread that had the list at the fork does not exist here, and will never return it.
        if let Ok(mut held) = HELD.try_lock() {
            held.retain(|(owner, ..)| *owner == process_id());
        }
    }
}

/// Which file a journal beside the wallet was written for.
#[derive(Clone, Copy)]
pub(super) struct Stamp {
    /// Never more than the wallet has had: a crash may leave it lower.
    pub writes: u64,
    /// A number that only its copies share, and never 0.
    pub file: Option<u64>,
}

impl Stamp {
    /// The count stands before and after the number. Release 0.5.0 writes only the first, and may change
    /// the number, which then counts as unknown.
    pub fn read(lock: &File) -> Self {
        let [writes, file, again] = [0, 8, 16].map(|at| {
            let mut bytes = [0; 8];
            let read = lock.read_exact_at(&mut bytes, at);
            read.map_or(0, |()| u64::from_le_bytes(bytes))
        });
        let file = Some(file).filter(|it| *it != 0 && again == writes);
        Self { writes, file }
    }

    /// Whether the file with the stamp `found` is an older copy of this one, or no copy at all.
    pub fn was_replaced_by(self, found: Self) -> bool {
        found.writes < self.writes || self.file.is_some_and(|it| Some(it) != found.file)
    }
}

pub(super) struct Lock {
    /// For reads and writes. The lock is on a descriptor in [`HELD`].
    held: File,
    /// Whoever is next holds this while it waits, which lets the holder see that it should yield.
    next: File,
    wallet: PathBuf,
}

impl Lock {
    pub fn take(wallet: &Path, mut patience: Duration) -> Result<Self, Error> {
        // So that two names of one file share a lock.
        let real = disk::canonicalize(wallet)?;
        let open = |suffix| disk::open_or_create(&beside(&real, suffix));
        let mut lock = |suffix| {
            let file = open(suffix)?;
            wait_to_lock(&file, wallet, &mut patience).map(|()| file)
        };
        let next = lock("-next")?;
        let (locked, held) = (lock("-lock")?, open("-lock")?);
        unlock(&next)?;
        all_held().push((process_id(), real.clone(), locked));
        Ok(Self {
            held,
            next,
            wallet: real,
        })
    }

    pub fn wallet(&self) -> &Path {
        &self.wallet
    }

    pub fn file(&self) -> &File {
        &self.held
    }

    pub fn sync_name(&self) -> io::Result<()> {
        disk::sync_name(&self.wallet)
    }

    pub fn stamp(&self) -> Stamp {
        Stamp::read(&self.held)
    }

    /// Call it before any write to a file that may have taken another's place.
    pub fn set_stamp(&self, stamp: Stamp) -> Result<(), Error> {
        let before = self.stamp();
        let words = [stamp.writes, stamp.file.unwrap_or(0), stamp.writes];
        self.held
            .write_all_at(words.map(u64::to_le_bytes).as_flattened(), 0)?;
        if stamp.writes < before.writes || before.file.is_some_and(|it| Some(it) != stamp.file) {
            self.held.sync_data()?;
        }
        Ok(())
    }

    pub fn set_writes(&self, writes: u64) -> Result<(), Error> {
        self.set_stamp(Stamp {
            writes,
            ..self.stamp()
        })
    }

    pub fn is_wanted(&self) -> bool {
        let locked = disk::lock(&self.next, &mut Duration::default());
        !locked.unwrap_or(false) || unlock(&self.next).is_err()
    }
}

/// Closing is not enough while a forked child has the file open too.
impl Drop for Lock {
    fn drop(&mut self) {
        let is_own = |it: &mut (u32, PathBuf, File)| it.0 == process_id() && it.1 == self.wallet;
        let locked = all_held().extract_if(.., is_own).next();
        locked.inspect(|(.., file)| _ = unlock(file));
    }
}

pub(super) fn wait_to_lock(
    file: &File,
    wallet: &Path,
    patience: &mut Duration,
) -> Result<(), Error> {
    let locked = disk::lock(file, patience)?.then_some(());
    locked.ok_or_else(|| Error::InUse(wallet.to_owned()))
}
