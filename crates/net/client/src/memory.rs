//! What a client knows of its own network and of the gateways, and the part that a phone stores.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem,
    net::SocketAddr,
    sync::Arc,
    time::Duration,
};

use serde::{Deserialize, Serialize};
use tally_api::{
    datagram::{MAX_LEAD, unix_time},
    pb,
};
use tally_health::Rest;
use tally_protocol::{SealingKey, SignedCharter};
use tally_timing::{RoundTrip, SLOWEST_ROUND_TRIP, STALL};
use tokio::time::Instant;

use crate::{Gateways, black_hole::BlackHole, link::LINGER, names};

/// Below this, a change of round trip is not worth a write.
const NOTICEABLE: Duration = Duration::from_millis(20);
/// A phone asks for the directory again after this long.
const DIRECTORY_LIFE: Duration = Duration::from_secs(24 * 3600);
const MAX_ZONE_BYTES: usize = 32;
/// Any network carries a datagram of this size, so a reply that fits shows nothing of larger ones.
const SMALL_DATAGRAM_BYTES: usize = 512;
/// A phone that has heard no datagram for this long may be on a network that blocks them. With less, a
/// spike's queue brings so many dials that it never drains: see `journal/full-links.md`.
const BLOCKED_AFTER: Duration = STALL.checked_div(2).unwrap();
/// If only probes are answered for this long, its requests may be too large for their path. Such paths
/// are rare, and a full link often keeps a phone waiting for half of this.
const NARROW_AFTER: Duration = STALL.saturating_mul(4);

/// What a phone keeps from one process to the next. Losing it costs a round trip or two.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Learned {
    /// Fixes this phone's order of gateways.
    seed: Option<u64>,
    round_trip_ms: Option<u32>,
    /// The last datagram got no answer, although TCP did.
    udp_blocked: bool,
    /// A call by datagram has been answered since a session last had to take one over.
    udp_is_sure: bool,
    /// A gateway's reply was lost though its small packets arrived, and no large one has come since.
    loses_replies: bool,
    /// How far the gateways' clocks are ahead of the phone's.
    clock_offset_ms: i64,
    /// By address: the keys that gateways gave over TLS, where they differ from those listed.
    keys: BTreeMap<String, SealingKey>,
    /// By address: where its name last led, for when no name server answers.
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    hosts: BTreeMap<String, Vec<SocketAddr>>,
    /// By address.
    zones: BTreeMap<String, String>,
    /// When the zones were learned, in Unix seconds.
    zones_at: u64,
    /// By address: when a failed gateway's last rest ends, in Unix seconds, and its length.
    rests: BTreeMap<String, (u64, u64)>,
    /// The newest that it has seen.
    #[serde(skip_serializing_if = "Option::is_none")]
    charter: Option<SignedCharter>,
}

impl Learned {
    pub fn charter(&self) -> Option<&SignedCharter> {
        self.charter.as_ref()
    }

    /// What another phone would have stored after the same visit, for benchmarks.
    #[must_use]
    pub fn of_another(&self, seed: u64, round_trip_ms: u32, clock_offset_ms: i64) -> Self {
        Self {
            seed: Some(seed),
            round_trip_ms: Some(round_trip_ms),
            clock_offset_ms,
            ..self.clone()
        }
    }
}

/// What a phone's links share, or what one link of a server knows.
pub(crate) struct Memory {
    learned: Learned,
    changed: bool,
    /// A phone's.
    gateways: Option<Gateways>,
    zones: Arc<[usize]>,
    /// The network has more gateways than this phone has addresses.
    may_meet_balancers: bool,
    /// When a gateway was first late, if none has been heard since.
    pub silent_since: Option<Instant>,
    pub black_hole: BlackHole,
    /// From any gateway.
    pub datagram_heard_at: Option<Instant>,
    /// When a request by datagram was first missed, if none has arrived since.
    requests_missed_since: Option<Instant>,
    /// The size and number of each request that is out, and of which no gateway has said anything.
    pub unheard_requests: BTreeSet<(usize, u64)>,
    /// What a gateway last said, and when.
    pub shared_delay: Option<(Instant, Duration)>,
    round_trip: RoundTrip,
    least_round_trip: Option<Duration>,
}

impl Memory {
    pub fn new(learned: Learned, guess: Duration, gateways: Option<Gateways>) -> Self {
        let stored = learned
            .round_trip_ms
            .map(|ms| Duration::from_millis(ms.into()));
        let round_trip = stored.unwrap_or(guess).min(2 * SLOWEST_ROUND_TRIP);
        for (address, earlier) in &learned.hosts {
            names::remember(address, earlier);
        }
        let mut memory = Self {
            zones: Arc::default(),
            may_meet_balancers: false,
            learned,
            changed: false,
            gateways,
            silent_since: None,
            black_hole: BlackHole::default(),
            datagram_heard_at: None,
            requests_missed_since: None,
            unheard_requests: BTreeSet::new(),
            shared_delay: None,
            least_round_trip: None,
            round_trip: RoundTrip::guess(round_trip),
        };
        memory.number_zones();
        memory
    }

    fn set<T: PartialEq>(&mut self, field: fn(&mut Learned) -> &mut T, value: T) {
        let field = field(&mut self.learned);
        self.changed |= *field != value;
        *field = value;
    }

    fn addresses(&self) -> impl Iterator<Item = &str> {
        self.gateways.iter().flat_map(Gateways::addresses)
    }

    pub fn seed(&mut self) -> u64 {
        self.changed |= self.learned.seed.is_none();
        *self.learned.seed.get_or_insert_with(rand::random)
    }

    pub fn key(&self, address: &str) -> Option<SealingKey> {
        let is_former = |key: &SealingKey| self.gateways.iter().any(|it| it.is_former(key));
        (self.learned.keys.get(address).copied()).filter(|key| !is_former(key))
    }

    pub fn learn_key(&mut self, address: &str, key: SealingKey) {
        self.changed |= self.learned.keys.insert(address.to_owned(), key) != Some(key);
    }

    pub fn is_udp_blocked(&self) -> bool {
        self.learned.udp_blocked
    }

    pub fn set_udp_blocked(&mut self, blocked: bool) {
        self.set(|it| &mut it.udp_blocked, blocked);
    }

    /// A call by datagram should open a session at once as well.
    pub fn doubts_datagrams(&self) -> bool {
        self.learned.udp_blocked || self.learned.loses_replies
    }

    /// A missed packet is then put down to a busy or dead gateway, which a connection would not help.
    pub fn trusts_datagrams(&self) -> bool {
        (self.learned.udp_is_sure || self.heard_datagram_within(LINGER)) && !self.doubts_datagrams()
    }

    pub fn heard_datagram_within(&self, time: Duration) -> bool {
        self.datagram_heard_at.is_some_and(|at| at.elapsed() < time)
    }

    /// A request by datagram is still unanswered. Returns whether it is time to try a session.
    pub fn miss_request(&mut self) -> bool {
        let since = *self.requests_missed_since.get_or_insert_with(Instant::now);
        since.elapsed()
            >= match self.heard_datagram_within(NARROW_AFTER) {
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

    /// TCP gets through. If requests do not, the phone must be free to dial on, since a frozen
    /// gateway's system takes connections too.
    pub fn connected(&mut self) {
        if self.misses_requests() {
            self.set(|it| &mut it.udp_is_sure, false);
        }
    }

    /// A gateway has shaken hands, and has not answered the datagram before that.
    pub fn fell_back_on_a_session(&mut self) {
        self.set(|it| &mut it.udp_is_sure, false);
        if !self.heard_datagram_within(LINGER) {
            self.set_udp_blocked(true);
        }
    }

    pub fn lost_reply(&mut self) {
        self.set(|it| &mut it.loses_replies, true);
    }

    pub fn got_reply(&mut self, bytes: usize) {
        self.set(|it| &mut it.udp_is_sure, true);
        if bytes > SMALL_DATAGRAM_BYTES {
            self.set(|it| &mut it.loses_replies, false);
        }
    }

    /// The gateways' clock.
    pub fn gateway_time(&self) -> Duration {
        let ms = unix_time().as_millis() as u64;
        Duration::from_millis(ms.saturating_add_signed(self.learned.clock_offset_ms))
    }

    pub fn wants_directory(&self) -> bool {
        unix_time().abs_diff(Duration::from_secs(self.learned.zones_at)) > DIRECTORY_LIFE
    }

    /// It takes zones only, and only for the gateways that the phone was given.
    pub fn learn_directory(&mut self, directory: pb::Directory) {
        // The reading has aged on its way, which errs on the side that gateways forgive.
        let told = Duration::from_millis(directory.now_ms);
        if self.gateway_time().abs_diff(told) > MAX_LEAD / 2 {
            let offset = (directory.now_ms as i64).saturating_sub(unix_time().as_millis() as i64);
            self.set(|it| &mut it.clock_offset_ms, offset);
        }
        let (listed, count) = (&directory.gateways, self.addresses().count());
        self.may_meet_balancers = listed.len() > count;
        let zone = |(index, address): (usize, &str)| {
            // Gateways may know each other by other addresses than phones do.
            let by_place = listed.get(index).filter(|_| listed.len() == count);
            let gateway = listed
                .iter()
                .find(|it| it.address == address)
                .or(by_place)?;
            let is_usable = (1..=MAX_ZONE_BYTES).contains(&gateway.zone.len());
            is_usable.then(|| (address.to_owned(), gateway.zone.clone()))
        };
        // A gateway whose folder names no zones must not erase what the others said.
        let zones: BTreeMap<_, _> = self.addresses().enumerate().filter_map(zone).collect();
        if !zones.is_empty() {
            self.set(|it| &mut it.zones, zones);
            self.number_zones();
        }
        if self.wants_directory() {
            self.set(|it| &mut it.zones_at, unix_time().as_secs());
        }
    }

    /// Each gateway's zone, named by its first gateway. One with no known zone has its own.
    pub fn zones(&self) -> Arc<[usize]> {
        self.zones.clone()
    }

    fn number_zones(&mut self) {
        let names = Vec::from_iter(self.addresses().map(|it| self.learned.zones.get(it)));
        let first_in = |name: &Option<_>| name.and(names.iter().position(|it| it == name));
        let number = |(index, name)| first_in(name).unwrap_or(index);
        self.zones = names.iter().enumerate().map(number).collect();
    }

    /// Whether the answer to a probe shows that a session's gateway is alive.
    pub fn trusts_probes(&self) -> bool {
        !self.is_udp_blocked() && !self.may_meet_balancers
    }

    pub fn knows_zones(&self) -> bool {
        !self.learned.zones.is_empty()
    }

    /// Each gateway's last rest, in Unix time.
    pub fn rests(&self) -> Vec<Option<Rest<Duration>>> {
        let rest = |address| {
            let &(until, length) = self.learned.rests.get(address)?;
            let [until, length] = [until, length].map(Duration::from_secs);
            Some(Rest { until, length })
        };
        self.addresses().map(rest).collect()
    }

    pub fn set_rests(&mut self, rests: impl Iterator<Item = Option<Rest<Duration>>>) {
        let stored = |(address, rest): (&str, Option<Rest<Duration>>)| {
            rest.map(|it| {
                (
                    address.to_owned(),
                    (it.until.as_secs(), it.length.as_secs()),
                )
            })
        };
        let rests = self.addresses().zip(rests).filter_map(stored).collect();
        self.set(|it| &mut it.rests, rests);
    }

    pub fn round_trip(&self) -> RoundTrip {
        self.round_trip
    }

    /// `None` if it is only a guess.
    pub fn known_round_trip(&self) -> Option<Duration> {
        (self.learned.round_trip_ms).map(|_| self.round_trip.smoothed())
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
        let now = self.round_trip.smoothed();
        let is_near = |ms: u32| {
            let stored = Duration::from_millis(ms.into());
            stored.abs_diff(now) <= NOTICEABLE.max(stored / 4)
        };
        if !self.learned.round_trip_ms.is_some_and(is_near) {
            self.set(|it| &mut it.round_trip_ms, now.as_millis().try_into().ok());
        }
    }

    pub fn learned(&self) -> Learned {
        self.learned.clone()
    }

    pub fn take_learned(&mut self) -> Option<Learned> {
        let keyring = self.gateways.as_ref().and_then(|it| it.trust.keyring());
        if let Some(charter) = keyring.and_then(|it| it.charter()) {
            self.set(|it| &mut it.charter, Some(charter));
        }
        let host = |address: &str| {
            let mut found = names::known(address);
            // A name server that only rotates its answers must not cost a write.
            found.sort_unstable();
            (!found.is_empty()).then(|| (address.to_owned(), found))
        };
        let hosts = self.addresses().filter_map(host).collect();
        self.set(|it| &mut it.hosts, hosts);
        mem::take(&mut self.changed).then(|| self.learned.clone())
    }
}
