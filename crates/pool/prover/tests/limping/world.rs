//! The real routers, dispatchers and provers' slots in virtual time, on links that can be slow.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use prost::Message;
use tally_dispatch::frames::SILENCE;
use tally_dispatch::machine::{self, Config, Dispatcher, testing};
use tally_pool_link::wire::{self, answer, from_gateway, to_prover};
use tally_pool_link::{self as link, Command, Event, Job, LinkKind, Router, Start, Time};
use tally_protocol::testing::{TestNetwork, opening_fields};
use tally_protocol::{AccountId, IntentFields, Namespace, Nullifier};
use tally_prover::slots::{self, Connection, Slots};
use tally_timing::{PROOF, ZONE_ROUND_TRIP};

pub const GATEWAYS: usize = 3;
const SLOTS: u32 = 4;
const ONE_WAY: Duration = Duration::from_micros(500);
const STEP: Duration = Duration::from_millis(1);
/// With its intent, about as much as a payment.
const WITNESS_BYTES: usize = 1000;
/// Gateways' links are numbered from here, and provers' below.
const FIRST_GATEWAY_LINK: u64 = 1 << 32;
/// The link from dispatcher N is this plus N, which is in the same zone as N.
const FIRST_NEWS_LINK: u64 = 6 << 40;
/// Claims are numbered from here, and payments below.
const FIRST_CLAIM: u64 = 1 << 32;
/// A void's number is its account's plus this.
const FIRST_VOID: u64 = 1 << 40;

#[derive(Clone, Copy, PartialEq, Debug)]
pub enum Fault {
    None,
    /// For 90 ms of every 100.
    Stutters,
    Frozen,
    /// It looks at its links only once in this long, as when it has thousands to serve.
    LongRounds(Duration),
    /// Each way, with one buffer of any size for all its connections.
    SlowLink {
        delay: Duration,
        bytes_per_second: u32,
    },
    /// It reads from the gateways no faster than this, as when its core is full.
    SlowIntake {
        bytes_per_second: u32,
    },
    FarFromProvers,
    /// It answers late while it has over three quarters of the provers.
    Strained,
    CutFromTwoGateways,
    /// It and the provers of its zone say nothing more.
    ZoneVanishes,
}

enum ToDispatcher {
    Joined,
    Closed,
    IsPresent(bool),
    Gateway(wire::FromGateway),
    Prover(wire::FromProver),
    News(u32, wire::Status),
}

enum Happening {
    AtDispatcher(usize, u64, ToDispatcher),
    AtGateway(usize, u64, wire::ToGateway),
    AtProver(Connection, wire::ToProver),
    Connected(usize, usize),
    DispatcherStarts(usize),
    /// It has come out of the first dispatcher's link.
    NewsLeft(usize, usize, wire::Status),
    Done(Connection, wire::Answer),
    /// A claim is sent, or sent again.
    Claim(u64, Bytes),
    Void(u64, Bytes),
}

struct Host {
    machine: Dispatcher,
    fault: Fault,
    is_down: bool,
    news: wire::Status,
    /// What came while it stood still.
    unread: VecDeque<(u64, ToDispatcher)>,
    /// In, then out: when the link is free, and when the last message arrives.
    link: [(Time, Time); 2],
}

#[derive(Clone, Copy)]
pub struct Promise {
    gateway: usize,
    deadline: Time,
}

pub struct World {
    pub now: Time,
    /// Jobs a second.
    pub rate: u32,
    /// When each job was sent, and how long it took.
    pub waits: Vec<(Time, Option<Duration>)>,
    /// When each claim was proved, and how often one was refused.
    pub claims_proved: Vec<Time>,
    pub claims_refused: usize,
    /// When each account's void was proved.
    pub voids_proved: BTreeMap<u64, Time>,
    void_nonces: BTreeMap<u64, u64>,
    /// When a gateway left a dispatcher.
    pub resets: Vec<Time>,
    /// Whether a job may be refused for want of room.
    pub may_shed: bool,
    /// New jobs have this long to live. Each is promised at its check if its quote fits, or else withdrawn.
    pub patience: Option<Duration>,
    /// The jobs that were promised, and how many of them ran out of time.
    pub promised: BTreeMap<u64, Promise>,
    pub expired: usize,
    /// The jobs that are not promised stay in the pool instead, until they are proved or out of time.
    pub keeps_the_rest: bool,
    /// The deadlines of the jobs that wait for that, and when each is to have its proof at the latest.
    unchecked: BTreeMap<u64, (Time, Option<Time>)>,
    /// One new job in so many has ten minutes to live, and its gateway's next is built on it.
    pub parent_every: Option<u64>,
    /// By gateway, the job that its next is built on.
    childless: BTreeMap<usize, u64>,
    parents: BTreeMap<u64, u64>,
    /// Each job's last quote.
    ready_by: BTreeMap<u64, Time>,
    /// Gateways from this one on are silent, and the others get their jobs.
    pub live_gateways: usize,
    /// Jobs come only to every so manyth gateway.
    pub gateway_stride: usize,
    /// Between gateways and dispatchers, and among dispatchers. Messages that leave together count once.
    pub writes: u64,
    /// One way.
    pub between_zones: Duration,
    /// Proofs that were started.
    pub proofs: u64,
    pub checks: u64,
    /// So many provers take five times as long over a proof.
    pub slow_provers: u64,
    /// So many provers, which joined in a row, are 100 ms further from every dispatcher.
    pub distant_provers: u64,
    /// Jobs that were sent to a dispatcher again.
    pub moves: u32,
    /// By zone, when its paused provers go on.
    paused_until: [Time; 3],
    /// Jobs that crossed between zones on their way to a dispatcher, and on to a prover.
    pub crossings: [u64; 2],
    /// Gateway, dispatcher and prover N are in the zone N modulo this. With 0 there are no zones.
    zones: usize,
    network: TestNetwork,
    dispatchers: Vec<Host>,
    routers: Vec<Router>,
    /// The gateway and dispatcher of each open main lane. Its bulk lane has the next number.
    links: BTreeMap<u64, (usize, usize)>,
    main_lanes: BTreeMap<(usize, usize), u64>,
    last_link: u64,
    provers: Vec<Slots>,
    killed: Vec<u64>,
    agenda: BTreeMap<(Time, u64), Happening>,
    planned: u64,
    /// Thousandths of a job.
    owed: u32,
}

impl World {
    /// Every prover starts at dispatcher 0.
    pub fn new(dispatchers: u32, provers: u64) -> Self {
        Self::in_zones(0, dispatchers, provers)
    }

    /// Every prover links to every dispatcher.
    pub fn in_zones(zones: usize, dispatchers: u32, provers: u64) -> Self {
        let mut world = Self::unlinked(zones, dispatchers, provers);
        (0..dispatchers as usize).for_each(|at| world.link_to(at));
        world
    }

    /// Each prover links to the dispatchers that it would choose.
    pub fn in_cells(zones: usize, dispatchers: u32, provers: u64) -> Self {
        Self::fleet(zones, GATEWAYS, dispatchers, provers)
    }

    pub fn fleet(zones: usize, gateways: usize, dispatchers: u32, provers: u64) -> Self {
        let mut world = Self::unlinked(zones, dispatchers, provers);
        world.routers.resize_with(gateways, Router::default);
        world.live_gateways = gateways;
        for at in 0..dispatchers as usize {
            for number in 0..provers as usize {
                let is_near = world.is_near(at, number);
                world.provers[number].ranking.add(at as u32, is_near);
            }
        }
        (0..dispatchers as usize).for_each(|at| world.link_to(at));
        world
    }

    fn unlinked(zones: usize, dispatchers: u32, provers: u64) -> Self {
        let network = TestNetwork::default();
        let dispatcher = |index| Host {
            machine: testing::dispatcher(index, Config::default()),
            fault: Fault::None,
            is_down: false,
            news: wire::Status::default(),
            unread: VecDeque::new(),
            link: Default::default(),
        };
        Self {
            now: Time::ZERO,
            rate: 0,
            waits: Vec::new(),
            claims_proved: Vec::new(),
            claims_refused: 0,
            voids_proved: BTreeMap::new(),
            void_nonces: BTreeMap::new(),
            resets: Vec::new(),
            may_shed: false,
            patience: None,
            promised: BTreeMap::new(),
            keeps_the_rest: false,
            expired: 0,
            unchecked: BTreeMap::new(),
            parent_every: None,
            childless: Default::default(),
            parents: BTreeMap::new(),
            ready_by: BTreeMap::new(),
            live_gateways: GATEWAYS,
            gateway_stride: 1,
            writes: 0,
            between_zones: ZONE_ROUND_TRIP / 2,
            proofs: 0,
            checks: 0,
            slow_provers: 0,
            distant_provers: 0,
            moves: 0,
            killed: Vec::new(),
            paused_until: Default::default(),
            crossings: [0; 2],
            zones,
            dispatchers: (0..dispatchers).map(dispatcher).collect(),
            network,
            routers: (0..GATEWAYS).map(|_| Router::default()).collect(),
            links: BTreeMap::new(),
            main_lanes: BTreeMap::new(),
            last_link: FIRST_GATEWAY_LINK,
            provers: (0..provers).map(|seed| Slots::new(SLOTS, seed)).collect(),
            agenda: BTreeMap::new(),
            planned: 0,
            owed: 0,
        }
    }

    fn link_to(&mut self, at: usize) {
        for gateway in 0..self.routers.len() {
            self.plan(self.now + STEP, Happening::Connected(gateway, at));
        }
        for number in 0..self.provers.len() as u64 {
            let ranking = &self.provers[number as usize].ranking;
            let dials = ranking.cell().count() == 0 || ranking.is_in_cell(at as u32);
            if dials && !self.killed.contains(&number) {
                let hello = ToDispatcher::Prover(testing::hello(number, SLOTS));
                self.send_to_dispatcher(at, number, hello);
            }
        }
    }

    /// It is killed, and starts again after longer than a proof takes.
    pub fn restart_dispatcher(&mut self, at: usize, after: Duration) {
        self.dispatchers[at].is_down = true;
        self.agenda.retain(|_, it| match it {
            Happening::AtDispatcher(other, ..) | Happening::AtGateway(other, ..) => *other != at,
            Happening::AtProver(link, _) => link.dispatcher != at as u32,
            Happening::NewsLeft(from, ..) => *from != at,
            _ => true,
        });
        for other in (0..self.dispatchers.len()).filter(|it| *it != at) {
            self.send_to_dispatcher(other, FIRST_NEWS_LINK + at as u64, ToDispatcher::Closed);
        }
        self.links.retain(|_, ends| ends.1 != at);
        self.main_lanes.retain(|ends, _| ends.1 != at);
        (self.routers.iter_mut()).for_each(|it| it.handle_lost(self.now, at as u32));
        for number in 0..self.provers.len() as u64 {
            if !self.killed.contains(&number) {
                let link = self.connection(at, number);
                self.provers[number as usize].handle_closed(link);
                self.drain_prover(number);
            }
        }
        self.plan(self.now + after, Happening::DispatcherStarts(at));
    }

    /// The last gateway is killed, and no other has copies. After this long it takes up what it had promised.
    pub fn run_without_a_gateway(&mut self, time: Duration) {
        let last = self.routers.len() - 1;
        for at in 0..self.dispatchers.len() {
            if self.main_lane(last, at).is_some() {
                self.close(last, at);
            }
        }
        (self.routers[last], self.live_gateways) = (Router::default(), last);
        self.childless.remove(&last);
        self.run(time);
        self.live_gateways = self.routers.len();
        (0..self.dispatchers.len()).for_each(|at| self.handle(Happening::Connected(last, at)));
        self.run(2 * link::TICK);
        for (id, Promise { gateway, deadline }) in self.promised.clone() {
            if let (sent, None) = self.waits[id as usize]
                && gateway == last
                && sent + time < self.now
            {
                let job = Job {
                    time_left: deadline.saturating_sub(self.now),
                    waited: self.now - sent,
                    ..self.job(id, &self.fields_of(id))
                };
                self.routers[last].handle_command(self.now, Command::Prove(job));
                self.tell_of_promise(id, None);
            }
            if let Some(&parent) = self.parents.get(&id).filter(|_| gateway == last) {
                self.tell_of_promise(parent, Some(deadline));
            }
        }
    }

    fn tell_of_promise(&mut self, job: u64, needed_by: Option<Time>) {
        if let Some(&Promise { gateway, deadline }) = self.promised.get(&job) {
            let promise = Command::Promise {
                job,
                time_left: deadline.saturating_sub(self.now),
                needed_in: needed_by.map(|it| it.saturating_sub(self.now)),
            };
            self.routers[gateway].handle_command(self.now, promise);
        }
    }

    /// Until every promised job has its proof, or is out of time.
    pub fn run_until_proved(&mut self) {
        for (id, Promise { deadline, .. }) in self.promised.clone() {
            while self.waits[id as usize].1.is_none() && self.now < deadline {
                self.run(link::TICK);
            }
        }
    }

    /// The promised jobs that are built on another.
    pub fn promised_children(&self) -> usize {
        (self.parents.keys())
            .filter(|it| self.promised.contains_key(it))
            .count()
    }

    /// The promised jobs that have not had their proofs, and their parents', in time to commit.
    pub fn broken_promises(&self) -> usize {
        let is_kept = |id: u64, deadline| {
            let (sent, wait) = self.waits[id as usize];
            wait.is_some_and(|wait| sent + wait + link::COMMIT_MARGIN / 2 <= deadline)
        };
        let promised = self.promised.iter();
        promised
            .filter(|(id, it)| {
                let mut line = [*id].into_iter().chain(self.parents.get(id));
                !line.all(|id| is_kept(*id, it.deadline))
            })
            .count()
    }

    pub fn set_fault(&mut self, dispatcher: usize, fault: Fault) {
        let before = std::mem::replace(&mut self.dispatchers[dispatcher].fault, fault);
        if before == Fault::CutFromTwoGateways {
            (0..2).for_each(|it| self.plan(self.now, Happening::Connected(it, dispatcher)));
        }
        if fault == Fault::CutFromTwoGateways {
            for gateway in 0..2 {
                self.close(gateway, dispatcher);
                self.routers[gateway].handle_lost(self.now, dispatcher as u32);
            }
        }
    }

    /// Their links stay open. The zones return a moment apart.
    pub fn pause_provers(&mut self, time: Duration) {
        self.paused_until = [0, 1, 2].map(|zone| self.now + time + 30 * zone * STEP);
        for at in 0..self.dispatchers.len() {
            for link in 0..self.provers.len() as u64 {
                let back = self.paused_until[link as usize % 3];
                for (when, is_present) in [(self.now + SILENCE, false), (back, true)] {
                    let input = ToDispatcher::IsPresent(is_present);
                    self.plan(when, Happening::AtDispatcher(at, link, input));
                }
            }
        }
    }

    /// So many of those that serve this dispatcher, for good.
    pub fn kill_provers(&mut self, dispatcher: usize, count: usize) {
        let machine = &self.dispatchers[dispatcher].machine;
        for prover in &machine.report(self.now, Time::ZERO).provers[..count] {
            let number = prover.name.trim_matches(|it: char| !it.is_ascii_digit());
            self.kill_prover(number.parse().unwrap());
        }
    }

    pub fn kill_prover(&mut self, number: u64) {
        self.killed.push(number);
        for at in 0..self.dispatchers.len() {
            self.send_to_dispatcher(at, number, ToDispatcher::Closed);
        }
    }

    pub fn delay(&self) -> Duration {
        self.routers[0].outlook().delay
    }

    pub fn slots(&self) -> Vec<u32> {
        let slots = |it: &Host| it.machine.figures(self.now).slots_serving;
        self.dispatchers.iter().map(slots).collect()
    }

    /// So many claims fall due, evenly, at the first `gateways`. Each comes back when a refusal says.
    pub fn claim(&mut self, count: u32, over: Duration, gateways: u64) {
        for number in 0..count {
            let id =
                FIRST_CLAIM + u64::from(number) * GATEWAYS as u64 + u64::from(number) % gateways;
            self.plan(
                self.now + over * number / count,
                Happening::Claim(id, Bytes::new()),
            );
        }
    }

    /// A payment's account has the payment's number, and its nonce is 1.
    /// A void comes back when a refusal says.
    pub fn void(&mut self, account: u64, nonce: u64) {
        self.void_nonces.insert(account, nonce);
        self.send_void(account, Bytes::new());
    }

    fn send_void(&mut self, account: u64, ticket: Bytes) {
        let nonce = self.void_nonces[&account];
        let mut fields = opening_fields(account_of(account));
        (fields.nonce, fields.record) = (nonce, vec![0; 100]);
        let job = Job {
            time_left: Duration::from_hours(1),
            ticket,
            ..self.job(FIRST_VOID + account, &fields)
        };
        self.routers[account as usize % GATEWAYS].handle_command(self.now, Command::Prove(job));
    }

    pub fn withdraw(&mut self, payment: u64) {
        self.routers[payment as usize % GATEWAYS]
            .handle_command(self.now, Command::Withdraw(payment));
    }

    pub fn queued_claims(&self) -> u64 {
        let queued = |it: &Host| it.machine.figures(self.now).queued.claims;
        self.dispatchers.iter().map(queued).sum()
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            let next = self.now + STEP;
            while let Some(due) = self.agenda.first_entry().filter(|it| it.key().0 <= next) {
                self.now = self.now.max(due.key().0);
                let happening = due.remove();
                self.handle(happening);
            }
            self.now = next;
            self.owed += self.rate;
            for _ in 0..self.owed / 1000 {
                self.waits.push((self.now, None));
                self.send_job(self.waits.len() as u64 - 1, Bytes::new());
            }
            self.owed %= 1000;
            for gateway in 0..self.live_gateways {
                if self.is_due(link::TICK, 20 * gateway as u32) {
                    self.routers[gateway].handle_tick(self.now);
                }
                self.drain_router(gateway);
            }
            for at in 0..self.dispatchers.len() {
                self.run_dispatcher(at, self.is_due(machine::TICK, 5));
            }
        }
    }

    fn is_near(&self, one: usize, other: usize) -> bool {
        self.zones > 0 && one % self.zones == other % self.zones
    }

    fn connection(&self, at: usize, number: u64) -> Connection {
        Connection {
            dispatcher: at as u32,
            is_near: self.is_near(at, number as usize),
            number,
        }
    }

    fn has_vanished(&self, prover: u64) -> bool {
        let mut dispatchers = self.dispatchers.iter().enumerate();
        dispatchers
            .any(|(at, it)| it.fault == Fault::ZoneVanishes && self.is_near(at, prover as usize))
    }

    fn is_due(&self, period: Duration, offset_ms: u32) -> bool {
        (self.now + STEP * offset_ms).as_micros() % period.as_micros() < STEP.as_micros()
    }

    fn send_job(&mut self, id: u64, ticket: Bytes) {
        let gateway = id as usize * self.gateway_stride % self.live_gateways;
        let mut patience = self.patience;
        if let Some(parent) = self.childless.remove(&gateway) {
            self.parents.insert(id, parent);
        } else if self.parent_every.is_some_and(|it| id.is_multiple_of(it)) {
            self.childless.insert(gateway, id);
            patience = Some(Duration::from_secs(600));
        }
        let mut fields = self.fields_of(id);
        if id >= FIRST_CLAIM {
            let digest = fields.new_commitment;
            fields.nullifiers.push(Nullifier { era: 0, digest });
        }
        let mut job = Job {
            ticket,
            ..self.job(id, &fields)
        };
        if let Some(patience) = patience {
            self.unchecked.insert(id, (self.now + patience, None));
            job.time_left = patience;
        }
        self.routers[gateway].handle_command(self.now, Command::Prove(job));
    }

    fn fields_of(&self, id: u64) -> IntentFields {
        let parent = self.parents.get(&id);
        let mut fields = opening_fields(account_of(*parent.unwrap_or(&id)));
        if parent.is_some() {
            (fields.nonce, fields.old_commitment) = (2, fields.new_commitment);
        }
        fields
    }

    fn job(&self, id: u64, fields: &IntentFields) -> Job {
        Job {
            id,
            intent: fields.encode(&self.network.genesis.network()).unwrap(),
            sealed_witness: [0; WITNESS_BYTES][..].into(),
            anchor_height: None,
            start: Start::Now,
            time_left: self.patience.unwrap_or(Duration::from_secs(600)),
            waited: Duration::ZERO,
            own_proof: None,
            is_void: None,
            ticket: Bytes::new(),
        }
    }

    fn handle_checked(&mut self, gateway: usize, job: u64) {
        let Some((deadline, Some(ready_by))) = self.unchecked.remove(&job) else {
            return;
        };
        let latest = self.now + link::longest_promise(deadline.saturating_sub(self.now));
        let parent = self.parents.get(&job).copied();
        let is_in_time = |it: u64| {
            self.waits[it as usize].1.is_some()
                || (self.promised.contains_key(&it) && self.ready_by[&it] <= latest)
        };
        if ready_by <= latest && parent.is_none_or(is_in_time) {
            self.promised.insert(job, Promise { gateway, deadline });
            self.tell_of_promise(job, None);
            if let Some(parent) = parent {
                self.tell_of_promise(parent, Some(deadline));
            }
        } else if !self.keeps_the_rest {
            self.routers[gateway].handle_command(self.now, Command::Withdraw(job));
        }
    }

    fn handle(&mut self, happening: Happening) {
        let now = self.now;
        match happening {
            Happening::AtDispatcher(at, link, input) => {
                self.dispatchers[at].unread.push_back((link, input));
                self.run_dispatcher(at, false);
            }
            Happening::AtGateway(at, link, message) => {
                if let Some(&(gateway, _)) = self.links.get(&(link & !1)) {
                    self.routers[gateway].handle_message(now, at as u32, message);
                    self.drain_router(gateway);
                }
            }
            Happening::AtProver(link, _) | Happening::Done(link, _)
                if self.has_vanished(link.number) || self.killed.contains(&link.number) => {}
            Happening::AtProver(link, _) | Happening::Done(link, _)
                if now < self.paused_until[link.number as usize % 3] =>
            {
                self.plan(self.paused_until[link.number as usize % 3], happening)
            }
            Happening::AtProver(link, message) => {
                let prover = &mut self.provers[link.number as usize];
                match message.message.unwrap() {
                    to_prover::Message::Task(task) => prover.handle_task(link, task),
                    to_prover::Message::ComeFrom(from) => prover.handle_call(now, link, from),
                    to_prover::Message::Echo(echo) => prover.handle_echo(link, echo),
                    to_prover::Message::Void(_) => {}
                    other => panic!("{other:?}"),
                }
                self.drain_prover(link.number);
            }
            Happening::Done(link, answer) => {
                self.provers[link.number as usize].handle_done(link, answer);
                self.drain_prover(link.number);
            }
            Happening::Claim(id, ticket) => self.send_job(id, ticket),
            Happening::Void(account, ticket) => self.send_void(account, ticket),
            Happening::DispatcherStarts(at) => {
                let host = &mut self.dispatchers[at];
                host.machine = testing::dispatcher(at as u32, Config::default());
                host.is_down = false;
                host.unread.clear();
                self.link_to(at);
                (0..self.dispatchers.len()).for_each(|other| self.tell_news(other, at));
            }
            Happening::NewsLeft(from, to, status) => {
                let news = ToDispatcher::News(from as u32, status);
                self.send_to_dispatcher(to, FIRST_NEWS_LINK + from as u64, news);
            }
            Happening::Connected(gateway, at)
                if self.dispatchers[at].is_down || self.main_lane(gateway, at).is_some() => {}
            Happening::Connected(gateway, at) => {
                self.last_link += 2;
                self.links.insert(self.last_link, (gateway, at));
                self.main_lanes.insert((gateway, at), self.last_link);
                (0..2).for_each(|lane| {
                    self.send_to_dispatcher(at, self.last_link + lane, ToDispatcher::Joined)
                });
                let is_near = self.is_near(gateway, at);
                self.routers[gateway].handle_connected(now, at as u32, is_near);
            }
        }
    }

    fn run_dispatcher(&mut self, at: usize, is_tick: bool) {
        let (
            now,
            Host {
                machine,
                fault,
                unread,
                is_down,
                ..
            },
        ) = (self.now, &mut self.dispatchers[at]);
        if *is_down
            || matches!(fault, Fault::Frozen | Fault::ZoneVanishes)
            || (*fault == Fault::Stutters && now.as_millis() % 100 < 90)
            || matches!(fault, Fault::LongRounds(round) if now.as_millis() % round.as_millis() >= 50)
        {
            return;
        }
        for (link, input) in unread.drain(..) {
            match input {
                ToDispatcher::Joined => machine.handle_gateway_joined(link),
                ToDispatcher::Closed => machine.handle_closed(now, link),
                ToDispatcher::IsPresent(it) => machine.handle_presence(now, link, it),
                ToDispatcher::Gateway(message) => {
                    machine.handle_gateway_message(now, link, message)
                }
                ToDispatcher::News(from, status) => machine.handle_news(link, from, status),
                ToDispatcher::Prover(message) => machine.handle_prover_message(now, link, message),
            }
        }
        if is_tick {
            machine.handle_tick(now);
        }
        let news = is_tick.then(|| machine.poll_news(now)).flatten();
        let mut written = BTreeSet::new();
        for output in machine.drain(now).collect::<Vec<_>>() {
            match output {
                machine::Output::ToGateway(link, message) => {
                    self.writes += u64::from(written.insert(link));
                    let arrival = self.cross(at, 1, link, message.encoded_len());
                    self.plan(arrival, Happening::AtGateway(at, link, message));
                }
                machine::Output::ToProver(number, message) => {
                    let arrival = self.cross(at, 1, number, message.encoded_len());
                    let link = self.connection(at, number);
                    self.plan(arrival, Happening::AtProver(link, message));
                }
                machine::Output::Measured(_) => {}
                other => panic!("{other:?}"),
            }
        }
        if let Some(news) = news {
            self.dispatchers[at].news = news;
            (0..self.dispatchers.len()).for_each(|to| self.tell_news(at, to));
        }
    }

    fn tell_news(&mut self, from: usize, to: usize) {
        let Host { news, is_down, .. } = self.dispatchers[from];
        if from != to && !is_down {
            self.writes += 1;
            let left = self.cross(from, 1, FIRST_NEWS_LINK + from as u64, news.encoded_len());
            self.plan(left, Happening::NewsLeft(from, to, news));
        }
    }

    fn drain_router(&mut self, gateway: usize) {
        let mut written = BTreeSet::new();
        while let Some(output) = self.routers[gateway].poll_output() {
            match output {
                link::Output::Send {
                    dispatcher,
                    lane,
                    message,
                } => {
                    if let Some(link) = self.main_lane(gateway, dispatcher as usize) {
                        let is_job =
                            matches!(message.message, Some(from_gateway::Message::Prove(_)));
                        let has_moved = matches!(&message.message, Some(from_gateway::Message::Prove(it)) if it.moved);
                        self.moves += u32::from(has_moved);
                        let is_far = !self.is_near(gateway, dispatcher as usize);
                        self.crossings[0] += u64::from(is_job && is_far);
                        let link = link + u64::from(lane == LinkKind::Bulk);
                        self.writes += u64::from(written.insert(link));
                        self.send_to_dispatcher(
                            dispatcher as usize,
                            link,
                            ToDispatcher::Gateway(message),
                        );
                    }
                }
                link::Output::Reset { dispatcher } => {
                    self.resets.push(self.now);
                    self.close(gateway, dispatcher as usize);
                    self.plan(
                        self.now + PROOF,
                        Happening::Connected(gateway, dispatcher as usize),
                    );
                }
                link::Output::Event(Event::Proved { job, .. }) if job >= FIRST_VOID => {
                    self.voids_proved.insert(job - FIRST_VOID, self.now);
                }
                link::Output::Event(Event::Refused { job, refusal }) if job >= FIRST_VOID => {
                    assert_eq!(refusal.cause, link::Cause::Full);
                    let again = Happening::Void(job - FIRST_VOID, refusal.ticket);
                    self.plan(self.now + refusal.retry_after, again);
                }
                link::Output::Event(Event::Proved { job, .. }) if job >= FIRST_CLAIM => {
                    self.claims_proved.push(self.now)
                }
                link::Output::Event(Event::Refused { job, refusal }) if job >= FIRST_CLAIM => {
                    assert_eq!(refusal.cause, link::Cause::Full);
                    self.claims_refused += 1;
                    let again = Happening::Claim(job, refusal.ticket);
                    self.plan(self.now + refusal.retry_after, again);
                }
                link::Output::Event(Event::Proved { job, .. }) => {
                    let (sent, wait) = &mut self.waits[job as usize];
                    assert_eq!(wait.replace(self.now - *sent), None, "a job ends once");
                }
                link::Output::Event(Event::Refused { refusal, .. })
                    if self.may_shed && refusal.cause == link::Cause::Full => {}
                link::Output::Event(Event::Queued {
                    job, longest_wait, ..
                }) => {
                    self.ready_by.insert(job, self.now + longest_wait);
                    (self.unchecked.entry(job))
                        .and_modify(|it| it.1 = Some(self.now + longest_wait));
                }
                link::Output::Event(Event::Checked { job }) => self.handle_checked(gateway, job),
                link::Output::Event(Event::Refused { job, refusal })
                    if refusal.cause == link::Cause::OutOfTime
                        && self.promised.contains_key(&job) =>
                {
                    self.expired += 1
                }
                link::Output::Event(Event::Refused { refusal, .. })
                    if refusal.cause == link::Cause::OutOfTime && self.keeps_the_rest => {}
                link::Output::Event(Event::Refused { job, refusal })
                    if refusal.cause == link::Cause::Full && self.unchecked.contains_key(&job) => {}
                link::Output::Event(Event::Refused { refusal, .. }) => panic!("{refusal:?}"),
                link::Output::Event(_) | link::Output::Dial(_) => {}
            }
        }
    }

    fn drain_prover(&mut self, number: u64) {
        while let Some(output) = self.provers[number as usize].poll_output() {
            match output {
                slots::Output::Send(link, message) => {
                    self.send_to_dispatcher(
                        link.dispatcher as usize,
                        number,
                        ToDispatcher::Prover(message.into()),
                    );
                }
                slots::Output::Work(link, wire::Task { job, check, .. }) => {
                    let answer = wire::Answer {
                        job,
                        check,
                        result: Some(answer::Result::Proof([0; 200][..].into())),
                        reference_height: 0,
                        reference_hash: [0; 32][..].into(),
                    };
                    self.proofs += u64::from(!check);
                    self.checks += u64::from(check);
                    self.crossings[1] += u64::from(!check && !link.is_near);
                    let proof = PROOF * if number < self.slow_provers { 5 } else { 1 };
                    let takes = if check { Duration::ZERO } else { proof };
                    self.plan(self.now + takes, Happening::Done(link, answer));
                }
            }
        }
    }

    fn main_lane(&self, gateway: usize, at: usize) -> Option<u64> {
        self.main_lanes.get(&(gateway, at)).copied()
    }

    fn close(&mut self, gateway: usize, at: usize) {
        let link = (self.main_lanes.remove(&(gateway, at))).expect("it is open");
        self.links.remove(&link);
        (0..2).for_each(|lane| self.send_to_dispatcher(at, link + lane, ToDispatcher::Closed));
    }

    fn send_to_dispatcher(&mut self, at: usize, link: u64, input: ToDispatcher) {
        let bytes = match &input {
            ToDispatcher::Gateway(message) => message.encoded_len(),
            ToDispatcher::Prover(message) => message.encoded_len(),
            ToDispatcher::News(_, status) => status.encoded_len(),
            ToDispatcher::Joined | ToDispatcher::Closed | ToDispatcher::IsPresent(_) => 0,
        };
        let arrival = self.cross(at, 0, link, bytes);
        self.plan(arrival, Happening::AtDispatcher(at, link, input));
    }

    /// When a message that enters a dispatcher's link now comes out of it.
    fn cross(&mut self, at: usize, direction: usize, link: u64, bytes: usize) -> Time {
        let peer = self
            .links
            .get(&(link & !1))
            .map_or(link as usize, |it| it.0);
        let is_far = self.zones > 0 && !self.is_near(at, peer);
        let between_zones = self.between_zones * u32::from(is_far)
            + 100 * STEP * u32::from(link < self.distant_provers);
        let dispatcher = &mut self.dispatchers[at];
        let is_strained = dispatcher.fault == Fault::Strained
            && dispatcher.machine.figures(self.now).provers_serving as usize
                > self.provers.len() * 3 / 4;
        let (free, last_arrival) = &mut dispatcher.link[direction];
        *free = self.now.max(*free);
        let arrival = match dispatcher.fault {
            Fault::SlowIntake { bytes_per_second }
                if direction == 0 && link >= FIRST_GATEWAY_LINK =>
            {
                *free += Duration::from_secs(bytes as u64) / bytes_per_second;
                *free + ONE_WAY
            }
            Fault::SlowIntake { .. } => return self.now + ONE_WAY,
            Fault::SlowLink {
                delay,
                bytes_per_second,
            } => {
                *free += Duration::from_secs(bytes as u64) / bytes_per_second;
                *free + delay
            }
            Fault::FarFromProvers if link < FIRST_GATEWAY_LINK => self.now + PROOF / 2,
            Fault::FarFromProvers => return self.now + ONE_WAY,
            Fault::Strained if is_strained => self.now + 20 * STEP,
            _ => self.now + ONE_WAY,
        };
        *last_arrival = arrival.max(*last_arrival);
        *last_arrival + between_zones
    }

    fn plan(&mut self, at: Time, happening: Happening) {
        self.planned += 1;
        self.agenda.insert((at, self.planned), happening);
    }
}

fn account_of(payment: u64) -> AccountId {
    AccountId(Namespace::Work.hash(&payment).0)
}
