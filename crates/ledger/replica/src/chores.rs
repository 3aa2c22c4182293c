//! The part of the driver that waits: for the machine's timer, the log and the peers.

use std::{future::ready, sync::Arc};

use anyhow::Result;
use futures::{
    FutureExt, StreamExt,
    future::BoxFuture,
    stream::{FuturesOrdered, FuturesUnordered},
};
use tally_archive::Archive;
use tally_consensus::{Consensus, Position};
use tally_node::metrics::{self, Counter, Gauge, Histogram};
use tally_protocol::Header;
use tally_timing::READING_LIFE;
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{Instant, interval, sleep_until},
};

use crate::{driver::Driver, links::Links, machine::Output};

pub struct Chores {
    driver: Arc<Driver>,
    consensus: Consensus,
    archive: Arc<Archive>,
    links: Links,
    /// The last term with a proposal, and the outcomes to come in it.
    term: u64,
    outcomes: FuturesOrdered<BoxFuture<'static, (Option<Position>, Instant)>>,
    running: FuturesUnordered<BoxFuture<'static, ()>>,
    commit_seconds: Histogram,
    hand_overs: Counter,
    slow: Gauge,
}

impl Chores {
    pub fn new(
        driver: Arc<Driver>,
        consensus: Consensus,
        archive: Arc<Archive>,
        links: Links,
    ) -> Self {
        let help = "A group of entries' time to commit";
        Self {
            driver,
            consensus,
            archive,
            links,
            term: 0,
            outcomes: FuturesOrdered::new(),
            running: FuturesUnordered::new(),
            commit_seconds: metrics::histogram("log_commit_seconds", help),
            hand_overs: metrics::counter("slow_hand_overs", "Leads given up for being slow"),
            slow: metrics::gauge("replica_slow", "1 while a majority does far better"),
        }
    }

    pub async fn run(mut self, mut chores: mpsc::UnboundedReceiver<Output>) -> Result<()> {
        let (driver, mut status) = (self.driver.clone(), self.consensus.status());
        status.mark_changed();
        let mut looks = interval(READING_LIFE);
        loop {
            tokio::select! {
                biased;
                Some(chore) = chores.recv() => self.begin(chore),
                changed = status.changed() => {
                    changed?;
                    let status = status.borrow_and_update().clone();
                    driver.tell(|machine, now| machine.handle_log(now, status));
                }
                Some((stored, proposed_at)) = self.outcomes.next() => {
                    if stored.is_some() {
                        self.commit_seconds.observe(proposed_at.elapsed().as_secs_f64());
                    }
                    driver.tell(|machine, now| machine.handle_outcome(now, self.term, stored));
                }
                Some(()) = self.running.next() => {}
                () = sleep_until(driver.due_at().into()) => {
                    let disk_delay = self.consensus.disk_delay();
                    driver.tell(|machine, now| {
                        machine.handle_timeout(now, disk_delay);
                        driver.egress.steer(|pacer, now| machine.pace(now, pacer));
                    });
                }
                _ = looks.tick() => {
                    let missing = driver.missing(&self.archive);
                    driver.tell(|machine, now| machine.handle_missing(now, missing));
                }
                () = driver.sooner.notified() => {}
            }
        }
    }

    fn begin(&mut self, chore: Output) {
        let (driver, consensus) = (self.driver.clone(), self.consensus.clone());
        match chore {
            Output::Propose { term, entries } => {
                if std::mem::replace(&mut self.term, term) != term {
                    self.outcomes = FuturesOrdered::new();
                }
                let (at, proposed) = (Instant::now(), consensus.propose(term, entries));
                let proposal = proposed.unwrap_or_else(|refused| ready(Err(refused)).boxed());
                (self.outcomes).push_back(proposal.map(move |it| (it.ok(), at)).boxed());
            }
            Output::RecallHeaders { term, heights } => {
                let archive = self.archive.clone();
                spawn_blocking(move || {
                    let headers = recall_headers(&archive, &heights);
                    driver.tell(|machine, _| machine.handle_recalled(term, &headers));
                });
            }
            Output::Probe(peer) => {
                let (links, request) = (self.links.clone(), driver.ask(|it| it.probe(peer)));
                self.running.push(Box::pin(async move {
                    let answer = links.progress(peer, request).await;
                    driver.tell(|machine, now| machine.handle_progress(now, peer, answer));
                }));
            }
            Output::Want(voters) => consensus.want(voters),
            Output::Slow(is_slow) => {
                consensus.campaign_last(is_slow);
                self.slow.set(is_slow.into());
            }
            Output::PassLead(successor) => {
                self.hand_overs.inc_by(u64::from(self.slow.get() > 0));
                (self.running).push(async move { consensus.pass_lead(successor).await }.boxed());
            }
            // The process stays up, to show its alarm and to go on storing the log for the others.
            Output::Diverged => {
                driver.interrupt_feeds();
                (self.running).push(async move { consensus.hand_over().await }.boxed());
            }
            _ => unreachable!("the driver carries out the rest itself"),
        }
    }
}

/// Those of the headers that the archive has.
pub fn recall_headers(archive: &Archive, heights: &[u64]) -> Vec<Header> {
    let read = |height: &u64| archive.read(*height, |it| Ok(it.header().clone())).ok();
    heights.iter().filter_map(read).collect()
}
