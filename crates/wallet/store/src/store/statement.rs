//! The account's statement. Its rows come from the account's own transactions alone, so it only
//! grows, and every device shows the same one. A received payment enters it when it is claimed.

pub(super) mod closing;
pub(super) mod reopening;

use std::ops::RangeInclusive;

use borsh::{BorshDeserialize, BorshSerialize};
use rusqlite::{Connection, params};
use serde::Serialize;
use tally_kernel::{Address, Condition, Note};
use tally_protocol::{EMPTY_COMMITMENT, Genesis, Hash, IntentId};

use super::{
    Book, Fate, StoredOrder,
    cursors::first_place,
    history::split_memo_of,
    rows::{Transacted, column, pack},
    unpack,
    write::run,
};
use crate::{Action, Error, HeldNote};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum MovementKind {
    /// What genesis gave the account.
    Opening,
    Received,
    Sent,
    /// A payment that was sent has been taken back.
    Reclaimed,
    Minted,
    Redeemed,
    Fee,
    /// Set aside in a hold or a mandate, or for mints or redemptions that share a transaction.
    Held,
    /// What was set aside and not captured has come back.
    Returned,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Movement {
    /// Gives the movements after this one.
    pub cursor: String,
    pub kind: MovementKind,
    pub amount: u64,
    /// After this movement.
    pub balance: u64,
    /// This account's transaction, and its block.
    pub transaction: IntentId,
    pub height: u64,
    pub time_ms: u64,
    /// Whom it was sent to, or the return address that came with it.
    pub address: Option<Address>,
    pub key: Option<String>,
    pub memo: String,
    /// The payment's id. It is absent for notes that another device claimed from their receipts.
    pub note: Option<Hash>,
    pub request: Option<String>,
    /// It was sent so that it could be taken back.
    pub revocable: bool,
}

impl Movement {
    pub fn change(&self) -> i128 {
        match self.kind {
            MovementKind::Sent
            | MovementKind::Fee
            | MovementKind::Redeemed
            | MovementKind::Held => -i128::from(self.amount),
            _ => self.amount.into(),
        }
    }

    fn of_note(self, note: &Note, id: Hash) -> Self {
        let (memo, request) = split_memo_of(note);
        Self {
            memo,
            request,
            note: Some(id),
            revocable: note.reclaim().is_some(),
            ..self
        }
    }
}

/// A note that the account has claimed, and that the file lacks.
pub(crate) struct UnreadableNote {
    pub cursor: u64,
    pub position: u64,
    pub amount: u64,
}

/// One transaction, and where its notes and orders are in the file.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct StatementRow {
    pub transaction: IntentId,
    pub nonce: u64,
    pub height: u64,
    pub time_ms: u64,
    /// What genesis gave, if this is the account's first.
    opening: u64,
    pub balance: u64,
    pub cursors: (u64, u64),
    places: (i64, i64),
}

pub(super) fn put_summary(
    db: &Connection,
    genesis: &Genesis,
    transacted: &Transacted,
    places: (i64, i64),
) -> Result<(), Error> {
    let (intent, block) = (transacted.intent, transacted.block);
    let is_funded = intent.nonce() == 1 && intent.old_commitment() != EMPTY_COMMITMENT;
    let first = first_place(intent.nonce(), block);
    let summary = StatementRow {
        transaction: intent.id(),
        nonce: intent.nonce(),
        height: block.height,
        time_ms: block.time_ms,
        opening: u64::from(is_funded) * genesis.funding().opening_balance,
        balance: transacted.balance,
        cursors: (first, first + intent.nullifiers().len() as u64),
        places,
    };
    let values = params![summary.nonce, summary.time_ms, pack(&summary)];
    run(db, "REPLACE INTO statement VALUES (?, ?, ?)", values)
}

impl Book {
    /// Up to `limit` movements whose date is in `period`, oldest first: from the first, or after
    /// one's `cursor`.
    pub fn statement(
        &self,
        after: Option<&str>,
        period: RangeInclusive<u64>,
        limit: usize,
    ) -> Result<Vec<Movement>, Error> {
        Ok(self.statement_and_unseen(after, period, limit)?.0)
    }

    /// Also gives the positions of the notes that those transactions claimed, and that the file lacks.
    /// If a gateway has hidden one, [`OpenWallet::statement`](crate::OpenWallet::statement) gives other rows.
    pub fn statement_and_unseen(
        &self,
        after: Option<&str>,
        period: RangeInclusive<u64>,
        limit: usize,
    ) -> Result<(Vec<Movement>, Vec<u64>), Error> {
        let _snapshot = self.whole_snapshot()?;
        if self.lacks_summaries()? {
            return Err(Error::NotRead);
        }
        let closed = self.closed()?;
        if after.is_none() {
            self.check_is_open(&period)?;
        }
        let (nonce, passed) = match after {
            Some(cursor) if closed.nonce == 0 || cursor != closed.statement_cursor => {
                self.find_cursor(cursor)?
            }
            _ => (closed.nonce + 1, 0),
        };
        let [from, to] =
            [period.start(), period.end()].map(|it| i64::try_from(*it).unwrap_or(i64::MAX));
        let mut query = self.connection.prepare_cached(
            "SELECT this.body, last.body FROM statement this
                LEFT JOIN statement last ON last.nonce = this.nonce - 1
                WHERE this.nonce >= ? AND this.time_ms BETWEEN ? AND ? ORDER BY this.nonce",
        )?;
        let (mut rows, mut found) = (query.query(params![nonce, from, to])?, Vec::new());
        let mut unseen = Vec::new();
        while found.len() < limit
            && let Some(row) = rows.next()?
        {
            let summary: StatementRow = column(row, 0)?;
            let last = row
                .get::<_, Option<Vec<u8>>>(1)?
                .map(|it| unpack::<StatementRow>(&it));
            let before = last.transpose()?.map_or(0, |it| it.balance);
            let movements = match self.movements(&summary, before, &mut unseen) {
                Err(Error::NotRead) if !found.is_empty() => break,
                movements => movements?,
            };
            let passed = if summary.nonce == nonce { passed } else { 0 };
            found.extend(movements.into_iter().skip(passed).take(limit - found.len()));
        }
        Ok((found, unseen))
    }

    /// Those between these places whose transaction claimed no other such note, so that it shows the amount.
    pub(crate) fn unreadable_between(
        &self,
        after: u64,
        end: u64,
    ) -> Result<Vec<UnreadableNote>, Error> {
        let sql = "SELECT cursor, position FROM consumed LEFT JOIN notes USING (position)
            WHERE cursor > ? AND cursor < ? AND body IS NULL ORDER BY cursor";
        let (mut query, mut found) = (self.connection.prepare_cached(sql)?, Vec::new());
        for row in query.query_map([after, end], |row| <(u64, u64)>::try_from(row))? {
            let (place, position) = row?;
            // It may yet be found in the mailbox, or among the account's own payments.
            if position >= self.read_up_to()? || !self.progress()?.unlocated.is_empty() {
                break;
            }
            let (summary, mut unseen) = (self.summary_of_claim(place)?, Vec::new());
            let before = self.summary(summary.nonce - 1)?.map_or(0, |it| it.balance);
            let movements = match self.movements(&summary, before, &mut unseen) {
                Err(Error::NotRead) => break,
                movements => movements?,
            };
            let unread = movements
                .iter()
                .find(|it| it.kind == MovementKind::Received && it.note.is_none());
            if let (Some(Movement { amount, .. }), [_]) = (unread, &unseen[..]) {
                found.push(UnreadableNote {
                    cursor: self.cursors()?.of(place),
                    position,
                    amount: *amount,
                });
            }
        }
        Ok(found)
    }

    pub(super) fn summary(&self, nonce: u64) -> Result<Option<StatementRow>, Error> {
        self.body("SELECT body FROM statement WHERE nonce = ?", [nonce])
    }

    /// Places rise with the nonce.
    fn summary_of_claim(&self, place: u64) -> Result<StatementRow, Error> {
        let mut nonces = self.closed()?.nonce + 1
            ..self.value::<u64>("SELECT coalesce(max(nonce), 0) + 1 FROM statement", [])?;
        while !nonces.is_empty() {
            let middle = nonces.start.midpoint(nonces.end);
            match self.summary(middle)?.ok_or(Error::NotRead)? {
                it if place < it.cursors.0 => nonces.end = middle,
                it if place >= it.cursors.1 => nonces.start = middle + 1,
                it => return Ok(it),
            }
        }
        Err(Error::NotRead)
    }

    /// Its transaction's nonce, and how many of that one's movements it is past. A cursor from a
    /// block that the network has lost would name other movements.
    fn find_cursor(&self, cursor: &str) -> Result<(u64, usize), Error> {
        let mut parts = cursor.split('.').map(str::parse::<u32>);
        let (Some(Ok(nonce)), Some(Ok(passed))) = (parts.next(), parts.next()) else {
            return Err(Error::UnknownPage);
        };
        let closed = self.closed()?;
        if (1..=closed.nonce).contains(&nonce.into()) {
            return Err(Error::PeriodClosed {
                cursor: closed.statement_cursor,
            });
        }
        let summary =
            self.bodies::<StatementRow>("SELECT body FROM statement WHERE nonce = ?", [nonce])?;
        match summary.first() {
            Some(it) if it.cursor(passed as usize) == cursor => Ok((it.nonce, passed as usize)),
            _ => Err(Error::UnknownPage),
        }
    }

    /// Money comes in before it goes out, so that no balance is below 0.
    pub(super) fn movements(
        &self,
        summary: &StatementRow,
        before: u64,
        unseen: &mut Vec<u64>,
    ) -> Result<Vec<Movement>, Error> {
        let opening =
            (summary.opening > 0).then(|| summary.movement(MovementKind::Opening, summary.opening));
        let mut movements = Vec::from_iter(opening);
        movements.extend(self.notes_taken_in(summary, unseen)?);
        let (taken_in, ordered) = (movements.len(), self.orders_carried_out(summary)?);
        movements.extend(ordered);
        let known: i128 = movements.iter().map(Movement::change).sum();
        match u64::try_from(i128::from(summary.balance) - i128::from(before) - known) {
            Ok(0) => {}
            Ok(unread) => {
                movements.insert(taken_in, summary.movement(MovementKind::Received, unread))
            }
            Err(_) => return Err(Error::Damaged),
        }
        let mut balance = i128::from(before);
        for (movement, passed) in movements.iter_mut().zip(1..) {
            balance += movement.change();
            movement.balance = balance.try_into().or(Err(Error::Damaged))?;
            movement.cursor = summary.cursor(passed);
        }
        Ok(movements)
    }

    fn notes_taken_in(
        &self,
        summary: &StatementRow,
        unseen: &mut Vec<u64>,
    ) -> Result<Vec<Movement>, Error> {
        let (account, mut movements) = (self.address()?.account, Vec::new());
        let mut query = self.connection.prepare_cached(
            "SELECT position, body FROM consumed LEFT JOIN notes USING (position)
                WHERE cursor >= ? AND cursor < ? ORDER BY cursor",
        )?;
        let mut rows = query.query(summary.cursors)?;
        while let Some(row) = rows.next()? {
            let Some(body) = row.get::<_, Option<Vec<u8>>>(1)? else {
                let position = row.get(0)?;
                if position >= self.read_up_to()? {
                    return Err(Error::NotRead);
                }
                unseen.push(position);
                continue;
            };
            let held: HeldNote = unpack(&body)?;
            let (note, amount) = (&held.note, self.amount_taken(&held)?);
            let (kind, address) = match (note.condition, note.recipient == account) {
                _ if amount == 0 => continue,
                (Condition::Change { .. }, _) | (Condition::Hold(_), false) => {
                    (MovementKind::Returned, None)
                }
                (_, true) if crate::is_stand_in(note) => (MovementKind::Returned, None),
                (_, false) => (MovementKind::Reclaimed, None),
                (_, true) => (MovementKind::Received, note.return_address),
            };
            let movement = summary
                .movement(kind, amount)
                .of_note(note, held.commitment);
            movements.push(Movement {
                address,
                ..movement
            });
        }
        Ok(movements)
    }

    fn orders_carried_out(&self, summary: &StatementRow) -> Result<Vec<Movement>, Error> {
        let sql = "SELECT body FROM orders WHERE place BETWEEN ? AND ? ORDER BY place";
        let movement = |StoredOrder { key, action, fate }| {
            let Fate::Committed(commit) = fate else {
                return None;
            };
            let mut movement = match (action, &commit.note) {
                _ if commit.nonce != summary.nonce => return None,
                (Action::Pay(payment), Some(note)) => Movement {
                    address: Some(payment.to),
                    ..summary
                        .movement(MovementKind::Sent, note.amount)
                        .of_note(note, note.commitment())
                },
                (Action::Hold(hold), Some(note)) => Movement {
                    address: Some(hold.to),
                    ..summary
                        .movement(MovementKind::Held, hold.total())
                        .of_note(note, note.commitment())
                },
                (Action::Mint(amount), _) => summary.movement(MovementKind::Minted, amount),
                (Action::Redeem(amount), _) => summary.movement(MovementKind::Redeemed, amount),
                (Action::Fee(amount), _) => summary.movement(MovementKind::Fee, amount),
                (Action::Lent(amount), _) => summary.movement(MovementKind::Held, amount),
                (Action::Unexplained(amount), _) => summary.movement(MovementKind::Sent, amount),
                _ => return None,
            };
            movement.key = (!key.is_made_up()).then(|| key.to_string());
            Some(movement)
        };
        Ok(self
            .bodies(sql, summary.places)?
            .into_iter()
            .filter_map(movement)
            .collect())
    }

    /// The file has a top-up that has committed as a payment. This gives it its own form again.
    pub(crate) fn as_top_up(&self, mut order: StoredOrder) -> Result<StoredOrder, Error> {
        if let (Action::Pay(payment), Fate::Committed(commit)) = (&order.action, &order.fate)
            && let Some(summary) = self.summary(commit.nonce)?
            && let Some(first) = self.body::<StoredOrder>(
                "SELECT body FROM orders WHERE place = ?",
                [summary.places.0],
            )?
            && matches!(first.action, Action::Mint(_))
        {
            order.action = Action::TopUp(payment.clone());
        }
        Ok(order)
    }

    /// Files before version 5 did not keep each transaction's balance, and only the keys show it.
    pub(super) fn lacks_summaries(&self) -> Result<bool, Error> {
        let sql = "SELECT (SELECT min(nonce) FROM transactions) IS NOT (SELECT min(nonce) FROM statement)";
        self.value(sql, [])
    }
}

impl StatementRow {
    fn cursor(&self, passed: usize) -> String {
        format!("{}.{passed}.{:.8}", self.nonce, self.transaction)
    }

    fn movement(&self, kind: MovementKind, amount: u64) -> Movement {
        Movement {
            cursor: String::new(),
            kind,
            amount,
            balance: 0,
            transaction: self.transaction,
            height: self.height,
            time_ms: self.time_ms,
            address: None,
            key: None,
            memo: String::new(),
            note: None,
            request: None,
            revocable: false,
        }
    }
}
