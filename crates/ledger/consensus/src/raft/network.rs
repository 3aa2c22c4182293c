//! openraft's network traits: what Raft sends passes the gate here, and gets its deadline.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use futures::future::{BoxFuture, join_all};
use futures::stream::{self, BoxStream};
use futures::{FutureExt, Stream, StreamExt, TryFutureExt, TryStreamExt};
use openraft::RaftNetworkFactory;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::impls::EmptyNode;
use openraft::network::{
    Backoff, NetBackoff, NetSnapshot, NetStreamAppend, NetTransferLeader, NetVote, RPCOption,
};
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};
use openraft::type_config::alias::VoteOf;
use parking_lot::Mutex;
use prost::Message;
use tokio::sync::oneshot;
use tokio::time::timeout;

use super::storage::Snapshot;
use super::{RETRY_INTERVAL, Types, catch_up, convert, must_be_quiet};
use crate::config::{BATCH_TIMEOUT, CALL_TIMEOUT, time_to_send};
use crate::node::Node;
use crate::transport::{AppendReplies, Staged, Traffic};
use crate::wire::{self, reply, request};
use crate::{Phase, ReplicaIndex, upkeep};

/// The receiver gives up on a transfer that stalls. This only bounds one that crawls.
const CHECKPOINT_TIMEOUT: Duration = Duration::from_secs(6 * 3600);

type Sent<T> = Result<T, RPCError<Types>>;

pub struct Network(pub Weak<Node>);

impl RaftNetworkFactory<Types> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, peer: ReplicaIndex, _: &EmptyNode) -> PeerClient {
        PeerClient {
            node: self.0.clone(),
            peer,
            traffic: Traffic::Entries,
            is_unanswered: Arc::default(),
        }
    }

    async fn new_heartbeat_client(&mut self, peer: ReplicaIndex, _: &EmptyNode) -> PeerClient {
        PeerClient {
            node: self.0.clone(),
            peer,
            traffic: Traffic::Control,
            is_unanswered: Arc::default(),
        }
    }
}

pub struct PeerClient {
    node: Weak<Node>,
    peer: ReplicaIndex,
    /// The kind that its appends are.
    traffic: Traffic,
    /// Its last stream has brought no reply.
    is_unanswered: Arc<AtomicBool>,
}

impl PeerClient {
    /// Only an open replica campaigns or leads, so only an open one has anything to send.
    fn node(&self) -> anyhow::Result<Arc<Node>> {
        let node = self.node.upgrade().context("this replica has stopped")?;
        ensure!(
            node.member.lock().phase == Phase::Open,
            "this replica's gate is not open"
        );
        Ok(node)
    }

    async fn ask_vote(
        &self,
        asked: VoteRequest<Types>,
        pre_vote: bool,
    ) -> anyhow::Result<VoteResponse<Types>> {
        let node = self.node()?;
        let candidacy = convert::vote(asked.vote);
        let request = request::Kind::Vote(wire::VoteRequest {
            vote: Some(candidacy),
            last: asked.last_log_id.map(convert::position),
            pre_vote,
            handed_over_by: asked.leadership_transfer_from.map(convert::vote),
        });
        // A grant waits for the voter's disk.
        let patience = if pre_vote {
            CALL_TIMEOUT
        } else {
            BATCH_TIMEOUT
        };
        let reply::Kind::Vote(reply) = node.call(self.peer, request, patience).await? else {
            bail!("the voter answered another question");
        };
        if reply.granted && !pre_vote && node.log.state.get().members().voters().len() > 3 {
            self.recheck(&node, candidacy.term, reply.nonce).await?;
        }
        let vote = reply
            .vote
            .context("an empty reply")?
            .disowned_by(node.config.index);
        Ok(VoteResponse::new(
            convert::raft_vote(vote),
            reply.last.map(convert::log_id),
            reply.granted,
        ))
    }

    /// Holds this peer's grant until the ballot releases it.
    async fn recheck(&self, node: &Node, term: u64, nonce: u64) -> anyhow::Result<()> {
        let needed = node.log.state.get().members().voters();
        let needed = needed.majority() - usize::from(needed.contains(node.config.index));
        let majority = node
            .ballot
            .update(|ballot| ballot.handle_grant(needed, term, self.peer, nonce));
        let ask_again = async {
            let Some(asked) = majority else { return };
            let poll = |voter| {
                node.poll(voter)
                    .map(move |report| Some((voter, report.ok()?.nonce)))
            };
            let answers = join_all(asked.keys().copied().map(poll)).await;
            let answers = answers.into_iter().flatten().collect();
            node.ballot
                .update(|ballot| ballot.handle_recheck(needed, term, &asked, &answers));
        };
        let released = node
            .ballot
            .wait_for(|ballot| ballot.poll_release(term, self.peer));
        let released = tokio::select! {
            biased;
            released = timeout(2 * CALL_TIMEOUT, released) => released == Ok(true),
            never = ask_again.then(|()| std::future::pending()) => never,
        };
        ensure!(released, "the vote was not confirmed");
        Ok(())
    }

    async fn send_appends(
        &self,
        requests: impl Stream<Item = AppendEntriesRequest<Types>> + Send + 'static,
    ) -> anyhow::Result<BoxStream<'static, anyhow::Result<AppendResult<Types>>>> {
        let node = self.node()?;
        ensure!(
            !must_be_quiet(&node.raft()?),
            "this leader has lost its majority"
        );
        let (me, traffic) = (node.config.index, self.traffic);
        let patience = move |bytes| match traffic {
            Traffic::Control => CALL_TIMEOUT,
            _ => BATCH_TIMEOUT + time_to_send(bytes),
        };
        // The length of each request that has no reply yet.
        let unanswered = Arc::new(Mutex::new(VecDeque::new()));

        let (sender, sent) = (node.clone(), unanswered.clone());
        let requests = catch_up::paced(node.clone(), requests).scan((), move |(), request| {
            let request = convert::append_to_wire(request);
            let request = request.inspect_err(|error| sender.halt.fail(error)).ok();
            sent.lock()
                .extend(request.as_ref().map(Message::encoded_len));
            ready(request)
        });
        // After a failure, entries wait until the stream is open. On a slow link, those of an attempt
        // that timed out would be in the way of the next attempt, and so on for ever. Otherwise they go
        // at once, since a new leader opens up to three streams in a row before it can commit.
        let is_unanswered = self.is_unanswered.clone();
        let has_failed = is_unanswered.swap(true, Relaxed);
        let (opened, open) = oneshot::channel();
        let requests = match has_failed && traffic != Traffic::Control {
            false => requests.boxed(),
            true => (stream::once(open.map(|open| open.ok().map(|()| requests))))
                .filter_map(ready)
                .flatten()
                .boxed(),
        };
        let replies = node.transport.append(self.peer, traffic, requests);
        let replies = timeout(CALL_TIMEOUT, replies).await??;
        _ = opened.send(());

        // The stream may idle for ever, but each request must be answered in time.
        let next = move |mut replies: AppendReplies| {
            let unanswered = unanswered.clone();
            async move {
                loop {
                    let oldest = unanswered.lock().front().copied();
                    let deadline = patience(oldest.unwrap_or(0));
                    match timeout(deadline, replies.try_next()).await {
                        Ok(reply) => {
                            let Some(reply) = reply? else { return Ok(None) };
                            unanswered.lock().pop_front();
                            let result = convert::append_reply_from_wire(reply, me)?;
                            return Ok(Some((result, replies)));
                        }
                        Err(_) if oldest.is_some() => bail!("no reply for {deadline:?}"),
                        Err(_) => {}
                    }
                }
            }
        };
        let replies = stream::try_unfold(replies, next);
        Ok((replies.inspect_ok(move |_| is_unanswered.store(false, Relaxed))).boxed())
    }

    async fn offer_checkpoint(
        &self,
        leader: VoteOf<Types>,
    ) -> anyhow::Result<SnapshotResponse<Types>> {
        let node = self.node()?;
        let leader = convert::vote(leader);
        let offer = request::Kind::OfferCheckpoint(leader);
        let reply = tokio::select! {
            biased;
            reply = node.call(self.peer, offer, CHECKPOINT_TIMEOUT) => reply?,
            never = upkeep::hold_log(&node) => match never {},
        };
        let reply::Kind::OfferCheckpoint(vote) = reply else {
            bail!("the follower answered another question");
        };
        let vote = if vote == leader {
            vote
        } else {
            vote.disowned_by(node.config.index)
        };
        Ok(SnapshotResponse::new(convert::raft_vote(vote)))
    }

    async fn hand_over(&self, asked: TransferLeaderRequest<Types>) -> anyhow::Result<()> {
        let request = request::Kind::HandOver(wire::HandOver {
            leader: Some(convert::vote(*asked.from_leader())),
            successor: *asked.to_node_id(),
            last: asked.last_log_id().copied().map(convert::position),
        });
        self.node()?
            .call(self.peer, request, CALL_TIMEOUT)
            .await
            .map(drop)
    }
}

fn unreachable<E: From<Unreachable<Types>>>(error: anyhow::Error) -> E {
    Unreachable::from_string(format_args!("{error:#}")).into()
}

impl NetVote<Types> for PeerClient {
    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        self.ask_vote(request, false).await.map_err(unreachable)
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> Sent<VoteResponse<Types>> {
        self.ask_vote(request, true).await.map_err(unreachable)
    }
}

impl NetStreamAppend<Types> for PeerClient {
    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, Sent<BoxStream<'s, Sent<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let replies = self
            .send_appends(requests)
            .map_ok(|replies| replies.map_err(unreachable).boxed());
        replies.map_err(unreachable).boxed()
    }
}

impl NetSnapshot<Types> for PeerClient {
    type SnapshotData = Option<Staged>;

    async fn full_snapshot(
        &mut self,
        leader: VoteOf<Types>,
        _: Snapshot,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            installed = self.offer_checkpoint(leader) => installed.map_err(unreachable),
        }
    }
}

impl NetTransferLeader<Types> for PeerClient {
    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> Sent<TransferLeaderResponse<Types>> {
        self.hand_over(request).await.map(Ok).map_err(unreachable)
    }
}

impl NetBackoff<Types> for PeerClient {
    fn backoff(&self) -> Option<Backoff> {
        Some(Backoff::new(std::iter::repeat(RETRY_INTERVAL)))
    }
}
