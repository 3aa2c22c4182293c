//! The one-time requests in the order of their ids, which is the same in both files of a pair.

use super::{Judge, ReadTo, RequestStatus, Requested};
use crate::{Book, Error, store::sealed_cursors::CursorSeal};

/// A page looks at no more, so that a rare status holds up no sale.
const MOST_LOOKED_AT: usize = 10_000;

#[derive(Debug, Clone)]
pub struct RequestPage {
    /// Each with its id.
    pub requests: Vec<(String, Requested, RequestStatus)>,
    /// Gives the next page, unless this is the last. A page before the last may be empty.
    pub next: Option<String>,
}

impl Requested {
    /// A withdrawal in a later block may yet turn out to have come after a payment.
    pub(super) fn status_as_of(&self, read_to: ReadTo) -> RequestStatus {
        let read = Self {
            withdrawal_clock_ms: (self.withdrawal_clock_ms).filter(|it| *it <= read_to.clock_ms),
            payments: Vec::new(),
            request: None,
            ..*self
        };
        read.status_at(read_to.time_ms)
    }
}

impl Book {
    /// Up to `limit` of those that this file has made or closed, from the first or from a page's `next`.
    pub(crate) fn requests(
        &self,
        from: Option<&str>,
        wanted: Option<RequestStatus>,
        limit: usize,
        read_to: ReadTo,
    ) -> Result<RequestPage, Error> {
        let _snapshot = self.whole_snapshot()?;
        let (seal, judge) = (CursorSeal::new(self, "requests")?, Judge::new(self)?);
        let mut after: String = from.map_or(Ok(String::new()), |it| seal.read(it))?;
        let mut query = self.connection.prepare_cached(
            "SELECT id FROM made_requests WHERE id > ?1
                UNION SELECT id FROM closed_requests WHERE id > ?1 ORDER BY id",
        )?;
        let (mut requests, mut next) = (Vec::new(), None);
        let ids = query.query_map([after.clone()], |row| row.get::<_, String>(0))?;
        for (looked_at, id) in ids.enumerate() {
            if requests.len() == limit || looked_at == MOST_LOOKED_AT {
                next = Some(seal.write(&after));
                break;
            }
            after = id?;
            let found = self.requested_by(&judge, &after)?.ok_or(Error::Damaged)?;
            let status = found.status_as_of(read_to);
            if wanted.is_none_or(|it| it == status) {
                requests.push((after.clone(), found, status));
            }
        }
        Ok(RequestPage { requests, next })
    }
}
