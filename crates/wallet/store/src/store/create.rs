//! A new wallet file, which appears whole or not at all.

use std::{
    fs::File,
    io::ErrorKind,
    os::unix::fs::OpenOptionsExt,
    path::{Path, PathBuf},
};

use rusqlite::Connection;
use tally_config::{
    ClientFile,
    files::{beside, folder_of},
};
use tempfile::{TempDir, TempPath};

use super::{
    APPLICATION_ID, SCHEMA, VERSION,
    migrate::{ADDED_IN_4, ADDED_IN_5, ADDED_IN_6},
    rows::{Mark, Memory},
    vault::Cipher,
    write::{SAFE_WRITES, put, put_keys, put_network},
};
use crate::{Error, Keys};

/// A wallet file that does not have its name yet. Dropping this deletes it.
pub struct Unpublished {
    folder: TempDir,
    name: PathBuf,
}

impl Unpublished {
    pub fn create(
        name: &Path,
        network: &ClientFile,
        keys: &Keys,
        passphrase: Option<&str>,
    ) -> Result<Self, Error> {
        if name.symlink_metadata().is_ok() {
            return Err(Error::Exists(name.to_owned()));
        }
        let file = Self {
            folder: tempfile::tempdir_in(folder_of(name))?,
            name: name.to_owned(),
        };
        let mut only_owner = File::options();
        let only_owner = only_owner.write(true).create_new(true).mode(0o600);
        only_owner.open(file.path())?;
        let mut connection = Connection::open(file.path())?;
        connection.execute_batch(SAFE_WRITES)?;
        let changes = connection.transaction()?;
        changes.pragma_update(None, "application_id", APPLICATION_ID)?;
        changes.pragma_update(None, "user_version", VERSION)?;
        changes.execute_batch(SCHEMA)?;
        changes.execute_batch(&ADDED_IN_4.concat())?;
        changes.execute_batch(ADDED_IN_5)?;
        changes.execute_batch(ADDED_IN_6)?;
        put_network(&changes, network)?;
        put_keys(&changes, keys, passphrase.map(Cipher::new).as_ref())?;
        put(&changes, "address", &keys.address())?;
        put(&changes, "mark", &Mark::default())?;
        put(&changes, "memory", &Memory::default())?;
        changes.commit()?;
        Ok(file)
    }

    pub(crate) fn path(&self) -> PathBuf {
        self.folder.path().join("wallet")
    }

    /// Gives the file its name, unless that is taken. Android allows no hard link to do it with.
    pub fn publish(self) -> Result<(), Error> {
        // A journal that a deleted wallet left behind would be played back into the new one.
        let journal = beside(&self.name, "-journal");
        if !self.name.exists() && journal.exists() {
            std::fs::remove_file(journal)?;
        }
        let renamed = TempPath::try_from_path(self.path())?.persist_noclobber(&self.name);
        renamed.map_err(|failed| match failed.error.kind() {
            ErrorKind::AlreadyExists => Error::Exists(self.name.clone()),
            _ => failed.error.into(),
        })?;
        Ok(File::open(folder_of(&self.name))?.sync_all()?)
    }
}
