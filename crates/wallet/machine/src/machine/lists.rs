//! Lists of orders that are carried out whole or not at all.
//!
//! None of a list is built until the account holds the money for all of it, and its payments share a
//! transaction if they fit in one. The ledger commits each transaction by itself, so a longer list
//! can be left half paid. Its other keys are then never voided, and its caller can finish it.

use std::collections::{BTreeMap, BTreeSet};

use borsh::{BorshDeserialize, BorshSerialize};

use super::{
    Core, Wallet,
    orders::{Pending, Stage, Voiding},
    work::Work,
};
use crate::{Failure, Key};

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct List {
    /// No other unfinished list has it.
    pub id: u64,
    /// How many keys it has, with those that are paid or were given before it.
    pub size: u64,
}

/// The unfinished orders of one list.
#[derive(Clone, Default)]
pub(super) struct Members {
    pub places: BTreeSet<u64>,
    /// How many of them are in no attempt, and what those cost.
    pub waiting: usize,
    waiting_cost: u128,
    cost: u128,
}

#[derive(Clone, Default)]
pub(super) struct Lists(BTreeMap<List, Members>);

impl Lists {
    pub fn get(&self, list: List) -> Option<&Members> {
        self.0.get(&list)
    }

    pub fn add(&mut self, list: List, place: u64, stage: Stage, cost: u64) {
        let members = self.0.entry(list).or_default();
        members.places.insert(place);
        members.cost += u128::from(cost);
        if stage == Stage::Waiting {
            members.waiting += 1;
            members.waiting_cost += u128::from(cost);
        }
    }

    pub fn remove(&mut self, list: List, place: u64, stage: Stage, cost: u64) {
        let members = self.0.get_mut(&list).expect("it was added");
        members.places.remove(&place);
        members.cost -= u128::from(cost);
        if stage == Stage::Waiting {
            members.waiting -= 1;
            members.waiting_cost -= u128::from(cost);
        }
        if members.places.is_empty() {
            self.0.remove(&list);
        }
    }

    /// What the account must hold before the order is built.
    pub fn needs(&self, pending: &Pending) -> u64 {
        let cost = match pending.list.and_then(|it| self.get(it)) {
            Some(members) if pending.stage == Stage::Waiting => members.waiting_cost,
            Some(members) => members.cost,
            None => pending.order.action.cost().into(),
        };
        cost.try_into().unwrap_or(u64::MAX)
    }
}

impl Wallet {
    /// Makes a list of the `new` orders, which were just given. They are all withdrawn if one is
    /// stopped or the money is short. At their give-up time they all fail, unless a part of the list
    /// is paid or was given earlier: then too they are only withdrawn.
    ///
    /// So they are if one of the list's `unfinished` orders from earlier is stopped, or the wallet is
    /// loaded again before those have committed. Orders go first come first served, so no attempt that
    /// was built until then pays the new ones alone.
    pub fn tie(&mut self, list: List, unfinished: BTreeSet<Key>, new: BTreeSet<Key>) {
        let is_stopped = |it: &&Key| self.stopped_by(it).is_some();
        let stopped = unfinished.iter().find(is_stopped).cloned();
        let Some(work) = &mut self.work else { return };
        for key in &new {
            work.orders.update(key, |it| it.list = Some(list));
        }
        if !(unfinished.is_empty() || new.is_empty()) {
            work.orders.tie(unfinished, new);
            stopped.inspect(|it| work.withdraw_followers(&mut self.core, it));
        }
    }

    /// The keys of the unfinished orders that belong to lists.
    pub fn listed(&self) -> impl Iterator<Item = &Key> {
        let orders = self.work.iter().flat_map(|work| work.orders.all());
        orders.filter_map(|it| it.list.and(Some(&it.order.key)))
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

    /// An order of the list has committed, which may have happened just before the list gave up.
    /// That transaction has beaten the one that was to void the keys.
    pub fn keep_keys_of(&mut self, core: &mut Core, list: List) {
        if self.orders.doomed().next().is_none() {
            return;
        }
        for key in self.orders.members(list) {
            let gave_up = self.orders.update(&key, |it| {
                let gave_up = it.stage == Stage::Doomed(Failure::GaveUp) && !it.was_stopped();
                if gave_up {
                    (it.stage, it.voiding) = (Stage::Doomed(Failure::Withdrawn), Voiding::Needless);
                }
                gave_up
            });
            if gave_up == Some(true) {
                self.withdraw_alone(core, &key);
            }
        }
    }

    pub fn withdraw_followers(&mut self, core: &mut Core, leader: &Key) {
        for key in self.orders.untie(leader) {
            self.withdraw(core, &key);
        }
    }
}
