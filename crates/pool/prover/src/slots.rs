//! One prover's slots, and the dispatcher that it offers them to. No I/O and no clock.
//!
//! A prover is connected to the dispatchers of its cell. It serves the first that welcomes it, until
//! that link ends or another dispatcher calls it over. If gateways use none of them, it serves an outsider.

use std::collections::{BTreeMap, BTreeSet, VecDeque, btree_map::Entry};
use std::time::Duration;

use tally_pool_link::wire::{Answer, Offer, Task, answer, from_prover::Message};
use tally_pool_link::{Time, rendezvous};
use tally_timing::RETRY_PAUSE;

use crate::cell::Ranking;

/// A dispatcher behind a clogged link may go on calling for a while, on news that is out of date.
/// Gateways take longer than this to use one again.
const NO_RETURN: Duration = RETRY_PAUSE;

/// One connection to one dispatcher.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Connection {
    pub dispatcher: u32,
    /// The dispatcher is in this prover's zone.
    pub is_near: bool,
    /// Tells it from earlier connections to the same one.
    pub number: u64,
}

#[derive(Debug)]
pub enum Output {
    Send(Connection, Message),
    /// Answer with [`Slots::handle_done`].
    Work(Connection, Task),
}

#[derive(Default)]
pub struct Slots {
    pub ranking: Ranking,
    slots: u32,
    /// Spreads the provers of a lost dispatcher over the others.
    seed: u64,
    /// The links that have welcomed this prover, each with the proofs in progress for it.
    links: BTreeMap<Connection, u32>,
    /// Those whose dispatchers say that no gateway uses them.
    unused: BTreeSet<Connection>,
    serving: Option<Connection>,
    /// The dispatcher that it was last called away from, and when.
    left: Option<(u32, Time)>,
    busy: u32,
    /// Tasks of the link that is served, which wait for a slot.
    spares: VecDeque<Task>,
    stopping: bool,
    outputs: VecDeque<Output>,
}

impl Slots {
    pub fn new(slots: u32, seed: u64) -> Self {
        Self {
            ranking: Ranking::new(seed),
            slots,
            seed,
            ..Self::default()
        }
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    pub fn is_serving(&self) -> bool {
        self.serving.is_some()
    }

    /// No dispatcher that has welcomed it is in use.
    pub fn seeks_outsider(&self) -> bool {
        self.links.keys().all(|it| self.unused.contains(it))
    }

    /// A link beyond the cell is kept only while the prover works for it, or may soon.
    pub fn needs(&self, link: Connection) -> bool {
        let may_serve = self.serving.is_none_or(|it| it == link) || self.seeks_outsider();
        self.ranking.is_in_cell(link.dispatcher)
            || (may_serve && !self.unused.contains(&link))
            || self.links.get(&link).is_some_and(|proofs| *proofs > 0)
    }

    pub fn handle_unused(&mut self, link: Connection, is_unused: bool) {
        match is_unused {
            true => self.unused.insert(link),
            false => self.unused.remove(&link),
        };
    }

    pub fn handle_echo(&mut self, link: Connection, echo: u64) {
        self.outputs
            .push_back(Output::Send(link, Message::Echo(echo)));
        let is_sought = !self.ranking.is_in_cell(link.dispatcher)
            && !self.unused.contains(&link)
            && self.seeks_outsider();
        if let Entry::Vacant(new) = self.links.entry(link) {
            new.insert(0);
            match (self.serving.is_some() && !is_sought) || self.stopping {
                true => self.offer(link),
                false => self.serve(Some(link)),
            }
        }
    }

    pub fn handle_closed(&mut self, link: Connection) {
        self.links.remove(&link);
        self.unused.remove(&link);
        if self.serving == Some(link) {
            self.spares.clear();
            let rank = |it: &Connection| (it.is_near, rendezvous(self.seed, it.dispatcher));
            self.serve(self.links.keys().copied().max_by_key(rank));
        }
    }

    pub fn handle_call(&mut self, now: Time, link: Connection, from: u32) {
        let has_just_left = |(left, at)| left == link.dispatcher && now < at + NO_RETURN;
        if self.serving.is_some_and(|it| it.dispatcher == from)
            && self.links.contains_key(&link)
            && !self.left.is_some_and(has_just_left)
        {
            self.left = Some((from, now));
            self.serve(Some(link));
        }
    }

    /// Takes no more tasks. Each dispatcher closes its link once it has all its answers.
    pub fn handle_stop(&mut self) {
        self.stopping = true;
        self.serve(None);
    }

    pub fn handle_task(&mut self, link: Connection, task: Task) {
        if self.serving != Some(link) {
            self.decline(link, task);
        } else if task.check {
            self.outputs.push_back(Output::Work(link, task));
        } else {
            self.spares.push_back(task);
            self.fill();
        }
    }

    pub fn handle_done(&mut self, link: Connection, answer: Answer) {
        let took_slot = !answer.check;
        self.outputs
            .push_back(Output::Send(link, Message::Answer(answer)));
        if took_slot {
            self.busy -= 1;
            self.links.entry(link).and_modify(|proofs| *proofs -= 1);
            if let Some(serving) = self.serving.filter(|serving| *serving != link) {
                self.offer(serving);
            }
            self.fill();
        }
    }

    fn fill(&mut self) {
        while let Some(link) = self.serving.filter(|_| self.busy < self.slots)
            && let Some(task) = self.spares.pop_front()
        {
            self.busy += 1;
            self.links.entry(link).and_modify(|proofs| *proofs += 1);
            self.outputs.push_back(Output::Work(link, task));
        }
    }

    fn serve(&mut self, link: Option<Connection>) {
        let before = std::mem::replace(&mut self.serving, link);
        for link in self.links.keys().copied().collect::<Vec<_>>() {
            self.offer(link);
        }
        while let Some((before, task)) = before.zip(self.spares.pop_front()) {
            self.decline(before, task);
        }
    }

    /// Slots that still work for another link are offered as they come free.
    fn offer(&mut self, to: Connection) {
        let offer = Offer {
            serving: self.serving.map(|link| link.dispatcher),
            slots: self.slots - (self.busy - self.links[&to]),
            partner: self.ranking.partner_of(to.dispatcher),
            is_near: to.is_near,
            serves_near: self.serving.is_some_and(|link| link.is_near),
        };
        self.outputs
            .push_back(Output::Send(to, Message::Offer(offer)));
    }

    fn decline(&mut self, link: Connection, task: Task) {
        let answer = Answer {
            job: task.job,
            check: task.check,
            result: Some(answer::Result::Declined(true)),
            ..Answer::default()
        };
        self.outputs
            .push_back(Output::Send(link, Message::Answer(answer)));
    }
}
