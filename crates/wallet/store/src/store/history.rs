//! What the account has sent and received, as far as this device has read.

use std::{collections::HashMap, sync::Arc};

use serde::Serialize;
use tally_kernel::{Address, Moment, Note};
use tally_protocol::{AccountId, Genesis, Hash, IntentId};

use super::{Book, Commit, Fate, StoredOrder, unpack};
use crate::{Action, Error, HeldNote, PaymentRequest, Progress, ProvedPayment};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    Sent,
    Received,
    Minted,
    Redeemed,
    Rotated,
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
        let ([height, time_ms, clock_ms], Some(reclaim)) = (block, note.and_then(|it| it.reclaim))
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

/// A payment that the account has claimed, and that nobody can take back.
#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct Incoming {
    /// Rises with each claimed note. The ledger fixes it, so every device of the account agrees.
    pub cursor: u64,
    pub amount: u64,
    pub memo: String,
    pub return_address: Option<Address>,
    pub height: u64,
    pub time_ms: u64,
    pub position: u64,
    pub note: Hash,
    /// The id of the one-time request that it pays.
    pub request: Option<String>,
    /// The note that had paid that request already.
    pub duplicate_of: Option<Hash>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
pub struct Balance {
    /// In the account.
    pub balance: u64,
    /// In notes that wait for it. A payment claims them by itself when it needs them.
    pub unclaimed: u64,
    pub unclaimed_notes: u64,
    /// The part of `unclaimed` that its senders may take back until it is claimed.
    pub revocable: u64,
    /// For payments with no outcome yet. They may still take this from the account.
    pub set_aside: u64,
    /// In reclaimable notes that it sent and that nobody has claimed.
    pub reclaimable: u64,
    pub height: u64,
    /// Sent or received in blocks that the network has lost. The history names them.
    pub lost_payments: u64,
}

impl Balance {
    pub(crate) fn of<'a>(
        book: &Book,
        account: AccountId,
        progress: &Progress,
        open_notes: impl Iterator<Item = &'a Arc<HeldNote>>,
    ) -> Result<Self, Error> {
        book.check_whole()?;
        let pending = book.pending_orders()?;
        let costs = pending.iter().map(|it| it.order.action.cost());
        let mut sums = Self {
            balance: progress.state.map_or(0, |state| state.balance),
            unclaimed: 0,
            unclaimed_notes: 0,
            revocable: 0,
            set_aside: costs.fold(0, u64::saturating_add),
            reclaimable: 0,
            height: progress.seen.height,
            lost_payments: book.count_lost()?,
        };
        for note in open_notes.map(|held| &held.note) {
            if note.recipient == account {
                sums.unclaimed = sums.unclaimed.saturating_add(note.amount);
                sums.unclaimed_notes += 1;
                if note.reclaim.is_some() {
                    sums.revocable = sums.revocable.saturating_add(note.amount);
                }
            } else {
                sums.reclaimable = sums.reclaimable.saturating_add(note.amount);
            }
        }
        Ok(sums)
    }

    /// What new payments can spend.
    pub fn available(&self) -> u64 {
        let held = self.balance.saturating_add(self.unclaimed);
        held.saturating_sub(self.set_aside)
    }

    pub(crate) fn check_covers(&self, needed: u128) -> Result<(), Error> {
        match self.available() {
            available if needed > available.into() => Err(Error::Short { needed, available }),
            _ => Ok(()),
        }
    }
}

impl Book {
    pub fn balance(&self) -> Result<Balance, Error> {
        let _snapshot = self.snapshot()?;
        let (account, notes) = (self.address()?.account, self.open_notes()?);
        Balance::of(self, account, &self.progress()?, notes.iter())
    }

    pub(super) fn open_notes(&self) -> Result<Vec<Arc<HeldNote>>, Error> {
        self.bodies(
            "SELECT body FROM open_notes CROSS JOIN notes USING (position)",
            [],
        )
    }

    /// Oldest first, and then the orders that are in no block.
    pub fn history(&self) -> Result<Vec<Entry>, Error> {
        let _snapshot = self.snapshot()?;
        let (account, genesis) = (self.address()?.account, self.network()?.genesis);
        let (mut entries, mut sent) = (self.lost()?, HashMap::new());
        let mut query = self.connection.prepare(
            "SELECT body, position IN (SELECT position FROM open_notes),
                position IN (SELECT position FROM consumed) FROM notes ORDER BY position",
        )?;
        let mut rows = query.query([])?;
        while let Some(row) = rows.next()? {
            let held: HeldNote = unpack(&row.get::<_, Vec<u8>>(0)?)?;
            let incoming = held.note.recipient == account;
            let status = match (row.get(1)?, row.get::<_, bool>(2)?) {
                (true, _) => Status::Unclaimed,
                (false, by_this_account) if by_this_account == incoming => Status::Claimed,
                (false, _) => Status::Reclaimed,
            };
            if incoming {
                entries.push(received(&genesis, held, status));
            } else {
                sent.insert(held.commitment, status);
            }
        }
        let orders = self.bodies("SELECT body FROM orders ORDER BY place", [])?;
        let status = |note: Option<Hash>| sent.get(&note?).copied();
        entries.extend(orders.into_iter().map(|it| ordered(&genesis, it, status)));
        entries.sort_by_key(|entry| entry.height.unwrap_or(u64::MAX));
        Ok(entries)
    }

    /// Up to `limit` claimed payments after `cursor`. Start at 0, then pass the last one's cursor.
    pub fn incoming(&self, cursor: u64, limit: usize) -> Result<Vec<Incoming>, Error> {
        let _snapshot = self.snapshot()?;
        let account = self.address()?.account;
        self.check_whole()?;
        self.check_cursor(cursor)?;
        let progress = self.progress()?;
        let read_up_to = progress.cursor.min(progress.old_cursor);
        let mut query = self.connection.prepare_cached(
            "SELECT cursor, position, body FROM consumed LEFT JOIN notes USING (position)
                WHERE cursor > ? ORDER BY cursor",
        )?;
        let mut rows = query.query([i64::try_from(cursor).unwrap_or(i64::MAX)])?;
        let mut found = Vec::new();
        while found.len() < limit
            && let Some(row) = rows.next()?
        {
            let body: Option<Vec<u8>> = row.get(2)?;
            match body.map(|body| unpack::<HeldNote>(&body)).transpose()? {
                Some(held) if held.note.recipient == account => {
                    found.push(self.claimed(row.get(0)?, held)?);
                }
                // Another device claimed it. To go on before it is read would skip it.
                None if row.get::<_, u64>(1)? >= read_up_to => break,
                _ => {}
            }
        }
        Ok(found)
    }

    fn claimed(&self, cursor: u64, held: HeldNote) -> Result<Incoming, Error> {
        let (memo, request) = split(&held.note.memo);
        let first = request.as_deref().map(|id| self.first_payment_of(id));
        let first = first.transpose()?.flatten();
        Ok(Incoming {
            cursor,
            amount: held.note.amount,
            memo,
            return_address: held.note.return_address,
            height: held.height,
            time_ms: held.time_ms,
            position: held.position,
            note: held.commitment,
            request,
            duplicate_of: first
                .filter(|it| it.position != held.position)
                .map(|it| it.commitment),
        })
    }
}

fn split(memo: &str) -> (String, Option<String>) {
    let (memo, request) = PaymentRequest::split_memo(memo);
    (memo.to_owned(), request.map(str::to_owned))
}

pub(super) fn received(genesis: &Genesis, held: HeldNote, status: Status) -> Entry {
    let (memo, request) = split(&held.note.memo);
    let block = [held.height, held.time_ms, held.clock_ms];
    let reclaimable = Reclaimable::of(genesis, Some(&held.note), block);
    Entry {
        kind: Kind::Received,
        status,
        amount: held.note.amount,
        memo,
        request,
        address: held.note.return_address,
        key: None,
        height: Some(held.height),
        time_ms: Some(held.time_ms),
        reclaimable,
        revocable: status == Status::Unclaimed && held.note.reclaim.is_some(),
        transaction: None,
        note: Some(held.commitment),
    }
}

/// `since` says what has become of it since it committed, given its note.
pub(super) fn ordered(
    genesis: &Genesis,
    order: StoredOrder,
    since: impl Fn(Option<Hash>) -> Option<Status>,
) -> Entry {
    let (kind, amount, memo, address) = match order.action {
        Action::Pay(payment) => (Kind::Sent, payment.amount, payment.memo, Some(payment.to)),
        Action::Mint(amount) => (Kind::Minted, amount, String::new(), None),
        Action::Redeem(amount) => (Kind::Redeemed, amount, String::new(), None),
        Action::Rotate => (Kind::Rotated, 0, String::new(), None),
    };
    let (memo, request) = split(&memo);
    let (status, commit) = match &order.fate {
        Fate::Pending { .. } => (Status::Pending, None),
        Fate::Failed(_) => (Status::Failed, None),
        Fate::Committed(commit) => (Status::Committed, Some(commit)),
    };
    let note = commit.and_then(|commit| commit.note.as_ref());
    let commitment = note.map(|note| note.commitment());
    let status = since(commitment).unwrap_or(status);
    Entry {
        kind,
        status,
        revocable: status == Status::Unclaimed,
        amount,
        memo,
        request,
        address,
        key: Some(order.key.to_string()),
        height: commit.map(|commit| commit.height),
        time_ms: commit.map(|commit| commit.time_ms),
        reclaimable: commit
            .map(|it| Reclaimable::of_commit(genesis, it))
            .unwrap_or_default(),
        transaction: commit.map(|commit| commit.transaction),
        note: commitment,
    }
}
