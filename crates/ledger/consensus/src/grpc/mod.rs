//! The transport over gRPC, from both ends.

mod more_logs;
mod receive;
mod send;

use std::collections::BTreeMap;
use std::future::ready;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use futures::stream::BoxStream;
use futures::{FutureExt, StreamExt, TryStreamExt};
use tonic::transport::Channel;
use tonic::{Request, Response, Status, Streaming};

pub use self::more_logs::MoreLogs;
use self::receive::Staging;
pub use self::receive::clear_staging;
use crate::config::BATCH_BYTES;
use crate::node::Node;
use crate::transport::{Answer, AppendReplies, Lane, Staged, Transport};
use crate::wire::replication_client::ReplicationClient;
use crate::wire::replication_server::{Replication, ReplicationServer};
use crate::wire::{self, reply, request};
use crate::{Config, MAX_PAYLOAD_BYTES, ReplicaIndex, serve};

const MAX_MESSAGE_BYTES: usize = MAX_PAYLOAD_BYTES + 4 * BATCH_BYTES as usize;

type Client = ReplicationClient<Channel>;

/// A client for each [`Lane`] of each peer.
pub struct Peers {
    clients: BTreeMap<ReplicaIndex, [Client; 3]>,
    staging: Staging,
}

impl Peers {
    pub fn new(
        config: &Config,
        dial: impl Fn(ReplicaIndex) -> anyhow::Result<Channel>,
    ) -> anyhow::Result<Self> {
        let client = |peer| {
            let client = Client::with_origin(dial(peer)?, more_logs::origin(config.log)?);
            anyhow::Ok(client.max_decoding_message_size(MAX_MESSAGE_BYTES))
        };
        let lanes = |peer| Ok((peer, [client(peer)?, client(peer)?, client(peer)?]));
        let clients = config.peers().map(lanes).collect::<anyhow::Result<_>>()?;
        Ok(Self {
            clients,
            staging: Staging::new(&config.folder),
        })
    }

    fn client(&self, peer: ReplicaIndex, lane: Lane) -> anyhow::Result<Client> {
        let lanes = self
            .clients
            .get(&peer)
            .with_context(|| format!("{peer} is not a peer"))?;
        Ok(lanes[lane as usize].clone())
    }
}

impl Transport for Peers {
    fn call(&self, peer: ReplicaIndex, request: request::Kind) -> Answer<reply::Kind> {
        let lane = match request {
            request::Kind::Copy(_) | request::Kind::OfferCheckpoint(_) => Lane::Checkpoints,
            _ => Lane::Control,
        };
        let client = self.client(peer, lane);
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
        lane: Lane,
        requests: BoxStream<'static, wire::AppendRequest>,
    ) -> Answer<AppendReplies> {
        let client = self.client(peer, lane);
        let requests = Request::new(Appends(requests));
        async move {
            let replies = client?.append(requests).await.map_err(brief)?;
            Ok(replies.into_inner().map_err(brief).boxed())
        }
        .boxed()
    }

    fn fetch_checkpoint(&self, peer: ReplicaIndex, held: Vec<PathBuf>) -> Answer<Staged> {
        let (client, staging) = (self.client(peer, Lane::Checkpoints), self.staging.clone());
        async move { staging.fetch(client?, held).await }.boxed()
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

    async fn fetch_checkpoint(
        &self,
        request: Request<wire::CheckpointRequest>,
    ) -> Served<Self::FetchCheckpointStream> {
        let checkpoint = self.0.log.state.get().checkpoint.clone();
        let checkpoint = checkpoint.ok_or_else(|| Status::not_found("there is no checkpoint"))?;
        let parts = send::parts(checkpoint, request.into_inner().held);
        Ok(Response::new(parts.map_err(unavailable).boxed()))
    }
}
