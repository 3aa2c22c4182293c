//! What a client knows of its own network and of the gateways.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use tally_health::Rest;
use tally_timing::{RoundTrip, SLOWEST_ROUND_TRIP, STALL};

use super::{
    black_hole::BlackHole,
    link::{LINGER, steady_limit},
    pings::Pings,
};

/// Any network carries a datagram of this size, so a reply that fits shows nothing of larger ones.
const SMALL_DATAGRAM_BYTES: usize = 512;
/// A phone that has heard no datagram for this long may be on a network that blocks them. With less, a
/// spike's queue brings so many dials that it never drains: see `journal/full-links.md`.
const BLOCKED_AFTER: Duration = STALL.checked_div(2).unwrap();
/// If only probes are answered for this long, its requests may be too large for their path. Such paths
/// are rare, and a full link often keeps a phone waiting for half of this.
const NARROW_AFTER: Duration = STALL.saturating_mul(4);

/// A steady phone that takes its own link's delay for a dead gateway costs the pool a second proof. So
/// it can do that only once in so many payments. See `journal/frugal-phones.md`.
const WARY_PAYMENTS: u8 = 100;

/// What a phone knows as it starts. Losing it costs a round trip or two.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Known {
    /// Fixes this phone's order of gateways.
    pub seed: u64,
    pub round_trip: Option<Duration>,
    /// The last datagram got no answer, although TCP did.
    pub udp_blocked: bool,
    /// A call by datagram has been answered since a session last had to take one over.
    pub udp_is_sure: bool,
    /// A gateway's reply was lost though its small packets arrived, and no large one has come since.
    pub loses_replies: bool,
    /// An answer has come late, so this many more of its payments send a scout.
    pub wary_payments: u8,
    /// Each gateway's zone, named by its first gateway. One with no known zone has its own.
    pub zones: Option<Arc<[usize]>>,
    /// A gateway has lately said what it knows of the zones, even if that was nothing.
    pub has_directory: bool,
    /// The gateways that have failed, each with its last rest.
    pub rests: Vec<(usize, Rest<Duration>)>,
    /// The gateways whose key for datagrams it lacks.
    pub keyless: Vec<usize>,
}

/// What a phone's links share, or what one link of a server knows.
pub(super) struct Memory {
    /// But for the rests, which the ranking has.
    pub known: Known,
    /// The network has more gateways than this phone has addresses.
    pub may_meet_balancers: bool,
    /// When a gateway was first late, if none has been heard since.
    pub silent_since: Option<Duration>,
    pub black_hole: BlackHole,
    pub pings: Pings,
    /// From any gateway.
    pub datagram_heard_at: Option<Duration>,
    /// When a request by datagram was first missed, if none has arrived since.
    requests_missed_since: Option<Duration>,
    /// The size and number of each request that is out, and of which no gateway has said anything.
    pub unheard_requests: BTreeSet<(usize, u64)>,
    /// What it has been told to wait, in all, since it last opened a reply.
    pub unsealed_pauses: Duration,
    /// When a gateway last told it, and what.
    pub shared_delay: Option<(Duration, Duration)>,
    round_trip: RoundTrip,
    least_round_trip: Option<Duration>,
}

impl Memory {
    pub fn new(known: Known, guess: Duration) -> Self {
        let round_trip = known.round_trip.unwrap_or(guess);
        Self {
            known,
            may_meet_balancers: false,
            silent_since: None,
            black_hole: BlackHole::default(),
            pings: Pings::default(),
            datagram_heard_at: None,
            requests_missed_since: None,
            unheard_requests: BTreeSet::new(),
            unsealed_pauses: Duration::ZERO,
            shared_delay: None,
            least_round_trip: None,
            round_trip: RoundTrip::guess(round_trip.min(2 * SLOWEST_ROUND_TRIP)),
        }
    }

    /// A call by datagram should open a session at once as well.
    pub fn doubts_datagrams(&self) -> bool {
        self.known.udp_blocked || self.known.loses_replies
    }

    /// A missed packet is then put down to a busy or dead gateway, which a connection would not help.
    pub fn trusts_datagrams(&self, now: Duration) -> bool {
        (self.known.udp_is_sure || self.heard_datagram_within(now, LINGER))
            && !self.doubts_datagrams()
    }

    /// Its answers come in their time or not at all, so a silence is not its own link's delay.
    pub fn is_steady(&self, now: Duration) -> bool {
        self.trusts_datagrams(now)
            && self.known.round_trip.is_some()
            && self.known.wary_payments == 0
    }

    /// A request's first answer `took` this long, beyond what its gateway may hold it back.
    pub fn judge_first_answer(&mut self, took: Duration) {
        if self.known.round_trip.is_some() && took > steady_limit(self.round_trip.smoothed()) {
            self.known.wary_payments = WARY_PAYMENTS;
        }
    }

    /// Whether the answer to a probe shows that a session's gateway is alive.
    pub fn trusts_probes(&self) -> bool {
        !self.known.udp_blocked && !self.may_meet_balancers
    }

    pub fn heard_datagram_within(&self, now: Duration, time: Duration) -> bool {
        self.datagram_heard_at.is_some_and(|at| now - at < time)
    }

    /// A request by datagram is still unanswered. Returns whether it is time to try a session.
    pub fn miss_request(&mut self, now: Duration) -> bool {
        now - *self.requests_missed_since.get_or_insert(now)
            >= match self.heard_datagram_within(now, NARROW_AFTER) {
                true => NARROW_AFTER,
                false => BLOCKED_AFTER,
            }
    }

    pub fn misses_requests(&self) -> bool {
        self.requests_missed_since.is_some()
    }

    /// A whole request has reached some gateway. That shows nothing of a larger one.
    pub fn request_arrived(&mut self, request @ (bytes, _): (usize, u64)) {
        self.unheard_requests.remove(&request);
        let passes = bytes.max(SMALL_DATAGRAM_BYTES);
        if (self.unheard_requests.last()).is_none_or(|(largest, _)| *largest <= passes) {
            self.requests_missed_since = None;
        }
    }

    /// TCP gets through. If requests do not, a phone of 0.6.0 feels free to dial on, though a full
    /// gateway's system takes connections too.
    pub fn connected(&mut self) {
        self.known.udp_is_sure &= !self.misses_requests();
    }

    /// A gateway has shaken hands, and has not answered the datagram before that.
    pub fn fell_back_on_a_session(&mut self, now: Duration) {
        self.known.udp_is_sure = false;
        self.known.udp_blocked |= !self.heard_datagram_within(now, LINGER);
    }

    pub fn got_reply(&mut self, bytes: usize) {
        (self.known.udp_is_sure, self.known.udp_blocked) = (true, false);
        self.unsealed_pauses = Duration::ZERO;
        self.known.loses_replies &= bytes <= SMALL_DATAGRAM_BYTES;
    }

    /// It is only a guess while `known.round_trip` is `None`.
    pub fn round_trip(&self) -> RoundTrip {
        self.round_trip
    }

    pub fn least_round_trip(&self) -> Option<Duration> {
        self.least_round_trip
    }

    pub fn observe(&mut self, sample: Duration) {
        self.least_round_trip = Some(self.least_round_trip.unwrap_or(sample).min(sample));
        let usual = self.round_trip.smoothed();
        if !(usual / 4..=usual * 4).contains(&sample) {
            // The network has changed, or a pause has begun or ended. Smoothing would take too long.
            self.round_trip = RoundTrip::guess(sample);
        }
        self.round_trip.observe(sample);
        self.known.round_trip = Some(self.round_trip.smoothed());
    }
}
