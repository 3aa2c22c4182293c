//! The way to one server. It carries calls by datagram or on a session, and watches for silence.
//!
//! A link has four parts with a timer each: an [`Exchange`] for every call by datagram, the [`Dial`]
//! of its session, the [`Redial`] that may overtake that, and the [`Watch`]. They share a [`State`].
//! After any input, [`Link::advance`] lets each act on what the others have changed.

mod dial;
mod exchange;
mod liveness;
mod probe;
mod redial;
mod scope;
mod state;
mod watch;

use std::{mem, ops::ControlFlow, time::Duration};

use tally_api::{
    CallBody, Refusal, ReplyBody,
    datagram::{self, Packet},
};
use tally_timing::{HICCUP, PHONE_ROUND_TRIP, READING_LIFE, RETRY_PAUSE};

pub(crate) use self::exchange::MAX_REPEATS;
use self::{
    dial::Dial,
    exchange::{Exchange, Step, USE_SESSION},
    probe::{Probe, Scout},
    redial::Redial,
    watch::Watch,
};
pub(super) use self::{
    liveness::steady_limit,
    scope::{Common, Notice, Scope},
    state::{Caller, EXPECTING_PING, LINGER, State, Wait},
};
use super::{Failure, Hello, Message, Output, Received, Socket};

const FIRST_RETRY: Duration = HICCUP.checked_div(2).unwrap();
/// A refused caller waits for the next dial and then adds a pause of its own, so this one is short.
const LONGEST_RETRY: Duration = RETRY_PAUSE.checked_div(4).unwrap();
/// With more calls than this at once, a session costs less than their key agreements.
const MAX_DATAGRAMS_AT_ONCE: usize = 4;
/// The same for calls that follow each other within a second.
const MAX_DATAGRAMS_IN_A_ROW: u32 = 16;
/// A phone waits this long for an outcome by datagram, or a short stall would have every payer shake
/// hands. A longer wait is cheaper on a session, and spares the room that all datagrams share.
const DATAGRAM_WAIT_MS: u32 = 3 * datagram::MAX_OUTCOME_WAIT_MS;
/// Beyond this round trip, the three that open a session may outlast the pool's queue.
const FAR: Duration = PHONE_ROUND_TRIP.saturating_mul(2);
const UNREACHABLE: &str = "no server can be reached";
const SILENT: &str = "the server has gone silent";

#[derive(Default)]
pub(super) struct Link {
    exchanges: Vec<Exchange>,
    datagrams_in_a_row: u32,
    /// For calls at other gateways.
    scouts: Vec<Scout>,
    dial: Dial,
    redial: Redial,
    watch: Watch,
    /// What the driver was last told.
    is_up: bool,
    is_writable: bool,
}

impl Link {
    /// Returns the call's id on this link.
    pub fn submit(
        &mut self,
        link: &mut Scope,
        mut body: CallBody,
        caller: Caller,
    ) -> Result<u64, Refusal> {
        let (now, round_trip, wait) = (link.now, link.round_trip(), Wait::of(&body));
        let state = &mut *link.state;
        state.admit(now, &body, caller)?;
        let id = state.add(now, wait, caller);
        if !state.on_demand {
            state.unwritten.insert(id, body);
            return Ok(id);
        }
        if matches!(self.watch, Watch::Off) {
            self.watch = Watch::Starting;
        }
        if (state.datagram_heard_at).is_none_or(|at| now - at >= READING_LIFE) {
            self.datagrams_in_a_row = 0;
        }
        let shuns_session =
            round_trip > FAR || state.was_full_at.is_some_and(|at| now - at < LINGER);
        if let CallBody::GetOutcome(call) = &mut body
            && (shuns_session || call.wait_ms <= DATAGRAM_WAIT_MS)
            && !state.is_open()
        {
            call.wait_ms = call.wait_ms.min(datagram::MAX_OUTCOME_WAIT_MS);
        }
        let by_datagram = !state.is_open()
            && !link.memory.known.keyless.contains(&state.server)
            && self.datagrams_in_a_row < MAX_DATAGRAMS_IN_A_ROW
            && state.calls_in_flight() <= MAX_DATAGRAMS_AT_ONCE
            && datagram::may_carry(&body);
        // The silence that a racing call flees may be the phone's own slow link, so its bytes go out
        // only once this server has answered. A steady phone has reason to think otherwise.
        let probes_first =
            caller.is_racing() && !caller.is_steady() && !state.has_just_answered(now, round_trip);
        if !by_datagram || !link.memory.trusts_datagrams(now) || probes_first {
            state.unwritten.insert(id, body.clone());
        }
        if wait == Wait::SmallPayment
            && state.is_open()
            && !state.was_heard_within(now, READING_LIFE)
        {
            // A session has no acknowledgement, so the answer to this stands for one.
            state.liveness.want_ping(now);
        }
        if by_datagram {
            self.datagrams_in_a_row += 1;
            // A copy follows a silence, and a wait for an outcome is never answered at once.
            let is_first = !caller.is_racing();
            let is_frugal = is_first
                && wait != Wait::Outcome
                && link.common.patience.is_frugal
                && link.trusts_datagrams();
            let exchange = Exchange::start(link, id, body, probes_first, is_frugal);
            let liveness = &mut link.state.liveness;
            liveness.is_steady = is_first && caller.is_steady();
            liveness.answer_delay = exchange.call.answer_delay().max(liveness.answer_delay);
            self.exchanges.reserve_exact(1);
            self.exchanges.push(exchange);
        }
        Ok(id)
    }

    pub fn scout(&mut self, link: &mut Scope) -> Socket {
        let socket = link.open(Output::Bind);
        self.scouts.push(Scout {
            socket,
            probe: None,
        });
        socket
    }

    pub fn end_scout(&mut self, link: &mut Scope, socket: Socket) {
        for _ in self.scouts.extract_if(.., |it| it.socket == socket) {
            link.output(Output::Close(socket));
        }
    }

    pub fn move_rest(&mut self, to: impl FnOnce(Duration) -> Duration) {
        self.watch.move_rest(to);
    }

    pub fn advance(&mut self, link: &mut Scope) {
        while let Some(at) = (self.exchanges.iter()).position(|it| !link.state.has_call(it.call.id))
        {
            self.exchanges.remove(at).end(link, None);
        }
        link.state.has_datagrams = !self.exchanges.is_empty();
        if matches!(self.watch, Watch::Off) {
        } else if link.state.is_useless() {
            self.close(link, None);
        } else if let Some(why) = self.dial.advance(link) {
            self.close(link, Some(&why));
        } else {
            self.exchanges.iter_mut().for_each(|it| it.advance(link));
            if link.common.is_alone {
                self.redial.advance(link);
            }
            self.watch.advance(link);
        }
        if let Dial::Open(socket) = self.dial
            && link.state.has_a_message()
            && !mem::replace(&mut self.is_writable, true)
        {
            link.output(Output::Writable(socket));
        }
        if mem::replace(&mut self.is_up, link.state.is_up()) != self.is_up {
            link.output(Output::Changed(link.state.server));
        }
    }

    pub fn poll_timeout(&self, state: &State) -> Option<Duration> {
        let is_resting = matches!(self.watch, Watch::Off) && !state.on_demand;
        let own = [
            is_resting.then_some(state.retry_at),
            self.dial.poll_timeout(),
            self.redial.next_turn,
            self.watch.poll_timeout(),
        ];
        let exchanges = self.exchanges.iter().map(Exchange::poll_timeout);
        exchanges.chain(own).flatten().min()
    }

    /// Fires one timer that is due.
    pub fn handle_timeout(&mut self, link: &mut Scope) {
        let now = link.now;
        let is_due = |at: Option<Duration>| at.is_some_and(|at| at <= now);
        if let Some(exchange) = self.exchanges.iter().find(|it| is_due(it.poll_timeout())) {
            self.step(link, exchange.call.socket, Exchange::handle_timeout);
        } else if is_due(self.dial.poll_timeout()) {
            self.dial.handle_timeout(link);
        } else if is_due(self.redial.next_turn) {
            self.redial.handle_timeout(link);
        } else if matches!(self.watch, Watch::Off) {
            self.watch = Watch::Starting;
        } else if let ControlFlow::Break(failure) = self.watch.handle_timeout(link) {
            self.close(link, failure);
        }
    }

    pub fn handle_bound(&mut self, link: &mut Scope, socket: Socket) {
        match self.scout_on(socket) {
            Some(scout) => scout.probe = Some(Probe::start(link, socket, 0)),
            None => self.step(link, socket, Exchange::handle_bound),
        }
    }

    pub fn handle_packet(&mut self, link: &mut Scope, socket: Socket, packet: &Packet) {
        let Some(scout) = self.scout_on(socket) else {
            return self.step(link, socket, |it, link| it.handle_packet(link, packet));
        };
        if (scout.probe.as_ref()).is_some_and(|it| it.handle_packet(link, packet)) {
            self.end_any_scout(link, socket, true);
        }
    }

    pub fn handle_reply(
        &mut self,
        link: &mut Scope,
        socket: Socket,
        number: u64,
        bytes: usize,
        reply: ReplyBody,
    ) {
        self.step(link, socket, |it, link| {
            it.handle_reply(link, number, bytes, reply)
        });
    }

    pub fn handle_look_up(&mut self, link: &mut Scope, socket: Socket, has_ended: bool) {
        if self.dial.socket() == Some(socket) {
            self.dial.handle_look_up(link, has_ended);
        }
    }

    pub fn handle_connected(&mut self, link: &mut Scope, socket: Socket) {
        if self.dial.socket() == Some(socket) {
            self.dial.handle_connected(link);
        } else if self.redial.attempts.contains(&socket) {
            let hello = Hello::Plain;
            link.output(Output::ShakeHands { socket, hello });
        }
    }

    /// Follows [`Notice::Connected`].
    pub fn say_hello(&mut self, link: &mut Scope, socket: Socket, is_spare: bool) {
        if self.dial.socket() == Some(socket) {
            let hello = if is_spare {
                Hello::Spare
            } else {
                dial::hello(link)
            };
            link.output(Output::ShakeHands { socket, hello });
        }
    }

    pub fn handle_secured(&mut self, link: &mut Scope, socket: Socket) {
        if self.dial.socket() == Some(socket) {
            self.dial.handle_secured(link);
        } else if self.redial.attempts.contains(&socket) {
            self.redial.win(link, socket);
            self.dial.hang_up(link);
            link.start_over(SILENT);
            self.dial.open(link, socket);
        } else {
            return;
        }
        self.is_writable = false;
    }

    pub fn is_open_on(&self, socket: Socket) -> bool {
        matches!(self.dial, Dial::Open(it) if it == socket)
    }

    pub fn poll_message(&mut self, link: &mut Scope) -> Option<Message> {
        let message = link.state.take_message(link.now);
        (self.is_writable, link.state.is_writing) = (message.is_some(), false);
        message
    }

    pub fn handle_received(link: &mut Scope, received: Received) {
        let liveness = &mut link.state.liveness;
        if received.has_pong
            && let Some(round_trip) = liveness.handle_pong(link.now)
        {
            if link.common.patience.hushes && !liveness.is_late {
                link.memory.pings.handle_pong(round_trip);
            }
            link.memory.observe(round_trip);
        }
        liveness.read(received.bytes, received.last);
        link.hear(received.replies);
    }

    pub fn handle_failure(&mut self, link: &mut Scope, socket: Socket, failure: Failure) {
        if self.dial.socket() != Some(socket) {
            for _ in self.redial.attempts.extract_if(.., |it| *it == socket) {
                link.output(Output::Close(socket));
            }
            self.end_any_scout(link, socket, false);
            return self.step(link, socket, |_, _| USE_SESSION);
        }
        let (Failure::Broken(why) | Failure::NoRoom(why) | Failure::NewCharter(why)) = &failure;
        let (why, is_crowded) = (
            format!("{UNREACHABLE}: {why}"),
            matches!(failure, Failure::NoRoom(_)),
        );
        if let Failure::NewCharter(_) = failure {
            // It ends the sessions to all servers at once, so no call should move.
            self.stop(link);
            link.start_over(&why);
            self.watch = Watch::Starting;
        } else if let Some(why) = self.dial.handle_failure(link, why, is_crowded) {
            self.close(link, Some(&why));
        }
    }

    fn step(
        &mut self,
        link: &mut Scope,
        socket: Socket,
        step: impl FnOnce(&mut Exchange, &mut Scope) -> Step,
    ) {
        if let Some(at) = self
            .exchanges
            .iter()
            .position(|it| it.call.socket == socket)
            && let ControlFlow::Break(reply) = step(&mut self.exchanges[at], link)
        {
            self.exchanges.remove(at).end(link, reply);
        }
    }

    fn scout_on(&mut self, socket: Socket) -> Option<&mut Scout> {
        let mut scouts = self.scouts.iter_mut().chain(self.watch.scout());
        scouts.find(|it| it.socket == socket)
    }

    fn end_any_scout(&mut self, link: &mut Scope, socket: Socket, is_answered: bool) {
        self.end_scout(link, socket);
        if self.watch.scout().is_some_and(|it| it.socket == socket) {
            self.watch.end_probe(link, is_answered);
        }
    }

    /// Closes every socket but those of other gateways' calls.
    fn stop(&mut self, link: &mut Scope) {
        (self.exchanges.drain(..)).for_each(|it| it.end(link, None));
        link.state.has_datagrams = false;
        self.dial.hang_up(link);
        self.redial.stop(link);
        self.watch.stop(link);
    }

    /// After a failure, every call is refused. Without one, there is none.
    fn close(&mut self, link: &mut Scope, failure: Option<&str>) {
        self.stop(link);
        link.state.forget_session();
        if let Some(why) = failure {
            let calls = link.state.fail(why);
            link.state.retry_at =
                link.now + link.backoff(FIRST_RETRY, LONGEST_RETRY, link.state.failures);
            link.fail(calls, why);
            link.output(Output::Changed(link.state.server));
        }
    }
}
