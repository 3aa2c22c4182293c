//! One shard's event loop.

use std::{
    collections::{BTreeMap, VecDeque},
    iter::Peekable,
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use futures::future::join_all;
use rand::{Rng, SeedableRng, rngs::StdRng};
use tally_api::ReplyBody;
use tally_client::{Client, Gateways, Link, Sent, Traffic};
use tally_protocol::{Hash, Header, HeaderChecker, Transaction};
use tally_wallet_machine::DeviceJob;
use tokio::sync::mpsc::UnboundedReceiver;

use super::{
    World,
    claims::Claims,
    crew,
    device::{Device, DeviceId},
    memory,
    network::{self, Asker, Outgoing, Route, Ticket},
    own_connections::OwnConnections,
};
use crate::{
    clock::Clock,
    draws::{Arrivals, Purpose, Stream, stream},
    own_address::OwnAddress,
    phones::{Connection, News},
    plan::{Kind, PaymentId},
    record::{Belief, Evidence, GeneratorPart, LATE_TAP_MS},
    workload::{FIRST_PHONE, Ms, WalletId},
};

/// The connections share the thread, so a shard that is behind stops this often to serve them.
const LONGEST_TURN_MS: Ms = 3;
/// In the bulk other shards share it too, and their taps wait for this one's reactions.
const LONGEST_TURN_IN_BULK_MS: Ms = 1;
/// A reaction gives way to taps for no longer. Or a run that was too much for its generator would pass as
/// valid, and the audit would blame the servers for late outcomes. An outcome takes several, and has 5 s.
const LONGEST_DELAY_OF_A_REACTION_MS: Ms = 500;
/// An idle shard still reports what its client has sent.
const LONGEST_SLEEP_MS: Ms = 20;
/// Shards take their addresses from the top, and phones from the bottom.
const LAST_ADDRESS: u64 = (254 << 16) - 1;
/// The set-up stops to serve the connections after so many of the plan's payments.
const PAYMENTS_A_TURN: usize = 4096;
const CONNECT_TIMEOUT: Duration = tally_timing::RESTART;

pub(super) enum Task {
    Wake(DeviceId),
    /// A call reaches its gateway.
    Arrive(Box<Outgoing>),
    /// So does its withdrawal.
    Cancel(Ticket),
    /// A reply reaches its asker.
    Deliver(Box<(Asker, ReplyBody)>),
    Proved(DeviceId, Arc<DeviceJob>),
    GoOffline(DeviceId, Ms),
    Reconnect(DeviceId),
    Pester(DeviceId),
    /// With the commitment of the payment's note.
    Claim(PaymentId, Box<Hash>),
    Reclaim(PaymentId, Box<Hash>),
    StopWatching,
    StartStale(WalletId),
    PollTip,
    /// From the processes that hold phones' own connections. `None`: one has ended.
    Hear(Option<News>),
    Close(WalletId, Connection),
    CloseApp(DeviceId),
}

impl Task {
    /// It is load that has been offered, and is on its way to a gateway.
    fn is_on_its_way(&self) -> bool {
        matches!(self, Self::Arrive(_) | Self::Cancel(_))
    }

    /// A page of notes leads to unsealing them, and to building the claim. No payment waits for an
    /// extra read, and after an outage there are three for each receipt.
    fn is_chore(&self) -> bool {
        match self {
            Self::Deliver(reply) => {
                matches!(reply.1, ReplyBody::Notes(_))
                    || matches!(reply.0.purpose, network::CallPurpose::Read(_))
            }
            task => matches!(task, Self::Claim(..)),
        }
    }
}

type Mail = UnboundedReceiver<(Option<Ms>, Task)>;

pub(super) struct Shard<'a> {
    pub world: &'a World,
    pub index: u32,
    pub is_in_bulk: bool,
    /// For all its wallets that have no connection of their own.
    pub shared: Client,
    /// The wallets' calls that are under way on it.
    pub shared_calls: HashMap<Ticket, Sent>,
    pub last_ticket: Ticket,
    /// A flood's calls come on other connections than payments do.
    pub flooding: Option<Client>,
    /// Where extra reads go in this turn, if they travel together.
    pub reads_via: Option<u32>,
    /// The phones' and the shared connections'. Each counts what its clients send.
    gateways: [Gateways; 2],
    pub own: OwnConnections,
    /// Listeners that have had no answer yet, during the set-up.
    pub dialling: usize,
    mail: Mail,
    pub headers: HeaderChecker,
    /// Set when the run starts.
    pub clock: Option<Clock>,
    pub now: Ms,
    /// When a loner's wallet last finished a piece of work.
    worked_until: Ms,
    timers: BTreeMap<Ms, Vec<Task>>,
    /// What the bulk's phones do about answers and timeouts, with since when it is due. It gives way to taps,
    /// so that the work which an overloaded network makes for its phones does not thin out the offered load.
    reactions: VecDeque<(Ms, Task)>,
    /// Phones' work on claims and extra reads that is due, with since when. It gives way to all else, so that a
    /// payroll's recipients do not hold up other phones in the generator.
    chores: VecDeque<(Ms, Task)>,
    /// Latest first.
    taps: Vec<(Ms, PaymentId)>,
    reads: Peekable<Arrivals>,
    /// By `Placement::of`. Only those that will act are made.
    pub devices: Vec<Option<Box<Device>>>,
    pub second_devices: HashMap<PaymentId, Box<Device>>,
    /// By `Placement::of`: the highest block that a phone's extra reads have shown it.
    pub read_heights: Vec<u32>,
    pub known_headers: HashMap<u64, Header>,
    pub claims: Claims,
    /// The newest header that any of its wallets was sent, for forgeries and stale payments.
    pub tip: Header,
    /// Proved payments that wait for their expiry.
    pub held: Vec<Transaction>,
    pub rng: Stream,
    /// For the wallets' salts and nonces.
    pub secret_rng: StdRng,
    pub evidence: Evidence,
}

impl<'a> Shard<'a> {
    pub async fn connect(world: &'a World, index: u32, mail: Mail) -> Result<Self> {
        let (workload, network) = (&*world.workload, &world.network);
        let gateways = Gateways::of(network)?;
        let shared_gateways = match world.placement.among_its_like(index) {
            Some((shard, all)) => Gateways::of(&world.back_ends.network_of(network, shard, all))?,
            None => gateways.clone(),
        };
        let connect = |number: u32| {
            Client::back_end_over(
                &shared_gateways,
                Arc::new(OwnAddress(LAST_ADDRESS - u64::from(number))),
            )
        };
        let (shared, flooding) = (
            connect(2 * index),
            workload.flood.map(|_| connect(2 * index + 1)),
        );
        let all_up = join_all(shared.links().iter().map(Link::wait_until_up));
        _ = tokio::time::timeout(CONNECT_TIMEOUT, all_up).await;
        ensure!(shared.is_up(), "no gateway answers");

        let is_here = |wallet| world.placement.holds(index, wallet);
        let taps = world
            .own_payments()
            .filter(|(_, payment)| is_here(payment.payer));
        let mut taps: Vec<_> = taps
            .filter_map(|(id, payment)| Some((payment.at?, id)))
            .collect();
        taps.sort_unstable_by(|a, b| b.cmp(a));
        let (holds_phones, slots) = (
            index < world.placement.phone_shards,
            world.placement.slots(index),
        );
        let subject = u64::from(world.part.index) << 32 | u64::from(index);
        let mut rng = stream(workload.seed, Purpose::Shard, subject);
        let read_share = f64::from(holds_phones) * world.placement.share_of_phones(index);
        let reads = Arrivals::new(
            &workload.rate,
            workload.reads_per_payment.0 * read_share,
            Stream::seed_from_u64(rng.next_u64()),
        );
        // Growing these in mid-run would stall the shard.
        let evidence = Evidence {
            built: memory::list_for(3 * taps.len()),
            receipts: memory::list_for(3 * taps.len()),
            ..Evidence::default()
        };
        let mut shard = Self {
            world,
            index,
            is_in_bulk: world.placement.is_in_bulk(index),
            shared,
            shared_calls: HashMap::default(),
            last_ticket: 0,
            flooding,
            own: OwnConnections::start(world, index, &gateways).await?,
            reads_via: None,
            gateways: [gateways, shared_gateways],
            dialling: 0,
            mail,
            headers: HeaderChecker::new(network.keyring.clone()),
            clock: None,
            now: 0,
            worked_until: 0,
            timers: BTreeMap::new(),
            reactions: VecDeque::new(),
            chores: VecDeque::new(),
            taps,
            reads: reads.peekable(),
            devices: (0..slots).map(|_| None).collect(),
            second_devices: HashMap::default(),
            read_heights: vec![0; slots],
            known_headers: HashMap::default(),
            claims: Claims::default(),
            tip: world.visit.clone(),
            held: Vec::new(),
            rng,
            secret_rng: rand::make_rng(),
            evidence,
        };
        for (spare, &at) in (workload.wallets.0..).zip(&world.plan.stale) {
            if is_here(spare) {
                shard.schedule(at, Task::StartStale(spare));
            }
        }
        if workload.forged_share.0 + workload.stale_share.0 > 0.0 {
            shard.schedule(0, Task::PollTip);
        }
        // A real wallet has its keys in its storage, and does not work them out as it pays.
        for payments in world.own_payments.chunks(PAYMENTS_A_TURN) {
            for payment in payments.iter().map(|&id| world.plan.payment(id)) {
                if is_here(payment.payer) {
                    shard.with_device(DeviceId::Own(payment.payer), |_, _| {});
                }
                if payment.claim_after.is_some() && is_here(payment.payee) {
                    // The bulk's arithmetic remembers the address's key.
                    shard.with_device(DeviceId::Own(payment.payee), |shard, device| {
                        _ = shard.is_in_bulk.then(|| device.wallet.address());
                    });
                }
            }
            tokio::task::yield_now().await;
        }
        shard.start_watching(
            (0..workload.wallets.0.min(FIRST_PHONE)).filter(|&server| is_here(server)),
        );
        shard.connect_listeners().await?;
        Ok(shard)
    }

    /// Before the start, only what the listeners' own connections bring is done.
    pub async fn wait_a_moment(&mut self) {
        tokio::time::sleep(Duration::from_millis(1)).await;
        self.serve_crowd();
        self.take_mail();
    }

    fn take_mail(&mut self) {
        while let Ok((at, task)) = self.mail.try_recv() {
            match (at, self.clock) {
                (Some(at), _) => self.schedule(at, task),
                (None, Some(clock)) => self.schedule(clock.now(), task),
                (None, None) => self.perform(0, task),
            }
        }
    }

    pub async fn run(&mut self, clock: Clock) -> Evidence {
        let end = self.world.workload.run_end();
        while !clock.has_started() {
            self.wait_a_moment().await;
        }
        self.clock = Some(clock);
        self.evidence.seconds.clear();
        // The set-up's handshakes are no part of the run.
        self.gateways.iter().for_each(|it| _ = it.take_traffic());
        let longest_turn = match self.is_in_bulk {
            true => LONGEST_TURN_IN_BULK_MS,
            false => LONGEST_TURN_MS,
        };
        while clock.now() <= end {
            self.serve_crowd();
            self.take_mail();
            for traffic in self.gateways.each_ref().map(Gateways::take_traffic) {
                self.count_sent(traffic);
            }
            self.reads_via = self.is_in_bulk.then(|| self.rng.next_u32());
            let turn_end = clock.now() + longest_turn;
            let mut idle = false;
            while !idle && self.now < turn_end {
                idle = !self.run_earliest() && !self.run_reaction() && !self.run_chore();
            }
            // However short the turn, no tap waits for the next.
            while self.is_in_bulk && self.taps.last().is_some_and(|it| it.0 < turn_end) {
                if !self.run_earliest() {
                    break;
                }
            }
            crew::ask_for_another_turn(!idle);
            // The crew paces the bulk.
            match idle && !self.is_in_bulk {
                true => self.sleep(clock).await,
                false => tokio::task::yield_now().await,
            }
        }
        // What is still undone was late too, by however much the run has left to show.
        let waiting = [self.reactions.front(), self.chores.front()].map(|it| it.map(|it| it.0));
        let undone = waiting.into_iter().flatten().chain(self.next_due());
        if let Some(due) = undone.min().filter(|&due| due < end) {
            self.note_lateness(due, end - 1);
        }
        for (due, _) in std::mem::take(&mut self.taps) {
            self.note_taps(due, 1, Ms::MAX);
        }
        for (due, _) in std::mem::take(&mut self.reactions) {
            self.evidence.second(due).reactions.note(1, self.now - due);
        }
        self.evidence.socket_shortages += self.own.take_shortages();
        let beliefs = self.devices.iter().flatten().map(|device| Belief {
            wallet: device.owner,
            nonce: device
                .wallet
                .progress()
                .state
                .map_or(0, |state| state.nonce),
            balance: device.wallet.balance(),
        });
        self.evidence.beliefs = beliefs.collect();
        std::mem::take(&mut self.evidence)
    }

    /// Until work is due or mail comes.
    async fn sleep(&mut self, clock: Clock) {
        let until = self
            .next_due()
            .unwrap_or(Ms::MAX)
            .min(self.now + LONGEST_SLEEP_MS);
        tokio::select! {
            () = clock.sleep_until(until) => {}
            Some((at, task)) = self.mail.recv() => self.schedule(at.unwrap_or(clock.now()), task),
        }
    }

    pub fn schedule(&mut self, at: Ms, task: Task) {
        self.timers.entry(at).or_default().push(task);
    }

    pub fn read_clock(&mut self) {
        self.now = self.clock.map_or(0, |clock| clock.now());
    }

    fn next_due(&mut self) -> Option<Ms> {
        let (tap, timer) = (
            self.taps.last().map(|tap| tap.0),
            self.timers.keys().next().copied(),
        );
        [tap, timer, self.reads.peek().copied()]
            .into_iter()
            .flatten()
            .min()
    }

    /// Does all the work of the earliest ms that has any, if it has come, or else a reaction that is overdue.
    fn run_earliest(&mut self) -> bool {
        self.read_clock();
        let Some(due) = self.next_due().filter(|&due| due <= self.now) else {
            return false;
        };
        let is_overdue = |it: &(Ms, _)| it.0 + LONGEST_DELAY_OF_A_REACTION_MS < due;
        if self.reactions.front().is_some_and(is_overdue) {
            return self.run_reaction();
        }
        let (began, mut tapped) = (self.now, Vec::new());
        while let Some((_, payment)) = self.taps.pop_if(|tap| tap.0 == due) {
            tapped.push(self.tap(payment, due));
        }
        let (mut started, taps) = (began, tapped.len() as u32);
        // Only now, so that a wallet's taps of the same moment travel together.
        tapped.dedup();
        for device in tapped {
            self.read_clock();
            started = self.now;
            self.with_device(device, |shard, device| _ = shard.drive(device));
        }
        while self.reads.next_if_eq(&due).is_some() {
            self.read(Route::Via);
            for _ in 0..self.world.workload.flood_copies(due) {
                self.read(Route::Flood);
            }
        }
        for task in self.timers.remove(&due).unwrap_or_default() {
            if let Some(task) = self.put_off(due, task) {
                self.read_clock();
                started = self.now;
                self.perform(due, task);
            }
        }
        let mut since = due;
        if self.world.placement.is_for_a_loner(self.index) {
            // What waits for the wallet's own work is that wallet's wait, and delays nobody else.
            (since, started) = (due.max(self.worked_until).min(began), began);
            self.read_clock();
            self.worked_until = self.now;
        }
        self.note_lateness(since, started);
        self.note_taps(due, taps, started - since);
        true
    }

    /// Gives the task back unless it must give way to others.
    fn put_off(&mut self, due: Ms, task: Task) -> Option<Task> {
        let queue = match &task {
            _ if self.index >= self.world.placement.phone_shards => return Some(task),
            task if task.is_chore() => &mut self.chores,
            task if self.is_in_bulk && !task.is_on_its_way() => &mut self.reactions,
            _ => return Some(task),
        };
        queue.push_back((due, task));
        None
    }

    /// For a task that has just fallen due.
    pub fn take_up(&mut self, task: Task) {
        let task = match self.clock {
            Some(_) => self.put_off(self.now, task),
            None => Some(task),
        };
        task.into_iter().for_each(|it| self.perform(self.now, it));
    }

    fn run_reaction(&mut self) -> bool {
        let Some((due, task)) = self.reactions.pop_front() else {
            return false;
        };
        self.note_lateness(due, self.now);
        self.evidence.second(due).reactions.note(1, self.now - due);
        self.perform(due, task);
        true
    }

    fn note_taps(&mut self, due: Ms, count: u32, late_ms: Ms) {
        let second = self.evidence.second(due);
        if self.is_in_bulk {
            return second.bulk_taps.note(count, late_ms);
        }
        second.real_taps.note(count, late_ms);
        if late_ms <= LATE_TAP_MS {
            self.own.hand_on_taps(due, count);
        }
    }

    fn run_chore(&mut self) -> bool {
        let Some((due, task)) = self.chores.pop_front() else {
            return false;
        };
        self.evidence
            .second(self.now)
            .note_lateness(GeneratorPart::Chores, self.now - due);
        self.evidence.second(due).chores.note(1, self.now - due);
        self.perform(due, task);
        true
    }

    pub fn count_sent(&mut self, traffic: Traffic) {
        let second = self.evidence.second(self.now);
        second.calls_sent += traffic.calls;
        second.handshakes += traffic.handshakes;
    }

    fn note_lateness(&mut self, due: Ms, started: Ms) {
        let part = match self.world.placement.holds_phones(self.index) {
            true => GeneratorPart::Phones,
            false => GeneratorPart::Servers,
        };
        self.evidence
            .second(started)
            .note_lateness(part, started - due);
    }

    /// Gives the device that must then be driven.
    fn tap(&mut self, id: PaymentId, at: Ms) -> DeviceId {
        let payment = self.world.plan.payment(id);
        self.world.row(id).tap = Some(at);
        if let Some(second) = payment.second_device {
            self.fork(payment.payer, second);
        }
        let device = if payment.kind == Kind::SecondDevice {
            DeviceId::Second(id)
        } else {
            DeviceId::Own(payment.payer)
        };
        self.with_device(device, |shard, device| shard.order(device, id));
        device
    }

    fn perform(&mut self, due: Ms, task: Task) {
        match task {
            Task::Wake(id) => self.with_device(id, |shard, device| {
                if device.alarm.take_if(|alarm| *alarm == due).is_some() {
                    shard.drive(device);
                }
            }),
            Task::Arrive(outgoing) => self.hand_to_gateway(*outgoing),
            Task::Cancel(ticket) => self
                .shared_calls
                .remove(&ticket)
                .unwrap_or_default()
                .cancel(),
            Task::Deliver(reply) => {
                self.shared_calls.remove(&reply.0.ticket);
                self.deliver(reply.0, reply.1);
            }
            Task::Proved(id, job) => {
                self.with_device(id, |shard, device| shard.finish_proof(device, &job))
            }
            Task::GoOffline(id, until) => {
                self.with_device(id, |shard, device| shard.go_offline(device, until))
            }
            Task::Reconnect(id) => self.with_device(id, Self::reconnect),
            Task::Pester(id) => self.with_device(id, Self::pester),
            Task::Claim(payment, note) => self.claim(payment, *note, due),
            Task::Reclaim(payment, note) => self.reclaim(payment, *note),
            Task::StopWatching => self.stop_watching(),
            Task::StartStale(spare) => self.start_stale(spare),
            Task::PollTip => self.poll_tip(),
            Task::Hear(news) => self.hear(news),
            Task::Close(owner, connection) => self.close(owner, connection),
            Task::CloseApp(id) => self.with_device(id, Self::close_app),
        }
    }
}
