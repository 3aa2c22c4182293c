//! The orders that have no answer yet, first come first served.

use std::collections::{BTreeMap, BTreeSet};

use super::CallId;
use crate::{Failure, Key, Order, Time};

#[derive(Clone)]
pub(super) struct Pending {
    pub order: Order,
    /// The first call that was made after the order came, or after it was doomed.
    pub since: CallId,
    /// The last block that may hold an attempt with this order in it. 0 if none is at large.
    pub open_until: u64,
}

/// Each key is in exactly one of `live` and `doomed`, under its place in line.
#[derive(Clone, Default)]
pub(super) struct Orders {
    live: BTreeMap<u64, Pending>,
    /// In no new attempt. Each fails once the ledger proves that no earlier attempt holds it.
    doomed: BTreeMap<u64, (Pending, Failure)>,
    places: BTreeMap<Key, u64>,
    /// Of the live orders.
    give_up_times: BTreeSet<(Time, u64)>,
    next_place: u64,
}

impl Orders {
    pub fn len(&self) -> usize {
        self.places.len()
    }

    pub fn get(&self, key: &Key) -> Option<&Order> {
        let place = self.places.get(key)?;
        let doomed = || self.doomed.get(place).map(|(pending, _)| pending);
        self.live.get(place).or_else(doomed).map(|it| &it.order)
    }

    pub fn live(&self) -> impl Iterator<Item = &Pending> {
        self.live.values()
    }

    pub fn first(&self) -> Option<&Pending> {
        self.live().next()
    }

    pub fn is_live(&self, key: &Key) -> bool {
        let place = self.places.get(key);
        place.is_some_and(|place| self.live.contains_key(place))
    }

    pub fn any(&self, test: impl Fn(&Order) -> bool) -> bool {
        let doomed = self.doomed.values().map(|(pending, _)| pending);
        self.live().chain(doomed).any(|it| test(&it.order))
    }

    /// All of them, in their order of arrival.
    pub fn all(&self) -> Vec<Order> {
        let mut keys: Vec<_> = self.places.iter().collect();
        keys.sort_unstable_by_key(|(_, place)| **place);
        let orders = keys.into_iter().filter_map(|(key, _)| self.get(key));
        orders.cloned().collect()
    }

    pub fn push(&mut self, pending: Pending) {
        let place = self.next_place;
        self.next_place += 1;
        self.places.insert(pending.order.key.clone(), place);
        self.give_up_times.insert((pending.order.give_up_at, place));
        self.live.insert(place, pending);
    }

    pub fn remove(&mut self, key: &Key) -> Option<Order> {
        let place = self.places.remove(key)?;
        let pending = self.take_live(place);
        let pending = pending.or_else(|| Some(self.doomed.remove(&place)?.0));
        pending.map(|pending| pending.order)
    }

    /// The first `count` live orders are going out in an attempt that expires at `expiry`.
    pub fn mark_sent(&mut self, count: usize, expiry: u64) {
        for pending in self.live.values_mut().take(count) {
            pending.open_until = pending.open_until.max(expiry);
        }
    }

    /// The account has a new nonce, so every attempt so far is dead.
    pub fn forget_attempts(&mut self) {
        let doomed = self.doomed.values_mut().map(|(pending, _)| pending);
        // Attempts take orders from the front.
        let live = self.live.values_mut().take_while(|it| it.open_until > 0);
        live.chain(doomed).for_each(|it| it.open_until = 0);
    }

    pub fn doom(&mut self, key: &Key, failure: Failure, since: CallId) {
        if let Some(&place) = self.places.get(key)
            && let Some(pending) = self.take_live(place)
        {
            let pending = Pending { since, ..pending };
            self.doomed.insert(place, (pending, failure));
        }
    }

    pub fn next_give_up(&self) -> Option<(Time, &Key)> {
        let (time, place) = self.give_up_times.first()?;
        Some((*time, &self.live[place].order.key))
    }

    /// Removes the doomed orders that are proved dead by `call`, which showed at `height` that
    /// the wallet has read every transaction of the account.
    pub fn take_failed(&mut self, call: CallId, height: u64) -> Vec<(Order, Failure)> {
        let dead = |_: &u64, (pending, _): &mut (Pending, Failure)| {
            pending.since <= call && pending.open_until <= height
        };
        let failed = self.doomed.extract_if(.., dead).map(|(_, (pending, why))| {
            self.places.remove(&pending.order.key);
            (pending.order, why)
        });
        failed.collect()
    }

    /// The lowest height at which another doomed order could be proved dead.
    pub fn next_verdict_height(&self) -> Option<u64> {
        self.doomed.values().map(|(it, _)| it.open_until).min()
    }

    fn take_live(&mut self, place: u64) -> Option<Pending> {
        let pending = self.live.remove(&place)?;
        self.give_up_times
            .remove(&(pending.order.give_up_at, place));
        Some(pending)
    }
}
