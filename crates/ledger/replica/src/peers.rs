//! The `Blocks` service, which the other replicas call.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{StreamExt, stream, stream::BoxStream};
use tally_archive::Archive;
use tally_files::with_remote_reads;
use tally_node::NodeFolder;
use tally_protocol::{Attestation, Hash, encode};
use tally_timing::SLOWEST_ANSWER;
use tokio::{
    sync::{Semaphore, mpsc},
    task::spawn_blocking,
    time::timeout,
};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Request, Response, Status, transport::Channel};

use crate::{
    attest::Attester,
    health::Health,
    probes,
    wire::{
        AttestRequest, Attested, BlockEnd, BlockPart, Entry, FetchRequest, ProgressRequest,
        ProgressResponse,
        block_part::Part,
        blocks_client::BlocksClient,
        blocks_server::{Blocks, BlocksServer},
    },
};

/// Bounds what is read from disk for a peer that then installs a checkpoint instead.
const ATTESTATIONS_PER_STREAM: u64 = 256;
/// A fetch ends with the block that takes it past this.
const FETCH_BYTES: usize = 16 << 20;
const FETCH_BLOCKS: usize = 1024;
const UNSENT_PARTS: usize = 4;
/// One for each other replica.
const MAX_FETCHES: usize = 4;
const PROGRESS_TIMEOUT: Duration = SLOWEST_ANSWER;

#[derive(Clone)]
pub struct Service {
    attester: Arc<Attester>,
    archive: Arc<Archive>,
    health: Arc<Health>,
    fetches: Arc<Semaphore>,
}

pub fn server(
    attester: Arc<Attester>,
    archive: Arc<Archive>,
    health: Arc<Health>,
) -> BlocksServer<Service> {
    BlocksServer::new(Service {
        attester,
        archive,
        health,
        fetches: Arc::new(Semaphore::new(MAX_FETCHES)),
    })
}

/// A new link to each other replica, with its index.
pub fn channels(folder: &NodeFolder) -> anyhow::Result<Vec<(usize, Channel)>> {
    let all = folder.replica_channels()?.into_iter().enumerate();
    let own = folder.config.index as usize;
    Ok(all.filter(|(index, _)| *index != own).collect())
}

/// `None` if the peer does not answer soon.
pub async fn progress(peer: &Channel) -> Option<ProgressResponse> {
    let mut client = BlocksClient::new(peer.clone());
    let progress = timeout(PROGRESS_TIMEOUT, client.progress(ProgressRequest {})).await;
    Some(progress.ok()?.ok()?.into_inner())
}

impl Service {
    /// `None` for an old block that is not here.
    async fn attested(self, height: u64) -> Option<Attested> {
        let own = || {
            let (hash, own) = self.attester.own(height)?;
            Some((hash, vec![own]))
        };
        let mut signed = self.attester.signed();
        let (hash, attestations) = match own() {
            Some(own) => own,
            // After a restart the archive is ahead of the ledger.
            None => match self.archived_proof(height).await {
                Some(proof) => proof,
                None => {
                    signed.wait_for(|signed| *signed >= height).await.ok()?;
                    own()?
                }
            },
        };
        Some(Attested {
            height,
            header_hash: encode(&hash).into(),
            attestations: encode(&attestations).into(),
            tip: self.attester.attested(),
        })
    }

    async fn archived_proof(&self, height: u64) -> Option<(Hash, Vec<Attestation>)> {
        let archive = self.archive.clone();
        let read = move || archive.read(height, |block| Ok(block.signed().clone()));
        let signed = spawn_blocking(|| with_remote_reads(read))
            .await
            .ok()?
            .ok()?;
        Some((signed.header.hash(), signed.attestations))
    }
}

#[tonic::async_trait]
impl Blocks for Service {
    type AttestStream = BoxStream<'static, Result<Attested, Status>>;
    type FetchStream = BoxStream<'static, Result<BlockPart, Status>>;

    async fn attest(
        &self,
        request: Request<AttestRequest>,
    ) -> Result<Response<Self::AttestStream>, Status> {
        let (service, first) = (self.clone(), request.into_inner().from_height);
        let messages = stream::iter(first..first.saturating_add(ATTESTATIONS_PER_STREAM))
            .then(move |height| service.clone().attested(height))
            .scan((), |(), attested| std::future::ready(attested.map(Ok)));
        Ok(messages.boxed().into())
    }

    async fn progress(
        &self,
        _: Request<ProgressRequest>,
    ) -> Result<Response<ProgressResponse>, Status> {
        Ok(probes::answer(&self.health, &self.attester).into())
    }

    async fn fetch(
        &self,
        request: Request<FetchRequest>,
    ) -> Result<Response<Self::FetchStream>, Status> {
        let busy = |_| Status::resource_exhausted("too many fetches are under way");
        let permit = self.fetches.clone().try_acquire_owned().map_err(busy)?;
        let (parts, unsent) = mpsc::channel(UNSENT_PARTS);
        let archive = self.archive.clone();
        spawn_blocking(move || {
            let send = |part| parts.blocking_send(BlockPart { part: Some(part) }).ok();
            with_remote_reads(|| send_blocks(&archive, request.get_ref(), &send));
            drop(permit);
        });
        Ok(ReceiverStream::new(unsent).map(Ok).boxed().into())
    }
}

/// Stops at a block that cannot be read, or when the peer has gone.
fn send_blocks(
    archive: &Archive,
    request: &FetchRequest,
    send: &dyn Fn(Part) -> Option<()>,
) -> Option<()> {
    let (mut sent_bytes, mut from_entry) = (0, request.from_entry as usize);
    for height in (request.oldest..=request.newest).rev().take(FETCH_BLOCKS) {
        let head = archive.read(height, |block| {
            Ok((encode(block.signed()), block.entry_count()))
        });
        let (header, entry_count) = head.ok()?;
        for number in std::mem::take(&mut from_entry)..entry_count {
            let (entry, accepted) = archive.read(height, |block| block.entry(number)).ok()?;
            sent_bytes += entry.len();
            let (accepted, number) = (accepted.into(), number as u32);
            send(Part::Entry(Entry {
                entry,
                accepted,
                number,
            }))?;
        }
        let peaks = archive.chain_peaks(height).unwrap_or_default();
        let links = archive.read(height, |block| block.links()).ok()?;
        send(Part::End(BlockEnd {
            links: links.iter().map(|link| height - link).collect(),
            header: header.into(),
            chain_peaks: Bytes::copy_from_slice(bytemuck::cast_slice(&peaks)),
        }))?;
        if sent_bytes >= FETCH_BYTES {
            break;
        }
    }
    Some(())
}
