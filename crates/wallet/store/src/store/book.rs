//! Reads a wallet's file. It works while another process pays.

mod codec;
mod journal;
pub(super) mod pages;

use std::{
    cell::{Cell, RefCell},
    ops::Range,
    path::Path,
    sync::Arc,
    time::Duration,
};

use borsh::{BorshDeserialize, BorshSerialize};
use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use rusqlite::{
    Connection, ErrorCode, OpenFlags, OptionalExtension, Params, Transaction, types::FromSql,
};
use tally_client::Learned;
use tally_config::{
    ClientFile,
    files::{beside, checked},
};
use tally_kernel::{Address, Note};
use tally_protocol::Hash;

use self::pages::Layer;
use super::{
    APPLICATION_ID, Commit, Fate, PILED_VERSION, SAME_TABLES_SINCE, StoredOrder,
    cipher::{Cipher, Passphrase},
    counts,
    disk::{self, File},
    forks::AtWork,
    lock::{LONGEST_WAIT, Lock, Stamp, wait_to_lock},
    migrate::{OLDEST_VERSION, migrate},
    outbox,
    piles::{AtHand, By},
    rows::{Mark, Memory, StoredTransaction, column, pack, unpack},
    vault::Vault,
};
use crate::{
    Action, Error, Failure, HeldNote, Key, OpenOrder, Order, PaymentProof, Progress, Time,
    shell::folded,
};

/// Few enough to search by a part of their keys before each payment.
const RECENT_ORDERS: u32 = 4096;
/// More than a busy server uses in turn, so that it compiles none again.
const KEPT_STATEMENTS: usize = 128;

pub struct Book {
    pub(super) connection: Connection,
    pub(super) has_checked_history: Cell<bool>,
    pub(super) at_hand: RefCell<AtHand>,
    /// After the connection, which it must outlive. `None` is the system's own.
    pub(super) layer: Option<Arc<Layer>>,
    /// Last, so that it outlives the connection.
    #[cfg_attr(target_family = "wasm", expect(dead_code))]
    at_work: AtWork,
}

/// SQLite's name for the file at `path`, with the parameters in `query`.
pub(super) fn uri(path: &Path, query: &str) -> String {
    let name = percent_encode(path.as_os_str().as_encoded_bytes(), NON_ALPHANUMERIC);
    format!("file:{name}?{query}")
}

impl Book {
    /// A file with no passphrase.
    pub fn open(path: &Path) -> Result<Self, Error> {
        Self::unlock(path, None)
    }

    /// A file that has no passphrase ignores the one that is given.
    pub fn unlock(path: &Path, passphrase: Option<&Passphrase>) -> Result<Self, Error> {
        Self::unlock_within(path, passphrase, LONGEST_WAIT)
    }

    /// A file of an earlier release is first brought up to date. That gives [`Error::InUse`] if another
    /// process keeps it for longer than `patience`.
    pub fn unlock_within(
        path: &Path,
        passphrase: Option<&Passphrase>,
        patience: Duration,
    ) -> Result<Self, Error> {
        if !disk::is_file(path) {
            return Err(Error::Missing(path.to_owned()));
        }
        let _at_work = AtWork::begin();
        let layer = Self::layer_of(path, passphrase)?;
        // Only the version says whether pages that are not encrypted have checksums.
        let known = layer.cipher().is_some().then(|| layer.clone());
        Self::drop_foreign_journal(path, known.clone())?;
        let found = Self::connect(path, known)?;
        let db = &found.connection;
        let pragma = |name| db.pragma_query_value(None, name, |row| row.get::<_, u32>(0));
        // Without a layer of ours, SQLite calls a file corrupt if its disk fails to read.
        let unless_unreadable = |error| pages::header(db).err().unwrap_or(error);
        match pragma("application_id") {
            Ok(APPLICATION_ID) => {}
            Err(error) if error.sqlite_error_code() != Some(ErrorCode::NotADatabase) => {
                return Err(unless_unreadable(error.into()));
            }
            _ => return Err(Error::NotAWallet(path.to_owned())),
        }
        match found.version().map_err(unless_unreadable)? {
            SAME_TABLES_SINCE..=PILED_VERSION => {}
            OLDEST_VERSION..SAME_TABLES_SINCE if layer.cipher().is_some() => {
                return Err(Error::Damaged);
            }
            OLDEST_VERSION..SAME_TABLES_SINCE => migrate(&found, path, patience)?,
            other => return Err(Error::UnknownVersion(other)),
        }
        let book = Self::connect(path, Some(layer))?;
        book.stamp_the_lock(path)?;
        outbox::recover_if_free(&book, path)?;
        Ok(book)
    }

    /// A file that is known to be up to date.
    pub(super) fn reopen(path: &Path, passphrase: Option<&Passphrase>) -> Result<Self, Error> {
        let _at_work = AtWork::begin();
        Self::connect(path, Some(Self::layer_of(path, passphrase)?))
    }

    fn header_at(path: &Path) -> Result<codec::Header, Error> {
        pages::header(&Self::as_it_stands(path, None)?.connection)
    }

    /// It needs no passphrase, and changes nothing.
    pub(super) fn version_at(path: &Path) -> Result<u32, Error> {
        Ok(codec::version(&Self::header_at(path)?))
    }

    fn layer_of(path: &Path, passphrase: Option<&Passphrase>) -> Result<Arc<Layer>, Error> {
        let header = Self::header_at(path)?;
        let cipher = codec::key_id(&header).map(|id| Cipher::named(id, passphrase));
        Ok(Layer::new(cipher.transpose()?.flatten()))
    }

    /// Through one of the layers of [`pages`], or else the system's own.
    pub(super) fn connect(path: &Path, layer: Option<Arc<Layer>>) -> Result<Self, Error> {
        let book = Self::connect_with(path, "", OpenFlags::SQLITE_OPEN_READ_WRITE, layer)?;
        book.connection.busy_timeout(LONGEST_WAIT)?;
        if book.layer.is_some() {
            counts::prepare(&book.connection)?;
        }
        if book.cipher().is_some() {
            book.connection
                .execute_batch("PRAGMA temp_store = MEMORY")?;
        }
        Ok(book)
    }

    /// Reads the file without its journal, and takes no lock.
    fn as_it_stands(path: &Path, layer: Option<Arc<Layer>>) -> Result<Self, Error> {
        Self::connect_with(path, "immutable=1", OpenFlags::SQLITE_OPEN_READ_ONLY, layer)
    }

    fn connect_with(
        path: &Path,
        query: &str,
        flags: OpenFlags,
        layer: Option<Arc<Layer>>,
    ) -> Result<Self, Error> {
        let flags = flags | OpenFlags::SQLITE_OPEN_URI | OpenFlags::SQLITE_OPEN_NO_MUTEX;
        let (at_work, uri) = (AtWork::begin(), uri(&disk::absolute(path)?, query));
        let connection = match &layer {
            Some(layer) => Connection::open_with_flags_and_vfs(uri, flags, layer.name()),
            None => Connection::open_with_flags(uri, flags),
        }?;
        connection.set_prepared_statement_cache_capacity(KEPT_STATEMENTS);
        Ok(Self {
            connection,
            has_checked_history: Cell::default(),
            at_hand: RefCell::default(),
            layer,
            at_work,
        })
    }

    fn cipher(&self) -> Option<&Cipher> {
        self.layer.as_ref()?.cipher()
    }

    /// For what is kept beside the file, which its passphrase must cover too.
    pub(super) fn pack_outside(&self, value: &impl BorshSerialize) -> Vec<u8> {
        match self.cipher() {
            Some(cipher) => cipher.encrypt(&[], &pack(value)),
            None => pack(value),
        }
    }

    pub(super) fn unpack_outside<T: BorshDeserialize>(&self, body: &[u8]) -> Result<T, Error> {
        match self.cipher() {
            Some(cipher) => unpack(
                cipher
                    .decrypt(&[], &mut body.to_vec())
                    .ok_or(Error::Damaged)?,
            ),
            None => unpack(body),
        }
    }

    /// Lets the process [fork](super::forks) during a `wait` that does not use the file.
    #[cfg(not(target_family = "wasm"))]
    pub(crate) fn idle<T>(&self, wait: impl FnOnce() -> T) -> T {
        self.at_work.idle(wait)
    }

    pub(super) fn version(&self) -> Result<u32, Error> {
        let db = &self.connection;
        Ok(db.pragma_query_value(None, "user_version", |row| row.get(0))?)
    }

    /// Holds every index against its table, and so reads every page that is in use.
    pub(super) fn check_indexes(&self) -> Result<(), Error> {
        match self.value::<String>("PRAGMA integrity_check(1)", [])? == "ok" {
            true => Ok(()),
            false => Err(Error::Damaged),
        }
    }

    /// A crash in a write leaves a journal, which SQLite plays back into whatever file has the
    /// name. If that is a backup, it would become a mix of two ages.
    fn drop_foreign_journal(path: &Path, layer: Option<Arc<Layer>>) -> Result<(), Error> {
        let path = disk::canonicalize(path)?;
        let journal = beside(&path, "-journal");
        if !disk::length_at(&journal).is_ok_and(|it| it > 0) {
            return Ok(());
        }
        let journal = match disk::open_to_write(&journal) {
            // Another process has played it back.
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        // One process judges it at a time. So any other that has the wallet's lock has judged it already.
        wait_to_lock(&journal, &path, &mut { LONGEST_WAIT })?;
        let lock = match Lock::take(&path, Duration::ZERO) {
            Err(Error::InUse(_)) => return Ok(()),
            lock => lock?,
        };
        let found = Self::as_it_stands(&path, layer)?;
        let by_stamps = || (found.stamp()).is_ok_and(|it| lock.stamp().was_replaced_by(it));
        let by_nonces = journal::is_foreign(&journal, || pages::header(&found.connection).ok());
        if by_nonces.unwrap_or_else(by_stamps) {
            journal.set_len(0)?;
            journal.sync_all()?;
        }
        Ok(())
    }

    /// Some writes take no lock, and their journal must not pass for that of the file that was here before.
    fn stamp_the_lock(&self, path: &Path) -> Result<(), Error> {
        let lock = File::open(beside(&disk::canonicalize(path)?, "-lock"));
        let is_replaced =
            |it: File| Ok::<_, Error>(Stamp::read(&it).was_replaced_by(self.stamp()?));
        if !lock.map_or(Ok(false), is_replaced)? {
            return Ok(());
        }
        match Lock::take(path, Duration::ZERO) {
            Err(Error::InUse(_)) => Ok(()),
            lock => lock?.set_stamp(self.stamp()?),
        }
    }

    /// In a file of any version.
    pub(super) fn stamp(&self) -> Result<Stamp, Error> {
        let number = || self.value::<u64>("SELECT (id >> 32 & 0xffffffff) + 1 FROM numbering", []);
        Ok(Stamp {
            writes: self.split_mark()?.1,
            file: (self.version()? >= 6).then(number).transpose()?,
        })
    }

    /// The mark's other bytes, and [`Mark::writes`], in a file of any version.
    pub(super) fn split_mark(&self) -> Result<(Vec<u8>, u64), Error> {
        let body: Vec<u8> = self.value("SELECT body FROM settings WHERE name = 'mark'", [])?;
        let (rest, writes) = checked(&body)
            .and_then(<[u8]>::split_last_chunk)
            .ok_or(Error::Damaged)?;
        Ok((rest.to_vec(), u64::from_le_bytes(*writes)))
    }

    /// A [`snapshot`](Self::snapshot) of a file that holds the whole account.
    pub(crate) fn whole_snapshot(&self) -> Result<Option<Transaction<'_>>, Error> {
        let snapshot = self.snapshot()?;
        self.check_history()?;
        self.check_whole().map(|()| snapshot)
    }

    /// While this lives, all reads see one moment and share one lock on the file.
    pub(crate) fn snapshot(&self) -> Result<Option<Transaction<'_>>, Error> {
        let begin = || self.connection.unchecked_transaction();
        Ok(self.connection.is_autocommit().then(begin).transpose()?)
    }

    pub fn address(&self) -> Result<Address, Error> {
        self.setting("address")
    }

    pub fn network(&self) -> Result<ClientFile, Error> {
        let network = serde_json::from_str(&self.setting::<String>("network")?);
        let network: ClientFile = network.map_err(|_| Error::Damaged)?;
        if let Some(charter) = self.learned()?.charter() {
            _ = network.keyring.adopt(charter);
        }
        Ok(network)
    }

    /// Whether the account has no money and no history.
    pub fn is_unused(&self) -> Result<bool, Error> {
        let used = "SELECT 1 FROM notes UNION ALL SELECT 1 FROM transactions";
        Ok(!self.exists(used, [])? && self.balance()?.balance == 0)
    }

    /// It can all be learned again, so what cannot be read counts as nothing.
    pub(crate) fn learned(&self) -> Result<Learned, Error> {
        let Memory { learned, .. } = self.optional_setting("memory")?.unwrap_or_default();
        Ok(serde_json::from_str(&learned).unwrap_or_default())
    }

    /// Whether some key has paid the one-time request whose own key is `request`.
    pub(crate) fn has_paid_request(&self, request: &Key) -> Result<bool, Error> {
        let orders = self.payments_of_request(request)?;
        Ok(orders
            .iter()
            .any(|it| matches!(it.fate, Fate::Committed(_))))
    }

    pub fn has_passphrase(&self) -> Result<bool, Error> {
        Ok(self.cipher().is_some() || matches!(self.setting("keys")?, Vault::Sealed { .. }))
    }

    /// The order under `key`, from this device or from any whose records it has read.
    pub fn order(&self, key: &Key) -> Result<Option<StoredOrder>, Error> {
        self.body("SELECT body FROM orders WHERE key = ?", [key.as_str()])
    }

    /// Whether it is sure that no order has one of these keys.
    pub(crate) fn has_none_of(&self, keys: &[Key]) -> bool {
        let (snapshot, sql) = (self.snapshot(), "SELECT 1 FROM orders WHERE key = ?");
        let is_new = |key: &Key| self.exists(sql, [key.as_str()]).is_ok_and(|it| !it);
        snapshot.is_ok() && keys.iter().all(is_new)
    }

    /// Those whose keys start with `prefix`.
    pub(crate) fn orders_under(&self, prefix: &str) -> Result<Vec<StoredOrder>, Error> {
        let sql = "SELECT body FROM orders WHERE key BETWEEN ?1 AND ?1 || char(0x10ffff)";
        self.bodies(sql, [prefix])
    }

    /// Shows `take` each committed key that starts with `prefix`, without reading its order.
    pub(crate) fn committed_keys_under(
        &self,
        prefix: &str,
        mut take: impl FnMut(&str),
    ) -> Result<(), Error> {
        let sql = "SELECT key FROM orders WHERE key BETWEEN ?1 AND ?1 || char(0x10ffff)
            AND place NOT IN (SELECT place FROM orders WHERE NOT committed)";
        let mut query = self.connection.prepare_cached(sql)?;
        let mut rows = query.query([prefix])?;
        while let Some(row) = rows.next()? {
            take(row.get_ref(0)?.as_str().or(Err(Error::Damaged))?);
        }
        Ok(())
    }

    /// What has become of `key`, also where only another device was given its order.
    pub fn fate(&self, key: &Key) -> Result<Option<Fate>, Error> {
        match self.order(key)? {
            Some(order) => Ok(Some(order.fate)),
            None => Ok(self
                .is_voided(key)?
                .then_some(Fate::Failed(Failure::Voided))),
        }
    }

    /// The receipt of the payment under `key`, with its note's opening.
    pub fn payment_proof(&self, key: &Key) -> Result<PaymentProof, Error> {
        self.check_whole()?;
        let missing = || {
            let unread = self.check_lacks_no_payment().err();
            unread.unwrap_or_else(|| Error::NoSuchPayment(key.clone()))
        };
        let Some(Fate::Committed(commit)) = self.order(key)?.map(|order| order.fate) else {
            return Err(missing());
        };
        let stored = self.body(
            "SELECT body FROM transactions WHERE nonce = ?",
            [commit.nonce],
        )?;
        let StoredTransaction { intent, receipt } = stored.ok_or(Error::Damaged)?;
        let note = commit
            .note
            .filter(|it| it.hold().is_none())
            .ok_or_else(missing)?;
        if self.was_taken_back(&note)? {
            return Err(Error::TakenBack(key.clone()));
        }
        Ok(PaymentProof::new(intent, &receipt, &note).under(&self.network()?.keyring))
    }

    pub(crate) fn has_consumed(&self, position: u64) -> Result<bool, Error> {
        self.exists("SELECT 1 FROM consumed WHERE position = ?", [position])
    }

    /// Unlike its position, this holds for a note from before a loss of blocks.
    pub(crate) fn has_consumed_note(&self, held: &HeldNote) -> Result<bool, Error> {
        let sql = "SELECT body FROM notes JOIN consumed USING (position) WHERE position = ?";
        let found = self.body::<HeldNote>(sql, [held.position])?;
        Ok(found.is_some_and(|it| it.commitment == held.commitment))
    }

    /// The positions of the notes in the file.
    pub(crate) fn notes_in(&self, range: &Range<u64>) -> Result<Vec<u64>, Error> {
        self.positions_in("notes", range)
    }

    /// Those of the notes that the account has consumed.
    pub(crate) fn consumed_in(&self, range: &Range<u64>) -> Result<Vec<u64>, Error> {
        self.positions_in("consumed", range)
    }

    fn positions_in(&self, table: &str, range: &Range<u64>) -> Result<Vec<u64>, Error> {
        let sql = format!("SELECT position FROM {table} WHERE position >= ? AND position < ?");
        let mut query = self.connection.prepare_cached(&sql)?;
        let rows = query.query_map([range.start, range.end], |row| row.get(0))?;
        Ok(rows.collect::<Result<_, _>>()?)
    }

    pub(crate) fn failures(&self) -> Result<Vec<StoredOrder>, Error> {
        let mut orders: Vec<StoredOrder> =
            self.bodies("SELECT body FROM orders WHERE NOT committed", [])?;
        orders.retain(|it| it.fate.has_failed());
        Ok(orders)
    }

    /// Oldest first.
    pub(crate) fn pending_orders(&self) -> Result<Vec<OpenOrder>, Error> {
        let sql = "SELECT body, list FROM orders WHERE NOT committed ORDER BY place";
        let mut query = self.connection.prepare_cached(sql)?;
        let (mut rows, mut open) = (query.query([])?, Vec::new());
        while let Some(row) = rows.next()? {
            let StoredOrder { key, action, fate } = column(row, 0)?;
            if let Fate::Pending { give_up_ms, limit } = fate {
                let list: Option<Vec<u8>> = row.get(1)?;
                let list = list.as_deref().map(unpack).transpose()?;
                let order = Order {
                    key,
                    action,
                    give_up_at: Time::from_millis(give_up_ms),
                };
                open.push(OpenOrder { order, limit, list });
            }
        }
        Ok(open)
    }

    /// Whether one of `keys` has committed or failed, or is a request's that any key has paid.
    pub(crate) fn has_ended_any(&self, keys: &[Key]) -> Result<bool, Error> {
        for key in keys {
            let orders = self.payments_of_request(key)?;
            let has_ended = |it: &StoredOrder| !matches!(it.fate, Fate::Pending { .. });
            if orders.iter().any(has_ended) || (orders.is_empty() && self.is_voided(key)?) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The order under the key `request`, and the committed ones that name that request.
    pub(crate) fn payments_of_request(&self, request: &Key) -> Result<Vec<StoredOrder>, Error> {
        let sql = "SELECT body FROM orders WHERE key = ?1
            UNION ALL SELECT body FROM paid_requests JOIN orders USING (key) WHERE request = ?1";
        self.bodies(sql, [request.as_str()])
    }

    /// A recent order that is the same as one of `orders`, whose unused key differs only in its capitals or
    /// in spaces around it, unless that order has failed or was taken back.
    pub(crate) fn near_miss(&self, orders: &[(Key, Action)]) -> Result<Option<StoredOrder>, Error> {
        let mut wanted = std::collections::HashMap::<_, Vec<_>>::new();
        for (key, action) in orders {
            if self.order(key)?.is_none() {
                wanted.entry(folded(key.as_str())).or_default().push(action);
            }
        }
        let sql = "SELECT key, body FROM orders ORDER BY place DESC LIMIT ?";
        let mut query = self.connection.prepare_cached(sql)?;
        let mut rows = query.query([RECENT_ORDERS])?;
        while let Some(row) = rows.next()? {
            let key = folded(row.get_ref(0)?.as_str().or(Err(Error::Damaged))?);
            let Some(actions) = wanted.get(&key) else {
                continue;
            };
            let order: StoredOrder = column(row, 1)?;
            let stands = match &order.fate {
                Fate::Committed(commit) => match &commit.note {
                    Some(note) => !self.was_taken_back(note)?,
                    None => true,
                },
                fate => !fate.has_failed(),
            };
            if stands && actions.contains(&&order.action) {
                return Ok(Some(order));
            }
        }
        Ok(None)
    }

    /// The answer for an order that something other than this call carried out.
    pub(crate) fn repeat(&self, key: &Key, commit: Commit) -> Result<Commit, Error> {
        match &commit.note {
            Some(note) if self.was_taken_back(note)? => Err(Error::TakenBack(key.clone())),
            _ => Ok(commit.repeated()),
        }
    }

    /// Whether this account reclaimed a note that it had sent.
    pub fn was_taken_back(&self, note: &Note) -> Result<bool, Error> {
        Ok(note.reclaim().is_some()
            && note.recipient != self.address()?.account
            && self.consumed_note(&note.commitment())?.is_some())
    }

    /// A payment with a return address that this account has claimed.
    pub(crate) fn refundable(&self, id: &Hash) -> Result<Option<HeldNote>, Error> {
        let account = self.address()?.account;
        Ok(self
            .consumed_note(id)?
            .filter(|it| it.note.recipient == account))
    }

    /// The same, by the start of its id.
    pub(crate) fn refundable_from(&self, start: [u8; 16]) -> Result<Option<HeldNote>, Error> {
        let sql = "SELECT commitment FROM note_ids WHERE commitment BETWEEN ? AND ?";
        let bounds = [0, u8::MAX].map(|it| [start, [it; 16]].concat());
        let id = self.connection.query_row(sql, bounds, |row| row.get(0));
        let id = match id.optional()? {
            Some(id) => Some(Hash(id)),
            None => self.piled_notes(&start)?.pop().map(|it| it.commitment),
        };
        id.map_or(Ok(None), |id| self.refundable(&id))
    }

    /// The notes in the [piles](super::piles) whose ids begin so, by their positions.
    pub(super) fn piled_notes(&self, start: &[u8]) -> Result<Vec<HeldNote>, Error> {
        let Some(piles) = self.piles()? else {
            return Ok(Vec::new());
        };
        let mut notes = self.notes_at(self.piled(&piles, By::Note, &start[..16])?)?;
        notes.retain(|it| it.commitment.0.starts_with(start));
        Ok(notes)
    }

    /// Those that the file has, each once and in order.
    pub(super) fn notes_at(&self, mut positions: Vec<u64>) -> Result<Vec<HeldNote>, Error> {
        positions.sort_unstable();
        positions.dedup();
        let note = |at| self.body("SELECT body FROM notes WHERE position = ?", [at]);
        let notes = positions.into_iter().filter_map(|at| note(at).transpose());
        notes.collect()
    }

    /// Where the note with that id stands, if it can be taken back or refunded. A payer can make the same
    /// note twice, and the last one then counts.
    pub(super) fn position_of(&self, id: &Hash) -> Result<Option<u64>, Error> {
        let sql = "SELECT (SELECT position FROM note_ids WHERE commitment = ?)";
        let piled = self.piled_notes(&id.0)?.pop().map(|it| it.position);
        Ok(piled.max(self.value(sql, [id.0])?))
    }

    fn consumed_note(&self, id: &Hash) -> Result<Option<HeldNote>, Error> {
        let sql = "SELECT body FROM consumed JOIN notes USING (position) WHERE position = ?";
        self.body(sql, [self.position_of(id)?])
    }

    /// What `pick` makes of the newest order that it takes.
    pub(crate) fn find_newest_order<T>(
        &self,
        mut pick: impl FnMut(&StoredOrder) -> Option<T>,
    ) -> Result<Option<T>, Error> {
        let newest_first = "SELECT body FROM orders ORDER BY place DESC";
        let mut query = self.connection.prepare(newest_first)?;
        let mut orders = query.query_and_then([], |row| column(row, 0))?;
        let picked = orders.find_map(|order| order.map(|order| pick(&order)).transpose());
        picked.transpose()
    }

    pub(crate) fn progress(&self) -> Result<Progress, Error> {
        Ok(self.setting::<Mark>("mark")?.progress)
    }

    /// By the index that finds a key. SQLite counts a whole index by its pages, which is quick.
    pub(super) fn count_committed_keys(&self) -> Result<u64, Error> {
        let sql = "SELECT max(0, (SELECT count(*) FROM orders)
            - (SELECT count(*) FROM orders WHERE NOT committed))";
        self.value(sql, [])
    }

    pub(super) fn setting<T: BorshDeserialize>(&self, name: &str) -> Result<T, Error> {
        self.optional_setting(name)?.ok_or(Error::Damaged)
    }

    pub(super) fn optional_setting<T: BorshDeserialize>(
        &self,
        name: &str,
    ) -> Result<Option<T>, Error> {
        self.body("SELECT body FROM settings WHERE name = ?", [name])
    }

    /// Runs a query whose first column is a `body`.
    pub(super) fn bodies<T: BorshDeserialize>(
        &self,
        sql: &str,
        values: impl Params,
    ) -> Result<Vec<T>, Error> {
        let mut query = self.connection.prepare_cached(sql)?;
        query
            .query_and_then(values, |row| column(row, 0))?
            .collect()
    }

    pub(super) fn body<T: BorshDeserialize>(
        &self,
        sql: &str,
        values: impl Params,
    ) -> Result<Option<T>, Error> {
        Ok(self.bodies(sql, values)?.pop())
    }

    /// Runs a query that gives one row of one column.
    pub(super) fn value<T: FromSql>(&self, sql: &str, values: impl Params) -> Result<T, Error> {
        let mut query = self.connection.prepare_cached(sql)?;
        Ok(query.query_one(values, |row| row.get(0))?)
    }

    pub(super) fn exists(&self, sql: &str, values: impl Params) -> Result<bool, Error> {
        Ok(self.connection.prepare_cached(sql)?.exists(values)?)
    }
}
