//! Virtual time, the run's randomness, and the messages that are on their way.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;

use crate::message::{Message, Node};
use crate::setting::{Time, millis, pick};

/// The chance of each mishap for one message.
#[derive(Clone, Copy, Debug, Default)]
pub struct Weather {
    loss: f64,
    repeat: f64,
    /// Of a delay that may outlast a transaction's lifetime.
    stray: f64,
    /// Usual delays reach this far past 1 ms.
    jitter_ms: u64,
}

impl Weather {
    pub fn draw(rng: &mut impl Rng) -> Self {
        Self {
            loss: pick(rng, &[0.0, 0.01, 0.1]),
            repeat: pick(rng, &[0.0, 0.05, 0.2]),
            stray: pick(rng, &[0.0, 0.01, 0.05]),
            jitter_ms: pick(rng, &[5, 50, 300]),
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outage {
    /// Messages to it are lost.
    Down,
    /// Messages to it wait.
    Paused,
}

pub struct Delivery {
    pub from: Node,
    pub to: Node,
    pub message: Message,
}

pub struct Network {
    pub now: Time,
    pub rng: ChaCha8Rng,
    pub weather: Weather,
    pub outages: BTreeMap<Node, Outage>,
    /// What the first sends to the second is lost.
    pub cuts: BTreeSet<(Node, Node)>,
    /// How often each notable thing happened.
    pub counts: BTreeMap<&'static str, u64>,
    queue: BTreeMap<(Time, u64), Delivery>,
    scheduled: u64,
    trace: DefaultHasher,
    print_trace: bool,
}

/// How often a paused node's messages look whether it is awake.
const PAUSE_POLL: Duration = Duration::from_millis(200);

impl Network {
    pub fn new(seed: u64, print_trace: bool) -> Self {
        Self {
            now: Time::ZERO,
            rng: ChaCha8Rng::seed_from_u64(seed),
            weather: Weather::default(),
            outages: BTreeMap::new(),
            cuts: BTreeSet::new(),
            counts: BTreeMap::new(),
            queue: BTreeMap::new(),
            scheduled: 0,
            trace: DefaultHasher::new(),
            print_trace,
        }
    }

    pub fn is_running(&self, node: Node) -> bool {
        !self.outages.contains_key(&node)
    }

    /// Whether both are running, and each hears the other.
    pub fn connects(&self, a: Node, b: Node) -> bool {
        let cut = self.cuts.contains(&(a, b)) || self.cuts.contains(&(b, a));
        self.is_running(a) && self.is_running(b) && !cut
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.rng.random_bool(probability)
    }

    pub fn send(&mut self, from: Node, to: Node, message: Message) {
        let Weather {
            loss,
            repeat,
            stray,
            jitter_ms,
        } = self.weather;
        if self.cuts.contains(&(from, to)) || self.chance(loss) {
            return self.lose(&message);
        }
        let copies = 1 + usize::from(self.chance(repeat));
        for message in std::iter::repeat_n(message, copies) {
            let longest = if self.chance(stray) {
                25_000
            } else {
                jitter_ms
            };
            let delay = millis(&mut self.rng, 1..longest + 2);
            self.schedule(delay, Delivery { from, to, message });
        }
    }

    /// A node's message to itself, which is never lost while the node is up.
    pub fn set_timer(&mut self, node: Node, delay: Duration, message: Message) {
        self.schedule(
            delay,
            Delivery {
                from: node,
                to: node,
                message,
            },
        );
    }

    /// The next message that arrives by `time`. With none left, the clock moves to `time`.
    pub fn next_by(&mut self, time: Time) -> Option<Delivery> {
        while let Some(first) = self
            .queue
            .first_entry()
            .filter(|first| first.key().0 <= time)
        {
            self.now = first.key().0;
            let delivery = first.remove();
            match self.outages.get(&delivery.to) {
                Some(Outage::Down) => self.lose(&delivery.message),
                Some(Outage::Paused) => self.schedule(PAUSE_POLL, delivery),
                None => {
                    let Delivery { from, to, message } = &delivery;
                    self.trace(&format!("{from:?} to {to:?}: {}", message.describe()));
                    return Some(delivery);
                }
            }
        }
        self.now = time;
        None
    }

    /// Counts something that shows what a run has covered.
    pub fn note(&mut self, node: Node, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
        self.trace(&format!("{node:?}: {what}"));
    }

    pub fn trace(&mut self, line: &str) {
        (self.now, line).hash(&mut self.trace);
        if self.print_trace {
            println!("{:>8.3} {line}", self.now.as_secs_f64());
        }
    }

    /// Equal for two runs with the same trace.
    pub fn fingerprint(&self) -> u64 {
        self.trace.finish()
    }

    fn schedule(&mut self, delay: Duration, delivery: Delivery) {
        self.scheduled += 1;
        self.queue
            .insert((self.now + delay, self.scheduled), delivery);
    }

    /// Links notice most losses within a second. The rest are left to the wallet's time-outs.
    fn lose(&mut self, message: &Message) {
        use Message::{Call, Prove, ProveDone, Read, ReadDone, Reply};
        if let Call(caller, _)
        | Reply(caller, _)
        | Read(caller, ..)
        | ReadDone(caller, ..)
        | Prove { caller, .. }
        | ProveDone(caller, _) = message
            && self.chance(0.9)
        {
            let delay = millis(&mut self.rng, 10..1000);
            self.set_timer(Node::Device(caller.device), delay, Message::Lost(*caller));
        }
    }
}
