//! The transport towards a follower of an earlier release.

use tally_node::testing::{TestAuthority, loopback_listener};
use tally_node::{InternalServer, Peer, Role};
use tokio_util::sync::CancellationToken;

use super::*;
use crate::ReplicaSet;

/// Knows only plain appends, and answers each that is whole.
struct Earlier;

#[tonic::async_trait]
impl Replication for Earlier {
    type AppendStream = <Handler as Replication>::AppendStream;
    type AppendNamingStream = Self::AppendStream;
    type FetchCheckpointStream = <Handler as Replication>::FetchCheckpointStream;

    async fn append(
        &self,
        request: Request<Streaming<wire::AppendRequest>>,
    ) -> Served<Self::AppendStream> {
        let answer = |append: wire::AppendRequest| {
            assert!(append.names.is_empty() && append.entries[0].payload.is_some());
            wire::AppendReply::default()
        };
        Ok(Response::new(request.into_inner().map_ok(answer).boxed()))
    }

    async fn append_naming(
        &self,
        _: Request<Streaming<wire::AppendRequest>>,
    ) -> Served<Self::AppendStream> {
        Err(Status::unimplemented(""))
    }

    async fn call(&self, _: Request<wire::Request>) -> Served<wire::Reply> {
        Err(Status::unimplemented(""))
    }

    async fn fetch_checkpoint(
        &self,
        _: Request<wire::CheckpointRequest>,
    ) -> Served<Self::FetchCheckpointStream> {
        Err(Status::unimplemented(""))
    }

    async fn doubt_checkpoint(&self, _: Request<wire::Empty>) -> Served<wire::Empty> {
        Err(Status::unimplemented(""))
    }
}

#[tokio::test]
async fn a_follower_that_knows_no_names_gets_whole_entries_at_every_first_try() {
    let (authority, listener) = (TestAuthority::new(), loopback_listener().0);
    let address = listener.local_addr().unwrap().to_string();
    let [leader, follower] = [0, 1].map(|it| authority.identity(Peer::replica(it)));
    let server =
        InternalServer::new(&follower).service(ReplicationServer::new(Earlier), &[Role::Replica]);
    tokio::spawn(server.serve(listener, CancellationToken::new()));
    let config = Config::new(0, ReplicaSet::first(2), "");
    let peers = Peers::new(
        &config,
        |_| Ok(()),
        move |it| leader.channel(Peer::replica(it), &address),
    );

    for byte in 0..3 {
        let payload = bytes::Bytes::from(vec![byte; 100]);
        config.stash.note_copies(&payload, ReplicaSet::only(1));
        let mut append = wire::AppendRequest::default();
        append.entries.push(Default::default());
        append.entries[0].payload = Some(payload);
        let replies = peers.append(1, Traffic::Entries, stream::iter([append]).boxed());
        let replies: Vec<_> = replies.await.unwrap().try_collect().await.unwrap();
        assert_eq!(replies.len(), 1);
    }
}
