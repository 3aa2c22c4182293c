//! One call by datagram. Whenever the gateway has not acknowledged it, the call also waits for the
//! session, and takes whichever way opens first.

use std::{ops::ControlFlow, time::Duration};

use rand::RngExt;
use tally_api::{
    CallBody, Cause, Refusal, ReplyBody,
    datagram::{
        self, ACKNOWLEDGEMENT_DELAY, Class, FRUGAL, Kind, LONGEST_PAUSE, MAX_WAIT, OBEYS_WAIT,
        PATIENT, Packet,
    },
};
use tally_timing::{HICCUP, SLOWEST_ROUND_TRIP};

use super::{Scope, Wait, probe::Probe, state::Carrier};
use crate::machine::{Output, Socket, budget::Extra};

/// A phone that trusts datagrams repeats an unanswered packet so many times, which outlasts its link.
pub(crate) const MAX_REPEATS: u32 = 8;
/// A call that has been acknowledged so many times is in a long wait, where probes are a second apart.
const QUICK_ACKNOWLEDGEMENTS: u32 = 4;
/// `Received` is not authenticated, so no number of them keeps a call from the session. A gateway
/// answers within 10 s.
const MAX_ACKNOWLEDGEMENTS: u32 = 16;
/// A full link loses packets of every size. So a path is taken to drop large ones only once it has lost
/// so many replies in a row, and nothing else.
const LOST_REPLIES_OF_A_NARROW_PATH: u32 = 5;
/// The word that a reply is lost is not authenticated, so it too holds a call for a bounded time.
const MAX_LOST_REPLIES: u32 = 12;
/// A call is in a long wait at once if all gateways share this much delay. A session would not be quicker.
const LONG_DELAY: Duration = HICCUP.saturating_mul(5);
/// A phone of 0.6.0 sits out so many of a call's `Wait`s, and takes one more for a refusal.
const MAX_WAITS: u32 = 3;
/// `Wait` is not authenticated either, so a phone that has had no sealed reply for this long tries a session.
const MOST_UNSEALED_PAUSES: Duration = LONGEST_PAUSE.saturating_mul(2);

const TOO_BUSY: &str = "the gateway is too busy to open the call";

/// A receipt may come this much later than its gateway expects, for the way back.
const RECEIPT_SLACK: Duration = HICCUP.checked_div(4).unwrap();

/// An exchange ends with its reply, or with none if the call is left to the session.
pub(super) type Step = ControlFlow<Option<ReplyBody>>;

const GO_ON: Step = ControlFlow::Continue(());
pub(super) const USE_SESSION: Step = ControlFlow::Break(None);

pub(super) struct Exchange {
    pub call: Call,
    stage: Stage,
    /// The replies that were lost, and the last of those in a row with which nothing else was.
    lost: u32,
    lost_alone: u32,
    waits: u32,
}

pub(super) struct Call {
    pub id: u64,
    pub socket: Socket,
    body: CallBody,
    /// A request is padded to fill so many.
    packets: u8,
    is_frugal: bool,
}

enum Stage {
    Binding {
        probes_first: bool,
    },
    /// The call goes out once the gateway has answered.
    Probing(Probe),
    Asking(Request),
    /// The gateway has asked for a pause. Probes show meanwhile that it is alive.
    Paused {
        until: Duration,
        probing: Probing,
    },
    /// A reply was lost, and the budget allows no new request before then.
    InDebt {
        until: Duration,
    },
}

enum Probing {
    At(Duration),
    Sent(Probe),
}

/// One sealed request, which a gateway answers once. It is sent until it is acknowledged, and probes
/// follow until it is answered.
struct Request {
    number: u64,
    bytes: usize,
    /// Of each copy or probe.
    sent_at: Vec<Duration>,
    unanswered: u32,
    acknowledged: u32,
    /// No more is sent. The session is being opened, and a slow link may yet bring the reply first.
    is_spent: bool,
    is_held: bool,
    /// `None` until the round trip of the first copy is known.
    next_step: Option<Duration>,
}

impl Exchange {
    pub fn start(
        link: &mut Scope,
        id: u64,
        body: CallBody,
        probes_first: bool,
        is_frugal: bool,
    ) -> Self {
        link.state.set_carrier(id, Carrier::Datagram);
        let call = Call {
            id,
            socket: link.open(Output::Bind),
            body,
            packets: 1,
            is_frugal,
        };
        Self {
            call,
            stage: Stage::Binding { probes_first },
            lost: 0,
            lost_alone: 0,
            waits: 0,
        }
    }

    pub fn end(mut self, link: &mut Scope, reply: Option<ReplyBody>) {
        self.forget_request(link);
        let call = self.call;
        link.output(Output::Close(call.socket));
        match reply {
            Some(reply) => link.hear([(call.id, reply)]),
            None => {
                link.state.set_carrier(call.id, Carrier::Session);
                link.state.offer_to_session(call.id, &call.body);
            }
        }
    }

    pub fn handle_bound(&mut self, link: &mut Scope) -> Step {
        match self.stage {
            Stage::Binding { probes_first: true } => {
                let repeats = most_repeats(link);
                self.stage = Stage::Probing(Probe::start(link, self.call.socket, repeats));
                GO_ON
            }
            Stage::Binding { .. } => self.ask(link),
            _ => GO_ON,
        }
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        match &self.stage {
            Stage::Binding { .. } => None,
            Stage::Probing(probe) => probe.repeat_at,
            Stage::Asking(request) => request.next_step,
            Stage::Paused {
                until,
                probing: Probing::At(at),
            } => Some(*until.min(at)),
            Stage::Paused { until, .. } | Stage::InDebt { until } => Some(*until),
        }
    }

    pub fn handle_timeout(&mut self, link: &mut Scope) -> Step {
        match &mut self.stage {
            Stage::Binding { .. } => {}
            Stage::Probing(probe) => probe.repeat(link),
            Stage::Asking(request) => return request.step(link, &self.call),
            Stage::Paused { until, probing } if link.now < *until => {
                *probing = Probing::Sent(Probe::start(link, self.call.socket, 0));
            }
            Stage::Paused { .. } => return self.ask(link),
            Stage::InDebt { .. } => return self.ask_within_budget(link),
        }
        GO_ON
    }

    /// Sets the time at which a first copy must have been lost, once that can be known.
    ///
    /// A new phone's round trip may be a guess, so it goes by the TCP connection that it opens beside
    /// that copy. A slow link then costs no repeat.
    pub fn advance(&mut self, link: &mut Scope) {
        let state = &link.state;
        if let Stage::Asking(
            request @ Request {
                next_step: None, ..
            },
        ) = &mut self.stage
            && (state.is_open()
                || state.connected_in.is_some()
                || !state.unwritten.contains_key(&self.call.id))
        {
            let round_trip = state.connected_in.unwrap_or(link.round_trip());
            let delay = self.call.answer_delay();
            request.next_step = Some(request.sent_at[0] + delay + link.lost_after(round_trip, 1));
        }
    }

    pub fn handle_packet(&mut self, link: &mut Scope, packet: &Packet) -> Step {
        match &mut self.stage {
            Stage::Probing(probe) if probe.handle_packet(link, packet) => {
                link.greet();
                self.call.spare_the_session(link);
                self.ask(link)
            }
            Stage::Paused { probing, .. } => {
                if matches!(probing, Probing::Sent(probe) if probe.handle_packet(link, packet)) {
                    link.greet();
                    *probing = Probing::At(link.now + link.common.patience.quiet);
                }
                GO_ON
            }
            Stage::Asking(request) if request.number == packet.call => {
                request.handle_packet(link, &self.call, packet);
                let missed_others = request.sent_at.len() as u32 > request.acknowledged + 1;
                match packet.kind {
                    Kind::Pad if packet.count > self.call.packets => {
                        self.call.packets = packet.count;
                        self.ask(link)
                    }
                    Kind::Wait if let Some(pause) = packet.pause() => self.pause(link, pause),
                    Kind::UseSession if packet.earlier_copies() > 0 => {
                        self.lose_reply(link, missed_others)
                    }
                    Kind::Pad | Kind::UseSession => USE_SESSION,
                    _ => GO_ON,
                }
            }
            _ => GO_ON,
        }
    }

    pub fn handle_reply(
        &mut self,
        link: &mut Scope,
        number: u64,
        bytes: usize,
        reply: ReplyBody,
    ) -> Step {
        if !matches!(&self.stage, Stage::Asking(request) if request.number == number) {
            return GO_ON;
        }
        link.memory.got_reply(bytes);
        // A long pause shows that the whole gateway is full, and not only the datagrams' share.
        let is_short = |it: &Refusal| it.retry_after() <= MAX_WAIT || !link.common.patience.hushes;
        match &reply {
            ReplyBody::Refusal(it)
                if it.cause() == Cause::RateLimited
                    || (it.cause() == Cause::Overloaded && is_short(it)) =>
            {
                unless_retried(link, reply)
            }
            _ => ControlFlow::Break(Some(reply)),
        }
    }

    fn forget_request(&mut self, link: &mut Scope) {
        if let Stage::Asking(request) = &self.stage {
            link.memory.unheard_requests.remove(&request.name());
        }
    }

    fn enter(&mut self, link: &mut Scope, stage: Stage) -> Step {
        self.forget_request(link);
        self.stage = stage;
        GO_ON
    }

    /// Has the call sealed anew.
    fn ask(&mut self, link: &mut Scope) -> Step {
        if !link.state.begin_sending(self.call.id) {
            return USE_SESSION;
        }
        let mut request = Request {
            number: link.common.rng.random(),
            bytes: datagram::sealed_bytes(&self.call.body, self.call.packets),
            sent_at: Vec::new(),
            unanswered: 0,
            acknowledged: 0,
            is_spent: false,
            is_held: false,
            next_step: None,
        };
        link.memory.unheard_requests.insert(request.name());
        request.send(link, &self.call);
        self.enter(link, Stage::Asking(request))
    }

    fn ask_within_budget(&mut self, link: &mut Scope) -> Step {
        let until = link.now + HICCUP;
        match link.spend(Extra::Packet) {
            true => self.ask(link),
            false => self.enter(link, Stage::InDebt { until }),
        }
    }

    /// The caller sits out the pause, so the phone sends nothing meanwhile.
    fn turn_away(&self, link: &mut Scope, pause: Duration) -> Step {
        let paused = &mut link.memory.unsealed_pauses;
        if *paused >= MOST_UNSEALED_PAUSES {
            *paused = Duration::ZERO;
            return USE_SESSION;
        }
        *paused += pause.max(MAX_WAIT);
        let mut refusal = Refusal::new(Cause::Overloaded, TOO_BUSY).with_retry_after(pause);
        // As a gateway would refuse it, so that a wallet lets a void or a claim make way.
        if let CallBody::Prove(_) = self.call.body {
            refusal.set_cause(Cause::PoolFull);
            refusal.expected_wait_ms = refusal.retry_after_ms;
        }
        ControlFlow::Break(Some(refusal.into()))
    }

    /// A phone of 0.6.0 lets half to all of `pause` pass.
    fn pause(&mut self, link: &mut Scope, pause: Duration) -> Step {
        if link.common.patience.hushes {
            return self.turn_away(link, pause);
        }
        let pause = pause.min(MAX_WAIT);
        self.call.spare_the_session(link);
        if self.waits == MAX_WAITS {
            let refusal = Refusal::new(Cause::Overloaded, TOO_BUSY).with_retry_after(MAX_WAIT);
            return unless_retried(link, refusal.into());
        }
        self.waits += 1;
        let stage = Stage::Paused {
            until: link.now + link.backoff(pause, pause, 1),
            probing: Probing::At(link.now + link.common.patience.quiet),
        };
        self.enter(link, stage)
    }

    /// The gateway has finished with the request, and its reply has not come.
    fn lose_reply(&mut self, link: &mut Scope, missed_others: bool) -> Step {
        if self.lost == MAX_LOST_REPLIES {
            return USE_SESSION;
        }

        (self.lost, self.call.is_frugal) = (self.lost + 1, false);
        self.lost_alone = if missed_others {
            0
        } else {
            self.lost_alone + 1
        };
        if self.lost_alone == LOST_REPLIES_OF_A_NARROW_PATH {
            link.memory.known.loses_replies = true;
            return USE_SESSION;
        }
        self.ask_within_budget(link)
    }
}

impl Call {
    /// How long its gateway may hold the first answer back.
    pub fn answer_delay(&self) -> Duration {
        ACKNOWLEDGEMENT_DELAY * u32::from(self.is_a_quiet_read())
    }

    fn flags(&self, link: &Scope) -> u16 {
        let flags = OBEYS_WAIT | (FRUGAL * u16::from(self.is_frugal));
        let class = match Class::of(&self.body) {
            _ if !link.common.patience.hushes => return flags,
            Class::Payment if link.common.backoff.has_waited(link.now) => Class::Background,
            class => class,
        };
        flags | PATIENT | class.bits()
    }

    /// Its reply stands for its acknowledgement, unless that would be late.
    fn is_a_quiet_read(&self) -> bool {
        self.is_frugal && Wait::of(&self.body) == Wait::Read
    }

    /// Datagrams get through, so the call needs no handshake.
    fn spare_the_session(&self, link: &mut Scope) {
        if !link.memory.doubts_datagrams() {
            link.state.unwritten.remove(&self.id);
        }
    }
}

impl Request {
    fn name(&self) -> (usize, u64) {
        (self.bytes, self.number)
    }

    fn step(&mut self, link: &mut Scope, call: &Call) -> Step {
        if self.is_spent || self.acknowledged >= MAX_ACKNOWLEDGEMENTS {
            return USE_SESSION;
        }
        if self.unanswered == 0 {
            self.send(link, call);
        } else if !link.state.offer_to_session(call.id, &call.body)
            || self.unanswered > most_repeats(link)
        {
            if link.state.is_open() {
                return USE_SESSION;
            }
            (self.is_spent, self.next_step) = (true, Some(link.now + 2 * SLOWEST_ROUND_TRIP));
        } else if link.spend(Extra::Packet) {
            self.send(link, call);
        } else {
            self.next_step = Some(link.now + HICCUP);
        }
        GO_ON
    }

    fn send(&mut self, link: &mut Scope, call: &Call) {
        let (socket, number) = (call.socket, self.number);
        let copy = self.sent_at.len() as u16 | call.flags(link);
        if self.acknowledged > 0 {
            link.state.liveness.ask(link.now);
            link.output(Output::Probe {
                socket,
                number,
                copy,
            });
        } else {
            link.output(Output::Request {
                socket,
                call: link.state.call_id(call.id),
                body: call.body.clone(),
                number,
                copy,
                packets: call.packets,
            });
        }
        self.sent_at.push(link.now);
        self.unanswered += 1;
        let (is_first, round_trip) = (self.sent_at.len() == 1, link.round_trip());
        self.next_step =
            (!is_first).then(|| link.now + link.lost_after(round_trip, self.unanswered));
    }

    fn handle_packet(&mut self, link: &mut Scope, call: &Call, packet: &Packet) {
        link.memory.request_arrived(self.name());
        let sent = self.sent_at.get(usize::from(packet.earlier_copies()));
        let is_first = self.acknowledged == 0;
        // Any other reply may have waited for long.
        let is_prompt = match packet.kind {
            Kind::Received | Kind::UseSession | Kind::Wait => true,
            Kind::Reply => is_first && call.is_a_quiet_read(),
            Kind::Request | Kind::Pad => false,
        };
        let Some(took) = sent.filter(|_| is_prompt).map(|&it| link.now - it) else {
            return;
        };
        let least = took.saturating_sub(call.answer_delay() * u32::from(is_first));
        if is_first {
            link.memory.judge_first_answer(least);
        }
        link.memory.observe(link.round_trip().clamp(least, took));
        link.note_answer(packet);
        link.greet();
        if !matches!(packet.kind, Kind::Received | Kind::Reply) || self.unanswered == 0 {
            return;
        }
        (self.unanswered, self.is_spent) = (0, false);
        self.acknowledged += 1;
        call.spare_the_session(link);
        let (wait, last_sent) = (Wait::of(&call.body), self.sent_at[self.sent_at.len() - 1]);
        let shared_delay = link.state.condition.shared_delay;
        self.is_held |= shared_delay >= LONG_DELAY
            || self.acknowledged >= QUICK_ACKNOWLEDGEMENTS
            || wait == Wait::Outcome;
        let (patience, round_trip) = (link.common.patience, link.round_trip());
        let soon = match wait {
            Wait::SmallPayment => (link.now + round_trip / 2).max(last_sent + patience.quiet),
            _ => link.now + round_trip / 4 + HICCUP / 2,
        };
        let told = packet.payment_time().filter(|_| wait == Wait::SmallPayment);
        if let Some(usual) = told.filter(|_| patience.is_frugal) {
            link.state.expect_receipt(call.id, usual, shared_delay);
        }
        let receipt_due =
            told.map(|it| link.now + (it + RECEIPT_SLACK).min(patience.longest_payment));
        let later = match self.is_held {
            true => Some(last_sent + patience.quiet_in_a_long_wait),
            false => receipt_due.filter(|&it| it > soon),
        };
        if later.is_some() {
            link.state.set_carrier(call.id, Carrier::HeldDatagram);
        }
        self.next_step = later.or(Some(soon));
    }
}

/// Anyone can forge an address and fill the datagrams' share. A session has its own, so the call
/// goes there if the budget allows.
fn unless_retried(link: &mut Scope, refusal: ReplyBody) -> Step {
    ControlFlow::Break((!link.spend(Extra::Retry)).then_some(refusal))
}

/// A phone that does not trust datagrams is opening a session already.
fn most_repeats(link: &Scope) -> u32 {
    match link.trusts_datagrams() {
        true => MAX_REPEATS,
        false => (!link.memory.known.udp_blocked).into(),
    }
}
