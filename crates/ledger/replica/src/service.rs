//! The `Replica` and `Outages` services, which the other servers and operators call.

use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream::BoxStream};
use tally_api::{
    MAX_MESSAGE_BYTES,
    pb::{
        AccountsPage, AccountsRequest, BlockSummary, Copied, CopyTaken, FollowRequest, Offered,
        OrderRequest, OrderResponse, VouchTaken, Vouched,
        outages_server::{Outages, OutagesServer},
        replica_server::{Replica, ReplicaServer},
    },
};
use tally_node::{Peer, Role};
use tally_protocol::Entry;
use tonic::{Request, Response, Status, Streaming};

use crate::{
    authority,
    driver::Driver,
    feed::service::Feeds,
    offers::{Grants, Offers},
    register::Registrar,
};

/// A dispatcher reads the paths of old anchors.
pub const READERS: &[Role] = &[Role::Gateway, Role::Operator, Role::Dispatcher];
/// Who may order directives and watch accounts.
pub const CLIENTS: &[Role] = &[Role::Gateway, Role::Operator];
/// Followers relay the gateways' entries.
const SENDERS: &[Role] = &[Role::Gateway, Role::Operator, Role::Replica];
/// Dispatchers follow the feed too, for references and revoked keys.
pub const CALLERS: &[Role] = &[
    Role::Gateway,
    Role::Operator,
    Role::Replica,
    Role::Dispatcher,
    Role::Officer,
    Role::Mirror,
];

pub struct Service {
    pub offers: Offers,
    pub registrar: Arc<Registrar>,
    pub feeds: Feeds,
}

impl Service {
    pub fn into_server(self) -> ReplicaServer<Self> {
        ReplicaServer::new(self).max_decoding_message_size(MAX_MESSAGE_BYTES)
    }
}

#[tonic::async_trait]
impl Replica for Service {
    type OfferStream = Grants;
    type CopyStream = BoxStream<'static, Result<CopyTaken, Status>>;
    type FollowStream = BoxStream<'static, Result<BlockSummary, Status>>;
    type AccountsStream = BoxStream<'static, Result<AccountsPage, Status>>;

    async fn order(
        &self,
        request: Request<OrderRequest>,
    ) -> Result<Response<OrderResponse>, Status> {
        let network = self.offers.driver.tip.borrow().header.network;
        match Entry::decode(&network, request.get_ref().entry.clone()) {
            Ok(Entry::Directive(signed)) if signed.directive.needs_own_block() => {
                Peer::require(&request, authority::ORDERERS)?;
                self.registrar.order(signed).await?;
            }
            entry => {
                Peer::require(&request, CLIENTS)?;
                if let Ok(Entry::Directive(signed)) = entry {
                    self.registrar.notarize_bare(&signed);
                }
                self.offers.order(request.into_inner().entry).await?;
            }
        }
        Ok(OrderResponse {}.into())
    }

    async fn offer(
        &self,
        request: Request<Streaming<Offered>>,
    ) -> Result<Response<Grants>, Status> {
        let sender = Peer::require(&request, SENDERS)?;
        let grants = self.offers.serve(request.into_inner(), sender).await?;
        Ok(grants.into())
    }

    async fn copy(
        &self,
        request: Request<Streaming<Copied>>,
    ) -> Result<Response<Self::CopyStream>, Status> {
        Peer::require(&request, CLIENTS)?;
        let stash = self.offers.driver.stash.clone();
        let keep = move |copied: Copied| {
            stash.put(&copied.entry);
            CopyTaken {}
        };
        Ok(request.into_inner().map_ok(keep).boxed().into())
    }

    async fn follow(
        &self,
        request: Request<FollowRequest>,
    ) -> Result<Response<Self::FollowStream>, Status> {
        let role = Peer::of(&request)?.role;
        Ok(self.feeds.follow(role, request.into_inner()).await?.into())
    }

    async fn accounts(
        &self,
        request: Request<AccountsRequest>,
    ) -> Result<Response<Self::AccountsStream>, Status> {
        Peer::require(&request, CLIENTS)?;
        Ok(self.feeds.accounts(request.get_ref())?.into())
    }
}

pub fn outages(driver: Arc<Driver>) -> OutagesServer<Driver> {
    OutagesServer::from_arc(driver)
}

#[tonic::async_trait]
impl Outages for Driver {
    async fn vouch(&self, request: Request<Vouched>) -> Result<Response<VouchTaken>, Status> {
        let (caller, block) = (Peer::of(&request)?, request.get_ref().block);
        self.tell(|machine, now| machine.handle_call(now, caller, block));
        Ok(VouchTaken {}.into())
    }
}
