//! Lists of payments that are made whole or not at all, since they share one transaction.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};
use tally_protocol::MAX_NOTES;

use super::{Core, Limit, OpenOrder, Wallet, orders::Pending, work::Work};
use crate::{Failure, Key};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct List {
    /// No other unfinished list has it.
    pub id: u64,
    /// How many keys it has, with those that were paid before it.
    pub size: u64,
}

/// The unfinished orders of one list.
#[derive(Clone, Default)]
pub(super) struct Members {
    pub places: BTreeSet<u64>,
    cost: u128,
}

#[derive(Clone, Default)]
pub(super) struct Lists(BTreeMap<List, Members>);

impl Lists {
    pub fn get(&self, list: List) -> Option<&Members> {
        self.0.get(&list)
    }

    pub fn add(&mut self, list: List, place: u64, cost: u64) {
        let members = self.0.entry(list).or_default();
        members.places.insert(place);
        members.cost += u128::from(cost);
    }

    pub fn remove(&mut self, list: List, place: u64, cost: u64) {
        let members = self.0.get_mut(&list).expect("it was added");
        members.places.remove(&place);
        members.cost -= u128::from(cost);
        if members.places.is_empty() {
            self.0.remove(&list);
        }
    }

    /// What the account must hold before the order is built.
    pub fn needs(&self, pending: &Pending) -> u64 {
        match pending.list.and_then(|it| self.get(it)) {
            Some(members) => members.cost.try_into().unwrap_or(u64::MAX),
            None => pending.order.action.cost(),
        }
    }
}

/// The saved lists that cannot go on: one of their orders was stopped, or no transaction holds them.
pub(super) fn broken(saved: &[OpenOrder]) -> BTreeSet<List> {
    let (mut sizes, mut broken) = (BTreeMap::<List, usize>::new(), BTreeSet::new());
    for (list, limit) in saved.iter().filter_map(|it| Some((it.list?, it.limit))) {
        let size = sizes.entry(list).or_default();
        *size += 1;
        if *size > MAX_NOTES || limit.ends_in_a_void() || limit == Limit::Withdrawn {
            broken.insert(list);
        }
    }
    broken
}

impl Wallet {
    /// Makes a list of new payments, which were just given in a row and with one give-up time. They
    /// are all withdrawn if one is stopped or the money is short. At their give-up time they all
    /// fail, unless a key of the list was paid apart from it: then too they are only withdrawn.
    pub fn make_list(&mut self, list: List, keys: &[Key]) {
        assert!(keys.len() <= MAX_NOTES, "a list is one transaction");
        let Some(work) = &mut self.work else { return };
        for key in keys {
            work.orders.update(key, |it| {
                assert!(it.sent_in == 0, "an earlier attempt could pay it alone");
                it.list = Some(list);
            });
        }
    }

    pub fn list_of(&self, key: &Key) -> Option<List> {
        self.work.as_ref()?.orders.get(key)?.list
    }
}

impl Work {
    /// Stops every order of the list, because `key` cannot go on.
    pub fn stop_list(&mut self, core: &mut Core, list: List, key: &Key, failure: Failure) {
        let members = self.orders.members(list);
        let is_whole = members.len() as u64 == list.size;
        for member in members {
            match failure {
                Failure::GaveUp if is_whole => self.doom_alone(core, &member, failure),
                Failure::GaveUp | Failure::Overdraft => self.withdraw_alone(core, &member),
                _ if member == *key => self.doom_alone(core, &member, failure),
                _ => self.withdraw_alone(core, &member),
            }
        }
    }
}
