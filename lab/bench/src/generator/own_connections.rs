//! Cold and listening phones, whose calls go through a client of their own.

use std::{
    collections::VecDeque,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use foldhash::HashMap;
use prost::Message;
use rustix::process::{Resource, getrlimit};
use tally_api::{Call, Request, datagram::unix_time, pb};
use tally_client::{Gateways, Traffic};
use tally_wallet_machine::Wallet;

use super::{
    World,
    device::{Device, DeviceId},
    network::{Asker, CallPurpose, Ticket},
    shard::{Shard, Task},
};
use crate::{
    draws::{Presence, Traits},
    phones::{APP_CLOSES_AFTER_MS, Connection, Crowd, News, PhoneCommand, Phones, Visit},
    record::{GeneratorPart, LATE_TAP_MS},
    workload::{Ms, WalletId},
};

/// Leaves room for a rush, and keeps a process to a part of one core.
const MAX_SOCKETS_A_PROCESS: u64 = 10_000;
/// An open app holds one at most, but for the moments in which a call is under way.
const SOCKETS_A_LISTENER: f64 = 2.0;
/// Listeners of one shard that connect at once during the set-up.
const DIALLING_AT_ONCE: usize = 200;
const DIAL_TIMEOUT: Duration = Duration::from_secs(60);
/// A request that is to arrive before its connection breaks has done so after this many round
/// trips, handshakes included.
const ROUND_TRIPS_TO_ARRIVE: Ms = 5;
/// Allows for the threads and pipes on the way, however short the round trip.
const LEAST_TIME_TO_ARRIVE_MS: Ms = 50;

/// No process stalls for longer and goes on.
const LONGEST_STALL_MS: Ms = 60_000;

pub(super) struct OwnConnections {
    pub phones: Phones,
    /// In the bulk, for the cold phones, and for the listeners if this process has files for all of them.
    crowd: Option<Crowd>,
    has_listeners_in_crowd: bool,
    askers: HashMap<Ticket, Asker>,
    /// When real wallets' taps were due, with their number, while another process may yet make them late.
    handed_on: VecDeque<(Ms, u32)>,
}

impl OwnConnections {
    pub async fn start(world: &World, shard: u32, gateways: &Gateways) -> Result<Self> {
        let (workload, holds_phones) = (&world.workload, world.placement.holds_phones(shard));
        let allowed = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let room = (allowed / 2).min(MAX_SOCKETS_A_PROCESS) as f64;
        let listeners = f64::from(workload.listening.0);
        // One that expects money listens at two gateways.
        let held = listeners * (2.0 - workload.background_share.0) / f64::from(world.part.of);
        let is_cheap = world.placement.is_in_bulk(shard) && holds_phones;
        let (has_listeners_in_crowd, mut crowd) = (is_cheap && held <= room, None);
        if is_cheap && workload.cold_share.0 + listeners > 0.0 {
            let Visit(learned) = Visit::make(gateways).await?;
            crowd = Some(Crowd::start(gateways, learned, world.options.links).await?);
        }
        // Each tap may open its payer's app and its payee's.
        let apps = 2.0 * workload.rate.peak() * f64::from(APP_CLOSES_AFTER_MS / 1000)
            + workload.burst_taps();
        // A read holds its socket only briefly, but takes as much of a process's one thread as a tap.
        let apps =
            apps * (1.0 + f64::from(world.options.cold_reads) * workload.reads_per_payment.0 / 2.0);
        let cold = f64::from(crowd.is_none()) * apps * workload.cold_share.0;
        let sockets = cold + f64::from(!has_listeners_in_crowd) * SOCKETS_A_LISTENER * listeners;
        let sockets = sockets * world.placement.share_of_phones(shard);
        let processes = match holds_phones {
            true => (sockets / room).ceil() as usize,
            false => 0,
        };
        let inbox = world.inboxes[shard as usize].clone();
        let hear = move |news| _ = inbox.send((None, Task::Hear(news)));
        Ok(Self {
            phones: Phones::start(
                &world.network,
                world.options.links,
                world.options.pace_ms,
                processes,
                hear,
            )?,
            crowd,
            has_listeners_in_crowd,
            askers: HashMap::default(),
            handed_on: VecDeque::new(),
        })
    }

    /// If that phone is in it.
    fn crowd_of(&mut self, world: &World, phone: WalletId) -> Option<&mut Crowd> {
        let is_in = self.has_listeners_in_crowd || !world.workload.listeners().contains(&phone);
        self.crowd.as_mut().filter(|_| is_in)
    }

    pub fn take_shortages(&self) -> u32 {
        self.crowd.as_ref().map_or(0, Crowd::take_shortages)
    }

    pub fn hand_on_taps(&mut self, due: Ms, count: u32) {
        (self.handed_on).pop_front_if(|it| it.0 + LONGEST_STALL_MS < due);
        self.handed_on.extend((count > 0).then_some((due, count)));
    }
}

impl Device {
    fn own_connection(&self) -> Connection {
        connection(self.id, self.connection, self.traits)
    }
}

fn connection(device: DeviceId, life: u32, traits: Traits) -> Connection {
    Connection {
        device: device.number(),
        life,
        rtt_ms: traits.rtt_ms,
        drift_ms: traits.drift_ms,
        expects_money: traits.expects_money,
    }
}

/// It lives for one read. Those lives count down, and the wallet's own count up.
fn readers_connection(phone: WalletId, read: Ticket, traits: Traits) -> Connection {
    connection(DeviceId::Own(phone), !(read as u32), traits)
}

impl Shard<'_> {
    /// Returns once each of this shard's listeners has had an answer on its own connection.
    pub async fn connect_listeners(&mut self) -> Result<()> {
        let world = self.world;
        let listeners = world.workload.listeners();
        let listeners: Vec<WalletId> = listeners
            .filter(|&phone| world.placement.holds(self.index, phone))
            .collect();
        for group in listeners.chunks(DIALLING_AT_ONCE) {
            self.dialling = group.len();
            for &phone in group {
                self.with_device(DeviceId::Own(phone), |shard, device| {
                    let tip = Call::TIP.at_least(0);
                    shard.transmit(device, CallPurpose::Dial(phone), None, tip);
                });
            }
            let deadline = Instant::now() + DIAL_TIMEOUT;
            while self.dialling > 0 {
                ensure!(
                    Instant::now() < deadline,
                    "the gateways do not take {} listeners: is their limit on open files higher?",
                    world.workload.listening.0
                );
                self.wait_a_moment().await;
            }
        }
        Ok(())
    }

    /// A listener's first call has ended.
    pub fn dialled(&mut self, phone: WalletId, served: bool) {
        self.with_device(DeviceId::Own(phone), |shard, device| {
            if !served {
                let tip = Call::TIP.at_least(0);
                return shard.transmit(device, CallPurpose::Dial(phone), None, tip);
            }
            shard.dialling -= 1;
            device.wallet.set_listening(true);
            shard.drive(device);
        });
    }

    pub fn call_on_own_connection(&mut self, device: &mut Device, asker: Asker, request: Request) {
        if device.traits.presence == Presence::Cold && device.used_at.is_none() {
            self.schedule(self.now + APP_CLOSES_AFTER_MS, Task::CloseApp(device.id));
        }
        device.used_at = Some(self.now);
        self.call_on(device.owner, device.own_connection(), asker, request);
    }

    pub fn read_with_new_client(
        &mut self,
        phone: WalletId,
        traits: Traits,
        mut asker: Asker,
        request: Request,
    ) {
        self.last_ticket += 1;
        (asker.ticket, asker.alone) = (self.last_ticket, true);
        self.call_on(
            phone,
            readers_connection(phone, asker.ticket, traits),
            asker,
            request,
        );
    }

    fn call_on(&mut self, owner: WalletId, on: Connection, asker: Asker, request: Request) {
        self.evidence.second(self.now).count_asked(&request.call);
        let own = &mut self.own;
        own.askers.insert(asker.ticket, asker);
        if let Some(crowd) = own.crowd_of(self.world, owner) {
            return crowd.call(on, asker.ticket, request.into());
        }
        let call = pb::Call {
            id: asker.ticket,
            body: Some(request.into()),
        };
        let (call, unix_ms) = (call.encode_to_vec().into(), unix_time().as_millis() as u64);
        own.phones.send(
            self.world.placement.of(owner).1,
            PhoneCommand::Call { on, call, unix_ms },
        );
    }

    pub fn cancel_on_own_connection(&mut self, device: &Device, id: Ticket) {
        let (on, slot) = (
            device.own_connection(),
            self.world.placement.of(device.owner).1,
        );
        self.own.askers.remove(&id);
        match self.own.crowd_of(self.world, device.owner) {
            Some(crowd) => crowd.cancel(on, id),
            None => self.own.phones.send(slot, PhoneCommand::Cancel { on, id }),
        }
    }

    /// Its owner opens an app that was listening in the background.
    pub fn bring_to_front(&mut self, device: &Device) {
        if device.traits.presence == Presence::Listening && !device.traits.expects_money {
            let on = device.own_connection();
            let slot = self.world.placement.of(device.owner).1;
            match self.own.crowd_of(self.world, device.owner) {
                Some(crowd) => crowd.wake(on),
                None => self.own.phones.send(slot, PhoneCommand::Woke(on)),
            }
        }
    }

    pub fn hear(&mut self, news: Option<News>) {
        match news.expect("a process that holds phones' connections has ended") {
            News::Late(_) | News::Sent { .. } if self.now == 0 => {}
            News::Sent { calls, handshakes } => self.count_sent(Traffic { calls, handshakes }),
            News::Shortages(times) => self.evidence.socket_shortages += times,
            News::Late(ms) => self.hear_of_stall(ms),
            News::Reply(reply) => {
                let reply = pb::Reply::decode(reply).expect("this program wrote it");
                if let Some((body, asker)) = reply.body.zip(self.take_asker(reply.id)) {
                    self.deliver(asker, body);
                }
            }
        }
    }

    pub fn serve_crowd(&mut self) {
        let Some(crowd) = &mut self.own.crowd else {
            return;
        };
        let (replies, calls) = (crowd.turn(), crowd.take_calls_sent());
        self.read_clock();
        for (ticket, body) in replies {
            if let Some(asker) = self.take_asker(ticket) {
                self.take_up(Task::Deliver((asker, body).into()));
            }
        }
        self.evidence.second(self.now).calls_sent += calls;
    }

    /// It may have held up any tap that the shard handed on meanwhile.
    fn hear_of_stall(&mut self, ms: Ms) {
        let now = self.now;
        (self.evidence.second(now)).note_lateness(GeneratorPart::Connections, ms);
        let is_old = |tap: &mut (Ms, u32)| ms > LATE_TAP_MS && tap.0 + LATE_TAP_MS < now;
        while let Some((due, count)) = self.own.handed_on.pop_front_if(is_old) {
            self.evidence.second(due).real_taps.late += count * u32::from(due + ms >= now);
        }
    }

    /// Its call has been answered.
    fn take_asker(&mut self, ticket: Ticket) -> Option<Asker> {
        let asker = self.own.askers.remove(&ticket)?;
        if let CallPurpose::Read(phone) = asker.purpose {
            let traits = Traits::of(&self.world.workload, phone);
            self.close(phone, readers_connection(phone, ticket, traits));
        }
        Some(asker)
    }

    /// The device's connection breaks. It has a new one when it next calls.
    pub fn break_connection(&mut self, device: &mut Device) {
        if device.used_at.is_some() {
            let grace = ROUND_TRIPS_TO_ARRIVE * device.traits.rtt_ms + LEAST_TIME_TO_ARRIVE_MS;
            let close = Task::Close(device.owner, device.own_connection());
            self.schedule(self.now + grace, close);
        }
        device.connection += 1;
    }

    pub fn close(&mut self, owner: WalletId, connection: Connection) {
        let slot = self.world.placement.of(owner).1;
        match self.own.crowd_of(self.world, owner) {
            Some(crowd) => crowd.close(connection),
            None => self.own.phones.send(slot, PhoneCommand::Close(connection)),
        }
    }

    /// Closes a cold phone's app if it is out of use. It then knows only what it has stored.
    pub fn close_app(&mut self, device: &mut Device) {
        let last_use = match device.wallet.is_busy() {
            true => self.now,
            false => device.used_at.unwrap_or(0),
        };
        if self.now < last_use + APP_CLOSES_AFTER_MS {
            return self.schedule(last_use + APP_CLOSES_AFTER_MS, Task::CloseApp(device.id));
        }
        self.close(device.owner, device.own_connection());
        (device.used_at, device.connection) = (None, device.connection + 1);
        device.install(Wallet::load(self.headers.genesis(), device.wallet.saved()));
    }
}
