//! What one replica's tasks share.

use std::collections::BTreeMap;
use std::panic::AssertUnwindSafe;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::FutureExt;
use parking_lot::Mutex;
use tally_timing::Distance;
use tokio::sync::{mpsc, watch};
use tokio::time::{Instant, timeout};
use tokio_util::task::TaskTracker;

use crate::config::{CALL_TIMEOUT, LEADER_SILENCE};
use crate::feeder::Feeder;
use crate::gate::ballot::Ballot;
use crate::grpc::Soundness;
use crate::halt::Halt;
use crate::inference::{self, Notices};
use crate::log::{Disk, Log, Recovered, Vote};
use crate::proposal::{self, Proposals};
use crate::raft::{self, Instance, Raft};
use crate::suspicion::{self, Suspicion};
use crate::transport::{Staged, Transport};
use crate::watched::Watched;
use crate::wire::{PollRequest, Report, reply, request};
use crate::{
    Checkpoint, Config, Machine, Phase, Position, ReplicaIndex, ReplicaSet, Status, campaign, gate,
    reshape, upkeep,
};

/// Everything outside the process: real, or simulated.
pub struct Surroundings {
    pub nonce: u64,
    pub transport: Arc<dyn Transport>,
    pub disk: Arc<dyn Disk>,
    pub recovered: Recovered,
}

/// This replica's part in the cluster. Lock it before the log's state, never after.
#[derive(Default)]
pub struct Member {
    pub phase: Phase,
    /// Present while held or open.
    instance: Option<Instance>,
    /// It may have voted in any term up to this one, and forgotten.
    pub fence: u64,
    pub waiting_for: Vec<ReplicaIndex>,
    pub leader_heard_at: Option<Instant>,
    /// When it last finished loading a checkpoint that a leader had offered.
    pub installed_at: Option<Instant>,
    pub suspicion: Suspicion,
    /// When it last heard from a majority as leader.
    pub majority_heard_at: Option<Instant>,
    /// The machine has passed a ReadIndex barrier since the start.
    pub caught_up: bool,
    /// The last term that it led and settled the machine for.
    pub settled_term: Option<u64>,
    /// The voters that the application has asked for.
    pub wanted: Option<ReplicaSet>,
    pub may_campaign: bool,
    /// It is slow, and lets every other replica have its turn first.
    pub campaigns_last: bool,
    pub handing_over: bool,
    /// The last term whose lead it gave up.
    pub passed_term: Option<u64>,
    /// Until then a follower may need the log from a checkpoint that was long on its way.
    pub holds_log_until: Option<Instant>,
}

impl Member {
    /// Another replica would make a better leader, if there is one that is not reluctant too.
    pub fn is_reluctant(&self) -> bool {
        self.campaigns_last || self.handing_over || !self.caught_up
    }
}

pub struct Node {
    pub config: Config,
    /// Tells this process from every other that ran as this replica.
    pub nonce: u64,
    pub log: Log,
    pub feeder: Feeder,
    pub transport: Arc<dyn Transport>,
    pub member: Mutex<Member>,
    /// Lock it after `member`, and before the log's state.
    pub notices: Mutex<Notices>,
    pub ballot: Watched<Ballot>,
    pub proposals: Proposals,
    pub soundness: Soundness,
    pub status: watch::Sender<Status>,
    pub halt: Halt,
    /// Lock nothing while holding it.
    distances: Mutex<BTreeMap<ReplicaIndex, Distance>>,
    tasks: TaskTracker,
}

impl Node {
    pub fn start(
        config: Config,
        surroundings: Surroundings,
        checkpoint: Option<Checkpoint>,
        machine: impl Machine,
    ) -> anyhow::Result<Arc<Self>> {
        let Surroundings {
            nonce,
            transport,
            disk,
            mut recovered,
        } = surroundings;
        let alarms = std::mem::take(&mut recovered.alarms);
        alarms
            .iter()
            .for_each(|alarm| tracing::error!(alarm, "repaired a damaged log"));
        let halt = Halt::default();
        let log = Log::new(
            config.index,
            config.members,
            disk,
            recovered,
            checkpoint,
            halt.clone(),
        )?;
        let (feeder, feed) = Feeder::new(log.clone(), machine);
        let (proposals, queued) = mpsc::unbounded_channel();
        let node = Arc::new(Self {
            config,
            nonce,
            log,
            feeder,
            transport,
            member: Mutex::default(),
            notices: Mutex::new(Notices::new(nonce)),
            ballot: Watched::default(),
            proposals,
            soundness: Soundness::default(),
            status: watch::Sender::new(Status {
                alarms,
                ..Status::default()
            }),
            halt,
            distances: Mutex::default(),
            tasks: TaskTracker::new(),
        });
        node.spawn(feed);
        node.spawn(proposal::submit(node.clone(), queued));
        node.spawn(gate::shell::rejoin(node.clone()));
        node.spawn(campaign::take_turns(node.clone()));
        node.spawn(campaign::yield_while_behind(node.clone()));
        node.spawn(suspicion::replace_silent_leaders(node.clone()));
        node.spawn(inference::announce(node.clone()));
        node.spawn(reshape::follow_wishes(node.clone()));
        node.spawn(upkeep::publish_status(node.clone()));
        node.spawn(upkeep::catch_up(node.clone()));
        node.spawn(upkeep::settle_when_elected(node.clone()));
        node.spawn(upkeep::stay_ready_to_lead(node.clone()));
        node.spawn(upkeep::purge(node.clone()));
        node.tasks.spawn(node.clone().wind_down());
        node.tasks.close();
        Ok(node)
    }

    /// Stops every task and releases the disk.
    pub async fn stop(&self) {
        self.halt.stop();
        self.tasks.wait().await;
        // The gate may have started one just as the replica halted.
        self.stop_raft().await;
        self.log.close().await;
    }

    /// Runs `task` until the replica halts. Its failure halts the replica.
    fn spawn(&self, task: impl Future<Output = anyhow::Result<()>> + Send + 'static) {
        let halt = self.halt.clone();
        self.tasks.spawn(async move {
            match halt
                .unless_halted(AssertUnwindSafe(task).catch_unwind())
                .await
            {
                Some(Ok(Err(error))) => halt.fail(error),
                Some(Err(_)) => halt.fail("a task panicked"),
                Some(Ok(Ok(()))) | None => {}
            }
        });
    }

    async fn wind_down(self: Arc<Self>) {
        self.halt.halted().await;
        self.refresh_status();
        self.stop_raft().await;
    }

    /// Starts Raft, held.
    pub async fn start_raft(self: &Arc<Self>, fence: u64) -> anyhow::Result<()> {
        let instance = Instance::start(self).await.context("cannot start Raft")?;
        let mut member = self.member.lock();
        member.instance = Some(instance);
        member.fence = member.fence.max(fence);
        member.phase = Phase::Held;
        Ok(())
    }

    pub async fn stop_raft(&self) {
        let instance = {
            let mut member = self.member.lock();
            member.phase = Phase::Silent;
            member.instance.take()
        };
        if let Some(instance) = instance {
            instance.stop().await;
        }
    }

    pub fn open(&self) {
        let mut member = self.member.lock();
        member.phase = Phase::Open;
        member.may_campaign = !member.handing_over;
    }

    /// Raft, unless the replica is silent.
    pub fn raft(&self) -> anyhow::Result<Raft> {
        let member = self.member.lock();
        let instance = member.instance.as_ref().filter(|_| !self.halt.is_halted());
        instance
            .map(|instance| instance.raft.clone())
            .context("this replica is rejoining or stopped")
    }

    pub fn voters(&self) -> ReplicaSet {
        self.log.state.get().members().voters()
    }

    pub fn other_voters(&self) -> ReplicaSet {
        self.voters().without(self.config.index)
    }

    /// The term that this process has won, if it knows of no later one.
    pub fn led_term(&self) -> Option<u64> {
        let vote = self.log.state.get().vote;
        (vote.leader() == Some(self.config.index)).then_some(vote.term)
    }

    /// The vote, without a lead that this replica has given up.
    pub fn current_vote(&self, member: &Member) -> Vote {
        let vote = self.log.state.get().vote;
        match member.passed_term == Some(vote.term) {
            true => vote.disowned_by(self.config.index),
            false => vote,
        }
    }

    pub fn refresh_status(&self) {
        // Held to the end, so that two refreshes cannot publish out of order.
        let mut member = self.member.lock();
        if let Some(instance) = &member.instance {
            if let Some(failure) = instance.failure() {
                self.halt.fail(format_args!("Raft has failed: {failure}"));
            }
            let acked =
                raft::majority_silence(&instance.raft).map(|silence| Instant::now() - silence);
            member.majority_heard_at = member.majority_heard_at.max(acked);
        }
        let vote = self.current_vote(&member);
        let phase = if self.halt.is_halted() {
            Phase::Silent
        } else {
            member.phase
        };
        let is_me = |leader| leader == self.config.index;
        let heard_at = |leader| {
            if is_me(leader) {
                member.majority_heard_at
            } else {
                member.leader_heard_at
            }
        };
        let leader = vote
            .leader()
            .filter(|leader| within(heard_at(*leader), LEADER_SILENCE));
        let open = phase == Phase::Open;
        let settled = member.settled_term == Some(vote.term) && !member.handing_over;
        let (voters, members) = {
            let log = self.log.state.get();
            let all = log.roster.to_poll() | log.roster.settled().all();
            (log.roster.settled().voters(), all)
        };
        let possible_voters = voters | self.voters();
        self.status.send_if_modified(|status| {
            let fresh = Status {
                phase,
                waiting_for: member.waiting_for.clone(),
                voters,
                possible_voters,
                members,
                term: vote.term,
                leader,
                leading: open && settled && leader.is_some_and(is_me),
                caught_up: open && member.caught_up,
                fetched_bytes: self.transport.fetched_bytes(),
                alarms: status.alarms.clone(),
            };
            if (phase, vote.term, leader) != (status.phase, status.term, status.leader) {
                tracing::info!(%phase, term = vote.term, leader, "the replica's role changed");
            }
            std::mem::replace(status, fresh) != *status
        });
    }

    pub async fn call(
        &self,
        peer: ReplicaIndex,
        request: request::Kind,
        deadline: Duration,
    ) -> anyhow::Result<reply::Kind> {
        let asked_at = Instant::now();
        let reply = timeout(deadline, self.transport.call(peer, request)).await??;
        let mut distances = self.distances.lock();
        distances
            .entry(peer)
            .or_default()
            .observe(asked_at.elapsed());
        Ok(reply)
    }

    /// The round trip to the farthest of `peers`, as far as calls to them have shown it.
    pub fn farthest(&self, peers: ReplicaSet) -> Duration {
        let distances = self.distances.lock();
        let known = peers.iter().filter_map(|peer| distances.get(&peer));
        known.map(|it| it.round_trip()).max().unwrap_or_default()
    }

    pub async fn poll(&self, peer: ReplicaIndex) -> anyhow::Result<Report> {
        let checkpoint = self.log.state.get().checkpointed();
        self.poll_past(peer, checkpoint).await
    }

    async fn poll_past(
        &self,
        peer: ReplicaIndex,
        checkpoint: Option<Position>,
    ) -> anyhow::Result<Report> {
        let request = request::Kind::Poll(PollRequest { checkpoint });
        match self.call(peer, request, CALL_TIMEOUT).await? {
            reply::Kind::Poll(report) => Ok(report),
            _ => bail!("replica {peer} answered another question"),
        }
    }

    /// Also learns who the members were there.
    pub async fn fetch_checkpoint(&self, peer: ReplicaIndex) -> anyhow::Result<Staged> {
        let own = self.log.state.get().checkpoint.clone();
        let held = own.map(|checkpoint| checkpoint.files).unwrap_or_default();
        let fetched = self.transport.fetch_checkpoint(peer, held).await;
        let staged = fetched
            .inspect_err(|error| tracing::warn!(peer, "cannot fetch a checkpoint: {error:#}"))?;
        let report = self.poll_past(peer, Some(staged.position)).await?;
        if let Some(roster) = &report.roster {
            ensure!(
                !roster.is_guess && report.settled >= Some(staged.position),
                "the source changed"
            );
            self.log.adopt_roster(roster, report.last);
            self.log.confirm_roster().await?;
        }
        Ok(staged)
    }
}

fn within(at: Option<Instant>, span: Duration) -> bool {
    at.is_some_and(|at| at.elapsed() < span)
}
