//! One process at a time acts for a wallet file. The system frees the lock of one that dies.
//!
//! The lock's file holds how many writes the wallet had, which tells a wallet that crashed in a
//! write from an older copy that has taken its place. The [outbox](super::outbox) follows that.

use std::{
    fs::File,
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant},
};

use rustix::{
    fs::{FlockOperation, flock},
    io::Errno,
};
use tally_config::files::beside;

use crate::Error;

pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(10);

pub(super) struct Lock {
    held: File,
    /// Whoever is next holds this while it waits, which lets the holder see that it should yield.
    next: File,
    wallet: PathBuf,
}

impl Lock {
    pub fn take(wallet: &Path, patience: Duration) -> Result<Self, Error> {
        // So that two names of one file share a lock.
        let real = wallet.canonicalize()?;
        let deadline = Instant::now() + patience;
        let lock = |suffix| {
            let mut options = File::options();
            let options = options.create(true).read(true).write(true).mode(0o600);
            let file = options.open(beside(&real, suffix))?;
            loop {
                match try_lock(&file) {
                    Ok(()) => return Ok(file),
                    Err(Errno::WOULDBLOCK) if Instant::now() < deadline => sleep(POLL),
                    Err(Errno::WOULDBLOCK) => return Err(Error::InUse(wallet.to_owned())),
                    Err(error) => return Err(io::Error::from(error).into()),
                }
            }
        };
        let next = lock("-next")?;
        let held = lock("-lock")?;
        unlock(&next)?;
        Ok(Self {
            held,
            next,
            wallet: real,
        })
    }

    pub fn file(&self) -> &File {
        &self.held
    }

    /// Syncing a new file does not make its name outlast a power cut.
    pub fn sync_name(&self) -> io::Result<()> {
        File::open(self.wallet.with_file_name("."))?.sync_all()
    }

    /// Never more than the wallet has had: a crash may leave it lower.
    pub fn writes(&self) -> u64 {
        let mut bytes = [0; 8];
        let read = self.held.read_exact_at(&mut bytes, 0);
        read.map_or(0, |()| u64::from_le_bytes(bytes))
    }

    pub fn set_writes(&self, writes: u64) -> Result<(), Error> {
        let before = self.writes();
        self.held.write_all_at(&writes.to_le_bytes(), 0)?;
        if writes < before {
            self.held.sync_data()?;
        }
        Ok(())
    }

    pub fn is_wanted(&self) -> bool {
        try_lock(&self.next).is_err() || unlock(&self.next).is_err()
    }
}

/// Closing is not enough while a forked child has the file open too.
impl Drop for Lock {
    fn drop(&mut self) {
        _ = unlock(&self.held);
    }
}

/// The standard library's locks do not work on Android.
fn try_lock(file: &File) -> Result<(), Errno> {
    flock(file, FlockOperation::NonBlockingLockExclusive)
}

fn unlock(file: &File) -> io::Result<()> {
    Ok(flock(file, FlockOperation::Unlock)?)
}
