//! The handle that a replica holds.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Context, anyhow};
use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use tally_timing::{ELECTION, ZONE_ROUND_TRIP};
use tokio::sync::watch;
use tokio::time::timeout;
use tonic::transport::Channel;

use crate::disk::FileDisk;
use crate::grpc::{self, Peers};
use crate::log::{LogState, next_index};
use crate::node::{Node, Surroundings};
use crate::wire::{Report, Role};
use crate::{
    Bodies, Checkpoint, Config, Machine, Position, Progress, Proposal, ProposeError, ReplicaIndex,
    ReplicaSet, Service, Status, proposal,
};

/// An ordinary election would be over by then.
const HAND_OVER_TIMEOUT: Duration = ELECTION;
/// How long to wait for a better successor than the first that answers.
const SUCCESSOR_GRACE: Duration = ZONE_ROUND_TRIP.saturating_mul(2);

/// One replica of the log. Cheap to clone. It runs until [`stop`](Self::stop), or until it fails.
#[derive(Clone)]
pub struct Consensus(pub(crate) Arc<Node>);

impl Consensus {
    /// Opens the log and starts rejoining the cluster in the background.
    ///
    /// `machine` must stand at `checkpoint`, and gets every entry after it. `dial` is called
    /// several times for each peer, and must make a new, lazy connection each time.
    pub async fn start<M: Machine>(
        config: Config,
        bodies: Bodies,
        dial: impl Fn(ReplicaIndex) -> anyhow::Result<Channel> + Send + Sync + 'static,
        checkpoint: Option<Checkpoint>,
        machine: M,
    ) -> anyhow::Result<Self> {
        config.validate()?;
        let transport = Arc::new(Peers::new(&config, M::check, dial));
        let folder = config.folder.clone();
        let position = checkpoint.as_ref().map(|checkpoint| checkpoint.position);
        let open = move || {
            let opened = FileDisk::open(&folder, bodies, position)?;
            grpc::clear_staging(&folder)?;
            anyhow::Ok(opened)
        };
        let (disk, recovered) = tokio::task::spawn_blocking(open).await??;
        let surroundings = Surroundings {
            nonce: rand::random(),
            transport,
            disk: Arc::new(disk),
            recovered,
        };
        Node::start(config, surroundings, checkpoint, machine).map(Self)
    }

    /// What the other replicas call. Admit nobody else to it.
    pub fn service(&self) -> Service {
        grpc::service(self.0.clone())
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        self.0.status.subscribe()
    }

    /// What the log has taken and the disk has yet to store.
    pub fn unsynced_bytes(&self) -> u64 {
        self.0.log.state.get().unsynced_bytes()
    }

    /// The segments that the log's durable entries are in, some perhaps twice.
    pub fn segments(&self) -> Vec<u64> {
        self.0.log.state.get().segments()
    }

    /// Where the log ends, with entries that are not synced yet.
    pub fn last(&self) -> Option<Position> {
        self.0.log.state.get().last()
    }

    pub fn progress(&self) -> Progress {
        let log = self.0.log.state.get();
        Progress {
            appended: next_index(log.last()),
            committed: next_index(log.committed),
            purged: next_index(log.purged),
        }
    }

    /// How long the oldest write has waited that the disk has yet to sync.
    pub fn disk_delay(&self) -> Duration {
        self.0.log.disk_delay()
    }

    /// Appends one or more `payloads` in `term` or not at all, after every earlier call's and
    /// without waiting for them. Refused unless the status says `leading` in that term.
    pub fn propose(&self, term: u64, payloads: Vec<Bytes>) -> Result<Proposal, ProposeError> {
        proposal::propose(&self.0, term, payloads)
    }

    /// Gives up the lead, and asks `successor` to take it. If that fails there is an election.
    pub async fn pass_lead(&self, successor: ReplicaIndex) {
        let node = &self.0;
        if let (Some(term), Ok(raft)) = (node.led_term(), node.raft())
            && node.voters().contains(successor)
        {
            node.member.lock().passed_term = Some(term);
            node.refresh_status();
            // It fails only when Raft has stopped, which is noticed elsewhere.
            _ = raft.trigger().transfer_leader(successor).await;
        }
    }

    /// Names the replicas that are to be the voters. Tell every replica, once its machine has caught
    /// up: whichever leads then takes the log there step by step, and [`Status`] shows how far.
    pub fn want(&self, voters: ReplicaSet) {
        if voters.is_valid() {
            self.0.member.lock().wanted = Some(voters);
            self.0.log.guess_again(voters);
        }
    }

    /// Whether to stand for election only after every other replica has had its turn.
    pub fn campaign_last(&self, last: bool) {
        self.0.member.lock().campaigns_last = last;
    }

    /// Reports a durable checkpoint, so that the log before it can go. The files of earlier ones
    /// may be deleted as soon as this returns. One older than the newest is ignored.
    pub fn checkpointed(&self, checkpoint: Checkpoint) {
        self.0.log.state.update(|log| {
            if Some(checkpoint.position) >= log.checkpointed() {
                log.checkpoint = Some(checkpoint);
            }
        });
    }

    /// Waits until a peer finds this replica's checkpoint damaged, or a file of it cannot be sent.
    /// Says false if the replica stops first.
    pub async fn checkpoint_is_doubted(&self) -> bool {
        let doubted = self.0.soundness.doubted.notified();
        self.0.halt.unless_halted(doubted).await.is_some()
    }

    pub fn doubt_checkpoint(&self) {
        self.0.soundness.doubted.notify_one();
    }

    /// Whether to refuse peers the checkpoint, because it is damaged.
    pub fn withhold_checkpoint(&self, is_withheld: bool) {
        self.0.soundness.is_withheld.store(is_withheld, Relaxed);
    }

    pub fn withholds_checkpoint(&self) -> bool {
        self.0.soundness.is_withheld.load(Relaxed)
    }

    /// Fetches one peer's checkpoint after another until `take` accepts the checked files in a
    /// folder, and gives what that returns. Neither the log nor the machine hears of it.
    pub async fn borrow_checkpoint<T>(
        &self,
        take: impl Fn(&Path) -> anyhow::Result<T>,
    ) -> Option<T> {
        let node = &self.0;
        for peer in node.other_voters().iter() {
            let own = node.log.state.get().checkpoint.clone();
            let held = own.map(|it| it.files).unwrap_or_default();
            let fetched = node.transport.fetch_checkpoint(peer, held);
            match (node.halt.unless_halted(fetched).await?).and_then(|it| take(&it.folder)) {
                Ok(taken) => return Some(taken),
                Err(error) => tracing::warn!(peer, "cannot use a checkpoint: {error:#}"),
            }
        }
        None
    }

    /// Adds to the status's alarms, in place of `outdated`.
    pub fn raise_alarm(&self, alarm: &str, outdated: Option<&str>) {
        tracing::error!("{alarm}");
        self.0.status.send_modify(|status| {
            (status.alarms).retain(|it| it != alarm && Some(it.as_str()) != outdated);
            status.alarms.push(alarm.to_owned());
        });
    }

    /// Before a planned stop: never campaigns again and, if leading, passes the lead on.
    pub async fn hand_over(&self) {
        let node = &self.0;
        node.member.lock().handing_over = true;
        node.member.lock().may_campaign = false;
        node.refresh_status();
        let Some(term) = node.led_term().filter(|_| !node.other_voters().is_empty()) else {
            return;
        };

        let handed_over = timeout(HAND_OVER_TIMEOUT, async {
            let (successor, _) = self.successor().await.context("no other replica is open")?;
            self.pass_lead(successor).await;
            let replaced = |log: &LogState| log.vote.term > term && log.vote.won;
            node.log.state.wait_until(replaced).await;
            anyhow::Ok(())
        });
        if let Err(error) = handed_over
            .await
            .unwrap_or_else(|elapsed| Err(elapsed.into()))
        {
            tracing::warn!("could not hand over the lead: {error:#}");
        }
        node.refresh_status();
    }

    /// The open follower with the longest log, among those that answer promptly. A reluctant one
    /// comes last.
    pub(crate) async fn successor(&self) -> Option<(ReplicaIndex, Report)> {
        let candidate = async |peer| {
            let report = self.0.poll(peer).await.ok()?;
            (report.role() == Role::Open).then_some((peer, report))
        };
        let merit = |(peer, it): &(_, Report)| (!it.is_reluctant, it.last, *peer);
        let polls: FuturesUnordered<_> = self.0.other_voters().iter().map(candidate).collect();
        let mut candidates = polls.filter_map(std::future::ready);
        let mut best = candidates.next().await?;
        // A willing replica in another region is worth its round trip.
        let farthest = self.0.farthest(self.0.other_voters());
        let grace = |best: &Report| SUCCESSOR_GRACE + farthest * u32::from(best.is_reluctant);
        while let Ok(Some(other)) = timeout(grace(&best.1), candidates.next()).await {
            best = std::cmp::max_by_key(best, other, merit);
        }
        Some(best)
    }

    /// Resolves if the disk or the machine fails. The replica has then stopped answering, and the
    /// process should exit with this error.
    pub async fn failed(&self) -> anyhow::Error {
        match self.0.halt.halted().await {
            Some(cause) => anyhow!("{cause}"),
            None => std::future::pending().await,
        }
    }

    /// Stops every task, drops the machine and releases the folder.
    pub async fn stop(&self) {
        self.0.stop().await;
    }
}
