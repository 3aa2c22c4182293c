//! What the account has sent and received, as far as this device has read.

mod bookmark;

use rusqlite::Row;
use serde::Serialize;
use tally_kernel::{Address, Condition, Moment, Note};
use tally_protocol::{AccountId, Genesis, Hash, IntentId};

use self::bookmark::Bookmark;
use super::{Book, Commit, Fate, StoredOrder, holds::HoldEnd, rows::column};
use crate::{Action, Error, HeldNote, Key, PaymentRequest, ProvedPayment, hold_id};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Sent,
    Received,
    Minted,
    Redeemed,
    Rotated,
    /// A new policy, a veto, or the start of a recovery.
    Governed,
    /// What the account's tier charged for the payments that one transaction claimed.
    Fee,
    /// A hold or a mandate. [`Book::holds`] says what has become of it.
    Held,
    /// What was taken from a hold.
    Captured,
    /// A hold, or a mandate's period, was given back whole.
    Released,
    /// What was left of a hold that this account gave.
    Returned,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Status {
    /// The outcome is not known yet.
    Pending,
    Committed,
    /// It will never commit.
    Failed,
    /// A received note, or a reclaimable one that was sent, which nobody has consumed.
    Unclaimed,
    Claimed,
    /// Its sender took it back.
    Reclaimed,
    /// It was committed, but the network was restored from a backup that does not hold it.
    Lost,
}

/// From when a note's sender may take it back. The rule is on the chain clock, and these are that
/// moment as seen from the note's block.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize)]
pub struct Reclaimable {
    /// By this block at the latest: slower blocks bring it sooner.
    pub reclaim_height: Option<u64>,
    pub reclaim_time_ms: Option<u64>,
}

impl Reclaimable {
    /// `block` is the height, the date and the chain clock of the note's block.
    pub fn of(genesis: &Genesis, note: Option<&Note>, block: [u64; 3]) -> Self {
        let ([height, time_ms, clock_ms], Some(reclaim)) =
            (block, note.and_then(|it| it.reclaim()))
        else {
            return Self::default();
        };
        let wait_ms = reclaim.from.clock_ms(genesis).saturating_sub(clock_ms);
        let blocks = wait_ms.div_ceil(genesis.shortest_interval().as_millis() as u64);
        Self {
            reclaim_height: Some(match reclaim.from {
                Moment::Height(height) => height,
                Moment::Clock(_) => height.saturating_add(blocks),
            }),
            reclaim_time_ms: Some(time_ms.saturating_add(wait_ms)),
        }
    }

    pub fn of_commit(genesis: &Genesis, commit: &Commit) -> Self {
        let block = [commit.height, commit.time_ms, commit.clock_ms];
        Self::of(genesis, commit.note.as_ref(), block)
    }

    pub fn of_receipt(genesis: &Genesis, paid: &ProvedPayment) -> Self {
        let block = [paid.height, paid.time_ms, paid.clock_ms];
        Self::of(genesis, Some(&paid.note), block)
    }
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Entry {
    pub kind: Kind,
    pub status: Status,
    pub amount: u64,
    pub memo: String,
    /// Whom it was sent to, or the return address that came with it.
    pub address: Option<Address>,
    pub key: Option<String>,
    pub height: Option<u64>,
    pub time_ms: Option<u64>,
    #[serde(flatten)]
    pub reclaimable: Reclaimable,
    /// Nobody has claimed it, and its sender may take it back, now or later.
    pub revocable: bool,
    /// Of this account's orders only.
    pub transaction: Option<IntentId>,
    /// The note's commitment.
    pub note: Option<Hash>,
    /// The id of the one-time request that it pays.
    pub request: Option<String>,
}

/// Some of the history, newest first.
#[derive(Debug, Clone, Serialize)]
pub struct HistoryPage {
    pub entries: Vec<Entry>,
    /// Gives the older entries, if there are any.
    pub next: Option<String>,
}

/// The orders below the place ?1, as they stood when the last committed one was at ?2. One that
/// has committed since has moved to the top, and is listed where it was.
const ORDERS: &str = "SELECT body, place AS at FROM orders
        WHERE place < ?1 AND NOT (committed AND place > ?2)
    UNION ALL SELECT body, open_place FROM orders WHERE place > ?2 AND open_place < ?1
    ORDER BY at DESC";

/// Each note with whether it is unclaimed, and whether this account consumed it.
const NOTES: &str = "SELECT body, position IN (SELECT position FROM open_notes),
    position IN (SELECT position FROM consumed) FROM notes";

fn note_with_status(account: &AccountId, row: &Row) -> Result<(HeldNote, Status), Error> {
    let held: HeldNote = column(row, 0)?;
    let is_incoming = held.note.recipient == *account;
    let status = match (row.get(1)?, row.get::<_, bool>(2)?) {
        (true, _) => Status::Unclaimed,
        (false, by_this_account) if by_this_account == is_incoming => Status::Claimed,
        (false, _) => Status::Reclaimed,
    };
    Ok((held, status))
}

impl Book {
    /// Oldest first, and then the orders that are in no block.
    pub fn history(&self) -> Result<Vec<Entry>, Error> {
        let mut entries = self.history_page(None, usize::MAX)?.entries;
        entries.reverse();
        entries.sort_by_key(|entry| entry.height.unwrap_or(u64::MAX));
        Ok(entries)
    }

    /// Up to `limit` entries, from the newest or from a page's `next`. Lost payments come last.
    pub fn history_page(&self, from: Option<&str>, limit: usize) -> Result<HistoryPage, Error> {
        let _snapshot = self.whole_snapshot()?;
        let mut at = Bookmark::read(self, from)?;
        let (account, genesis) = (self.address()?.account, self.network()?.keyring);
        let mut orders = self.connection.prepare_cached(ORDERS)?;
        let mut orders = orders.query_and_then([at.place, at.last_committed], |row| {
            let order = column(row, 0)?;
            Ok::<_, Error>((row.get(1)?, self.ordered(&genesis, &account, order)?))
        })?;
        let sql = format!("{NOTES} WHERE position < ? ORDER BY position DESC");
        let mut notes = self.connection.prepare_cached(&sql)?;
        let notes = notes.query_and_then([at.position], |row| note_with_status(&account, row))?;
        let mut notes =
            notes.filter(|it| !matches!(it, Ok((held, _)) if held.note.recipient != account || held.note.hold().is_some() || held.note.amount == 0));

        let (mut order, mut note) = (orders.next().transpose()?, notes.next().transpose()?);
        let mut entries = Vec::new();
        while entries.len() < limit {
            let note_height = note.as_ref().map_or(0, |(held, _)| held.height);
            let is_newer =
                |(_, it): &mut (i64, Entry)| it.height.is_none_or(|it| it >= note_height);
            if let Some((place, entry)) = order.take_if(is_newer) {
                (at.place, order) = (place, orders.next().transpose()?);
                entries.push(entry);
            } else if let Some((held, status)) = note.take() {
                (at.position, note) = (held.position as i64, notes.next().transpose()?);
                entries.push(received(&genesis, held, status));
            } else {
                break;
            }
        }
        let mut has_more = order.is_some() || note.is_some();
        if !has_more {
            let lost = self.lost()?;
            if at.lost > lost.len() {
                return Err(Error::UnknownPage);
            }
            let (mut lost, before) = (lost.into_iter().rev().skip(at.lost), entries.len());
            entries.extend(lost.by_ref().take(limit - before));
            (at.lost, has_more) = (at.lost + entries.len() - before, lost.next().is_some());
        }
        let next = has_more.then(|| at.write(self)).transpose()?;
        Ok(HistoryPage { entries, next })
    }

    /// What was ordered under `key`.
    pub fn entry_of_key(&self, key: &Key) -> Result<Option<Entry>, Error> {
        let _snapshot = self.whole_snapshot()?;
        let (account, genesis) = (self.address()?.account, self.network()?.keyring);
        match self.order(key)? {
            Some(order) => self.ordered(&genesis, &account, order).map(Some),
            None => Ok(self
                .lost()?
                .into_iter()
                .find(|it| it.key.as_deref() == Some(key.as_str()))),
        }
    }

    /// The received payment with that id.
    pub fn entry_of_note(&self, id: &Hash) -> Result<Option<Entry>, Error> {
        let _snapshot = self.whole_snapshot()?;
        let account = self.address()?.account;
        let found = match self.find_note(&account, "position = ?", self.position_of(id)?)? {
            // A note's id follows its position, its height and its date.
            None => self.find_note(&account, "substr(body, 25, 32) = ?", id.0)?,
            found => found,
        };
        match found.filter(|(held, _)| held.note.recipient == account) {
            Some((held, _)) if held.note.hold().is_some() => {
                let Some(HoldEnd::Took(amount @ 1..)) = self.hold_end(held.position)? else {
                    return self.lost_entry_of_note(id);
                };
                let hold = received(&self.network()?.keyring, held, Status::Claimed);
                Ok(Some(Entry {
                    kind: Kind::Captured,
                    amount,
                    ..hold
                }))
            }
            Some((held, status)) => Ok(Some(received(&self.network()?.keyring, held, status))),
            None => self.lost_entry_of_note(id),
        }
    }

    /// A hold and its capture have one id, and only the capture is a payment.
    fn lost_entry_of_note(&self, id: &Hash) -> Result<Option<Entry>, Error> {
        let entries = self.lost()?.into_iter().filter(|it| it.note == Some(*id));
        Ok(entries.min_by_key(|it| it.kind != Kind::Captured))
    }

    /// The entry of an order, in which a capture has the id, the memo and the payer of its hold. That
    /// is in the file, or among the `lost` notes.
    pub(super) fn ordered_with_hold(
        &self,
        genesis: &Genesis,
        order: StoredOrder,
        since: Option<Status>,
        lost: &[HeldNote],
    ) -> Result<Entry, Error> {
        let capture = order.action.capture().copied().filter(|it| it.amount > 0);
        let mut entry = ordered(genesis, order, since);
        let Some(capture) = capture.filter(|_| entry.height.is_some()) else {
            return Ok(entry);
        };
        let kept = self.body(
            "SELECT body FROM notes WHERE position = ?",
            [capture.position],
        )?;
        let is_it = |it: &&HeldNote| {
            it.position == capture.position && hold_id(&it.note) == Some(capture.hold)
        };
        if let Some(held) = kept.iter().chain(lost).find(is_it) {
            (entry.note, entry.address) = (Some(held.commitment), held.note.return_address);
            (entry.memo, _) = split_memo_of(&held.note);
        }
        Ok(entry)
    }

    fn ordered(
        &self,
        genesis: &Genesis,
        account: &AccountId,
        order: StoredOrder,
    ) -> Result<Entry, Error> {
        let mut entry = self.ordered_with_hold(genesis, order, None, &[])?;
        if let Some(id) = entry
            .note
            .filter(|_| entry.reclaimable.reclaim_time_ms.is_some())
            && let Some((held, status)) =
                self.find_note(account, "position = ?", self.position_of(&id)?)?
            && held.note.recipient != *account
        {
            (entry.status, entry.revocable) = (status, status == Status::Unclaimed);
        }
        Ok(entry)
    }

    fn find_note(
        &self,
        account: &AccountId,
        test: &str,
        value: impl rusqlite::ToSql,
    ) -> Result<Option<(HeldNote, Status)>, Error> {
        let mut query = self
            .connection
            .prepare_cached(&format!("{NOTES} WHERE {test} ORDER BY position DESC"))?;
        query
            .query_and_then([value], |row| note_with_status(account, row))?
            .next()
            .transpose()
    }
}

pub(super) fn split(memo: &str) -> (String, Option<String>) {
    let (memo, request) = PaymentRequest::split_memo(memo);
    (memo.to_owned(), request.map(str::to_owned))
}

/// A hold pays no request, whatever its memo says.
pub(super) fn split_memo_of(note: &Note) -> (String, Option<String>) {
    if crate::is_stand_in(note) {
        return Default::default();
    }
    let (memo, request) = split(&note.memo);
    (memo, request.filter(|_| note.hold().is_none()))
}

pub(super) fn received(genesis: &Genesis, held: HeldNote, status: Status) -> Entry {
    let (memo, request) = split_memo_of(&held.note);
    let block = [held.height, held.time_ms, held.clock_ms];
    let reclaimable = Reclaimable::of(genesis, Some(&held.note), block);
    Entry {
        kind: match held.note.condition {
            Condition::Hold(_) => Kind::Held,
            Condition::Change { .. } => Kind::Returned,
            _ if crate::is_stand_in(&held.note) => Kind::Returned,
            Condition::Final | Condition::Reclaimable(_) => Kind::Received,
        },
        status,
        amount: held.note.amount,
        memo,
        request,
        address: held.note.return_address,
        key: None,
        height: Some(held.height),
        time_ms: Some(held.time_ms),
        reclaimable,
        revocable: status == Status::Unclaimed && held.note.reclaim().is_some(),
        transaction: None,
        note: Some(held.commitment),
    }
}

/// `since` says what has become of it since it committed.
pub(super) fn ordered(genesis: &Genesis, order: StoredOrder, since: Option<Status>) -> Entry {
    let ShownOrder {
        kind,
        amount,
        memo,
        to: address,
        ..
    } = ShownOrder::new((order.key.clone(), order.action));
    let (memo, request) = split(&memo);
    let (status, commit) = match &order.fate {
        Fate::Pending { .. } => (Status::Pending, None),
        Fate::Failed(_) => (Status::Failed, None),
        Fate::Committed(commit) => (Status::Committed, Some(commit)),
    };
    let note = commit.and_then(|commit| commit.note.as_ref());
    let commitment = note.map(|note| note.commitment());
    let status = since.unwrap_or(status);
    Entry {
        kind,
        status,
        revocable: status == Status::Unclaimed,
        amount,
        memo,
        request,
        address,
        key: (!order.key.is_made_up()).then(|| order.key.to_string()),
        height: commit.map(|commit| commit.height),
        time_ms: commit.map(|commit| commit.time_ms),
        reclaimable: commit
            .map(|it| Reclaimable::of_commit(genesis, it))
            .unwrap_or_default(),
        transaction: commit.map(|commit| commit.transaction),
        note: commitment,
    }
}

/// An order, as a signer is shown it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct ShownOrder {
    pub key: String,
    pub kind: Kind,
    pub amount: u64,
    pub memo: String,
    pub to: Option<Address>,
}

impl ShownOrder {
    pub fn new((key, action): (Key, Action)) -> Self {
        let (kind, amount, memo, to) = match action {
            Action::Pay(payment) | Action::TopUp(payment) => {
                (Kind::Sent, payment.amount, payment.memo, Some(payment.to))
            }
            Action::Mint(amount) => (Kind::Minted, amount, String::new(), None),
            Action::Redeem(amount) => (Kind::Redeemed, amount, String::new(), None),
            Action::Govern(_) => (Kind::Governed, 0, String::new(), None),
            Action::Fee(amount) => (Kind::Fee, amount, String::new(), None),
            Action::Lent(amount) => (Kind::Held, amount, String::new(), None),
            Action::Unexplained(amount) => (Kind::Sent, amount, String::new(), None),
            Action::Hold(it) => (Kind::Held, it.total(), it.memo, Some(it.to)),
            Action::Capture(it) if it.amount == 0 => (Kind::Released, 0, String::new(), None),
            Action::Capture(it) => (Kind::Captured, it.amount, String::new(), None),
            Action::Rotate => (Kind::Rotated, 0, String::new(), None),
        };
        Self {
            key: key.to_string(),
            kind,
            amount,
            memo,
            to,
        }
    }
}
