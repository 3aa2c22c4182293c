//! Virtual time, the run's randomness, the machines' conditions, and the links between them.
//!
//! A message is the code that runs where it arrives, and says its kind and its size.

mod capacity;
mod message;
mod station;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Arguments;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use anyhow::Result;
use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

pub use self::capacity::{Capacity, Hardware, Stage};
pub use self::message::{Kind, Message};
use crate::setting::{Time, millis, pick};
use crate::world::World;

pub trait Act: FnOnce(&mut World) -> Result<()> + 'static {}
impl<F: FnOnce(&mut World) -> Result<()> + 'static> Act for F {}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Node {
    Device(usize),
    Gateway(usize),
    Dispatcher(usize),
    Prover(usize),
    Replica(usize),
    Mirror(usize),
}

#[derive(Clone, Copy, Debug, Default)]
pub struct FaultRates {
    /// The chance that a connection breaks in a tenth of a second, and that a datagram is lost.
    loss: f64,
    /// The chance that a phone's call arrives several times.
    pub repeat: f64,
    /// The chance that a phone's message takes longer than a reference block lasts.
    stray: f64,
    jitter_ms: u64,
    /// The chance that a prover returns the wrong proof.
    pub bad_proof: f64,
}

impl FaultRates {
    pub fn draw(rng: &mut impl Rng) -> Self {
        Self {
            loss: pick(rng, &[0.0, 0.002, 0.03]),
            repeat: pick(rng, &[0.0, 0.05, 0.2]),
            stray: pick(rng, &[0.0, 0.01, 0.05]),
            jitter_ms: pick(rng, &[0, 5, 30, 150]),
            bad_proof: pick(rng, &[0.0, 0.0, 0.05]),
        }
    }
}

#[derive(Default)]
pub struct Machine {
    /// Rises with each crash. No message, timer or link outlives a process.
    life: u32,
    pub is_down: bool,
    pub is_paused: bool,
    /// A phone's time to any gateway. With none, each message draws its own.
    pub distance: Option<Duration>,
    pub link_delay: Duration,
    pub disk_delay: Duration,
    /// How far its date is ahead.
    pub skew_ms: i64,
    /// Its next start is in a new boot.
    pub has_lost_power: bool,
    alarm: Option<Time>,
}

/// A connection: its messages arrive in order, or it ends.
pub type LinkId = u64;

struct Link {
    ends: [End; 2],
    /// It ends once nothing has passed for this long.
    patience: Duration,
    last_clear: Time,
    /// The kind of its first message. Links with the same ends and purpose share a connection.
    purpose: Option<Kind>,
}

struct End {
    node: Node,
    life: u32,
    is_open: bool,
    if_lost: Option<Box<dyn Act>>,
    last_arrival: Time,
}

pub struct Delivery {
    from: Node,
    pub to: Node,
    life: u32,
    link: Option<LinkId>,
    message: Message,
    purpose: Kind,
    /// What it has still to wait for at its receiver.
    next: Option<Stage>,
    pub act: Box<dyn Act>,
}

pub struct Network {
    pub now: Time,
    pub rng: ChaCha8Rng,
    pub fault_rates: FaultRates,
    pub has_regions: bool,
    /// Each gateway stands for so many.
    pub gateways_in_one: usize,
    pub machines: BTreeMap<Node, Machine>,
    /// Of the machines that can be overloaded.
    pub hardware: BTreeMap<Node, Hardware>,
    /// How many real calls each simulated one stands for.
    pub scale: usize,
    /// When each stage that has a queue can go on.
    turns: BTreeSet<(Time, Node, Stage)>,
    /// Nothing passes from the first to the second.
    pub cuts: BTreeSet<(Node, Node)>,
    /// How often each notable thing happened.
    pub counts: BTreeMap<&'static str, u64>,
    links: BTreeMap<LinkId, Link>,
    agenda: BTreeMap<(Time, u64), Delivery>,
    /// What waits for a pause or a cut to end.
    held: BTreeMap<(Time, u64), Delivery>,
    /// Each link and end that something is held for.
    held_up: BTreeSet<(LinkId, Node)>,
    serial: u64,
    trace: DefaultHasher,
    print_trace: bool,
}

impl Network {
    pub fn new(seed: u64, print_trace: bool) -> Self {
        Self {
            now: Time::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            fault_rates: FaultRates::default(),
            has_regions: false,
            gateways_in_one: 1,
            machines: BTreeMap::new(),
            hardware: BTreeMap::new(),
            scale: 1,
            turns: BTreeSet::new(),
            cuts: BTreeSet::new(),
            counts: BTreeMap::new(),
            links: BTreeMap::new(),
            agenda: BTreeMap::new(),
            held: BTreeMap::new(),
            held_up: BTreeSet::new(),
            serial: 0,
            trace: DefaultHasher::new(),
            print_trace,
        }
    }

    pub fn machine(&mut self, node: Node) -> &mut Machine {
        self.machines.entry(node).or_default()
    }

    pub fn is_running(&self, node: Node) -> bool {
        let machine = &self.machines[&node];
        !machine.is_down && !machine.is_paused
    }

    /// Whether both are running, and each hears the other.
    pub fn connects(&self, a: Node, b: Node) -> bool {
        let cut = self.cuts.contains(&(a, b)) || self.cuts.contains(&(b, a));
        self.is_running(a) && self.is_running(b) && !cut
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    pub fn after(&mut self, node: Node, delay: Duration, act: impl Act) {
        let delivery = self.delivery([node; 2], None, Kind::Local.bare(), Box::new(act));
        self.schedule(self.now + delay, delivery);
    }

    pub fn every(
        &mut self,
        node: Node,
        period: Duration,
        act: impl Fn(&mut World) -> Result<()> + 'static,
    ) {
        self.after(node, period, move |world| {
            act(world).map(|()| world.net.every(node, period, act))
        });
    }

    /// Has the node polled by `time`.
    pub fn wake(&mut self, node: Node, time: Time) {
        let (now, alarm) = (self.now, &mut self.machine(node).alarm);
        let time = time.max(now + Duration::from_micros(100));
        if alarm.is_none_or(|set| set <= now || time < set) {
            *alarm = Some(time);
            self.after(node, time - now, |_| Ok(()));
        }
    }

    /// A message on no link, which may be lost or overtaken.
    pub fn post(&mut self, from: Node, to: Node, message: Message, act: impl Act) {
        let is_lost = message.kind == Kind::Datagram && self.chance(self.fault_rates.loss);
        if !is_lost && !self.cuts.contains(&(from, to)) {
            self.depart([from, to], None, message, Box::new(act));
        }
    }

    pub fn open(&mut self, from: Node, to: Node, patience: Duration, if_lost: impl Act) -> LinkId {
        let ends = [from, to].map(|node| End {
            node,
            life: self.machines[&node].life,
            is_open: true,
            if_lost: None,
            last_arrival: self.now,
        });
        self.serial += 1;
        let (id, last_clear) = (self.serial, self.now);
        self.links.insert(
            id,
            Link {
                ends,
                patience,
                last_clear,
                purpose: None,
            },
        );
        self.if_lost(id, from, if_lost);
        if self.machines[&to].is_down {
            self.hang_up(id, to);
        }
        id
    }

    /// What `node` does if the link breaks or the other end hangs up.
    pub fn if_lost(&mut self, link: LinkId, node: Node, act: impl Act) {
        if let Some([own, _]) = self.ends(link, node) {
            own.if_lost = Some(Box::new(act));
        }
    }

    pub fn send(&mut self, link: LinkId, from: Node, message: Message, act: impl Act) {
        if let Some(to) = self.peer(link, from) {
            self.depart([from, to], Some(link), message, Box::new(act));
        }
    }

    /// The last message on a link. Neither end counts it as lost once that has arrived.
    pub fn reply(&mut self, link: LinkId, from: Node, message: Message, act: impl Act) {
        self.send(link, from, message, move |world| {
            world.net.links.remove(&link);
            act(world)
        });
        if let Some([own, _]) = self.ends(link, from) {
            (own.is_open, own.if_lost) = (false, None);
        }
    }

    pub fn hang_up(&mut self, link: LinkId, node: Node) {
        let Some([_, other]) = self.ends(link, node) else {
            return;
        };
        if !other.is_open {
            self.links.remove(&link);
        }
        self.send(link, node, Kind::HangUp.bare(), move |world| {
            let ends = world.net.links.remove(&link).map(|link| link.ends);
            let mut acts = ends.into_iter().flatten().filter_map(|end| end.if_lost);
            acts.try_for_each(|act| act(world))
        });
        if let Some([own, _]) = self.ends(link, node) {
            (own.is_open, own.if_lost) = (false, None);
        }
    }

    /// Ends a link at both ends at once, with all that is on its way. Neither is told.
    pub fn forget(&mut self, link: LinkId) {
        self.links.remove(&link);
    }

    /// The other end, while `node`'s is open.
    pub fn peer(&mut self, link: LinkId, node: Node) -> Option<Node> {
        let [own, other] = self.ends(link, node)?;
        own.is_open.then_some(other.node)
    }

    /// A process that is killed closes its links. A machine that loses power leaves them silent.
    pub fn crash(&mut self, node: Node) {
        let is_killed = self.chance(0.7);
        for link in Vec::from_iter(self.links.keys().copied()) {
            if is_killed {
                self.hang_up(link, node);
            } else if let Some([own, _]) = self.ends(link, node) {
                (own.is_open, own.if_lost) = (false, None);
            }
        }
        let machine = self.machine(node);
        (machine.life, machine.is_down, machine.alarm) = (machine.life + 1, true, None);
    }

    /// Breaks the links that have been silent for too long, and some others. What was held is tried again.
    pub fn tick(&mut self) {
        self.agenda.append(&mut self.held);
        self.held_up.clear();
        for (id, mut link) in std::mem::take(&mut self.links) {
            let [a, b] = &link.ends;
            let is_alive = |end: &End| end.life == self.machines[&end.node].life;
            if self.connects(a.node, b.node) && is_alive(a) && is_alive(b) {
                link.last_clear = self.now;
            }
            if self.now < link.last_clear + link.patience && !self.chance(self.fault_rates.loss) {
                self.links.insert(id, link);
                continue;
            }
            for End { node, if_lost, .. } in link.ends {
                let delay = millis(&mut self.rng, 0..20);
                if_lost
                    .into_iter()
                    .for_each(|act| self.after(node, delay, act));
            }
        }
    }

    /// The next thing that happens by `time`. With none left, the clock moves to `time`.
    pub fn next_by(&mut self, time: Time) -> Option<Delivery> {
        while let Some((key, mut delivery)) = self.pop_by(time) {
            let Delivery {
                from,
                to,
                link,
                message,
                ..
            } = delivery;
            let is_closed = link.is_some_and(|link| self.peer(link, to).is_none());
            let machine = &self.machines[&to];
            if machine.is_down || machine.life != delivery.life || is_closed {
                continue;
            }
            let is_behind = link.is_some_and(|link| self.held_up.contains(&(link, to)));
            let is_cut = link.is_some() && self.cuts.contains(&(from, to));
            if machine.is_paused || is_cut || is_behind {
                self.held_up.extend(link.map(|link| (link, to)));
                self.held.insert(key, delivery);
                continue;
            }
            let passed = match delivery.next.take() {
                Some(stage) => self.queue(stage, delivery),
                None => Some(delivery),
            };
            let Some(delivery) = passed else {
                continue;
            };
            (self.now, from, to, message.kind).hash(&mut self.trace);
            if message.kind.is_traced() {
                self.trace(format_args!("{from:?} to {to:?}: {:?}", message.kind));
            }
            return Some(delivery);
        }
        self.now = time;
        None
    }

    /// Moves the clock on to the agenda's first entry, and lets the queues go on meanwhile.
    fn pop_by(&mut self, time: Time) -> Option<((Time, u64), Delivery)> {
        loop {
            let due = self.agenda.first_key_value().map(|(key, _)| key.0);
            let due = due.map_or(time, |it| it.min(time));
            let Some(&(at, node, stage)) = self.turns.first().filter(|it| it.0 <= due) else {
                break;
            };
            self.turns.pop_first();
            self.now = self.now.max(at);
            self.serve(node, stage);
        }
        let first = self.agenda.first_entry().filter(|it| it.key().0 <= time)?;
        self.now = self.now.max(first.key().0);
        Some(first.remove_entry())
    }

    /// Counts something that shows what a run has covered.
    pub fn note(&mut self, node: Node, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
        self.trace(format_args!("{node:?}: {what}"));
    }

    pub fn trace(&self, line: Arguments) {
        if self.print_trace {
            println!("{:>8.3} {line}", self.now.as_secs_f64());
        }
    }

    /// Equal for two runs with the same events at the same times.
    pub fn fingerprint(&self) -> u64 {
        self.trace.finish()
    }

    /// That of `node`, and then the other.
    fn ends(&mut self, link: LinkId, node: Node) -> Option<[&mut End; 2]> {
        let [a, b] = &mut self.links.get_mut(&link)?.ends;
        let [own, other] = if a.node == node { [a, b] } else { [b, a] };
        (own.node == node).then_some([own, other])
    }

    fn latency(&mut self, from: Node, to: Node) -> Duration {
        let FaultRates {
            stray, jitter_ms, ..
        } = self.fault_rates;
        if let Some(distance) = self.machines[&from.min(to)].distance {
            return distance;
        }
        let range = match from.min(to) {
            Node::Device(_) if self.chance(stray) => 25..25_000,
            Node::Device(_) => 25..100 + jitter_ms,
            _ => 1..3 + jitter_ms,
        };
        let slowness = self.machines[&from].link_delay + self.machines[&to].link_delay;
        let distance = crate::regions::one_way(from, to) * u32::from(self.has_regions);
        millis(&mut self.rng, range) + slowness + distance
    }

    fn delivery(
        &mut self,
        [from, to]: [Node; 2],
        link: Option<LinkId>,
        message: Message,
        act: Box<dyn Act>,
    ) -> Delivery {
        let open = link.and_then(|it| self.links.get_mut(&it));
        Delivery {
            from,
            to,
            life: self.machines[&to].life,
            link,
            message,
            purpose: open.map_or(message.kind, |it| *it.purpose.get_or_insert(message.kind)),
            next: None,
            act,
        }
    }

    fn depart(
        &mut self,
        ends: [Node; 2],
        link: Option<LinkId>,
        message: Message,
        act: Box<dyn Act>,
    ) {
        let delivery = self.delivery(ends, link, message, act);
        if let Some(delivery) = self.queue(Stage::WayOut, delivery) {
            self.travel(self.now, delivery);
        }
    }

    /// It has left its sender at `left`.
    fn travel(&mut self, left: Time, mut delivery: Delivery) {
        let mut arrival = left + self.latency(delivery.from, delivery.to);
        if let Some([_, other]) = delivery.link.and_then(|it| self.ends(it, delivery.from)) {
            arrival = arrival.max(other.last_arrival);
            other.last_arrival = arrival;
        }
        delivery.next = Some(Stage::WayIn);
        self.schedule(arrival, delivery);
    }

    fn schedule(&mut self, at: Time, delivery: Delivery) {
        self.serial += 1;
        self.agenda.insert((at, self.serial), delivery);
    }
}
