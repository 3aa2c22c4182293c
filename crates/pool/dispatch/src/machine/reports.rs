//! When gateways hear the figures that they route by.
//!
//! Work carries them: a status leaves with a gateway's answers, in the same packet. One goes by itself
//! to a few gateways while slots are scarce, to all when the pool's shape changes, and otherwise only to
//! one whose last has grown old. So their number follows the load, and not the size of the fleet.

use std::time::Duration;

use tally_pool_link::wire::{Status, to_gateway::Message};
use tally_timing::{HICCUP, PROOF, RETRY_PAUSE};

use super::{Class, Dispatcher, LinkId, Output, Time};

/// A small change is reported at most this often.
const GAP: Duration = PROOF.checked_div(50).unwrap();
/// With no more free slots than this, it matters how many there are.
const SCARCE: u64 = 32;
/// So many gateways then hear of each change, by turns. If all did, all would count on the same slots.
const TOLD_AT_ONCE: usize = 3;
/// How old figures may grow that have changed, at a gateway that has had answers since, and at any other.
const OLDEST_AFTER_WORK: Duration = HICCUP;
const OLDEST: Duration = RETRY_PAUSE;

/// Slots, free slots and waiting jobs.
type Load = [u64; 3];

/// What one gateway knows.
#[derive(Default)]
pub(super) struct Told {
    at: Time,
    status: Status,
    has_had_answers: bool,
}

/// What was last told to a few.
#[derive(Default)]
pub(super) struct Reports {
    at: Time,
    load: Load,
    last: LinkId,
}

fn load_of(status: &Status) -> Load {
    [status.slots.into(), status.free_slots.into(), status.queued]
}

/// Nothing waits for the gap when slots run out or come free.
fn is_due(now: Time, (at, was): (Time, Load), is: Load) -> bool {
    was != is && (now >= at + GAP || was.map(|it| it == 0) != is.map(|it| it == 0))
}

impl Dispatcher {
    /// The jobs that another dispatcher might start sooner. Without a prover, that is all of them.
    fn backlog(&self) -> u64 {
        match self.slots() {
            0 => self.jobs.len() as u64,
            _ => self.queue.counts().total(),
        }
    }

    pub(super) fn status(&self, now: Time) -> Status {
        Status {
            round: None,
            height: self.height(),
            slots: self.slots(),
            free_slots: self.free_slots(),
            queued: self.backlog(),
            wait_us: self.queueing_time(now, Class::Payment, now).as_micros() as u64,
            demand: self.demand_seen(now, self.index).unwrap_or(0),
            prover_delay_us: self.echoes.usual().as_micros() as u64,
            need: Some(self.promised.need()),
            has_near_gateway: self.fresh_pings(now).any(|it| it.is_near),
        }
    }

    pub(super) fn answer_ping(&mut self, now: Time, link: LinkId, round: u64) {
        let (round, status) = (Some(round), self.status(now));
        self.tell_status(now, link, Status { round, ..status });
    }

    /// Call it last before the outputs are taken.
    pub(super) fn report_changes(&mut self, now: Time) {
        let (slots, free) = (self.slots().into(), self.free_slots().into());
        let (load, mut links) = ([slots, free, self.backlog()], Vec::new());
        for output in &self.outputs {
            if let Output::ToGateway(link, message) = output
                && !matches!(message.message, Some(Message::Status(_)))
                && let Some(gateway) = self.gateways.get_mut(link).filter(|it| it.ping.is_some())
            {
                let told = &mut gateway.told;
                told.has_had_answers = true;
                links.extend(is_due(now, (told.at, load_of(&told.status)), load).then_some(*link));
            }
        }
        let coarse = [slots.min(SCARCE), free.min(SCARCE), load[2].min(1)];
        let Reports { at, load, last } = &mut self.reports;
        if is_due(now, (*at, *load), coarse) {
            let by_turns = (self.gateways.range(*last + 1..)).chain(self.gateways.range(..=*last));
            let pinging = by_turns.filter(|(_, it)| it.fresh_ping(now, self.index).is_some());
            for (link, _) in pinging.take(TOLD_AT_ONCE) {
                links.push(*link);
                *last = *link;
            }
            (*at, *load) = (now, coarse);
        }
        if !links.is_empty() {
            links.sort_unstable();
            links.dedup();
            let status = self.status(now);
            (links.into_iter()).for_each(|link| self.tell_status(now, link, status));
        }
    }

    /// Call it every tick.
    pub(super) fn report_to_the_rest(&mut self, now: Time) {
        let status = self.status(now);
        let shape = |it: &Status| (it.height.is_some(), it.slots > 0, it.has_near_gateway);
        let is_outdated = |told: &Told| {
            let oldest = if told.has_had_answers {
                OLDEST_AFTER_WORK
            } else {
                OLDEST
            };
            shape(&told.status) != shape(&status)
                || (load_of(&told.status) != load_of(&status) && now >= told.at + oldest)
        };
        let main_lanes = self.gateways.iter().filter(|(_, it)| it.ping.is_some());
        let outdated = main_lanes.filter(|(_, it)| is_outdated(&it.told));
        for link in Vec::from_iter(outdated.map(|(link, _)| *link)) {
            self.tell_status(now, link, status);
        }
    }

    fn tell_status(&mut self, at: Time, link: LinkId, status: Status) {
        let told = Told {
            at,
            status,
            has_had_answers: false,
        };
        self.gateways.entry(link).and_modify(|it| it.told = told);
        self.tell_gateway(link, Message::Status(status));
    }
}
