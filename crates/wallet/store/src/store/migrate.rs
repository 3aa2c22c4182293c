//! Brings a wallet file of version 3 to 7 up to date, whole or not at all. It needs no passphrase.

mod eight;
mod look_ups;

use std::{path::Path, time::Duration};

use borsh::BorshDeserialize;
use rusqlite::params;
use tally_config::files::with_checksum;
use tally_kernel::Note;
use tally_protocol::{Genesis, Hash, IntentId};

pub(super) use self::eight::ADDED_IN_8;
use super::{
    Book, Commit, Fate, SAME_TABLES_SINCE, VERSION,
    book::pages::Layer,
    counts,
    lock::Lock,
    lost,
    mend::UNCHECKED,
    outbox, payouts,
    rows::{Mark, Memory, pack},
    vault::Vault,
    write::{SAFE_WRITES, index_note, put, run},
};
use crate::{Action, Error, Failure, HeldNote, Key, ProgressV1, shell::CutOff};

pub(super) const OLDEST_VERSION: u32 = 3;

pub(super) const ADDED_IN_4: [&str; 2] = [
    "CREATE TABLE note_ids (commitment BLOB PRIMARY KEY, position INTEGER NOT NULL) STRICT;
    CREATE TABLE requests (id TEXT, position INTEGER, PRIMARY KEY (id, position))
        STRICT, WITHOUT ROWID;
    CREATE TABLE paid_requests (request TEXT, key TEXT, PRIMARY KEY (request, key))
        STRICT, WITHOUT ROWID;",
    lost::TABLES,
];

/// The store fills in the statement, once it has the keys.
pub(super) const ADDED_IN_5: &str = "
    CREATE TABLE voided (key TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;
    CREATE TABLE made_requests (id TEXT PRIMARY KEY, body BLOB NOT NULL) STRICT;
    CREATE TABLE statement (nonce INTEGER PRIMARY KEY, time_ms INTEGER NOT NULL, body BLOB NOT NULL) STRICT;
";

/// Version 6 also brought `Limit::Withdrawn`, and the checksums of pages.
pub(super) const ADDED_IN_6: &str = "
    ALTER TABLE voided ADD COLUMN clock_ms INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE voided ADD COLUMN owed INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE voided ADD COLUMN cancel_ms INTEGER NOT NULL DEFAULT 0;
    ALTER TABLE orders ADD COLUMN open_place INTEGER;
    ALTER TABLE orders ADD COLUMN list BLOB;
    CREATE TABLE payouts (name TEXT PRIMARY KEY) STRICT, WITHOUT ROWID;
    CREATE TABLE numbering (id INTEGER NOT NULL) STRICT;
    INSERT INTO numbering VALUES (random());
";

/// Version 7 also counts it, and the history's tables. The last files of version 6 have some of that.
pub(super) const ADDED_IN_7: &str =
    "CREATE TABLE IF NOT EXISTS dropped (key TEXT PRIMARY KEY, body BLOB NOT NULL) STRICT";

#[derive(BorshDeserialize)]
enum OldFate {
    Pending {
        give_up_ms: u64,
    },
    Committed {
        transaction: IntentId,
        nonce: u64,
        height: u64,
        time_ms: u64,
        note: Option<Box<Note>>,
    },
    Failed(Failure),
}

pub(super) fn migrate(plain: &Book, path: &Path, patience: Duration) -> Result<(), Error> {
    let lock = Lock::take(path, patience)?;
    let version = plain.version()?;
    if version >= SAME_TABLES_SINCE {
        return Ok(());
    }
    lock.set_stamp(plain.stamp()?)?;
    if version >= 6 {
        let book = Book::connect(path, Some(Layer::new(None)))?;
        book.connection.execute_batch(SAFE_WRITES)?;
        outbox::recover(&book, &lock)?;
        count_a_write(&book, &lock)?;
        let changes = book.connection.unchecked_transaction()?;
        migrate_from_6(&book, version)?;
        return Ok(changes.commit()?);
    }
    plain.check_indexes()?;
    plain.connection.execute_batch(SAFE_WRITES)?;
    if version > 3 {
        outbox::recover(plain, &lock)?;
    }
    count_a_write(plain, &lock)?;
    let book = &with_checksums(plain, path)?;
    let db = &book.connection;
    let changes = db.unchecked_transaction()?;
    if version == 3 {
        migrate_to_4(book)?;
    }
    if version < 5 {
        db.execute_batch(ADDED_IN_5)?;
    }
    db.execute_batch(ADDED_IN_6)?;
    look_ups::index_notes(book)?;
    payouts::name_earlier_ones(book)?;
    migrate_from_6(book, version)?;
    put(db, UNCHECKED, &())?;
    changes.commit()?;
    match book.setting("keys")? {
        Vault::Plain(keys) => book.mend(&keys),
        Vault::Sealed { .. } => Ok(()),
    }
}

/// The steps of a file whose pages have checksums. `version` is the one that it was found with.
fn migrate_from_6(book: &Book, version: u32) -> Result<(), Error> {
    let db = &book.connection;
    if version < 7 {
        db.execute_batch(ADDED_IN_7)?;
    }
    eight::migrate_to_8(book)?;
    if version < 6 {
        payouts::doubt_earlier_cancels(book)?;
    }
    counts::begin(db)?;
    Ok(db.pragma_update(None, "user_version", VERSION)?)
}

/// Tells the file from its earlier copies, which a journal of the rewritten pages would ruin.
fn count_a_write(plain: &Book, lock: &Lock) -> Result<(), Error> {
    let (mut mark, writes) = plain.split_mark()?;
    mark.extend((writes + 1).to_le_bytes());
    let sql = "UPDATE settings SET body = ? WHERE name = 'mark'";
    run(&plain.connection, sql, [with_checksum(mark)])?;
    lock.set_writes(writes + 1)?;
    Ok(lock.file().sync_data()?)
}

/// Rewrites every page twice, since undoing one write that did both would put checksums into pages
/// that have no room for them. That also drops the free pages, in which version 3 could leave keys
/// that a passphrase was meant to hide. Nobody else can write until the result is dropped.
fn with_checksums(plain: &Book, path: &Path) -> Result<Book, Error> {
    Layer::summing().reserve_room(&plain.connection)?;
    plain.connection.execute_batch("VACUUM")?;
    let book = Book::connect(path, Some(Layer::summing()))?;
    book.connection.execute_batch(SAFE_WRITES)?;
    (book.connection).execute_batch("PRAGMA locking_mode = EXCLUSIVE; VACUUM")?;
    Ok(book)
}

fn migrate_to_4(book: &Book) -> Result<(), Error> {
    let db = &book.connection;
    db.execute_batch(&ADDED_IN_4.concat())?;
    let genesis = book.network()?.keyring;
    let (old, committed_keys, writes): (ProgressV1, u64, u64) = book.setting("mark")?;
    let mark = Mark {
        progress: old.upgrade(&genesis),
        committed_keys,
        writes,
    };
    put(db, "mark", &mark)?;
    migrate_notes(book, &genesis)?;
    migrate_orders(book, &genesis, &old)?;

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
    Ok(())
}

fn migrate_notes(book: &Book, genesis: &Genesis) -> Result<(), Error> {
    let (db, account) = (&book.connection, book.address()?.account);
    let notes = book.bodies::<(u64, u64, u64, Hash, Note)>("SELECT body FROM notes", [])?;
    for (position, height, time_ms, commitment, note) in notes {
        let held = HeldNote {
            position,
            height,
            time_ms,
            commitment,
            note,
            clock_ms: genesis.clock_of_blocks(height),
        };
        let sql = "UPDATE notes SET body = ? WHERE position = ?";
        run(db, sql, params![pack(&held), position])?;
        index_note(db, &account, &held)?;
    }
    Ok(())
}

fn migrate_orders(book: &Book, genesis: &Genesis, progress: &ProgressV1) -> Result<(), Error> {
    let limit = progress.limit(genesis);
    let orders = book.bodies::<(Key, Action, OldFate)>("SELECT body FROM orders", [])?;
    for (key, action, fate) in orders {
        let fate = match fate {
            OldFate::Pending { give_up_ms } => Fate::Pending { give_up_ms, limit },
            OldFate::Failed(why) => Fate::Failed(why),
            OldFate::Committed {
                transaction,
                nonce,
                height,
                time_ms,
                note,
            } => Fate::Committed(Box::new(Commit {
                transaction,
                nonce,
                height,
                time_ms,
                note: note.map(|note| *note),
                clock_ms: genesis.clock_of_blocks(height),
                repeat: false,
            })),
        };
        let sql = "UPDATE orders SET body = ? WHERE key = ?";
        let body = pack(&(&key, action, fate));
        run(&book.connection, sql, params![body, key.as_str()])?;
    }
    Ok(())
}
