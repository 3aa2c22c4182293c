//! What a phone stores. It names gateways by their addresses, where its machine knows their places.

use std::{collections::BTreeMap, mem, net::SocketAddr, sync::Arc, time::Duration};

use serde::{Deserialize, Serialize};
use tally_api::{
    CallBody,
    datagram::{DatagramCall, MAX_LEAD, unix_time},
    pb,
};
use tally_health::Rest;
use tally_protocol::{SealingKey, SignedCharter};

use crate::{
    Gateways,
    machine::{Known, Machine},
    sockets,
};

/// Below this, a change of round trip is not worth a write. It is a third of a steady phone's margin.
const NOTICEABLE: Duration = Duration::from_millis(10);
/// A phone asks for the directory again after this long.
const DIRECTORY_LIFE: Duration = Duration::from_secs(24 * 3600);
const MAX_ZONE_BYTES: usize = 32;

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
    /// An answer has come late, so this many more of its payments send a scout.
    wary_payments: u8,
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
            wary_payments: 0,
            clock_offset_ms,
            ..self.clone()
        }
    }
}

pub(crate) struct Storage {
    learned: Learned,
    changed: bool,
    gateways: Gateways,
}

impl Storage {
    pub fn new(learned: Learned, gateways: Gateways) -> Self {
        for (address, earlier) in &learned.hosts {
            sockets::remember(address, earlier);
        }
        Self {
            learned,
            changed: false,
            gateways,
        }
    }

    /// For one that began with more than the phone has stored.
    pub fn mark_changed(&mut self) {
        self.changed = true;
    }

    fn set<T: PartialEq>(&mut self, field: fn(&mut Learned) -> &mut T, value: T) {
        let field = field(&mut self.learned);
        self.changed |= *field != value;
        *field = value;
    }

    /// What the machine starts from.
    pub fn known(&self) -> Known {
        let learned = &self.learned;
        let rest = |(server, address)| {
            let &(until, length) = learned.rests.get(address)?;
            let [until, length] = [until, length].map(Duration::from_secs);
            Some((server, Rest { until, length }))
        };
        let servers = 0..self.gateways.list.len();
        Known {
            seed: learned.seed.unwrap_or_else(rand::random),
            round_trip: (learned.round_trip_ms).map(|ms| Duration::from_millis(ms.into())),
            udp_blocked: learned.udp_blocked,
            udp_is_sure: learned.udp_is_sure,
            loses_replies: learned.loses_replies,
            wary_payments: learned.wary_payments,
            zones: self.zones(),
            has_directory: !self.wants_directory(),
            rests: self
                .gateways
                .addresses()
                .enumerate()
                .filter_map(rest)
                .collect(),
            keyless: servers.filter(|&it| self.key(it).is_none()).collect(),
        }
    }

    pub fn key(&self, server: usize) -> Option<SealingKey> {
        let (dialer, listed) = &self.gateways.list[server];
        let told = self.learned.keys.get(&*dialer.address).copied();
        told.filter(|key| !self.gateways.is_former(key)).or(*listed)
    }

    pub fn learn_key(&mut self, machine: &mut Machine, server: usize, key: SealingKey) {
        if self.key(server) != Some(key) {
            let address = self.gateways.list[server].0.address.to_string();
            self.changed |= self.learned.keys.insert(address, key) != Some(key);
            machine.handle_key(server);
        }
    }

    pub fn for_datagram(&self, body: CallBody) -> DatagramCall {
        DatagramCall {
            body,
            sealed_at: self.gateway_time(),
            wants_directory: self.wants_directory(),
        }
    }

    fn gateway_time(&self) -> Duration {
        let ms = unix_time().as_millis() as u64;
        Duration::from_millis(ms.saturating_add_signed(self.learned.clock_offset_ms))
    }

    fn wants_directory(&self) -> bool {
        unix_time().abs_diff(Duration::from_secs(self.learned.zones_at)) > DIRECTORY_LIFE
    }

    /// It takes zones only, and only for the gateways that the phone was given.
    pub fn learn_directory(&mut self, machine: &mut Machine, directory: pb::Directory) {
        // The reading has aged on its way, which errs on the side that gateways forgive.
        let told = Duration::from_millis(directory.now_ms);
        if self.gateway_time().abs_diff(told) > MAX_LEAD / 2 {
            let offset = (directory.now_ms as i64).saturating_sub(unix_time().as_millis() as i64);
            self.set(|it| &mut it.clock_offset_ms, offset);
        }
        let (listed, count) = (&directory.gateways, self.gateways.list.len());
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
        let zones: BTreeMap<_, _> = self
            .gateways
            .addresses()
            .enumerate()
            .filter_map(zone)
            .collect();
        if !zones.is_empty() {
            self.set(|it| &mut it.zones, zones);
        }
        machine.handle_directory(self.zones(), listed.len());
        if self.wants_directory() {
            self.set(|it| &mut it.zones_at, unix_time().as_secs());
        }
    }

    fn zones(&self) -> Option<Arc<[usize]>> {
        let zones = Some(&self.learned.zones).filter(|it| !it.is_empty())?;
        let names = Vec::from_iter(self.gateways.addresses().map(|it| zones.get(it)));
        let first_in = |name: &Option<_>| name.and(names.iter().position(|it| it == name));
        let number = |(index, name)| first_in(name).unwrap_or(index);
        Some(names.iter().enumerate().map(number).collect())
    }

    /// Brings it up to date with what the machine knows.
    pub fn learned(&mut self, known: Known) -> &Learned {
        self.set(|it| &mut it.seed, Some(known.seed));
        self.set(|it| &mut it.udp_blocked, known.udp_blocked);
        self.set(|it| &mut it.udp_is_sure, known.udp_is_sure);
        self.set(|it| &mut it.loses_replies, known.loses_replies);
        self.set(|it| &mut it.wary_payments, known.wary_payments);
        let stored = (self.learned.round_trip_ms).map(|ms| Duration::from_millis(ms.into()));
        if let Some(now) = known.round_trip
            && stored.is_none_or(|it| it.abs_diff(now) > NOTICEABLE.max(it / 32))
        {
            self.set(|it| &mut it.round_trip_ms, now.as_millis().try_into().ok());
        }
        let rests = known.rests.into_iter().map(|(server, rest)| {
            let address = self.gateways.list[server].0.address.to_string();
            (address, (rest.until.as_secs(), rest.length.as_secs()))
        });
        self.set(|it| &mut it.rests, rests.collect());
        if let Some(charter) = self.gateways.trust.keyring().and_then(|it| it.charter()) {
            self.set(|it| &mut it.charter, Some(charter));
        }
        let host = |address: &str| {
            let mut found = sockets::known(address);
            // A name server that only rotates its answers must not cost a write.
            found.sort_unstable();
            (!found.is_empty()).then(|| (address.to_owned(), found))
        };
        let hosts = self.gateways.addresses().filter_map(host).collect();
        self.set(|it| &mut it.hosts, hosts);
        &self.learned
    }

    /// The same, if it has changed since this was last asked.
    pub fn take_learned(&mut self, known: Known) -> Option<Learned> {
        self.learned(known);
        mem::take(&mut self.changed).then(|| self.learned.clone())
    }
}
