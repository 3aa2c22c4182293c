//! The streams on which entries are offered: the leader takes them, and a follower relays them.

use std::{collections::BTreeMap, time::Duration};

use bytes::Bytes;
use tally_api::{Cause, Refusal, pb::Offered};
use tally_proof::Verifier;
use tally_protocol::{Entry, Orders};
use tally_timing::ELECTION;

use super::{Output, Replica};
use crate::rules::StreamId;

/// A stream waits out an election, which spares its gateway a search.
const WAIT_FOR_LEADER: Duration = ELECTION.checked_div(2).unwrap();

/// Who opened a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sender {
    Gateway,
    /// A follower that relays it, or an operator with a directive. It is not relayed from here.
    Direct,
}

/// One message of a stream, with its entries checked.
pub struct Offer {
    entries: Vec<Entry>,
    orders: Option<Orders>,
    /// What a gateway says beside its entries.
    hint: Option<Offered>,
}

impl Offer {
    pub fn check(verifier: &Verifier, offered: Offered) -> Result<Self, Refusal> {
        let entries = (offered.entries.iter()).map(|bytes| check(verifier, bytes.clone()));
        let entries: Vec<_> = entries.collect::<Result<_, _>>()?;
        if entries.iter().any(Entry::needs_own_block) {
            let why = "this directive cannot keep its place among batches: send it with Order";
            return Err(Refusal::new(Cause::Malformed, why));
        }
        let orders = (!offered.orders.is_empty()).then(|| check(verifier, offered.orders.clone()));
        let misplaced = || Refusal::new(Cause::Malformed, "orders have a field to themselves");
        let orders = match orders.transpose()? {
            _ if entries.iter().any(|it| matches!(it, Entry::Orders(_))) => return Err(misplaced()),
            Some(Entry::Orders(orders)) => Some(orders),
            Some(_) => return Err(misplaced()),
            None => None,
        };
        Ok(Self {
            entries,
            orders,
            hint: Some(offered),
        })
    }

    pub fn directive(verifier: &Verifier, bytes: Bytes) -> Result<Self, Refusal> {
        match check(verifier, bytes)? {
            directive @ Entry::Directive(_) => Ok(Self {
                entries: vec![directive],
                orders: None,
                hint: None,
            }),
            _ => {
                let why = "only a directive can be ordered alone: send batches with Offer";
                Err(Refusal::new(Cause::Malformed, why))
            }
        }
    }

    pub fn entries(&self) -> &[Entry] {
        &self.entries
    }
}

fn check(verifier: &Verifier, bytes: Bytes) -> Result<Entry, Refusal> {
    if Entry::is_close(&bytes) {
        let why = "only the leader closes blocks";
        return Err(Refusal::new(Cause::Malformed, why));
    }
    Ok(verifier.verify_entry_bytes(bytes)?.into_inner())
}

pub type Streams = BTreeMap<StreamId, Route>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Route {
    Waiting { sender: Sender, until: Duration },
    Taken,
    Relayed { leader: u32, term: u64 },
}

impl Replica {
    /// `stream` has not been used before. Its offers wait for its first grant.
    pub fn handle_opened(&mut self, now: Duration, stream: StreamId, sender: Sender) {
        let until = now + WAIT_FOR_LEADER;
        (self.streams).insert(stream, Route::Waiting { sender, until });
    }

    pub fn handle_closed(&mut self, stream: StreamId) {
        self.streams.remove(&stream);
        self.lead.promising.handle_ended(stream);
        if let Some(sequencer) = &mut self.lead.sequencer {
            sequencer.handle_ended(stream);
        }
    }

    pub fn handle_offer(&mut self, now: Duration, stream: StreamId, offer: Offer) {
        if self.streams.get(&stream) == Some(&Route::Taken)
            && let Err(refusal) = self.take_offer(now, stream, offer)
        {
            self.end_stream(stream, refusal);
        }
    }

    fn take_offer(&mut self, now: Duration, stream: StreamId, offer: Offer) -> Result<(), Refusal> {
        if let (Some(sequencer), Some(hint)) = (&mut self.lead.sequencer, &offer.hint) {
            sequencer.handle_hint(now, stream, hint);
            self.lead.promising.handle_hint(now, stream, hint);
            if let (Some(orders), None) = (offer.orders, self.health.permit.hold) {
                (self.lead.promising).handle_orders(now, &self.standing, orders);
            }
        }
        let no_credit = "the sender has no credit left in this block";
        for entry in offer.entries {
            if let (Entry::Batch(_), Some(why)) = (&entry, self.health.permit.hold) {
                return Err(Refusal::new(Cause::Unavailable, why));
            }
            (self.lead.take(now, stream, entry))
                .map_err(|_| Refusal::new(Cause::Overloaded, no_credit))?;
        }
        Ok(())
    }

    pub(super) fn route_streams(&mut self, now: Duration) {
        let other_leader = self.log.leader.filter(|leader| *leader != self.index);
        let term = self.log.term;
        let mut ended = Vec::new();
        for (&stream, route) in &mut self.streams {
            match (*route, &mut self.lead.sequencer, other_leader) {
                (Route::Waiting { .. }, Some(sequencer), _) => {
                    sequencer.handle_opened(stream);
                    *route = Route::Taken;
                }
                (
                    Route::Waiting {
                        sender: Sender::Gateway,
                        ..
                    },
                    _,
                    Some(leader),
                ) => {
                    self.outputs.push_back(Output::Relay { stream, leader });
                    *route = Route::Relayed { leader, term };
                }
                (Route::Waiting { until, .. }, _, None) if now < until => {}
                (Route::Taken, ..) => {}
                (_, _, Some(leader)) if *route == (Route::Relayed { leader, term }) => {}
                _ => ended.push(stream),
            }
        }
        (ended.into_iter()).for_each(|stream| self.end_stream(stream, self.not_leader()));
    }

    pub(super) fn end_taken_streams(&mut self) {
        let taken = self.streams.iter().filter(|(_, it)| **it == Route::Taken);
        for stream in Vec::from_iter(taken.map(|(stream, _)| *stream)) {
            self.end_stream(stream, self.not_leader());
        }
    }

    fn end_stream(&mut self, stream: StreamId, refusal: Refusal) {
        self.handle_closed(stream);
        self.outputs.push_back(Output::EndStream(stream, refusal));
    }

    pub(super) fn not_leader(&self) -> Refusal {
        let why = "this replica does not lead, and what it has not reported as stored may still be";
        Refusal {
            leader: self.log.leader,
            ..Refusal::new(Cause::NotLeader, why)
        }
    }
}
