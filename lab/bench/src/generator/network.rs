//! The way from a wallet to a gateway: delays, broken connections and repeated bytes.

use rand::RngExt;
use tally_api::{Call, Request};
use tally_protocol::{Intent, IntentId};
use tally_wallet_machine::{CallId, Wallet};

use super::{
    device::{Device, DeviceId},
    shard::{Shard, Task},
};
use crate::{
    draws::{self, Presence, Traits, stream},
    workload::{FIRST_PHONE, Ms, WalletId},
};

const LONGEST_DUPLICATE_DELAY_MS: f64 = 30_000.0;
/// So about half of a flood's resends find their payment still under way.
const LONGEST_RESEND_DELAY_MS: Ms = 600;
/// Tries at drawing one of this shard's phones, of which a tiny workload may leave it none.
const READER_DRAWS: usize = 10_000;

/// Names one call of a shard's.
pub(super) type Ticket = u64;

pub(super) struct Outgoing {
    pub request: Request,
    pub route: Route,
    pub asker: Asker,
    pub downlink_ms: Ms,
}

#[derive(Clone, Copy)]
pub(super) enum Route {
    /// To the gateway that the client picks for this device.
    Of(DeviceId),
    /// To this one first, modulo their number.
    Via(u32),
    /// The same, on the flood's connections.
    Flood(u32),
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Asker {
    pub purpose: CallPurpose,
    /// 0 for a call that no device made.
    pub ticket: Ticket,
    /// The highest header that it had been sent when it asked.
    pub seen_height: u64,
    /// The transaction that the call is about.
    pub about: Option<IntentId>,
    /// It shares no work with other wallets.
    pub alone: bool,
    /// The block whose header it asked for, unless that is the tip.
    pub block: Option<u64>,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum CallPurpose {
    Wallet(Asked),
    /// An impatient phone's call beside the wallet's.
    Extra(Asked),
    Read(WalletId),
    /// A listener's first call, during the set-up.
    Dial(WalletId),
    /// The answer is checked, and goes to nobody.
    Unheeded,
}

/// One call of one device, on one connection.
#[derive(Debug, Clone, Copy)]
pub(super) struct Asked {
    pub device: DeviceId,
    pub connection: u32,
    pub call: CallId,
}

impl Asker {
    /// On a shared connection, and about no transaction or block.
    fn new(purpose: CallPurpose, seen_height: u64) -> Self {
        Self {
            purpose,
            ticket: 0,
            seen_height,
            about: None,
            alone: false,
            block: None,
        }
    }
}

impl Outgoing {
    /// A call of the generator's own, with no delay.
    pub fn direct(call: Call, purpose: CallPurpose, gateway: u32) -> Self {
        Self {
            request: call.at_least(0),
            route: Route::Via(gateway),
            asker: Asker::new(purpose, 0),
            downlink_ms: 0,
        }
    }
}

impl Shard<'_> {
    /// Sends a call of the wallet's.
    pub fn send(&mut self, device: &mut Device, call: CallId, request: Request) {
        if device.owner >= FIRST_PHONE {
            device
                .calls
                .retain(|&earlier| earlier != call && device.wallet.awaits(earlier));
            device.calls.push(call);
        }
        let purpose = CallPurpose::Wallet(device.asked(call));
        let about = device.wallet.attempt_of(call);
        let Some(attempt) = about.and_then(|id| device.attempt_mut(id)) else {
            return self.transmit(device, purpose, None, request);
        };
        attempt.call = call;
        let intent = attempt.intent.clone();
        if !matches!(request.call, Call::Prove { .. } | Call::Submit { .. }) {
            return self.transmit(device, purpose, Some(intent.id()), request);
        }
        self.start_pestering(device, &intent, &request);
        self.submit(device, purpose, &intent, request);
    }

    /// Sends an attempt, unless the connection breaks.
    pub fn submit(
        &mut self,
        device: &mut Device,
        purpose: CallPurpose,
        intent: &Intent,
        request: Request,
    ) {
        if device.offline_until.is_some() {
            return;
        }
        let (workload, mut forgeries) = (&self.world.workload, 0);
        let built = device.attempt_mut(intent.id()).map(|attempt| attempt.built);
        for &payment in built
            .iter()
            .flat_map(|&built| &self.evidence.built[built].pays)
        {
            let mut row = self.world.row(payment);
            if row.attempts == 0 {
                forgeries += self.world.plan.payment(payment).forgeries;
            }
            (row.attempts, row.deadline) = (row.attempts + 1, row.deadline.max(intent.deadline()));
        }
        device.submissions += 1;
        let subject = device.id.number() << 24 ^ u64::from(device.submissions);
        let mut rng = stream(workload.seed, draws::Purpose::Submission, subject);
        let (arrival, about) = (self.now + device.traits.uplink_ms(), Some(intent.id()));
        for _ in 0..forgeries {
            let forgery = Outgoing {
                route: Route::Of(device.id),
                ..Outgoing::direct(self.forge(intent), CallPurpose::Unheeded, 0)
            };
            self.schedule(arrival, Task::Arrive(forgery.into()));
        }
        if rng.random_bool(workload.duplicate_share.0) {
            let again = arrival + LONGEST_DUPLICATE_DELAY_MS.powf(rng.random()).round() as Ms;
            let route = Route::Via(self.shared.first_choice(device.id.number()) as u32 + 1);
            self.repeat(again, route, intent.id(), &request);
        }
        for _ in 0..workload.flood_copies(self.now) {
            let again = arrival + self.rng.random_range(1..=LONGEST_RESEND_DELAY_MS);
            let route = Route::Flood(self.rng.random());
            self.repeat(again, route, intent.id(), &request);
        }
        if device.owner >= FIRST_PHONE && rng.random_bool(workload.drop.share) {
            let length = workload.drop.offline_s.draw_ms(&mut rng);
            if rng.random() {
                return self.go_offline(device, self.now.saturating_add(length));
            }
            self.schedule(
                arrival,
                Task::GoOffline(device.id, arrival.saturating_add(length)),
            );
        }
        self.transmit(device, purpose, about, request);
    }

    /// Sends the same bytes again, for nobody.
    fn repeat(&mut self, at: Ms, route: Route, about: IntentId, request: &Request) {
        if at <= self.world.workload.schedule_end() {
            let asker = Asker {
                about: Some(about),
                ..Asker::new(CallPurpose::Unheeded, request.min_height)
            };
            let copy = Outgoing {
                request: request.clone(),
                route,
                asker,
                downlink_ms: 0,
            };
            self.schedule(at, Task::Arrive(copy.into()));
        }
    }

    pub fn transmit(
        &mut self,
        device: &mut Device,
        purpose: CallPurpose,
        about: Option<IntentId>,
        request: Request,
    ) {
        if device.offline_until.is_none() {
            self.last_ticket += 1;
            if let CallPurpose::Wallet(asked) = purpose {
                self.cancel_calls(device, |_, call| call == asked.call);
                device.under_way.push((asked.call, self.last_ticket));
            }
            let asker = Asker {
                purpose,
                ticket: self.last_ticket,
                seen_height: device.seen_height,
                about,
                alone: device.traits.presence != Presence::Shared,
                block: match request.call {
                    Call::Header { block } => block,
                    _ => None,
                },
            };
            match asker.alone {
                true => self.call_on_own_connection(device, asker, request),
                false => self.travel(device.traits, Route::Of(device.id), asker, request),
            }
        }
    }

    /// Withdraws calls, as the wallet's library does with one that is replaced or no longer needed.
    pub fn cancel_calls(
        &mut self,
        device: &mut Device,
        is_unwanted: impl Fn(&Wallet, CallId) -> bool,
    ) {
        let unwanted = (device.under_way).extract_if(.., |it| is_unwanted(&device.wallet, it.0));
        for (_, ticket) in unwanted.collect::<Vec<_>>() {
            match device.traits.presence {
                Presence::Shared => {
                    self.schedule(self.now + device.traits.uplink_ms(), Task::Cancel(ticket))
                }
                Presence::Cold | Presence::Listening => {
                    self.cancel_on_own_connection(device, ticket)
                }
            }
        }
    }

    fn travel(&mut self, traits: Traits, route: Route, asker: Asker, request: Request) {
        let outgoing = Outgoing {
            request,
            route,
            asker,
            downlink_ms: traits.downlink_ms(),
        };
        self.schedule(self.now + traits.uplink_ms(), Task::Arrive(outgoing.into()));
    }

    pub fn hand_to_gateway(&mut self, outgoing: Outgoing) {
        self.evidence
            .second(self.now)
            .count_asked(&outgoing.request.call);
        let (asker, request) = (outgoing.asker, outgoing.request.into());
        let (inbox, clock) = (self.world.inboxes[self.index as usize].clone(), self.clock);
        let done = move |reply| {
            let now = clock.map_or(0, |clock| clock.now());
            _ = inbox.send((
                Some(now + outgoing.downlink_ms),
                Task::Deliver((asker, reply).into()),
            ));
        };
        let client = &self.shared;
        let sent = match outgoing.route {
            Route::Of(device) => client.send_as(device.number(), request, done),
            Route::Via(gateway) => {
                let is_read = matches!(asker.purpose, CallPurpose::Read(_));
                let gateway = self.reads_via.filter(|_| is_read).unwrap_or(gateway);
                client.send_from(gateway as usize, request, done)
            }
            Route::Flood(gateway) => {
                let client = self.flooding.as_ref().expect("the workload has a flood");
                client.send_from(gateway as usize, request, done)
            }
        };
        if matches!(asker.purpose, CallPurpose::Wallet(_)) {
            self.shared_calls.insert(asker.ticket, sent);
        }
    }

    /// An extra read: the chain's tip, and a phone's own account under it.
    pub fn read(&mut self, route: fn(u32) -> Route) {
        let (world, slots) = (self.world, self.devices.len());
        let mut draws = (0..READER_DRAWS).map(|_| self.rng.random_range(..slots));
        let Some((phone, place)) =
            draws.find_map(|slot| Some((world.placement.phone_at(self.index, slot)?, slot)))
        else {
            return;
        };
        let device = self.devices[place].as_ref();
        if device.is_some_and(|device| device.offline_until.is_some()) {
            return;
        }
        let seen_height = device
            .map_or(0, |device| device.seen_height)
            .max(self.read_heights[place].into());
        let asker = Asker::new(CallPurpose::Read(phone), seen_height);
        let request = Call::Account(world.readers[phone as usize]).at_least(seen_height);
        let (route, traits) = (route(self.rng.random()), Traits::of(&world.workload, phone));
        match (route, traits.presence) {
            (Route::Via(_), Presence::Cold) if world.options.cold_reads => {
                self.read_with_new_client(phone, traits, asker, request)
            }
            _ => self.travel(traits, route, asker, request),
        }
    }

    pub fn go_offline(&mut self, device: &mut Device, until: Ms) {
        let until = device
            .offline_until
            .map_or(until, |earlier| earlier.max(until));
        device.offline_until = Some(until);
        self.break_connection(device);
        for &payment in &device.open {
            self.world.row(payment).dropped_until = Some(until);
        }
        let attempts = device.attempts.iter();
        for &payment in attempts.flat_map(|it| &self.evidence.built[it.built].consumes) {
            self.world.row(payment).claim_dropped |=
                self.world.plan.payment(payment).payee == device.owner;
        }
        self.schedule(until, Task::Reconnect(device.id));
    }

    pub fn reconnect(&mut self, device: &mut Device) {
        if device
            .offline_until
            .take_if(|until| *until <= self.now)
            .is_some()
        {
            for call in std::mem::take(&mut device.calls) {
                device.wallet.handle_lost(self.time(device), call);
            }
            self.drive(device);
        }
    }
}

impl Device {
    pub fn asked(&self, call: CallId) -> Asked {
        Asked {
            device: self.id,
            connection: self.connection,
            call,
        }
    }
}
