//! Brings a wallet file of version 3 up to date, in one transaction. It needs no passphrase.

use std::path::Path;

use super::{
    Book, VERSION,
    lock::{LONGEST_WAIT, Lock},
    rows::Memory,
    write::{SAFE_WRITES, index_note, put},
};
use crate::{Error, HeldNote, Key, shell::CutOff};

pub(super) const OLDEST_VERSION: u32 = 3;

pub(super) const ADDED_IN_4: &str = "
    CREATE TABLE note_ids (commitment BLOB PRIMARY KEY, position INTEGER NOT NULL) STRICT;
    CREATE TABLE requests (id TEXT, position INTEGER, PRIMARY KEY (id, position)) STRICT, WITHOUT ROWID;
";

pub(super) fn migrate(book: &Book, path: &Path) -> Result<(), Error> {
    let _lock = Lock::take(path, LONGEST_WAIT)?;
    if book.version()? == VERSION {
        return Ok(());
    }
    let db = &book.connection;
    db.execute_batch(SAFE_WRITES)?;
    // Version 3 could leave keys in a free page that a passphrase was meant to hide.
    db.execute_batch("VACUUM")?;
    let changes = db.unchecked_transaction()?;
    db.execute_batch(ADDED_IN_4)?;
    let account = book.address()?.account;
    for held in book.bodies::<HeldNote>("SELECT body FROM notes", [])? {
        index_note(db, &account, &held)?;
    }
    let unanswered: Vec<Key> = book.optional_setting("unanswered")?.unwrap_or_default();
    let cut_off = |key| CutOff {
        key,
        repeat_until_ms: 0,
    };
    let memory = Memory {
        cut_off: unanswered.into_iter().rev().map(cut_off).collect(),
        ..Memory::default()
    };
    put(db, "memory", &memory)?;
    db.execute("DELETE FROM settings WHERE name = 'unanswered'", [])?;
    db.pragma_update(None, "user_version", VERSION)?;
    Ok(changes.commit()?)
}
