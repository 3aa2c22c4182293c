//! A gateway's stream to one dispatcher.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail};
use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{MissedTickBehavior, interval, sleep, timeout};
use tokio_stream::wrappers::ReceiverStream;
use tonic::transport::Endpoint;

use super::Links;
use crate::wire::{
    FromGateway, MAX_MESSAGE_BYTES, Ping, ProveReply, ProveRequest, from_gateway,
    jobs_client::JobsClient, to_gateway,
};

const PING_INTERVAL: Duration = Duration::from_millis(100);
/// Silence is counted in pings, not by the clock, so that our own stall is not blamed on a peer.
const UNANSWERED_PINGS: u32 = 4;
/// With nowhere else to send the jobs, a slow dispatcher is better than none.
const UNANSWERED_PINGS_ON_LAST_LINK: u32 = 20;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const RECONNECT_DELAY: Duration = Duration::from_millis(100);
/// Twice a full queue at 10,000 proofs a second.
pub(super) const MAX_CALLS: usize = 160_000;

const DOWN: u32 = u32::MAX;

pub(super) struct Link {
    /// The dispatcher's last word, or `DOWN`.
    weight: AtomicU32,
    stream: Mutex<Option<OpenStream>>,
}

struct OpenStream {
    outgoing: mpsc::Sender<FromGateway>,
    calls: HashMap<u64, oneshot::Sender<ProveReply>>,
    next_call: u64,
}

pub(super) enum CallError {
    /// The stream is down, or went down before the reply.
    Lost,
    TooManyCalls,
}

impl Link {
    pub fn new() -> Self {
        Self {
            weight: AtomicU32::new(DOWN),
            stream: Mutex::new(None),
        }
    }

    /// `None` while the dispatcher cannot be reached.
    pub fn weight(&self) -> Option<u32> {
        Some(self.weight.load(Relaxed)).filter(|weight| *weight != DOWN)
    }

    pub async fn call(&self, mut request: ProveRequest) -> Result<ProveReply, CallError> {
        let (sender, reply) = oneshot::channel();
        {
            let mut stream = self.stream.lock();
            let stream = stream.as_mut().ok_or(CallError::Lost)?;
            if stream.calls.len() >= MAX_CALLS {
                return Err(CallError::TooManyCalls);
            }
            stream.next_call += 1;
            request.call = stream.next_call;
            // A closed channel means that the stream is ending, which fails every call on it.
            let _ = stream
                .outgoing
                .try_send(from_gateway::Message::Prove(request).into());
            stream.calls.insert(stream.next_call, sender);
        }
        reply.await.map_err(|_| CallError::Lost)
    }

    fn deliver(&self, reply: ProveReply) {
        if reply.try_elsewhere {
            self.weight.store(0, Relaxed);
        }
        let call = self
            .stream
            .lock()
            .as_mut()
            .and_then(|stream| stream.calls.remove(&reply.call));
        if let Some(call) = call {
            let _ = call.send(reply);
        }
    }

    fn ping(&self) {
        if let Some(stream) = &*self.stream.lock() {
            let _ = stream
                .outgoing
                .try_send(from_gateway::Message::Ping(Ping {}).into());
        }
    }
}

pub(super) async fn keep_connected(links: Arc<Links>, index: usize, dispatcher: Endpoint) {
    let link = &links.0[index];
    loop {
        let Err(error) = exchange(&links, link, &dispatcher).await;
        if link.weight.swap(DOWN, Relaxed) != DOWN {
            tracing::warn!(
                dispatcher = index,
                error = format!("{error:#}"),
                "lost a dispatcher"
            );
        }
        *link.stream.lock() = None;
        sleep(RECONNECT_DELAY).await;
    }
}

async fn exchange(
    links: &Links,
    link: &Link,
    dispatcher: &Endpoint,
) -> Result<std::convert::Infallible> {
    // There is room for every call, and as much again for pings.
    let (outgoing, requests) = mpsc::channel(2 * MAX_CALLS);
    let mut client =
        JobsClient::new(dispatcher.connect_lazy()).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let opening = client.exchange(ReceiverStream::new(requests));
    let mut incoming = timeout(CONNECT_TIMEOUT, opening).await??.into_inner();
    let calls = HashMap::default();
    *link.stream.lock() = Some(OpenStream {
        outgoing,
        calls,
        next_call: 0,
    });

    let mut pings = interval(PING_INTERVAL);
    pings.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut unanswered = 0;
    loop {
        tokio::select! {
            message = incoming.message() => {
                unanswered = 0;
                match message?.context("it closed the stream")?.message {
                    Some(to_gateway::Message::Reply(reply)) => link.deliver(reply),
                    Some(to_gateway::Message::Weight(weight)) => link.weight.store(weight, Relaxed),
                    None => {}
                }
            }
            _ = pings.tick() => {
                let is_last = links.weights().count() < 2;
                let patience = if is_last { UNANSWERED_PINGS_ON_LAST_LINK } else { UNANSWERED_PINGS };
                if unanswered >= patience {
                    bail!("it left {unanswered} pings unanswered");
                }
                unanswered += 1;
                link.ping();
            }
        }
    }
}
