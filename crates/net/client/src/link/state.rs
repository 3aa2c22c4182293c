//! A link's calls in flight, and which way each one goes.

use std::{collections::BTreeMap, mem, sync::Arc, task::Waker, time::Duration};

use tally_api::{
    CallBody, Cause, MAX_MESSAGE_BYTES, Refusal, ReplyBody, datagram,
    frames::{FULL_MESSAGE_BYTES, Writer},
    pb,
};
use tally_protocol::SealingKey;
use tally_timing::{HICCUP, SLOWEST_ROUND_TRIP, STALL};
use tokio::{task::AbortHandle, time::Instant};

use super::{Patience, SILENT, liveness::Liveness};
use crate::errand::Errand;

const MAX_CALLS_IN_FLIGHT: usize = 1 << 18;
/// With more calls than this at once, a session costs less than their key agreements.
const MAX_DATAGRAMS_AT_ONCE: usize = 4;
/// The same for calls that follow each other within a second.
const MAX_DATAGRAMS_IN_A_ROW: u32 = 16;
/// A phone keeps an unused session, or its trust that UDP gets through, for this long.
const LINGER: Duration = SLOWEST_ROUND_TRIP.saturating_mul(10);
/// A well gateway answers a payment within half a stall, if only with "accepted".
const PAYMENT_TIME: Duration = STALL.checked_div(2).unwrap().saturating_add(HICCUP);
/// A larger payment is not worth sending twice.
const SMALL_PAYMENT_BYTES: usize = 8 << 10;

type Done = Box<dyn FnOnce(ReplyBody) + Send>;
/// With the link's index among its client's.
type OnErrand = (Arc<Errand>, usize);

pub(crate) enum Caller {
    Direct(Done),
    /// `true` if it has a copy on a silent link, and must be told when this one is heard.
    Errand(OnErrand, bool),
}

impl Caller {
    pub fn answer(self, reply: ReplyBody) {
        match self {
            Self::Direct(done) => done(reply),
            Self::Errand((errand, index), _) => errand.answer_from(index, reply),
        }
    }

    fn errand(&self) -> Option<OnErrand> {
        match self {
            Self::Direct(_) => None,
            Self::Errand(errand, _) => Some(errand.clone()),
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

pub(super) struct Flight {
    caller: Caller,
    wait: Wait,
    since: Instant,
    /// It has gone out on the session.
    pub is_written: bool,
}

pub(super) struct State {
    patience: Patience,
    pub driver: Option<AbortHandle>,
    pub waker: Option<Waker>,
    pub liveness: Liveness,
    pub is_open: bool,
    /// Part of a message is still to be written.
    pub is_writing: bool,
    /// The session will look for new calls in a moment, and need not be woken for them.
    pub is_gathering: bool,
    pub failure: Option<String>,
    pub failures: u32,
    pub retry_at: Instant,

    last_id: u64,
    pub flights: BTreeMap<u64, Flight>,
    /// By [`Wait`].
    waiting: [usize; 4],
    /// For the session. A link connects only while there are some.
    pub unwritten: BTreeMap<u64, CallBody>,
    cancels: Vec<u64>,
    /// Flights whose errands want to know when the server is next heard.
    pub racing: Vec<u64>,
    /// No earlier flight can still become overdue.
    first_in_time: u64,
    idle_ping: Duration,

    pub key: Option<SealingKey>,
    pub new_datagrams: Vec<(u64, CallBody)>,
    pub has_datagrams: bool,
    datagrams_in_a_row: u32,
    pub datagram_heard_at: Option<Instant>,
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
            is_open: false,
            is_writing: false,
            is_gathering: false,
            failure: None,
            failures: 0,
            retry_at: Instant::now(),
            last_id: 0,
            flights: BTreeMap::new(),
            waiting: [0; 4],
            unwritten: BTreeMap::new(),
            cancels: Vec::new(),
            racing: Vec::new(),
            first_in_time: 0,
            idle_ping: patience.idle_ping,
            key,
            new_datagrams: Vec::new(),
            has_datagrams: false,
            datagrams_in_a_row: 0,
            datagram_heard_at: None,
            connected_in: None,
        }
    }

    pub fn take_waker(&mut self) -> Option<Waker> {
        self.waker.take_if(|_| !self.is_gathering)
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

    pub fn add(&mut self, now: Instant, body: CallBody, caller: Caller) -> u64 {
        self.last_id += 1;
        let (id, wait) = (self.last_id, Wait::of(&body));
        let is_racing = matches!(caller, Caller::Errand(_, true));
        if is_racing {
            self.racing.push(id);
        }
        self.waiting[wait as usize] += 1;
        let flight = Flight {
            caller,
            wait,
            since: now,
            is_written: false,
        };
        self.flights.insert(id, flight);

        let heard_within = |time| self.datagram_heard_at.is_some_and(|at| now - at < time);
        let udp_works = heard_within(LINGER);
        if !heard_within(STALL / 2) {
            self.datagrams_in_a_row = 0;
        }
        // The silence that a racing call flees may be the phone's own slow link. By TCP, its bytes
        // go out only if this server answers first.
        let by_datagram = !self.is_open
            && !is_racing
            && self.key.is_some()
            && self.datagrams_in_a_row < MAX_DATAGRAMS_IN_A_ROW
            && self.flights.len() <= MAX_DATAGRAMS_AT_ONCE
            && datagram::may_carry(&body);
        if by_datagram {
            self.datagrams_in_a_row += 1;
            self.new_datagrams.push((id, body.clone()));
        }
        if !(by_datagram && udp_works) {
            self.unwritten.insert(id, body);
        }
        id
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
        let (mut calls, mut bytes) = (Vec::new(), 0);
        while bytes < FULL_MESSAGE_BYTES
            && let Some((id, body)) = self.unwritten.pop_first()
        {
            self.flights.entry(id).and_modify(|it| it.is_written = true);
            let length = body.encoded_len();
            self.liveness.wrote_call(length);
            bytes += length;
            calls.push(pb::Call {
                id,
                body: Some(body),
            });
        }
        let cancels = mem::take(&mut self.cancels);
        (!calls.is_empty() || !cancels.is_empty()).then_some(move || {
            let mut message = Writer::default();
            calls.iter().for_each(|call| message.push(call));
            message.cancel(&cancels);
            message.finish()
        })
    }

    /// Returns the errands that wanted to know, and the callers with their replies.
    pub fn hear(
        &mut self,
        replies: Vec<(u64, ReplyBody)>,
    ) -> (Vec<OnErrand>, Vec<(Caller, ReplyBody)>) {
        self.liveness.stir();
        (self.failure, self.failures) = (None, 0);
        let mut answered = Vec::with_capacity(replies.len());
        for (id, reply) in replies {
            let Some(flight) = self.remove(id) else {
                continue;
            };
            let has_notes = matches!(&reply, ReplyBody::Notes(page) if !page.notes.is_empty());
            if flight.wait == Wait::Subscription && has_notes {
                // Its radio is awake, and more notes are likely. A busy shop finds a dead gateway soon.
                self.idle_ping = self.patience.idle_ping.min(STALL);
            }
            answered.push((flight.caller, reply));
        }
        let racing = mem::take(&mut self.racing);
        (self.errands_among(racing), answered)
    }

    pub fn errands_among(&self, ids: Vec<u64>) -> Vec<OnErrand> {
        let errand = |id| self.flights.get(&id)?.caller.errand();
        ids.into_iter().filter_map(errand).collect()
    }

    /// All of them, which are then racing.
    pub fn errands(&mut self) -> Vec<OnErrand> {
        self.racing = self.flights.keys().copied().collect();
        self.errands_among(self.racing.clone())
    }

    pub fn give_up_direct_calls(&mut self) -> Vec<Caller> {
        let direct = self
            .flights
            .iter()
            .filter(|(_, it)| matches!(it.caller, Caller::Direct(_)));
        let ids: Vec<u64> = direct.map(|(&id, _)| id).collect();
        ids.into_iter().filter_map(|id| self.cancel(id)).collect()
    }

    /// Small payments that a live server has held for too long, each once. Time in which the link
    /// was busy with a large message does not count.
    pub fn overdue(&mut self, now: Instant, on_the_way: Duration) -> Vec<OnErrand> {
        let excused = self.liveness.is_in_transfer() || !self.liveness.is_greeted;
        let mut overdue = Vec::new();
        for (&id, flight) in self.flights.range_mut(self.first_in_time..) {
            if excused {
                flight.since = now.min(flight.since + self.patience.check_period());
            } else if now - flight.since < PAYMENT_TIME + on_the_way {
                break;
            } else {
                self.first_in_time = id + 1;
                overdue.extend(
                    flight
                        .caller
                        .errand()
                        .filter(|_| flight.wait == Wait::SmallPayment),
                );
            }
        }
        overdue
    }

    pub fn is_owed(&self) -> bool {
        self.waiting[Wait::Read as usize] + self.waiting[Wait::SmallPayment as usize] > 0
            || !self.is_open
            || self.liveness.expects_a_sign()
    }

    /// No call is in flight, and the next would be better off on a new connection.
    pub fn is_useless(&self) -> bool {
        self.flights.is_empty()
            && (!self.is_open
                || self.is_writing
                || self.liveness.is_late
                || self.liveness.is_in_transfer())
    }

    /// How long to sleep while nothing is owed.
    pub fn idle_time(&self, on_demand: bool) -> Duration {
        if on_demand && self.flights.is_empty() {
            LINGER
        } else if self.waiting[Wait::Outcome as usize] > 0 {
            self.idle_ping.min(STALL)
        } else {
            self.idle_ping
        }
    }

    /// `None` to hang up.
    pub fn end_idling(&mut self, on_demand: bool) -> Option<()> {
        self.idle_ping = self.patience.idle_ping.min(4 * self.idle_ping);
        (!on_demand || !self.flights.is_empty()).then(|| self.liveness.want_ping())
    }

    /// Forgets the session. After a failure, it returns every caller.
    pub fn close(&mut self, failure: Option<&str>) -> Vec<Caller> {
        (self.is_open, self.is_writing, self.has_datagrams) = (false, false, false);
        self.is_gathering = false;
        self.liveness = Liveness::new(self.patience);
        self.cancels.clear();
        let Some(failure) = failure else {
            // Any flight was added since the link found itself idle, and has not gone out.
            return Vec::new();
        };
        (self.failure, self.datagram_heard_at) = (Some(failure.to_owned()), None);
        self.failures = self.failures.saturating_add(1);
        self.waiting = [0; 4];
        self.unwritten.clear();
        self.new_datagrams.clear();
        self.racing.clear();
        let flights = mem::take(&mut self.flights);
        flights.into_values().map(|flight| flight.caller).collect()
    }
}
