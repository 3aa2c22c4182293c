//! The transport over gRPC, from both ends.

mod naming;
mod receive;
mod send;

use std::collections::btree_map::{BTreeMap, Entry};
use std::future::ready;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Context;
use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use parking_lot::Mutex;
use tonic::transport::Channel;
use tonic::{Request, Response, Status, Streaming};

use self::naming::Namer;
use self::receive::Check;
pub use self::receive::{CHECKPOINT_PATHS, Staging, clear_staging};
pub use self::send::Soundness;
use crate::config::BATCH_BYTES;
use crate::node::Node;
use crate::transport::{Answer, AppendReplies, Staged, Traffic, Transport};
use crate::wire::replication_client::ReplicationClient;
use crate::wire::replication_server::{Replication, ReplicationServer};
use crate::wire::{self, reply, request};
use crate::{Config, MAX_PAYLOAD_BYTES, ReplicaIndex, Stash, serve};

const MAX_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + 4 * BATCH_BYTES as usize;

type Client = ReplicationClient<Channel>;

type Dial = Box<dyn Fn(ReplicaIndex) -> anyhow::Result<Channel> + Send + Sync>;

/// A client for each [`Traffic`] to each peer, made when it is first needed.
pub struct Peers {
    dial: Dial,
    clients: Mutex<BTreeMap<(ReplicaIndex, u8), Client>>,
    stash: Stash,
    namers: Mutex<BTreeMap<ReplicaIndex, Arc<Namer>>>,
    staging: Staging,
}

impl Peers {
    pub fn new(
        config: &Config,
        check: Check,
        dial: impl Fn(ReplicaIndex) -> anyhow::Result<Channel> + Send + Sync + 'static,
    ) -> Self {
        Self {
            dial: Box::new(dial),
            clients: Mutex::default(),
            stash: config.stash.clone(),
            namers: Mutex::default(),
            staging: Staging::new(&config.folder, check),
        }
    }

    fn client(&self, peer: ReplicaIndex, traffic: Traffic) -> anyhow::Result<Client> {
        let mut clients = self.clients.lock();
        let client = match clients.entry((peer, traffic as u8)) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(new) => {
                let client = Client::new((self.dial)(peer)?);
                new.insert(client.max_decoding_message_size(MAX_MESSAGE_BYTES))
            }
        };
        Ok(client.clone())
    }
}

impl Transport for Peers {
    fn call(&self, peer: ReplicaIndex, request: request::Kind) -> Answer<reply::Kind> {
        let traffic = match request {
            request::Kind::Copy(_) | request::Kind::OfferCheckpoint(_) => Traffic::Checkpoints,
            _ => Traffic::Control,
        };
        let client = self.client(peer, traffic);
        async move {
            let reply = client?
                .call(wire::Request {
                    kind: Some(request),
                })
                .await
                .map_err(brief)?;
            reply.into_inner().kind.context("an empty reply")
        }
        .boxed()
    }

    fn append(
        &self,
        peer: ReplicaIndex,
        traffic: Traffic,
        requests: BoxStream<'static, wire::AppendRequest>,
    ) -> Answer<AppendReplies> {
        let client = self.client(peer, traffic);
        let (stash, namer) = (
            self.stash.clone(),
            self.namers.lock().entry(peer).or_default().clone(),
        );
        async move {
            let mut client = client?;
            if traffic == Traffic::Entries {
                let naming = namer.clone();
                let named = requests.map(move |mut append| {
                    naming.name(&stash, peer, &mut append);
                    append
                });
                let replies =
                    (client.append_naming(Appends(named.boxed())).await).map_err(brief)?;
                let replies =
                    (replies.into_inner()).inspect_err(move |it| namer.handle_failure(it));
                return Ok(replies.map_err(brief).boxed());
            }
            let replies = client.append(Appends(requests)).await.map_err(brief)?;
            Ok(replies.into_inner().map_err(brief).boxed())
        }
        .boxed()
    }

    fn fetch_checkpoint(&self, peer: ReplicaIndex, held: Vec<PathBuf>) -> Answer<Staged> {
        let (client, staging) = (
            self.client(peer, Traffic::Checkpoints),
            self.staging.clone(),
        );
        async move { staging.fetch(client?, held).await }.boxed()
    }

    fn prepare(&self, peer: ReplicaIndex) -> BoxFuture<'static, ()> {
        let client = self.client(peer, Traffic::Entries);
        // An empty request is refused, and does nothing else.
        Box::pin(async move {
            if let Ok(mut client) = client {
                _ = client.call(wire::Request::default()).await;
            }
        })
    }

    fn fetched_bytes(&self) -> u64 {
        self.staging.fetched_bytes()
    }
}

/// Hides the box's lifetime, without which the compiler cannot show that the call is `Send`.
struct Appends(BoxStream<'static, wire::AppendRequest>);

impl futures::Stream for Appends {
    type Item = wire::AppendRequest;

    fn poll_next(
        mut self: std::pin::Pin<&mut Self>,
        cx: &mut std::task::Context<'_>,
    ) -> std::task::Poll<Option<Self::Item>> {
        self.0.poll_next_unpin(cx)
    }
}

fn brief(status: Status) -> anyhow::Error {
    anyhow::anyhow!("{:?}: {}", status.code(), status.message())
}

fn unavailable(error: anyhow::Error) -> Status {
    Status::unavailable(format!("{error:#}"))
}

/// The tonic service that a replica offers its peers.
pub type Service = ReplicationServer<Handler>;

pub(crate) fn service(node: Arc<Node>) -> Service {
    ReplicationServer::new(Handler(node)).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

pub struct Handler(Arc<Node>);

type Served<T> = Result<Response<T>, Status>;

#[tonic::async_trait]
impl Replication for Handler {
    type AppendStream = BoxStream<'static, Result<wire::AppendReply, Status>>;
    type AppendNamingStream = Self::AppendStream;
    type FetchCheckpointStream = BoxStream<'static, Result<wire::CheckpointPart, Status>>;

    async fn call(&self, request: Request<wire::Request>) -> Served<wire::Reply> {
        let request = request.into_inner().kind;
        let request = request.ok_or_else(|| Status::invalid_argument("an unknown request"))?;
        let reply = serve::call(&self.0, request).await.map_err(unavailable)?;
        Ok(Response::new(wire::Reply { kind: Some(reply) }))
    }

    async fn append(
        &self,
        request: Request<Streaming<wire::AppendRequest>>,
    ) -> Served<Self::AppendStream> {
        let requests = request
            .into_inner()
            .scan((), |(), request| ready(request.ok()));
        let replies = serve::append(self.0.clone(), requests).map_err(unavailable)?;
        Ok(Response::new(replies.map_err(unavailable).boxed()))
    }

    async fn append_naming(
        &self,
        request: Request<Streaming<wire::AppendRequest>>,
    ) -> Served<Self::AppendStream> {
        let (requests, failure) =
            naming::made_whole(self.0.config.stash.clone(), request.into_inner());
        let replies = serve::append(self.0.clone(), requests).map_err(unavailable)?;
        // Earlier appends are answered first.
        Ok(Response::new(
            replies.map_err(unavailable).chain(failure.map(Err)).boxed(),
        ))
    }

    async fn fetch_checkpoint(
        &self,
        request: Request<wire::CheckpointRequest>,
    ) -> Served<Self::FetchCheckpointStream> {
        if self.0.soundness.is_withheld.load(Relaxed) {
            return Err(Status::unavailable(
                "its checkpoint is damaged, and is being mended",
            ));
        }
        let checkpoint = self.0.log.state.get().checkpoint.clone();
        let checkpoint = checkpoint.ok_or_else(|| Status::not_found("there is no checkpoint"))?;
        let parts = send::parts(self.0.clone(), checkpoint, request.into_inner().held);
        Ok(Response::new(parts.map_err(unavailable).boxed()))
    }

    async fn doubt_checkpoint(&self, _: Request<wire::Empty>) -> Served<wire::Empty> {
        self.0.soundness.doubted.notify_one();
        Ok(Response::new(wire::Empty {}))
    }
}
