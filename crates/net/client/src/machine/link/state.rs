//! A link's calls in flight, which way each one goes, and what the link has heard of its server.

use std::{collections::BTreeMap, mem, time::Duration};

use tally_api::{
    CallBody, Cause, MAX_MESSAGE_BYTES, Refusal, ReplyBody, datagram::Condition,
    frames::FULL_MESSAGE_BYTES,
};
use tally_timing::{READING_LIFE, SLOWEST_ROUND_TRIP, STALL};

use super::{
    SILENT,
    liveness::{Liveness, Urgency},
};
use crate::machine::{
    CallId, Message, Patience,
    io::Place,
    pings::Pings,
    ranking::{CALM_PAYMENT, OVERDUE, UNANSWERED},
};

const MAX_CALLS_IN_FLIGHT: usize = 1 << 18;
/// A phone keeps an unused session, or its trust that UDP gets through, for this long.
pub(in crate::machine) const LINGER: Duration = SLOWEST_ROUND_TRIP.saturating_mul(10);
/// A phone that expects money at first pings this often, on each of its two connections in turn. One covers
/// the other's gateway, so this is for a router that forgets both, which may cost 6 s in all.
pub(in crate::machine) const EXPECTING_PING: Duration = Duration::from_millis(3500);
/// The same while it waits for a payment's outcome, which it does at one gateway only.
const OUTCOME_PING: Duration = STALL.checked_div(2).unwrap();
/// After so many, the network is taken to drop them, and each would only bring a ping forward.
const MOST_MISSED_PROBES: u8 = 3;
/// A larger payment is not worth sending twice.
const SMALL_PAYMENT_BYTES: usize = 8 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::machine) enum Caller {
    Direct,

    Delivery {
        id: u64,
        /// It has a copy on a silent link, and must be told when this one is heard.
        is_racing: bool,
        /// Its phone puts a silence down to the gateway.
        is_steady: bool,
    },
}

impl Caller {
    fn delivery(self) -> Option<u64> {
        match self {
            Self::Direct => None,
            Self::Delivery { id, .. } => Some(id),
        }
    }

    pub fn is_steady(self) -> bool {
        matches!(self, Self::Delivery { is_steady, .. } if is_steady)
    }

    pub fn is_racing(self) -> bool {
        matches!(self, Self::Delivery { is_racing, .. } if is_racing)
    }
}

/// How long a server may hold a call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(in crate::machine) enum Wait {
    Read,
    SmallPayment,
    /// For a payment's outcome. Somebody is waiting, so a dead server must be found soon.
    Outcome,
    /// For a note. The radio may sleep.
    Subscription,
}

impl Wait {
    pub fn of(body: &CallBody) -> Self {
        match body {
            CallBody::GetNotes(call) if call.wait_ms > 0 => Self::Subscription,
            CallBody::GetOutcome(call) if call.wait_ms > 0 => Self::Outcome,
            CallBody::Prove(_) | CallBody::Submit(_)
                if body.encoded_len() <= SMALL_PAYMENT_BYTES =>
            {
                Self::SmallPayment
            }
            _ => Self::Read,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Carrier {
    Session,
    /// The session may take it over.
    Datagram,
    /// Its gateway has it, and will keep it for longer than a link is usually left quiet.
    HeldDatagram,
}

struct Flight {
    carrier: Carrier,
    caller: Caller,
    wait: Wait,
    /// Its time counts from then.
    since: Duration,
    /// It is overdue that much later.
    excused: Duration,
    /// It has gone out on the session.
    is_written: bool,
    /// It has gone out, on the session or in a datagram.
    is_sent: bool,
}

/// What a link does while nothing is owed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Idling {
    pub time: Duration,
    /// The phone expects money, so after that time its two connections are pinged in turn.
    pub takes_turns: bool,
    /// Probes by datagram may take turns with its pings.
    pub probes: bool,
}

pub(in crate::machine) struct State {
    pub server: usize,
    /// It connects only when a call needs it, and hangs up when idle.
    pub on_demand: bool,
    pub liveness: Liveness,
    /// It waits for a name server, so the silence is not the server's.
    pub(super) is_resolving: bool,
    /// When its session opened, if it has one.
    pub(super) opened_at: Option<Duration>,
    /// A connection was given up as silent, perhaps because its packets were too large.
    has_met_silence: bool,
    /// Part of a message is still to be written.
    pub is_writing: bool,
    pub failure: Option<String>,
    pub(super) failures: u32,
    pub(super) retry_at: Duration,
    /// No connection is opened for a spare subscription before then.
    pub(super) spare_at: Duration,
    /// The gateway had no room for the last connection.
    pub is_crowded: bool,
    /// When a gateway that answered datagrams last refused a session.
    pub(super) was_full_at: Option<Duration>,

    last_id: u64,
    flights: BTreeMap<u64, Flight>,
    /// By [`Wait`].
    waiting: [usize; 4],
    /// For the session. A phone's link connects only while there are some.
    pub(super) unwritten: BTreeMap<u64, CallBody>,
    cancels: Vec<u64>,
    /// Flights whose deliveries want to know when the server is next heard.
    racing: Vec<u64>,
    /// No earlier flight can still become overdue.
    pub first_in_time: u64,
    /// Earlier reads have been copied elsewhere.
    pub first_read: u64,
    idle_ping: Duration,
    pub expects_money: bool,
    /// The phone woke, and this server has not been heard since.
    is_doubted: bool,
    pub heard_at: Option<Duration>,
    /// The session's next message asks for the directory.
    pub(super) wants_directory: bool,

    pub(super) has_datagrams: bool,
    pub datagram_heard_at: Option<Duration>,
    /// In a row, between pings.
    pub(super) missed_probes: u8,
    /// As its last datagram said.
    pub condition: Condition,
    /// How long the TCP connection that is being opened took, if that was a round trip to the server.
    pub(super) connected_in: Option<Duration>,
}

impl State {
    pub fn new(server: usize, patience: Patience, on_demand: bool) -> Self {
        Self {
            server,
            on_demand,
            liveness: Liveness::new(patience),
            is_resolving: false,
            opened_at: None,
            has_met_silence: false,
            is_writing: false,
            failure: None,
            failures: 0,
            retry_at: Duration::ZERO,
            spare_at: Duration::ZERO,
            is_crowded: false,
            was_full_at: None,
            last_id: 0,
            flights: BTreeMap::new(),
            waiting: [0; 4],
            unwritten: BTreeMap::new(),
            cancels: Vec::new(),
            racing: Vec::new(),
            first_in_time: 0,
            first_read: 0,
            idle_ping: patience.idle_ping,
            expects_money: false,
            is_doubted: false,
            heard_at: None,
            wants_directory: false,
            has_datagrams: false,
            datagram_heard_at: None,
            missed_probes: 0,
            condition: Condition::default(),
            connected_in: None,
        }
    }

    pub fn is_open(&self) -> bool {
        self.opened_at.is_some()
    }

    /// A session is open, and the server is not overdue with an answer.
    pub fn is_up(&self) -> bool {
        self.is_open() && !self.liveness.is_late
    }

    /// A call sent now has a fair chance.
    pub fn is_promising(&self, now: Duration) -> bool {
        match self.on_demand {
            true => !self.liveness.is_late && self.retry_at <= now,
            false => self.is_up(),
        }
    }

    pub fn takes_spares(&self, now: Duration) -> bool {
        self.is_open() || self.spare_at <= now
    }

    pub fn was_heard_within(&self, now: Duration, time: Duration) -> bool {
        self.heard_at.is_some_and(|at| now - at < time)
    }

    pub fn calls_in_flight(&self) -> usize {
        self.flights.len()
    }

    pub(super) fn has_call(&self, id: u64) -> bool {
        self.flights.contains_key(&id)
    }

    pub fn has_sent(&self, id: u64) -> bool {
        self.flights.get(&id).is_some_and(|it| it.is_sent)
    }

    pub(super) fn call_id(&self, id: u64) -> CallId {
        let delivery = self.flights.get(&id).and_then(|it| it.caller.delivery());
        CallId(delivery.map_or(Place::Link(self.server, id), Place::Delivery))
    }

    pub(super) fn admit(
        &self,
        now: Duration,
        body: &CallBody,
        caller: Caller,
    ) -> Result<(), Refusal> {
        if body.encoded_len() > MAX_MESSAGE_BYTES * 3 / 4 {
            return Err(Refusal::new(Cause::TooLarge, "the request is over 6 MiB"));
        }
        if self.flights.len() >= MAX_CALLS_IN_FLIGHT {
            let why = "too many calls are in flight on this link";
            return Err(Refusal::new(Cause::Overloaded, why));
        }
        match &self.failure {
            Some(why) if !self.on_demand || now < self.retry_at => {
                let refusal = Refusal::new(Cause::Unavailable, why);
                let pause = refusal.retry_after().max(self.retry_at.saturating_sub(now));
                Err(refusal.with_retry_after(pause))
            }
            _ if self.liveness.is_late && caller == Caller::Direct => {
                Err(Refusal::new(Cause::Unavailable, SILENT))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn add(&mut self, now: Duration, wait: Wait, caller: Caller) -> u64 {
        self.last_id += 1;
        if caller.is_racing() {
            self.racing.push(self.last_id);
        }
        self.waiting[wait as usize] += 1;
        let flight = Flight {
            carrier: Carrier::Session,
            caller,
            wait,
            since: now,
            excused: Duration::ZERO,
            is_written: false,
            is_sent: false,
        };
        self.flights.insert(self.last_id, flight);
        self.last_id
    }

    pub(super) fn set_carrier(&mut self, id: u64, carrier: Carrier) {
        self.flights.entry(id).and_modify(|it| it.carrier = carrier);
    }

    pub(super) fn has_call_by(&self, carrier: Carrier) -> bool {
        self.flights.values().any(|it| it.carrier == carrier)
    }

    /// A call that flees another gateway's silence may be fleeing its own path. Small packets cost
    /// it little if not, and no further connection has to find out.
    pub(super) fn suspects_large_packets(&self) -> bool {
        self.has_met_silence || self.flights.values().any(|it| it.caller.is_racing())
    }

    /// It holds only subscriptions, and nobody is waiting for money.
    pub fn is_in_background(&self) -> bool {
        let subscriptions = self.waiting[Wait::Subscription as usize];
        subscriptions > 0 && subscriptions == self.flights.len() && !self.expects_money
    }

    /// It holds only subscriptions, somebody is waiting for money, and nothing says that the network has changed.
    pub(super) fn is_only_expecting(&self) -> bool {
        let has_no_other = self.waiting[Wait::Subscription as usize] == self.flights.len();
        self.is_open() && has_no_other && self.expects_money && !self.is_doubted
    }

    pub(super) fn has_only_held_datagrams(&self) -> bool {
        !self.is_open() && (self.flights.values()).all(|it| it.carrier == Carrier::HeldDatagram)
    }

    /// Returns whether a datagram should carry this call.
    pub(super) fn begin_sending(&mut self, id: u64) -> bool {
        let flight = self.flights.get_mut(&id).filter(|it| !it.is_written);
        flight.map(|it| it.is_sent = true).is_some()
    }

    /// Returns whether a datagram could still be of use.
    pub fn offer_to_session(&mut self, id: u64, body: &CallBody) -> bool {
        let is_wanted = self.flights.get(&id).is_some_and(|it| !it.is_written);
        if is_wanted {
            self.unwritten.insert(id, body.clone());
        }
        is_wanted && !self.is_open()
    }

    pub fn cancel(&mut self, id: u64) {
        if self.remove(id).is_some_and(|it| it.is_written) {
            self.cancels.push(id);
        }
    }

    fn remove(&mut self, id: u64) -> Option<Flight> {
        let flight = self.flights.remove(&id)?;
        self.waiting[flight.wait as usize] -= 1;
        self.unwritten.remove(&id);
        Some(flight)
    }

    pub(super) fn has_a_message(&self) -> bool {
        self.liveness.wants_ping() || !self.unwritten.is_empty() || !self.cancels.is_empty()
    }

    pub(super) fn take_message(&mut self, now: Duration) -> Option<Message> {
        let (ping, mut bytes, mut rest) = (self.liveness.take_ping(now), 0, None);
        // A listener that renews its subscription after a note is soon pinged anyway.
        let is_known_well = self.expects_money && self.was_heard_within(now, READING_LIFE);
        for (&id, body) in &self.unwritten {
            if bytes >= FULL_MESSAGE_BYTES {
                rest = Some(id);
                break;
            }
            self.flights
                .entry(id)
                .and_modify(|it| (it.is_written, it.is_sent) = (true, true));
            let length = body.encoded_len();
            if !(is_known_well && Wait::of(body) == Wait::Subscription) {
                self.liveness.wrote_call(length);
            }
            bytes += length;
        }
        // Popping them one by one would shift the others each time.
        let rest = rest.map(|id| self.unwritten.split_off(&id));
        let message = Message {
            ping,
            calls: mem::replace(&mut self.unwritten, rest.unwrap_or_default()),
            cancels: mem::take(&mut self.cancels),
            wants_directory: mem::take(&mut self.wants_directory),
            bytes,
        };
        (ping || !message.is_only_a_ping()).then_some(message)
    }

    /// The server has sent something.
    pub(super) fn hear(&mut self, now: Duration) {
        self.liveness.stir(now);
        (self.failure, self.failures) = (None, 0);
        (self.heard_at, self.is_doubted) = (Some(now), false);
    }

    /// Returns who waits for the reply.
    pub(super) fn land(&mut self, id: u64, reply: &ReplyBody) -> Option<Caller> {
        let flight = self.remove(id)?;
        let has_notes = matches!(reply, ReplyBody::Notes(page) if !page.notes.is_empty());
        if flight.wait == Wait::Subscription && has_notes {
            // Its radio is awake, and more notes are likely. A busy shop finds a dead gateway soon.
            self.idle_ping = self.liveness.patience.idle_ping.min(EXPECTING_PING);
        }
        Some(flight.caller)
    }

    /// What was true of the network before may no longer be.
    pub fn woke(&mut self, now: Duration) {
        (self.heard_at, self.datagram_heard_at) = (None, None);
        (self.has_met_silence, self.missed_probes) = (false, 0);
        if self.is_open() {
            self.is_doubted = true;
            self.liveness.want_ping(now);
        } else if self.on_demand {
            (self.failure, self.failures, self.retry_at) = (None, 0, now);
        }
    }

    /// The deliveries that wanted to know when the server is next heard.
    pub(super) fn take_racing(&mut self) -> impl Iterator<Item = u64> {
        let racing = mem::take(&mut self.racing).into_iter();
        racing.filter_map(|id| self.flights.get(&id)?.caller.delivery())
    }

    pub(super) fn has_a_delivery(&self) -> bool {
        self.flights.values().any(|it| it.caller != Caller::Direct)
    }

    /// All the deliveries, which are then racing. Payments come first, as the budget may not reach
    /// to all.
    pub(super) fn race_all(&mut self) -> impl Iterator<Item = u64> {
        let ids = |are_payments| {
            let flights = self.flights.iter();
            let flights =
                flights.filter(move |it| (it.1.wait == Wait::SmallPayment) == are_payments);
            flights.map(|(&id, _)| id)
        };
        self.racing = ids(true).chain(ids(false)).collect();
        (self.racing.iter()).filter_map(|id| self.flights[id].caller.delivery())
    }

    pub(super) fn give_up_direct_calls(&mut self) -> Vec<(u64, Caller)> {
        let direct = self
            .flights
            .iter()
            .filter(|it| it.1.caller == Caller::Direct);
        let direct: Vec<_> = direct.map(|(&id, it)| (id, it.caller)).collect();
        direct.iter().for_each(|&(id, _)| self.cancel(id));
        direct
    }

    /// The deliveries among them.
    pub fn subscriptions(&self) -> impl Iterator<Item = u64> {
        let flights = self.flights.values();
        let subscriptions = flights.filter(|it| it.wait == Wait::Subscription);
        subscriptions.filter_map(|it| it.caller.delivery())
    }

    /// Time in which a phone's link is being opened, or is busy with a large message of its own,
    /// does not count against its payments.
    pub fn excuse_payments(&mut self, now: Duration) {
        let is_busy = self.liveness.is_in_transfer() && self.waiting[Wait::Read as usize] > 0;
        if is_busy || !self.liveness.is_greeted {
            for (_, flight) in self.flights.range_mut(self.first_in_time..) {
                flight.since += (now - flight.since).min(self.liveness.patience.check_period);
            }
        }
    }

    /// The delivery of the first small payment from `first_in_time` on, if a live server has held
    /// it for too long.
    pub fn next_overdue(&mut self, now: Duration, on_the_way: Duration) -> Option<(u64, Duration)> {
        for (&id, flight) in self.flights.range(self.first_in_time..) {
            self.first_in_time = id;
            let held = (now - flight.since).saturating_sub(on_the_way + flight.excused);
            if held < OVERDUE {
                break;
            }
            if flight.wait == Wait::SmallPayment
                && let Some(delivery) = flight.caller.delivery()
            {
                return Some((delivery, held));
            }
        }
        None
    }

    /// Its gateway takes `usual` over nearly all payments. A copy would first have to be proved, and could
    /// not be ahead of one that ends by then. A delay that it puts down to all gateways is believed
    /// until its answer is due.
    pub(super) fn expect_receipt(&mut self, id: u64, usual: Duration, shared_delay: Duration) {
        let is_sound = usual <= OVERDUE + CALM_PAYMENT;
        let due = ((usual + usual / 8) * u32::from(is_sound)).max(OVERDUE + shared_delay);
        let excused = due.min(UNANSWERED) - OVERDUE;
        self.flights.entry(id).and_modify(|it| it.excused = excused);
    }

    /// No payment is overdue any sooner.
    pub(super) fn time_to_overdue(&self, now: Duration) -> Duration {
        let mut flights = self.flights.range(self.first_in_time..);
        let first = flights.find(|(_, it)| it.wait == Wait::SmallPayment);
        first.map_or(OVERDUE, |(_, it)| OVERDUE.saturating_sub(now - it.since))
    }

    /// The delivery of the first read or subscription from `first_read` on.
    pub fn next_read(&mut self) -> Option<u64> {
        self.flights
            .range(self.first_read..)
            .find_map(|(&id, flight)| {
                self.first_read = id;
                let is_read = matches!(flight.wait, Wait::Read | Wait::Subscription);
                flight.caller.delivery().filter(|_| is_read)
            })
    }

    /// `None` if the server owes nothing.
    pub(super) fn owed(&self) -> Option<Urgency> {
        let (on_demand, is_open) = (self.on_demand, self.is_open());
        let has = |wait| self.waiting[wait as usize] > 0;
        let has_call = has(Wait::Read) || has(Wait::SmallPayment);
        let is_watched = self.expects_money || self.is_doubted || has(Wait::Outcome);
        if !has_call && is_open && !self.liveness.expects_a_sign() {
            None
        } else if on_demand && (has(Wait::SmallPayment) || (has_call && !is_open)) {
            Some(Urgency::Payer)
        } else if on_demand && !is_open && !is_watched && self.is_in_background() {
            Some(Urgency::Background)
        } else if !on_demand || has_call || !is_open || self.liveness.is_in_transfer() {
            Some(Urgency::Usual)
        } else if is_watched {
            Some(Urgency::Listener)
        } else {
            Some(Urgency::Background)
        }
    }

    /// No call is in flight, and a phone's next would be better off on a new connection.
    pub(super) fn is_useless(&self) -> bool {
        self.on_demand
            && self.flights.is_empty()
            && (!self.is_up() || self.is_writing || self.liveness.is_in_transfer())
    }

    pub(super) fn idling(&self, pings: &Pings) -> Idling {
        let (time, takes_turns) = if self.on_demand && self.flights.is_empty() {
            (LINGER, false)
        } else if self.flights.is_empty() {
            (pings.period(self.idle_ping), false)
        } else if self.waiting[Wait::Outcome as usize] > 0 {
            (self.idle_ping.min(OUTCOME_PING), false)
        } else if self.expects_money {
            (pings.period(self.idle_ping.min(EXPECTING_PING)), true)
        } else {
            (self.idle_ping, false)
        };
        let probes = self.on_demand && time == self.liveness.patience.idle_ping;
        Idling {
            time,
            takes_turns,
            probes: probes && self.missed_probes < MOST_MISSED_PROBES,
        }
    }

    /// Returns false to hang up.
    pub(super) fn end_idling(&mut self, now: Duration) -> bool {
        self.idle_ping = self.liveness.patience.idle_ping.min(4 * self.idle_ping);
        let is_needed = !self.on_demand || !self.flights.is_empty();
        if is_needed {
            self.liveness.want_ping(now);
        }
        is_needed
    }

    /// Has every call wait for a new session. Returns their ids and deliveries, which have the bodies.
    pub(super) fn unwrite_all(&mut self) -> impl Iterator<Item = (u64, u64)> {
        self.flights.iter_mut().filter_map(|(&id, flight)| {
            (flight.is_written, flight.is_sent) = (false, false);
            flight.carrier = Carrier::Session;
            Some((id, flight.caller.delivery()?))
        })
    }

    pub(super) fn forget_session(&mut self) {
        (self.opened_at, self.is_writing, self.connected_in) = (None, false, None);
        let was_resolving = mem::take(&mut self.is_resolving);
        self.has_met_silence |= self.liveness.is_late && !was_resolving;
        self.liveness = Liveness::new(self.liveness.patience);
        self.cancels.clear();
    }

    /// Returns every call.
    pub(super) fn fail(&mut self, why: &str) -> Vec<(u64, Caller)> {
        self.failure = Some(why.to_owned());
        (self.heard_at, self.datagram_heard_at) = (None, None);
        self.failures = self.failures.saturating_add(1);
        self.waiting = [0; 4];
        self.unwritten.clear();
        self.racing.clear();
        let flights = mem::take(&mut self.flights).into_iter();
        flights.map(|(id, flight)| (id, flight.caller)).collect()
    }
}
