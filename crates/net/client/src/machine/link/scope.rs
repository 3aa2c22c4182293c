//! What the parts of a link work on, and the steps that several of them take.

use std::{collections::VecDeque, time::Duration};

use rand::{RngExt, rngs::StdRng};
use tally_api::{Cause, Refusal, ReplyBody, datagram::Packet};
use tally_timing::{HICCUP, READING_LIFE, RETRY_PAUSE, backoff};

use super::{
    Caller, State,
    liveness::{HEDGE, Urgency},
    state::Idling,
};
use crate::machine::{
    CallId, Output, Patience, Socket,
    backoff::Backoff,
    budget::{Extra, RetryBudget},
    io::Place,
    memory::Memory,
};

/// What all a client's links share.
pub(in crate::machine) struct Common {
    pub now: Duration,
    pub patience: Patience,
    /// The client has no other address to turn to.
    pub is_alone: bool,
    /// When any server last spoke.
    pub heard_at: Option<Duration>,
    pub budget: RetryBudget,
    pub backoff: Backoff,
    pub rng: StdRng,
    pub outputs: VecDeque<Output>,
    /// Each with its server.
    pub notices: VecDeque<(usize, Notice)>,
    pub sockets: u64,
}

impl Common {
    /// Returns whether it may be sent. A phone that does not trust datagrams expects no answer to them.
    pub fn spend(&mut self, extra: Extra, trusts_datagrams: bool) -> bool {
        let hushes = self.patience.hushes && trusts_datagrams;
        let may =
            (!hushes || self.backoff.allows(self.now, extra)) && self.budget.spend(self.now, extra);
        if may && hushes {
            self.backoff.handle_sent(self.now, extra, &mut self.rng);
        }
        may
    }
}

/// What a link tells the rest of its client. A number is a delivery's.
pub(in crate::machine) enum Notice {
    Answered(u64, ReplyBody),
    /// The connection has ended, or could not be made.
    Failed(u64, Refusal),
    /// Comes at each check for as long as the server is silent.
    Silent(u64),
    Heard(u64),
    /// The call with the first id must go out again, and the link no longer has its body.
    Unwritten(u64, u64),
    /// A check has found the server alive, so any slowness is its own.
    Alive,
    /// An idle link is about to ping.
    Pings,
    /// It would, and asks whether that is for another link to do first.
    AwaitsTurn,
    /// This connection needs its hello.
    Connected(Socket),
}

pub(in crate::machine) struct Scope<'a> {
    pub now: Duration,
    pub state: &'a mut State,
    pub memory: &'a mut Memory,
    pub common: &'a mut Common,
}

impl Scope<'_> {
    pub(super) fn output(&mut self, output: Output) {
        self.common.outputs.push_back(output);
    }

    pub(super) fn notify(&mut self, notice: Notice) {
        self.common.notices.push_back((self.state.server, notice));
    }

    /// Has the driver open it with the output that `open` makes.
    pub(super) fn open(&mut self, open: impl FnOnce(Socket) -> Output) -> Socket {
        self.common.sockets += 1;
        let socket = Socket {
            server: self.state.server,
            number: self.common.sockets,
        };
        self.output(open(socket));
        socket
    }

    pub(super) fn round_trip(&self) -> Duration {
        self.memory.round_trip().smoothed()
    }

    pub(super) fn trusts_datagrams(&self) -> bool {
        self.memory.trusts_datagrams(self.now)
    }

    pub(super) fn backoff(&mut self, first: Duration, longest: Duration, tries: u32) -> Duration {
        backoff(first, longest, tries, self.common.rng.random())
    }

    /// Whether the client's budget allows it. What a link does with no delivery in flight is free.
    pub(super) fn spend(&mut self, extra: Extra) -> bool {
        !self.state.has_a_delivery() || self.common.spend(extra, self.trusts_datagrams())
    }

    /// `None` if the server owes nothing.
    pub(super) fn owed(&self) -> Option<Urgency> {
        match self.state.owed()? {
            Urgency::Listener if self.memory.pings.are_too_many() => Some(Urgency::Background),
            urgency => Some(urgency),
        }
    }

    pub(super) fn idling(&self) -> Idling {
        self.state.idling(&self.memory.pings)
    }

    /// When the last of so many `unanswered` packets is taken for lost. Each further one gets longer,
    /// since a full link is then the likelier cause.
    pub(super) fn lost_after(&mut self, round_trip: Duration, unanswered: u32) -> Duration {
        // A stored round trip knows of no queue, and the call is about to try another gateway anyway.
        let is_guess = self.trusts_datagrams() && self.memory.datagram_heard_at.is_none();
        let slack = match unanswered + u32::from(is_guess && !self.common.is_alone) {
            ..=1 => HICCUP / 10,
            doublings => self.backoff(2 * HICCUP, RETRY_PAUSE, doublings),
        };
        round_trip + round_trip / 8 + slack
    }

    /// Takes what an answer to a probe or a request shows.
    pub(super) fn note_answer(&mut self, answer: &Packet) {
        let (now, condition, memory) = (self.now, answer.condition(), &mut *self.memory);

        self.common.backoff.end();
        memory.known.udp_blocked = false;
        (memory.datagram_heard_at, memory.silent_since) = (Some(now), None);
        memory.shared_delay = condition
            .map(|it| (now, it.shared_delay))
            .or(memory.shared_delay);
        self.state.datagram_heard_at = Some(now);
        self.state.condition = condition.unwrap_or_default();
    }

    /// The gateway has answered a packet.
    pub(super) fn greet(&mut self) {
        self.state.liveness.is_greeted = true;
        self.hear([]);
    }

    /// The server itself has spoken, and perhaps with replies. Its system takes connections even
    /// while it is frozen.
    pub(super) fn hear(&mut self, replies: impl IntoIterator<Item = (u64, ReplyBody)>) {
        (self.memory.silent_since, self.common.heard_at) = (None, Some(self.now));
        self.common.backoff.end();
        self.state.hear(self.now);
        for (id, reply) in replies {
            if !matches!(reply, ReplyBody::Refusal(_)) {
                self.memory.pings.handle_news();
            }
            match self.state.land(id, &reply) {
                Some(Caller::Direct) => self.answer(id, reply),
                Some(Caller::Delivery { id, .. }) => self.notify(Notice::Answered(id, reply)),
                None => {}
            }
        }
        self.tell_the_racing();
    }

    /// A step of the handshake has been answered.
    pub(super) fn progress(&mut self) {
        let was_late = self.state.liveness.is_late;
        self.state.liveness.stir(self.now);
        if was_late {
            self.tell_the_racing();
        }
    }

    pub(super) fn fail(&mut self, calls: Vec<(u64, Caller)>, why: &str) {
        for (id, caller) in calls {
            let refusal = Refusal::new(Cause::Unavailable, why);
            match caller {
                Caller::Direct => self.answer(id, refusal.into()),
                Caller::Delivery { id, .. } => self.notify(Notice::Failed(id, refusal)),
            }
        }
    }

    /// Forgets the session, keeps the deliveries for the next, and fails the other calls.
    pub(super) fn start_over(&mut self, why: &str) {
        let (direct, server) = (self.state.give_up_direct_calls(), self.state.server);
        self.state.forget_session();
        let unwritten = self.state.unwrite_all();
        let notices = unwritten.map(|(id, delivery)| (server, Notice::Unwritten(id, delivery)));
        self.common.notices.extend(notices);
        self.fail(direct, why);
    }

    fn answer(&mut self, id: u64, reply: ReplyBody) {
        let call = CallId(Place::Link(self.state.server, id));
        self.output(Output::Answer(call, reply));
    }

    fn tell_the_racing(&mut self) {
        let server = self.state.server;
        let notices = self
            .state
            .take_racing()
            .map(|it| (server, Notice::Heard(it)));
        self.common.notices.extend(notices);
    }
}

impl State {
    /// It has answered a datagram during this call, or only just before, and takes payments.
    pub fn has_just_answered(&self, now: Duration, round_trip: Duration) -> bool {
        let time = HEDGE.limit(round_trip) + READING_LIFE;
        !self.condition.is_turning_away && self.datagram_heard_at.is_some_and(|at| now - at <= time)
    }
}
