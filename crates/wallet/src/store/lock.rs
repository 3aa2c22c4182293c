//! One process at a time acts for a wallet file. The system frees the lock of one that dies.

use std::{
    fs::{File, TryLockError},
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
    thread::sleep,
    time::{Duration, Instant},
};

use crate::Error;

pub(super) const LONGEST_WAIT: Duration = Duration::from_secs(60);
const POLL: Duration = Duration::from_millis(10);

pub(super) struct Lock {
    _held: File,
    /// Whoever is next holds this while it waits, which lets the holder see that it should yield.
    next: File,
}

impl Lock {
    pub fn take(wallet: &Path) -> Result<Self, Error> {
        // So that two names of one file share a lock.
        let real = wallet.canonicalize()?;
        let deadline = Instant::now() + LONGEST_WAIT;
        let lock = |suffix| {
            let mut options = File::options();
            let options = options.create(true).append(true).mode(0o600);
            let file = options.open(beside(&real, suffix))?;
            loop {
                match file.try_lock() {
                    Ok(()) => return Ok(file),
                    Err(TryLockError::Error(error)) => return Err(error.into()),
                    Err(TryLockError::WouldBlock) if Instant::now() < deadline => sleep(POLL),
                    Err(TryLockError::WouldBlock) => return Err(Error::InUse(wallet.to_owned())),
                }
            }
        };
        let next = lock("-next")?;
        let _held = lock("-lock")?;
        next.unlock()?;
        Ok(Self { _held, next })
    }

    pub fn is_wanted(&self) -> bool {
        self.next.try_lock().is_err() || self.next.unlock().is_err()
    }
}

pub(super) fn beside(path: &Path, suffix: &str) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(suffix);
    name.into()
}
