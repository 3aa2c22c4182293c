//! Provers follow the gateways' choice of dispatchers.
//!
//! The dispatchers of a cell all hear whom each of its provers serves, so one that has less than its
//! share of the cell's slots calls provers over by itself. Nothing is asked of the dispatcher that loses
//! them, which may be dead, frozen or behind a clogged link. It also calls the provers of its own zone that
//! serve another zone, up to its share. The strangers that it then has too many of are called in their turn.
//!
//! A long queue keeps its provers, since its jobs were promised on the strength of them all.

use std::collections::BTreeMap;
use std::time::Duration;

use tally_pool_link::wire::{Status, to_prover};
use tally_timing::{HICCUP, RETRY_PAUSE};

use super::{Class, Dispatcher, LinkId, Time, provers::Prover};

/// Time for those who were called to say so.
const CALL_TIME: Duration = HICCUP.saturating_mul(2);
/// Every promise has more time to spare than a shorter queue could lose.
pub(super) const LONG_QUEUE: Duration = RETRY_PAUSE;
/// The gateways that were out of reach together with a prover have dialled again within this long.
const REDIAL_TIME: Duration = RETRY_PAUSE;
/// A gateway that starts has dialled sooner.
const UNUSED_AFTER: Duration = HICCUP.saturating_mul(10);
/// A shortfall under this part of the share is left to the jobs, which go by slots anyway.
const TOLERANCE: f64 = 0.03;
/// A prover is called if this much of it is missing. Over a half, so that it is not called back.
const WORTH_MOVING: f64 = 0.75;

impl Dispatcher {
    pub(super) fn note_use(&mut self, now: Time) {
        let is_unused = self.fresh_pings(now).all(|it| it.share == 0);
        self.unused_since = is_unused.then(|| self.unused_since.unwrap_or(now));
    }

    /// Its provers are told, since nobody can call them over if their whole cell is unused.
    pub fn is_unused(&self, now: Time) -> bool {
        self.unused_since.is_some_and(|it| now >= it + UNUSED_AFTER)
    }

    pub(super) fn call_provers(&mut self, now: Time) {
        let (me, demand) = (self.index, self.demand(now));
        if self.is_stopping
            || now < self.no_calls_until
            || demand.get(&me).is_none_or(|it| *it == 0)
        {
            return;
        }
        let mut cells = BTreeMap::<Option<u32>, Vec<_>>::new();
        // As a partition heals, the gateways that use a prover's dispatcher may be the last to be heard.
        let is_known = |it: &Prover| {
            it.offer.serving.is_some_and(|it| demand.contains_key(&it))
                || it.present_since.is_some_and(|it| now >= it + REDIAL_TIME)
        };
        let provers = self.provers.all().iter();
        for (&link, prover) in provers.filter(|(_, it)| it.is_available() && is_known(it)) {
            cells
                .entry(prover.offer.partner)
                .or_default()
                .push((link, prover));
        }
        let mut calls = Vec::new();
        for (partner, provers) in cells {
            let mut demand = demand.clone();
            demand.retain(|it, _| *it == me || partner.is_none_or(|partner| partner == *it));
            calls.extend(self.calls_in_cell(now, &demand, provers));
        }
        self.spare_long_queues(now, &mut calls);
        for (link, from) in calls {
            self.provers.update(link, |it| it.called = Some(now));
            self.tell_prover(link, to_prover::Message::ComeFrom(from));
        }
    }

    /// A long queue gives up provers only while the one here would still be the longer. Each counts
    /// twice, since that queue then grows as this one shrinks.
    fn spare_long_queues(&self, now: Time, calls: &mut Vec<(LinkId, u32)>) {
        if calls.is_empty() {
            return;
        }
        // In slot-seconds, as the others' waits are counted, but without any time that it had no prover.
        let work = (self.queueing_time(now, Class::Payment, now) * self.slots().max(1))
            .min(self.proof_time * self.queue.counts().payments as u32);
        let is_ours = |it: &&Prover| {
            it.is_available() && (it.offer.serving == Some(self.index) || is_coming(it, now))
        };
        let ours = self.provers.all().values().filter(is_ours);
        let mut slots: u32 = ours.map(|it| it.size).sum();
        let wait = |(index, status): (u32, Option<&Status>)| {
            Some((index, Duration::from_micros(status?.wait_us)))
        };
        let waits = BTreeMap::from_iter(self.others_in_use(now).filter_map(wait));
        calls.retain(|(link, from)| {
            let Some(wait) = waits.get(from).filter(|it| **it > LONG_QUEUE) else {
                return true;
            };
            let after = slots + 2 * self.provers[*link].size;
            let may_take = work / after >= *wait;
            slots = if may_take { after } else { slots };
            may_take
        });
    }

    /// The provers to call, each with the dispatcher that it serves.
    fn calls_in_cell(
        &self,
        now: Time,
        demand: &BTreeMap<u32, u64>,
        provers: Vec<(LinkId, &Prover)>,
    ) -> Vec<(LinkId, u32)> {
        let (mut slots, mut near_slots) = (BTreeMap::<u32, u64>::new(), 0.0);
        let (me, mut elsewhere) = (self.index, Vec::new());
        for (link, prover) in provers {
            let Some(serving) = prover.offer.serving else {
                continue;
            };
            let serving = if is_coming(prover, now) { me } else { serving };
            *slots.entry(serving).or_default() += u64::from(prover.size);
            if serving != me {
                elsewhere.push((link, serving, prover));
            } else if prover.offer.is_near {
                near_slots += f64::from(prover.size);
            }
        }
        let mut wanted = slots_to_take(me, demand, &slots);
        let share = share_of(me, demand, &slots);
        let is_stray = |it: &Prover| it.offer.is_near && !it.offer.serves_near;
        // Whoever calls first gets those of an unused dispatcher. They are shared out later.
        let is_unused = |index| demand.get(&index).is_none_or(|demand| *demand == 0);
        if wanted.is_empty() {
            elsewhere.retain(|(_, from, prover)| is_unused(*from) || is_stray(prover));
        }
        // Those who gain by the move come first. One that did not come when called goes last.
        elsewhere.sort_by_key(|(_, _, it)| (it.offer.serves_near, !it.offer.is_near, it.called));
        let mut calls = Vec::new();
        for (link, from, prover) in elsewhere {
            let (size, left) = (f64::from(prover.size), wanted.entry(from).or_default());
            let comes_home = is_stray(prover) && near_slots + WORTH_MOVING * size <= share;
            if is_unused(from) || comes_home || *left > WORTH_MOVING * size {
                *left -= size;
                near_slots += if prover.offer.is_near { size } else { 0.0 };
                calls.push((link, from));
            }
        }
        calls
    }

    /// How much the gateways use each dispatcher. Their pings show a rise before its own word does.
    fn demand(&self, now: Time) -> BTreeMap<u32, u64> {
        let own = self.demand_seen(now, self.index).unwrap_or(0);
        let others = self.others_in_use(now).map(|(index, status)| {
            let known = (self.demand_seen(now, index)).max(status.map(|it| it.demand));
            (index, known.unwrap_or(own))
        });
        others.chain([(self.index, own)]).collect()
    }
}

fn is_coming(prover: &Prover, now: Time) -> bool {
    prover.called.is_some_and(|at| now < at + CALL_TIME)
}

fn of(map: &BTreeMap<u32, u64>, index: u32) -> f64 {
    map.get(&index).copied().unwrap_or(0) as f64
}

fn share_of(index: u32, demand: &BTreeMap<u32, u64>, slots: &BTreeMap<u32, u64>) -> f64 {
    let total = |map: &BTreeMap<u32, u64>| map.values().map(|it| *it as f64).sum::<f64>();
    total(slots) * of(demand, index) / total(demand).max(1.0)
}

/// How many slots `me` should take from each dispatcher that has more than its share.
fn slots_to_take(
    me: u32,
    demand: &BTreeMap<u32, u64>,
    slots: &BTreeMap<u32, u64>,
) -> BTreeMap<u32, f64> {
    let share = |index| share_of(index, demand, slots);
    let surplus = |index| of(slots, index) - share(index);
    let givers = slots.keys().copied().filter(|index| surplus(*index) > 0.0);
    let all_surplus: f64 = givers.clone().map(surplus).sum();
    let shortfall = -surplus(me);
    givers
        .filter(|_| shortfall > TOLERANCE * share(me))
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
    fn a_dispatcher_takes_only_what_it_lacks() {
        assert_eq!(taken(&[1, 1], &[1980, 2020]), []);
        assert_eq!(taken(&[1, 1], &[3000, 1000]), []);
        assert_eq!(taken(&[0, 1], &[0, 4000]), []);
        assert_eq!(taken(&[3, 1], &[2000, 2000]), [(1, 1000.0)]);
        assert_eq!(taken(&[1, 1, 0], &[100, 100, 100]), [(2, 50.0)]);
        assert_eq!(taken(&[1, 1, 1], &[0, 150, 150]), [(1, 50.0), (2, 50.0)]);
    }
}
