//! The gateways' calls, by which an outage is measured after every replica's machine has restarted.
//!
//! A leap ends the payments that gateways have accepted, so it waits for their word. Until one has
//! called, no payment can arrive, and that wait costs nothing.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tally_api::pb::LastBlock;
use tally_protocol::Header;
use tally_timing::{RESTART, STALL};

use super::{Clocks, Outage};
use crate::wire::{GatewayCall, Reckoning};

/// A block takes less to reach a gateway, and two dates that are kept right differ by less.
const SAME_OUTAGE: Duration = STALL;
/// Once one gateway has called, payments wait this long for the others, which may be gone for good.
const WAIT_FOR_THE_REST: Duration = RESTART;

/// A gateway, and the peer that it has called if not this replica.
type Way = (u32, Option<u32>);

#[derive(Debug, Default)]
pub struct Callers {
    /// The register's gateways.
    pub expected: BTreeSet<u32>,
    first_call: Option<Duration>,
    /// Each caller's count if it has one, and when that came.
    counts: BTreeMap<Way, Option<(Reckoning, Duration)>>,
}

impl Callers {
    /// A gateway that has just started knows no `block`.
    pub fn handle_call(&mut self, now: Duration, gateway: u32, block: Option<LastBlock>) {
        let count = block.map(|it| Reckoning {
            since_ms: it.clock_ms,
            now_ms: it.clock_ms.saturating_add(it.age_ms),
            is_by_date: false,
        });
        self.note(now, (gateway, None), count);
    }

    /// A gateway that cannot reach the leader still pays through a follower.
    pub fn handle_peers(&mut self, now: Duration, peer: u32, calls: &[GatewayCall]) {
        (calls.iter()).for_each(|it| self.note(now, (it.gateway, Some(peer)), it.chain_clock));
    }

    fn note(&mut self, now: Duration, way: Way, count: Option<Reckoning>) {
        self.first_call.get_or_insert(now);
        let known = self.counts.entry(way).or_default();
        *known = count.map(|it| (it, now)).or(*known);
    }

    /// For the peers.
    pub fn own(&self, now: Duration) -> Vec<GatewayCall> {
        let own = self.counts.iter().filter(|((_, peer), _)| peer.is_none());
        own.map(|(&(gateway, _), count)| GatewayCall {
            gateway,
            chain_clock: count.map(|(it, at)| it.after(now - at)),
        })
        .collect()
    }

    /// A gateway may be a thief's, and a date may be wrong. So an outage counts only if both give its length.
    /// The leader's date and the `last` block's are each one machine's, so most replicas' dates will do instead.
    pub fn outage(&self, now: Duration, date_ms: u64, last: &Header, clocks: &Clocks) -> Outage {
        let by_date = date_ms.checked_sub(last.time_ms).map(Duration::from_millis);
        let length_by = |it: Reckoning| it.measure(last.clock());
        let agrees = |count: &Reckoning| {
            let fits = |by_date: Option<Duration>| {
                (length_by(*count).zip(by_date)).is_some_and(|(a, b)| a.abs_diff(b) <= SAME_OUTAGE)
            };
            fits(by_date) || clocks.most_dates(now, date_ms, |it| fits(length_by(it)))
        };
        let counts = (self.counts.values().flatten()).map(|(it, at)| it.after(now - *at));
        Outage::since(last.clock(), counts.filter(agrees))
    }

    /// Whether one that has not called yet is still waited for, or a replica whose date may confirm a count.
    pub fn are_awaited(&self, now: Duration, clocks: &Clocks) -> bool {
        let has_called = |gateway: &u32| self.counts.keys().any(|(it, _)| it == gateway);
        let lacks_a_date = self.counts.values().any(Option::is_some) && !clocks.are_all_heard(now);
        (self.first_call).is_none_or(|at| now < at + WAIT_FOR_THE_REST)
            && (lacks_a_date || !self.expected.iter().all(has_called))
    }
}
