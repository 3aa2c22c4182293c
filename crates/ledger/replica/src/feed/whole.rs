//! The whole feed and the list of every account, which only servers of release 0.6.0 ask for.
//!
//! Nothing is made for them until one asks, and both end with the upgrade from that release.

use std::sync::Weak;

use bytes::Bytes;
use futures::{StreamExt, stream, stream::BoxStream};
use tally_api::{
    AccountRow,
    pb::{AccountsPage, AccountsRequest, BlockSummary, FollowRequest},
};
use tally_ledger::View;
use tally_protocol::{AccountId, encode};
use tally_watch::Block;
use tokio::task::spawn_blocking;
use tonic::Status;

use super::service::Feeds;

/// A megabyte.
const ACCOUNTS_PER_PAGE: usize = (1 << 20) / size_of::<AccountRow>();

/// Adds the lists that are `wanted`. `None` if the block is no longer kept.
pub(super) fn fill_in(
    mut summary: BlockSummary,
    block: &Weak<Block>,
    wanted: &FollowRequest,
) -> Option<BlockSummary> {
    if wanted.headers_only {
        return Some(summary);
    }
    let whole = &block.upgrade()?.contents;
    summary.accepted = Bytes::copy_from_slice(bytemuck::cast_slice(whole.transactions.leaves()));
    let rejected = Vec::from_iter(whole.rejected.iter().map(|(_, id, why)| (*id, *why)));
    summary.rejected = encode(&rejected).into();
    if wanted.changes {
        summary.changes = Bytes::copy_from_slice(bytemuck::cast_slice(&whole.changes));
    }
    if wanted.notes {
        summary.notes = whole.notes.clone();
    }
    Some(summary)
}

/// Nobody is served either once the register has shut release 0.6.0 out.
pub(super) fn check_is_served(tip: &View) -> Result<(), Status> {
    let ended = "the whole feed has ended with the upgrade from release 0.6.0: call Watch";
    match tip.register().least_release() {
        ..=6 => Ok(()),
        _ => Err(Status::failed_precondition(ended)),
    }
}

impl Feeds {
    pub fn accounts(
        &self,
        request: &AccountsRequest,
    ) -> Result<BoxStream<'static, Result<AccountsPage, Status>>, Status> {
        let mut from = AccountId([0; 32]);
        let too_long = || Status::invalid_argument("an account's id has 32 bytes");
        let start = from.0.get_mut(..request.from.len()).ok_or_else(too_long)?;
        start.copy_from_slice(&request.from);
        check_is_served(&self.driver.serving_tip()?.view)?;
        let feeds = self.clone();
        // No old state is kept alive for a slow caller.
        let next = move |from: Option<AccountId>| {
            let feeds = feeds.clone();
            async move {
                let Some(from) = from else { return Ok(None) };
                let tip = feeds.driver.serving_tip()?;
                check_is_served(&tip.view)?;
                let page = spawn_blocking(move || Some(accounts_page(&tip.view, from))).await;
                page.map_err(|error| Status::internal(error.to_string()))
            }
        };
        Ok(stream::try_unfold(Some(from), next).boxed())
    }
}

/// Also returns where the next page begins.
fn accounts_page(view: &View, from: AccountId) -> (AccountsPage, Option<AccountId>) {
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
