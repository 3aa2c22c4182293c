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
use tally_node::{LastHeader, Peer, Role};
use tally_protocol::{AccountId, Entry};
use tally_recovery::Sighting;
use tally_timing::ELECTION;
use tokio::{task::spawn_blocking, time::timeout};
use tonic::{Request, Response, Status, Streaming};

use crate::{
    authority,
    offers::{Grants, Offers},
    register::Registrar,
    restore::Restore,
    serving::Serving,
};

/// A dispatcher reads the paths of old anchors.
pub const READERS: &[Role] = &[Role::Gateway, Role::Operator, Role::Dispatcher];
/// Who may order directives and list the accounts.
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

/// A megabyte.
const ACCOUNTS_PER_PAGE: usize = (1 << 20) / size_of::<AccountRow>();

pub struct Service {
    pub serving: Arc<Serving>,
    /// `None` in a mirror.
    pub voter: Option<Voter>,
}

pub struct Voter {
    pub offers: Offers,
    pub registrar: Arc<Registrar>,
    pub restore: Arc<Restore>,
}

impl Service {
    fn voter(&self) -> Result<&Voter, Status> {
        (self.voter.as_ref()).ok_or_else(|| Status::unimplemented("a mirror orders nothing"))
    }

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
        let network = self.serving.tip.borrow().header.network;
        match Entry::decode(&network, request.get_ref().entry.clone()) {
            Ok(Entry::Directive(signed)) if signed.directive.needs_own_block() => {
                Peer::require(&request, authority::ORDERERS)?;
                self.voter()?.registrar.order(signed).await?;
            }
            entry => {
                Peer::require(&request, CLIENTS)?;
                if let Ok(Entry::Directive(signed)) = entry {
                    self.voter()?.registrar.notarize_bare(&signed);
                }
                self.voter()?
                    .offers
                    .order(request.into_inner().entry)
                    .await?;
            }
        }
        Ok(OrderResponse {}.into())
    }

    async fn offer(
        &self,
        request: Request<Streaming<Offered>>,
    ) -> Result<Response<Grants>, Status> {
        let sender = Peer::require(&request, SENDERS)?;
        let grants = self
            .voter()?
            .offers
            .serve(request.into_inner(), sender)
            .await?;
        Ok(grants.into())
    }

    async fn copy(
        &self,
        request: Request<Streaming<Copied>>,
    ) -> Result<Response<Self::CopyStream>, Status> {
        Peer::require(&request, CLIENTS)?;
        let stash = self.voter()?.offers.driver.stash.clone();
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
        let is_server = matches!(
            Peer::of(&request)?.role,
            Role::Gateway | Role::Dispatcher | Role::Mirror
        );
        let (tip, release) = (self.serving.tip.clone(), request.get_ref().release);
        // The least release may rise while the feed runs.
        let check_release = move || {
            let least = tip.borrow().view.register().least_release();
            match is_server && release < least.into() {
                true => Err(Status::failed_precondition(
                    ApplyError::Outdated(least).to_string(),
                )),
                false => Ok(()),
            }
        };
        check_release()?;
        let keyring = self.serving.keyring.clone();
        let is_found = match (
            &self.voter,
            LastHeader::shown_by(request.get_ref(), &keyring),
        ) {
            (Some(voter), Some(header)) => {
                let seen = Sighting {
                    chain: header.restored_ms,
                    height: header.height,
                    hash: header.hash().0,
                };
                voter.restore.finds(seen).await.unwrap_or(false)
            }
            _ => true,
        };
        self.serving.serving_tip()?;
        if !is_found {
            return Err(Status::unavailable("this replica is behind the caller"));
        }
        _ = timeout(ELECTION, self.serving.feed.wait_for_a_block()).await;
        let mut sent = 0;
        let add_charter = move |mut summary: BlockSummary| {
            let serial = keyring.charter_serial();
            if std::mem::replace(&mut sent, serial) < serial {
                summary.charter = charter_bytes(&keyring);
            }
            summary
        };
        let summaries = self.serving.feed.subscribe(request.into_inner())?;
        let summaries = summaries.map(move |summary| check_release().and(summary));
        Ok(summaries.map_ok(add_charter).boxed().into())
    }

    async fn accounts(
        &self,
        request: Request<AccountsRequest>,
    ) -> Result<Response<Self::AccountsStream>, Status> {
        Peer::require(&request, CLIENTS)?;
        let mut from = AccountId([0; 32]);
        let start = &request.get_ref().from;
        let too_long = || Status::invalid_argument("an account's id has 32 bytes");
        from.0
            .get_mut(..start.len())
            .ok_or_else(too_long)?
            .copy_from_slice(start);
        self.serving.serving_tip()?;
        let serving = self.serving.clone();
        // No old state is kept alive for a slow caller.
        let next = move |from: Option<AccountId>| {
            let serving = serving.clone();
            async move {
                let Some(from) = from else { return Ok(None) };
                let tip = serving.serving_tip()?;
                let page = spawn_blocking(move || Some(accounts_page(&tip.view, from))).await;
                page.map_err(|error| Status::internal(error.to_string()))
            }
        };
        Ok(stream::try_unfold(Some(from), next).boxed().into())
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
