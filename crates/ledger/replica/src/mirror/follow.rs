//! A mirror's stream of whole blocks from a replica.

use std::{mem, sync::Arc, time::Instant};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use tally_proof::Verifier;
use tally_protocol::{CheckedHeader, Hash, Header, JudgedEntry, decode, entries_hash};
use tally_timing::{HICCUP, RESTART, RETRY_PAUSE};
use tokio::{
    sync::mpsc,
    task::spawn_blocking,
    time::{sleep, timeout},
};
use tonic::transport::Channel;

use super::{Driver, LeftBehind, Mirror, replay::Step};
use crate::{
    links::Links,
    wire::{BlockHashRequest, BlocksRequest, mirroring_client::MirroringClient},
};

pub struct Follower {
    pub(super) driver: Arc<Driver>,
    pub verifier: Arc<Verifier>,
    pub steps: mpsc::Sender<Step>,
    /// Of the last block that the ledger was given.
    pub newest: Header,
    /// Further behind than this many blocks, it takes a checkpoint.
    pub most_replayed: u64,
    /// It has taken a checkpoint, and has not served since. A large one is out of date when it has come,
    /// and so would the next be.
    pub has_jumped: bool,
}

impl Driver {
    /// Waits until the machine chooses a source other than `last`.
    async fn next_source(&self, last: Option<u32>) -> Result<u32, LeftBehind> {
        loop {
            match self.tell(Mirror::poll_source)? {
                Some(source) if Some(source) != last => return Ok(source),
                _ => sleep(HICCUP / 4).await,
            }
        }
    }

    /// Runs a stream from `source` until it fails or the machine prefers another replica.
    async fn stream_from(
        &self,
        source: u32,
        stream: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        let ended = tokio::select! {
            next = self.next_source(Some(source)) => return Ok(next.map(drop)?),
            ended = stream => ended,
        };
        match ended {
            Err(error) if error.is::<LeftBehind>() => return Err(error),
            Err(error) => tracing::debug!(source, "a stream from a replica ended: {error:#}"),
            Ok(()) => {}
        }
        self.tell(|it, now| it.handle_failure(now, source));
        sleep(HICCUP / 10).await;
        Ok(())
    }
}

impl Follower {
    pub async fn run(mut self, links: Links) -> Result<()> {
        let (driver, mut next_try) = (self.driver.clone(), Instant::now());
        loop {
            let source = driver.next_source(None).await?;
            // No better source interrupts this, since another replica's files would all be new.
            if Instant::now() >= next_try && self.wants_checkpoint() {
                match self.take_checkpoint(&links.to(source)?).await {
                    Err(error) if error.is::<LeftBehind>() => return Err(error),
                    Err(error) => {
                        tracing::warn!("replaying blocks for want of a checkpoint: {error:#}");
                        next_try = Instant::now() + RETRY_PAUSE;
                    }
                    Ok(()) => self.has_jumped = true,
                }
            }
            driver
                .stream_from(source, self.take_blocks(links.to(source)?))
                .await?;
        }
    }

    fn wants_checkpoint(&mut self) -> bool {
        let highest = self.driver.tell(|it, _| it.highest());
        self.has_jumped &= self.driver.serving.serving_tip().is_err();
        !self.has_jumped && highest.saturating_sub(self.newest.height) > self.most_replayed
    }

    async fn take_blocks(&mut self, source: Channel) -> Result<()> {
        let began = Instant::now();
        let mut client = tally_node::client!(MirroringClient, source);
        let from_height = self.newest.height + 1;
        let mut parts = client
            .blocks(BlocksRequest { from_height })
            .await?
            .into_inner();
        let mut entries = Vec::new();
        while let Some(part) = parts.message().await? {
            let verifier = self.verifier.clone();
            entries.extend(
                spawn_blocking(move || verify(&verifier, part.entries, &part.accepted)).await??,
            );
            if !part.header.is_empty() {
                let header = self.driver.headers.check(decode("header", &part.header)?)?;
                self.take_block(header, mem::take(&mut entries)).await?;
                if began.elapsed() > RESTART && self.wants_checkpoint() {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Applying a block cannot be undone, so all that a replica could have got wrong is checked first.
    async fn take_block(&mut self, header: CheckedHeader, entries: Vec<JudgedEntry>) -> Result<()> {
        let newest = &self.newest;
        ensure!(
            header.height == newest.height + 1 && header.restored_ms >= newest.restored_ms,
            "it sent a block that was not asked for"
        );
        if header.parent != newest.hash() {
            bail!(LeftBehind);
        }
        ensure!(
            entries_hash(&header.network, entries.iter().map(|it| &it.entry))
                == header.entries_hash,
            "it sent other entries than its header names"
        );
        self.hand_on(Header::clone(&header), Step::Apply(header, entries))
            .await
    }

    async fn take_checkpoint(&mut self, source: &Channel) -> Result<()> {
        self.compare_with(source).await?;
        let staged = self
            .driver
            .staging
            .clone()
            .fetch_from(source.clone())
            .await?;
        let header = tally_ledger::Checkpoint::staged(&staged.folder)?
            .header()
            .clone();
        let newest = &self.newest;
        ensure!(
            header.height > newest.height && header.restored_ms >= newest.restored_ms,
            "the replica's is older than this mirror's tip"
        );
        // The ledger may have been restored meanwhile.
        self.compare_with(source).await?;
        self.hand_on(header, Step::Install(staged)).await
    }

    /// No parent's hash will tie the blocks that are here to those after a checkpoint's gap.
    async fn compare_with(&self, source: &Channel) -> Result<()> {
        let height = self.newest.height;
        if height > 0 {
            let mut client = tally_node::client!(MirroringClient, source.clone());
            let told = timeout(RESTART, client.block_hash(BlockHashRequest { height })).await??;
            if decode::<Hash>("hash", &told.get_ref().hash)? != self.newest.hash() {
                bail!(LeftBehind);
            }
        }
        Ok(())
    }

    async fn hand_on(&mut self, header: Header, step: Step) -> Result<()> {
        self.steps
            .send(step)
            .await
            .ok()
            .context("the ledger has stopped")?;
        self.newest = header;
        Ok(())
    }
}

fn verify(
    verifier: &Verifier,
    entries: Vec<Bytes>,
    accepted: &[Bytes],
) -> Result<Vec<JudgedEntry>> {
    let check = |(place, entry)| {
        let entry = verifier.verify_entry_bytes(entry)?.into_inner();
        let accepted = accepted
            .get(place)
            .map_or(Vec::new(), |it: &Bytes| it.to_vec());
        Ok(JudgedEntry {
            entry,
            committed: accepted,
        })
    };
    entries.into_iter().enumerate().map(check).collect()
}
