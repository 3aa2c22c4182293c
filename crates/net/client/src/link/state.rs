//! A link's calls in flight, and which way each one goes.

use std::{collections::BTreeMap, mem, sync::Arc, task::Waker, time::Duration};

use tally_api::{
    CallBody, Cause, MAX_MESSAGE_BYTES, Refusal, ReplyBody, datagram,
    frames::{FULL_MESSAGE_BYTES, Writer},
    pb,
};
use tally_protocol::SealingKey;
use tally_timing::{PHONE_ROUND_TRIP, READING_LIFE, SLOWEST_ROUND_TRIP, STALL};
use tokio::{task::AbortHandle, time::Instant};

use super::{
    Patience, SILENT,
    liveness::{Liveness, Urgency},
};
use crate::{delivery::Delivery, ranking::OVERDUE, sent::Done, sockets::Segments};

const MAX_CALLS_IN_FLIGHT: usize = 1 << 18;
/// With more calls than this at once, a session costs less than their key agreements.
const MAX_DATAGRAMS_AT_ONCE: usize = 4;
/// The same for calls that follow each other within a second.
const MAX_DATAGRAMS_IN_A_ROW: u32 = 16;
/// A phone keeps an unused session, or its trust that UDP gets through, for this long.
pub(crate) const LINGER: Duration = SLOWEST_ROUND_TRIP.saturating_mul(10);
/// A phone that expects money pings this often, on each of its two connections in turn. One covers
/// the other's gateway, so this is for a router that forgets both, which may cost 6 s in all.
pub(super) const EXPECTING_PING: Duration = Duration::from_millis(3500);
/// The same while it waits for a payment's outcome, which it does at one gateway only.
const OUTCOME_PING: Duration = STALL.checked_div(2).unwrap();
/// After so many, the network is taken to drop them, and each would only bring a ping forward.
const MOST_MISSED_PROBES: u8 = 3;
/// A phone waits this long for an outcome by datagram, or a short stall would have every payer shake
/// hands. A longer wait is cheaper on a session, and spares the room that all datagrams share.
const DATAGRAM_WAIT_MS: u32 = 3 * datagram::MAX_OUTCOME_WAIT_MS;
/// Beyond this round trip, the three that open a session may outlast the pool's queue.
const FAR: Duration = PHONE_ROUND_TRIP.saturating_mul(2);
/// A larger payment is not worth sending twice.
const SMALL_PAYMENT_BYTES: usize = 8 << 10;

/// With the link's index among its client's.
pub(crate) type Carried = (Arc<Delivery>, usize);

pub(crate) enum Caller {
    Direct(Done),
    /// `true` if it has a copy on a silent link, and must be told when this one is heard.
    Delivery(Carried, bool),
}

impl Caller {
    pub fn answer(self, reply: ReplyBody) {
        match self {
            Self::Direct(done) => done(reply),
            Self::Delivery((delivery, index), _) => delivery.answer_from(index, reply),
        }
    }

    fn delivery(&self) -> Option<Carried> {
        match self {
            Self::Direct(_) => None,
            Self::Delivery(delivery, _) => Some(delivery.clone()),
        }
    }
}

/// How long a server may hold a call.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Wait {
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
    /// Its gateway has it, and will keep it for long.
    HeldDatagram,
}

pub(super) struct Flight {
    carrier: Carrier,
    caller: Caller,
    wait: Wait,
    /// Its time counts from then.
    since: Instant,
    /// It has gone out on the session.
    pub is_written: bool,
    /// It has gone out, on the session or in a datagram.
    pub is_sent: bool,
}

pub(super) struct NewDatagram {
    pub id: u64,
    pub body: CallBody,
    pub probes_first: bool,
}

/// What a phone knows as it adds a call.
pub(super) struct Outlook {
    pub trusts_datagrams: bool,
    pub round_trip: Duration,
    pub has_just_answered: bool,
}

/// What a link does while nothing is owed.
#[derive(PartialEq, Eq)]
pub(super) struct Idling {
    pub time: Duration,
    /// The phone expects money, so after that time its two connections are pinged in turn.
    pub takes_turns: bool,
    /// Probes by datagram may take turns with its pings.
    pub probes: bool,
}

pub(super) struct State {
    patience: Patience,
    pub driver: Option<AbortHandle>,
    pub waker: Option<Waker>,
    pub liveness: Liveness,
    /// It waits for a name server, so the silence is not the server's.
    pub is_resolving: bool,
    pub is_open: bool,
    pub opened_at: Option<Instant>,
    /// When a newer connection last took the place of an open session.
    pub overtaken_at: Option<Instant>,
    /// A connection was given up as silent, perhaps because its packets were too large.
    pub has_met_silence: bool,
    /// Part of a message is still to be written.
    pub is_writing: bool,
    pub failure: Option<String>,
    pub segments: Segments,
    pub failures: u32,
    pub retry_at: Instant,
    /// No connection is opened for a spare subscription before then.
    pub spare_at: Option<Instant>,
    /// The gateway had no room for the last connection.
    pub is_crowded: bool,
    /// When a gateway that answered datagrams last refused a session.
    pub was_full_at: Option<Instant>,

    last_id: u64,
    pub flights: BTreeMap<u64, Flight>,
    /// By [`Wait`].
    waiting: [usize; 4],
    /// For the session. A link connects only while there are some.
    pub unwritten: BTreeMap<u64, CallBody>,
    cancels: Vec<u64>,
    /// Flights whose deliveries want to know when the server is next heard.
    pub racing: Vec<u64>,
    /// No earlier flight can still become overdue.
    pub first_in_time: u64,
    /// Earlier reads have been copied elsewhere.
    pub first_read: u64,
    idle_ping: Duration,
    pub expects_money: bool,
    /// The phone woke, and this server has not been heard since.
    pub is_doubted: bool,
    pub heard_at: Option<Instant>,
    /// The session's next message asks for the directory.
    pub wants_directory: bool,

    pub key: Option<SealingKey>,
    pub new_datagrams: Vec<NewDatagram>,
    pub has_datagrams: bool,
    datagrams_in_a_row: u32,
    pub datagram_heard_at: Option<Instant>,
    /// In a row, between pings.
    pub missed_probes: u8,
    /// As its last datagram said.
    pub is_turning_away: bool,
    /// How long the TCP connection that is being opened took, if that was a round trip to the server.
    pub connected_in: Option<Duration>,
}

impl State {
    pub fn new(patience: Patience, key: Option<SealingKey>) -> Self {
        Self {
            patience,
            driver: None,
            waker: None,
            liveness: Liveness::new(patience),
            is_resolving: false,
            is_open: false,
            opened_at: None,
            overtaken_at: None,
            has_met_silence: false,
            is_writing: false,
            failure: None,
            segments: Segments::default(),
            failures: 0,
            retry_at: Instant::now(),
            spare_at: None,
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
            key,
            new_datagrams: Vec::new(),
            has_datagrams: false,
            datagrams_in_a_row: 0,
            datagram_heard_at: None,
            missed_probes: 0,
            is_turning_away: false,
            connected_in: None,
        }
    }

    pub fn admit(
        &self,
        now: Instant,
        body: &CallBody,
        caller: &Caller,
        on_demand: bool,
    ) -> Result<(), Refusal> {
        if body.encoded_len() > MAX_MESSAGE_BYTES * 3 / 4 {
            return Err(Refusal::new(Cause::TooLarge, "the request is over 6 MiB"));
        }
        if self.flights.len() >= MAX_CALLS_IN_FLIGHT {
            let why = "too many calls are in flight on this link";
            return Err(Refusal::new(Cause::Overloaded, why));
        }
        match &self.failure {
            Some(why) if !on_demand || now < self.retry_at => {
                let refusal = Refusal::new(Cause::Unavailable, why);
                let pause = refusal.retry_after().max(self.retry_at - now);
                Err(refusal.with_retry_after(pause))
            }
            _ if self.liveness.is_late && matches!(caller, Caller::Direct(_)) => {
                Err(Refusal::new(Cause::Unavailable, SILENT))
            }
            _ => Ok(()),
        }
    }

    pub fn add(
        &mut self,
        now: Instant,
        mut body: CallBody,
        caller: Caller,
        outlook: Option<Outlook>,
    ) -> u64 {
        self.last_id += 1;
        let (id, wait) = (self.last_id, Wait::of(&body));
        let is_racing = matches!(caller, Caller::Delivery(_, true));
        if is_racing {
            self.racing.push(id);
        }
        self.waiting[wait as usize] += 1;
        let flight = Flight {
            carrier: Carrier::Session,
            caller,
            wait,
            since: now,
            is_written: false,
            is_sent: false,
        };
        self.flights.insert(id, flight);

        let Some(outlook) = outlook else {
            self.unwritten.insert(id, body);
            return id;
        };
        if (self.datagram_heard_at).is_none_or(|at| now - at >= READING_LIFE) {
            self.datagrams_in_a_row = 0;
        }
        let shuns_session =
            outlook.round_trip > FAR || self.was_full_at.is_some_and(|at| now - at < LINGER);
        if let CallBody::GetOutcome(call) = &mut body
            && (shuns_session || call.wait_ms <= DATAGRAM_WAIT_MS)
            && !self.is_open
        {
            call.wait_ms = call.wait_ms.min(datagram::MAX_OUTCOME_WAIT_MS);
        }
        let by_datagram = !self.is_open
            && self.key.is_some()
            && self.datagrams_in_a_row < MAX_DATAGRAMS_IN_A_ROW
            && self.flights.len() <= MAX_DATAGRAMS_AT_ONCE
            && datagram::may_carry(&body);
        // The silence that a racing call flees may be the phone's own slow link, so its bytes go out
        // only once this server has answered.
        let probes_first = is_racing && !outlook.has_just_answered;
        if by_datagram {
            self.datagrams_in_a_row += 1;
            self.set_carrier(id, Carrier::Datagram);
            self.new_datagrams.push(NewDatagram {
                id,
                body: body.clone(),
                probes_first,
            });
        }
        if !by_datagram || !outlook.trusts_datagrams || probes_first {
            self.unwritten.insert(id, body);
        }
        if wait == Wait::SmallPayment && self.is_open && !self.is_fresh(now) {
            // A session has no acknowledgement, so the answer to this stands for one.
            self.liveness.want_ping();
        }
        id
    }

    pub fn set_carrier(&mut self, id: u64, carrier: Carrier) {
        self.flights.entry(id).and_modify(|it| it.carrier = carrier);
    }

    pub fn has_call_by(&self, carrier: Carrier) -> bool {
        self.flights.values().any(|it| it.carrier == carrier)
    }

    /// A call that flees another gateway's silence may be fleeing its own path. Small packets cost
    /// it little if not, and no further connection has to find out.
    pub fn suspects_large_packets(&self) -> bool {
        let is_fleeing = |it: &Flight| matches!(it.caller, Caller::Delivery(_, true));
        self.has_met_silence || self.flights.values().any(is_fleeing)
    }

    /// It holds only subscriptions, and nobody is waiting for money.
    pub fn is_in_background(&self) -> bool {
        let subscriptions = self.waiting[Wait::Subscription as usize];
        subscriptions > 0 && subscriptions == self.flights.len() && !self.expects_money
    }

    pub fn has_only_held_datagrams(&self) -> bool {
        !self.is_open && (self.flights.values()).all(|it| it.carrier == Carrier::HeldDatagram)
    }

    fn is_fresh(&self, now: Instant) -> bool {
        self.heard_at.is_some_and(|at| now - at < READING_LIFE)
    }

    /// Returns whether a datagram should carry this call.
    pub fn begin_sending(&mut self, id: u64) -> bool {
        let flight = self.flights.get_mut(&id).filter(|it| !it.is_written);
        flight.map(|it| it.is_sent = true).is_some()
    }

    pub fn cancel(&mut self, id: u64) -> Option<Caller> {
        let flight = self.remove(id)?;
        if flight.is_written {
            self.cancels.push(id);
        }
        Some(flight.caller)
    }

    fn remove(&mut self, id: u64) -> Option<Flight> {
        let flight = self.flights.remove(&id)?;
        self.waiting[flight.wait as usize] -= 1;
        self.unwritten.remove(&id);
        Some(flight)
    }

    /// The calls and cancels for the session's next message.
    pub fn take_message(&mut self) -> Option<impl FnOnce() -> Vec<u8> + use<>> {
        let (mut bytes, mut rest) = (0, None);
        // A listener that renews its subscription after a note is soon pinged anyway.
        let is_known_well = self.expects_money && self.is_fresh(Instant::now());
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
        let calls = mem::replace(&mut self.unwritten, rest.unwrap_or_default());
        let cancels = mem::take(&mut self.cancels);
        let wants_directory = mem::take(&mut self.wants_directory);
        (!calls.is_empty() || !cancels.is_empty()).then_some(move || {
            let mut message = Writer::with_room(bytes + bytes / 4);
            for (id, body) in calls {
                let body = Some(body);
                message.push(&pb::Call { id, body });
            }
            message.cancel(&cancels);
            if wants_directory {
                message.directory(&pb::Directory::default());
            }
            message.finish()
        })
    }

    /// Returns the deliveries that wanted to know, and the callers with their replies.
    pub fn hear(
        &mut self,
        replies: Vec<(u64, ReplyBody)>,
    ) -> (Vec<Carried>, Vec<(Caller, ReplyBody)>) {
        self.liveness.stir();
        (self.failure, self.failures) = (None, 0);
        (self.heard_at, self.is_doubted) = (Some(Instant::now()), false);
        let mut answered = Vec::with_capacity(replies.len());
        for (id, reply) in replies {
            let Some(flight) = self.remove(id) else {
                continue;
            };
            let has_notes = matches!(&reply, ReplyBody::Notes(page) if !page.notes.is_empty());
            if flight.wait == Wait::Subscription && has_notes {
                // Its radio is awake, and more notes are likely. A busy shop finds a dead gateway soon.
                self.idle_ping = self.patience.idle_ping.min(EXPECTING_PING);
            }
            answered.push((flight.caller, reply));
        }
        let racing = mem::take(&mut self.racing);
        (self.deliveries_among(racing), answered)
    }

    pub fn deliveries_among(&self, ids: Vec<u64>) -> Vec<Carried> {
        let delivery = |id| self.flights.get(&id)?.caller.delivery();
        ids.into_iter().filter_map(delivery).collect()
    }

    pub fn oldest_delivery(&self) -> Option<Carried> {
        self.flights.values().find_map(|it| it.caller.delivery())
    }

    /// All of them, which are then racing. Payments come first, as the budget may not reach to all.
    pub fn deliveries(&mut self) -> Vec<Carried> {
        let ids = |are_payments| {
            let flights = self.flights.iter();
            let flights =
                flights.filter(move |it| (it.1.wait == Wait::SmallPayment) == are_payments);
            flights.map(|(&id, _)| id)
        };
        self.racing = ids(true).chain(ids(false)).collect();
        self.deliveries_among(self.racing.clone())
    }

    pub fn give_up_direct_calls(&mut self) -> Vec<Caller> {
        let direct = self
            .flights
            .iter()
            .filter(|(_, it)| matches!(it.caller, Caller::Direct(_)));
        let ids: Vec<u64> = direct.map(|(&id, _)| id).collect();
        ids.into_iter().filter_map(|id| self.cancel(id)).collect()
    }

    pub fn subscriptions(&self) -> Vec<Carried> {
        let flights = self.flights.values();
        let subscriptions = flights.filter(|it| it.wait == Wait::Subscription);
        subscriptions
            .filter_map(|it| it.caller.delivery())
            .collect()
    }

    /// Time in which a phone's link is being opened, or is busy with a large message of its own,
    /// does not count against its payments.
    pub fn excuse_payments(&mut self, now: Instant) {
        let is_busy = self.liveness.is_in_transfer() && self.waiting[Wait::Read as usize] > 0;
        if is_busy || !self.liveness.is_greeted {
            for (_, flight) in self.flights.range_mut(self.first_in_time..) {
                flight.since += (now - flight.since).min(self.patience.check_period);
            }
        }
    }

    /// The first small payment from `first_in_time` on, if a live server has held it for too long.
    pub fn next_overdue(
        &mut self,
        now: Instant,
        on_the_way: Duration,
    ) -> Option<(Carried, Duration)> {
        for (&id, flight) in self.flights.range(self.first_in_time..) {
            self.first_in_time = id;
            let held = (now - flight.since).saturating_sub(on_the_way);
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

    /// No payment is overdue any sooner.
    pub fn time_to_overdue(&self, now: Instant) -> Duration {
        let mut flights = self.flights.range(self.first_in_time..);
        let first = flights.find(|(_, it)| it.wait == Wait::SmallPayment);
        first.map_or(OVERDUE, |(_, it)| OVERDUE.saturating_sub(now - it.since))
    }

    /// The first read or subscription from `first_read` on.
    pub fn next_read(&mut self) -> Option<Carried> {
        self.flights
            .range(self.first_read..)
            .find_map(|(&id, flight)| {
                self.first_read = id;
                let is_read = matches!(flight.wait, Wait::Read | Wait::Subscription);
                flight.caller.delivery().filter(|_| is_read)
            })
    }

    /// `None` if the server owes nothing.
    pub fn owed(&self, on_demand: bool) -> Option<Urgency> {
        let has = |wait| self.waiting[wait as usize] > 0;
        let has_call = has(Wait::Read) || has(Wait::SmallPayment);
        let is_watched = self.expects_money || self.is_doubted || has(Wait::Outcome);
        if !has_call && self.is_open && !self.liveness.expects_a_sign() {
            None
        } else if on_demand && (has(Wait::SmallPayment) || (has_call && !self.is_open)) {
            Some(Urgency::Payer)
        } else if on_demand && !self.is_open && !is_watched && self.is_in_background() {
            Some(Urgency::Background)
        } else if !on_demand || has_call || !self.is_open || self.liveness.is_in_transfer() {
            Some(Urgency::Usual)
        } else if is_watched {
            Some(Urgency::Listener)
        } else {
            Some(Urgency::Background)
        }
    }

    /// No call is in flight, and the next would be better off on a new connection.
    pub fn is_useless(&self) -> bool {
        self.flights.is_empty()
            && (!self.is_open
                || self.is_writing
                || self.liveness.is_late
                || self.liveness.is_in_transfer())
    }

    pub fn idling(&self, on_demand: bool) -> Idling {
        let (time, takes_turns) = if on_demand && self.flights.is_empty() {
            (LINGER, false)
        } else if self.waiting[Wait::Outcome as usize] > 0 {
            (self.idle_ping.min(OUTCOME_PING), false)
        } else if self.expects_money {
            (self.idle_ping.min(EXPECTING_PING), true)
        } else {
            (self.idle_ping, false)
        };
        let probes = on_demand && time == self.patience.idle_ping;
        Idling {
            time,
            takes_turns,
            probes: probes && self.missed_probes < MOST_MISSED_PROBES,
        }
    }

    /// `None` to hang up.
    pub fn end_idling(&mut self, on_demand: bool) -> Option<()> {
        self.idle_ping = self.patience.idle_ping.min(4 * self.idle_ping);
        (!on_demand || !self.flights.is_empty()).then(|| self.liveness.want_ping())
    }

    /// Forgets the session, and keeps the deliveries for the next. Returns the other callers.
    pub fn start_over(&mut self) -> Vec<Caller> {
        let direct = self.give_up_direct_calls();
        self.close(None);
        self.new_datagrams.clear();
        for (&id, flight) in &mut self.flights {
            (flight.is_written, flight.is_sent) = (false, false);
            flight.carrier = Carrier::Session;
            let body = flight.caller.delivery().map(|it| it.0.body.clone());
            self.unwritten.extend(body.map(|body| (id, body)));
        }
        direct
    }

    /// Forgets the session. After a failure, it returns every caller.
    pub fn close(&mut self, failure: Option<&str>) -> Vec<Caller> {
        (self.is_open, self.is_writing, self.has_datagrams) = (false, false, false);
        let was_resolving = mem::take(&mut self.is_resolving);
        self.has_met_silence |= self.liveness.is_late && !was_resolving;
        self.liveness = Liveness::new(self.patience);
        self.cancels.clear();
        let Some(failure) = failure else {
            // Any flight was added since the link found itself idle, and has not gone out.
            return Vec::new();
        };
        self.failure = Some(failure.to_owned());
        (self.heard_at, self.datagram_heard_at) = (None, None);
        self.failures = self.failures.saturating_add(1);
        self.waiting = [0; 4];
        self.unwritten.clear();
        self.new_datagrams.clear();
        self.racing.clear();
        let flights = mem::take(&mut self.flights);
        flights.into_values().map(|flight| flight.caller).collect()
    }
}
