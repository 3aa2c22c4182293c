//! The gateways that have called this server lately, which is how they find each other, and tell one
//! that has stopped from one that they cannot reach.
//!
//! Each call renews its gateway's lease. The others stop waiting for one whose lease has lapsed, and may
//! promise a nonce that a claim in its last batches would take. So the replica refuses those batches.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tally_api::pb::{
    LastBlock, RosterEntries, RosterEntry,
    roster_server::{self, RosterServer},
};
use tally_timing::{GATEWAY_LEASE, RESTART};
use tonic::{Request, Response, Status};

use crate::{Caller, Peer, Role};

pub const CALLERS: &[Role] = &[Role::Gateway];
const ENTRY_LIFE: Duration = RESTART.saturating_mul(2);
const MAX_ENTRY_BYTES: usize = 1024;

pub struct Roster {
    hear_of_call: Box<dyn Fn(u32, Option<LastBlock>) + Send + Sync>,
    started: Instant,
    entries: Mutex<BTreeMap<u32, (RosterEntry, Instant)>>,
    leases: Mutex<BTreeMap<u32, Lease>>,
}

struct Lease {
    renewed: Instant,
    /// How often it had lapsed by then.
    lapsed: u64,
}

impl Lease {
    fn lapses(&self, now: Instant) -> u64 {
        self.lapsed + u64::from(now > self.renewed + GATEWAY_LEASE)
    }

    fn renew(&mut self, now: Instant) {
        (self.lapsed, self.renewed) = (self.lapses(now), now);
    }
}

impl Roster {
    /// Each call is passed on as it comes, with its gateway's word on its newest block.
    pub fn new(hear_of_call: impl Fn(u32, Option<LastBlock>) + Send + Sync + 'static) -> Self {
        Self {
            hear_of_call: Box::new(hear_of_call),
            started: Instant::now(),
            entries: Mutex::default(),
            leases: Mutex::default(),
        }
    }

    pub fn service(self: Arc<Self>) -> RosterServer<Self> {
        RosterServer::from_arc(self).max_decoding_message_size(MAX_ENTRY_BYTES)
    }

    /// How often the gateway's lease has lapsed so far. It has held throughout while this stays the same.
    pub fn lapses(&self, gateway: u32) -> u64 {
        (self.leases.lock().get(&gateway)).map_or(0, |it| it.lapses(Instant::now()))
    }
}

#[tonic::async_trait]
impl roster_server::Roster for Roster {
    async fn exchange(
        &self,
        request: Request<RosterEntry>,
    ) -> Result<Response<RosterEntries>, Status> {
        let (now, gateway) = (Instant::now(), Peer::of(&request)?.index);
        let from = request.extensions().get::<Caller>().map(|it| it.address);
        let mut entry = RosterEntry {
            gateway,
            ..request.into_inner()
        };
        (self.hear_of_call)(gateway, entry.last_block.take());
        if let (Ok(own), Some(from)) = (entry.address.parse::<SocketAddr>(), from)
            && own.ip().is_unspecified()
        {
            entry.address = SocketAddr::new(from.ip().to_canonical(), own.port()).to_string();
        }
        let first = Lease {
            renewed: now,
            lapsed: 0,
        };
        let mut leases = self.leases.lock();
        leases.entry(gateway).or_insert(first).renew(now);
        let mut known = self.entries.lock();
        known.insert(gateway, (entry, now));
        known.retain(|_, (_, heard)| now < *heard + ENTRY_LIFE);
        let ms_since =
            |then: Instant| Some((now - then).as_millis().try_into().unwrap_or(u32::MAX));
        let entries = known.values().map(|(entry, heard)| RosterEntry {
            silent_ms: ms_since(*heard),
            ..entry.clone()
        });
        let former = leases.iter().filter(|(it, _)| !known.contains_key(it));
        let former = former.map(|(&gateway, lease)| RosterEntry {
            gateway,
            silent_ms: ms_since(lease.renewed),
            ..RosterEntry::default()
        });
        Ok(Response::new(RosterEntries {
            entries: entries.collect(),
            former: former.collect(),
            running_ms: ms_since(self.started),
        }))
    }
}
