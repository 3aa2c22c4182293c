//! The account's events, and its requests as a list.

use tally_timing::unix_time;

use super::OpenWallet;
use crate::{
    Book, Error, EventPage, RequestPage, RequestStatus,
    store::{ReadTo, Source},
};

impl OpenWallet {
    /// Up to `limit` events after `cursor`, or else after the closed periods. It holds the requests
    /// that have expired or were withdrawn as far as [`end_requests`](Self::end_requests) has found them.
    /// `has_every_request` is false in a pair, unless that last ran while the two were paired.
    pub async fn account_events(
        &self,
        cursor: Option<&str>,
        limit: usize,
        has_every_request: bool,
    ) -> Result<EventPage, Error> {
        let source = Source {
            run: self.run,
            has_every_request,
        };
        let read = || {
            let cursor = cursor.map(str::to_owned);
            self.read_unhidden(move |book: &Book, agreed| {
                let (page, mut unseen) = book.events(cursor.as_deref(), limit, source)?;
                unseen.retain(|at| *at >= agreed);
                Ok((page, unseen))
            })
        };
        self.read_from_cursor(read).await
    }

    /// Makes an event of each request that has ended unpaid, and says whether any was due. It asks the
    /// network only then, so call it every second or so.
    pub async fn end_requests(&self) -> Result<bool, Error> {
        while !self.with(|it| it.store.queue_requests()).await? {}
        let now_ms = unix_time().as_millis() as u64;
        if (self.read(Book::next_request_due).await?).is_none_or(|it| it > now_ms) {
            return Ok(false);
        }
        let mut read_to = self.read_every_payment().await?;
        // A block with a wrong date must not end the requests that later blocks can still pay.
        read_to.time_ms = read_to.time_ms.min(now_ms);
        // In one job, so that no request that is due is passed before it is queued.
        let step = move |it: &mut super::Driver| {
            Ok(it.store.queue_requests()? && it.store.end_requests(read_to)?)
        };
        while !self.with(step).await? {}
        Ok(true)
    }

    /// Catches up, and gives up to `limit` one-time requests in the order of their ids.
    pub async fn requests(
        &self,
        from: Option<String>,
        status: Option<RequestStatus>,
        limit: usize,
    ) -> Result<RequestPage, Error> {
        let read_to = self.read_every_payment().await?;
        self.read(move |book| book.requests(from.as_deref(), status, limit, read_to))
            .await
    }

    /// Gives a recent block up to which no gateway has hidden one.
    async fn read_every_payment(&self) -> Result<ReadTo, Error> {
        self.sync().await?;
        let read_to = self.seen_to().await?;
        self.sync().await?;
        self.finish_cross_check().await?;
        Ok(read_to)
    }
}
