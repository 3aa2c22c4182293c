//! The notes that the account could consume. A wallet may hold millions, so planning a transaction
//! never goes through them all.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use tally_protocol::{AccountId, ChainTime, Genesis, Hash};

use super::{HeldNote, holds::Party};

#[derive(Clone)]
pub(super) struct Entry {
    pub held: Arc<HeldNote>,
    /// The account can claim it. Any other is a live hold, or was sent and can be reclaimed.
    pub incoming: bool,
    /// With its expiry. Such a note is never due.
    pub live_hold: Option<(Party, u64)>,
    /// From when its sender may take it back, on the chain clock. `u64::MAX` if never.
    pub reclaim_ms: u64,
    /// Worth a transaction of its own. Any other only rides along in a payment.
    pub due: bool,
    /// The mailbox has not shown it. It is claimed by itself, so that the record has room for it.
    pub is_from_receipt: bool,
    /// An attempt of the chain consumes it.
    pub taken: bool,
    /// Proved spent at this height. By whom is known once the account is read up to there.
    pub spent_at: Option<u64>,
}

impl Entry {
    pub fn is_free(&self) -> bool {
        !self.taken && self.spent_at.is_none()
    }

    /// It can go with other notes, and nobody else can consume it up to this time on the chain clock.
    pub fn is_safe(&self, until_ms: u64) -> bool {
        self.is_free() && self.incoming && !self.is_from_receipt && self.reclaim_ms > until_ms
    }

    /// Change and what the account takes back are its own money.
    pub fn is_income_of(&self, account: &AccountId) -> bool {
        self.held.note.recipient == *account && self.held.note.change_of().is_none()
    }

    pub fn amount(&self) -> u64 {
        self.held.note.amount
    }
}

#[derive(Clone, Default)]
struct Indexed {
    by_position: BTreeMap<u64, Entry>,
    /// The free incoming notes, largest first, and what they add up to.
    by_amount: BTreeSet<(Reverse<u64>, u64)>,
    free_worth: u128,
    /// The free notes that are due: whether each is incoming, its `reclaim_ms` and its position.
    due: BTreeSet<(bool, u64, u64)>,
    /// Taken and spent ones count too.
    due_count: usize,
    spent: BTreeSet<u64>,
    /// The live holds, by expiry and then by position.
    holds: BTreeSet<(Party, u64, u64)>,
    /// Consumed before the wallet read that far in the mailbox.
    consumed_ahead: BTreeSet<u64>,
    /// Each `reclaim_ms` allows for the leaps up to this reading of the chain clock.
    as_of: ChainTime,
}

/// Absent while there are none, which keeps an idle wallet small.
#[derive(Clone, Default)]
pub(super) struct Notes(Option<Box<Indexed>>);

impl Notes {
    /// A note that is held already only becomes due.
    pub fn insert(&mut self, genesis: &Genesis, own: AccountId, held: Arc<HeldNote>, due: bool) {
        if self.get(held.position).is_some() {
            return self.update(held.position, |entry| entry.due |= due);
        }
        let reclaim = held
            .note
            .reclaim()
            .filter(|it| it.sender != held.note.recipient);
        let notes = self.0.get_or_insert_default();
        let moment = reclaim.map(|it| it.from.as_of(genesis, held.clock_ms.into(), notes.as_of));
        let party = if held.note.recipient == own {
            Party::Payee
        } else {
            Party::Sender
        };
        let live_hold = held.note.hold().map(|it| (party, it.expires_ms));
        let entry = Entry {
            incoming: party == Party::Payee && live_hold.is_none(),
            live_hold,
            reclaim_ms: moment.map_or(u64::MAX, u64::from),
            due,
            is_from_receipt: false,
            taken: false,
            spent_at: None,
            held,
        };
        notes.put(entry);
    }

    /// Moves every reclaim moment on with the leaps of the chain clock, as the kernel does.
    pub fn follow_clock(&mut self, now: ChainTime) {
        let Some(notes) = self.0.as_mut().filter(|it| it.as_of.leaps() < now.leaps()) else {
            return;
        };
        let before = std::mem::replace(&mut notes.as_of, now);
        let revocable = self.iter().filter(|it| it.reclaim_ms != u64::MAX);
        for position in Vec::from_iter(revocable.map(|it| it.held.position)) {
            self.update(position, |entry| {
                let since = before.max(entry.held.clock_ms.into());
                entry.reclaim_ms = ChainTime::from(entry.reclaim_ms)
                    .postponed(since, now)
                    .into();
            });
        }
    }

    pub fn get(&self, position: u64) -> Option<&Entry> {
        self.0.as_ref()?.by_position.get(&position)
    }

    pub fn remove(&mut self, position: u64) -> Option<Entry> {
        self.0.as_mut()?.take(position)
    }

    pub fn update(&mut self, position: u64, change: impl FnOnce(&mut Entry)) {
        if let Some(notes) = &mut self.0
            && let Some(mut entry) = notes.take(position)
        {
            change(&mut entry);
            notes.put(entry);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Entry> {
        self.0.iter().flat_map(|it| it.by_position.values())
    }

    /// Whether any note was wanted.
    pub fn make_due(&mut self, wanted: impl Fn(&Entry) -> bool) -> bool {
        let wanted = self.iter().filter(|entry| wanted(entry));
        let wanted: Vec<_> = wanted.map(|it| (it.held.position, it.due)).collect();
        for (position, _) in wanted.iter().filter(|(_, due)| !due) {
            self.update(*position, |entry| entry.due = true);
        }
        !wanted.is_empty()
    }

    pub fn make_one_due(&mut self, commitment: &Hash) -> bool {
        self.make_due(|entry| entry.held.commitment == *commitment)
    }

    pub fn are_all_live_holds(&self) -> bool {
        (self.0.as_ref()).is_none_or(|it| it.by_position.len() == it.holds.len())
    }

    pub fn has_due(&self) -> bool {
        self.0.as_ref().is_some_and(|it| it.due_count > 0)
    }

    /// The free notes of one direction that are due and whose `reclaim_ms` is in `from..=to`,
    /// soonest first and then by position.
    pub fn due(&self, incoming: bool, from: u64, to: u64) -> impl Iterator<Item = &Entry> {
        self.0.iter().flat_map(move |notes| {
            let due = notes
                .due
                .range((incoming, from, 0)..=(incoming, to, u64::MAX));
            due.map(|(_, _, position)| &notes.by_position[position])
        })
    }

    /// The free incoming notes.
    pub fn largest_first(&self) -> impl Iterator<Item = &Entry> {
        self.0.iter().flat_map(|notes| {
            let by_amount = notes.by_amount.iter();
            by_amount.map(|(_, position)| &notes.by_position[position])
        })
    }

    /// Those of them that hold at least `amount`, smallest first.
    pub fn at_least(&self, amount: u64) -> impl Iterator<Item = &Entry> {
        self.0.iter().flat_map(move |notes| {
            let by_amount = notes.by_amount.range(..=(Reverse(amount), u64::MAX));
            (by_amount.rev()).map(|(_, position)| &notes.by_position[position])
        })
    }

    /// What the account would gain by claiming all the free incoming notes.
    pub fn free_worth(&self) -> u64 {
        let worth = self.0.as_ref().map_or(0, |it| it.free_worth);
        worth.try_into().unwrap_or(u64::MAX)
    }

    pub fn expired_holds(&self, party: Party, measured_ms: u64) -> impl Iterator<Item = &Entry> {
        self.0.iter().flat_map(move |notes| {
            let expired = notes
                .holds
                .range((party, 0, 0)..=(party, measured_ms, u64::MAX));
            expired.map(|(_, _, position)| &notes.by_position[position])
        })
    }

    pub fn spent(&self) -> impl Iterator<Item = &Entry> {
        let notes = self.0.iter();
        notes.flat_map(|it| it.spent.iter().map(|position| &it.by_position[position]))
    }

    pub fn consumed_ahead(&self) -> impl Iterator<Item = u64> {
        self.0.iter().flat_map(|it| &it.consumed_ahead).copied()
    }

    pub fn is_consumed_ahead(&self, position: u64) -> bool {
        self.0
            .as_ref()
            .is_some_and(|it| it.consumed_ahead.contains(&position))
    }

    pub fn consume_ahead(&mut self, position: u64) {
        self.0
            .get_or_insert_default()
            .consumed_ahead
            .insert(position);
    }

    pub fn forget_consumed_before(&mut self, cursor: u64) {
        if let Some(notes) = &mut self.0 {
            notes.consumed_ahead = notes.consumed_ahead.split_off(&cursor);
        }
    }

    pub fn shrink(&mut self) {
        self.0
            .take_if(|it| it.by_position.is_empty() && it.consumed_ahead.is_empty());
    }
}

impl Indexed {
    fn put(&mut self, mut entry: Entry) {
        let position = entry.held.position;
        if let Some((party, expires_ms)) = entry.live_hold {
            entry.due = false;
            self.holds.insert((party, expires_ms, position));
        }
        if entry.is_free() && entry.incoming {
            self.by_amount.insert((Reverse(entry.amount()), position));
            self.free_worth += u128::from(entry.amount());
        }
        if entry.is_free() && entry.due {
            self.due
                .insert((entry.incoming, entry.reclaim_ms, position));
        }
        if entry.spent_at.is_some() {
            self.spent.insert(position);
        }
        self.due_count += usize::from(entry.due);
        self.by_position.insert(position, entry);
    }

    fn take(&mut self, position: u64) -> Option<Entry> {
        let entry = self.by_position.remove(&position)?;
        if self.by_amount.remove(&(Reverse(entry.amount()), position)) {
            self.free_worth -= u128::from(entry.amount());
        }
        self.due
            .remove(&(entry.incoming, entry.reclaim_ms, position));
        self.spent.remove(&position);
        if let Some((party, expires_ms)) = entry.live_hold {
            self.holds.remove(&(party, expires_ms, position));
        }
        self.due_count -= usize::from(entry.due);
        Some(entry)
    }
}
