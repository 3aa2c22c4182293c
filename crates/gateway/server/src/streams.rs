//! The three streams to the replicas: blocks, accounts and offers. The machine says when to open one.

use std::{sync::Arc, time::Instant};

use anyhow::Result;
use http_body_util::BodyExt;
use tally_api::{
    BlockSummary, Refusal, adopt_charter,
    pb::{self, replica_client::ReplicaClient, tally_client::TallyClient},
};
use tally_gateway_machine::{Block, StreamId};
use tally_node::{LastHeader, NodeFolder, Peer, Tls, threads};
use tally_protocol::HeaderChecker;
use tally_timing::{HICCUP, RETRY_PAUSE};
use tokio::{
    sync::{Semaphore, mpsc},
    task::{JoinSet, spawn_blocking},
    time::sleep,
};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, body::Body, codegen::http::Response, transport::Channel};
use tower::ServiceExt;

use crate::{
    copies::Copies,
    driver::{Inbox, Input},
    mirrors::Mirrors,
};

/// A smaller summary is checked in place, in about half a millisecond.
const SUMMARY_BYTES_IN_PLACE: usize = 1 << 20;
/// After a page of accounts, the stream rests this many times as long as the machine took to get to it and
/// merge it. So a snapshot takes at most a quarter of the machine's time, and less while that is busy.
const REST_PER_PAGE: u32 = 3;
/// Blocks that the machine has not taken yet.
const QUEUED_MESSAGES: usize = 2;
/// Well within the silence after which the machine leaves a feed.
const TELL_OF_BYTES_EVERY: std::time::Duration = HICCUP.saturating_mul(2);

/// One kind of stream. Each has its own connections, so that none waits behind another's bytes.
struct Kind {
    replicas: Vec<Channel>,
    open: Option<AbortOnDropHandle<()>>,
}

impl Kind {
    fn new(folder: &NodeFolder, channel: fn(&Tls, Peer, &str) -> Result<Channel>) -> Result<Self> {
        let places = (0..).zip(folder.replica_places());
        let replicas = places.map(|(index, at)| channel(&folder.tls, Peer::replica(index), &at));
        Ok(Self {
            replicas: replicas.collect::<Result<_>>()?,
            open: None,
        })
    }

    fn channel(&self, replica: usize, mirror: Option<&Channel>) -> Channel {
        mirror.unwrap_or_else(|| &self.replicas[replica]).clone()
    }

    fn client(&self, replica: usize, mirror: Option<&Channel>) -> ReplicaClient<Channel> {
        tally_node::client!(ReplicaClient, self.channel(replica, mirror))
    }

    fn start(
        &mut self,
        inbox: &Inbox,
        stream: StreamId,
        work: impl Future<Output = Result<()>> + Send + 'static,
    ) {
        let inbox = inbox.clone();
        self.open = Some(AbortOnDropHandle::new(threads::others().spawn(
            async move {
                let leader = work
                    .await
                    .err()
                    .and_then(|error| match error.downcast::<Status>() {
                        Ok(status) => {
                            tracing::debug!(%status, "a stream from a replica ended");
                            Refusal::from(status).leader
                        }
                        Err(error) => {
                            tracing::error!(%error, "a replica sent what does not check");
                            None
                        }
                    });
                _ = inbox.send(Input::StreamEnded(stream, leader));
            },
        )));
    }
}

pub(crate) fn feed_channel(tls: &Tls, server: Peer, address: &str) -> Result<Channel> {
    let endpoint = tls.endpoint(server, address)?;
    Ok(endpoint.with_small_frames().connect_lazy())
}

/// Tells the machine while a feed's bytes arrive, since a whole block may take long.
fn watch(body: Body, inbox: Inbox, stream: StreamId) -> Body {
    let mut told = Instant::now();
    Body::new(body.map_frame(move |frame| {
        if told.elapsed() >= TELL_OF_BYTES_EVERY {
            told = Instant::now();
            _ = inbox.send(Input::FeedBytes(stream));
        }
        frame
    }))
}

pub(crate) struct Streams {
    inbox: Inbox,
    headers: Arc<HeaderChecker>,
    last_header: LastHeader,
    blocks: Kind,
    accounts: Kind,
    offers: Kind,
    pub copies: Copies,
    _warming: JoinSet<()>,
    /// The credit bounds its batches, and a stream that takes nothing is soon replaced.
    offered: mpsc::UnboundedSender<pb::Offered>,
}

impl Streams {
    pub fn new(folder: &NodeFolder, inbox: Inbox) -> Result<Self> {
        let blocks = Kind::new(folder, feed_channel)?;
        let offers = Kind::new(folder, Tls::channel)?;
        let mut warming = JoinSet::new();
        for replica in blocks.replicas.iter().chain(&offers.replicas) {
            warming.spawn(keep_connected(replica.clone()));
        }
        let last_header = LastHeader::of(folder);
        warming.spawn(last_header.clone().keep_saving(folder.path().into()));
        warming.spawn(tally_node::witness::task(folder)?);
        Ok(Self {
            last_header,
            _warming: warming,
            // These connections carry nothing else, unless a follower relays the offers.
            copies: Copies::new(offers.replicas.clone()),
            inbox,
            headers: Arc::new(HeaderChecker::new(folder.keyring().clone())),
            blocks,
            accounts: Kind::new(folder, Tls::channel)?,
            offers,
            offered: mpsc::unbounded_channel().0,
        })
    }

    pub fn follow(
        &mut self,
        stream: StreamId,
        replica: usize,
        mirrors: &Mirrors,
        request: pb::FollowRequest,
    ) {
        let mirror = mirrors.get(replica).map(|it| &it.blocks);
        let (channel, inbox) = (self.blocks.channel(replica, mirror), self.inbox.clone());
        let watched = channel.map_response({
            let inbox = inbox.clone();
            move |response: Response<Body>| response.map(|body| watch(body, inbox, stream))
        });
        let mut client = tally_node::client!(ReplicaClient, watched);
        let (headers, room) = (
            self.headers.clone(),
            Arc::new(Semaphore::new(QUEUED_MESSAGES)),
        );
        let last_header = self.last_header.clone();
        let request = last_header.shown_in(request, headers.keyring());
        self.blocks.start(&self.inbox, stream, async move {
            let mut summaries = client.follow(request).await?.into_inner();
            while let Some(summary) = summaries.message().await? {
                adopt_charter(headers.keyring(), &summary.charter)?;
                let is_small =
                    summary.accepted.len() + summary.notes.len() + summary.requirements.len()
                        <= SUMMARY_BYTES_IN_PLACE;
                let headers = headers.clone();
                let check = move || Block::check(&headers, BlockSummary::try_from(summary)?);
                let block = match is_small {
                    true => check()?,
                    false => spawn_blocking(check).await??,
                };
                last_header.note(block.header());
                _ = inbox.send(Input::Block(
                    block.into(),
                    room.clone().acquire_owned().await?,
                ));
                threads::end_nap();
            }
            Ok(())
        });
    }

    pub fn load_accounts(
        &mut self,
        stream: StreamId,
        replica: usize,
        mirrors: &Mirrors,
        request: pb::AccountsRequest,
    ) {
        let mirror = mirrors.get(replica).map(|it| &it.accounts);
        let (mut client, inbox) = (self.accounts.client(replica, mirror), self.inbox.clone());
        let room = Arc::new(Semaphore::new(1));
        self.accounts.start(&self.inbox, stream, async move {
            let mut pages = client.accounts(request).await?.into_inner();
            while let Some(page) = pages.message().await? {
                let given = Instant::now();
                _ = inbox.send(Input::Accounts(
                    stream,
                    page,
                    room.clone().acquire_owned().await?,
                ));
                drop(room.acquire().await?);
                sleep((given.elapsed() * REST_PER_PAGE).min(HICCUP)).await;
            }
            _ = inbox.send(Input::AccountsLoaded(stream));
            Ok(())
        });
    }

    pub fn open_offers(&mut self, stream: StreamId, replica: usize) {
        let (mut client, inbox) = (self.offers.client(replica, None), self.inbox.clone());
        let (offered, queue) = mpsc::unbounded_channel();
        self.offered = offered;
        self.offers.start(&self.inbox, stream, async move {
            let mut grants = client
                .offer(UnboundedReceiverStream::new(queue))
                .await?
                .into_inner();
            while let Some(grant) = grants.message().await? {
                _ = inbox.send(Input::Grant(stream, grant));
            }
            Ok(())
        });
    }

    pub fn offer(&self, mut offered: pb::Offered) {
        self.copies.send(&mut offered);
        _ = self.offered.send(offered);
    }
}

/// A channel dials only when it is used, and a failover should not wait for a handshake.
async fn keep_connected(replica: Channel) {
    let mut client = TallyClient::new(replica);
    loop {
        _ = client.get_header(pb::GetHeaderRequest::default()).await;
        sleep(RETRY_PAUSE).await;
    }
}
