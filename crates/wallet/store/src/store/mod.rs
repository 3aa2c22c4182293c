//! A wallet's file: one SQLite database, which one process at a time may change.

mod book;
mod history;
mod lock;
mod rows;
mod vault;

use std::{fs::File, path::Path};

use rusqlite::{Connection, Transaction, TransactionBehavior, params};
use tally_config::ClientFile;
use tally_protocol::MAX_NOTES;

pub use self::{
    book::Book,
    history::{Balance, Entry, Incoming, Kind, Status},
    rows::{Commit, Fate, StoredOrder},
};
use self::{
    lock::{LONGEST_WAIT, Lock},
    rows::{Mark, StoredTransaction, pack, unpack},
    vault::{Cipher, Vault},
};
use crate::{Action, Change, Error, HeldNote, Key, Keys, Order, Saved, Settled, Time};

const VERSION: u32 = 3;
/// "TLYW", which marks the database as a wallet.
const APPLICATION_ID: u32 = 0x544c_5957;

/// Every `body` is Borsh behind a CRC-32. The other columns only find it.
const SCHEMA: &str = "
    CREATE TABLE settings (name TEXT PRIMARY KEY, body BLOB NOT NULL) STRICT;
    CREATE TABLE orders (
        place INTEGER PRIMARY KEY, key TEXT UNIQUE NOT NULL, committed INTEGER NOT NULL,
        body BLOB NOT NULL) STRICT;
    CREATE INDEX uncommitted_orders ON orders (place) WHERE NOT committed;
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
    mark: Mark,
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
        put(&changes, "mark", &Mark::default())?;
        changes.commit()?;
        drop(connection);
        publish(file.path(), path)
    }

    /// Waits a while for any other process that has the wallet open.
    pub fn open(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        let book = Book::open(path)?;
        let lock = Lock::take(path, LONGEST_WAIT)?;
        // Not a write-ahead log, which outlives a crash and is then replayed into whatever
        // backup has taken the file's place.
        let durable = "PRAGMA journal_mode = TRUNCATE; PRAGMA synchronous = FULL;";
        book.connection.execute_batch(durable)?;
        let mark: Mark = book.setting("mark")?;
        if mark.committed_keys != book.count_committed_keys()? {
            return Err(Error::Damaged);
        }
        lock.set_writes(mark.writes)?;
        let (keys, cipher) = book.setting::<Vault>("keys")?.open(passphrase)?;
        Ok(Self {
            book,
            keys,
            cipher,
            mark,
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
        // Leaves no free page that holds the keys in their old form.
        Ok(connection.execute_batch("VACUUM")?)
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

    pub(crate) fn set_unanswered(&mut self, keys: &[Key]) -> Result<(), Error> {
        put(&self.book.connection, "unanswered", &keys)
    }

    /// Stands in for a transaction and its receipt.
    #[cfg(test)]
    pub(crate) fn put_ended(&self, key: &Key, action: &Action, fate: Fate) {
        put_order(&self.book.connection, key, action, fate).unwrap();
    }

    pub fn load(&self) -> Result<Saved, Error> {
        let progress = self.mark.progress.clone();
        let open = "SELECT body FROM orders WHERE NOT committed ORDER BY place";
        let order = |stored: StoredOrder| match stored.fate {
            Fate::Pending { give_up_ms } => Some(Order {
                key: stored.key,
                action: stored.action,
                give_up_at: Time::from_millis(give_up_ms),
            }),
            _ => None,
        };
        let orders = self.book.bodies(open, [])?.into_iter().filter_map(order);
        let ahead = "SELECT position FROM consumed WHERE position >= ?";
        let mut ahead = self.book.connection.prepare(ahead)?;
        let ahead = ahead.query_map([progress.cursor], |row| row.get(0))?;
        Ok(Saved {
            keys: self.keys.clone(),
            orders: orders.collect(),
            notes: self.book.open_notes()?,
            consumed_ahead: ahead.collect::<Result<_, _>>()?,
            progress,
        })
    }

    /// Makes all the changes durable, or none.
    pub fn apply(&mut self, changes: &[Change]) -> Result<(), Error> {
        let db = Transaction::new_unchecked(&self.book.connection, TransactionBehavior::Immediate)?;
        if self.book.setting::<Mark>("mark")? != self.mark {
            let why = "something else has changed it while it was open";
            return Err(Error::Storage(why.to_owned()));
        }
        let (mut keys, mut mark) = (&self.keys, self.mark.clone());
        for change in changes {
            match change {
                Change::Keys(new) => {
                    put_keys(&db, new, self.cipher.as_ref())?;
                    keys = new;
                }
                Change::Progress(progress) => mark.progress.clone_from(progress),
                Change::Ordered(order) => {
                    let give_up_ms = order.give_up_at.as_millis().try_into().unwrap_or(u64::MAX);
                    put_order(&db, &order.key, &order.action, Fate::Pending { give_up_ms })?;
                }
                Change::Failed(order, why) => {
                    put_order(&db, &order.key, &order.action, Fate::Failed(*why))?;
                }
                Change::Settled(settled) => mark.committed_keys += put_settled(&db, settled)?,
                Change::Note(held) => put_note(&db, held)?,
                Change::NoteLost(position) => close_note(&db, *position)?,
            }
        }
        mark.writes += 1;
        put(&db, "mark", &mark)?;
        if mark.progress.generation != self.mark.progress.generation {
            put(&db, "address", &keys.address_of(mark.progress.generation))?;
        }
        db.commit()?;
        (self.keys, self.mark) = (keys.clone(), mark);
        self.lock.set_writes(self.mark.writes)
    }
}

pub(crate) fn folder_of(path: &Path) -> &Path {
    let parent = path.parent().filter(|it| !it.as_os_str().is_empty());
    parent.unwrap_or(Path::new("."))
}

/// Gives a finished file its name, unless that is taken.
pub(crate) fn publish(finished: &Path, path: &Path) -> Result<(), Error> {
    // A journal that a deleted wallet left behind would be played back into the new one.
    let journal = lock::beside(path, "-journal");
    if !path.exists() && journal.exists() {
        std::fs::remove_file(journal)?;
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

/// Whether it was stored. A key that has committed keeps its row for ever.
fn put_order(db: &Connection, key: &Key, action: &Action, fate: Fate) -> Result<bool, Error> {
    let committed = matches!(fate, Fate::Committed(_));
    // The same bytes as a `StoredOrder`, without copying its parts.
    let body = pack(&(key, action, fate));
    let sql = "DELETE FROM orders WHERE key = ? AND NOT committed";
    run(db, sql, [key.as_str()])?;
    let sql = "INSERT OR IGNORE INTO orders (key, committed, body) VALUES (?, ?, ?)";
    run(db, sql, params![key.as_str(), committed, body])?;
    Ok(db.changes() > 0)
}

/// Returns the number of keys that it adds to the committed ones.
fn put_settled(db: &Connection, settled: &Settled) -> Result<u64, Error> {
    let nonce = settled.intent.nonce();
    let transaction = StoredTransaction {
        intent: settled.intent.bytes().to_vec(),
        receipt: settled.receipt.to_receipt(),
    };
    let sql = "REPLACE INTO transactions VALUES (?, ?)";
    run(db, sql, params![nonce, pack(&transaction)])?;
    let mut keys = 0;
    for done in &settled.orders {
        let fate = Fate::Committed(Commit::new(settled, done).into());
        keys += u64::from(put_order(db, &done.key, &done.action, fate)?);
    }
    for (&position, cursor) in settled.consumed.iter().zip(nonce * MAX_NOTES as u64..) {
        run(
            db,
            "REPLACE INTO consumed VALUES (?, ?)",
            [cursor, position],
        )?;
        close_note(db, position)?;
    }
    Ok(keys)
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
