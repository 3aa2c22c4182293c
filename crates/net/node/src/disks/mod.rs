//! What follows from the replicas' disks: who may join the others, and when only the operator can
//! end the wait. Replicas and `tally backup resume` go by the same rules, which do no I/O.

mod plan;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use tally_api::pb::Disk;
use tally_protocol::{Charter, MAX_REPLICAS};

pub use self::plan::{Holdings, Misfit, disks_to_replace, disputed_heights};
use crate::Peer;

/// Each replica's disk by its index, or `None` if it does not answer.
#[derive(Clone, Debug, Default)]
pub struct Disks(pub BTreeMap<u32, Option<Disk>>);

/// How a replica comes to take part in consensus.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Joining {
    /// The network has never run.
    Beginning,
    /// Every member has heard of the loss that it has, and goes on to the chain after that.
    AfterLoss,
    /// A majority kept their disks, on this chain. A lost one counts as lost until it has caught up,
    /// or disks could be replaced one after another.
    AsMinority { chain: u64 },
}

/// Whether a replica may begin the network's chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Leave {
    None,
    /// It has found its [`FirstStart`](crate::FirstStart), and must see that every disk is new.
    Found,
    /// The operator has just seen that they are.
    Given,
}

/// The replicas that a field of bits names.
pub fn named_by(bits: u32) -> impl Iterator<Item = u32> {
    (0..MAX_REPLICAS as u32).filter(move |index| bits >> index & 1 == 1)
}

/// Whether that replica's removal was finished.
pub fn is_removed(charter: &Charter, replica: u32) -> bool {
    let mut known = charter.replicas.iter().chain(&charter.leaving);
    known.all(|it| it.index != replica)
        && charter.has_retired(&Peer::replica(replica).to_string(), 0)
}

/// An earlier release names no chain, and its header may lag behind the one that it is on.
fn least_chain(disk: &Disk) -> u64 {
    disk.chain.unwrap_or(disk.restored_ms)
}

impl Disks {
    pub fn answers(&self) -> impl Iterator<Item = (u32, &Disk)> + Clone {
        (self.0.iter()).filter_map(|(index, disk)| Some((*index, disk.as_ref()?)))
    }

    pub fn silent(&self) -> impl Iterator<Item = u32> {
        (self.0.iter().filter(|(_, disk)| disk.is_none())).map(|(index, _)| *index)
    }

    /// Whether any disk, or a witness beside it, shows that the network has run.
    pub fn have_run(&self) -> bool {
        self.answers().any(|(_, disk)| {
            disk.has_history
                || disk.loss_ms > 0
                || (disk.high_water_chain, disk.high_water_height) > (0, 0)
        })
    }

    /// How replica `me` may join, which has had to wait.
    pub fn way_to_join(&self, me: u32, leave: Leave) -> Option<Joining> {
        let own = self.get(me)?;
        let all_answer = self.silent().next().is_none();
        if own.is_leaving {
            let has_heard = |(_, disk): (_, &Disk)| disk.loss_ms == own.loss_ms;
            let has_joined = |(_, disk): (_, &Disk)| disk.chain == Some(own.loss_ms);
            let all_have_heard =
                all_answer && self.answers().all(has_heard) || self.answers().any(has_joined);
            return (all_have_heard && !own.is_undecided).then_some(Joining::AfterLoss);
        }
        let may_begin = leave == Leave::Given || leave == Leave::Found && all_answer;
        if may_begin && !self.have_run() {
            return Some(Joining::Beginning);
        }
        let mut counted = self.voters();
        counted.0.insert(me, Some(*own));
        let chain = counted.newest_chain();
        let fits = !own.has_history || least_chain(own) == chain;
        let others_held = (self.answers()).any(|(index, disk)| index != me && disk.is_held);
        (fits && !others_held && !self.doubt(me) && counted.is_majority(counted.kept_on(chain)))
            .then_some(Joining::AsMinority { chain })
    }

    /// Whether replicas on the chain of `me` were rolled back, and have gone on under a newer term.
    /// A kept disk must then wait too: it may hold what they lost, which consensus would overwrite.
    pub fn doubt(&self, me: u32) -> bool {
        let chain = self.get(me).map(least_chain);
        (self.answers()).any(|(_, disk)| disk.is_doubted && disk.chain == chain)
    }

    /// Whether the replicas cannot go on by themselves, whatever the silent ones' disks are like.
    pub fn need_resume(&self) -> bool {
        let voters = self.voters();
        let kept = voters.kept_on(voters.newest_chain()) + voters.silent().count();
        self.answers().any(|(_, disk)| disk.is_held)
            || !voters.is_majority(kept)
            || self.await_the_removed()
    }

    /// Whether every log is from before a removal that was finished. A majority had stored it, so
    /// they were rolled back, and their gates wait for replicas that are shut out.
    pub fn await_the_removed(&self) -> bool {
        self.silent().next().is_none()
            && self.kept().next().is_some()
            && self.kept().all(|disk| disk.names_the_removed)
    }

    /// The replicas that are on another chain than `me`, each with that chain.
    pub fn strangers_to(&self, me: u32) -> Vec<(u32, u64)> {
        // The resume that ends this may yet go on from a disk of the chain before.
        let is_resuming = |disk: &Disk| {
            let is_unrecorded = disk.chain == Some(disk.loss_ms) && disk.restored_ms < disk.loss_ms;
            disk.is_leaving || disk.is_held && is_unrecorded
        };
        // An empty disk is on no chain until it has opened a log.
        let is_settled =
            |disk: &&Disk| (disk.has_history || disk.voters != 0) && !is_resuming(disk);
        let Some(own) = self.get(me).filter(is_settled).map(least_chain) else {
            return Vec::new();
        };
        let is_stranger = |disk: &Disk| disk.chain.map_or(disk.restored_ms > own, |it| it != own);
        self.answers()
            .filter(|(_, disk)| is_settled(disk) && is_stranger(disk))
            .map(|(index, disk)| (index, least_chain(disk)))
            .collect()
    }

    /// Whether some have gone on to a new chain, and others are about to.
    pub fn are_changing_chain(&self) -> bool {
        let is_begun = |chain| self.answers().any(|(_, disk)| disk.chain == Some(chain));
        (self.answers()).any(|(_, disk)| disk.is_leaving && is_begun(disk.loss_ms))
    }

    /// Whether every replica has closed its log at the announcement of that loss.
    pub fn stand_still(&self, loss_ms: u64) -> bool {
        let is_closed = |disk: &Disk| disk.loss_ms == loss_ms && disk.voters == 0;
        self.0.values().all(|it| it.as_ref().is_some_and(is_closed))
    }

    /// The earliest time for a loss that is later than every one that a disk knows of.
    pub fn next_loss_ms(&self) -> u64 {
        // A replica that finds blocks of a chain missing takes that for a loss 1 ms after its start.
        let known = |(_, it): (_, &Disk)| {
            [
                least_chain(it),
                it.restored_ms,
                it.loss_ms,
                it.high_water_chain + 1,
            ]
        };
        self.answers().flat_map(known).max().unwrap_or(0) + 1
    }

    /// Without the replicas that were added and do not vote yet: their empty disks have lost
    /// nothing. A change of voters is stored by a majority of the old ones first, so if those kept
    /// their disks, one of them names the new ones. A lost disk may name those of genesis.
    pub fn voters(&self) -> Self {
        let named = self.kept().fold(0, |all, disk| all | disk.voters);
        let is_sure = self.kept().next().is_some() && self.kept().all(|disk| disk.voters != 0);
        if !is_sure || self.answers().any(|(_, disk)| disk.is_held) {
            return self.clone();
        }
        let answer = |voter| (voter, self.get(voter).copied());
        Self(named_by(named).map(answer).collect())
    }

    fn get(&self, index: u32) -> Option<&Disk> {
        self.0.get(&index)?.as_ref()
    }

    fn kept(&self) -> impl Iterator<Item = &Disk> {
        (self.answers().map(|(_, disk)| disk)).filter(|disk| !disk.is_lost)
    }

    fn newest_chain(&self) -> u64 {
        self.kept().map(least_chain).max().unwrap_or(0)
    }

    fn kept_on(&self, chain: u64) -> usize {
        let is_on = |disk: &&Disk| disk.chain.is_none_or(|it| it == chain);
        self.kept().filter(is_on).count()
    }

    fn is_majority(&self, count: usize) -> bool {
        2 * count > self.0.len()
    }
}
