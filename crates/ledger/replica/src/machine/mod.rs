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
mod lead;
mod members;
mod permit;
mod streams;

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bytes::Bytes;
use tally_api::{Refusal, pb::Grant};
use tally_consensus::{ReplicaSet, Status};
use tally_ledger::View;
use tally_protocol::{Entry, FIRST_VERSION, Keyring};

pub(crate) use self::blocks::adopt_charter_of;
use self::{attest::Attesting, health::Health, intake::Intake, lead::Lead, streams::Streams};
pub use self::{
    attest::{ATTESTATIONS_PER_STREAM, Attestations, EARLY_BLOCKS, REOPEN_ATTESTATIONS_AFTER},
    blocks::{AppliedBlock, AttestedBlock, ClosedBlock, Tip},
    health::{PROBE_TIMEOUT, stalled},
    permit::Permit,
    streams::{Offer, Sender},
};
use crate::rules::{Copying, Standing, StreamId, Timeline};

/// What the machine asks of its owner, in order.
pub enum Output {
    /// Append to the log in `term` or not at all. Answer each with [`Replica::handle_outcome`], in order.
    Propose {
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
    /// Join the stream to one of this replica's own to `leader`, both ways.
    Relay {
        stream: StreamId,
        leader: u32,
    },
    EndStream(StreamId, Refusal),
    /// The open block's entries so far, for [`tally_ledger::Ledger::prepare`]. It may be ignored.
    Prepare(Vec<Entry>),
    /// Answer with [`Replica::handle_signed`] and then [`Replica::handle_applied`], in order.
    Apply(ClosedBlock),
    /// Give the second to the feeds, archive the first, and answer with [`Replica::handle_published`],
    /// in order.
    Attested(Box<AttestedBlock>, Arc<tally_watch::Block>),
    /// A block can have no proof, so the next `Attested` will not follow the last.
    PassedOver,
    /// Send a peer its [`Replica::probe`], which asks for its [`Replica::progress`], and answer
    /// with [`Replica::handle_progress`].
    Probe(u32),
    /// Until the next one, this says whether clients may be answered.
    Permit(Permit),
    /// Send the feed's subscribers elsewhere.
    EndFeeds,
    /// Whether this replica is slow, and so stands last in elections.
    Slow(bool),
    PassLead(u32),
    /// The log should have these voters.
    Want(ReplicaSet),
    /// This replica's headers cannot be trusted. It must not lead again.
    Diverged,
}

pub struct Replica {
    index: u32,
    keyring: Keyring,
    /// As of the last block applied, and as the log was last told.
    members: ReplicaSet,
    wanted: Option<ReplicaSet>,
    /// The members of which a majority is needed to show a block or to serve.
    counted: ReplicaSet,
    /// Those, and a newcomer whose vote the log holds but may not have committed. Serving needs a
    /// majority of these too.
    soon_counted: ReplicaSet,
    /// What the log last said of itself.
    log: Status,
    /// The ledger has passed all that this replica may have signed before its start.
    is_caught_up: bool,
    /// Of the blocks that the ledger has applied.
    timeline: Timeline,
    /// The authority has signed a rulebook, which it does only once every server can follow one.
    may_leap: bool,
    /// The operator has given an order since this process started.
    has_operators_order: bool,
    standing: Standing,
    streams: Streams,
    lead: Lead,
    copying: Copying,
    intake: Intake,
    least_step: usize,
    attesting: Attesting,
    health: Health,
    outputs: VecDeque<Output>,
}

impl Replica {
    /// `tip` is the ledger's state, and has its block proof.
    pub fn new(now: Duration, index: u32, keyring: &Keyring, tip: &View) -> Self {
        let height = tip.height();
        let mut replica = Self {
            index,
            members: ReplicaSet::default(),
            wanted: None,
            counted: ReplicaSet::default(),
            soon_counted: ReplicaSet::default(),
            log: Status::default(),
            is_caught_up: false,
            timeline: timeline(now, tip),
            may_leap: false,
            has_operators_order: false,
            standing: Standing::of(tip),
            streams: Streams::default(),
            lead: Lead::default(),
            copying: Copying::new(now),
            intake: Intake::new(height),
            least_step: intake::LEAST_STEP,
            attesting: Attesting::new(keyring.majority(), height),
            health: Health::new(now, index, height),
            outputs: VecDeque::new(),
            keyring: keyring.clone(),
        };
        replica.follow_register(tip);
        replica.follow_members(now, tip);
        replica
    }

    /// Gateways are asked to copy their batches to the followers while blocks bring this much.
    pub fn copy_from(&mut self, bytes_per_second: u64) {
        self.copying.from_bytes_per_second = bytes_per_second;
    }

    /// For a simulation, whose blocks are small: an open block is judged from this many transactions on.
    pub fn prepare_from(&mut self, transactions: usize) {
        self.least_step = transactions.max(1);
    }

    /// For a simulation, in which each byte of credit stands for so many.
    pub fn set_scale(&mut self, scale: u64) {
        self.lead.scale = scale;
    }

    /// The log says `leading` or `caught_up` only after it has seen [`Self::is_settled`].
    pub fn handle_log(&mut self, now: Duration, log: Status) {
        self.is_caught_up |= log.caught_up || log.leading;
        self.log = log;
        if !self.log.leading || self.lead.term() != self.log.term {
            self.stop_leading(now);
        }
        self.count_members(now);
        self.release_blocks(now);
    }

    /// The ledger has jumped to a peer's checkpoint, after [`Self::handle_installing`]. Blocks that
    /// awaited their proofs are dropped, and fetched later like the rest of the gap.
    pub fn handle_installed(&mut self, now: Duration, view: &View) {
        self.timeline = timeline(now, view);
        self.follow_register(view);
        self.follow_reservations(now, view);
        self.follow_members(now, view);
        self.intake = Intake::new(view.height());
        self.attesting
            .jump_to(self.keyring.majority(), view.height());
    }

    fn follow_register(&mut self, view: &View) {
        self.may_leap |= view.register().rulebook().is_some();
        self.health.callers.expect(view.register());
    }

    /// `date_ms` is this machine's date, in ms since 1970.
    pub fn poll_output(&mut self, now: Duration, date_ms: u64) -> Option<Output> {
        if self.outputs.is_empty() {
            self.start_leading(now, date_ms);
            self.route_streams(now);
            self.sequence(now, date_ms);
            self.hand_out_blocks();
            self.renew_permit();
            self.ask_for_members();
        }
        self.outputs.pop_front()
    }

    /// When to call [`Self::handle_timeout`], if no input comes first.
    pub fn poll_timeout(&self) -> Duration {
        (self.lead.due_at().into_iter()).fold(self.health.due_at(), Ord::min)
    }

    pub fn is_leader(&self) -> bool {
        self.log.leader == Some(self.index)
    }

    /// The term that this replica leads, and the last block that it has closed.
    pub fn closed(&self) -> Option<(u64, u64)> {
        Some((
            self.lead.term(),
            self.lead.sequencer.as_ref()?.closed_height(),
        ))
    }

    pub fn leader(&self) -> Option<u32> {
        self.log.leader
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
