//! What a client can be asked about itself.

use std::time::Duration;

use tally_timing::SLOWEST_ANSWER;

use super::{
    Known, Machine,
    link::{LINGER, State},
};

/// What an app may show of its connection.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Connection {
    /// There is no call, and so nothing to know.
    Idle,
    Connecting,
    Connected,
    /// Every gateway that was tried has failed, or none has been heard for a while.
    Unreachable,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct LinkStatus<'a> {
    /// A session is open, and the server is not overdue with an answer.
    pub is_up: bool,
    /// A session is open and late.
    pub is_overdue: bool,
    /// The server's last word was that a long call is still coming in.
    pub is_sending: bool,
    /// Why the link is down, once an attempt to connect has failed.
    pub failure: Option<&'a str>,
    pub calls_in_flight: usize,
    /// How much has come of a large message that is not whole yet.
    pub bytes_arriving: u64,
}

impl Machine {
    pub fn link(&self, server: usize) -> LinkStatus<'_> {
        let Some(
            state @ State {
                liveness, failure, ..
            },
        ) = self.servers.state(server)
        else {
            return LinkStatus::default();
        };
        LinkStatus {
            is_up: state.is_up(),
            is_overdue: state.is_open() && liveness.is_late,
            is_sending: liveness.is_sending(),
            failure: failure.as_deref(),
            calls_in_flight: state.calls_in_flight(),
            bytes_arriving: liveness.bytes_arriving(),
        }
    }

    pub fn is_up(&self) -> bool {
        self.servers.states().any(State::is_up)
    }

    pub fn expects_money(&self) -> bool {
        self.servers.expects_money
    }

    pub fn connection(&self, now: Duration) -> Connection {
        let (servers, states) = (&self.servers, || self.servers.states());
        let is_answering = |it: &State| it.is_promising(now) && it.was_heard_within(now, LINGER);
        if self.is_up() || states().any(is_answering) {
            Connection::Connected
        } else if states().filter(|it| it.failure.is_some()).count() == servers.count
            || self.silence(now).is_some_and(|it| it >= SLOWEST_ANSWER)
        {
            Connection::Unreachable
        } else if servers.is_phone && states().all(|it| it.calls_in_flight() == 0) {
            Connection::Idle
        } else {
            Connection::Connecting
        }
    }

    /// For how long a phone has been owed an answer and has heard no gateway.
    pub fn silence(&self, now: Duration) -> Option<Duration> {
        let since = self.servers.phone()?.silent_since?;
        (!self.is_up()).then(|| now - since)
    }

    /// For how long sessions have opened and then fallen silent, one after another.
    pub fn black_hole_age(&self, now: Duration, server: usize) -> Option<Duration> {
        self.servers.memory(server).black_hole.age(now)
    }

    /// It is a guess until the server has answered, or for a phone any server.
    pub fn round_trip(&self, server: usize) -> Duration {
        self.servers.memory(server).round_trip().smoothed()
    }

    /// The wallet whose order [`send`](Self::send) follows.
    pub fn seed(&self) -> u64 {
        self.seed
    }

    /// The server that [`send_as`](Self::send_as) would try first now, if all were up.
    pub fn first_choice(&self, now: Duration, wallet: u64) -> usize {
        self.servers.order(now, wallet)[0]
    }

    /// What a phone's next process should start from.
    pub fn known(&self) -> Known {
        let rests = self.servers.ranking.rests().enumerate();
        Known {
            rests: rests
                .filter_map(|(server, rest)| Some((server, rest?)))
                .collect(),
            ..self.servers.memories[0].known.clone()
        }
    }
}
