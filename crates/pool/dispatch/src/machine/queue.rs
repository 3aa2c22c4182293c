use std::collections::BTreeMap;

use super::census::Census;
use super::{ByClass, Class, Time};

/// Orders a class's queue: by place in line, then by arrival.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank {
    pub place: Time,
    pub arrival: u64,
}

/// Admitted jobs that wait for their first slot.
pub(super) struct Queue<Id> {
    /// Each job with the last moment at which it may start.
    jobs: ByClass<BTreeMap<Rank, (Id, Time)>>,
    census: ByClass<Census>,
    payments_since_claim: u32,
    last_claim_was_bulk: bool,
}

impl<Id: Copy> Queue<Id> {
    pub fn new() -> Self {
        Self {
            jobs: ByClass::default(),
            census: ByClass::default(),
            payments_since_claim: 0,
            last_claim_was_bulk: false,
        }
    }

    pub fn census(&self, class: Class) -> &Census {
        &self.census[class]
    }

    pub fn push(&mut self, class: Class, rank: Rank, id: Id, start_by: Time) {
        self.jobs[class].insert(rank, (id, start_by));
        self.census[class].add(rank.place);
    }

    pub fn remove(&mut self, class: Class, rank: Rank) {
        if self.jobs[class].remove(&rank).is_some() {
            self.census[class].remove(rank.place);
        }
    }

    /// Payments, unless none waits or it is a waiting claim's turn.
    pub fn next_class(&self, claim_every: u32) -> Class {
        let claims_turn = self.payments_since_claim + 1 >= claim_every;
        let claims = self.next_claims();
        let claims = claims.filter(|_| claims_turn || self.jobs.payments.is_empty());
        claims.unwrap_or(Class::Payment)
    }

    /// The two kinds of claim take turns, so neither can shut the other out.
    fn next_claims(&self) -> Option<Class> {
        let order = if self.last_claim_was_bulk {
            [Class::Claim, Class::BulkClaim]
        } else {
            [Class::BulkClaim, Class::Claim]
        };
        order.into_iter().find(|&it| !self.jobs[it].is_empty())
    }

    pub fn pop(&mut self, claim_every: u32) -> Option<Id> {
        let class = self.next_class(claim_every);
        let (rank, (id, _)) = self.jobs[class].pop_first()?;
        self.census[class].remove(rank.place);
        if class == Class::Payment {
            self.payments_since_claim = claim_every.min(self.payments_since_claim + 1);
        } else {
            self.payments_since_claim = 0;
            self.last_claim_was_bulk = class == Class::BulkClaim;
        }
        Some(id)
    }

    pub fn last(&self, class: Class) -> Option<(Rank, Id)> {
        self.jobs[class]
            .last_key_value()
            .map(|(rank, (id, _))| (*rank, *id))
    }

    /// The jobs that had to start before `time`.
    pub fn due_before(&self, time: Time) -> Vec<Id> {
        let jobs = Class::ALL.iter().flat_map(|&it| self.jobs[it].values());
        jobs.filter(|(_, start_by)| *start_by < time)
            .map(|(id, _)| *id)
            .collect()
    }
}
