//! One run: wallets, two dispatchers, a scaler, and a cloud that takes its time.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;
use rand::seq::SliceRandom;
use tally_bench::draws::{Arrivals, Purpose, Stream, stream};
use tally_bench::workload::{Action as FaultAction, Ms, Target, Workload, ms};
use tally_dispatch::machine::{self as dispatch, Figures, LinkId, Task};
use tally_scaler::machine::{
    self as scaling, Action, FleetRecord, History, NodeId, Policy, Reading, Scaler,
};

use crate::agenda::{Agenda, EPOCH, Event, time};
use crate::kubernetes::{self, Kubernetes};
use crate::mailboxes::Mailboxes;
use crate::policies::{Policies, QueueKind, ScalerKind};
use crate::promises::Promises;
use crate::queues::{Order, Outcome, PlainQueue, Queue};
use crate::record::Record;
use crate::wallets::{Attempt, Wallets};

pub const PROOF_MS: Ms = tally_timing::PROOF.as_millis() as Ms;
/// A slot also loses a little time between two jobs.
pub const SLOT_MS: Ms = PROOF_MS + 2;
const DISPATCHERS: usize = 2;

#[derive(Clone, Copy, PartialEq)]
enum Node {
    Joining,
    Serving(LinkId),
    /// Killed, and to be restarted.
    Down,
    Drained,
}

struct Connection {
    node: NodeId,
    free_slots: u32,
    spare: Option<Attempt>,
}

enum Controller {
    Tally(Box<Scaler>),
    Kubernetes(Kubernetes),
}

struct World<'a, Q> {
    workload: &'a Workload,
    agenda: Agenda,
    wallets: Wallets<'a>,
    queues: [Q; DISPATCHERS],
    controller: Controller,
    nodes: BTreeMap<NodeId, Node>,
    connections: HashMap<LinkId, Connection>,
    next_connection: LinkId,
    rng: Stream,
    promises: Promises,
    record: Record,
}

/// Only what falls from `warm_up` on is measured.
pub fn simulate(workload: &Workload, policies: &Policies, warm_up: Ms) -> Record {
    simulate_from(&Mailboxes::empty(workload), workload, policies, warm_up)
}

/// The same, with these notes waiting if phones claim late.
pub fn simulate_from(
    waiting: &Mailboxes,
    workload: &Workload,
    policies: &Policies,
    warm_up: Ms,
) -> Record {
    let plain = |order| {
        let limit = Duration::from_secs_f64(policies.queue_limit_s);
        let queue = || PlainQueue::new(order, limit, Duration::from_millis(SLOT_MS.into()));
        World::new(waiting, workload, policies, warm_up, queue).run()
    };
    match policies.queue {
        QueueKind::Tally => World::new(waiting, workload, policies, warm_up, || {
            dispatch::testing::dispatcher(0, dispatch::Config::default())
        })
        .run(),
        QueueKind::FirstCome => plain(Order::FirstCome),
        QueueKind::NewestFirst => plain(Order::NewestFirst),
    }
}

fn controller(workload: &Workload, policies: &Policies) -> Controller {
    let limits = workload.provers;
    match policies.scaler {
        ScalerKind::Kubernetes => {
            let target = policies.jobs_per_slot * f64::from(workload.slots_per_prover.0);
            Controller::Kubernetes(Kubernetes::new(
                target,
                limits.min..=limits.max,
                limits.start,
            ))
        }
        ScalerKind::Tally => {
            let policy = Policy {
                min_nodes: limits.min,
                max_nodes: limits.max,
                join_time: Duration::from_secs_f64(workload.join_delay_s.hi),
                headroom: policies.headroom,
                zones: 1,
                surge: policies.surge,
                forecast: !policies.no_forecast,
            };
            let days: Vec<_> = workload
                .history
                .iter()
                .map(|curve| curve.0.clone())
                .collect();
            let history = History::from_curves(&days, EPOCH);
            Controller::Tally(Box::new(Scaler::new(
                EPOCH,
                policy,
                history,
                FleetRecord::default(),
            )))
        }
    }
}

impl<'a, Q: Queue> World<'a, Q> {
    fn new(
        waiting: &Mailboxes,
        workload: &'a Workload,
        policies: &Policies,
        warm_up: Ms,
        queue: impl Fn() -> Q,
    ) -> Self {
        let max_back_off =
            (policies.queue != QueueKind::Tally).then(|| ms(policies.max_back_off_s));
        Self {
            workload,
            agenda: Agenda::new(workload.run_end()),
            wallets: Wallets::new(
                workload,
                max_back_off,
                policies.late_claims.then(|| waiting.clone()),
            ),
            queues: std::array::from_fn(|_| queue()),
            controller: controller(workload, policies),
            nodes: BTreeMap::new(),
            connections: HashMap::default(),
            next_connection: 0,
            rng: stream(workload.seed, Purpose::Fault, 0),
            promises: Promises::default(),
            record: Record::new(workload, warm_up),
        }
    }

    fn run(mut self) -> Record {
        let workload = self.workload;
        (0..workload.provers.start).for_each(|node| self.connect(NodeId(node)));
        for (index, fault) in workload.faults.iter().enumerate() {
            if fault.target == Target::Provers && fault.action == FaultAction::Kill {
                self.agenda.after(ms(fault.at_s.0), Event::Fault(index));
            }
        }
        for burst in &workload.bursts {
            let gap_s = burst.over_s / f64::from(burst.payments);
            let times = (0..burst.payments).map(|i| ms(burst.at_s + gap_s * f64::from(i)));
            for at in times.take_while(|&at| at <= workload.schedule_end()) {
                self.agenda.after(at, Event::Tap(burst.payer));
            }
        }
        let mut taps = Arrivals::new(
            &workload.rate,
            1.0,
            stream(workload.seed, Purpose::TapTimes, 0),
        )
        .peekable();
        let (mut events, mut outcomes) = (Vec::new(), Vec::new());
        while self.agenda.advance(&mut events) {
            let now = self.agenda.now;
            while taps.next_if(|&at| at <= now).is_some() {
                events.push(Event::Tap(self.wallets.draw_payer()));
            }
            events.drain(..).for_each(|event| self.handle(event));
            for attempt in self.wallets.withdrawn.drain(..) {
                self.promises.ended(attempt.key());
                (self.queues.iter_mut()).for_each(|queue| queue.withdraw(time(now), attempt));
            }
            if now.is_multiple_of(dispatch::TICK.as_millis() as Ms) {
                self.queues
                    .iter_mut()
                    .for_each(|queue| queue.tick(time(now)));
            }
            // In the middle of the second, to stand for all of it while the pool changes.
            if now % 1000 == 500 {
                self.record.second(now).provers_serving = self.connections.len() as u32;
            }
            if now.is_multiple_of(scaling::TICK.as_millis() as Ms) {
                self.each_second();
            }
            loop {
                (self.queues.iter_mut()).for_each(|queue| queue.drain(time(now), &mut outcomes));
                if outcomes.is_empty() {
                    break;
                }
                outcomes.drain(..).for_each(|it| self.carry_out(it));
            }
        }
        self.wallets.record_unfinished(&mut self.record);
        self.record.promises = self.promises.counts;
        self.record
    }

    fn handle(&mut self, event: Event) {
        let Self {
            agenda,
            wallets,
            record,
            ..
        } = self;
        let now = agenda.now;
        match event {
            Event::Tap(wallet) => wallets.tap(wallet, agenda),
            Event::ClaimDue(wallet) => wallets.claim_due(wallet, agenda),
            Event::Gathered(wallet) => wallets.claim_gathered(wallet, agenda),
            Event::Closed { attempt, from_pool } => {
                wallets.closed(attempt, from_pool, agenda, record)
            }
            Event::Arrives(attempt) => {
                if let Some((request, repeat)) = wallets.arrive(attempt, now, record) {
                    self.promises.sent(time(now), &request);
                    // By weight, unless only the other has room, as a gateway does.
                    let [first, second] = self
                        .queues
                        .each_ref()
                        .map(|queue| u64::from(queue.weight()));
                    let point =
                        (((request.applicant.account >> 8) & 0xffff) * (first + second)) >> 16;
                    let home = usize::from(point >= first);
                    let spills = self.queues[home].free_slots() == 0
                        && self.queues[1 - home].free_slots() > 0;
                    self.queues[home ^ usize::from(spills)].request(time(now), request, repeat);
                    if let Some(claim) = wallets.claim_below_a_payment(attempt.wallet) {
                        (self.queues.iter_mut()).for_each(|it| it.lift(time(now), claim));
                    }
                }
            }
            Event::ProofDone { prover, attempt } => {
                if let Some(connection) = self.connections.get_mut(&prover) {
                    record.second(now).pool_proofs += 1;
                    connection.free_slots += 1;
                    if let Some(spare) = connection.spare.take() {
                        self.assign(prover, spare);
                    }
                    self.queue_of(prover)
                        .answer(time(now), prover, attempt, Task::Prove);
                }
            }
            Event::Joins(node) => {
                if matches!(self.nodes.get(&node), Some(Node::Joining | Node::Down)) {
                    self.connect(node);
                }
            }
            Event::Fault(index) => self.kill_some(index),
        }
    }

    fn carry_out(&mut self, outcome: Outcome) {
        let now = self.agenda.now;
        match outcome {
            Outcome::Prove(prover, attempt) => self.assign(prover, attempt),
            Outcome::Check(prover, attempt) => {
                self.queue_of(prover)
                    .answer(time(now), prover, attempt, Task::Check)
            }
            Outcome::Queued(attempt, waits) => {
                self.wallets.queued(attempt);
                self.promises.quoted(time(now), attempt.key(), waits);
                self.try_promise(attempt);
            }
            Outcome::Checked(attempt) => {
                self.promises.checked(attempt.key());
                self.try_promise(attempt);
            }
            Outcome::Proved(attempt) => {
                self.promises.ended(attempt.key());
                self.wallets.prove(0, attempt, Some(now), &mut self.agenda);
            }
            Outcome::Refused(attempt, refusal) => {
                self.record.second(now).refusals += 1;
                self.promises.refused(attempt.key());
                (self.wallets).refused(attempt, refusal, &mut self.agenda, &mut self.record);
            }
            Outcome::Drained(prover) => {
                if let Some(Connection { node, .. }) = self.connections.remove(&prover) {
                    self.drained(node);
                }
            }
        }
    }

    fn try_promise(&mut self, attempt: Attempt) {
        let now = time(self.agenda.now);
        if self.promises.try_promise(now, attempt.key()) {
            (self.queues.iter_mut()).for_each(|it| it.promise(now, attempt));
        }
    }

    fn assign(&mut self, prover: LinkId, attempt: Attempt) {
        let Some(connection) = self.connections.get_mut(&prover) else {
            return;
        };
        if connection.free_slots == 0 {
            connection.spare = Some(attempt);
        } else {
            connection.free_slots -= 1;
            self.agenda
                .after(SLOT_MS, Event::ProofDone { prover, attempt });
        }
    }

    fn each_second(&mut self) {
        let now = self.agenda.now;
        let mut readings = self.queues.each_ref().map(|queue| Reading {
            figures: queue.figures(time(now)),
            ..Reading::default()
        });
        for (&node, state) in &self.nodes {
            if let Node::Serving(prover) = state {
                readings[*prover as usize % DISPATCHERS].nodes.push(node);
            }
        }
        let total = |count: fn(&Figures) -> u64| {
            readings
                .iter()
                .map(|reading| count(&reading.figures))
                .sum::<u64>()
        };
        let longest = readings
            .iter()
            .map(|it| it.figures.expected_wait.payments)
            .max();
        let interval = self.wallets.pace_blocks(now, longest.unwrap_or_default());
        (self.queues.iter_mut()).for_each(|queue| queue.block_interval(interval));
        let queued = total(|figures| figures.queued.total());
        let jobs = queued + total(|figures| figures.slots_busy.into());
        let second = self.record.second(now - 1);
        second.provers_joining = self
            .nodes
            .values()
            .filter(|node| **node == Node::Joining)
            .count() as u32;
        second.waiting = queued + total(|figures| figures.in_line.total());

        match &mut self.controller {
            Controller::Tally(scaler) => {
                scaler.handle_listing(time(now), self.nodes.keys().copied().collect());
                scaler.handle_readings(time(now), &readings.map(Some));
                while let Controller::Tally(scaler) = &mut self.controller
                    && let Some(action) = scaler.fleet().poll_action()
                {
                    let fleet = scaler.fleet();
                    match &action {
                        Action::Start(nodes) => fleet.handle_started(time(now), nodes, Ok(())),
                        Action::Stop(nodes) => fleet.handle_stopped(time(now), nodes, Ok(())),
                        Action::Drain(_) => {}
                    }
                    self.obey(action);
                }
            }
            Controller::Kubernetes(scaler) if now.is_multiple_of(kubernetes::PERIOD_MS) => {
                let size = self.nodes.len() as u32;
                let wanted = scaler.resize(size, jobs);
                // Numbered from the time, so that no name comes twice.
                let first = self
                    .nodes
                    .last_key_value()
                    .map_or(0, |(last, _)| last.0 + 1)
                    .max(now);
                self.obey(Action::Start(
                    (size..wanted).map(|n| NodeId(first + n - size)).collect(),
                ));
                self.obey(Action::Drain(
                    self.nodes.keys().skip(wanted as usize).copied().collect(),
                ));
            }
            Controller::Kubernetes(_) => {}
        }
    }

    fn obey(&mut self, action: Action) {
        let now = time(self.agenda.now);
        match action {
            Action::Start(nodes) => {
                for node in nodes {
                    self.nodes.insert(node, Node::Joining);
                    self.agenda.after(
                        self.workload.join_delay_s.draw_ms(&mut self.rng),
                        Event::Joins(node),
                    );
                }
            }
            Action::Drain(nodes) => {
                for node in nodes {
                    match self.nodes.get(&node) {
                        Some(&Node::Serving(prover)) => {
                            self.queue_of(prover).prover_draining(now, prover)
                        }
                        _ => self.drained(node),
                    }
                }
            }
            Action::Stop(nodes) => nodes.into_iter().for_each(|node| self.remove(node)),
        }
    }

    fn drained(&mut self, node: NodeId) {
        self.nodes
            .entry(node)
            .and_modify(|node| *node = Node::Drained);
        match &mut self.controller {
            Controller::Tally(scaler) => scaler
                .fleet()
                .handle_drained(time(self.agenda.now), vec![node]),
            Controller::Kubernetes(_) => self.remove(node),
        }
    }

    fn kill_some(&mut self, index: usize) {
        let fault = self.workload.faults[index];
        let serving = self
            .nodes
            .iter()
            .filter(|(_, node)| matches!(node, Node::Serving(_)));
        let mut victims: Vec<_> = serving.map(|(id, _)| *id).collect();
        victims.shuffle(&mut self.rng);
        victims.truncate(
            (victims.len() as f64 * fault.share.map_or(1.0, |share| share.0)).ceil() as usize,
        );
        for node in victims {
            self.remove(node);
            if let Some(down) = fault.for_s {
                self.nodes.insert(node, Node::Down);
                self.agenda.after(ms(down.0), Event::Joins(node));
            }
        }
    }

    fn connect(&mut self, node: NodeId) {
        let (now, prover, slots) = (
            time(self.agenda.now),
            self.next_connection,
            self.workload.slots_per_prover.0,
        );
        self.next_connection += 1;
        self.nodes.insert(node, Node::Serving(prover));
        self.connections.insert(
            prover,
            Connection {
                node,
                free_slots: slots,
                spare: None,
            },
        );
        self.queue_of(prover).prover_joined(now, prover, slots);
    }

    fn remove(&mut self, node: NodeId) {
        if let Some(Node::Serving(prover)) = self.nodes.remove(&node) {
            let now = time(self.agenda.now);
            self.connections.remove(&prover);
            self.queue_of(prover).prover_lost(now, prover);
        }
    }

    fn queue_of(&mut self, prover: LinkId) -> &mut Q {
        &mut self.queues[prover as usize % DISPATCHERS]
    }
}
