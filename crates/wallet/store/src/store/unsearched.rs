//! The notes on which a restore has yet to try the addresses that only the phrase reaches.

use std::path::Path;

use super::{Book, Passphrase, Store, VERSION, vault::Vault, write::put};
use crate::{Error, Keys};

const AWAIT_THE_PHRASE: &str = "await the phrase";

impl Book {
    /// Their positions.
    pub(crate) fn notes_that_await_the_phrase(&self) -> Result<Vec<u64>, Error> {
        Ok(self.optional_setting(AWAIT_THE_PHRASE)?.unwrap_or_default())
    }

    /// Whether a restore with these `keys` has made the file at `path`, and was cut off. It migrates no file.
    pub(crate) fn is_unfinished_restore(
        path: &Path,
        keys: &Keys,
        passphrase: Option<&Passphrase>,
    ) -> bool {
        let is_it = || {
            let book = Self::unlock(path, passphrase)?;
            let own = book.setting::<Vault>("keys")?.open(passphrase)?;
            Ok::<_, Error>(own.began_as(keys) && !book.notes_that_await_the_phrase()?.is_empty())
        };
        matches!(Self::version_at(path), Ok(VERSION)) && matches!(is_it(), Ok(true))
    }
}

impl Store {
    pub(crate) fn await_the_phrase(&self, positions: &[u64]) -> Result<(), Error> {
        put(&self.book.connection, AWAIT_THE_PHRASE, &positions)
    }
}
