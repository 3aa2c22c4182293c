//! Both ends of the `Blocks` service, which replicas call on each other.

use std::{io, ops::Range, sync::Arc, time::Instant};

use anyhow::Result;
use bytes::Bytes;
use futures::{StreamExt, stream, stream::BoxStream};
use tally_archive::{Archive, StoredBlock};
use tally_files::with_remote_reads;
use tally_node::{Peer, Role};
use tally_protocol::{Hash, encode};
use tally_timing::{HICCUP, READING_LIFE, RESTART, unix_ms};
use tokio::{
    sync::{Semaphore, mpsc},
    task::spawn_blocking,
    time::sleep,
};
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Request, Response, Status};

use crate::{
    driver::Driver,
    links::Links,
    machine::{
        ATTESTATIONS_PER_STREAM, Attestations, EARLY_BLOCKS, REOPEN_ATTESTATIONS_AFTER, Replica,
    },
    wire::{
        AttestRequest, Attested, BlockEnd, BlockPart, Entry, FetchRequest, GivenUpRequest,
        GivenUpResponse, ProgressRequest, ProgressResponse, Stretch,
        block_part::Part,
        blocks_client::BlocksClient,
        blocks_server::{Blocks, BlocksServer},
    },
};

/// A fetch ends with the block that takes it past this.
const FETCH_BYTES: usize = 16 << 20;
const FETCH_BLOCKS: usize = 1024;
/// More than a jumbo frame holds.
const LARGE_PROBE_BYTES: usize = 9216;
/// The pause after one is this many times its own time, so that they fill no narrow link.
const PAUSE_PER_LARGE_PROBE: u32 = 8;
const UNSENT_PARTS: usize = 4;
/// One for each other replica.
const MAX_FETCHES: usize = 4;

#[derive(Clone)]
pub struct Service {
    archive: Arc<Archive>,
    driver: Arc<Driver>,
    fetches: Arc<Semaphore>,
    /// Apart, so that no mirror holds up the rebuilding of a replica.
    mirrors_fetches: Arc<Semaphore>,
}

pub fn server(archive: Arc<Archive>, driver: Arc<Driver>) -> BlocksServer<Service> {
    BlocksServer::new(Service {
        archive,
        driver,
        fetches: Arc::new(Semaphore::new(MAX_FETCHES)),
        mirrors_fetches: Arc::new(Semaphore::new(MAX_FETCHES)),
    })
}

/// Gathers one peer's attestations, whenever it is a member.
pub async fn gather(driver: Arc<Driver>, links: Links, peer: u32) -> Result<()> {
    loop {
        // A replica that replays old blocks gets their proofs from today's members.
        let is_member = |it: &Replica| (it.members() | links.peers()).contains(peer);
        driver.wait_until(is_member).await;
        let before = driver.ask(Replica::attested);
        if let Err(error) = read_attestations(&driver, &links, peer, before + 1).await {
            tracing::debug!(peer, "no attestations: {error:#}");
        }
        if driver.ask(Replica::attested) == before {
            sleep(REOPEN_ATTESTATIONS_AFTER).await;
        }
    }
}

/// Tries the path to one peer with large packets, whenever it is a member. A connection that loses those
/// carries nothing more, so `links` are used for nothing else.
pub async fn try_large_packets(driver: Arc<Driver>, links: Links, peer: u32) -> Result<()> {
    let request = ProgressRequest {
        padding: vec![0; LARGE_PROBE_BYTES].into(),
        ..ProgressRequest::default()
    };
    loop {
        driver.wait_until(|it| it.members().contains(peer)).await;
        let began = Instant::now();
        driver.tell(|machine, now| machine.handle_large_asked(now, peer));
        let mut pause = 2 * HICCUP;
        // It has no time-out, since a slow link would then never show what it can do.
        if let Ok(link) = links.to(peer)
            && let mut client = tally_node::client!(BlocksClient, link)
            && client.progress(request.clone()).await.is_ok()
        {
            driver.tell(|machine, now| machine.handle_large_answer(now, peer));
            pause = (began.elapsed() * PAUSE_PER_LARGE_PROBE).clamp(READING_LIFE, RESTART);
        }
        sleep(pause).await;
    }
}

async fn read_attestations(
    driver: &Driver,
    links: &Links,
    peer: u32,
    from_height: u64,
) -> Result<()> {
    let mut client = tally_node::client!(BlocksClient, links.to(peer)?);
    let mut stream = (client.attest(AttestRequest { from_height }).await?).into_inner();
    let mut is_empty = true;
    while let Some(message) = stream.message().await? {
        is_empty = false;
        if let Some(checked) = check_if_needed(driver, &message)? {
            (driver.wait_until(|it| message.height <= it.signed() + EARLY_BLOCKS)).await;
            driver.tell(|machine, now| machine.handle_attestations(now, checked));
        }
    }
    if is_empty {
        driver.tell(|machine, now| machine.handle_lacking(now, peer, from_height));
    }
    Ok(())
}

fn check_if_needed(driver: &Driver, message: &Attested) -> Result<Option<Attestations>> {
    let is_needed = driver.tell(|machine, now| {
        machine.handle_proved(now, message.tip);
        message.height > machine.attested()
    });
    let check = || Attestations::check(&driver.keyring.keys(), message);
    is_needed.then(check).transpose()
}

impl Service {
    /// `None` for an old block that is not here.
    async fn attested(self, height: u64) -> Option<Attested> {
        let driver = &self.driver;
        let own = || driver.ask(|machine| machine.own_attestation(height));
        let attestations = match own() {
            Some(own) => own,
            // After a restart the archive is ahead of the ledger.
            None => match self.archived_proof(height).await {
                Some(proof) => proof,
                None => {
                    driver.wait_until(|it| it.signed() >= height).await;
                    own()?
                }
            },
        };
        Some(attestations.to_message(driver.ask(Replica::attested)))
    }

    async fn archived_proof(&self, height: u64) -> Option<Attestations> {
        let archive = self.archive.clone();
        let read = move || Attestations::archived(&archive, height);
        spawn_blocking(|| with_remote_reads(read)).await.ok()?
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
        request: Request<ProgressRequest>,
    ) -> Result<Response<ProgressResponse>, Status> {
        for message in &request.get_ref().missed {
            if let Ok(Some(checked)) = check_if_needed(&self.driver, message) {
                (self.driver).tell(|machine, now| machine.handle_attestations(now, checked));
            }
        }
        Ok(Response::new(ProgressResponse {
            padding: request.into_inner().padding,
            ..(self.driver).tell(|machine, now| machine.progress(now, unix_ms()))
        }))
    }

    async fn given_up(
        &self,
        _: Request<GivenUpRequest>,
    ) -> Result<Response<GivenUpResponse>, Status> {
        let stretches = self.archive.given_up().into_iter();
        let blocks = stretches
            .map(|Range { start, end }| Stretch { start, end })
            .collect();
        Ok(GivenUpResponse { blocks }.into())
    }

    async fn fetch(
        &self,
        request: Request<FetchRequest>,
    ) -> Result<Response<Self::FetchStream>, Status> {
        let busy = |_| Status::resource_exhausted("too many fetches are under way");
        let fetches = match Peer::of(&request)?.role {
            Role::Replica => &self.fetches,
            _ => &self.mirrors_fetches,
        };
        let permit = fetches.clone().try_acquire_owned().map_err(busy)?;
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
        let entry_count = archive.read(height, |block| Ok(block.entry_count())).ok()?;
        for number in std::mem::take(&mut from_entry)..entry_count {
            let entry = archive.read(height, |block| entry_of(block, number)).ok()?;
            sent_bytes += entry.entry.len();
            send(Part::Entry(entry))?;
        }
        let peaks = archive.chain_peaks(height).unwrap_or_default();
        send(Part::End(
            archive.read(height, |block| end_of(block, &peaks)).ok()?,
        ))?;
        if sent_bytes >= FETCH_BYTES {
            break;
        }
    }
    Some(())
}

pub fn entry_of(block: &StoredBlock, number: usize) -> io::Result<Entry> {
    let (entry, accepted) = block.entry(number)?;
    Ok(Entry {
        entry,
        accepted: accepted.into(),
        number: number as u32,
    })
}

pub fn end_of(block: &StoredBlock, chain_peaks: &[Hash]) -> io::Result<BlockEnd> {
    let height = block.header().height;
    Ok(BlockEnd {
        links: block.links()?.iter().map(|link| height - link).collect(),
        header: encode(block.signed()).into(),
        chain_peaks: Bytes::copy_from_slice(bytemuck::cast_slice(chain_peaks)),
    })
}
