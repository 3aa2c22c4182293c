//! All that a replica decides, from a gateway's offer to an attested block.
//!
//! [`Replica`] does no I/O and reads no clock. Its owner calls a `handle_*` method, then
//! [`Replica::poll_output`] until it is empty, and comes back by [`Replica::poll_timeout`]. Each `now`
//! is the time since any one moment, on a monotonic clock. Work that needs no state of this machine
//! is left to the owner's other threads: [`Offer::check`], [`Attestations::check`],
//! [`ClosedBlock::apply`] and [`AttestedBlock::archive`].

mod attest;
mod blocks;
mod health;
mod intake;
mod lanes;
mod lead;
mod members;
mod permit;
mod streams;

use std::{collections::VecDeque, time::Duration};

use bytes::Bytes;
use tally_api::{Refusal, pb::Grant};
use tally_consensus::{ReplicaSet, Status};
use tally_history::HighWater;
use tally_ledger::View;
use tally_protocol::{FIRST_VERSION, Genesis};

use self::{
    attest::Attesting,
    health::Health,
    intake::Intake,
    lanes::{Log, Logs},
    streams::Streams,
};
pub use self::{
    attest::{ATTESTATIONS_PER_STREAM, Attestations, EARLY_BLOCKS, REOPEN_ATTESTATIONS_AFTER},
    blocks::{AppliedBlock, AttestedBlock, ClosedBlock, Tip},
    health::{PROBE_TIMEOUT, stalled},
    lanes::LaneSettings,
    permit::Permit,
    streams::{Offer, Sender},
};
use crate::{
    lanes::{HEAD, Lane, Resume},
    rules::{Spread, StreamId, Timeline},
};

/// What the machine asks of its owner, in order.
pub enum Output {
    /// Keep one more log from now on, and give this machine its status and its entries.
    OpenLane(Lane),
    /// Append to a log in `term` or not at all. Answer each with [`Replica::handle_outcome`], in order.
    Propose {
        lane: Lane,
        term: u64,
        entries: Vec<Bytes>,
    },
    /// Answer with [`Replica::handle_recalled`].
    RecallHeaders {
        term: u64,
        heights: Vec<u64>,
    },
    /// The first one also says that this replica takes the stream's offers itself.
    Grant(StreamId, Grant),
    /// Join the stream to one of this replica's own to `leader`, both ways and in the same lane.
    Relay {
        stream: StreamId,
        leader: u32,
    },
    EndStream(StreamId, Refusal),
    /// Answer with [`Replica::handle_signed`] and then [`Replica::handle_applied`], in order.
    Apply(ClosedBlock),
    /// Send it to the feed, archive it, and answer with [`Replica::handle_published`], in order.
    Attested(Box<AttestedBlock>),
    /// Ask a peer for its [`Replica::progress`], and answer with [`Replica::handle_progress`].
    Probe(u32),
    /// Until the next one, this says whether clients may be answered.
    Permit(Permit),
    /// Send the feed's subscribers elsewhere.
    EndFeeds,
    /// Whether this replica is slow, and so stands last in elections.
    Slow(bool),
    PassLead {
        lane: Lane,
        successor: u32,
    },
    /// Every log should have these voters, also one that is opened later.
    Want(ReplicaSet),
    /// This replica's headers cannot be trusted. It must not lead again.
    Diverged,
}

pub struct Replica {
    index: u32,
    genesis: Genesis,
    /// As of the last block applied, and as the logs were last told.
    members: ReplicaSet,
    wanted: Option<ReplicaSet>,
    /// The members of which a majority is needed to show a block or to serve.
    counted: ReplicaSet,
    logs: Logs,
    spread: Spread,
    /// The ledger has passed all that this replica may have signed before its start.
    is_caught_up: bool,
    /// A block that was committed before the start, until the ledger is known to have reached it.
    high_water: Option<HighWater>,
    /// Of the blocks that the ledger has applied.
    timeline: Timeline,
    streams: Streams,
    intake: Intake,
    attesting: Attesting,
    health: Health,
    outputs: VecDeque<Output>,
}

impl Replica {
    /// `tip` is the ledger's state, and has its block proof. The logs `resume` after it, unless it is genesis.
    pub fn new(
        now: Duration,
        index: u32,
        tip: &View,
        resume: Option<&Resume>,
        settings: LaneSettings,
    ) -> Self {
        let (genesis, height) = (tip.genesis().clone(), tip.height());
        let mut replica = Self {
            index,
            members: ReplicaSet::default(),
            wanted: None,
            counted: ReplicaSet::default(),
            logs: Logs(vec![Log::default()]),
            spread: Spread::new(now, settings.spread_bytes_per_second),
            is_caught_up: false,
            high_water: None,
            timeline: timeline(now, tip),
            streams: Streams::default(),
            intake: Intake::new(height, resume, settings.lanes),
            attesting: Attesting::new(genesis.majority(), height),
            health: Health::new(now, index, height),
            outputs: VecDeque::new(),
            genesis,
        };
        replica.follow_members(now, tip);
        replica.open_lanes();
        replica
    }

    /// The head says `leading` or `caught_up` only after it has seen [`Self::is_settled`].
    pub fn handle_log(&mut self, now: Duration, lane: Lane, status: Status) {
        if lane == HEAD && !self.is_caught_up && (status.caught_up || status.leading) {
            self.is_caught_up = true;
            let reached = HighWater::of(self.timeline.last());
            // Blocks that a lane's batches are missing from are not the ones that were committed.
            let is_whole = self.intake.skipped_since_ms != Some(self.timeline.last().restored_ms);
            self.high_water.take_if(|it| *it <= reached && is_whole);
            if self.high_water.is_some() {
                self.handle_hold(Some("committed blocks are missing"));
            }
        }
        let log = &mut self.logs[lane];
        log.status = status;
        if !log.status.leading || log.lead.term() != log.status.term {
            self.stop_leading(now, lane);
        }
        self.count_members(now);
    }

    /// The ledger has jumped to a peer's checkpoint, after [`Self::handle_installing`]. Blocks that
    /// awaited their proofs are dropped, and fetched later like the rest of the gap.
    pub fn handle_installed(&mut self, now: Duration, view: &View, resume: &Resume) {
        self.timeline = timeline(now, view);
        self.follow_members(now, view);
        self.intake.jump_to(view.height(), resume);
        self.open_lanes();
        self.attesting
            .jump_to(self.genesis.majority(), view.height());
    }

    /// `date_ms` is this machine's date, in ms since 1970.
    pub fn poll_output(&mut self, now: Duration, date_ms: u64) -> Option<Output> {
        if self.outputs.is_empty() {
            (self.logs.lanes()).for_each(|lane| self.start_leading(now, date_ms, lane));
            self.route_streams(now);
            (self.logs.lanes()).for_each(|lane| self.sequence(now, date_ms, lane));
            self.hand_out_blocks();
            self.renew_permit();
            self.ask_for_members();
        }
        self.outputs.pop_front()
    }

    /// When to call [`Self::handle_timeout`], if no input comes first.
    pub fn poll_timeout(&self) -> Duration {
        let leads = self.logs.0.iter().filter_map(|log| log.lead.due_at());
        leads.fold(self.health.due_at(), Ord::min)
    }

    /// Of the head.
    pub fn leader(&self) -> Option<u32> {
        self.logs[HEAD].status.leader
    }

    /// Call it before the log is opened. If the log ends below that block, the replica is held.
    pub fn handle_high_water(&mut self, high_water: HighWater) {
        self.high_water = Some(high_water);
    }

    /// The committed block that the log has turned out to lack, once.
    pub fn poll_lost_block(&mut self) -> Option<HighWater> {
        self.high_water.take_if(|_| self.is_caught_up)
    }

    pub fn is_caught_up(&self) -> bool {
        self.is_caught_up
    }
}

fn timeline(now: Duration, view: &View) -> Timeline {
    let (genesis, header) = (view.genesis().clone(), view.header().clone());
    Timeline::new(now, genesis, header, paced_from(view))
}

fn paced_from(view: &View) -> Option<u64> {
    match view.next_version() {
        FIRST_VERSION => view.planned_upgrade().map(|(height, _)| height),
        _ => Some(0),
    }
}
