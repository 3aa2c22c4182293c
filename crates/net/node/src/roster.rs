//! The gateways that have called this server lately, which is how they find each other, and tell one
//! that has stopped from one that they cannot reach.

use std::{
    collections::BTreeMap,
    net::SocketAddr,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tally_api::pb::{
    RosterEntries, RosterEntry,
    roster_server::{self, RosterServer},
};
use tally_timing::RESTART;
use tonic::{Request, Response, Status};

use crate::{Caller, Peer, Role};

pub const CALLERS: &[Role] = &[Role::Gateway];
const ENTRY_LIFE: Duration = RESTART.saturating_mul(2);
const MAX_ENTRY_BYTES: usize = 1024;

#[derive(Default)]
pub struct Roster(Mutex<BTreeMap<u32, (RosterEntry, Instant)>>);

pub fn service() -> RosterServer<Roster> {
    RosterServer::new(Roster::default()).max_decoding_message_size(MAX_ENTRY_BYTES)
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
        if let (Ok(own), Some(from)) = (entry.address.parse::<SocketAddr>(), from)
            && own.ip().is_unspecified()
        {
            entry.address = SocketAddr::new(from.ip().to_canonical(), own.port()).to_string();
        }
        let mut known = self.0.lock();
        known.insert(gateway, (entry, now));
        known.retain(|_, (_, heard)| now < *heard + ENTRY_LIFE);
        let entries = known.values().map(|(entry, heard)| RosterEntry {
            silent_ms: Some((now - *heard).as_millis() as u32),
            ..entry.clone()
        });
        let entries = entries.collect();
        Ok(Response::new(RosterEntries { entries }))
    }
}
