//! Decides when to ping a server, when it is late and when it is dead. Late is cheap, since a call
//! is then only copied elsewhere. Dead loses whatever has been sent, so it takes far longer.

use std::{mem, time::Duration};

use tally_timing::{
    HICCUP, IDLE_CONNECTION, PHONE_ROUND_TRIP, READING_LIFE, RETRY_PAUSE, RoundTrip,
    SLOWEST_BYTES_PER_SECOND, SLOWEST_ROUND_TRIP, STALL, ZONE_ROUND_TRIP,
};
use tokio::time::Instant;

/// What a proxy or a radio may pass on in one piece: two TLS records.
const BURST_BYTES: usize = 32 << 10;
/// A link is taken to keep up at least this part of its best recent rate, either way.
const RATE_DROP: u32 = 8;
/// A busy link measures its round trip this often.
const MEASURE_EVERY: Duration = READING_LIFE.saturating_mul(2);

/// What a link assumes until it has measured better.
#[derive(Debug, Clone, Copy)]
pub struct Patience {
    pub(crate) round_trip: Duration,
    /// A server that owes an answer is pinged after this much silence, beyond the round trip.
    pub(super) quiet: Duration,
    slowest_bytes_per_second: u64,
    dead_after: Duration,
    pub(super) idle_ping: Duration,
    pub(super) longest_retry: Duration,
}

impl Patience {
    pub const WALLET: Self = Self {
        round_trip: PHONE_ROUND_TRIP,
        quiet: STALL.checked_div(4).unwrap(),
        slowest_bytes_per_second: SLOWEST_BYTES_PER_SECOND,
        dead_after: SLOWEST_ROUND_TRIP.saturating_mul(3),
        idle_ping: IDLE_CONNECTION.checked_div(5).unwrap().saturating_mul(4),
        longest_retry: RETRY_PAUSE,
    };
    pub const SERVER: Self = Self {
        round_trip: ZONE_ROUND_TRIP,
        quiet: HICCUP.saturating_mul(2),
        slowest_bytes_per_second: 16 * SLOWEST_BYTES_PER_SECOND,
        dead_after: STALL,
        idle_ping: STALL.checked_div(2).unwrap(),
        longest_retry: RETRY_PAUSE.checked_div(4).unwrap(),
    };

    /// Silence is counted in checks, not by the clock, so that a client that was itself frozen
    /// does not blame the server.
    pub(super) fn check_period(&self) -> Duration {
        self.quiet / 4
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    /// The server owes nothing.
    Idle,
    Waiting,
    Late,
    Dead,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Heard {
    Message,
    PartOfAMessage,
    /// The server says that our bytes are arriving.
    Filler,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Ping {
    None,
    Wanted,
    Sent(Instant),
}

pub(super) struct Liveness {
    patience: Patience,
    pub is_late: bool,
    /// The handshake is done, or a datagram acknowledged. Until then an answer is due at once.
    pub is_greeted: bool,
    last_heard: Heard,
    silence: Duration,
    stirred: bool,
    /// Something has been written since the server was last heard.
    has_written: bool,
    /// Of the calls written since the last whole message came.
    largest_call: usize,
    bytes_this_check: u64,
    /// The most that came in one check period, fading.
    most_bytes_in_a_check: u64,
    ping: Ping,
    measured_at: Option<Instant>,
}

impl Liveness {
    pub fn new(patience: Patience) -> Self {
        Self {
            patience,
            is_late: false,
            is_greeted: false,
            last_heard: Heard::Message,
            silence: Duration::ZERO,
            stirred: false,
            has_written: false,
            largest_call: 0,
            bytes_this_check: 0,
            most_bytes_in_a_check: 0,
            ping: Ping::None,
            measured_at: None,
        }
    }

    /// Any sign of life.
    pub fn stir(&mut self) {
        (self.stirred, self.is_late, self.has_written) = (true, false, false);
    }

    pub fn wrote_call(&mut self, bytes: usize) {
        (self.has_written, self.largest_call) = (true, self.largest_call.max(bytes));
    }

    pub fn read(&mut self, bytes: u64, last: Heard) {
        self.bytes_this_check += bytes;
        self.last_heard = last;
        if last == Heard::Message {
            self.largest_call = 0;
        }
    }

    /// A message is on its way, in either direction.
    pub fn is_in_transfer(&self) -> bool {
        self.last_heard != Heard::Message
    }

    pub fn expects_a_sign(&self) -> bool {
        self.has_written || self.ping != Ping::None || self.is_in_transfer()
    }

    pub fn want_ping(&mut self) {
        if self.ping == Ping::None {
            self.ping = Ping::Wanted;
        }
    }

    /// Whether to write a ping now.
    pub fn take_ping(&mut self, now: Instant) -> bool {
        let wanted = self.ping == Ping::Wanted;
        if wanted {
            self.ping = Ping::Sent(now);
        }
        wanted
    }

    /// Returns the round trip.
    pub fn handle_pong(&mut self, now: Instant) -> Option<Duration> {
        let Ping::Sent(sent) = self.ping else {
            return None;
        };
        (self.ping, self.measured_at) = (Ping::None, Some(now));
        Some(now - sent)
    }

    pub fn open(&mut self, now: Instant) {
        (self.is_greeted, self.measured_at) = (true, Some(now));
    }

    /// Call it once a check period, until it says `Idle`.
    pub fn check(&mut self, now: Instant, is_owed: bool, round_trip: RoundTrip) -> Verdict {
        let patience = self.patience;
        let stirred = mem::take(&mut self.stirred);
        self.silence = if stirred || !is_owed {
            Duration::ZERO
        } else {
            self.silence + patience.check_period()
        };
        if stirred {
            let faded = self.most_bytes_in_a_check * 7 / 8;
            self.most_bytes_in_a_check = faded.max(mem::take(&mut self.bytes_this_check));
        }
        if !is_owed {
            self.is_late = false;
            return Verdict::Idle;
        }
        let ping_after = match self.is_greeted {
            true => patience.quiet + round_trip.smoothed(),
            false => Duration::ZERO,
        };
        let is_stale = |measured_at| stirred && now - measured_at > MEASURE_EVERY;
        if (self.measured_at).is_some_and(|at| self.silence >= ping_after || is_stale(at)) {
            self.want_ping();
        }
        let late_after =
            ping_after + patience.quiet / 2 + round_trip.late_after() + self.burst_time();
        self.is_late = self.silence >= late_after;
        match self.is_late {
            true if self.silence >= late_after + patience.dead_after => Verdict::Dead,
            true => Verdict::Late,
            false => Verdict::Waiting,
        }
    }

    /// How long the next piece of a large message may take.
    fn burst_time(&self) -> Duration {
        let bytes = match self.last_heard {
            Heard::PartOfAMessage => BURST_BYTES,
            Heard::Message | Heard::Filler => self.largest_call.min(BURST_BYTES),
        };
        let period = self.patience.check_period() * RATE_DROP;
        let measured = self.most_bytes_in_a_check as f64 / period.as_secs_f64();
        let rate = measured.max(self.patience.slowest_bytes_per_second as f64);
        Duration::from_secs_f64(bytes as f64 / rate)
    }
}
