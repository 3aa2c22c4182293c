//! The word of gateways, dispatchers and mirrors, by which an outage is measured after every replica's
//! machine has restarted.
//!
//! Any one role's keys may be a thief's, and dates may be wrong. So a count stands only if the dates or
//! a node of another role give the same. Without one the clock leaps, which ends every reservation.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use tally_api::pb::BlockAge;
use tally_node::{Peer, Role};
use tally_protocol::{Header, Register};
use tally_timing::{READING_LIFE, RESTART, STALL};

use super::{Clocks, Outage};
use crate::wire::{Call, Reckoning};

/// A block takes less to reach a node, and two dates that are kept right differ by less.
const SAME_OUTAGE: Duration = STALL;
/// Until a gateway has called no payment can arrive, so that wait costs nothing. Payments then wait this
/// long for the other nodes, which may be gone for good: without promises to keep, and with them.
const WAIT_FOR_THE_REST: [Duration; 2] = [READING_LIFE, RESTART];

/// A node, and the peer that it has called if not this replica.
type Way = (Peer, Option<u32>);

#[derive(Debug, Default)]
pub struct Callers {
    pub expected: BTreeSet<Peer>,
    /// A gateway's.
    first_call: Option<Duration>,
    /// Each caller's count if it has one, and when that came.
    counts: BTreeMap<Way, Option<(Reckoning, Duration)>>,
}

impl Callers {
    pub const ROLES: [Role; 3] = [Role::Gateway, Role::Dispatcher, Role::Mirror];

    /// In release 0.6.0 only gateways call.
    pub fn expect(&mut self, register: &Register) {
        let others = register
            .nodes()
            .keys()
            .filter(|it| !register.is_dismissed(it));
        let others = others.filter_map(|name| name.parse::<Peer>().ok());
        let calls =
            |it: &Peer| Self::ROLES[1..].contains(&it.role) && register.allows_reservations();
        let gateways = register.gateways().into_iter().map(Peer::gateway);
        self.expected = gateways.chain(others.filter(calls)).collect();
    }

    pub fn expected_gateways(&self) -> usize {
        let expected = self.expected.iter();
        expected.filter(|it| it.role == Role::Gateway).count()
    }

    /// A node that has just started knows no `block`.
    pub fn handle_call(&mut self, now: Duration, caller: Peer, block: Option<BlockAge>) {
        let count = block.map(|it| Reckoning {
            since_ms: it.clock_ms,
            now_ms: it.clock_ms.saturating_add(it.age_ms),
        });
        self.note(now, (caller, None), count);
    }

    /// A node may reach only a follower.
    pub fn handle_peers(&mut self, now: Duration, peer: u32, role: Role, calls: &[Call]) {
        for it in calls {
            self.note(now, (Peer::new(role, it.index), Some(peer)), it.chain_clock);
        }
    }

    fn note(&mut self, now: Duration, way: Way, count: Option<Reckoning>) {
        if way.0.role == Role::Gateway {
            self.first_call.get_or_insert(now);
        }
        let known = self.counts.entry(way).or_default();
        *known = count.map(|it| (it, now)).or(*known);
    }

    /// For the peers.
    pub fn own(&self, now: Duration, role: Role) -> Vec<Call> {
        let own = (self.counts.iter()).filter(|((it, peer), _)| it.role == role && peer.is_none());
        own.map(|((caller, _), count)| Call {
            index: caller.index,
            chain_clock: count.map(|(it, at)| it.after(now - at)),
        })
        .collect()
    }

    /// The leader's date and the `last` block's are each one machine's, so most replicas' dates will do instead.
    pub fn outage(&self, now: Duration, date_ms: u64, last: &Header, clocks: &Clocks) -> Outage {
        let by_date = date_ms.checked_sub(last.time_ms).map(Duration::from_millis);
        let length_by = |it: Reckoning| it.measure(last.clock());
        let counts = self.counts.iter().filter_map(|((caller, _), count)| {
            count.map(|(it, at)| (caller.role, it.after(now - at)))
        });
        let is_confirmed = |&(role, count): &(Role, Reckoning)| {
            let fits = |other: Option<Duration>| {
                (length_by(count).zip(other)).is_some_and(|(a, b)| a.abs_diff(b) <= SAME_OUTAGE)
            };
            fits(by_date)
                || clocks.most_dates(now, date_ms, |it| fits(length_by(it)))
                || (counts.clone()).any(|(other, it)| other != role && fits(length_by(it)))
        };
        let confirmed = counts.clone().filter(is_confirmed);
        Outage::since(last.clock(), confirmed.map(|(_, it)| it))
    }

    /// Whether one that has not called yet is still waited for, or a replica whose date may confirm a count.
    pub fn are_awaited(&self, now: Duration, clocks: &Clocks, has_promises: bool) -> bool {
        let has_called = |node: &Peer| self.counts.keys().any(|(it, _)| it == node);
        let lacks_a_date = self.counts.values().any(Option::is_some) && !clocks.are_all_heard(now);
        let wait = WAIT_FOR_THE_REST[usize::from(has_promises)];
        (self.first_call).is_none_or(|at| now < at + wait)
            && (lacks_a_date || !self.expected.iter().all(has_called))
    }
}
