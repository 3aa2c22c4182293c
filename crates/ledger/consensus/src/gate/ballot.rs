//! The recheck in an election among more than three.
//!
//! A voter can grant a vote, roll back, rejoin through three replicas that never saw the term,
//! and vote in it again. So a candidate holds its grants until it has a majority, asks those
//! voters for their nonces again, and counts the grants only if the same processes answer.

use std::collections::BTreeMap;

use crate::ReplicaIndex;

/// Voters, each with the nonce of the process that granted.
pub type Grants = BTreeMap<ReplicaIndex, u64>;

#[derive(Debug, Default)]
pub struct Ballot {
    term: u64,
    grants: Grants,
    released: Option<Vec<ReplicaIndex>>,
}

impl Ballot {
    /// Returns the voters to ask again, once there are as many as the candidate has `needed`.
    pub fn handle_grant(
        &mut self,
        needed: usize,
        term: u64,
        voter: ReplicaIndex,
        nonce: u64,
    ) -> Option<Grants> {
        if term > self.term {
            *self = Self {
                term,
                ..Self::default()
            };
        }
        if term < self.term || self.released.is_some() {
            return None;
        }
        self.grants.insert(voter, nonce);
        (self.grants.len() >= needed).then(|| self.grants.clone())
    }

    /// `answers` are the nonces that the `asked` voters gave when asked again.
    pub fn handle_recheck(&mut self, needed: usize, term: u64, asked: &Grants, answers: &Grants) {
        let unchanged = asked
            .keys()
            .filter(|voter| answers.get(voter) == asked.get(voter));
        let unchanged: Vec<_> = unchanged.copied().collect();
        if term == self.term && unchanged.len() >= needed {
            self.released.get_or_insert(unchanged);
        }
    }

    /// Whether Raft may see this grant, or `None` while that is undecided.
    pub fn poll_release(&self, term: u64, voter: ReplicaIndex) -> Option<bool> {
        match term == self.term {
            true => self
                .released
                .as_ref()
                .map(|released| released.contains(&voter)),
            false => Some(false),
        }
    }
}
