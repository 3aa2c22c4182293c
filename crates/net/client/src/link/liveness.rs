//! Decides when to ping a server, when it is late and when it is dead. Late is cheap, since a call
//! is then only copied elsewhere. Dead loses whatever has been sent, so it takes far longer.

use std::{mem, time::Duration};

use tally_timing::{
    HICCUP, IDLE_CONNECTION, PHONE_ROUND_TRIP, RoundTrip, SLOWEST_BYTES_PER_SECOND,
    SLOWEST_ROUND_TRIP, STALL, ZONE_ROUND_TRIP,
};
use tokio::time::Instant;

/// What a proxy or a radio may pass on in one piece: two TLS records.
const BURST_BYTES: usize = 32 << 10;
/// A busy link measures its round trip this often.
const MEASURE_EVERY: Duration = STALL;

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
        longest_retry: STALL,
    };
    pub const SERVER: Self = Self {
        round_trip: ZONE_ROUND_TRIP,
        quiet: HICCUP.saturating_mul(2),
        slowest_bytes_per_second: 16 * SLOWEST_BYTES_PER_SECOND,
        dead_after: STALL,
        idle_ping: STALL.checked_div(2).unwrap(),
        longest_retry: STALL.checked_div(4).unwrap(),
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
    /// Part of a message has arrived, or the server has said that part of ours has.
    pub is_in_transfer: bool,
    silence: Duration,
    stirred: bool,
    /// Written since the server was last heard.
    unheard_bytes: usize,
    ping: Ping,
    measured_at: Option<Instant>,
}

impl Liveness {
    pub fn new(patience: Patience) -> Self {
        Self {
            patience,
            is_late: false,
            is_greeted: false,
            is_in_transfer: false,
            silence: Duration::ZERO,
            stirred: false,
            unheard_bytes: 0,
            ping: Ping::None,
            measured_at: None,
        }
    }

    /// Any sign of life.
    pub fn stir(&mut self) {
        (self.stirred, self.is_late, self.unheard_bytes) = (true, false, 0);
    }

    pub fn wrote(&mut self, bytes: usize) {
        self.unheard_bytes += bytes;
    }

    pub fn expects_a_sign(&self) -> bool {
        self.unheard_bytes > 0 || self.ping != Ping::None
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
        let burst = match self.is_in_transfer {
            true => BURST_BYTES,
            false => self.unheard_bytes.min(BURST_BYTES),
        };
        let burst = Duration::from_secs(burst as u64) / patience.slowest_bytes_per_second as u32;
        let late_after = ping_after + patience.quiet / 2 + round_trip.late_after() + burst;
        self.is_late = self.silence >= late_after;
        match self.is_late {
            true if self.silence >= late_after + patience.dead_after => Verdict::Dead,
            true => Verdict::Late,
            false => Verdict::Waiting,
        }
    }
}
