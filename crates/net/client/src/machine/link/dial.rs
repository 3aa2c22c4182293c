//! Opens a link's session when it is needed.
//!
//! TCP starts beside a new phone's datagram, so that the two are answered together. If only TCP is,
//! the handshake goes on at once, and a network that blocks UDP has cost nothing.

use std::{mem, time::Duration};

use tally_api::datagram;
use tally_timing::{HICCUP, IDLE_CONNECTION, PHONE_ROUND_TRIP, SLOWEST_ANSWER};

use super::{LINGER, Notice, Scope, Wait, state::Carrier};
use crate::machine::{Hello, Output, Socket, budget::Extra};

/// What a gateway takes to open a datagram, beyond what its kernel takes to accept a connection.
const OPENING_TIME: Duration = Duration::from_millis(3);
/// A gateway with no room for a spare is not asked again for up to this long. Its places come free
/// about as slowly as idle connections end.
const SPARE_PAUSE: Duration = IDLE_CONNECTION.checked_div(5).unwrap();

#[derive(Default)]
pub(super) enum Dial {
    #[default]
    Unneeded,
    /// Where datagrams are known to pass, a silent gateway is more likely busy or dead than out of
    /// their reach, and a handshake from each waiting phone would keep a busy one so. It waits until
    /// the phone has lost patience with datagrams, before it dials and again once it has `connected`.
    Patient {
        connected: Option<Socket>,
        look_at: Duration,
    },
    Connecting {
        socket: Socket,
        since: Duration,
        was_trusting: bool,
    },
    /// The datagram that was sent beside the connection may yet be acknowledged.
    Racing {
        socket: Socket,
        until: Duration,
    },
    ShakingHands {
        socket: Socket,
        since: Duration,
    },
    Open(Socket),
    /// A gateway with no room for a connection still answers the datagrams that it has. The link fails
    /// for this reason once the session is missed.
    Refused(String),
}

impl Dial {
    pub fn socket(&self) -> Option<Socket> {
        match *self {
            Self::Unneeded | Self::Refused(_) => None,
            Self::Patient { connected, .. } => connected,
            Self::Connecting { socket, .. }
            | Self::Racing { socket, .. }
            | Self::ShakingHands { socket, .. }
            | Self::Open(socket) => Some(socket),
        }
    }

    pub fn hang_up(&mut self, link: &mut Scope) {
        if let Some(socket) = mem::take(self).socket() {
            link.output(Output::Close(socket));
        }
        link.state.connected_in = None;
    }

    /// Returns why the link has failed.
    pub fn advance(&mut self, link: &mut Scope) -> Option<String> {
        let is_needed = !link.state.on_demand || !link.state.unwritten.is_empty();
        let is_missed = || link.state.has_call_by(Carrier::Session);
        match *self {
            Self::Unneeded if is_needed => self.wait_for_datagrams(link, None),
            Self::Patient { .. } | Self::Racing { .. } if !is_needed => self.hang_up(link),
            Self::Patient { connected, .. } if is_missed() => self.go_on(link, connected),
            Self::Refused(ref mut why) if is_missed() || link.state.liveness.is_late => {
                return Some(mem::take(why));
            }
            _ => {}
        }
        None
    }

    pub fn poll_timeout(&self) -> Option<Duration> {
        match *self {
            Self::Patient { look_at: at, .. } | Self::Racing { until: at, .. } => Some(at),
            _ => None,
        }
    }

    pub fn handle_timeout(&mut self, link: &mut Scope) {
        match *self {
            Self::Patient { connected, .. } => self.wait_for_datagrams(link, connected),
            Self::Racing { socket, .. } => self.shake_hands(link, socket),
            _ => {}
        }
    }

    /// Meanwhile the link may be late, so that its calls try other servers, but it is not given up.
    pub fn handle_look_up(&mut self, link: &mut Scope, has_ended: bool) {
        if let Self::Connecting { since, .. } = self {
            link.state.is_resolving = !has_ended;
            if has_ended {
                link.state.liveness.stir(link.now);
                *since = link.now;
            }
        }
    }

    pub fn handle_connected(&mut self, link: &mut Scope) {
        let Self::Connecting {
            socket,
            since,
            was_trusting,
        } = *self
        else {
            return;
        };
        let until = since + time_for_a_datagram(link, link.now - since);
        if was_trusting {
            self.wait_for_datagrams(link, Some(socket));
        } else if link.state.has_datagrams && !link.memory.doubts_datagrams() {
            *self = Self::Racing { socket, until };
        } else {
            self.shake_hands(link, socket);
        }
    }

    pub fn handle_secured(&mut self, link: &mut Scope) {
        let Self::ShakingHands { socket, since } = *self else {
            return;
        };
        link.memory.observe(link.now - since);
        let is_unanswered = link.memory.misses_requests() || link.state.datagram_heard_at.is_none();
        if link.state.has_datagrams && is_unanswered {
            link.memory.fell_back_on_a_session(link.now);
        }
        self.open(link, socket);
    }

    pub fn open(&mut self, link: &mut Scope, socket: Socket) {
        *self = Self::Open(socket);
        let state = &mut *link.state;
        (state.opened_at, state.failure) = (Some(link.now), None);
        state.wants_directory = state.on_demand;
        state.liveness.open(link.now);
        link.memory.silent_since = None;
        link.progress();
    }

    /// Returns why the link has failed, unless it can go on by datagram.
    pub fn handle_failure(
        &mut self,
        link: &mut Scope,
        why: String,
        is_crowded: bool,
    ) -> Option<String> {
        if is_crowded {
            link.state.spare_at = link.now + link.backoff(SPARE_PAUSE, SPARE_PAUSE, 1);
            link.state.is_crowded = true;
        } else if matches!(*self, Self::Connecting { .. }) {
            // No gateway has had to work for it, so it has added to no overload.
            link.common.backoff.refund_dial();
            link.common.budget.refund_dial();
        }
        let takes_datagrams =
            (link.state.datagram_heard_at).is_some_and(|at| link.now - at < LINGER);
        if link.state.is_open() || !takes_datagrams {
            return Some(why);
        }
        self.hang_up(link);
        link.state.was_full_at = Some(link.now);
        *self = Self::Refused(why);
        None
    }

    fn wait_for_datagrams(&mut self, link: &mut Scope, connected: Option<Socket>) {
        let goes_on = link.state.has_call_by(Carrier::Session)
            || !link.trusts_datagrams()
            || (link.memory.miss_request(link.now)
                && (connected.is_some() || link.spend(Extra::Dial)));
        let look_at = link.now + HICCUP;
        match goes_on {
            true => self.go_on(link, connected),
            false => *self = Self::Patient { connected, look_at },
        }
    }

    fn go_on(&mut self, link: &mut Scope, connected: Option<Socket>) {
        if let Some(socket) = connected {
            if !link.common.patience.hushes {
                link.memory.connected();
            }
            return self.shake_hands(link, socket);
        }
        link.state.is_crowded = false;
        let after_silence = link.state.suspects_large_packets();
        *self = Self::Connecting {
            socket: link.open(|socket| Output::Dial {
                socket,
                after_silence,
            }),
            since: link.now,
            was_trusting: matches!(self, Self::Patient { .. }) || link.trusts_datagrams(),
        };
    }

    fn shake_hands(&mut self, link: &mut Scope, socket: Socket) {
        // A frozen gateway's system still takes connections. That is no sign of life to a phone
        // whose datagrams get through to others, or did when it last tried.
        let passes = link.memory.heard_datagram_within(link.now, LINGER)
            || (link.common.patience.hushes && link.trusts_datagrams());
        if !(passes && link.state.has_datagrams) {
            link.progress();
        }
        let since = link.now;
        *self = Self::ShakingHands { socket, since };
        link.notify(Notice::Connected(socket));
    }
}

/// What a hello carries, unless its session is only for spares.
pub(super) fn hello(link: &Scope) -> Hello {
    let state = &link.state;
    if state.on_demand && state.is_in_background() {
        return Hello::Background;
    }
    // On a far slower link the proof is a small part of the wait, and bytes are dear.
    let is_near = (link.memory.known.round_trip).is_some_and(|it| it <= SLOWEST_ANSWER);
    if !is_near || !state.has_datagrams || state.liveness.is_greeted {
        return Hello::Plain;
    }
    let mut calls = state.unwritten.iter();
    let payment =
        calls.find(|(_, it)| Wait::of(it) == Wait::SmallPayment && datagram::may_carry(it));
    payment.map_or(Hello::Plain, |(&id, body)| {
        Hello::HeadStart(state.call_id(id), body.clone())
    })
}

/// How long a datagram that was sent beside a TCP connection may take to be acknowledged.
fn time_for_a_datagram(link: &mut Scope, connecting: Duration) -> Duration {
    let known = link.memory.known.round_trip.map(|_| link.round_trip());
    if connecting < known.unwrap_or(PHONE_ROUND_TRIP) / 32 {
        // A proxy nearby must have accepted for the server, so this shows nothing.
        return known.map_or(OPENING_TIME, |known| known + known / 4 + OPENING_TIME);
    }
    link.state.connected_in = Some(connecting);
    if connecting > link.round_trip() {
        link.memory.observe(connecting);
    }
    connecting + connecting / 16 + OPENING_TIME
}
