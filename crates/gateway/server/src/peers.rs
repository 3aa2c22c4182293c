//! The links to the other gateways, and how they are found.

use std::{
    collections::BTreeMap,
    sync::Arc,
    time::{Duration, Instant},
};

use anyhow::Result;
use tally_api::pb::{
    Bulletin, LastBlock, RosterEntry, TellResponse,
    roster_client::RosterClient,
    standby_client::StandbyClient,
    standby_server::{self, StandbyServer},
};
use tally_gateway_machine::{
    Figures, RosterAnswer,
    limits::{ROSTER_PERIOD, TICK},
};
use tally_node::{NodeFolder, Peer, Role, Tls, threads};
use tally_timing::{SLOWEST_ANSWER, STALL};
use tokio::{
    sync::{Semaphore, broadcast, watch},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_stream::{StreamExt, wrappers::BroadcastStream};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Request, Response, Status, Streaming, transport::Channel};

use crate::driver::{Inbox, Input};

/// For each peer, each way. A window of copies fits, one in each. A link that is further behind loses some.
const QUEUED_BULLETINS: usize = 4096;
/// One with the largest job.
const MAX_BULLETIN_BYTES: usize = 2 * tally_api::MAX_MESSAGE_BYTES;
/// Added with each block, so that a fast crystal does not add up.
const DRIFT_PER_BLOCK: Duration = Duration::from_millis(1);

struct Outgoing {
    address: String,
    bulletins: broadcast::Sender<Bulletin>,
    _task: AbortOnDropHandle<()>,
}

pub(crate) struct Peers {
    tls: Tls,
    zone: String,
    /// Those that node.toml lists are dialled as it says, whatever a roster does.
    listed: Vec<RosterEntry>,
    links: BTreeMap<u32, Outgoing>,
    first_block: Option<(u64, Instant)>,
    /// Its chain clock, and by when it was closed.
    last_block: watch::Sender<Option<(u64, Instant)>>,
    _asking: JoinSet<()>,
}

impl Peers {
    /// Every gateway that is found comes to the inbox, at once if node.toml lists it.
    pub fn new(
        folder: &NodeFolder,
        inbox: &Inbox,
        figures: &watch::Receiver<Figures>,
    ) -> Result<Self> {
        let config = &folder.config;
        let entry = |(gateway, address): (u32, &String)| RosterEntry {
            gateway,
            address: address.clone(),
            zone: config.zone_of(address).to_owned(),
            ..RosterEntry::default()
        };
        let mut listed: Vec<_> = (0..).zip(&config.gateways).map(entry).collect();
        listed.retain(|it| !it.address.is_empty());
        _ = inbox.send(Input::Listed(listed.clone()));
        // A list that ends before this gateway's own place has closed up over a revoked one.
        if config.gateways.len() <= config.index as usize {
            listed.clear();
        }
        let own = RosterEntry {
            gateway: config.index,
            address: (config.gateways.get(config.index as usize).cloned())
                .or(config.listen.map(|it| it.to_string()))
                .unwrap_or_default(),
            zone: config.zone.clone(),
            ..RosterEntry::default()
        };
        let (mut asking, last_block) = (JoinSet::new(), watch::Sender::new(None));
        let channels = (folder.tls).channels(Role::Replica, &folder.replica_places())?;
        for (replica, channel) in channels.into_iter().enumerate() {
            asking.spawn(keep_asking(
                replica,
                channel,
                own.clone(),
                last_block.subscribe(),
                figures.clone(),
                inbox.clone(),
            ));
        }
        Ok(Self {
            tls: folder.tls.clone(),
            zone: config.zone.clone(),
            listed,
            links: BTreeMap::new(),
            first_block: None,
            last_block,
            _asking: asking,
        })
    }

    /// A stream may begin with blocks that were closed long ago. So a block's age is known only once the
    /// chain has been seen to move for a while, by its clock and by this machine's.
    pub fn block_came(&mut self, now: Instant, clock_ms: u64) {
        let (first_ms, first_came) = *self.first_block.get_or_insert((clock_ms, now));
        let has_moved = now >= first_came + STALL
            && u128::from(clock_ms.saturating_sub(first_ms)) >= STALL.as_millis();
        let last = *self.last_block.borrow();
        if has_moved && last.is_none_or(|it| it.0 < clock_ms) {
            let closed = closed_by(last, now, clock_ms);
            self.last_block.send_replace(Some((clock_ms, closed)));
        }
    }

    /// Dials a gateway that is new or has moved, and then says whether it shares this one's zone.
    pub fn meet(&mut self, found: &RosterEntry) -> Option<bool> {
        let listed = self.listed.iter().find(|it| it.gateway == found.gateway);
        let entry = listed.unwrap_or(found);
        let peer = Peer::gateway(entry.gateway);
        let is_known = (self.links.get(&peer.index)).is_some_and(|it| it.address == entry.address);
        if is_known || peer == self.tls.peer() {
            return None;
        }
        let others = threads::others();
        let _away_from_home = others.enter();
        let channel = (self.tls.channel(peer, &entry.address))
            .inspect_err(|error| tracing::warn!(%peer, %error, "cannot dial a gateway"));
        let (bulletins, _) = broadcast::channel(QUEUED_BULLETINS);
        let task = tokio::spawn(keep_telling(channel.ok()?, bulletins.clone()));
        let link = Outgoing {
            address: entry.address.clone(),
            bulletins,
            _task: AbortOnDropHandle::new(task),
        };
        self.links.insert(peer.index, link);
        Some(entry.zone == self.zone)
    }

    pub fn send(&self, peer: u32, bulletin: Bulletin) {
        (self.links.get(&peer)).inspect(|link| _ = link.bulletins.send(bulletin));
    }
}

/// A close may lie in a log through a whole outage. The clock of the `last` block before it shows that.
fn closed_by(last: Option<(u64, Instant)>, came: Instant, clock_ms: u64) -> Instant {
    let by_clock = last.and_then(|(last_ms, closed)| {
        closed.checked_add(Duration::from_millis(clock_ms - last_ms) + DRIFT_PER_BLOCK)
    });
    by_clock.map_or(came, |it| it.min(came))
}

async fn keep_asking(
    replica: usize,
    channel: Channel,
    mut own: RosterEntry,
    last_block: watch::Receiver<Option<(u64, Instant)>>,
    figures: watch::Receiver<Figures>,
    inbox: Inbox,
) {
    let mut client = RosterClient::new(channel);
    loop {
        // Timed from the call's start, so that a long round trip does not let the lease lapse.
        let (asked, next_call) = (Instant::now(), sleep(ROSTER_PERIOD));
        own.last_block = last_block.borrow().map(|(clock_ms, closed)| LastBlock {
            clock_ms,
            age_ms: closed.elapsed().as_millis() as u64,
        });
        own.has_promises = figures.borrow().has_promises;
        if let Ok(Ok(answer)) = timeout(SLOWEST_ANSWER, client.exchange(own.clone())).await {
            _ = inbox.send(Input::Roster(RosterAnswer {
                replica,
                asked,
                roster: answer.into_inner(),
            }));
        }
        next_call.await;
    }
}

async fn keep_telling(peer: Channel, bulletins: broadcast::Sender<Bulletin>) {
    let mut client = StandbyClient::new(peer);
    loop {
        let stream = BroadcastStream::new(bulletins.subscribe()).filter_map(Result::ok);
        if let Err(status) = client.tell(stream).await {
            tracing::debug!(%status, "a stream to a gateway ended");
        }
        sleep(2 * TICK).await;
    }
}

pub(crate) struct Standby(Inbox);

pub(crate) fn service(inbox: Inbox) -> StandbyServer<Standby> {
    StandbyServer::new(Standby(inbox)).max_decoding_message_size(MAX_BULLETIN_BYTES)
}

#[tonic::async_trait]
impl standby_server::Standby for Standby {
    async fn tell(
        &self,
        request: Request<Streaming<Bulletin>>,
    ) -> Result<Response<TellResponse>, Status> {
        let from = Peer::require(&request, &[Role::Gateway])?.index;
        let (mut bulletins, room) = (
            request.into_inner(),
            Arc::new(Semaphore::new(QUEUED_BULLETINS)),
        );
        while let Some(bulletin) = bulletins.message().await?
            && let Ok(room) = room.clone().acquire_owned().await
        {
            _ = self.0.send(Input::Bulletin(from, bulletin, room));
        }
        Ok(Response::new(TellResponse {}))
    }
}

#[cfg(test)]
mod tests {
    use tally_protocol::ChainTime;

    use super::*;

    #[test]
    fn a_block_that_comes_late_is_as_old_as_its_clock_says_unless_that_has_leapt() {
        let (start, ms) = (Instant::now(), Duration::from_millis);
        let closed =
            |clock_ms, came| closed_by(Some((9000, start)), start + came, clock_ms) - start;
        assert_eq!(closed(9125, ms(100)), ms(100));
        assert_eq!(closed(9125, ms(8000)), ms(126));
        let leapt = ChainTime::from(9125).after_a_leap();
        assert_eq!(closed(leapt.into(), ms(8000)), ms(8000));
    }
}
