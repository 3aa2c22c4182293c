//! Signs each applied block, gathers the peers' signatures, and releases the block with its proof.
//!
//! Each replica asks every other for attestations from its own first unproved block. Nothing is
//! pushed, so nothing is lost in a crash: a block that is replayed is signed and asked for again.

use std::{
    collections::BTreeMap,
    sync::{Arc, mpsc},
    time::Duration,
};

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use tally_ledger::View;
use tally_node::metrics::{self, Histogram};
use tally_protocol::{Attestation, CheckedHeader, Genesis, Hash, SignedHeader, SigningKey, decode};
use tally_timing::HICCUP;
use tokio::{sync::watch, time::sleep};
use tonic::transport::Channel;

use crate::{
    apply::AppliedBlock,
    feed::{self, Feed},
    health::Health,
    publish::Event,
    rules::{Dissent, Quorum},
    wire::{AttestRequest, Attested, blocks_client::BlocksClient},
};

/// Own attestations kept in memory. Older blocks are in the archive, with their whole proofs.
const REMEMBERED: usize = 256;
const RETRY_AFTER: Duration = HICCUP.checked_div(2).unwrap();

pub struct Attester {
    genesis: Genesis,
    index: u8,
    key: SigningKey,
    health: Arc<Health>,
    feed: Arc<Feed>,
    /// This replica's attestations of the blocks that it applied last.
    own: Mutex<BTreeMap<u64, (Hash, Attestation)>>,
    /// The last of them, or an installed checkpoint's height. Raised before a signature can be seen.
    signed: watch::Sender<u64>,
    /// The last block that `quorum` was given.
    applied: watch::Sender<u64>,
    quorum: Mutex<Quorum<(AppliedBlock, tally_api::pb::BlockSummary)>>,
    /// Bounded by the blocks that may be applied and not yet published.
    events: mpsc::Sender<Event>,
    close_to_feed: Histogram,
}

impl Attester {
    pub fn new(
        (index, key): (u8, SigningKey),
        health: Arc<Health>,
        feed: Arc<Feed>,
        events: mpsc::Sender<Event>,
    ) -> Self {
        let genesis = health.tip.borrow().view.genesis().clone();
        let help = "From learning of a committed close to sending its block to the gateways";
        Self {
            quorum: Mutex::new(Quorum::new(genesis.majority(), health.height())),
            applied: watch::Sender::new(health.height()),
            own: Mutex::default(),
            signed: watch::Sender::new(health.height()),
            close_to_feed: metrics::histogram("close_to_feed_seconds", help),
            genesis,
            index,
            key,
            health,
            feed,
            events,
        }
    }

    pub fn signed(&self) -> watch::Receiver<u64> {
        self.signed.subscribe()
    }

    pub fn attested(&self) -> u64 {
        self.quorum.lock().attested()
    }

    /// `None` until the replay has passed all that this replica may have signed before its start.
    pub fn highest_signed(&self) -> Option<u64> {
        let before_start = self.health.caught_up_at.get()?;
        Some((*before_start).max(*self.signed.borrow()))
    }

    /// This replica's attestation of a recent block.
    pub fn own(&self, height: u64) -> Option<(Hash, Attestation)> {
        self.own.lock().get(&height).copied()
    }

    pub fn handle_applied(&self, block: AppliedBlock) {
        let (height, hash) = (block.view.height(), block.view.header_hash());
        let own = Attestation::new(self.index, &self.key, &hash);
        // Peers that this wakes wait for the lock.
        let mut recent = self.own.lock();
        self.signed.send_replace(height);
        recent.insert(height, (hash, own));
        if recent.len() > REMEMBERED {
            recent.pop_first();
        }
        drop(recent);
        let summary = feed::summarize(&block);
        (self.quorum.lock()).handle_applied(hash, own, (block, summary));
        self.applied.send_replace(height);
    }

    /// Blocks that were still waiting are dropped, and fetched later like the rest of the gap.
    pub fn handle_installed(&self, header: CheckedHeader, view: View) {
        let mut quorum = self.quorum.lock();
        *quorum = Quorum::new(self.genesis.majority(), header.height);
        self.applied.send_replace(header.height);
        self.signed.send_replace(header.height);
        self.feed.interrupt();
        _ = self.events.send(Event::Installed(header, view));
    }

    /// Gathers one peer's attestations, for good.
    pub async fn gather(self: Arc<Self>, peer: usize, channel: Channel) -> Result<()> {
        let mut client = BlocksClient::new(channel);
        loop {
            let before = self.attested();
            if let Err(error) = self.read_stream(&mut client, before + 1).await {
                tracing::debug!(peer, "no attestations: {error:#}");
            }
            if self.attested() == before {
                sleep(RETRY_AFTER).await;
            }
        }
    }

    async fn read_stream(
        &self,
        client: &mut BlocksClient<Channel>,
        from_height: u64,
    ) -> Result<()> {
        let opened = client.attest(AttestRequest { from_height }).await?;
        let (mut stream, mut applied) = (opened.into_inner(), self.applied.subscribe());
        while let Some(message) = stream.message().await? {
            self.health.note_proved(message.tip);
            let height = message.height;
            if height > self.attested() {
                let (hash, attestations) = self.check(&message)?;
                applied.wait_for(|applied| *applied >= height).await?;
                self.handle_attestations(height, hash, attestations);
            }
        }
        Ok(())
    }

    fn check(&self, message: &Attested) -> Result<(Hash, Vec<Attestation>)> {
        let hash = decode("header hash", &message.header_hash)?;
        let attestations: Vec<Attestation> = decode("attestations", &message.attestations)?;
        ensure!(
            attestations.len() <= self.genesis.replica_count()
                && (attestations.iter()).all(|one| one.attests(&self.genesis, &hash)),
            "an attestation of block {} does not hold",
            message.height
        );
        Ok((hash, attestations))
    }

    fn handle_attestations(&self, height: u64, hash: Hash, all: Vec<Attestation>) {
        let mut quorum = self.quorum.lock();
        for attestation in all {
            if let Some(dissent) = quorum.handle_attestation(height, hash, attestation) {
                self.report(&dissent);
            }
        }
        // Under the lock, so that blocks leave in order.
        while let Some(((block, summary), attestations)) = quorum.poll_attested() {
            let signed = SignedHeader {
                header: block.applied.header.clone(),
                attestations,
            };
            (self.feed).send(summary, &signed, &block.view, self.health.leader());
            (self.close_to_feed).observe((self.health.now() - block.seen_at).as_secs_f64());
            self.health.note_proved(signed.header.height);
            _ = self
                .events
                .send(Event::Attested(Box::new(signed), Box::new(block)));
        }
    }

    fn report(&self, dissent: &Dissent) {
        let Dissent {
            height, replicas, ..
        } = dissent;
        let what = format!("replicas {replicas:?} attested another header for block {height}");
        if dissent.is_majority {
            let alarm = format!("{what}, so this replica has stopped serving: empty its data");
            tracing::error!("{alarm}");
            self.health.diverged.send_replace(Some(alarm));
            self.feed.interrupt();
        } else {
            self.health.raise_alarm(what);
        }
    }
}
