//! The one place where an overload is refused. A door asks it about each call, before any other work.
//!
//! It is open while no queue stands. Once one does, a [`meter`] lets in what the gateway's own [`cores`]
//! complete, and a [`window`] what the stages behind it do (`jobs/admission.rs`). The rest is refused at once.
//! No call waits for it, and a refusal reaches neither the table nor a replica. It does no I/O and
//! reads no clock. See `docs/overload.md` and `journal/gate.md`.

mod cores;
mod kind;
mod memory;
mod meter;
mod seniority;
mod window;

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tally_api::{
    Call, Refusal,
    datagram::LONGEST_PAUSE,
    serve::{Chore, Class},
};
use tally_timing::{READING_LIFE, RETRY_PAUSE, backoff};

pub use self::{cores::Queue, kind::Kind};
use self::{
    cores::{Cores, Load, NEWEST},
    kind::{DATAGRAM_WORK, HANDSHAKE_WORK, JOB_WORK, PING_WORK, Weighed},
    memory::Memory,
    meter::Meter,
    seniority::Seniority,
    window::Window,
};
pub(crate) use self::{kind::weight_of_jobs, window::Room};
use crate::{Client, offers::millis};

/// A pause is drawn from the upper half of a time between this and `LONGEST_PAUSE`.
const SHORTEST_PAUSE: Duration = RETRY_PAUSE.checked_div(4).unwrap();
/// A client takes its session for dead after a little more.
const LONGEST_DELAY: Duration = Duration::from_secs(5);
/// However long the queues are, so much gets in each second: a five-hundredth of a core.
const LEAST_WORK: f64 = 100.0;
/// A pause reckons with at least so many calls of its kind in a second.
const LEAST_CALLS: f64 = 50.0;
/// The gate opens for a stage once it has held nothing back for so long, and no queue stands there.
const OPENS_AFTER: Duration = READING_LIFE.saturating_mul(3);
/// What a refusal on a session costs. A datagram's costs what its way in does.
const REFUSAL_WORK: f64 = 0.15;
/// Refusing never takes all of the cores: at least this much work is let in for each unit of it.
const WORK_PER_REFUSAL: f64 = 0.75;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Totals {
    pub served: u64,
    pub shed: u64,
}

/// What the table tells the gate at each tick.
pub(crate) struct Report {
    /// The calls that it has taken since the last.
    pub calls: usize,
    /// Payments are slow for some other reason, so their payers will soon have questions.
    pub is_slow: bool,
    pub is_outage: bool,
}

/// The doors and the table share it.
pub struct Gate(Mutex<State>);

struct State {
    cores: Cores,
    /// Each is absent while the gate is open for its stage.
    work: Option<Meter>,
    jobs: Option<Window>,
    memory: Memory,
    seniority: Seniority,
    is_slow: bool,
    crowds: [Crowd; Kind::COUNT],
    totals: [Totals; Kind::COUNT],
    span: Span,
    scale: f64,
}

/// Since the last tick.
#[derive(Default)]
struct Span {
    began: Option<Instant>,
    calls: usize,
    proved_calls: usize,
    /// The work of those, of handshakes and pings, and of refusals.
    work: f64,
    chores: f64,
    refusals: f64,
    /// That of the new payments that came.
    payments: f64,
}

/// The calls of one kind that were refused. Each is told to wait until the gateway could have served those
/// before it. So they come back no faster than their kind is served, and a short overload costs a short pause.
#[derive(Default)]
struct Crowd {
    waiting: f64,
    /// Calls that were let in: a second, and in this tick.
    rate: f64,
    served: f64,
    refused_at: Option<Instant>,
}

impl Gate {
    /// `None` lets the call in.
    pub fn refusal_for(&self, now: Instant, client: Client, call: &Call) -> Option<Refusal> {
        self.refusal_for_class(now, client, call, Class::Unknown)
    }

    /// The same for a call that has said its class. The gate cannot remember what it turned away unopened.
    pub fn refusal_for_class(
        &self,
        now: Instant,
        client: Client,
        call: &Call,
        class: Class,
    ) -> Option<Refusal> {
        let call = Weighed::new(client, call, class);
        let pause = self.0.lock().judge(now, client, &call)?;
        let refusal = Refusal::new(call.cause(client), "the network is full");
        Some(Refusal {
            expected_wait_ms: millis(pause) * u32::from(call.jobs > 0),
            ..refusal.with_retry_after(pause)
        })
    }

    /// For a datagram that is still sealed: a pause, if its door `is_full` or its class has no room.
    pub fn pause_for(&self, now: Instant, class: Class, is_full: bool) -> Option<Duration> {
        let it = &mut *self.0.lock();
        let kinds: &[_] = match class {
            Class::Payment => &[Kind::Payments],
            Class::Background => &[Kind::Claims, Kind::Retries],
            // Few of these are outcomes, so they are opened only while the cores have the time.
            _ if it.cores.is_strained() => &[Kind::Reads],
            _ => &[Kind::Reads, Kind::Outcomes],
        };
        let has_room = |meter: &mut Meter| kinds.iter().any(|it| meter.has_room(now, *it, None));
        let is_let_in = match &mut it.work {
            // The meter leaves payments no more than the door can open.
            Some(meter) => has_room(meter) && (class == Class::Payment || !is_full),
            None => !is_full,
        };
        if !is_let_in && class == Class::Payment {
            it.span.payments += JOB_WORK + DATAGRAM_WORK;
        }
        (!is_let_in).then(|| it.refuse(now, kinds[0], DATAGRAM_WORK / 2.0, 0.0))
    }

    /// How long to put off a handshake, or the answer to a ping. Nobody could be told of a refusal.
    pub fn delay_for(&self, now: Instant, chore: Chore) -> Duration {
        let (kind, work) = match chore {
            Chore::Accept => (Kind::Handshakes, 0.0),
            Chore::Handshake => (Kind::Handshakes, HANDSHAKE_WORK),
            Chore::Ping => (Kind::Pings, PING_WORK),
        };
        let it = &mut *self.0.lock();
        it.span.chores += work;
        it.totals[kind as usize].served += u64::from(work > 0.0);
        let meter = it.work.as_mut();
        meter.map_or(Duration::ZERO, |it| {
            it.reserve(now, kind, work, LONGEST_DELAY)
        })
    }

    /// Some work has waited so long for the gateway's cores. A queue that reports at all must also report
    /// its short waits.
    pub fn waited(&self, queue: Queue, wait: Duration) {
        self.0.lock().cores.waited(queue, wait);
    }

    pub(crate) fn set_scale(&self, scale: usize) {
        self.0.lock().scale = scale as f64;
    }

    pub(crate) fn tick(&self, now: Instant, report: Report) {
        self.0.lock().tick(now, report);
    }

    pub(crate) fn is_payers_read(&self, call: &Call) -> bool {
        kind::is_payers_read(&self.0.lock().memory, call)
    }

    pub(crate) fn is_open(&self) -> bool {
        self.0.lock().is_open()
    }

    /// Returns whether the gate is open for the stages behind it.
    pub(crate) fn set_room(&self, now: Instant, room: Option<Room>) -> bool {
        let window = &mut self.0.lock().jobs;
        let is_idle = (window.as_ref()).is_some_and(|it| now >= it.bound_at + OPENS_AFTER);
        match room.filter(|it| it.is_late || !is_idle) {
            Some(room) => (window.get_or_insert_with(|| Window::new(now))).set_room(room),
            None => *window = None,
        }
        window.is_none()
    }

    pub(crate) fn sheds_jobs(&self, now: Instant) -> bool {
        self.sheds(
            now,
            &[Kind::Payments, Kind::Retries, Kind::Bulk, Kind::Claims],
        )
    }

    pub(crate) fn sheds(&self, now: Instant, kinds: &[Kind]) -> bool {
        self.0.lock().sheds(now, kinds)
    }

    pub(crate) fn totals(&self) -> [Totals; Kind::COUNT] {
        self.0.lock().totals
    }
}

impl Default for Gate {
    fn default() -> Self {
        Self(Mutex::new(State {
            cores: Cores::default(),
            work: None,
            jobs: None,
            memory: Memory::default(),
            seniority: Seniority::default(),
            is_slow: false,
            crowds: Default::default(),
            totals: Default::default(),
            span: Span::default(),
            scale: 1.0,
        }))
    }
}

impl State {
    fn is_open(&self) -> bool {
        self.work.is_none() && self.jobs.is_none()
    }

    fn sheds(&self, now: Instant, kinds: &[Kind]) -> bool {
        let mut times = (kinds.iter()).filter_map(|kind| self.crowds[*kind as usize].refused_at);
        times.any(|at| now < at + READING_LIFE)
    }

    /// The pause, if the call is refused.
    fn judge(&mut self, now: Instant, client: Client, call: &Weighed) -> Option<Duration> {
        let kind = call.kind(&self.memory);
        let has_cores = (self.work.as_mut()).is_none_or(|it| it.has_room(now, kind, Some(client)));
        let reference = (call.reference()).filter(|_| kind == Kind::Payments);
        let is_early = reference.is_some_and(|it| {
            let behind = self.jobs.as_ref().map_or(0.0, |it| it.fullness(client));
            self.seniority
                .holds_back(client, it, self.cores.fullness().max(behind))
        });
        let window = self.jobs.as_mut().filter(|_| call.jobs > 0);
        let has_room =
            has_cores && !is_early && window.is_none_or(|it| it.take(now, kind, client, call));
        self.span.payments += call.work * f64::from(kind == Kind::Payments);
        if self.is_slow || !self.is_open() {
            call.remember(&mut self.memory, has_room);
        }
        if !has_room {
            let work = match client {
                Client::Connection(_) => REFUSAL_WORK,
                Client::Datagram(_) => DATAGRAM_WORK,
            };
            let window = self.jobs.as_ref().filter(|_| has_cores);
            let pause = self.refuse(now, kind, work, window.map_or(0.0, |it| it.room.rate));
            let Some(reference) = reference else {
                return Some(pause);
            };
            // A proof soon expires, and keeps its place only by coming back.
            self.seniority.refused(now, client, reference);
            return Some(self.spread(kind, SHORTEST_PAUSE));
        }
        if call.jobs > 0 {
            self.seniority.let_in(call.has_proof());
        }
        if let Some(meter) = &mut self.work {
            meter.charge(kind, client, call.work);
        }
        (self.span.calls, self.span.work) = (self.span.calls + 1, self.span.work + call.work);
        self.span.proved_calls += usize::from(call.has_proof());
        self.totals[kind as usize].served += 1;
        self.crowds[kind as usize].served += 1.0;
        None
    }

    /// `rate` is what the full stage could do for that kind, if that is more than it has lately done.
    fn refuse(&mut self, now: Instant, kind: Kind, work: f64, rate: f64) -> Duration {
        self.span.refusals += work;
        self.totals[kind as usize].shed += 1;
        let least_rate = rate.max(LEAST_CALLS / self.scale);
        let crowd = &mut self.crowds[kind as usize];
        if crowd
            .refused_at
            .replace(now)
            .is_none_or(|at| now > at + READING_LIFE)
        {
            crowd.waiting = 0.0;
        }
        let rate = crowd.rate.max(least_rate);
        crowd.waiting = (crowd.waiting + 1.0).min(rate * LONGEST_PAUSE.as_secs_f64());
        let pause = Duration::from_secs_f64(crowd.waiting / rate).max(SHORTEST_PAUSE);
        self.spread(kind, pause)
    }

    /// Multiples of the golden ratio fill a range evenly, so those refused together return apart.
    fn spread(&self, kind: Kind, pause: Duration) -> Duration {
        let draw = (self.totals[kind as usize].shed as u32).wrapping_mul(0x9e37_79b9);
        backoff(pause, pause, 1, draw)
    }

    fn tick(&mut self, now: Instant, report: Report) {
        let span = std::mem::take(&mut self.span);
        self.span.began = Some(now);
        self.seniority.tick(now);
        let Some(lasted) = (span.began.map(|at| now - at)).filter(|it| !it.is_zero()) else {
            return;
        };
        let seconds = lasted.as_secs_f64();
        // The doors may let in more than the table takes.
        let taken = report.calls as f64 * (span.work / span.calls.max(1) as f64).max(1.0);
        let least = (LEAST_WORK / self.scale).max(WORK_PER_REFUSAL * span.refusals / seconds);
        let load = Load {
            seconds,
            taken: (taken + span.chores) / seconds,
            payments: span.payments / seconds,
            least,
            sheds_payments: self.sheds(now, &[Kind::Payments]),
            proved_share: span.proved_calls as f64 / span.calls.max(1) as f64,
        };
        let rate = self.cores.tick(load, self.work.is_some());
        if let Some(rate) = rate {
            let meter = self.work.get_or_insert_with(|| Meter::new(now, rate));
            meter.rate = rate;
            meter.tick();
            (self.work).take_if(|it| !self.cores.is_strained() && now >= it.bound_at + OPENS_AFTER);
        }

        let least = LEAST_CALLS / self.scale;
        for crowd in &mut self.crowds {
            crowd.rate += NEWEST * (std::mem::take(&mut crowd.served) / seconds - crowd.rate);
            crowd.waiting = (crowd.waiting - crowd.rate.max(least) * seconds).max(0.0);
        }
        self.is_slow = report.is_slow || report.is_outage || self.cores.is_strained();
        self.memory.age(lasted * u32::from(!report.is_outage));
    }
}
