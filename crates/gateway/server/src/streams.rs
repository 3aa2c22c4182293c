//! The two streams to the replicas: watches and offers. The machine says when to open one.

use std::{sync::Arc, time::Instant};

use anyhow::Result;
use http_body_util::BodyExt;
use parking_lot::Mutex;
use tally_api::{
    Refusal, adopt_charter,
    pb::{self, replica_client::ReplicaClient, watches_client::WatchesClient},
};
use tally_gateway_machine::{Slice, StreamId};
use tally_node::{Endpoint, LastHeader, NodeFolder, Peer, WarmChannel, threads};
use tally_protocol::HeaderChecker;
use tally_timing::HICCUP;
use tokio::{
    sync::{Semaphore, mpsc},
    task::{JoinSet, spawn_blocking},
};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Status, body::Body, codegen::http::Response};
use tower::ServiceExt;

use crate::{
    copies::Copies,
    driver::{Inbox, Input},
};

/// A smaller slice is checked in place, in about half a millisecond.
const SLICE_BYTES_IN_PLACE: usize = 1 << 19;
/// Slices that the machine has not taken yet: the rows of a turn of its own, and a block.
const QUEUED_SLICES: usize = 8;
/// Well within the silence after which the machine leaves a feed.
const TELL_OF_BYTES_EVERY: std::time::Duration = HICCUP.checked_div(2).unwrap();

/// Why the gateway gets no blocks, if only the operator can mend that. The next slice clears it.
pub(crate) type FeedAlarm = Arc<Mutex<Option<String>>>;

fn alarm_for(replica: usize, status: &Status) -> Option<String> {
    let replica = Peer::replica(replica as u32);
    (status.code() == Code::Unimplemented).then(|| {
        format!(
            "it gets no blocks, since {replica} runs an older program: upgrade the replicas first"
        )
    })
}

/// One kind of stream. Each has its own connections, so that none waits behind another's bytes.
struct Kind {
    replicas: Vec<WarmChannel>,
    open: Option<AbortOnDropHandle<()>>,
}

impl Kind {
    fn new(folder: &NodeFolder, adapt: fn(Endpoint) -> Endpoint) -> Result<Self> {
        let places = (0..).zip(folder.replica_places());
        let endpoints =
            places.map(|(index, at)| folder.tls.quiet_endpoint(Peer::replica(index), &at));
        let replicas = endpoints.map(|it| Ok(WarmChannel::new(adapt(it?))));
        Ok(Self {
            replicas: replicas.collect::<Result<_>>()?,
            open: None,
        })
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

/// Tells the machine while a feed's bytes arrive, since a whole block may take long.
fn meter(body: Body, inbox: Inbox, stream: StreamId) -> Body {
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
    slices: Kind,
    pub alarm: FeedAlarm,
    /// The machine ends no watch before its answer, which bounds them.
    interests: mpsc::UnboundedSender<pb::Interest>,
    offers: Kind,
    pub copies: Copies,
    _tasks: JoinSet<()>,
    /// The credit bounds its batches, and a stream that takes nothing is soon replaced.
    offered: mpsc::UnboundedSender<pb::Offered>,
}

impl Streams {
    pub fn new(folder: &NodeFolder, inbox: Inbox) -> Result<Self> {
        let slices = Kind::new(folder, Endpoint::with_small_frames)?;
        let offers = Kind::new(folder, |it| it)?;
        let mut tasks = JoinSet::new();
        let last_header = LastHeader::of(folder);
        tasks.spawn(last_header.clone().run(folder.clone()));
        tasks.spawn(tally_node::observer::task(folder)?);
        Ok(Self {
            last_header,
            _tasks: tasks,
            // These connections carry nothing else, unless a follower relays the offers.
            copies: Copies::new(offers.replicas.clone()),
            inbox,
            headers: Arc::new(HeaderChecker::new(folder.keyring().clone())),
            slices,
            alarm: FeedAlarm::default(),
            interests: mpsc::unbounded_channel().0,
            offers,
            offered: mpsc::unbounded_channel().0,
        })
    }

    pub fn watch(&mut self, stream: StreamId, replica: usize, opening: Vec<pb::Interest>) {
        let (channel, inbox) = (
            self.slices.replicas[replica].for_stream(),
            self.inbox.clone(),
        );
        let metered = channel.map_response({
            let inbox = inbox.clone();
            move |response: Response<Body>| response.map(|body| meter(body, inbox, stream))
        });
        let mut client = tally_node::client!(WatchesClient, metered);
        let (headers, last_header) = (self.headers.clone(), self.last_header.clone());
        let (interests, queue) = mpsc::unbounded_channel();
        self.interests = interests;
        for mut interest in opening {
            let shown = |it| last_header.shown_in_opening(it, headers.keyring());
            interest.opening = interest.opening.map(shown);
            self.tell(interest);
        }
        let alarm = self.alarm.clone();
        self.slices.start(&self.inbox, stream, async move {
            let room = Arc::new(Semaphore::new(QUEUED_SLICES));
            let interests = UnboundedReceiverStream::new(queue);
            let opened = client.watch(interests).await.inspect_err(|status| {
                let mut alarm = alarm.lock();
                *alarm = alarm.take().or_else(|| alarm_for(replica, status));
            });
            let mut slices = opened?.into_inner();
            while let Some(slice) = slices.message().await? {
                *alarm.lock() = None;
                let mut bytes = 0;
                if let Some(cut) = &slice.block {
                    adopt_charter(headers.keyring(), &cut.charter)?;
                    bytes = cut.accepted.len() + cut.notes.len() + cut.requirements.len();
                }
                let headers = headers.clone();
                let check = move || Slice::check(&headers, slice);
                let slice = match bytes <= SLICE_BYTES_IN_PLACE {
                    true => check()?,
                    false => spawn_blocking(check).await??,
                };
                slice.block().inspect(|it| last_header.note(it.header()));
                let room = room.clone().acquire_owned().await?;
                _ = inbox.send(Input::Slice(stream, slice.into(), room));
                threads::end_nap();
            }
            Ok(())
        });
    }

    pub fn tell(&self, interest: pb::Interest) {
        _ = self.interests.send(interest);
    }

    pub fn open_offers(&mut self, stream: StreamId, replica: usize) {
        let mut client =
            tally_node::client!(ReplicaClient, self.offers.replicas[replica].for_stream());
        let inbox = self.inbox.clone();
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
