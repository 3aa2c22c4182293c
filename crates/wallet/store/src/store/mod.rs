//! A wallet's file: one SQLite database, which one process at a time may change.

mod arrivals;
mod balance;
mod book;
mod bulk;
mod cipher;
mod counts;
mod create;
mod cursors;
pub mod disk;
mod dropped;
mod events;
mod evidence;
pub mod forks;
mod history;
mod holds;
mod incoming;
mod lock;
mod lost;
mod mend;
mod migrate;
mod outbox;
mod passed_over;
mod payouts;
mod piles;
mod refunds;
mod requests;
mod rewrite;
mod rows;
mod sealed_cursors;
mod statement;
mod succession;
mod told;
mod unsearched;
mod unverified;
mod vault;
mod voids;
mod write;

use std::{path::Path, time::Duration};

use rusqlite::{Transaction, TransactionBehavior};
use tally_config::ClientFile;
use tally_protocol::Genesis;

pub use self::{
    arrivals::Arrival,
    balance::{Balance, Stop},
    book::Book,
    cipher::Passphrase,
    create::Unpublished,
    events::{AccountEvent, EventPage, Happening},
    history::{Entry, HistoryPage, Kind, Reclaimable, ShownOrder, Status},
    holds::{HoldEntry, HoldStatus},
    incoming::Incoming,
    lost::{LostCursor, LostPayments},
    requests::{Copied, RequestChanges, RequestPage, RequestSender, RequestStatus, Requested},
    rows::{Commit, Fate, StoredOrder},
    statement::{
        Movement, MovementKind,
        closing::{Closing, OpenPeriod},
    },
};
pub(crate) use self::{
    events::Source,
    holds::HoldReader,
    requests::{ReadTo, WithdrawalStep},
    statement::UnreadableNote,
};
use self::{
    lock::{LONGEST_WAIT, Lock},
    rows::{Mark, Memory, unpack},
    vault::Vault,
    write::{
        SAFE_WRITES, close_note, forget_order, put, put_keys, put_list, put_network, put_note,
        put_open_order, put_settled,
    },
};
use crate::{
    Change, Error, Failure, Key, Keys, PaymentRequest, Saved, Succession,
    payout::payout_of,
    shell::{CutOff, Listed, SystemClocks},
};

/// Version 9 has the tables of 8, and values that release 0.5.0 would take for damage.
const VERSION: u32 = 9;
/// A file gets this one with its [`piles`], without which an earlier release would overlook sales.
const PILED_VERSION: u32 = 10;
const SAME_TABLES_SINCE: u32 = 8;
/// "TLYW", which marks the database as a wallet.
const APPLICATION_ID: u32 = 0x544c_5957;

/// Every `body` is Borsh behind a CRC-32, and the other columns only find it. Each page has a
/// checksum too: see [`book::pages`].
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
    genesis: Genesis,
    keys: Keys,
    mark: Mark,
    /// Saved with the next changes.
    pub(crate) memory: Memory,
    saved_cut_off: Vec<CutOff>,
    /// The last keyless order whose receipt may have been shown.
    pub(crate) told: Option<Key>,
    /// Also saved with the next changes.
    pub(crate) new_requests: Vec<PaymentRequest>,
    /// Until then, a pair's callers are answered by the requests that this file has.
    answers_until: Option<std::time::Instant>,
    pub(crate) listed: Listed,
    pub(crate) has_new_listing: bool,
    /// Up to this position an earlier release may have passed over notes.
    passed_over: Option<u64>,
    pub(crate) stop: Option<Stop>,
    /// Of the time that `memory`'s clock has counted since it was saved, what may not have passed.
    pub(crate) clock_doubt: Duration,
    bulk: bulk::Thresholds,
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
        Unpublished::create(path, network, keys, passphrase.map(Into::into).as_ref())?.publish()
    }

    /// Waits a while for any other process that has the wallet open.
    pub fn open(path: &Path, passphrase: Option<&str>) -> Result<Self, Error> {
        Self::unlock(path, passphrase.map(Into::into).as_ref())
    }

    /// [`open`](Self::open), with a passphrase that may have derived its key already.
    pub fn unlock(path: &Path, passphrase: Option<&Passphrase>) -> Result<Self, Error> {
        Book::unlock(path, passphrase)?;
        let lock = Lock::take(path, LONGEST_WAIT)?;
        // Whoever had the lock may have put another file in its place.
        let book = Book::reopen(path, passphrase)?;
        rewrite::remove_copy(lock.wallet())?;
        lock.set_stamp(book.stamp()?)?;
        book.connection.execute_batch(SAFE_WRITES)?;
        outbox::recover(&book, &lock)?;
        let vault: Vault = book.setting("keys")?;
        let has_plain_history = matches!(vault, Vault::Sealed { .. });
        let keys = vault.open(passphrase)?;
        book.mend(&keys)?;
        book.explain_transactions(&keys)?;
        let mark: Mark = book.setting("mark")?;
        if mark.committed_keys != book.count_committed_keys()? {
            return Err(Error::Damaged);
        }
        book.check_counts()?;
        if book.version()? < VERSION {
            (book.connection).pragma_update(None, "user_version", VERSION)?;
        }
        let mut memory: Memory = book.setting("memory")?;
        let (saved_cut_off, told) = (memory.cut_off.clone(), told::read(&book, &lock)?);
        let is_told = |it: &&mut CutOff| Some(&it.key) == told.as_ref();
        for cut_off in memory.cut_off.iter_mut().filter(is_told) {
            cut_off.repeat_until_ms = 0;
        }
        let mut store = Self {
            genesis: book.network()?.keyring.genesis().clone(),
            saved_cut_off,
            told,
            new_requests: Vec::new(),
            answers_until: None,
            listed: book.optional_setting("listed")?.unwrap_or_default(),
            has_new_listing: false,
            passed_over: book.optional_setting(passed_over::PASSED_OVER)?,
            stop: book.stop()?,
            clock_doubt: Duration::ZERO,
            bulk: bulk::Thresholds::default(),
            memory,
            book,
            keys,
            mark,
            lock,
        };
        store.listed.unsearched = store
            .book
            .optional_setting("unsearched")?
            .unwrap_or_default();
        store.listed.floor = store.book.closed()?.position;
        if has_plain_history {
            store.set_passphrase(passphrase)?;
        }
        store.record_succession()?;
        Ok(store)
    }

    pub fn book(&self) -> &Book {
        &self.book
    }

    /// Until [`end_reads`](Self::end_reads), all reads share one lock on the file. Write nothing in between.
    pub(crate) fn begin_reads(&self) -> Result<(), Error> {
        write::run(&self.book.connection, "BEGIN", [])
    }

    /// An error may have ended them already.
    pub(crate) fn end_reads(&self) {
        _ = write::run(&self.book.connection, "COMMIT", []);
    }

    /// Whether another process is waiting to open the wallet.
    pub fn is_wanted(&self) -> bool {
        self.lock.is_wanted()
    }

    /// Takes another list of gateways for the same network.
    pub fn set_network(&mut self, network: &ClientFile) -> Result<(), Error> {
        if *network.keyring != self.genesis {
            let why = "that file describes another network than this wallet's";
            return Err(Error::Setup(why.to_owned()));
        }
        put_network(&self.book.connection, network)
    }

    /// False if nothing says how long the wallet was closed.
    pub(crate) fn resume_clock(&mut self, now: SystemClocks) -> bool {
        let closed = self.memory.clock;
        let is_known = self.memory.clock.resume(now);
        self.clock_doubt += self.memory.clock.doubt_since(closed);
        is_known
    }

    pub(crate) fn has_unsaved_memory(&self) -> bool {
        self.memory.cut_off != self.saved_cut_off || !self.new_requests.is_empty()
    }

    /// Stands in for a transaction and its receipt.
    #[cfg(test)]
    pub(crate) fn put_ended(&self, key: &Key, action: &crate::Action, fate: Fate) {
        let db = &self.book.connection;
        match fate {
            Fate::Committed(commit) => write::put_committed(db, key, action, *commit),
            _ => put_open_order(db, key, action, fate),
        }
        .unwrap();
    }

    pub fn load(&self) -> Result<Saved, Error> {
        let mut progress = self.mark.progress.clone();
        progress.doubt_clock(self.clock_doubt);
        let ahead = "SELECT position FROM consumed WHERE position >= ?";
        let mut ahead = self.book.connection.prepare(ahead)?;
        let ahead =
            ahead.query_map([progress.cursor.min(progress.old_cursor)], |row| row.get(0))?;
        let succession = self.book.optional_setting("succession")?;
        let mut succession =
            succession.unwrap_or_else(|| Succession::inferred(&self.keys, &progress));
        succession.shutouts = self.book.optional_setting("shutouts")?.unwrap_or_default();
        Ok(Saved {
            succession,
            keys: self.keys.clone(),
            orders: self.book.pending_orders()?,
            cancels: self.book.sent_cancels()?,
            notes: self.book.open_notes()?,
            undated: self.book.undated_notes()?,
            consumed_ahead: ahead.collect::<Result<_, _>>()?,
            progress,
        })
    }

    /// Makes all the changes durable, or none.
    pub fn apply(&mut self, changes: &[Change]) -> Result<(), Error> {
        let db = Transaction::new_unchecked(&self.book.connection, TransactionBehavior::Immediate)?;
        self.check_unchanged()?;
        let (mut keys, mut mark) = (&self.keys, self.mark.clone());
        mark.progress.doubt_clock(self.clock_doubt);
        let written = bulk::put_first(&self.book, &keys.account(), changes, self.bulk)?;
        for (place, change) in changes.iter().enumerate() {
            match change {
                Change::Note(_) if written.contains(&place) => {}
                Change::Keys(new) => {
                    put_keys(&db, new)?;
                    keys = new;
                }
                Change::Progress(progress) => mark.progress.clone_from(progress),
                Change::Succession(succession) => {
                    put(&db, "succession", succession)?;
                    put(&db, "shutouts", &succession.shutouts)?;
                }
                Change::Ordered(open) => {
                    let (order, fate) = (&open.order, Fate::pending(open));
                    put_open_order(&db, &order.key, &order.action, fate)?;
                    if open.list.is_some() {
                        put_list(&db, &order.key, open.list)?;
                    }
                }
                // A charge's key stays with its period.
                Change::Failed(order, Failure::Unfunded) => match order.action.capture() {
                    Some(_) => dropped::drop_order(&self.book, order)?,
                    None => forget_order(&db, &order.key)?,
                },
                Change::Failed(order, why)
                    if matches!(why, Failure::Withdrawn | Failure::Forbidden(_))
                        || (*why != Failure::Cancelled
                            && self.is_unfinished_row(&order.key)?) =>
                {
                    dropped::drop_order(&self.book, order)?;
                }
                Change::Failed(order, why) => {
                    put_open_order(&db, &order.key, &order.action, Fate::Failed(*why))?;
                    put_list(&db, &order.key, None)?;
                    evidence::forget(&db, &order.key)?;
                }
                Change::Evidence(key, shown) => evidence::keep(&db, key, shown)?,
                Change::Cancels(sent) => put(&db, voids::SENT_CANCELS, sent)?,
                Change::Settled(settled) => {
                    let cancels = self.book.possible_cancels(settled)?;
                    mark.committed_keys += put_settled(&db, &self.genesis, settled)?;
                    if !written.contains(&place) {
                        write::put_consumed(&db, settled)?;
                    }
                    voids::date_cancels(&db, &cancels)?;
                    voids::answer_cancels(&self.book, settled)?;
                    dropped::forget_answered(&self.book, settled)?;
                    cursors::note_claim(&self.book, settled)?;
                    payouts::note_single_orders(&db, settled)?;
                    lost::consumed_again(&self.book, &settled.consumed)?;
                }
                Change::StartOver => {
                    lost::set_aside(&self.book)?;
                    mark.committed_keys = 0;
                    self.memory.has_news_of_loss = true;
                    (self.listed, self.has_new_listing) = (Listed::default(), true);
                }
                Change::Reread => lost::take_back_survivors(&self.book)?,
                Change::Note(held) => {
                    put_note(&db, &keys.account(), held)?;
                    if self.book.has_consumed(held.position)? {
                        lost::consumed_again(&self.book, &[held.position])?;
                    }
                }
                Change::HoldExpired(position) => {
                    holds::put_end(&db, *position, holds::HoldEnd::Expired)?
                }
                Change::Undated(notes) => put(&db, incoming::UNDATED, notes)?,
                Change::NoteLost(position) => close_note(&db, *position)?,
            }
        }
        if changes.iter().any(|it| matches!(it, Change::Evidence(..))) {
            evidence::forget_unused(&db)?;
        }
        self.note_judged()?;
        for request in &self.new_requests {
            self.book.put_request(request)?;
        }
        if mark.progress.generation != self.mark.progress.generation {
            // The new keys may open notes that were passed over, if this rotation was once lost.
            self.listed.start_again();
            self.has_new_listing = true;
        }
        if self.has_new_listing {
            put(&db, "listed", &self.listed)?;
            put(&db, "unsearched", &self.listed.unsearched)?;
        }
        mark.writes += 1;
        put(&db, "mark", &mark)?;
        put(&db, "memory", &self.memory)?;
        if mark.progress.generation != self.mark.progress.generation {
            put(&db, "address", &keys.address_of(mark.progress.generation))?;
        }
        db.commit()?;
        (self.keys, self.mark) = (keys.clone(), mark);
        (self.clock_doubt, self.has_new_listing) = (Duration::ZERO, false);
        self.new_requests.clear();
        self.saved_cut_off.clone_from(&self.memory.cut_off);
        self.lock.set_writes(self.mark.writes)?;
        outbox::wipe(&self.lock)
    }

    /// A payout that stops says "run it again", and never that a row has failed.
    fn is_unfinished_row(&self, key: &Key) -> Result<bool, Error> {
        Ok(match payout_of(key) {
            Some(name) => {
                self.book.unfinished_payout()?.as_deref() == Some(name)
                    && !self.book.is_voided(key)?
            }
            None => false,
        })
    }

    fn check_unchanged(&self) -> Result<(), Error> {
        if self.book.setting::<Mark>("mark")? != self.mark {
            let why = "something else has changed it while it was open";
            return Err(Error::Storage(why.to_owned()));
        }
        Ok(())
    }
}

#[cfg(test)]
mod random_pair;
#[cfg(test)]
pub(crate) mod tests;
