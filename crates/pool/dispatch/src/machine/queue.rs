use std::collections::BTreeMap;

use super::census::Census;
use super::{ByClass, Class, JobKey, Time};

/// Orders a class's queue: by place in line, then by arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub place: Time,
    pub arrival: u64,
    /// Its account has many jobs here. Such jobs get every other turn at most, while others wait.
    pub is_heavy: bool,
}

/// Admitted jobs that wait for their first slot.
///
/// Invariant: a void has a turn only while no payment or claim waits. So however many payments have
/// failed, the next ones get the same part of the pool.
#[derive(Default)]
pub(super) struct Queue {
    /// Each job with its size: the light ones, and the heavy ones.
    jobs: ByClass<[BTreeMap<Rank, (JobKey, usize)>; 2]>,
    last_was_heavy: ByClass<bool>,
    census: ByClass<Census>,
    bytes: ByClass<u64>,
    payments_since_claim: u32,
    last_claim_was_bulk: bool,
}

impl Queue {
    pub fn census(&self, class: Class) -> &Census {
        &self.census[class]
    }

    pub fn counts(&self) -> ByClass<u64> {
        ByClass::from_fn(|class| self.census[class].total())
    }

    pub fn bytes(&self) -> ByClass<u64> {
        self.bytes
    }

    pub fn push(&mut self, class: Class, rank: Rank, key: JobKey, bytes: usize) {
        self.jobs[class][usize::from(rank.is_heavy)].insert(rank, (key, bytes));
        self.census[class].add(rank.place);
        self.bytes[class] += bytes as u64;
    }

    pub fn remove(&mut self, class: Class, rank: Rank) {
        if let Some((_, bytes)) = self.jobs[class][usize::from(rank.is_heavy)].remove(&rank) {
            self.census[class].remove(rank.place);
            self.bytes[class] -= bytes as u64;
        }
    }

    /// Payments, unless none waits or it is a waiting claim's turn.
    pub fn next_class(&self, claim_every: u32) -> Class {
        let has_payments = self.census.payments.total() > 0;
        let claims_turn = self.payments_since_claim >= claim_every - 1;
        match self.next_claims() {
            Some(claims) if claims_turn || !has_payments => claims,
            _ if has_payments => Class::Payment,
            _ => Class::Void,
        }
    }

    /// The two kinds of claim take turns, so neither can shut the other out.
    fn next_claims(&self) -> Option<Class> {
        let order = if self.last_claim_was_bulk {
            [Class::Claim, Class::BulkClaim]
        } else {
            [Class::BulkClaim, Class::Claim]
        };
        order.into_iter().find(|&it| self.census[it].total() > 0)
    }

    /// The job of this class whose turn it is.
    pub fn next(&self, class: Class) -> Option<JobKey> {
        let [light, heavy] = self.jobs[class].each_ref().map(BTreeMap::first_key_value);
        let heavy = heavy.filter(|_| light.is_none() || !self.last_was_heavy[class]);
        let (_, (key, _)) = light
            .into_iter()
            .chain(heavy)
            .min_by_key(|(rank, _)| **rank)?;
        Some(*key)
    }

    /// A job of this class got a slot.
    pub fn count_turn(&mut self, class: Class, rank: Rank) {
        self.last_was_heavy[class] = rank.is_heavy;
        match class {
            Class::Payment => {
                self.payments_since_claim = self.payments_since_claim.saturating_add(1)
            }
            Class::Claim | Class::BulkClaim => {
                self.payments_since_claim = 0;
                self.last_claim_was_bulk = class == Class::BulkClaim;
            }
            Class::Void => {}
        }
    }

    /// The light jobs by place, and then the heavy ones.
    pub fn in_order(&self, class: Class) -> impl Iterator<Item = JobKey> {
        self.jobs[class]
            .iter()
            .flat_map(BTreeMap::values)
            .map(|(key, _)| *key)
    }

    /// The job with the latest place in any of these classes.
    pub fn last(&self, classes: &[Class]) -> Option<(Rank, JobKey)> {
        let lasts = classes
            .iter()
            .flat_map(|it| &self.jobs[*it])
            .filter_map(BTreeMap::last_key_value);
        let (rank, (key, _)) = lasts.max_by_key(|(rank, _)| **rank)?;
        Some((*rank, *key))
    }
}
