//! Follows the ledger's list of replicas: who is probed, who counts, and who the log should have.

use std::time::Duration;

use tally_consensus::ReplicaSet;
use tally_ledger::View;
use tally_protocol::MIN_REPLICAS;

use super::{Output, Replica};

/// As of `view`. A newer charter that has come by another way does not count until its block does.
pub fn members_at(view: &View) -> ReplicaSet {
    match view.charter() {
        Some(charter) => charter.replicas.iter().map(|it| it.index).collect(),
        None => ReplicaSet::first(view.genesis().parameters().replicas.len() as u32),
    }
}

impl Replica {
    pub fn members(&self) -> ReplicaSet {
        self.members
    }

    pub(super) fn follow_members(&mut self, now: Duration, view: &View) {
        self.members = members_at(view);
        self.count_members(now);
    }

    /// A newcomer counts once it votes. Until it has caught up it can stand in for nobody.
    pub(super) fn count_members(&mut self, now: Duration) {
        let voting = match self.health.permit.hold {
            // A restored ledger may list replicas that are long gone.
            Some(_) => self.log.voters,
            None => self.members & self.log.voters,
        };
        let counted = if voting.len() < MIN_REPLICAS {
            self.members
        } else {
            voting
        };
        let sets = [counted, counted | self.members & self.log.possible_voters];
        if [self.counted, self.soon_counted] != sets {
            [self.counted, self.soon_counted] = sets;
            self.health.handle_members(now, self.index, sets);
        }
    }

    /// A ledger that is being replayed passes through lists that are long out of date, and so
    /// may be that of one which is held after a loss.
    pub(super) fn ask_for_members(&mut self) {
        let is_current = self.is_caught_up && self.health.permit.hold.is_none();
        if is_current && self.wanted.replace(self.members) != Some(self.members) {
            self.outputs.push_back(Output::Want(self.members));
        }
    }
}
