//! The part of the driver that waits: for the machine's timer, the logs and the peers.

use std::{future::ready, sync::Arc};

use anyhow::Result;
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{FuturesOrdered, FuturesUnordered},
};
use tally_archive::Archive;
use tally_consensus::{Consensus, Proposal, ReplicaSet, Status};
use tally_node::metrics::{self, Counter, Gauge};
use tally_protocol::Header;
use tokio::{
    sync::{mpsc, watch},
    task::spawn_blocking,
    time::{Instant, sleep_until},
};

use crate::{
    driver::Driver,
    lanes::{HEAD, Lane},
    links::Links,
    logs::Opener,
    machine::Output,
    peers,
};

pub struct Chores {
    driver: Arc<Driver>,
    opener: Opener,
    archive: Arc<Archive>,
    links: Links,
    wanted: Option<ReplicaSet>,
    /// By lane.
    logs: Vec<(Consensus, mpsc::UnboundedSender<Proposed>)>,
    running: FuturesUnordered<BoxFuture<'static, ()>>,
    is_slow: bool,
    has_diverged: bool,
    hand_overs: Counter,
    slow: Gauge,
}

/// A term, and a group that was proposed in it.
type Proposed = (u64, Proposal);

impl Chores {
    pub fn new(opener: Opener, archive: Arc<Archive>, links: Links) -> Self {
        Self {
            driver: opener.driver.clone(),
            opener,
            archive,
            links,
            wanted: None,
            logs: Vec::new(),
            running: FuturesUnordered::new(),
            is_slow: false,
            has_diverged: false,
            hand_overs: metrics::counter("slow_hand_overs", "Leads given up for being slow"),
            slow: metrics::gauge("replica_slow", "1 while a majority does far better"),
        }
    }

    pub async fn run(mut self, mut chores: mpsc::UnboundedReceiver<Output>) -> Result<()> {
        let driver = self.driver.clone();
        self.open(HEAD).await?;
        loop {
            tokio::select! {
                biased;
                Some(chore) = chores.recv() => match chore {
                    Output::OpenLane(lane) => self.open(lane).await?,
                    chore => self.begin(chore),
                },
                Some(()) = self.running.next() => {}
                () = sleep_until(driver.due_at().into()) => {
                    let disk_delay = self.opener.logs.disk_delay();
                    driver.tell(|machine, now| machine.handle_timeout(now, disk_delay));
                }
                () = driver.sooner.notified() => {}
            }
        }
    }

    async fn open(&mut self, lane: Lane) -> Result<()> {
        let log = self.opener.open(lane).await?;
        log.campaign_last(self.is_slow);
        self.wanted.inspect(|voters| log.want(*voters));
        if self.has_diverged {
            log.hand_over().await;
        }
        let (proposals, proposed) = mpsc::unbounded_channel();
        (self.running).push(follow(self.driver.clone(), lane, log.status(), proposed).boxed());
        self.logs.push((log, proposals));
        Ok(())
    }

    fn begin(&mut self, chore: Output) {
        let driver = self.driver.clone();
        match chore {
            Output::Propose {
                lane,
                term,
                entries,
            } => {
                let (log, proposals) = &self.logs[usize::from(lane)];
                let proposed = log.propose(term, entries);
                let proposal = proposed.unwrap_or_else(|refused| ready(Err(refused)).boxed());
                _ = proposals.send((term, proposal));
            }
            Output::RecallHeaders { term, heights } => {
                let archive = self.archive.clone();
                spawn_blocking(move || {
                    let headers = recall_headers(&archive, &heights);
                    driver.tell(|machine, _| machine.handle_recalled(term, &headers));
                });
            }
            Output::Probe(peer) => {
                let channel = self.links.to(peer);
                self.running.push(Box::pin(async move {
                    let answer = match channel {
                        Ok(channel) => peers::progress(&channel).await,
                        Err(_) => None,
                    };
                    driver.tell(|machine, now| machine.handle_progress(now, peer, answer));
                }));
            }
            Output::Want(voters) => {
                self.wanted = Some(voters);
                self.logs.iter().for_each(|(log, _)| log.want(voters));
            }
            Output::Slow(is_slow) => {
                self.is_slow = is_slow;
                (self.logs.iter()).for_each(|(log, _)| log.campaign_last(is_slow));
                self.slow.set(is_slow.into());
            }
            Output::PassLead { lane, successor } => {
                self.hand_overs.inc_by((lane == HEAD).into());
                let (log, _) = self.logs[usize::from(lane)].clone();
                (self.running).push(async move { log.pass_lead(successor).await }.boxed());
            }
            // The process stays up, to show its alarm and to go on storing the log for the others.
            Output::Diverged => {
                driver.feed.interrupt();
                self.has_diverged = true;
                let logs = self.opener.logs.clone();
                (self.running).push(async move { logs.hand_over().await }.boxed());
            }
            _ => unreachable!("the driver carries out the rest itself"),
        }
    }
}

/// Tells the machine of one log's status, and of the outcomes in the last term that had a proposal.
async fn follow(
    driver: Arc<Driver>,
    lane: Lane,
    mut status: watch::Receiver<Status>,
    mut proposed: mpsc::UnboundedReceiver<Proposed>,
) {
    let seconds = metrics::histogram("log_commit_seconds", "A group of entries' time to commit");
    let (mut term, mut outcomes) = (0, FuturesOrdered::new());
    status.mark_changed();
    loop {
        tokio::select! {
            biased;
            Some((in_term, proposal)) = proposed.recv() => {
                if std::mem::replace(&mut term, in_term) != in_term {
                    outcomes = FuturesOrdered::new();
                }
                let at = Instant::now();
                outcomes.push_back(proposal.map(move |it| (it.ok(), at)));
            }
            Ok(()) = status.changed() => {
                let status = status.borrow_and_update().clone();
                driver.tell(|machine, now| machine.handle_log(now, lane, status));
            }
            Some((stored, proposed_at)) = outcomes.next() => {
                if stored.is_some() {
                    seconds.observe(proposed_at.elapsed().as_secs_f64());
                }
                driver.tell(|machine, now| machine.handle_outcome(now, lane, term, stored));
            }
            else => return,
        }
    }
}

/// Those of the headers that the archive has.
pub fn recall_headers(archive: &Archive, heights: &[u64]) -> Vec<Header> {
    let read = |height: &u64| archive.read(*height, |it| Ok(it.header().clone())).ok();
    heights.iter().filter_map(read).collect()
}
