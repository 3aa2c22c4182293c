//! The `Replica` service, which gateways and operators call.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream, stream::BoxStream};
use tally_api::{
    AccountRow, MAX_MESSAGE_BYTES, charter_bytes,
    pb::{
        AccountsPage, AccountsRequest, BlockSummary, Copied, CopyTaken, FollowRequest, Offered,
        OrderRequest, OrderResponse,
        replica_server::{Replica, ReplicaServer},
    },
};
use tally_ledger::{ApplyError, View};
use tally_node::{Peer, Role};
use tally_protocol::{AccountId, Entry};
use tally_timing::ELECTION;
use tokio::{task::spawn_blocking, time::timeout};
use tonic::{Request, Response, Status, Streaming};

use crate::{
    authority,
    driver::Driver,
    offers::{Grants, Offers},
    register::Registrar,
};

/// A dispatcher reads the paths of old anchors.
pub const READERS: &[Role] = &[Role::Gateway, Role::Operator, Role::Dispatcher];
/// Who may order directives and list the accounts.
const CLIENTS: &[Role] = &[Role::Gateway, Role::Operator];
/// Followers relay the gateways' entries.
const SENDERS: &[Role] = &[Role::Gateway, Role::Operator, Role::Replica];
/// Dispatchers follow the feed too, for references and revoked keys.
pub const CALLERS: &[Role] = &[
    Role::Gateway,
    Role::Operator,
    Role::Replica,
    Role::Dispatcher,
    Role::Officer,
];

/// A megabyte.
const ACCOUNTS_PER_PAGE: usize = (1 << 20) / size_of::<AccountRow>();

pub struct Service {
    pub offers: Offers,
    pub registrar: Arc<Registrar>,
    pub driver: Arc<Driver>,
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
        let network = self.driver.tip.borrow().header.network;
        match Entry::decode(&network, request.get_ref().entry.clone()) {
            Ok(Entry::Directive(signed)) if signed.directive.needs_own_block() => {
                Peer::require(&request, authority::ORDERERS)?;
                self.registrar.order(signed).await?;
            }
            _ => {
                Peer::require(&request, CLIENTS)?;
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
        let stash = self.driver.stash.clone();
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
        let least = self.driver.tip.borrow().view.register().least_release();
        let is_server = matches!(Peer::of(&request)?.role, Role::Gateway | Role::Dispatcher);
        if is_server && request.get_ref().release < least.into() {
            return Err(Status::failed_precondition(
                ApplyError::Outdated(least).to_string(),
            ));
        }
        let keyring = self.driver.keyring.clone();
        self.driver.serving_tip()?;
        _ = timeout(ELECTION, self.driver.feed.wait_for_a_block()).await;
        let mut sent = 0;
        let add_charter = move |mut summary: BlockSummary| {
            let serial = keyring.charter_serial();
            if std::mem::replace(&mut sent, serial) < serial {
                summary.charter = charter_bytes(&keyring);
            }
            summary
        };
        let summaries = self.driver.feed.subscribe(request.into_inner())?;
        Ok(summaries.map_ok(add_charter).boxed().into())
    }

    async fn accounts(
        &self,
        request: Request<AccountsRequest>,
    ) -> Result<Response<Self::AccountsStream>, Status> {
        Peer::require(&request, CLIENTS)?;
        let view = self.driver.serving_tip()?.view.clone();
        // A page is made only when the last has been taken.
        let next = move |from: Option<AccountId>| {
            let view = view.clone();
            async move {
                let page = spawn_blocking(move || Some(accounts_page(&view, from?))).await;
                page.map_err(|error| Status::internal(error.to_string()))
            }
        };
        Ok((stream::try_unfold(Some(AccountId([0; 32])), next).boxed()).into())
    }
}

/// Also returns where the next page begins.
pub fn accounts_page(view: &View, from: AccountId) -> (AccountsPage, Option<AccountId>) {
    let mut accounts = view.accounts_from(from);
    let rows: Vec<_> = (accounts.by_ref().take(ACCOUNTS_PER_PAGE))
        .map(|(id, leaf)| AccountRow::new(&id, leaf.nonce, &leaf.commitment))
        .collect();
    let page = AccountsPage {
        height: view.height(),
        rows: Bytes::copy_from_slice(bytemuck::cast_slice(&rows)),
    };
    (page, accounts.next().map(|(id, _)| id))
}
