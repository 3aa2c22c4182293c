use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use tally_dispatch::machine::Figures;
use tally_scaler::machine::{
    Action, FleetRecord, History, NodeId, Policy, Reading, Scaler, TICK, Time,
};

pub const START: Time = Time::from_secs(100 * 24 * 3600);
const JOIN: Duration = Duration::from_secs(150);

/// A node has 4 slots and makes 20 proofs a second, so 1,600 payments a second want 100 nodes.
pub struct Rig {
    pub now: Time,
    pub scaler: Scaler,
    /// When each node connects.
    pub cloud: BTreeMap<NodeId, Time>,
    /// Of each of two dispatchers. The first has the even nodes, and each has half the load.
    pub figures: Figures,
    pub dispatcher_started: Time,
    pub answering: [bool; 2],
    /// No node of this zone of three reaches a dispatcher, and the first has all the others.
    pub lost_zone: Option<u32>,
    /// The provider has taken this zone's nodes back, and starts none there.
    pub withdrawn_zone: Option<u32>,
    pub listing: bool,
    pub obeying: bool,
    pub draining: bool,
    pub other_provers: u32,
    pub actions: Vec<Action>,
}

impl Rig {
    pub fn new(nodes: u32) -> Self {
        Self::with(nodes, Policy::default(), History::default())
    }

    pub fn with(nodes: u32, policy: Policy, history: History) -> Self {
        Self {
            now: START,
            scaler: Scaler::new(START, policy, history, FleetRecord::default()),
            cloud: (0..nodes).map(|node| (NodeId(node), START)).collect(),
            figures: Figures {
                proof_time: Duration::from_millis(200),
                ..Figures::default()
            },
            dispatcher_started: START,
            answering: [true; 2],
            lost_zone: None,
            withdrawn_zone: None,
            listing: true,
            obeying: true,
            draining: true,
            other_provers: 0,
            actions: Vec::new(),
        }
    }

    pub fn run(&mut self, seconds: u32, payments: u64) {
        (0..seconds).for_each(|_| self.step(payments));
    }

    pub fn step(&mut self, payments: u64) {
        self.now += TICK;
        self.figures.counters.offered.payments += payments / 2;
        (self.cloud).retain(|id, _| Some(id.zone(3)) != self.withdrawn_zone);
        if self.listing {
            self.scaler
                .handle_listing(self.now, self.cloud.keys().copied().collect());
        }
        let readings =
            [0, 1].map(|index| self.answering[index as usize].then(|| self.reading(index)));
        self.scaler.handle_readings(self.now, &readings);
        while let Some(action) = self.scaler.fleet().poll_action() {
            self.actions.push(action.clone());
            match action {
                _ if !self.obeying => {}
                Action::Start(nodes) => {
                    for node in &nodes {
                        self.cloud.entry(*node).or_insert(self.now + JOIN);
                    }
                    self.scaler.fleet().handle_started(self.now, &nodes, Ok(()));
                }
                Action::Drain(nodes) if self.draining => {
                    self.scaler.fleet().handle_drained(self.now, nodes)
                }
                Action::Drain(_) => {}
                Action::Stop(nodes) => {
                    self.cloud.retain(|node, _| !nodes.contains(node));
                    self.scaler.fleet().handle_stopped(self.now, &nodes, Ok(()));
                }
            }
        }
    }

    fn reading(&self, dispatcher: u32) -> Reading {
        let in_use = if self.lost_zone.is_some() { 1 } else { 2 };
        let here = self
            .cloud
            .iter()
            .filter(|(id, at)| id.0 % in_use == dispatcher && **at <= self.now);
        let here = here.filter(|(id, _)| Some(id.zone(3)) != self.lost_zone);
        let nodes: Vec<_> = here.map(|(id, _)| *id).collect();
        let other_provers = self.other_provers / 2;
        let provers_serving = nodes.len() as u32 + other_provers;
        let figures = Figures {
            provers_serving,
            slots_serving: provers_serving * 4,
            ..self.figures
        };
        Reading {
            started_at: self.dispatcher_started,
            figures,
            nodes,
            other_provers,
        }
    }

    pub fn restart(&mut self) {
        let (history, roster) = (self.scaler.history().clone(), self.scaler.fleet().roster());
        self.scaler = Scaler::new(self.now, Policy::default(), history, roster);
    }

    pub fn serving_by_zone(&self) -> [usize; 3] {
        let serving = [0, 1].map(|it| self.reading(it).nodes).concat();
        [0, 1, 2].map(|zone| serving.iter().filter(|it| it.zone(3) == zone).count())
    }

    /// How many different names were ever ordered.
    pub fn ordered(&self) -> usize {
        let starts = self.actions.iter().filter_map(|action| match action {
            Action::Start(nodes) => Some(nodes),
            _ => None,
        });
        starts.flatten().collect::<BTreeSet<_>>().len()
    }

    #[track_caller]
    pub fn assert_size(&self, range: RangeInclusive<usize>) {
        let size = self.cloud.len();
        assert!(
            range.contains(&size),
            "{size} nodes: {:?}",
            self.scaler.status()
        );
    }
}
