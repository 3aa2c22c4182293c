//! A new wallet file, which appears whole or not at all. It gets its keys only with its name, so a
//! process that is killed while it waits for the network or for its user leaves none behind.

use std::{
    ffi::OsString,
    io::ErrorKind,
    path::{Path, PathBuf},
    time::Duration,
};

use tally_config::{
    ClientFile,
    files::{beside, folder_of},
};

use super::{
    APPLICATION_ID, Book, Passphrase, SCHEMA, VERSION,
    book::pages::Layer,
    counts, disk,
    lock::Lock,
    migrate::{ADDED_IN_4, ADDED_IN_5, ADDED_IN_6, ADDED_IN_7, ADDED_IN_8},
    rows::{Mark, Memory},
    vault::Vault,
    write::{SAFE_WRITES, put, put_network},
};
use crate::{Error, Keys};

const FILE: &str = "wallet";

/// A wallet file that does not have its name yet. Dropping this deletes it.
pub struct Unpublished {
    folder: Folder,
    name: PathBuf,
    keys: Keys,
    passphrase: Option<Passphrase>,
    /// See [`lend_keys`](Self::lend_keys).
    own_passphrase: Option<Passphrase>,
}

/// Beside the wallet and named after it, so that the next try clears what a killed one has left.
struct Folder {
    path: PathBuf,
    _lock: Lock,
}

impl Folder {
    fn take(wallet: &Path) -> Result<Self, Error> {
        let mut hidden = OsString::from(".");
        hidden.extend(wallet.file_name());
        let path = beside(&folder_of(wallet).join(hidden), "-unfinished");
        let path_of = |name| path.join(name);
        match disk::create_folder(&path) {
            Err(error) if error.kind() != ErrorKind::AlreadyExists => return Err(error.into()),
            _ => disk::open_or_create(&path_of("maker"))?,
        };
        let _lock = Lock::take(&path_of("maker"), Duration::ZERO).map_err(|error| match error {
            Error::InUse(_) => Error::InUse(wallet.to_owned()),
            other => other,
        })?;
        for left in disk::files_in(&path)? {
            let name = left.file_name().unwrap_or_default();
            if name.as_encoded_bytes().starts_with(FILE.as_bytes()) {
                disk::remove_file(left)?;
            }
        }
        Ok(Self { path, _lock })
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        _ = disk::remove_dir_all(&self.path);
    }
}

impl Unpublished {
    pub fn create(
        name: &Path,
        network: &ClientFile,
        keys: &Keys,
        passphrase: Option<&Passphrase>,
    ) -> Result<Self, Error> {
        if disk::is_taken(name) {
            return Err(Error::Exists(name.to_owned()));
        }
        let file = Self {
            folder: Folder::take(name)?,
            name: name.to_owned(),
            keys: keys.clone(),
            passphrase: passphrase.cloned(),
            own_passphrase: None,
        };
        disk::create_new(&file.path())?;
        let book = file.book()?;
        Layer::new(None).reserve_room(&book.connection)?;
        let changes = book.connection.unchecked_transaction()?;
        changes.pragma_update(None, "application_id", APPLICATION_ID)?;
        changes.pragma_update(None, "user_version", VERSION)?;
        changes.execute_batch(SCHEMA)?;
        changes.execute_batch(&ADDED_IN_4.concat())?;
        changes.execute_batch(ADDED_IN_5)?;
        changes.execute_batch(ADDED_IN_6)?;
        changes.execute_batch(ADDED_IN_7)?;
        changes.execute_batch(ADDED_IN_8)?;
        counts::begin(&changes)?;
        put_network(&changes, network)?;
        put(&changes, "address", &keys.address())?;
        put(&changes, "mark", &Mark::default())?;
        put(&changes, "memory", &Memory::default())?;
        changes.commit()?;
        Ok(file)
    }

    pub(crate) fn path(&self) -> PathBuf {
        self.folder.path.join(FILE)
    }

    fn book(&self) -> Result<Book, Error> {
        let book = Book::reopen(&self.path(), self.own_passphrase.as_ref())?;
        book.connection.execute_batch(SAFE_WRITES)?;
        Ok(book)
    }

    /// Lets the file be opened before it has its name, under a passphrase that ends with this
    /// process. The keys that it holds afterwards are the ones that are published.
    pub(crate) fn lend_keys(&mut self) -> Result<Passphrase, Error> {
        let passphrase = hex::encode(rand::random::<[u8; 32]>()).into();
        self.book()?
            .rewrite(&self.path(), &self.keys, Some(&passphrase))?;
        Ok(self.own_passphrase.insert(passphrase).clone())
    }

    fn put_keys_for_good(&self) -> Result<(), Error> {
        let book = self.book()?;
        let keys = match book.optional_setting::<Vault>("keys")? {
            Some(lent) => lent.open(None)?,
            None => self.keys.clone(),
        };
        book.rewrite(&self.path(), &keys, self.passphrase.as_ref())
    }

    /// Gives the file its name, unless that is taken.
    pub fn publish(self) -> Result<(), Error> {
        self.put_keys_for_good()?;
        // A journal that a deleted wallet left behind would be played back into the new one.
        let journal = beside(&self.name, "-journal");
        if !disk::is_taken(&self.name) && disk::is_taken(&journal) {
            disk::remove_file(journal)?;
        }
        let renamed = disk::rename_unless_taken(&self.path(), &self.name);
        renamed.map_err(|failed| match failed.kind() {
            ErrorKind::AlreadyExists => Error::Exists(self.name.clone()),
            _ => failed.into(),
        })?;
        Ok(disk::sync_name(&self.name)?)
    }
}
