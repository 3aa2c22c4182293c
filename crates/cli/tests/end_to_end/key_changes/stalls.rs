//! Replicas that stall between two steps of an order.

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

use futures::stream::BoxStream;
use rustix::process::Signal;
use tally_api::pb::{
    self,
    authority_server::AuthorityServer,
    replica_server::{Replica, ReplicaServer},
};
use tally_node::{InternalServer, Peer, Role};
use tokio::sync::Notify;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::{Request, Response, Result, Status, Streaming};

use super::{Cutter, Stale};
use crate::harness::Network;

/// Stalls whenever it is asked for its chain, and notes whether it has taken an order.
struct Stalling(Arc<AtomicBool>);

type Stream<T> = BoxStream<'static, Result<T>>;

fn stalled<T>() -> Result<T> {
    Err(Status::unavailable("it has stalled"))
}

#[tonic::async_trait]
impl Replica for Stalling {
    type OfferStream = Stream<pb::Grant>;
    type CopyStream = Stream<pb::CopyTaken>;
    type FollowStream = Stream<pb::BlockSummary>;
    type AccountsStream = Stream<pb::AccountsPage>;

    async fn order(&self, _: Request<pb::OrderRequest>) -> Result<Response<pb::OrderResponse>> {
        self.0.store(true, SeqCst);
        Ok(Response::new(Default::default()))
    }

    async fn follow(&self, _: Request<pb::FollowRequest>) -> Result<Response<Self::FollowStream>> {
        stalled()
    }

    async fn offer(
        &self,
        _: Request<Streaming<pb::Offered>>,
    ) -> Result<Response<Self::OfferStream>> {
        stalled()
    }

    async fn copy(&self, _: Request<Streaming<pb::Copied>>) -> Result<Response<Self::CopyStream>> {
        stalled()
    }

    async fn accounts(
        &self,
        _: Request<pb::AccountsRequest>,
    ) -> Result<Response<Self::AccountsStream>> {
        stalled()
    }
}

/// Only their chain shows whether the folder is a drill's.
#[tokio::test(flavor = "multi_thread")]
async fn nothing_is_ordered_until_the_replicas_have_shown_their_chain() {
    let network = Network::start().await;
    let cutter = Cutter::new(&network).await;
    let rules = network.operator().rules(&[]).await.unwrap();
    network.stop_all().await.unwrap();
    let folder = network.folder(Peer::replica(0)).unwrap();
    let (asked, has_order) = (Arc::new(Notify::new()), Arc::new(AtomicBool::new(false)));
    let server = InternalServer::new(&folder.tls)
        .service(
            AuthorityServer::new(Stale(rules, asked.clone())),
            &[Role::Operator],
        )
        .service(
            ReplicaServer::new(Stalling(has_order.clone())),
            &[Role::Operator],
        );
    let server = server.serve(folder.bind().unwrap(), CancellationToken::new());
    let _server = AbortOnDropHandle::new(tokio::spawn(server));

    let mut control = cutter.spawn(&["control", "ceiling", "5"], Signal::KILL, "", u32::MAX);
    // Each try begins by reading the rules, so the first has ended once they are read again.
    for _ in 0..2 {
        tokio::select! {
            () = asked.notified() => {}
            _ = control.child.wait() => panic!("it has ended: {}", control.said()),
        }
    }
    assert!(!has_order.load(SeqCst), "it was ordered");
}
