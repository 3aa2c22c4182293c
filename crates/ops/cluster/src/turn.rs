//! Keeps commands that run side by side in one operator's folder from undoing each other's work.

use std::{
    fs::{File, TryLockError},
    path::Path,
};

use anstream::eprintln;
use anyhow::{Context, Result};

use crate::Operator;

const TURN: &str = "turn";

/// While a command holds this, no other changes the network's keys, certificates or replicas.
pub struct Turn {
    _lock: File,
}

impl Operator {
    /// Opens the folder once every command that had its turn before has ended. A charter is a whole
    /// copy of the one before it, so two that were made side by side would each lack the other's change.
    pub fn open_in_turn(dir: &Path) -> Result<(Self, Turn)> {
        let path = Self::open(dir)?.folder().path().join(TURN);
        let wait = || {
            let file = File::create(&path)?;
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => {
                    eprintln!("Waiting for another command that is changing this network.");
                    file.lock()?
                }
                other => other?,
            }
            std::io::Result::Ok(Turn { _lock: file })
        };
        let turn = wait().with_context(|| format!("cannot lock {}", path.display()))?;
        Ok((Self::open(dir)?, turn))
    }

    /// For one change to the folder's records.
    pub(crate) fn lock(&self) -> Result<File> {
        lock(self.folder().path())
    }
}

pub(crate) fn lock(folder: &Path) -> Result<File> {
    let folder = File::open(folder)?;
    folder.lock()?;
    Ok(folder)
}
