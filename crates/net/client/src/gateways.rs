//! A network's gateways, and what one phone has learned about reaching them.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};
use tally_api::frames::SESSION_PROTOCOL;
use tally_protocol::SealingKey;
use tally_timing::{RoundTrip, SLOWEST_ROUND_TRIP};
use tokio::time::Instant;

use crate::{Dialer, GATEWAY_NAME, dial::public_tls};

/// Clones share it, so any number of clients cost one reading of the certificate.
#[derive(Clone)]
pub struct Gateways(pub(crate) Arc<[(Dialer, Option<SealingKey>)]>);

impl Gateways {
    /// `keys[i]` is the datagram key of `addresses[i]`. One that is missing or wrong costs a
    /// handshake, after which the client knows it.
    pub fn new(authority_pem: &str, addresses: &[String], keys: &[SealingKey]) -> Result<Self> {
        ensure!(!addresses.is_empty(), "no server is listed");
        let tls = public_tls(authority_pem, SESSION_PROTOCOL)?;
        let gateway = |(index, address): (usize, &String)| {
            let dialer = Dialer::new(address, GATEWAY_NAME, tls.clone())?;
            Ok((dialer, keys.get(index).copied()))
        };
        let gateways = addresses.iter().enumerate().map(gateway);
        gateways.collect::<Result<_>>().map(Self)
    }
}

/// What a phone keeps from one process to the next. Losing it costs a round trip or two.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Learned {
    /// Fixes this phone's order of gateways.
    seed: Option<u64>,
    round_trip_ms: Option<u32>,
    /// The last datagram got no answer, although TCP did.
    udp_blocked: bool,
    /// By address: the keys that gateways gave over TLS, where they differ from those listed.
    keys: BTreeMap<String, SealingKey>,
}

impl Learned {
    pub fn with_seed(seed: u64) -> Self {
        Self {
            seed: Some(seed),
            ..Self::default()
        }
    }
}

/// What a phone's links share, or what one link of a server knows.
pub(crate) struct Memory {
    learned: Learned,
    changed: bool,
    /// When a gateway was first late, if none has been heard since.
    pub silent_since: Option<Instant>,
    round_trip: RoundTrip,
    least_round_trip: Option<Duration>,
}

impl Memory {
    /// Below this, a change of round trip is not worth a write.
    const NOTICEABLE: Duration = Duration::from_millis(20);

    pub fn new(learned: Learned, guess: Duration) -> Self {
        let stored = learned
            .round_trip_ms
            .map(|ms| Duration::from_millis(ms.into()));
        let round_trip = stored.unwrap_or(guess).min(2 * SLOWEST_ROUND_TRIP);
        Self {
            learned,
            changed: false,
            silent_since: None,
            least_round_trip: None,
            round_trip: RoundTrip::guess(round_trip),
        }
    }

    pub fn seed(&mut self) -> u64 {
        self.changed |= self.learned.seed.is_none();
        *self.learned.seed.get_or_insert_with(rand::random)
    }

    pub fn key(&self, address: &str) -> Option<SealingKey> {
        self.learned.keys.get(address).copied()
    }

    pub fn learn_key(&mut self, address: &str, key: SealingKey) {
        self.changed |= self.learned.keys.insert(address.to_owned(), key) != Some(key);
    }

    pub fn is_udp_blocked(&self) -> bool {
        self.learned.udp_blocked
    }

    pub fn set_udp_blocked(&mut self, blocked: bool) {
        self.changed |= std::mem::replace(&mut self.learned.udp_blocked, blocked) != blocked;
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
            stored.abs_diff(now) <= Self::NOTICEABLE.max(stored / 4)
        };
        if !self.learned.round_trip_ms.is_some_and(is_near) {
            self.learned.round_trip_ms = now.as_millis().try_into().ok();
            self.changed = true;
        }
    }

    pub fn take_learned(&mut self) -> Option<Learned> {
        std::mem::take(&mut self.changed).then(|| self.learned.clone())
    }
}
