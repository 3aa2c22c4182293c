//! Whether this replica's tip is recent.
//!
//! That a block has just arrived does not show that it is new: after a pause or a cut, old ones are
//! still in the sockets. But any block that a client has seen was signed by a majority, so by one
//! of any majority. Holding all that a majority had signed when it was asked lately does show it.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use tally_consensus::ReplicaSet;

pub const FRESH_FOR: Duration = tally_timing::OLDEST_ANSWER;
/// Enough for [`FRESH_FOR`] several times over. Forgetting one only delays a confirmation.
const MAX_CLAIMS: usize = 64;

#[derive(Debug, Default)]
pub struct Freshness {
    me: u32,
    /// It needs a majority of each.
    sets: Vec<ReplicaSet>,
    peers: BTreeMap<u32, Peer>,
}

#[derive(Debug, Default)]
struct Peer {
    /// Answers that name a block which this replica lacks, oldest first.
    claims: VecDeque<Claim>,
    /// When it was last asked with an answer that this replica has reached.
    confirmed: Option<Duration>,
}

#[derive(Debug)]
struct Claim {
    asked_at: Duration,
    answered_at: Duration,
    height: u64,
}

impl Freshness {
    /// A peer that has signed a block with a later list claims that block, so a replica is never
    /// fresh by an old one.
    pub fn handle_members(&mut self, me: u32, sets: &[ReplicaSet]) {
        (self.me, self.sets) = (me, sets.into());
        (self.peers).retain(|peer, _| sets.iter().any(|set| set.contains(*peer)));
    }

    /// `signed` is the highest block that this replica had ever signed when it asked, and then the
    /// peer's. Either is `None` while that replica replays its log and cannot tell.
    pub fn handle_answer(
        &mut self,
        now: Duration,
        peer: u32,
        asked_at: Duration,
        signed: [Option<u64>; 2],
    ) {
        let claims = &mut self.peers.entry(peer).or_default().claims;
        if let [Some(own), Some(theirs)] = signed {
            if claims.len() == MAX_CLAIMS {
                claims.pop_front();
            }
            claims.push_back(Claim {
                asked_at,
                answered_at: now,
                height: own.max(theirs),
            });
        }
    }

    /// Clients are answered from block `height`. Returns until when they may be.
    pub fn handle_tip(&mut self, height: u64) -> Option<Duration> {
        for peer in self.peers.values_mut() {
            while let Some(claim) = peer.claims.pop_front_if(|claim| claim.height <= height) {
                peer.confirmed = Some(claim.asked_at);
            }
        }
        let by_majority = |set: &ReplicaSet| {
            let confirmed = set.iter().filter_map(|it| self.peers.get(&it)?.confirmed);
            let mut confirmed: Vec<_> = confirmed.collect();
            confirmed.sort_unstable();
            let needed = set.contains(self.me).then_some(set.majority() - 1)?;
            confirmed.into_iter().nth_back(needed - 1)
        };
        Some(self.sets.iter().map(by_majority).min()?? + FRESH_FOR)
    }

    /// For how long this replica has known of a signed block that it does not hold.
    pub fn behind_for(&self, now: Duration) -> Duration {
        let oldest = self.peers.values().filter_map(|peer| peer.claims.front());
        let waits = oldest.map(|claim| now.saturating_sub(claim.answered_at));
        waits.max().unwrap_or_default()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ASKED: Duration = Duration::from_secs(7);
    const LATER: Duration = Duration::from_secs(30);

    fn among(replicas: u32) -> Freshness {
        let mut freshness = Freshness::default();
        freshness.handle_members(0, &[ReplicaSet::first(replicas)]);
        freshness
    }

    #[test]
    fn a_removed_replica_confirms_nothing_and_is_never_fresh() {
        let mut freshness = among(3);
        freshness.handle_answer(ASKED, 1, ASKED, [Some(5), Some(5)]);
        freshness.handle_members(0, &[[1, 2, 3].into_iter().collect()]);
        assert_eq!(freshness.handle_tip(5), None);
        freshness.handle_members(0, &[[0, 2, 3].into_iter().collect()]);
        assert_eq!(freshness.handle_tip(5), None);
    }

    #[test]
    fn a_peer_that_is_still_replaying_confirms_nothing() {
        let mut freshness = among(3);
        freshness.handle_answer(ASKED, 1, ASKED, [Some(1396), None]);
        assert_eq!(freshness.handle_tip(1396), None);
        freshness.handle_answer(ASKED, 2, ASKED, [Some(1396), Some(1401)]);
        assert_eq!(freshness.handle_tip(1400), None);
        assert_eq!(freshness.handle_tip(1401), Some(ASKED + FRESH_FOR));
    }

    #[test]
    fn a_signed_block_counts_before_its_signer_holds_the_proof() {
        let mut freshness = among(5);
        freshness.handle_answer(ASKED, 1, ASKED, [Some(8), Some(7)]);
        freshness.handle_answer(ASKED, 2, ASKED, [Some(8), Some(9)]);
        assert_eq!(freshness.handle_tip(7), None);
        assert_eq!(freshness.handle_tip(8), None);
        assert_eq!(freshness.handle_tip(9), Some(ASKED + FRESH_FOR));
    }

    #[test]
    fn an_answer_is_as_old_as_its_question_and_a_minority_renews_nothing() {
        let mut freshness = among(5);
        freshness.handle_answer(LATER, 1, ASKED, [Some(5), Some(5)]);
        freshness.handle_answer(LATER, 2, LATER, [Some(5), Some(5)]);
        assert_eq!(freshness.handle_tip(5), Some(ASKED + FRESH_FOR));
    }
}
