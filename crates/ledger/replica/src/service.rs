//! The `Replica` service, which gateways and operators call.

use std::sync::Arc;

use futures::stream::BoxStream;
use tally_api::{
    MAX_MESSAGE_BYTES,
    pb::{
        BlockSummary, FollowRequest, OrderRequest, OrderResponse,
        replica_server::{Replica, ReplicaServer},
    },
};
use tally_node::{Peer, Role};
use tonic::{Request, Response, Status};

use crate::{feed::Feed, health::Health, leader::Leader};

/// Who may order entries and read.
pub const CLIENTS: &[Role] = &[Role::Gateway, Role::Operator];
/// Dispatchers follow the feed too, to learn of revoked keys.
pub const FOLLOWERS: &[Role] = &[Role::Gateway, Role::Operator, Role::Dispatcher];

pub struct Service {
    pub leader: Arc<Leader>,
    pub feed: Arc<Feed>,
    pub health: Arc<Health>,
}

impl Service {
    pub fn into_server(self) -> ReplicaServer<Self> {
        ReplicaServer::new(self).max_decoding_message_size(MAX_MESSAGE_BYTES)
    }
}

#[tonic::async_trait]
impl Replica for Service {
    type FollowStream = BoxStream<'static, Result<BlockSummary, Status>>;

    async fn order(
        &self,
        request: Request<OrderRequest>,
    ) -> Result<Response<OrderResponse>, Status> {
        Peer::require(&request, CLIENTS)?;
        self.leader.order(request.into_inner().entry).await?;
        Ok(OrderResponse {}.into())
    }

    async fn follow(
        &self,
        _: Request<FollowRequest>,
    ) -> Result<Response<Self::FollowStream>, Status> {
        self.health.serving_tip()?;
        Ok(self.feed.subscribe()?.into())
    }
}
