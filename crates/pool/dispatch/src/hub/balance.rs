//! Provers follow the gateways' choice of dispatchers.
//!
//! Every prover is connected to every dispatcher, so one that has fewer than its share of the slots
//! calls provers over by itself. Nothing is asked of the dispatcher that loses them, which may be
//! dead, frozen or behind a clogged link.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_pool_link::wire::to_prover;
use tally_timing::HICCUP;

use super::Hub;
use crate::machine::Time;

/// Time for those who were called to say so.
const CALL_GAP: Duration = HICCUP.saturating_mul(2);
/// A shortfall under this part of the share is left to the jobs, which go by slots anyway.
const TOLERANCE: f64 = 0.03;
/// A prover is called if this much of it is missing. Over a half, so that it is not called back.
const WORTH_MOVING: f64 = 0.75;

impl Hub {
    pub(super) fn call_provers(&mut self, now: Time) {
        if now < self.next_balance || self.stopping {
            return;
        }
        let mut demand = BTreeMap::<u32, u64>::new();
        for ping in self.fresh_pings(now) {
            *demand.entry(self.index).or_default() += u64::from(ping.share);
            for other in ping.others.iter().filter(|it| it.dispatcher != self.index) {
                // A gateway names only those that it uses, so even a new one has some demand.
                let known = demand.entry(other.dispatcher).or_default();
                *known = other.demand.max(ping.share.into()).max(*known);
            }
        }
        let mut wanted = slots_to_take(self.index, &demand, &self.slots_of);
        if wanted.is_empty() {
            return;
        }
        self.next_balance = now + CALL_GAP;
        // In turns, since a prover that has just moved does not come.
        let later = self.provers.range(self.last_called + 1..);
        let mut calls = Vec::new();
        for (&link, prover) in later.chain(self.provers.range(..=self.last_called)) {
            let Some(from) = prover.serving else { continue };
            let is_unused = demand.get(&from).is_none_or(|demand| *demand == 0);
            let least = if is_unused {
                0.0
            } else {
                WORTH_MOVING * f64::from(prover.slots)
            };
            if let Some(left) = wanted.get_mut(&from).filter(|left| **left > least) {
                *left -= f64::from(prover.slots);
                calls.push((link, from));
            }
        }
        for (link, from) in calls {
            self.last_called = link;
            self.tell_prover(link, to_prover::Message::ComeFrom(from));
        }
    }
}

/// How many slots `me` should take from each dispatcher that has more than its share.
fn slots_to_take(
    me: u32,
    demand: &BTreeMap<u32, u64>,
    slots: &BTreeMap<u32, u64>,
) -> BTreeMap<u32, f64> {
    let of = |map: &BTreeMap<u32, u64>, index| map.get(&index).copied().unwrap_or(0) as f64;
    let total = |map: &BTreeMap<u32, u64>| map.values().map(|it| *it as f64).sum::<f64>();
    if of(demand, me) == 0.0 {
        return BTreeMap::new();
    }
    let share = |index| total(slots) * of(demand, index) / total(demand);
    let surplus = |index| of(slots, index) - share(index);
    let givers = slots.keys().copied().filter(|index| surplus(*index) > 0.0);
    let all_surplus: f64 = givers.clone().map(surplus).sum();
    let shortfall = -surplus(me);
    givers
        .filter(|giver| {
            shortfall > TOLERANCE * share(me) || (shortfall > 0.0 && of(demand, *giver) == 0.0)
        })
        .map(|giver| (giver, surplus(giver) * shortfall / all_surplus))
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn taken(demand: &[u64], slots: &[u64]) -> Vec<(u32, f64)> {
        let map = |list: &[u64]| (0..).zip(list.iter().copied()).collect();
        slots_to_take(0, &map(demand), &map(slots))
            .into_iter()
            .collect()
    }

    #[test]
    fn a_dispatcher_takes_only_what_it_lacks_and_all_from_an_unused_one() {
        assert_eq!(taken(&[1, 1], &[1980, 2020]), []);
        assert_eq!(taken(&[1, 1], &[3000, 1000]), []);
        assert_eq!(taken(&[0, 1], &[0, 4000]), []);
        assert_eq!(taken(&[3, 1], &[2000, 2000]), [(1, 1000.0)]);
        assert_eq!(taken(&[2, 0], &[3996, 4]), [(1, 4.0)]);
        assert_eq!(taken(&[1, 1, 0], &[100, 100, 100]), [(2, 50.0)]);
        assert_eq!(taken(&[1, 1, 1], &[0, 150, 150]), [(1, 50.0), (2, 50.0)]);
    }
}
