//! The orders that have no answer yet, first come first served.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
};

use tally_protocol::MAX_NOTES;

use super::{
    CallId, Exposure, Limit, List, OpenOrder, Precondition, chain::Serial, expiry::VoidTime,
    lists::Lists,
};
use crate::{Action, Failure, Key, Order, PaymentRequest, Subject, Time};

/// The places before this one are for the voids that go first.
const AFTER_THE_FRONT: u64 = 1 << 63;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Stage {
    Waiting,
    /// In this attempt of the chain.
    Riding(Serial),
    /// Loaded with [`Limit::Unmeasured`], and not given again.
    Dormant,
    /// In no new attempt. It fails once the ledger proves that no earlier attempt holds it.
    Doomed(Failure),
}

/// What must still happen in the ledger before a doomed order can be called failed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Voiding {
    /// Another device may hold the same key, so a transaction must void it.
    Owed,
    /// An attempt of the chain voids it.
    UnderWay,
    /// Owed, but the account has nothing to open with.
    Impossible,
    Needless,
}

impl Voiding {
    pub fn is_due(self) -> bool {
        matches!(self, Self::Owed | Self::UnderWay)
    }
}

#[derive(Clone)]
pub(super) struct Pending {
    pub order: Order,
    pub limit: Limit,
    pub list: Option<List>,
    pub precondition: Precondition,
    /// No attempt gets a later deadline. It comes from an earlier run, whose clock is gone.
    pub latest_ms: u64,
    pub stage: Stage,
    pub voiding: Voiding,
    pub void_time: VoidTime,
    /// It was cancelled, and only a [`SentCancel`](super::SentCancel) will do. Any other void may be
    /// older than a new try on another device.
    pub awaits_own_void: bool,
    /// It is no order, and is here only to void a key whose answer the store has.
    pub is_bare: bool,
    /// The first call that was made after the order came, or after it was doomed.
    pub since: CallId,
    pub exposure: Exposure,
    /// Each attempt with it can commit only after one of this wallet's with this nonce, whose deadline is
    /// no later than this. It is zero if they have no such nonce in common.
    pub ancestor: Exposure,
    /// The last attempt that took it from the device.
    pub sent_in: Serial,
    pub brevity: Brevity,
}

/// Whether it is a hold whose length has cut an attempt short.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Brevity {
    Harmless,
    /// It set the deadline of its last attempt.
    Tried,
    /// That came to nothing. It has gone to the back, and joins no transaction of the orders before it.
    SentBack,
}

type Listing = (Stage, Option<VoidTime>, Time, Option<(List, u64)>);

impl Pending {
    /// It has been sent, and is no row of a payout or a list, whose callers wait for the receipt.
    pub fn may_be_accepted(&self) -> bool {
        self.exposure.nonce > 0 && self.voiding != Voiding::Needless && self.list.is_none()
    }

    pub fn new(order: Order, since: CallId, voiding: Voiding) -> Self {
        Self {
            order,
            limit: Limit::Unmeasured,
            list: None,
            precondition: Precondition::default(),
            latest_ms: u64::MAX,
            stage: Stage::Waiting,
            voiding,
            void_time: VoidTime::AtOnce,
            awaits_own_void: false,
            is_bare: false,
            since,
            exposure: Exposure::default(),
            ancestor: Exposure::default(),
            sent_in: 0,
            brevity: Brevity::Harmless,
        }
    }

    pub fn bare(key: Key, since: CallId) -> Self {
        let nothing = Order {
            key,
            action: Action::Redeem(0),
            give_up_at: Time::ZERO,
        };
        Self {
            limit: Limit::Cancelled,
            is_bare: true,
            ..Self::new(nothing, since, Voiding::Owed)
        }
    }

    /// It leaves the device in `attempt`, whose chain begins with `first`.
    pub fn expose(&mut self, attempt: Exposure, first: Exposure) {
        if self.exposure.nonce == 0 || self.ancestor.nonce == first.nonce {
            self.ancestor.widen(first);
        } else {
            self.ancestor = Exposure::default();
        }
        self.exposure.widen(attempt);
    }

    /// If the account still has `nonce` at this time on the chain clock, no attempt with it can commit.
    pub fn attempts_end_ms(&self, nonce: u64) -> u64 {
        match nonce < self.ancestor.nonce {
            true => self.exposure.deadline_ms.min(self.ancestor.deadline_ms),
            false => self.exposure.deadline_ms,
        }
    }

    /// Whether this doomed order's next answer comes from a read of the account, and not from a void.
    pub fn awaits_a_read(&self) -> bool {
        !self.voiding.is_due() || self.void_time == VoidTime::AfterExpiry
    }

    /// Whether a cancel, a void or a withdrawal has decided if its key is to be voided.
    pub fn was_stopped(&self) -> bool {
        self.limit.ends_in_a_void() || self.limit == Limit::Withdrawn
    }

    /// Whether the user has stopped it. A key that failed by itself is voided unasked, and the withdrawal of a
    /// request stops no payment of this account.
    pub fn is_called_off(&self) -> bool {
        let is_stopped = matches!(self.limit, Limit::Cancelled | Limit::Withdrawn)
            || self.stage == Stage::Doomed(Failure::Cancelled);
        is_stopped && !PaymentRequest::is_withdrawal_key(&self.order.key)
    }

    fn to_open(&self) -> OpenOrder {
        OpenOrder {
            order: self.order.clone(),
            limit: self.limit,
            list: self.list,
        }
    }

    fn subjects(&self) -> Vec<Subject> {
        match self.is_bare {
            true => Vec::new(),
            false => self.precondition.subjects(&self.order),
        }
    }

    /// What decides the sets that it is in.
    fn listing(&self) -> Listing {
        let share = self.list.map(|list| (list, self.order.action.cost()));
        let owed = (self.voiding == Voiding::Owed).then_some(self.void_time);
        (self.stage, owed, self.order.give_up_at, share)
    }
}

impl Exposure {
    pub(super) fn widen(&mut self, other: Self) {
        self.nonce = self.nonce.max(other.nonce);
        self.deadline_ms = self.deadline_ms.max(other.deadline_ms);
    }
}

/// Orders stand under their place in line. The sets only find them.
#[derive(Clone, Default)]
pub(super) struct Orders {
    all: BTreeMap<u64, Pending>,
    places: BTreeMap<Key, u64>,
    waiting: BTreeSet<u64>,
    doomed: BTreeSet<u64>,
    /// The doomed ones whose keys no attempt voids yet.
    to_void: BTreeSet<(VoidTime, u64)>,
    /// Of those that are not doomed.
    give_up_times: BTreeSet<(Time, u64)>,
    arrivals: u64,
    subjects: BTreeSet<(Subject, u64)>,
    pub lists: Lists,
    /// Those that the store lacks, or has another limit for.
    pub unsaved: Vec<Key>,
    /// Those that are to get a deadline from the next header.
    pub unmeasured: Vec<Key>,
}

impl Orders {
    pub fn len(&self) -> usize {
        self.all.len()
    }

    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn get(&self, key: &Key) -> Option<&Pending> {
        self.all.get(self.places.get(key)?)
    }

    /// In their order of arrival, without the bare ones.
    pub fn all(&self) -> impl Iterator<Item = &Pending> {
        self.all.values().filter(|it| !it.is_bare)
    }

    pub fn any(&self, test: impl Fn(&Order) -> bool) -> bool {
        self.all().any(|it| test(&it.order))
    }

    /// Those of `keys` that are still here, each once and in their order of arrival.
    pub fn in_order(&self, keys: Vec<Key>) -> Vec<OpenOrder> {
        let places: BTreeSet<_> = keys.iter().filter_map(|key| self.places.get(key)).collect();
        places
            .into_iter()
            .map(|it| &self.all[it])
            .filter(|it| !it.is_bare)
            .map(Pending::to_open)
            .collect()
    }

    /// All of them, as the store is to have them.
    pub fn open(&self) -> impl Iterator<Item = OpenOrder> {
        self.all().map(Pending::to_open)
    }

    /// In their order of arrival.
    pub fn members(&self, list: List) -> Vec<Key> {
        let places = self.lists.get(list).into_iter().flat_map(|it| &it.places);
        places.map(|it| self.all[it].order.key.clone()).collect()
    }

    pub fn have_subjects(&self) -> bool {
        !self.subjects.is_empty()
    }

    pub fn about(&self, subject: &Subject) -> impl Iterator<Item = &Order> + use<'_> {
        let places = (subject.clone(), 0)..=(subject.clone(), u64::MAX);
        self.subjects
            .range(places)
            .map(|(_, place)| &self.all[place].order)
    }

    /// A dormant order has been given again.
    pub fn wake(&mut self, key: Key, give_up_at: Time) {
        self.update(&key, |it| {
            it.order.give_up_at = it.order.give_up_at.min(give_up_at);
            it.stage = Stage::Waiting;
        });
        self.unsaved.push(key.clone());
        self.unmeasured.push(key);
    }

    pub fn waiting(&self) -> impl Iterator<Item = &Pending> {
        self.waiting.iter().map(|place| &self.all[place])
    }

    /// As many as fill a transaction with captures and another with payments, if they come in turn.
    /// It cuts no list short.
    pub fn near_the_front(&self) -> impl Iterator<Item = &Pending> {
        let (mut count, mut last_list) = (0, None);
        self.waiting().take_while(move |it| {
            count += 1;
            let goes_on_with_list =
                mem::replace(&mut last_list, it.list) == it.list && it.list.is_some();
            count <= 2 * MAX_NOTES || goes_on_with_list
        })
    }

    pub fn doomed(&self) -> impl Iterator<Item = &Pending> {
        self.doomed.iter().map(|place| &self.all[place])
    }

    pub fn to_void(&self) -> impl Iterator<Item = &Pending> {
        self.to_void.iter().map(|(_, place)| &self.all[place])
    }

    pub fn to_void_at(&self, time: VoidTime) -> impl Iterator<Item = &Pending> {
        let places = self.to_void.range((time, 0)..=(time, u64::MAX));
        places.map(|(_, place)| &self.all[place])
    }

    pub fn next_give_up(&self) -> Option<&Order> {
        let (_, place) = self.give_up_times.first()?;
        Some(&self.all[place].order)
    }

    pub fn push(&mut self, pending: Pending) {
        self.push_from(AFTER_THE_FRONT, pending);
    }

    /// Ahead of all that [`push`](Self::push) has taken or will take.
    pub fn push_to_front(&mut self, pending: Pending) {
        self.push_from(0, pending);
    }

    fn push_from(&mut self, first_place: u64, pending: Pending) {
        let place = first_place + self.arrivals;
        self.arrivals += 1;
        self.places.insert(pending.order.key.clone(), place);
        self.list(place, pending.listing());
        self.subjects
            .extend(pending.subjects().into_iter().map(|it| (it, place)));
        self.all.insert(place, pending);
    }

    pub fn update<T>(&mut self, key: &Key, change: impl FnOnce(&mut Pending) -> T) -> Option<T> {
        let place = *self.places.get(key)?;
        let pending = self.all.get_mut(&place)?;
        let before = pending.listing();
        let (precondition, was_bare) = (pending.precondition, pending.is_bare);
        let result = change(pending);
        if (precondition, was_bare) != (pending.precondition, pending.is_bare) {
            for subject in precondition.subjects(&pending.order) {
                self.subjects.remove(&(subject, place));
            }
            self.subjects
                .extend(pending.subjects().into_iter().map(|it| (it, place)));
        }
        let after = pending.listing();
        if after != before {
            self.unlist(place, before);
            self.list(place, after);
        }
        Some(result)
    }

    /// Has the store learn that no later run may go on with it. A cancel outranks a void, and that a withdrawal.
    pub fn stop(&mut self, key: &Key, limit: Limit) {
        let is_new = self.update(key, |it| {
            let outranks = limit == Limit::Cancelled || !it.limit.ends_in_a_void();
            outranks && mem::replace(&mut it.limit, limit) != limit
        });
        if is_new == Some(true) {
            self.unsaved.push(key.clone());
        }
    }

    pub fn remove(&mut self, key: &Key) -> Option<Pending> {
        let place = self.places.remove(key)?;
        let pending = self.all.remove(&place)?;
        self.unlist(place, pending.listing());
        for subject in pending.subjects() {
            self.subjects.remove(&(subject, place));
        }
        Some(pending)
    }

    /// Has each doomed order that `test` picks wait for a void of its key.
    pub fn owe_voids(&mut self, test: impl Fn(&Pending) -> bool) {
        let picked = self.doomed().filter(|it| test(it));
        for key in picked.map(|it| it.order.key.clone()).collect::<Vec<_>>() {
            self.update(&key, |it| it.voiding = Voiding::Owed);
        }
    }

    /// Counts each order as last sent in `serial`, and gives the exposure of them all.
    pub fn expose_again(&mut self, serial: Serial) -> Exposure {
        let mut total = Exposure::default();
        for pending in self.all.values_mut() {
            pending.sent_in = serial;
            total.widen(pending.exposure);
        }
        total
    }

    fn list(&mut self, place: u64, (stage, owed, give_up_at, share): Listing) {
        if let Some((list, cost)) = share {
            self.lists.add(list, place, cost);
        }
        if matches!(stage, Stage::Doomed(_)) {
            self.doomed.insert(place);
            self.to_void.extend(owed.map(|time| (time, place)));
            return;
        }
        self.give_up_times.insert((give_up_at, place));
        if stage == Stage::Waiting {
            self.waiting.insert(place);
        }
    }

    fn unlist(&mut self, place: u64, (_, owed, give_up_at, share): Listing) {
        if let Some((list, cost)) = share {
            self.lists.remove(list, place, cost);
        }
        self.give_up_times.remove(&(give_up_at, place));
        self.waiting.remove(&place);
        self.doomed.remove(&place);
        if let Some(time) = owed {
            self.to_void.remove(&(time, place));
        }
    }
}
