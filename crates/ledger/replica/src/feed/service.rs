//! The `Watch` and `Follow` calls, and who may make them.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream::BoxStream};
use tally_api::{
    MAX_MESSAGE_BYTES, charter_bytes,
    pb::{
        BlockSummary, FollowRequest, Interest, Opening, Slice,
        watches_server::{Watches, WatchesServer},
    },
};
use tally_ledger::ApplyError;
use tally_node::{LastHeader, Peer, Role};
use tally_recovery::Sighting;
use tally_timing::{ELECTION, SLOWEST_ANSWER};
use tokio::time::timeout;
use tonic::{Request, Response, Status, Streaming};

use super::whole;
use crate::{driver::Driver, restore::Restore};

#[derive(Clone)]
pub struct Feeds {
    pub driver: Arc<Driver>,
    pub restore: Arc<Restore>,
}

/// One caller, whom the register may shut out while its stream runs.
struct Subscriber {
    driver: Arc<Driver>,
    /// `None` for a caller that is no server, and may be of any release.
    release: Option<u32>,
    charter_sent: u32,
}

impl Subscriber {
    fn check_release(&self) -> Result<(), Status> {
        let least = self.driver.tip.borrow().view.register().least_release();
        let least = least.max(tally_protocol::OLDEST_SERVER_RELEASE);
        match self.release.is_some_and(|it| it < least.into()) {
            true => Err(Status::failed_precondition(
                ApplyError::Outdated(least).to_string(),
            )),
            false => Ok(()),
        }
    }

    /// Call it for each block. Returns the newest charter, unless the stream has carried that.
    fn pass_block(&mut self) -> Result<Bytes, Status> {
        self.check_release()?;
        let serial = self.driver.keyring.charter_serial();
        let is_news = std::mem::replace(&mut self.charter_sent, serial) < serial;
        let charter = is_news.then(|| charter_bytes(&self.driver.keyring));
        Ok(charter.unwrap_or_default())
    }
}

impl Feeds {
    pub fn into_server(self) -> WatchesServer<Self> {
        WatchesServer::new(self).max_decoding_message_size(MAX_MESSAGE_BYTES)
    }

    /// The caller's last header is looked for first, since it may show that blocks were lost.
    async fn admit(&self, role: Role, opening: &Opening) -> Result<Subscriber, Status> {
        let is_server = matches!(role, Role::Gateway | Role::Dispatcher | Role::Mirror);
        let subscriber = Subscriber {
            driver: self.driver.clone(),
            release: is_server.then_some(opening.release),
            charter_sent: 0,
        };
        subscriber.check_release()?;
        let mut is_found = true;
        if let Some(header) = LastHeader::shown_by(opening, &self.driver.keyring) {
            let seen = Sighting {
                chain: header.restored_ms,
                height: header.height,
                hash: header.hash().0,
            };
            is_found = self.restore.finds(seen).await.unwrap_or(false);
        }
        self.driver.serving_tip()?;
        if !is_found {
            return Err(Status::unavailable("this replica is behind the caller"));
        }
        _ = timeout(ELECTION, self.driver.headers.wait_for_a_block()).await;
        Ok(subscriber)
    }

    pub async fn follow(
        &self,
        role: Role,
        request: FollowRequest,
    ) -> Result<BoxStream<'static, Result<BlockSummary, Status>>, Status> {
        let opening = Opening {
            from_height: request.from_height,
            last_header: request.last_header.clone(),
            charter: request.charter.clone(),
            release: request.release,
            run: 0,
        };
        let mut subscriber = self.admit(role, &opening).await?;
        let (driver, headers_only) = (self.driver.clone(), request.headers_only);
        let check_is_served = move || match headers_only {
            true => Ok(()),
            false => whole::check_is_served(&driver.tip.borrow().view),
        };
        check_is_served()?;
        let pass = move |summary: Result<_, Status>| {
            let charter = subscriber.pass_block()?;
            check_is_served()?;
            Ok(BlockSummary {
                charter,
                ..summary?
            })
        };
        Ok(self.driver.headers.subscribe(request)?.map(pass).boxed())
    }
}

#[tonic::async_trait]
impl Watches for Feeds {
    type WatchStream = BoxStream<'static, Result<Slice, Status>>;

    async fn watch(
        &self,
        request: Request<Streaming<Interest>>,
    ) -> Result<Response<Self::WatchStream>, Status> {
        let (role, mut interests) = (Peer::of(&request)?.role, request.into_inner());
        let unopened = || Status::invalid_argument("a stream begins with an opening");
        let first = timeout(SLOWEST_ANSWER, interests.message()).await;
        let first = first.map_err(|_| unopened())??.ok_or_else(unopened)?;
        let opening = first.opening.as_ref().ok_or_else(unopened)?;
        let mut subscriber = self.admit(role, opening).await?;
        let pass = move |slice: Result<Slice, Status>| {
            let mut slice = slice?;
            if let Some(block) = &mut slice.block {
                block.charter = subscriber.pass_block()?;
            }
            Ok(slice)
        };
        let slices = self.driver.slicer.open(first, interests);
        Ok(slices.map(pass).boxed().into())
    }
}
