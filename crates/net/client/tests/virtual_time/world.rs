//! Cold phones' machines and gateways' doors in virtual time, from a seed.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
    sync::Arc,
    task::{Context, Poll, Waker},
    time::Duration,
};

use parking_lot::Mutex;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use tally_api::{
    Call, CallBody, ReplyBody,
    datagram::{Condition, DatagramCall, Packet},
    pb,
    serve::{DatagramServer, Handler, Incoming},
};
use tally_client::{
    Patience, Sealed,
    machine::{CallId, Heard, Known, Machine, Output, Received, Socket},
};
use tally_protocol::{SealingKey, hpke::SealingSecret};

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const EPOCH: Duration = Duration::from_secs(1_000_000);
const BLOCK_MS: u64 = 125;
const GIVE_UP: Duration = ms(20_000);
/// A gateway is far slower than a real one, and makes up for it by taking this much work at once.
const BURST: Duration = ms(400);
/// In packets, as measured.
const HANDSHAKE_COST: u32 = 3;

/// As a wallet of 0.6.0 behaves.
pub const RELEASED: Patience = Patience::PHONE_OF_0_6;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Errand {
    Pay,
    Claim,
    /// Its reply takes so many bytes.
    Read(usize),
}

#[derive(Clone)]
pub struct Setting {
    pub patience: Patience,
    /// They go round three zones.
    pub gateways: usize,
    pub round_trip_ms: Range<u64>,
    /// Of each packet, each way.
    pub loss: f64,
    /// Up to this much is added to each packet.
    pub jitter: Duration,
    /// The chance that a phone's radio sleeps, and how long it then holds the first packets.
    pub radio: (f64, Duration),
    pub largest_up: usize,
    /// The gateways that are silent, and from when.
    pub dead: (fn(usize) -> bool, Duration),
    /// What a gateway takes over a packet, and the longest that one waits before it is dropped.
    pub capacity: (Duration, Duration),
    pub read_time: Duration,
    /// From a block's close to its receipts.
    pub commit_time: Duration,
    /// The mean of a further, exponential time that each payment takes.
    pub commit_tail: Duration,
    /// What the ledger adds to a payment, by the time at which it is proved. Each takes half of that to
    /// half as much again, and gateways report what the last ones have met.
    pub lateness: fn(Duration) -> Duration,
    /// The receipts that are due within this come at its end.
    pub outage: Range<Duration>,
    /// The gateways that take so much longer by themselves, and whether they report it as if all did.
    pub slow: (fn(usize) -> bool, Duration),
    pub blames_the_ledger: bool,
    /// Once a second, each gateway reads nothing for up to this long.
    pub stall: Duration,
}

impl Default for Setting {
    fn default() -> Self {
        Self {
            patience: Patience::PHONE,
            gateways: 6,
            round_trip_ms: 50..201,
            loss: 0.0,
            jitter: Duration::ZERO,
            radio: (0.0, Duration::ZERO),
            largest_up: usize::MAX,
            dead: (|_| false, Duration::ZERO),
            capacity: (Duration::ZERO, Duration::MAX),
            read_time: ms(5),
            commit_time: ms(80),
            commit_tail: Duration::ZERO,
            lateness: |_| Duration::ZERO,
            outage: Range::default(),
            slow: (|_| false, Duration::ZERO),
            blames_the_ledger: false,
            stall: Duration::ZERO,
        }
    }
}

/// One life of an app.
#[derive(Debug, Clone)]
pub struct Tap {
    pub phone: usize,
    pub errand: Errand,
    pub at: Duration,
    pub wait: Option<Duration>,
    /// Both ways.
    pub datagrams: u32,
    pub dials: u32,
    /// The gateways that had to prove it.
    pub provers: BTreeSet<usize>,
    committed_at: Option<Duration>,
}

struct App {
    machine: Machine,
    call: CallId,
    requests: BTreeMap<Socket, Sealed>,
    timer: Option<Duration>,
    radio_wakes: Duration,
}

#[derive(Default)]
struct Calls(Mutex<Vec<Incoming>>, Mutex<Condition>);

impl Handler for Calls {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        self.0.lock().extend(calls);
    }

    fn condition(&self) -> Condition {
        *self.1.lock()
    }
}

struct Gateway {
    door: DatagramServer<Calls, (usize, Socket)>,
    calls: Arc<Calls>,
    key: SealingKey,
    busy_until: Duration,
    timer: Option<Duration>,
}

type Event = Box<dyn FnOnce(&mut World)>;

pub struct World {
    pub setting: Setting,
    pub taps: Vec<Tap>,
    /// By phone: its true round trip, and what it has stored.
    pub phones: BTreeMap<usize, (Duration, Known)>,
    now: Duration,
    rng: StdRng,
    events: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    gateways: Vec<Gateway>,
    /// By tap.
    apps: BTreeMap<usize, App>,
}

impl World {
    pub fn new(seed: u64, setting: Setting) -> Self {
        let gateway = |index| {
            let (calls, secret) = (
                Arc::<Calls>::default(),
                SealingSecret::new(&[index as u8; 32]),
            );
            Gateway {
                key: secret.public(),
                door: DatagramServer::new(calls.clone(), secret, Duration::ZERO),
                calls,
                busy_until: EPOCH,
                timer: None,
            }
        };
        Self {
            gateways: (0..setting.gateways).map(gateway).collect(),
            setting,
            taps: Vec::new(),
            phones: BTreeMap::new(),
            now: EPOCH,
            rng: StdRng::seed_from_u64(seed),
            events: BTreeMap::new(),
            scheduled: 0,
            apps: BTreeMap::new(),
        }
    }

    /// The phone has paid by datagram before, on the same network.
    pub fn tap(&mut self, at: Duration, phone: usize, errand: Errand) {
        let round_trip = ms(self.rng.random_range(self.setting.round_trip_ms.clone()));
        let known = Known {
            seed: self.rng.random(),
            round_trip: Some(round_trip),
            udp_is_sure: true,
            zones: Some((0..self.gateways.len()).map(|it| it % 3).collect()),
            has_directory: true,
            ..Known::default()
        };
        self.phones.entry(phone).or_insert((round_trip, known));
        let tap = self.taps.len();
        self.taps.push(Tap {
            phone,
            errand,
            at,
            wait: None,
            datagrams: 0,
            dials: 0,
            provers: BTreeSet::new(),
            committed_at: None,
        });
        self.at(EPOCH + at, move |world| world.open_app(tap));
        self.at(EPOCH + at + GIVE_UP, move |world| world.close_app(tap));
    }

    pub fn run(&mut self) -> &[Tap] {
        while let Some(((at, _), event)) = self.events.pop_first() {
            self.now = at;
            event(self);
        }
        &self.taps
    }

    fn at(&mut self, at: Duration, event: impl FnOnce(&mut Self) + 'static) {
        self.scheduled += 1;
        (self.events).insert((at.max(self.now), self.scheduled), Box::new(event));
    }

    fn body(&self, tap: usize) -> CallBody {
        let witness_bytes = match self.taps[tap].errand {
            Errand::Pay => 900,
            Errand::Claim => 1650,
            Errand::Read(_) => return Call::TIP.at_least(0).into(),
        };
        CallBody::Prove(pb::ProveRequest {
            sealed_witness: vec![5; witness_bytes].into(),
            ..Default::default()
        })
    }

    fn open_app(&mut self, tap: usize) {
        let (known, rng) = (
            self.phones[&self.taps[tap].phone].1.clone(),
            StdRng::from_rng(&mut self.rng),
        );
        let mut machine = Machine::phone(
            self.now,
            self.gateways.len(),
            self.setting.patience,
            known,
            rng,
        );
        let (sleeps, waking) = self.setting.radio;
        let app = App {
            call: machine.send(self.now, self.body(tap)),
            machine,
            requests: BTreeMap::new(),
            timer: None,
            radio_wakes: self.now + waking * u32::from(self.rng.random_bool(sleeps)),
        };
        self.apps.insert(tap, app);
        self.input(tap, |_, _| ());
    }

    fn close_app(&mut self, tap: usize) {
        if let Some(app) = self.apps.remove(&tap) {
            (self.phones.entry(self.taps[tap].phone)).and_modify(|it| it.1 = app.machine.known());
        }
    }

    fn input(&mut self, tap: usize, input: impl FnOnce(&mut App, Duration)) {
        let Some(app) = self.apps.get_mut(&tap) else {
            return;
        };
        input(app, self.now);
        self.drive(tap);
    }

    fn drive(&mut self, tap: usize) {
        while let Some(output) = self
            .apps
            .get_mut(&tap)
            .and_then(|it| it.machine.poll_output())
        {
            self.carry_out(tap, output);
        }
        if let Some(app) = self.apps.get_mut(&tap)
            && let Some(due) = app.machine.poll_timeout()
            && app.timer.replace(due) != Some(due)
        {
            self.at(due, move |world| {
                world.input(tap, |app, now| {
                    app.timer.take_if(|it| *it <= now);
                    app.machine.handle_timeout(now);
                });
            });
        }
    }

    fn carry_out(&mut self, tap: usize, output: Output) {
        let (now, app) = (self.now, self.apps.get_mut(&tap).expect("it is open"));
        match output {
            Output::Answer(call, ReplyBody::Refusal(refusal)) if call == app.call => {
                let (again, body) = (now + refusal.retry_after(), self.body(tap));
                self.at(again, move |it| {
                    it.input(tap, |app, now| app.call = app.machine.send(now, body))
                });
            }
            Output::Answer(..) => {
                self.taps[tap].wait = Some(now - EPOCH - self.taps[tap].at);
                self.close_app(tap);
            }
            Output::Bind(socket) => app.machine.handle_bound(now, socket),
            Output::Request {
                socket,
                body,
                number,
                copy,
                packets,
                ..
            } => {
                if app
                    .requests
                    .get(&socket)
                    .is_none_or(|it| it.number != number)
                {
                    let call = DatagramCall {
                        sealed_at: now,
                        ..body.into()
                    };
                    let sealed =
                        Sealed::new(&self.gateways[socket.server].key, call, number, packets);
                    app.requests.insert(socket, sealed.unwrap());
                }
                for packet in Vec::from_iter(app.requests[&socket].packets(copy)) {
                    self.send_up(tap, socket, packet);
                }
            }
            Output::Probe {
                socket,
                number,
                copy,
            } => self.send_up(tap, socket, Packet::probe(number, copy)),
            Output::Dial { socket, .. } => {
                self.taps[tap].dials += 1;
                self.by_tcp(tap, socket, 0, move |it| {
                    it.back(tap, move |m, now| m.handle_connected(now, socket))
                });
            }
            Output::ShakeHands { socket, .. } => {
                let shake =
                    move |it: &mut Self| it.back(tap, move |m, now| m.handle_secured(now, socket));
                self.reach(tap, socket.server, HANDSHAKE_COST, false, shake);
            }
            Output::Writable(socket) => {
                for message in
                    Vec::from_iter(std::iter::from_fn(|| app.machine.poll_message(now, socket)))
                {
                    self.by_tcp(tap, socket, 1, move |world| {
                        if message.ping {
                            world.reply_on_session(tap, socket, None);
                        }
                        for id in message.calls.into_keys() {
                            world.serve(tap, socket.server, move |it, reply| {
                                it.reply_on_session(tap, socket, Some((id, reply)))
                            });
                        }
                    });
                }
            }
            Output::Close(_) | Output::Changed(_) => {}
        }
    }

    fn one_way(&mut self, tap: usize) -> Duration {
        self.phones[&self.taps[tap].phone].0 / 2 + self.setting.jitter.mul_f64(self.rng.random())
    }

    fn is_dead(&self, gateway: usize) -> bool {
        (self.setting.dead.0)(gateway) && self.now >= EPOCH + self.setting.dead.1
    }

    fn own_delay(&self, gateway: usize) -> Duration {
        self.setting.slow.1 * u32::from((self.setting.slow.0)(gateway))
    }

    /// A gateway sees how late its oldest batch is, and so learns of a delay only as that passes.
    fn reported_delay(&self, gateway: usize) -> Duration {
        let has_waited = |&time: &Duration| {
            let sent = (self.now - EPOCH).checked_sub(time + ms(100));
            sent.is_some_and(|at| (self.setting.lateness)(at) >= time + ms(100))
        };
        let seen = (0..80).map(|it| ms(50 * it)).rfind(has_waited);
        let (now, outage) = (self.now - EPOCH, &self.setting.outage);
        let stopped_for = outage.contains(&now).then(|| now - outage.start);
        let own = self.own_delay(gateway) * u32::from(self.setting.blames_the_ledger);
        seen.max(stopped_for).unwrap_or_default() + own
    }

    fn end_of_stall(&self, gateway: usize) -> Option<Duration> {
        let second = self.now.as_secs();
        let mut rng = StdRng::seed_from_u64(second << 8 | gateway as u64);
        let start = Duration::from_secs(second) + ms(rng.random_range(0..800));
        let stall = start..start + self.setting.stall.mul_f64(rng.random());
        stall.contains(&self.now).then_some(stall.end)
    }

    /// Runs `event` once the gateway has got to it. Only a session's bytes wait in a queue that is full.
    fn reach(
        &mut self,
        tap: usize,
        gateway: usize,
        cost: u32,
        is_tcp: bool,
        event: impl FnOnce(&mut Self) + 'static,
    ) {
        let arrival = self.now.max(self.apps[&tap].radio_wakes) + self.one_way(tap);
        self.at(arrival, move |world| {
            let (each, longest) = world.setting.capacity;
            let start = world.gateways[gateway].busy_until.max(world.now - BURST);
            let start = world.end_of_stall(gateway).unwrap_or(start);
            if !world.is_dead(gateway) && (is_tcp || start.saturating_sub(world.now) <= longest) {
                world.gateways[gateway].busy_until = start + each * cost;
                world.at(start, event);
            }
        });
    }

    fn by_tcp(
        &mut self,
        tap: usize,
        socket: Socket,
        cost: u32,
        event: impl FnOnce(&mut Self) + 'static,
    ) {
        self.reach(tap, socket.server, cost, true, event);
    }

    fn back(&mut self, tap: usize, input: impl FnOnce(&mut Machine, Duration) + 'static) {
        let arrival = self.now + self.one_way(tap);
        self.at(arrival, move |it| {
            it.input(tap, |app, now| input(&mut app.machine, now))
        });
    }

    fn reply_on_session(&mut self, tap: usize, socket: Socket, reply: Option<(u64, ReplyBody)>) {
        let received = Received {
            bytes: 100,
            last: Heard::Message,
            has_pong: reply.is_none(),
            replies: Vec::from_iter(reply),
        };
        self.back(tap, move |machine, now| {
            machine.handle_received(now, socket, received)
        });
    }

    fn send_up(&mut self, tap: usize, socket: Socket, packet: Vec<u8>) {
        self.taps[tap].datagrams += 1;
        if self.rng.random_bool(self.setting.loss) || packet.len() > self.setting.largest_up {
            return;
        }
        self.reach(tap, socket.server, 1, false, move |world| {
            let shared_delay = world.reported_delay(socket.server);
            let Gateway { door, calls, .. } = &mut world.gateways[socket.server];
            calls.1.lock().shared_delay = shared_delay;
            door.handle_packet(world.now, (tap, socket), &packet);
            door.end_turn(world.now);
            let call = calls.0.lock().pop();
            if let Some(Incoming { responder, .. }) = call {
                world.serve(tap, socket.server, move |world, reply| {
                    responder.reply(reply);
                    world.send_down(socket.server);
                });
            }
            world.send_down(socket.server);
        });
    }

    fn send_down(&mut self, gateway: usize) {
        let Gateway { door, timer, .. } = &mut self.gateways[gateway];
        let packets = door.poll_packets(self.now, &mut Context::from_waker(Waker::noop()));
        if let Some(due) = door.poll_timeout()
            && timer.replace(due) != Some(due)
        {
            self.at(due, move |world| world.send_down(gateway));
        }
        let Poll::Ready(packets) = packets else {
            return;
        };
        for ((tap, socket), packet) in packets {
            if self.is_dead(gateway) {
                return;
            }
            self.taps[tap].datagrams += 1;
            if self.rng.random_bool(self.setting.loss) {
                continue;
            }
            let arrival = self.now + self.one_way(tap);
            self.at(arrival, move |world| {
                world.input(tap, |app, now| {
                    let packet = Packet::decode(&packet).unwrap();
                    app.machine.handle_packet(now, socket, &packet);
                    if let Some(it) = app
                        .requests
                        .get_mut(&socket)
                        .and_then(|it| it.receive(&packet, drop))
                    {
                        app.machine
                            .handle_reply(now, socket, packet.call, it.bytes, it.reply);
                    }
                });
            });
        }
    }

    /// A payment is proved and waits for its block, unless another gateway's copy is ahead of it.
    fn serve(
        &mut self,
        tap: usize,
        gateway: usize,
        reply: impl FnOnce(&mut Self, ReplyBody) + 'static,
    ) {
        let proved_ms = (self.now + tally_timing::PROOF).as_millis() as u64;
        let mut committed = ms(proved_ms.next_multiple_of(BLOCK_MS)) + self.setting.commit_time;
        if !self.setting.commit_tail.is_zero() {
            committed += (self.setting.commit_tail).mul_f64(-(1.0 - self.rng.random::<f64>()).ln());
        }
        let lateness = (self.setting.lateness)(ms(proved_ms) - EPOCH);
        if !lateness.is_zero() {
            committed += lateness.mul_f64(0.5 + self.rng.random::<f64>());
        }
        if self.setting.outage.contains(&(committed - EPOCH)) {
            committed = EPOCH + self.setting.outage.end;
        }
        let own_delay = self.own_delay(gateway);
        let (dies, record) = ((self.setting.dead.0)(gateway), &mut self.taps[tap]);
        let (at, bytes) = match record.errand {
            Errand::Read(bytes) => (self.now + self.setting.read_time, bytes),
            _ if dies && committed >= EPOCH + self.setting.dead.1 => (committed, 0),
            _ if !own_delay.is_zero() => (committed + own_delay, 900),
            Errand::Pay | Errand::Claim => {
                let at = *record.committed_at.get_or_insert(committed);
                record.provers.extend((self.now < at).then_some(gateway));
                (at, 900)
            }
        };
        let body = ReplyBody::Outcome(pb::OutcomeResponse {
            outcome: Some(pb::outcome_response::Outcome::Committed(
                vec![7; bytes].into(),
            )),
            ..Default::default()
        });
        self.at(at, move |world| reply(world, body));
    }
}

/// Of some taps.
#[derive(Debug)]
pub struct Figures {
    /// In ms, and `u64::MAX` for one that had no answer.
    pub median: u64,
    pub p99: u64,
    pub longest: u64,
    /// For each tap.
    pub datagrams: f64,
    pub proofs: f64,
    pub dials: f64,
}

impl Figures {
    pub fn of<'a>(taps: impl IntoIterator<Item = &'a Tap>) -> Self {
        let taps = Vec::from_iter(taps);
        let wait = |tap: &&Tap| tap.wait.map_or(u64::MAX, |it| it.as_millis() as u64);
        let mut waits = Vec::from_iter(taps.iter().map(wait));
        waits.sort_unstable();
        let mean = |of: fn(&Tap) -> u32| {
            taps.iter().map(|it| f64::from(of(it))).sum::<f64>() / taps.len() as f64
        };
        Self {
            median: waits[waits.len() / 2],
            p99: waits[waits.len() * 99 / 100],
            longest: waits[waits.len() - 1],
            datagrams: mean(|it| it.datagrams),
            proofs: mean(|it| it.provers.len() as u32),
            dials: mean(|it| it.dials),
        }
    }
}

/// So many phones each run an errand so many times, ten minutes apart.
pub fn play(setting: Setting, errand: Errand, phones: usize, rounds: u32) -> Figures {
    let (mut world, apart) = (World::new(1, setting), ms(600_037));
    for round in 0..rounds {
        for phone in 0..phones {
            world.tap(
                apart * round + Duration::from_micros(phone as u64 * 1009),
                phone,
                errand,
            );
        }
    }
    Figures::of(world.run())
}

/// Each tap is a different phone's. The rates are for so many seconds each.
pub fn rush(setting: Setting, steps: &[(u32, u32)]) -> World {
    let (mut world, mut start) = (World::new(1, setting), Duration::ZERO);
    for &(seconds, rate) in steps {
        for tap in 0..seconds * rate {
            world.tap(
                start + Duration::from_secs(tap.into()) / rate,
                world.taps.len(),
                Errand::Pay,
            );
        }
        start += Duration::from_secs(seconds.into());
    }
    world.run();
    world
}
