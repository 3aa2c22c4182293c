//! What keeps a gateway from saying "accepted" of any job.

use std::time::{Duration, Instant};

use tally_api::pb::OpenPromises;

use super::Jobs;
use crate::{Caller, chain::Chain, limits::PROMISES_PAUSE};

/// The first that applies is named.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Obstacle {
    #[error("no blocks are coming")]
    NoBlocks,
    #[error("its journal cannot be written")]
    Disk,
    #[error("no majority of the replicas says which gateways run")]
    NoRoster,
    #[error("another gateway may be running, and does not answer")]
    PeerCutOff,
    #[error("no other gateway can stand by for it")]
    NoStandby,
    #[error("a gateway has started or vanished, and what it had sent may still commit")]
    Strays,
    #[error("a gateway is away, and its journal may hold payments that were accepted")]
    UnknownJournal,
    #[error("the operator is changing the rulebook")]
    Paused,
    #[error("its proved transactions queue for the log")]
    LogQueue,
}

impl<C: Caller> Jobs<C> {
    pub(super) fn obstacle(&self, chain: &Chain, now: Instant) -> Option<Obstacle> {
        let peers = &self.peers;
        let obstacles = [
            (!chain.is_moving(now, &self.keyring), Obstacle::NoBlocks),
            (self.journal.is_stuck(now), Obstacle::Disk),
            (!peers.are_all_known(now), Obstacle::NoRoster),
            (peers.any_is_cut_off(now), Obstacle::PeerCutOff),
            (
                !peers.is_alone() && !peers.any_takes_copies(),
                Obstacle::NoStandby,
            ),
            (peers.may_have_strays(), Obstacle::Strays),
            (peers.any_journal_is_unknown(now), Obstacle::UnknownJournal),
            (Some(now) < self.paused_until, Obstacle::Paused),
            (self.log_queue.stands(now), Obstacle::LogQueue),
        ];
        (obstacles.into_iter()).find_map(|(applies, why)| applies.then_some(why))
    }

    pub fn pause_promises(&mut self, now: Instant) -> OpenPromises {
        self.paused_until = Some(now + PROMISES_PAUSE);
        OpenPromises {
            has_any: self.journal.has_jobs(),
            others: self.peers.unsettled(now),
        }
    }

    /// With the time for which one or another has stood.
    pub fn lasting_obstacle(
        &self,
        chain: Option<&Chain>,
        now: Instant,
    ) -> Option<(Obstacle, Duration)> {
        let obstacle = chain.map_or(Some(Obstacle::NoBlocks), |it| self.obstacle(it, now))?;
        Some((obstacle, now - self.could_promise_at))
    }
}
