//! A wallet's file: one SQLite database, which one process at a time may change.

mod book;
mod history;
mod lock;
mod rows;
mod vault;

use std::{fs::File, path::Path};

use rusqlite::{Connection, params};
use tally_node::ClientFile;
use tally_protocol::MAX_NOTES;

pub use self::{
    book::Book,
    history::{Balance, Entry, Incoming, Kind, Status},
    rows::{Commit, Fate, StoredOrder},
};
use self::{
    lock::Lock,
    rows::{StoredTransaction, pack, unpack},
    vault::{Cipher, Vault},
};
use crate::{Change, Error, HeldNote, Key, Keys, Order, Progress, Saved, Settled, Time};

const VERSION: u32 = 1;
/// "TLYW", which marks the database as a wallet.
const APPLICATION_ID: u32 = 0x544c_5957;

/// Every `body` is Borsh behind a CRC-32. The other columns only find it.
const SCHEMA: &str = "
    CREATE TABLE settings (name TEXT PRIMARY KEY, body BLOB NOT NULL) STRICT;
    CREATE TABLE orders (
        place INTEGER PRIMARY KEY, key TEXT UNIQUE NOT NULL, pending INTEGER NOT NULL,
        body BLOB NOT NULL) STRICT;
    CREATE INDEX pending_orders ON orders (place) WHERE pending;
    CREATE TABLE transactions (nonce INTEGER PRIMARY KEY, body BLOB NOT NULL) STRICT;
    CREATE TABLE notes (position INTEGER PRIMARY KEY, body BLOB NOT NULL) STRICT;
    CREATE TABLE open_notes (position INTEGER PRIMARY KEY) STRICT;
    CREATE TABLE consumed (cursor INTEGER PRIMARY KEY, position INTEGER UNIQUE NOT NULL) STRICT;
";

/// The right to change a wallet's file, and to use its keys.
pub struct Store {
    book: Book,
    keys: Keys,
    cipher: Option<Cipher>,
    /// Last, so that it outlives the connection.
    lock: Lock,
}

impl Store {
    /// Makes a wallet file that only its owner can read. It appears whole or not at all.
    pub fn create(
        path: &Path,
        network: &ClientFile,
        keys: &Keys,
        passphrase: Option<&str>,
    ) -> Result<(), Error> {
        let file = tempfile::NamedTempFile::new_in(folder_of(path))?;
        let mut connection = Connection::open(file.path())?;
        let changes = connection.transaction()?;
        changes.pragma_update(None, "application_id", APPLICATION_ID)?;
        changes.pragma_update(None, "user_version", VERSION)?;
        changes.execute_batch(SCHEMA)?;
        put_network(&changes, network)?;
        put_keys(&changes, keys, passphrase.map(Cipher::new).as_ref())?;
        put(&changes, "address", &keys.address())?;
        put(&changes, "progress", &Progress::default())?;
        changes.commit()?;
        // So that readers never wait for the process that pays.
        connection.pragma_update(None, "journal_mode", "WAL")?;
        drop(connection);
        publish(file.path(), path)
    }

    /// Waits a while for any other process that has the wallet open.
    pub fn open(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        let book = Book::open(path)?;
        let lock = Lock::take(path)?;
        book.connection.pragma_update(None, "synchronous", "FULL")?;
        let (keys, cipher) = book.setting::<Vault>("keys")?.open(passphrase)?;
        Ok(Self {
            book,
            keys,
            cipher,
            lock,
        })
    }

    pub fn book(&self) -> &Book {
        &self.book
    }

    /// Whether another process is waiting to open the wallet.
    pub fn is_wanted(&self) -> bool {
        self.lock.is_wanted()
    }

    /// `None` removes the passphrase.
    pub fn set_passphrase(&mut self, passphrase: Option<&str>) -> Result<(), Error> {
        let (connection, cipher) = (&self.book.connection, passphrase.map(Cipher::new));
        put_keys(connection, &self.keys, cipher.as_ref())?;
        self.cipher = cipher;
        // Leaves no free page or log frame that holds the keys in their old form.
        Ok(connection.execute_batch("VACUUM; PRAGMA wal_checkpoint(TRUNCATE);")?)
    }

    /// Takes another list of gateways for the same network.
    pub fn set_network(&mut self, network: &ClientFile) -> Result<(), Error> {
        if network.genesis != self.book.network()?.genesis {
            let why = "that file describes another network than this wallet's";
            return Err(Error::Setup(why.to_owned()));
        }
        put_network(&self.book.connection, network)
    }

    pub(crate) fn set_unfinished_payout(&mut self, name: Option<&str>) -> Result<(), Error> {
        put(&self.book.connection, "payout", &name)
    }

    pub fn load(&self) -> Result<Saved, Error> {
        let progress: Progress = self.book.setting("progress")?;
        let pending = "SELECT body FROM orders WHERE pending ORDER BY place";
        let order = |stored: StoredOrder| match stored.fate {
            Fate::Pending { give_up_ms } => Ok(Order {
                key: stored.key,
                action: stored.action,
                give_up_at: Time::from_millis(give_up_ms),
            }),
            _ => Err(Error::Damaged),
        };
        let orders = self.book.bodies(pending, [])?.into_iter().map(order);
        let ahead = "SELECT position FROM consumed WHERE position >= ?";
        let mut ahead = self.book.connection.prepare(ahead)?;
        let ahead = ahead.query_map([progress.cursor], |row| row.get(0))?;
        Ok(Saved {
            keys: self.keys.clone(),
            orders: orders.collect::<Result<_, _>>()?,
            notes: self.book.open_notes()?,
            consumed_ahead: ahead.collect::<Result<_, _>>()?,
            progress,
        })
    }

    /// Makes all the changes durable, or none.
    pub fn apply(&mut self, changes: &[Change]) -> Result<(), Error> {
        let db = self.book.connection.transaction()?;
        let mut keys = &self.keys;
        for change in changes {
            match change {
                Change::Keys(new) => {
                    put_keys(&db, new, self.cipher.as_ref())?;
                    keys = new;
                }
                Change::Progress(_) => {}
                Change::Ordered(order) => {
                    let give_up_ms = order.give_up_at.as_millis().try_into().unwrap_or(u64::MAX);
                    put_order(&db, &order.key, &order.action, Fate::Pending { give_up_ms })?;
                }
                Change::Failed(order, why) => {
                    put_order(&db, &order.key, &order.action, Fate::Failed(*why))?;
                }
                Change::Settled(settled) => put_settled(&db, settled)?,
                Change::Note(held) => put_note(&db, held)?,
                Change::NoteLost(position) => close_note(&db, *position)?,
            }
        }
        let progress = changes.iter().rev().find_map(|change| match change {
            Change::Progress(progress) => Some(progress),
            _ => None,
        });
        if let Some(progress) = progress {
            put(&db, "progress", progress)?;
            if progress.generation > 0 {
                put(&db, "address", &keys.address_of(progress.generation))?;
            }
        }
        db.commit()?;
        self.keys = keys.clone();
        Ok(())
    }
}

pub(crate) fn folder_of(path: &Path) -> &Path {
    let parent = path.parent().filter(|it| !it.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

/// Gives a finished file its name, unless that is taken.
pub(crate) fn publish(finished: &Path, path: &Path) -> Result<(), Error> {
    // A log that a deleted wallet left behind would be replayed into the new one.
    let log = lock::beside(path, "-wal");
    if !path.exists() && log.exists() {
        std::fs::remove_file(log)?;
    }
    std::fs::hard_link(finished, path).map_err(|error| match error.kind() {
        std::io::ErrorKind::AlreadyExists => Error::Exists(path.to_owned()),
        _ => error.into(),
    })?;
    Ok(File::open(folder_of(path))?.sync_all()?)
}

fn run(db: &Connection, sql: &str, values: impl rusqlite::Params) -> Result<(), Error> {
    db.prepare_cached(sql)?.execute(values)?;
    Ok(())
}

fn put(db: &Connection, name: &str, value: &impl borsh::BorshSerialize) -> Result<(), Error> {
    let sql = "REPLACE INTO settings VALUES (?, ?)";
    run(db, sql, params![name, pack(value)])
}

fn put_network(db: &Connection, network: &ClientFile) -> Result<(), Error> {
    let json = serde_json::to_string(network).expect("a client file is plain data");
    put(db, "network", &json)
}

fn put_keys(db: &Connection, keys: &Keys, cipher: Option<&Cipher>) -> Result<(), Error> {
    put(db, "keys", &Vault::new(keys, cipher))
}

fn put_order(db: &Connection, key: &Key, action: &crate::Action, fate: Fate) -> Result<(), Error> {
    let sql = "REPLACE INTO orders (key, pending, body) VALUES (?, ?, ?)";
    let pending = matches!(fate, Fate::Pending { .. });
    // The same bytes as a `StoredOrder`, without copying its parts.
    let body = pack(&(key, action, fate));
    run(db, sql, params![key.as_str(), pending, body])
}

fn put_settled(db: &Connection, settled: &Settled) -> Result<(), Error> {
    let (nonce, header) = (settled.statement.nonce(), settled.receipt.header());
    let transaction = StoredTransaction {
        statement: settled.statement.bytes().to_vec(),
        receipt: settled.receipt.to_receipt(),
    };
    let sql = "REPLACE INTO transactions VALUES (?, ?)";
    run(db, sql, params![nonce, pack(&transaction)])?;
    for done in &settled.orders {
        let commit = Commit {
            transaction: settled.statement.id(),
            nonce,
            height: header.height,
            time_ms: header.time_ms,
            note: done.note.clone(),
        };
        put_order(db, &done.key, &done.action, Fate::Committed(commit.into()))?;
    }
    for (&position, cursor) in settled.consumed.iter().zip(nonce * MAX_NOTES as u64..) {
        run(
            db,
            "REPLACE INTO consumed VALUES (?, ?)",
            [cursor, position],
        )?;
        close_note(db, position)?;
    }
    Ok(())
}

fn put_note(db: &Connection, held: &HeldNote) -> Result<(), Error> {
    let sql = "REPLACE INTO notes VALUES (?, ?)";
    run(db, sql, params![held.position, pack(held)])?;
    let sql = "REPLACE INTO open_notes SELECT ?1
        WHERE NOT EXISTS (SELECT 1 FROM consumed WHERE position = ?1)";
    run(db, sql, [held.position])
}

fn close_note(db: &Connection, position: u64) -> Result<(), Error> {
    run(db, "DELETE FROM open_notes WHERE position = ?", [position])
}
