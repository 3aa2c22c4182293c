//! The notes on which a restore has yet to try the addresses that only the phrase reaches.

use std::path::Path;

use super::{Book, Passphrase, Store, VERSION, write::put};
use crate::Error;

const AWAIT_THE_PHRASE: &str = "await the phrase";

impl Book {
    /// Their positions.
    pub(crate) fn notes_that_await_the_phrase(&self) -> Result<Vec<u64>, Error> {
        Ok(self.optional_setting(AWAIT_THE_PHRASE)?.unwrap_or_default())
    }

    /// `None` unless a restore has made the file at `path` and was cut off. It migrates no file.
    pub(crate) fn of_unfinished_restore(
        path: &Path,
        passphrase: Option<&Passphrase>,
    ) -> Option<Self> {
        Self::version_at(path).ok().filter(|it| *it == VERSION)?;
        let book = Self::unlock(path, passphrase).ok()?;
        (!book.notes_that_await_the_phrase().ok()?.is_empty()).then_some(book)
    }
}

impl Store {
    pub(crate) fn await_the_phrase(&self, positions: &[u64]) -> Result<(), Error> {
        put(&self.book.connection, AWAIT_THE_PHRASE, &positions)
    }
}
