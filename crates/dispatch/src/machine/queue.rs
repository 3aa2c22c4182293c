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
}

impl<Id: Copy> Queue<Id> {
    pub fn new() -> Self {
        Self {
            jobs: ByClass::default(),
            census: ByClass::default(),
            payments_since_claim: 0,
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
        if self.jobs.claims.is_empty() {
            Class::Payment
        } else if claims_turn || self.jobs.payments.is_empty() {
            Class::Claim
        } else {
            Class::Payment
        }
    }

    pub fn pop(&mut self, claim_every: u32) -> Option<Id> {
        let class = self.next_class(claim_every);
        let (rank, (id, _)) = self.jobs[class].pop_first()?;
        self.census[class].remove(rank.place);
        self.payments_since_claim = match class {
            Class::Payment => claim_every.min(self.payments_since_claim + 1),
            Class::Claim => 0,
        };
        Some(id)
    }

    pub fn last(&self, class: Class) -> Option<(Rank, Id)> {
        self.jobs[class]
            .last_key_value()
            .map(|(rank, (id, _))| (*rank, *id))
    }

    /// The jobs that had to start before `time`.
    pub fn due_before(&self, time: Time) -> Vec<Id> {
        let jobs = self.jobs.payments.values().chain(self.jobs.claims.values());
        jobs.filter(|(_, start_by)| *start_by < time)
            .map(|(id, _)| *id)
            .collect()
    }
}
