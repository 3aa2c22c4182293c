//! Gives a wallet's file another passphrase: a copy is written under the new key, and takes its place.

use std::{
    io::ErrorKind,
    path::{Path, PathBuf},
};

use tally_config::files::beside;

use super::{
    Book, Passphrase, Store,
    book::{pages::Layer, uri},
    disk,
    write::{SAFE_WRITES, put_keys},
};
use crate::{Error, Keys};

fn copy_of(wallet: &Path) -> PathBuf {
    beside(wallet, "-rewritten")
}

/// Removes what a rewrite has left, which may have no passphrase.
pub(super) fn remove_copy(wallet: &Path) -> Result<(), Error> {
    for file in [beside(&copy_of(wallet), "-journal"), copy_of(wallet)] {
        match disk::remove_file(file) {
            Err(error) if error.kind() != ErrorKind::NotFound => return Err(error.into()),
            _ => {}
        }
    }
    Ok(())
}

impl Book {
    /// Replaces its file, at `path`, with one that holds `keys` and has that passphrase. A crash leaves
    /// one of the two, whole. SQLite refuses a later write to the file that was replaced.
    pub(super) fn rewrite(
        &self,
        path: &Path,
        keys: &Keys,
        passphrase: Option<&Passphrase>,
    ) -> Result<(), Error> {
        let layer = Layer::new(passphrase.map(Passphrase::new_cipher));
        let (old, copy) = (Self::connect(path, self.layer.clone())?, copy_of(path));
        let replace = || {
            // It stays locked, so that no request is saved in it once it has been copied.
            let lock = "PRAGMA main.locking_mode = EXCLUSIVE; BEGIN EXCLUSIVE; COMMIT";
            old.connection
                .execute_batch(&format!("{SAFE_WRITES} {lock}"))?;
            let file = disk::create_new(&copy)?;
            disk::copy_owner(path, &file)?;
            layer.reserve_room(&old.connection)?;
            let target = uri(&copy, &format!("vfs={}", layer.name().to_string_lossy()));
            old.connection.execute("VACUUM INTO ?", [target])?;
            let new = Self::connect(&copy, Some(layer))?;
            new.connection.execute_batch(SAFE_WRITES)?;
            put_keys(&new.connection, keys)?;
            drop(new);
            file.sync_all()?;
            Ok(disk::rename(&copy, path)?)
        };
        let replaced: Result<(), Error> = replace();
        replaced.and(remove_copy(path))
    }
}

impl Store {
    /// `None` removes the passphrase. After an error, open the file again.
    pub fn set_passphrase(&mut self, passphrase: Option<&Passphrase>) -> Result<(), Error> {
        // Tells the file from its earlier copies, into which its journal cannot be played back.
        self.apply(&[])?;
        let path = self.lock.wallet();
        self.book.rewrite(path, &self.keys, passphrase)?;
        self.lock.sync_name()?;
        self.book = Book::reopen(path, passphrase)?;
        self.book.connection.execute_batch(SAFE_WRITES)?;
        Ok(self.set_told(self.told.clone())?)
    }
}
