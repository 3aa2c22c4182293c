//! The notary, through the replicas. Only they know where it is, and hold its keys.

use bytes::Bytes;
use futures::future::select_ok;
use tally_api::pb::{
    ClaimChainRequest, NotarizedOrder, NotarizedRequest, NotaryHead, ReadNotaryRequest,
    restore_client::RestoreClient,
};
use tally_protocol::decode;
use tally_recovery::Head;
use tally_timing::RESTART;
use tokio::time::timeout;
use tonic::{Response, transport::Channel};

use crate::Operator;

/// No replica could use the notary. It says why.
#[derive(Debug, derive_more::Display)]
#[display("no replica can use the notary: {_0}")]
pub struct NotaryDown(String);

impl std::error::Error for NotaryDown {}

impl Operator {
    /// Stores an order for good unless its name is taken, and returns what the name holds.
    pub async fn notarize(&self, name: &str, order: Bytes) -> Result<Bytes, NotaryDown> {
        let name = name.to_owned();
        let store = |mut it: RestoreClient<_>, request| async move { it.notarize(request).await };
        let held = self.ask_notary(NotarizedOrder { name, order }, store);
        Ok(held.await?.order)
    }

    /// The orders whose names are `from` or later, by name.
    pub async fn notarized(&self, from: &str) -> Result<Vec<(String, Bytes)>, NotaryDown> {
        let read = |mut it: RestoreClient<_>, request| async move { it.notarized(request).await };
        let (mut orders, mut from) = (Vec::new(), from.to_owned());
        loop {
            let page = self.ask_notary(NotarizedRequest { from }, read).await?;
            let Some(last) = page.orders.last() else {
                return Ok(orders);
            };
            from = format!("{}\0", last.name);
            orders.extend(page.orders.into_iter().map(|it| (it.name, it.order)));
        }
    }

    /// `None` if the notary knows nothing of the network.
    pub async fn notary_head(&self) -> Result<Option<Head>, NotaryDown> {
        let read = self.read_notary().await?;
        decode("notary's head", &read.head).map_err(|error| NotaryDown(error.to_string()))
    }

    pub(crate) async fn read_notary(&self) -> Result<NotaryHead, NotaryDown> {
        let read = |mut it: RestoreClient<_>, request| async move { it.read_notary(request).await };
        self.ask_notary(ReadNotaryRequest {}, read).await
    }

    /// Makes `chain` the next after `head`, unless another resume has been quicker.
    pub(crate) async fn claim_chain(
        &self,
        head: Option<Head>,
        chain: u64,
    ) -> Result<(), NotaryDown> {
        let claims = head.map_or(0, |it| it.claims);
        let claim =
            |mut it: RestoreClient<_>, request| async move { it.claim_chain(request).await };
        (self
            .ask_notary(ClaimChainRequest { claims, chain }, claim)
            .await)
            .map(drop)
    }

    /// Asks every replica at once, and takes the first answer.
    async fn ask_notary<Q: Clone, A, F: Future<Output = tonic::Result<Response<A>>>>(
        &self,
        request: Q,
        call: impl Fn(RestoreClient<Channel>, Q) -> F,
    ) -> Result<A, NotaryDown> {
        let channels = self.folder().replica_channels();
        let channels = channels.map_err(|error| NotaryDown(format!("{error:#}")))?;
        let calls = channels.into_iter().map(|channel| {
            let client = RestoreClient::new(channel).max_decoding_message_size(usize::MAX);
            Box::pin(call(client, request.clone()))
        });
        match timeout(RESTART, select_ok(calls)).await {
            Ok(Ok((answer, _))) => Ok(answer.into_inner()),
            Ok(Err(status)) => Err(NotaryDown(status.message().to_owned())),
            Err(_) => Err(NotaryDown(format!("no answer in {RESTART:?}"))),
        }
    }
}
