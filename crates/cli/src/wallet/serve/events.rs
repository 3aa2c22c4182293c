//! The account's events, for those who ask for them.

use std::{
    sync::{Arc, atomic::Ordering::SeqCst},
    time::Duration,
};

use axum::{Json, extract::State};
use tally_wallet::{Error, EventPage};
use tokio::time::sleep;

use super::{
    Api, Shared,
    answers::{JsonResult, Parameters},
    pair::Role,
    reads::{WhichPage, page_size, wait_for_page},
};

const USUAL_PAGE: usize = 1000;
const END_REQUESTS_EVERY: Duration = Duration::from_millis(500);

impl Api {
    fn is_parted(&self) -> bool {
        let role = self.pair.as_ref().map(|it| it.shown_role());
        matches!(role, Some(Role::Alone | Role::Undecided))
    }

    pub(super) async fn events(
        &self,
        cursor: Option<&str>,
        limit: usize,
    ) -> Result<EventPage, Error> {
        let has_every_request = self.has_ended_every_request.load(SeqCst) && !self.is_parted();
        (self.wallet.account_events(cursor, limit, has_every_request)).await
    }
}

pub async fn list(
    State(api): Shared,
    Parameters(which): Parameters<WhichPage>,
) -> JsonResult<EventPage> {
    let limit = page_size(which.limit, USUAL_PAGE)?;
    _ = api.keeps_events.set(());
    let read = || api.events(which.cursor.as_deref(), limit);
    let has_any = |it: &EventPage| !it.events.is_empty();
    Ok(Json(
        wait_for_page(&api.news.events, which.wait_ms, read, has_any).await?,
    ))
}

/// A follower does it too, so that it has the same events when it takes over.
pub async fn end_requests(api: Arc<Api>) {
    if api.pair.is_none() {
        api.keeps_events.wait().await;
    }
    loop {
        let is_wanted = api.pair.as_ref().is_none_or(|pair| {
            let is_asked_here = api.keeps_events.initialized();
            let is_asked = pair.keeps_events.fetch_or(is_asked_here, SeqCst) || is_asked_here;
            // Until then it may lack requests, whose endings would come out of their places.
            is_asked && pair.shown_role() != Role::Undecided
        });
        if is_wanted {
            let was_parted = api.is_parted();
            api.has_ended_every_request.fetch_and(!was_parted, SeqCst);
            // A network that is away is asked again, and a wallet that has stopped ends the server.
            let ended = api.wallet.end_requests().await;
            let is_whole = ended.is_ok() && !was_parted && !api.is_parted();
            api.has_ended_every_request.store(is_whole, SeqCst);
            if !matches!(ended, Ok(false)) {
                api.news.events.send_replace(());
            }
        }
        sleep(END_REQUESTS_EVERY).await;
    }
}
