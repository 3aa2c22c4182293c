//! The holds that the account has given or been given, and how each has ended.

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, Row, params};
use serde::Serialize;
use tally_kernel::Address;
use tally_protocol::{AccountId, ChainTime, CheckedHeader, Hash};

use super::{
    Book, Store,
    rows::{column, pack, unpack},
    write::{put, run},
};
use crate::{Error, HeldNote, hold_id};

/// It can be read before its hold, so it has a table of its own.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) enum HoldEnd {
    /// By this account's own capture, release or cancel.
    Took(u64),
    /// As change.
    GotBack(u64),
    Expired,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldStatus {
    /// A mandate's period that has not begun.
    Scheduled,
    Open,
    Captured,
    /// The payee gave a firm hold back whole.
    Released,
    /// Either party ended a mandate's period before it was charged.
    Cancelled,
    Expired,
}

impl HoldStatus {
    pub fn has_ended(self) -> bool {
        !matches!(self, Self::Scheduled | Self::Open)
    }
}

/// A firm hold, or one period of a mandate.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct HoldEntry {
    /// The same for payer and payee, and for all periods of a mandate.
    pub hold: Hash,
    /// Among all notes. After a loss of blocks, another may have it.
    pub position: u64,
    /// Gives the entries after this one.
    pub cursor: String,
    /// Its payer can cancel it.
    pub is_mandate: bool,
    /// This account is its payer.
    pub is_sent: bool,
    pub status: HoldStatus,
    /// The most that the payee can take.
    pub amount: u64,
    pub captured: u64,
    pub memo: String,
    pub payer: Option<Address>,
    pub payee: AccountId,
    /// Dates. An outage that nobody measured moves on those that are still to come.
    pub opens_time_ms: u64,
    pub expires_time_ms: u64,
    /// The id of the payment that its capture is.
    pub note: Hash,
    /// It has no end yet, although the wallet has seen a block past its expiry.
    #[serde(skip)]
    pub(crate) is_overdue: bool,
    #[serde(skip)]
    pub(crate) has_begun: bool,
}

const ENTRIES: &str =
    "SELECT notes.body, hold_ends.body, position IN (SELECT position FROM open_notes), id,
    position IN (SELECT position FROM consumed)
    FROM holds CROSS JOIN notes USING (position) LEFT JOIN hold_ends USING (position)";

/// Reads holds as of one moment.
pub(crate) struct HoldReader<'a> {
    book: &'a Book,
    account: AccountId,
    measured_ms: u64,
    leap: Option<DatedLeap>,
}

const LEAP: &str = "dated leap";

/// The first block that the wallet saw after the last leap of the chain clock. Measured time leaves
/// that outage out, so what comes later is dated from here.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
struct DatedLeap {
    clock_ms: u64,
    time_ms: u64,
}

impl Store {
    pub(crate) fn date_leap(&self, tip: &CheckedHeader) -> Result<(), Error> {
        let (clock_ms, time_ms) = (self.genesis.clock_at(tip), tip.time_ms);
        let leaps = |ms| ChainTime::from(ms).leaps();
        let known = self.book.optional_setting::<DatedLeap>(LEAP)?;
        match known.map_or(0, |it| leaps(it.clock_ms)) == leaps(clock_ms) {
            true => Ok(()),
            false => put(
                &self.book.connection,
                LEAP,
                &DatedLeap { clock_ms, time_ms },
            ),
        }
    }
}

impl HoldReader<'_> {
    /// The earliest first.
    pub fn periods(&self, id: &Hash) -> Result<Vec<HoldEntry>, Error> {
        self.entries("id = ? ORDER BY position", [id.0])
    }

    fn entries(&self, test: &str, values: impl rusqlite::Params) -> Result<Vec<HoldEntry>, Error> {
        let mut query =
            (self.book.connection).prepare_cached(&format!("{ENTRIES} WHERE {test}"))?;
        query
            .query_and_then(values, |row| self.entry(row))?
            .collect()
    }

    fn entry(&self, row: &Row) -> Result<HoldEntry, Error> {
        let held: HeldNote = column(row, 0)?;
        let (hold, amount) = (held.note.hold().ok_or(Error::Damaged)?, held.note.amount);
        let end = row
            .get::<_, Option<Vec<u8>>>(1)?
            .map(|it| unpack(&it))
            .transpose()?;
        let (is_sent, is_unspent) = (held.note.recipient != self.account, row.get::<_, bool>(2)?);
        let captured = match end {
            Some(HoldEnd::Took(taken)) => taken,
            Some(HoldEnd::GotBack(rest)) => amount.saturating_sub(rest),
            Some(HoldEnd::Expired) | None => 0,
        };
        let status = match end {
            _ if captured > 0 => HoldStatus::Captured,
            Some(HoldEnd::Expired) => HoldStatus::Expired,
            Some(_) if !hold.is_cancellable => HoldStatus::Released,
            Some(_) => HoldStatus::Cancelled,
            None if row.get(4)? => HoldStatus::Expired,
            // A sender waits for the change, which says how it ended.
            None if !is_unspent && !is_sent => match hold.is_cancellable {
                true => HoldStatus::Cancelled,
                false => HoldStatus::Expired,
            },
            None if self.measured_ms < hold.opens_ms => HoldStatus::Scheduled,
            None => HoldStatus::Open,
        };
        let measured = |clock_ms| ChainTime::from(clock_ms).measured_ms();
        let date = |ms: u64| {
            let leap = self
                .leap
                .filter(|it| it.clock_ms > held.clock_ms && measured(it.clock_ms) < ms);
            let (clock_ms, time_ms) = leap.map_or((held.clock_ms, held.time_ms), |it| {
                (it.clock_ms, it.time_ms)
            });
            time_ms.saturating_add(ms.saturating_sub(measured(clock_ms)))
        };
        Ok(HoldEntry {
            hold: Hash(row.get(3)?),
            position: held.position,
            cursor: format!("{}-{:.16}", held.position, held.commitment),
            is_mandate: hold.is_cancellable,
            is_sent,
            status,
            amount,
            captured,
            opens_time_ms: date(hold.opens_ms),
            expires_time_ms: date(hold.expires_ms),
            has_begun: hold.opens_ms <= self.measured_ms,
            is_overdue: !status.has_ended() && hold.expires_ms <= self.measured_ms,
            memo: held.note.memo,
            payer: held.note.return_address,
            payee: held.note.recipient,
            note: held.commitment,
        })
    }
}

impl Book {
    /// Up to `limit`, oldest first: of all holds or of the one with that `id`, and from the first or
    /// `after` an entry's position. The id of a hold that this device has made, and has yet to find in
    /// its block, gives [`Error::NotRead`].
    pub fn holds(
        &self,
        id: Option<&Hash>,
        after: Option<u64>,
        limit: usize,
    ) -> Result<Vec<HoldEntry>, Error> {
        let _snapshot = self.whole_snapshot()?;
        let first = after.map_or(0, |it| {
            i64::try_from(it).unwrap_or(i64::MAX).saturating_add(1)
        });
        let (reader, limit) = (
            self.hold_reader()?,
            i64::try_from(limit).unwrap_or(i64::MAX),
        );

        let page = "position >= ? ORDER BY position LIMIT ?";
        let Some(id) = id else {
            return reader.entries(page, [first, limit]);
        };
        let unlocated = self.unlocated_orders(&self.progress()?)?;
        let mut notes = unlocated.iter().filter_map(|(_, note)| note.as_ref());
        if notes.any(|it| hold_id(it) == Some(*id)) {
            return Err(Error::NotRead);
        }
        reader.entries(&format!("id = ? AND {page}"), params![id.0, first, limit])
    }

    /// The position of the entry that gave `cursor`, unless a loss of blocks has taken that.
    pub fn position_of_hold(&self, cursor: &str) -> Result<u64, Error> {
        let position = cursor
            .split_once('-')
            .and_then(|(it, _)| it.parse::<i64>().ok());
        let _snapshot = self.whole_snapshot()?;
        let entry = self
            .hold_reader()?
            .entries("position = ?", [position])?
            .pop();
        entry
            .filter(|it| it.cursor == cursor)
            .map(|it| it.position)
            .ok_or(Error::UnknownPage)
    }

    pub(crate) fn hold_reader(&self) -> Result<HoldReader<'_>, Error> {
        Ok(HoldReader {
            book: self,
            account: self.address()?.account,
            measured_ms: ChainTime::from(self.progress()?.seen_clock_ms).measured_ms(),
            leap: self.optional_setting(LEAP)?,
        })
    }

    pub(super) fn hold_end(&self, position: u64) -> Result<Option<HoldEnd>, Error> {
        self.body("SELECT body FROM hold_ends WHERE position = ?", [position])
    }

    /// What the account's balance gained when it consumed the note.
    pub(crate) fn amount_taken(&self, held: &HeldNote) -> Result<u64, Error> {
        match held
            .note
            .hold()
            .map(|_| self.hold_end(held.position))
            .transpose()?
        {
            Some(Some(HoldEnd::Took(taken))) => Ok(taken),
            _ => Ok(held.note.amount),
        }
    }
}

/// For a note that the file is about to hold.
pub(super) fn index(db: &Connection, held: &HeldNote) -> Result<(), Error> {
    if let Some(id) = hold_id(&held.note) {
        run(
            db,
            "REPLACE INTO holds VALUES (?, ?)",
            params![held.position, id.0],
        )?;
    }
    let change_of = held.note.change_of();
    change_of.map_or(Ok(()), |hold| {
        put_end(db, hold, HoldEnd::GotBack(held.note.amount))
    })
}

/// The account's own record outranks what it reads elsewhere.
pub(super) fn put_end(db: &Connection, position: u64, end: HoldEnd) -> Result<(), Error> {
    let sql = "INSERT INTO hold_ends VALUES (?1, ?2) ON CONFLICT DO UPDATE SET body = ?2 WHERE ?3 OR body = ?4";
    let is_own = matches!(end, HoldEnd::Took(_));
    run(
        db,
        sql,
        params![position, pack(&end), is_own, pack(&HoldEnd::Expired)],
    )
}

pub(super) fn has_change(db: &Connection, held: &HeldNote) -> Result<bool, Error> {
    let sql = "SELECT 1 FROM hold_ends WHERE position = ? AND body != ?";
    Ok(held.note.hold().is_some()
        && db
            .prepare_cached(sql)?
            .exists(params![held.position, pack(&HoldEnd::Expired)])?)
}
