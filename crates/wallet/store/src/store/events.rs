//! Every change of the account, in one stream.
//!
//! It merges two lists that only grow: what the account's transactions did, which the ledger fixes,
//! and the [endings](super::requests) of its requests. A cursor holds a place in each, so **a reader
//! misses nothing on any file of the account**, though two files may interleave the lists differently.
//!
//! A file that lacks some requests, or has learned of some late, can take a reader past an ending that another
//! file has in its own place. Its cursors then also hold the last place that was sure. Any other file goes
//! back to that, so an ending may come twice.

mod transactions;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::Serialize;
use tally_protocol::Hash;

use super::{
    Book, Incoming, Movement, OpenPeriod,
    cursors::restored_s,
    requests::{Ending, EndingPlace},
    sealed_cursors::CursorSeal,
    statement::StatementRow,
};
use crate::Error;

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
#[serde(tag = "type", content = "data")]
pub enum Happening {
    #[serde(rename = "payment.received")]
    Received(Incoming),
    #[serde(rename = "payment.sent")]
    Sent(Movement),
    #[serde(rename = "payment.refunded")]
    Refunded {
        #[serde(flatten)]
        refund: Movement,
        /// The payment that it gives back, unless that has left the file with a closed period.
        refund_of: Option<Hash>,
        /// The request that that one paid.
        refunded_request: Option<String>,
    },
    /// No order under the key commits, unless it is asked for as a new try.
    #[serde(rename = "payment.failed")]
    Failed {
        key: String,
        /// As in [`Error::code`]. It is `voided` if this file does not know why.
        code: &'static str,
    },
    /// Any other row of the statement.
    #[serde(rename = "balance.changed")]
    Moved(Movement),
    #[serde(rename = "request.expired")]
    Expired {
        request: String,
        amount: Option<u64>,
        expires: Option<u64>,
    },
    #[serde(rename = "request.withdrawn")]
    Withdrawn {
        request: String,
        amount: Option<u64>,
    },
    /// The network was restored from a backup. The earlier events of higher blocks are void.
    #[serde(rename = "blocks.lost")]
    BlocksLost { after_height: u64 },
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct AccountEvent {
    /// The same on every file of the account, and each time that the event is given.
    pub id: String,
    /// Gives the events after this one.
    pub cursor: String,
    /// Of the account's transaction, if one made it.
    pub height: Option<u64>,
    pub time_ms: u64,
    #[serde(flatten)]
    pub what: Happening,
}

#[derive(Debug, Clone, PartialEq, Eq, Serialize)]
pub struct EventPage {
    pub events: Vec<AccountEvent>,
    /// Gives the next page.
    pub cursor: String,
}

#[derive(Clone, Copy, Default, BorshSerialize, BorshDeserialize)]
struct Place {
    /// Of the chain that the reader knows.
    restored_s: u32,
    /// The transaction that it has come to, the start of its id, and how many of its events it has had.
    nonce: u64,
    transaction: [u8; 4],
    passed: u16,
    ending: EndingPlace,
    /// The run that took it further than is sure, and the last place that was.
    doubt: Option<(u32, EndingPlace)>,
}

/// What the file cannot tell of itself.
#[derive(Clone, Copy, Default)]
pub(crate) struct Source {
    /// Tells it from every other file, and from its own backups.
    pub run: u32,
    /// It had all of its partner's requests when it last looked for endings, or it has no partner.
    pub has_every_request: bool,
}

impl Place {
    const WHOLE: u16 = u16::MAX;

    fn move_to(&mut self, row: Option<&StatementRow>, passed: u16) {
        (self.nonce, self.transaction) = row.map(|it| (it.nonce, start_of(it))).unwrap_or_default();
        self.passed = passed;
    }

    /// The first transaction of which it has not had everything.
    fn next_nonce(&self) -> u64 {
        self.nonce + u64::from(self.passed == Self::WHOLE)
    }
}

fn start_of(row: &StatementRow) -> [u8; 4] {
    *row.transaction.0.first_chunk().expect("an id is longer")
}

struct Reader {
    seal: CursorSeal,
    at: Place,
    events: Vec<AccountEvent>,
}

impl Reader {
    fn push(&mut self, id: String, height: Option<u64>, time_ms: u64, what: Happening) {
        self.events.push(AccountEvent {
            id,
            cursor: self.seal.write(&self.at),
            height,
            time_ms,
            what,
        });
    }

    fn push_ending(&mut self, place: EndingPlace, ending: Ending) {
        let (request, amount, expires) = (ending.id, ending.amount, ending.expires);
        let what = match ending.is_withdrawal {
            true => Happening::Withdrawn { request, amount },
            false => Happening::Expired {
                request,
                amount,
                expires,
            },
        };
        self.at.ending = place;
        self.push(
            format!("request-{:016x}", place.name),
            None,
            ending.time_ms,
            what,
        );
    }
}

impl Book {
    /// Up to `limit` events: after a `cursor`, or else after the closed periods. It also gives the
    /// positions that [`statement_and_unseen`](Self::statement_and_unseen) would.
    pub(crate) fn events(
        &self,
        cursor: Option<&str>,
        limit: usize,
        source: Source,
    ) -> Result<(EventPage, Vec<u64>), Error> {
        let _snapshot = self.whole_snapshot()?;
        if self.lacks_summaries()? {
            return Err(Error::NotRead);
        }
        let (mut reader, mut unseen) = (self.reader_at(cursor)?, Vec::new());
        if let Some((_, sure)) = reader.at.doubt.take_if(|(run, _)| *run != source.run) {
            reader.at.ending = sure;
        }
        let mut ending = self.ending_after(reader.at.ending)?;
        let is_sure = |next: &Option<(EndingPlace, _, _)>| {
            Ok::<_, Error>(
                source.has_every_request && self.is_past_displaced(next.as_ref().map(|it| it.0))?,
            )
        };
        if reader.at.doubt.is_some() && is_sure(&ending)? {
            reader.at.doubt = None;
        }
        while reader.events.len() < limit {
            let next = self.summary(reader.at.next_nonce())?;
            let is_due = |it: &mut (_, u64, _)| next.as_ref().is_none_or(|next| it.1 < next.nonce);
            if let Some((place, _, found)) = ending.take_if(is_due) {
                ending = self.ending_after(place)?;
                let doubt = reader.at.doubt.unwrap_or((source.run, reader.at.ending));
                reader.at.doubt = (!is_sure(&ending)?).then_some(doubt);
                reader.push_ending(place, found);
                continue;
            }
            let Some(row) = next else { break };
            let happenings = match self.happenings(&row, &mut unseen) {
                // Another device claimed a note that this one has yet to read.
                Err(Error::NotRead) => break,
                happenings => happenings?,
            };
            let passed = if row.nonce == reader.at.nonce {
                reader.at.passed.into()
            } else {
                0
            };
            let (count, room) = (happenings.len(), limit - reader.events.len());
            let name = format!("{:.24}", row.transaction);
            for (what, number) in happenings.into_iter().zip(1..).skip(passed).take(room) {
                let is_last = usize::from(number) == count;
                reader
                    .at
                    .move_to(Some(&row), if is_last { Place::WHOLE } else { number });
                reader.push(
                    format!("{name}-{number}"),
                    Some(row.height),
                    row.time_ms,
                    what,
                );
            }
            if count <= passed {
                reader.at.move_to(Some(&row), Place::WHOLE);
            }
        }
        let (cursor, events) = (reader.seal.write(&reader.at), reader.events);
        Ok((EventPage { events, cursor }, unseen))
    }

    /// Whether a reader at `cursor` has had the events of all that period's transactions.
    pub(crate) fn events_have_passed(
        &self,
        cursor: Option<&str>,
        period: OpenPeriod,
    ) -> Result<bool, Error> {
        match self.reader_at(cursor) {
            Ok(it) => Ok(it.events.is_empty() && it.at.next_nonce() > period.last_nonce),
            Err(Error::UnknownPage | Error::PeriodClosed { .. }) => Ok(false),
            Err(error) => Err(error),
        }
    }

    /// If blocks were lost since `cursor` was given out, it has that event already.
    fn reader_at(&self, cursor: Option<&str>) -> Result<Reader, Error> {
        let (seal, closed) = (CursorSeal::new(self, "events")?, self.closed()?);
        let restored_ms = self.restored_ms()?;
        let mut start = Place {
            restored_s: u32::try_from(restored_ms / 1000).unwrap_or(u32::MAX),
            ..Place::default()
        };
        start.move_to(self.summary(closed.nonce)?.as_ref(), Place::WHOLE);
        start.ending.at_ms = closed.time_ms;
        let at: Place = cursor.map_or(Ok(start), |it| seal.read(it))?;
        let mut reader = Reader {
            seal,
            at,
            events: Vec::new(),
        };
        if at.restored_s > start.restored_s {
            return Err(Error::UnknownPage);
        }
        if at.restored_s < start.restored_s {
            let survivor = self.last_transaction_on(at.restored_s.into())?;
            let is_past_closing = (at.nonce, at.transaction) == (start.nonce, start.transaction);
            if at.nonce > survivor.as_ref().map_or(0, |it| it.nonce) && !is_past_closing {
                reader.at.move_to(survivor.as_ref(), Place::WHOLE);
            }
            reader.at.restored_s = start.restored_s;
            let what = Happening::BlocksLost {
                after_height: survivor.map_or(0, |it| it.height),
            };
            reader.push(format!("lost-{restored_ms}"), None, restored_ms, what);
        }
        if reader.at.next_nonce() <= closed.nonce {
            // It is still to hear of any loss, and of the endings that it has not had.
            let rest = Place {
                restored_s: at.restored_s,
                ending: at.ending,
                doubt: at.doubt,
                ..start
            };
            return Err(Error::PeriodClosed {
                cursor: reader.seal.write(&rest),
            });
        }
        let transaction = self.summary(reader.at.nonce)?.map(|it| start_of(&it));
        match reader.at.nonce == 0 || transaction == Some(reader.at.transaction) {
            true => Ok(reader),
            false => Err(Error::UnknownPage),
        }
    }

    /// The last one that was made before the chain was restored any later than in that second.
    fn last_transaction_on(&self, second: u64) -> Result<Option<StatementRow>, Error> {
        let sql = "SELECT body FROM statement ORDER BY nonce DESC";
        let mut query = self.connection.prepare_cached(sql)?;
        let mut rows =
            query.query_and_then([], |row| super::rows::column::<StatementRow>(row, 0))?;
        let is_later = |it: &StatementRow| restored_s(it.nonce, it.cursors.0) > second;
        rows.find(|it| !it.as_ref().is_ok_and(is_later)).transpose()
    }
}
