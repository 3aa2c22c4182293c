//! A seeded simulation of a provider whose commands are slow, hang, fail or lie.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use tally_dispatch::machine::Figures;
use tally_scaler::machine::{
    Action, Alarm, FleetRecord, History, NodeId, Policy, Reading, Scaler, TICK, Time,
};

const START: Time = Time::from_secs(100 * 24 * 3600);
const JOIN_S: u32 = 30;
const TIME_OUT_S: u32 = 120;
const LIST_EVERY_S: u32 = 5;
const MIN_NODES: u32 = 20;
const MAX_NODES: u32 = 60;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    None,
    /// It takes up to 100 s.
    Slow,
    /// It does nothing until its time is up.
    Hangs,
    Fails,
    /// It does its work, and reports a failure.
    LosesItsAnswer,
    /// A start or a stop succeeds and does nothing. A list leaves out some nodes, or all.
    Lies,
}

const FAULTS: [Fault; 6] = {
    use Fault::*;
    [None, Slow, Hangs, Fails, LosesItsAnswer, Lies]
};

enum Command {
    Start(Vec<NodeId>),
    Stop(Vec<NodeId>),
    /// When it was asked, and what there was then.
    List(Time, Vec<NodeId>),
}

struct World {
    rng: Xoshiro256PlusPlus,
    now: Time,
    scaler: Scaler,
    /// When each node serves from. `None` if it is dead.
    cloud: BTreeMap<NodeId, Option<Time>>,
    /// Drained, or told to stop.
    dismissed: BTreeSet<NodeId>,
    running: Vec<(Time, Fault, Command)>,
    next_list: Option<Time>,
    start: Fault,
    stop: Fault,
    list: Fault,
    boots: bool,
    payments_per_s: u64,
    offered: u64,
}

fn policy() -> Policy {
    Policy {
        min_nodes: MIN_NODES,
        max_nodes: MAX_NODES,
        join_time: TICK * JOIN_S,
        forecast: false,
        ..Policy::default()
    }
}

impl World {
    /// With a whole pool.
    fn new(seed: u64) -> Self {
        let mut world = Self {
            rng: Xoshiro256PlusPlus::seed_from_u64(seed),
            now: START,
            scaler: Scaler::new(START, policy(), History::default(), FleetRecord::default()),
            cloud: BTreeMap::new(),
            dismissed: BTreeSet::new(),
            running: Vec::new(),
            next_list: Some(START),
            start: Fault::None,
            stop: Fault::None,
            list: Fault::None,
            boots: true,
            payments_per_s: 0,
            offered: 0,
        };
        world.run_calmly(60);
        assert!(world.is_whole());
        world
    }

    fn serving(&self) -> Vec<NodeId> {
        let serves = |id: &NodeId| self.cloud[id].is_some_and(|at| at <= self.now);
        let ids = self.cloud.keys().copied().filter(serves);
        ids.filter(|id| !self.dismissed.contains(id)).collect()
    }

    fn is_whole(&self) -> bool {
        self.serving().len() >= MIN_NODES as usize
    }

    fn alarm(&self) -> Option<Alarm> {
        self.scaler.alarm(self.now)
    }

    /// Their machines die, and stay in the list.
    fn kill(&mut self, count: usize) {
        for id in self.serving().into_iter().take(count) {
            self.cloud.insert(id, None);
        }
    }

    /// Its commands end with it.
    fn restart_scaler(&mut self) {
        let roster = self.scaler.fleet().roster();
        self.scaler = Scaler::new(self.now, policy(), History::default(), roster);
        (self.running, self.next_list) = (Vec::new(), Some(self.now));
    }

    fn run(&mut self, seconds: u32) {
        (0..seconds).for_each(|_| self.step());
    }

    #[track_caller]
    fn run_calmly(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.step();
            assert_eq!(self.alarm(), None);
        }
    }

    fn step(&mut self) {
        self.now += TICK;
        let now = self.now;
        if self.next_list.take_if(|at| *at <= now).is_some() {
            let nodes = self.cloud.keys().copied().collect();
            self.begin(self.list, Command::List(now, nodes));
        }
        let ended: Vec<_> = self.running.extract_if(.., |it| it.0 <= now).collect();
        (ended.into_iter()).for_each(|(_, fault, command)| self.end(fault, command));

        self.offered += self.payments_per_s;
        let nodes = self.serving();
        let mut figures = Figures {
            proof_time: Duration::from_millis(200),
            provers_serving: nodes.len() as u32,
            slots_serving: 4 * nodes.len() as u32,
            ..Figures::default()
        };
        figures.counters.offered.payments = self.offered;
        let reading = Reading {
            started_at: START,
            figures,
            nodes,
            other_provers: 0,
        };
        self.scaler.handle_readings(now, &[Some(reading)]);
        while let Some(action) = self.scaler.fleet().poll_action() {
            self.obey(action);
        }
    }

    fn obey(&mut self, action: Action) {
        if let Action::Start(nodes) | Action::Stop(nodes) = &action {
            let is_starting = |it: &Command| matches!(it, Command::Start(ids) if ids.iter().any(|id| nodes.contains(id)));
            assert!(
                !self.running.iter().any(|it| is_starting(&it.2)),
                "{action:?} races a start"
            );
        }
        match action {
            Action::Start(nodes) => self.begin(self.start, Command::Start(nodes)),
            Action::Drain(nodes) => {
                let serving = self.serving().into_iter();
                self.dismissed
                    .extend(serving.filter(|it| nodes.contains(it)));
                self.scaler.fleet().handle_drained(self.now, nodes);
            }
            Action::Stop(nodes) => {
                self.dismissed.extend(&nodes);
                self.begin(self.stop, Command::Stop(nodes));
            }
        }
    }

    fn begin(&mut self, fault: Fault, command: Command) {
        let seconds = match fault {
            Fault::Slow => self.rng.random_range(20..=100),
            Fault::Hangs => TIME_OUT_S,
            _ => 1,
        };
        self.running
            .push((self.now + TICK * seconds, fault, command));
        assert!(self.running.len() <= 21, "commands pile up");
    }

    fn end(&mut self, fault: Fault, command: Command) {
        let works = matches!(fault, Fault::None | Fault::Slow | Fault::LosesItsAnswer);
        let result = match fault {
            Fault::None | Fault::Slow | Fault::Lies => Ok(()),
            _ => Err(format!("{fault:?}")),
        };
        match (command, result) {
            (Command::Start(nodes), result) => {
                for &id in nodes.iter().filter(|_| works) {
                    let serves_from = self.boots.then_some(self.now + TICK * JOIN_S);
                    self.cloud.entry(id).or_insert(serves_from);
                }
                self.scaler.fleet().handle_started(self.now, &nodes, result);
            }
            (Command::Stop(nodes), result) => {
                self.cloud.retain(|id, _| !works || !nodes.contains(id));
                self.scaler.fleet().handle_stopped(self.now, &nodes, result);
            }
            (Command::List(asked, mut nodes), result) => {
                let shown = [0.0, 0.5][self.rng.random_range(..2usize)];
                nodes.retain(|_| works || self.rng.random_bool(shown));
                match result {
                    Ok(()) => self.scaler.handle_listing(asked, nodes),
                    Err(cause) => self.scaler.handle_no_listing(asked, cause),
                }
                self.next_list = Some(self.now + TICK * LIST_EVERY_S);
            }
        }
    }
}

#[test]
fn after_any_faults_the_pool_is_whole_with_no_stray_node_and_no_alarm() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        let mut has_lied = false;
        for _ in 0..12 {
            let mut draw = || FAULTS[world.rng.random_range(..FAULTS.len())];
            (world.start, world.stop, world.list) = (draw(), draw(), draw());
            has_lied |= world.list == Fault::Lies;
            world.boots = world.rng.random_bool(0.8);
            world.payments_per_s = [0, 500, 3000][world.rng.random_range(..3usize)];
            let deaths = world.rng.random_range(0..10);
            world.kill(deaths);
            if world.rng.random_bool(0.1) {
                world.restart_scaler();
            }
            for _ in 0..world.rng.random_range(1..400) {
                world.step();
                assert!(
                    has_lied || world.cloud.len() <= MAX_NODES as usize,
                    "seed {seed}"
                );
            }
        }
        (world.start, world.stop, world.list) = (Fault::None, Fault::None, Fault::None);
        (world.boots, world.payments_per_s) = (true, 0);
        // A command may still hang, and then make a node that never boots.
        world.run(TIME_OUT_S + 5 * JOIN_S + 60);
        assert!(world.is_whole(), "seed {seed}: {:?}", world.scaler.status());
        assert_eq!(world.alarm(), None, "seed {seed}");
        world.run_calmly(600);
        let sizes = (world.serving().len(), world.cloud.len());
        assert_eq!(
            sizes,
            (MIN_NODES as usize, MIN_NODES as usize),
            "seed {seed}"
        );
    }
}

#[test]
fn a_provider_that_is_only_slow_raises_no_alarm_and_keeps_the_pool_whole() {
    for seed in 0..200 {
        let mut world = World::new(seed);
        (world.start, world.stop, world.list) = (Fault::Slow, Fault::Slow, Fault::Slow);
        for _ in 0..10 {
            world.kill(5);
            world.run_calmly(15 + 100 + JOIN_S);
            assert!(world.is_whole(), "seed {seed}");
        }
    }
}

#[test]
fn a_passing_failure_of_every_command_raises_no_alarm() {
    for fault in [Fault::Fails, Fault::LosesItsAnswer, Fault::Lies] {
        let mut world = World::new(0);
        world.kill(5);
        (world.start, world.stop, world.list) = (fault, fault, fault);
        world.run_calmly(20);
        (world.start, world.stop, world.list) = (Fault::None, Fault::None, Fault::None);
        world.run_calmly(20 + JOIN_S);
        assert!(world.is_whole(), "{fault:?}");
    }
}

#[test]
fn orders_that_come_to_nothing_raise_an_alarm_until_one_works() {
    for (fault, seconds, words) in [
        (Fault::Fails, 60, "Fails"),
        (Fault::Lies, 60, "the list leaves them out"),
        (Fault::Hangs, 60 + TIME_OUT_S, "Hangs"),
    ] {
        let mut world = World::new(0);
        world.start = fault;
        world.kill(5);
        world.run(seconds);
        for _ in 0..1000 {
            world.step();
            let alarm = world.alarm();
            assert!(
                matches!(&alarm, Some(Alarm::NotStarted { nodes: 5, cause }) if cause.contains(words)),
                "{alarm:?}"
            );
        }
        world.start = Fault::None;
        world.run(seconds);
        assert_eq!((world.is_whole(), world.alarm()), (true, None));
    }
}

#[test]
fn nodes_that_never_boot_raise_an_alarm_until_one_does() {
    let mut world = World::new(0);
    world.boots = false;
    world.kill(5);
    world.run(15 + 2 * JOIN_S + 60);
    for _ in 0..1000 {
        world.step();
        assert!(matches!(world.alarm(), Some(Alarm::NotJoining { .. })));
    }
    world.boots = true;
    world.run(15 + 3 * JOIN_S + 60);
    assert_eq!((world.is_whole(), world.alarm()), (true, None));
}

#[test]
fn stops_that_do_not_work_raise_an_alarm_and_hold_up_no_start() {
    for fault in [Fault::Hangs, Fault::Fails, Fault::Lies] {
        let mut world = World::new(0);
        world.stop = fault;
        for _ in 0..30 {
            world.kill(1);
            world.run(3);
        }
        world.run(15 + JOIN_S);
        assert!(world.is_whole(), "{fault:?}");
        world.run(330);
        assert!(matches!(
            world.alarm(),
            Some(Alarm::NotStopped { nodes: 30, .. })
        ));
        world.stop = Fault::None;
        world.run(TIME_OUT_S + 45);
        assert_eq!(
            (world.cloud.len(), world.alarm()),
            (MIN_NODES as usize, None)
        );
    }
}

#[test]
fn dead_nodes_are_replaced_once_each_whatever_the_list_does() {
    for fault in [Fault::Hangs, Fault::Fails, Fault::Lies] {
        let mut world = World::new(0);
        world.list = fault;
        world.run(300);
        world.kill(5);
        world.run(15 + JOIN_S);
        assert!(world.is_whole());
        assert_eq!(world.cloud.keys().max(), Some(&NodeId(MIN_NODES + 4)));
        let has_alarm = matches!(world.alarm(), Some(Alarm::NoListing { .. }));
        assert_eq!(has_alarm, fault != Fault::Lies);
        world.list = Fault::None;
        world.run(TIME_OUT_S + 10);
        assert_eq!(
            (world.cloud.len(), world.alarm()),
            (MIN_NODES as usize, None)
        );
    }
}
