//! Sends each batch straight to the followers too, while the leader asks for that. The leader then
//! only names the batch to them, and its links carry next to nothing.
//!
//! Nothing here waits or retries: a follower that was sent no copy gets the batch from the leader.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Instant,
};

use parking_lot::Mutex;
use tally_api::pb::{Copied, Offered, replica_client::ReplicaClient};
use tally_node::{WarmChannel, threads};
use tally_timing::{LATEST_COPY, RETRY_PAUSE};
use tokio::{sync::mpsc, time::sleep};
use tokio_stream::wrappers::UnboundedReceiverStream;
use tokio_util::task::AbortOnDropHandle;
use tonic::{Status, transport::Channel};

pub(crate) struct Copies {
    replicas: Vec<WarmChannel>,
    /// Bit `i` stands for replica `i`.
    wanted: u32,
    /// A stream stays once it is there, since a copy that was promised must still go out.
    followers: BTreeMap<usize, (Shared, AbortOnDropHandle<()>)>,
}

/// Absent while no stream is open.
type Shared = Arc<Mutex<Option<Stream>>>;

struct Stream {
    queue: mpsc::UnboundedSender<Copied>,
    /// When each copy was queued that has not been answered.
    unanswered: VecDeque<Instant>,
}

impl Copies {
    pub fn new(replicas: Vec<WarmChannel>) -> Self {
        Self {
            replicas,
            wanted: 0,
            followers: BTreeMap::new(),
        }
    }

    pub fn send_to(&mut self, followers: u32) {
        self.wanted = followers;
        for index in (0..self.replicas.len()).filter(|it| followers >> it & 1 == 1) {
            self.followers.entry(index).or_insert_with(|| {
                let stream = Shared::default();
                let kept = keep_open(self.replicas[index].clone(), stream.clone());
                (
                    stream,
                    AbortOnDropHandle::new(threads::others().spawn(kept)),
                )
            });
        }
    }

    /// Notes in `offered` who was sent its entries. A follower whose copies are late is left out,
    /// which also bounds what waits for it.
    pub fn send(&self, offered: &mut Offered) {
        let now = Instant::now();
        let is_prompt =
            |it: &&mut Stream| (it.unanswered.front()).is_none_or(|at| now < *at + LATEST_COPY);
        for (index, (stream, _)) in
            (self.followers.iter()).filter(|(it, _)| self.wanted >> *it & 1 == 1)
        {
            if let Some(stream) = stream.lock().as_mut().filter(is_prompt) {
                for entry in offered.entries.iter().cloned() {
                    _ = stream.queue.send(Copied { entry });
                    stream.unanswered.push_back(now);
                }
                offered.copied_to |= 1 << index;
            }
        }
    }
}

async fn keep_open(replica: WarmChannel, stream: Shared) {
    loop {
        if let Err(status) = carry(replica.for_stream(), &stream).await {
            tracing::debug!(%status, "a stream of copies ended");
        }
        *stream.lock() = None;
        sleep(RETRY_PAUSE).await;
    }
}

async fn carry(replica: Channel, stream: &Shared) -> Result<(), Status> {
    let ((queue, queued), mut client) = (
        mpsc::unbounded_channel(),
        tally_node::client!(ReplicaClient, replica),
    );
    let mut answers = (client.copy(UnboundedReceiverStream::new(queued)).await?).into_inner();
    let unanswered = VecDeque::new();
    *stream.lock() = Some(Stream { queue, unanswered });
    while answers.message().await?.is_some() {
        stream.lock().as_mut().map(|it| it.unanswered.pop_front());
    }
    Ok(())
}
