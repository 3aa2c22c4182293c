//! What a replica keeps of each of its logs, and what it does to keep the lanes in use.

use std::{
    ops::{Index, IndexMut},
    time::Duration,
};

use tally_consensus::Status;
use tally_timing::{ELECTION, READING_LIFE, RESTART};

use super::{Output, Replica, lead::Lead};
use crate::{
    lanes::{HEAD, Lane, Mark},
    rules::{Hint, Spread},
    wire::ProgressResponse,
};

/// A lane is passed to another leader once that has been the better one for this long. Then it
/// rests, in case the attempt cost an election.
const PASS_AFTER: Duration = READING_LIFE;
const REST_AFTER_PASSING: Duration = RESTART;

#[derive(Clone, Copy, Debug)]
pub struct LaneSettings {
    /// The fewest lanes beside the head. A directive or a cut may name more.
    pub lanes: u8,
    pub spread_bytes_per_second: u64,
}

impl Default for LaneSettings {
    fn default() -> Self {
        Self {
            lanes: 0,
            spread_bytes_per_second: Spread::FROM_BYTES_PER_SECOND,
        }
    }
}

#[derive(Default)]
pub struct Log {
    /// What the log last said of itself.
    pub status: Status,
    pub lead: Lead,
    /// When it was last known to have a leader.
    led_at: Duration,
    pass_at: Duration,
    /// A count that a cut has named and this lane lacks, and when to skip to it.
    skip: Option<(u64, Duration)>,
    /// A bit for each peer whose member of this lane has caught up.
    ready_peers: u64,
}

impl Log {
    /// Until when a stream may wait for a leader. That spares its gateway a search, unless the
    /// lane has long been without one and the head is the better place.
    pub fn wait_until(&self, now: Duration, lane: Lane) -> Duration {
        let has_hope = lane == HEAD || self.status.leader.is_some() || now < self.led_at + ELECTION;
        now + ELECTION / 2 * u32::from(has_hope)
    }
}

/// By lane.
pub struct Logs(pub Vec<Log>);

impl Logs {
    pub fn lanes(&self) -> std::ops::Range<Lane> {
        0..self.0.len() as Lane
    }

    fn best_hint(&self, now: Duration, apart_from: Option<Lane>) -> Option<Hint> {
        let others = self.lanes().filter(|lane| Some(*lane) != apart_from);
        let hints = others.filter_map(|lane| self[lane].lead.sequencer.as_ref()?.best_hint(now));
        hints.reduce(Hint::best)
    }
}

impl Index<Lane> for Logs {
    type Output = Log;

    fn index(&self, lane: Lane) -> &Log {
        &self.0[usize::from(lane)]
    }
}

impl IndexMut<Lane> for Logs {
    fn index_mut(&mut self, lane: Lane) -> &mut Log {
        &mut self.0[usize::from(lane)]
    }
}

impl Replica {
    /// The head included.
    pub fn lanes(&self) -> u8 {
        self.logs.lanes().end
    }

    /// Every log holds all that was committed before this replica's start.
    pub fn is_whole(&self) -> bool {
        let mut others = self.logs.0.iter().skip(1);
        self.is_caught_up && others.all(|log| log.status.caught_up)
    }

    pub(super) fn open_lanes(&mut self) {
        while self.lanes() < self.intake.braid.lanes() {
            self.outputs.push_back(Output::OpenLane(self.lanes()));
            self.logs.0.push(Log::default());
        }
    }

    pub(super) fn report_lanes(&self, now: Duration) -> ProgressResponse {
        let hint = self.logs.best_hint(now, None);
        let ready = self
            .logs
            .lanes()
            .filter(|it| self.logs[*it].status.caught_up);
        ProgressResponse {
            pool_wait_ms: hint.map(|it| it.pool_wait_ms),
            gateway_delay_ms: hint.and_then(|it| it.delay_ms),
            ready_lanes: ready.map(|lane| 1 << lane).sum(),
            ..ProgressResponse::default()
        }
    }

    pub(super) fn hear_of_lanes(&mut self, now: Duration, peer: u32, answer: &ProgressResponse) {
        let delay_ms = answer.gateway_delay_ms;
        let hint = (answer.pool_wait_ms).map(|pool_wait_ms| Hint {
            pool_wait_ms,
            delay_ms,
        });
        for (lane, log) in self.logs.0.iter_mut().enumerate() {
            let is_ready = u64::from(answer.ready_lanes >> lane & 1);
            log.ready_peers = log.ready_peers & !(1 << peer) | is_ready << peer;
            if let Some((sequencer, hint)) = log.lead.sequencer.as_mut().zip(hint) {
                sequencer.handle_elsewhere(now, peer, hint);
            }
        }
    }

    pub(super) fn look_at_lanes(&mut self, now: Duration) {
        for lane in self.logs.lanes() {
            let hint = self.logs.best_hint(now, Some(lane));
            let log = &mut self.logs[lane];
            if let Some((sequencer, hint)) = log.lead.sequencer.as_mut().zip(hint) {
                sequencer.handle_elsewhere(now, self.index, hint);
            }
            if log.status.leader.is_some() {
                log.led_at = now;
            }
            if lane != HEAD {
                self.share_out(now, lane);
                self.skip_what_is_lost(now, lane);
            }
        }
    }

    /// Gives each replica a lane to lead, so that every link carries its part of the batches.
    fn share_out(&mut self, now: Duration, lane: Lane) {
        let members = Vec::from_iter(self.members.iter());
        let first = usize::from(lane - 1) % members.len();
        let log = &mut self.logs[lane];
        let mut in_turn = (members[first..].iter().chain(&members[..first])).copied();
        let best = in_turn.find(|it| {
            let is_ready = *it == self.index || log.ready_peers >> it & 1 == 1;
            is_ready && self.health.slowness.is_well(now, *it)
        });
        match best.filter(|best| *best != self.index && log.status.leading) {
            None => log.pass_at = log.pass_at.max(now + PASS_AFTER),
            Some(_) if now < log.pass_at => {}
            Some(successor) => {
                log.pass_at = now + REST_AFTER_PASSING;
                (self.outputs).push_back(Output::PassLead { lane, successor });
            }
        }
    }

    /// A leader holds all that is committed, unless a restore has lost some.
    fn skip_what_is_lost(&mut self, now: Duration, lane: Lane) {
        let log = &mut self.logs[lane];
        match (self.intake.braid.lacks(lane), &mut log.lead.sequencer) {
            (Some(count), Some(sequencer)) => match &mut log.skip {
                Some((lacked, at)) if *lacked == count => {
                    if now >= *at {
                        *at = Duration::MAX;
                        sequencer.add_mark(now, Mark::Skip(count).to_bytes());
                    }
                }
                skip => *skip = Some((count, now + READING_LIFE)),
            },
            _ => log.skip = None,
        }
    }

    /// For `tally status`.
    pub(super) fn lane_details(&self) -> serde_json::Value {
        let details = |Log { status, .. }: &Log| {
            serde_json::json!({
                "phase": status.phase.to_string(),
                "leader": status.leader,
                "waiting_for": status.waiting_for,
            })
        };
        self.logs.0.iter().map(details).collect()
    }
}
