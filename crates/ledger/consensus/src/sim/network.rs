//! A network that delays, loses, repeats and reorders. A message outlives its sender, and reaches
//! whichever process then runs as its target.

use std::future::ready;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::{Context, anyhow};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, StreamExt};
use tokio::sync::mpsc;

use super::runtime::{chance, draw, sleep_ms};
use super::world::{Process, World};
use crate::transport::{Answer, AppendReplies, Staged, Traffic, Transport};
use crate::wire::{AppendReply, AppendRequest, reply, request};
use crate::{ReplicaIndex, serve};

/// How long a real connection's keep-alive takes to notice silence.
const KEEP_ALIVE_MS: u64 = 1500;
/// Messages of one stream that can be in flight together.
const WINDOW: usize = 64;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Topic {
    Poll,
    Vote,
    Heartbeat,
    Entries,
    Copy,
    Stored,
    Other,
}

#[derive(Clone, Copy, Debug, Hash)]
pub struct Message {
    pub from: ReplicaIndex,
    pub to: ReplicaIndex,
    pub topic: Topic,
}

impl Message {
    pub fn involves(&self, replica: ReplicaIndex) -> bool {
        self.from == replica || self.to == replica
    }

    pub fn between(&self, one: ReplicaIndex, other: ReplicaIndex) -> bool {
        self.involves(one) && self.involves(other)
    }

    fn reply(self) -> Self {
        Self {
            from: self.to,
            to: self.from,
            topic: self.topic,
        }
    }
}

type Matcher = Box<dyn Fn(Message) -> bool + Send>;

/// What a script does to messages, judged when they arrive.
#[derive(Default)]
pub struct Rules {
    pub drop: Option<Matcher>,
    /// These wait until they no longer match.
    pub hold: Option<Matcher>,
}

fn matches(matcher: &Option<Matcher>, message: Message) -> bool {
    matcher.as_ref().is_some_and(|matcher| matcher(message))
}

/// Takes a message across, and says whether it arrived.
async fn carry(world: &World, message: Message) -> bool {
    let conditions = *world.conditions.lock();
    let late = if chance(conditions.late) {
        draw(0..1200)
    } else {
        0
    };
    sleep_ms(
        conditions.delay_ms(message.from, message.to) + draw(0..conditions.jitter_ms + 1) + late,
    )
    .await;
    world
        .rules
        .wait_until(|rules| !matches(&rules.hold, message))
        .await;
    let arrived = !matches(&world.rules.get().drop, message) && !chance(conditions.loss);
    world.trace((message, arrived));
    arrived
}

async fn silence<T>() -> anyhow::Result<T> {
    sleep_ms(draw(1..KEEP_ALIVE_MS)).await;
    Err(anyhow!("the connection was lost"))
}

#[derive(Clone)]
pub struct SimTransport(pub Process);

impl SimTransport {
    fn message(&self, to: ReplicaIndex, topic: Topic) -> Message {
        Message {
            from: self.0.index,
            to,
            topic,
        }
    }

    fn repeats(&self) -> bool {
        chance(self.0.world.conditions.lock().duplication)
    }

    async fn exchange(
        self,
        message: Message,
        request: request::Kind,
    ) -> anyhow::Result<reply::Kind> {
        let world = &self.0.world;
        if !self.0.is_alive() || !carry(world, message).await {
            return silence().await;
        }
        let Some((callee, node)) = world.process(message.to) else {
            return Err(anyhow!("connection refused"));
        };
        let reply = serve::call(&node, request).await;
        if !callee.is_alive() || !carry(world, message.reply()).await {
            return silence().await;
        }
        if matches!(&reply, Ok(reply::Kind::Copy(_))) {
            world.count("batches copied");
        }
        reply
    }

    /// Serves one stream of appends, which breaks at its first lost message.
    async fn stream(
        self,
        message: Message,
        requests: BoxStream<'static, AppendRequest>,
        replies: &mpsc::UnboundedSender<anyhow::Result<AppendReply>>,
    ) -> anyhow::Result<()> {
        let broken = Arc::new(AtomicBool::new(false));
        let (caller, breaks) = (self.clone(), broken.clone());
        let arrived = requests.map(move |request| caller.clone().send(message, request));
        let arrived = arrived.buffered(WINDOW).scan((), move |(), request| {
            breaks.fetch_or(request.is_none(), Relaxed);
            ready(request)
        });
        let (first, rest) = arrived.boxed().into_future().await;
        if first.is_some() {
            let (callee, node) = self
                .0
                .world
                .process(message.to)
                .context("connection refused")?;
            let answer = move |reply| {
                let (world, alive) = (callee.world.clone(), callee.is_alive());
                async move { (alive && carry(&world, message.reply()).await).then_some(reply) }
            };
            let served = serve::append(node, stream::iter(first).chain(rest))?;
            let mut answered = served.map(answer).buffered(WINDOW).boxed();
            while let Some(reply) = answered.next().await {
                let Some(reply) = reply else {
                    return silence().await;
                };
                _ = replies.send(reply);
            }
        }
        if broken.load(Relaxed) {
            silence().await
        } else {
            Ok(())
        }
    }

    async fn send(self, message: Message, request: AppendRequest) -> Option<AppendRequest> {
        if !self.0.is_alive() {
            return None;
        }
        let world = self.0.world.clone();
        world.saw_leader(request.leader?.term, self.0.nonce);
        if self.repeats() {
            let (world, again) = (world.clone(), request.clone());
            tokio::spawn(async move {
                sleep_ms(draw(0..KEEP_ALIVE_MS)).await;
                carry(&world, message).await.then_some(())?;
                let replies = serve::append(world.process(message.to)?.1, stream::iter([again]));
                replies.ok()?.next().await
            });
        }
        carry(&world, message).await.then_some(request)
    }
}

impl Transport for SimTransport {
    fn call(&self, peer: ReplicaIndex, request: request::Kind) -> Answer<reply::Kind> {
        let topic = match request {
            request::Kind::Poll(_) => Topic::Poll,
            request::Kind::Vote(_) => Topic::Vote,
            request::Kind::Copy(_) => Topic::Copy,
            request::Kind::Stored(_) => Topic::Stored,
            request::Kind::OfferCheckpoint(_) => Topic::Entries,
            _ => Topic::Other,
        };
        let message = self.message(peer, topic);
        if self.repeats() {
            tokio::spawn(self.clone().exchange(message, request.clone()));
        }
        let exchange = tokio::spawn(self.clone().exchange(message, request));
        async { exchange.await? }.boxed()
    }

    fn append(
        &self,
        peer: ReplicaIndex,
        traffic: Traffic,
        requests: BoxStream<'static, AppendRequest>,
    ) -> Answer<AppendReplies> {
        let topic = if traffic == Traffic::Control {
            Topic::Heartbeat
        } else {
            Topic::Entries
        };
        let (caller, message) = (self.clone(), self.message(peer, topic));
        let (replies, mut received) = mpsc::unbounded_channel();
        tokio::spawn(async move {
            if let Err(error) = caller.stream(message, requests, &replies).await {
                _ = replies.send(Err(error));
            }
        });
        // A real stream is open once the callee's headers have come.
        let one_way_ms = self.0.world.conditions.lock().delay_ms(message.from, peer);
        let replies = stream::poll_fn(move |cx| received.poll_recv(cx)).boxed();
        sleep_ms(2 * one_way_ms).map(|()| Ok(replies)).boxed()
    }

    fn fetch_checkpoint(&self, peer: ReplicaIndex, _: Vec<PathBuf>) -> Answer<Staged> {
        let (world, message) = (self.0.world.clone(), self.message(peer, Topic::Other));
        async move {
            if !carry(&world, message).await {
                return silence().await;
            }
            let (_, node) = world.process(peer).context("connection refused")?;
            if node.soundness.is_withheld.load(Relaxed) {
                world.count("checkpoints withheld");
                return Err(anyhow!("its checkpoint is damaged"));
            }
            let position = node
                .log
                .state
                .get()
                .checkpointed()
                .context("no checkpoint")?;
            world.count("checkpoints sent");
            let transfer_ms = *world.transfer_ms.lock();
            sleep_ms(draw(1..400) + transfer_ms).await;
            if !carry(&world, message.reply()).await {
                return silence().await;
            }
            Ok(Staged {
                position,
                folder: PathBuf::new(),
                _claim: Box::new(()),
            })
        }
        .boxed()
    }
}
