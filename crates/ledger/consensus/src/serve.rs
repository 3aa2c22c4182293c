//! Answers peers. What reaches Raft passes the gate here.

use std::collections::VecDeque;
use std::future::ready;
use std::sync::Arc;

use anyhow::{Context, ensure};
use futures::{Stream, StreamExt};
use openraft::ReadPolicy;
use openraft::raft::{AppendError, TransferLeaderError, TransferLeaderRequest, VoteRequest};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::gate::copy;
use crate::log::Vote;
use crate::node::Node;
use crate::raft::{self, Raft, convert};
use crate::transport::AppendReplies;
use crate::wire::{self, Report, Role, reply, request};
use crate::{Phase, Position, Status, inference};

pub async fn call(node: &Node, request: request::Kind) -> anyhow::Result<reply::Kind> {
    use {reply::Kind as Reply, request::Kind as Request};
    ensure!(!node.halt.is_halted(), "this replica has stopped");
    Ok(match request {
        Request::Poll(request) => Reply::Poll(report(node, request.checkpoint)),
        Request::Stored(notice) => {
            let token = node.notices.lock().handle_notice(notice);
            inference::infer(node);
            Reply::Stored(token)
        }
        Request::Copy(request) => Reply::Copy(copy::serve(node, request).await?),
        Request::Vote(request) => Reply::Vote(vote(node, request).await?),
        Request::HandOver(request) => Reply::HandOver(hand_over(node, request).await?),
        Request::ReadIndex(_) => Reply::ReadIndex(read_index(node).await?),
        Request::OfferCheckpoint(leader) => Reply::OfferCheckpoint(install(node, leader).await?),
    })
}

/// Ends at the first rejection, or at a malformed request.
pub fn append(
    node: Arc<Node>,
    requests: impl Stream<Item = wire::AppendRequest> + Send + 'static,
) -> anyhow::Result<AppendReplies> {
    // When each request came that Raft has yet to answer.
    let unanswered = Arc::new(Mutex::new(VecDeque::new()));
    let (received, hearer) = (unanswered.clone(), node.clone());
    let requests = requests.scan((), move |(), request| {
        received.lock().push_back(Instant::now());
        let term = hearer.log.state.get().vote.term;
        if request.leader.is_some_and(|leader| leader.term >= term) {
            hearer.member.lock().suspicion.handle_heard(Instant::now());
        }
        let request = convert::append_from_wire(request);
        ready(
            request
                .inspect_err(|error| tracing::warn!("refused an append: {error}"))
                .ok(),
        )
    });
    let replies = node.raft()?.stream_append(requests).map(move |result| {
        let result = result?;
        let came_at = unanswered.lock().pop_front();
        if !matches!(result, Err(AppendError::HigherVote(_))) {
            let mut member = node.member.lock();
            member.leader_heard_at = member.leader_heard_at.max(came_at);
            let term = node.log.state.get().vote.term;
            let is_news = |known: &Status| known.leader.is_none() || known.term != term;
            drop(member);
            if is_news(&node.status.borrow()) {
                node.refresh_status();
            }
        }
        Ok(convert::append_reply_to_wire(result))
    });
    Ok(replies.boxed())
}

pub async fn read_index(node: &Node) -> anyhow::Result<Position> {
    let linearizer = open_raft(node)?
        .get_read_linearizer(ReadPolicy::ReadIndex)
        .await?;
    Ok(convert::position(*linearizer.read_log_id().log_id()))
}

fn report(node: &Node, checkpoint: Option<Position>) -> Report {
    let checkpoint = checkpoint.filter(|it| node.log.state.get().contains(*it));
    node.log.settle_roster(checkpoint);
    let member = node.member.lock();
    node.notices.lock().handle_poll();
    let log = node.log.state.get();
    let role = match member.phase {
        Phase::Silent | Phase::Copying => Role::Silent,
        Phase::Held => Role::Held,
        Phase::Open if log.vote.leader() == Some(node.config.index) => Role::Leader,
        Phase::Open => Role::Open,
    };
    Report {
        nonce: node.nonce,
        term: log.vote.term,
        last: log.last(),
        role: role.into(),
        roster: Some(log.roster.clone()),
        settled: log.committed.max(checkpoint),
        suspects: member.suspicion.overdue().is_some(),
        is_reluctant: member.is_reluctant(),
    }
}

fn open_raft(node: &Node) -> anyhow::Result<Raft> {
    ensure!(
        node.member.lock().phase == Phase::Open,
        "this replica is rejoining"
    );
    node.raft()
}

async fn vote(node: &Node, request: wire::VoteRequest) -> anyhow::Result<wire::VoteReply> {
    let raft = open_raft(node)?;
    let candidacy = request
        .vote
        .filter(|vote| !vote.won)
        .context("no candidate is named")?;
    let nonce = node.nonce;
    if candidacy.term <= node.member.lock().fence {
        // Refused rather than dropped, so that the candidate learns the term.
        let log = node.log.state.get();
        return Ok(wire::VoteReply {
            vote: Some(log.vote),
            last: log.last(),
            granted: false,
            nonce,
        });
    }
    let asked = VoteRequest {
        vote: convert::raft_vote(candidacy),
        last_log_id: request.last.map(convert::log_id),
        leadership_transfer_from: request.handed_over_by.map(convert::raft_vote),
    };
    let answer = if request.pre_vote {
        raft.pre_vote(asked).await?
    } else {
        let answer = raft.vote(asked).await?;
        // Streams to the old leader end now, and are ready for the new one when it is.
        node.refresh_status();
        answer
    };
    Ok(wire::VoteReply {
        vote: Some(convert::vote(answer.vote)),
        last: answer.last_log_id.map(convert::position),
        granted: answer.vote_granted,
        nonce,
    })
}

async fn hand_over(node: &Node, request: wire::HandOver) -> anyhow::Result<wire::Empty> {
    let leader = convert::raft_vote(request.leader.context("no leader is named")?);
    let asked =
        TransferLeaderRequest::new(leader, request.successor, request.last.map(convert::log_id));
    let raft = open_raft(node)?;
    if let Err(TransferLeaderError::LogNotFlushed { .. }) =
        raft.handle_transfer_leader(asked).await?
    {
        // The rest is stuck on a slow leader's link. The voters check that none of it is committed.
        let at_once = TransferLeaderRequest::new(leader, request.successor, None);
        raft.handle_transfer_leader(at_once).await??;
    }
    Ok(wire::Empty {})
}

/// The leader's checkpoint may be newer by now than the one it meant, which does no harm.
async fn install(node: &Node, leader: Vote) -> anyhow::Result<Vote> {
    let raft = node.raft()?;
    let source = leader.leader().context("no leader is named")?;
    let own = node.log.state.get().vote;
    if own.term > leader.term {
        return Ok(own);
    }
    let staged = node.fetch_checkpoint(source).await?;
    ensure!(
        staged.position.term <= leader.term,
        "the leader was replaced meanwhile"
    );
    // No commit is inferred until this returns.
    node.notices.lock().installs += 1;
    scopeguard::defer!(node.notices.lock().installs -= 1);
    {
        let log = node.log.state.get();
        if log.inferred >= Some(staged.position) {
            // A late offer, which would take the machine back.
            return Ok(log.vote);
        }
    }
    let roster = node.log.state.get().roster.clone();
    let snapshot = raft::snapshot(&roster, Some(staged.position), Some(staged));
    let answer = raft
        .install_full_snapshot(convert::raft_vote(leader), snapshot)
        .await?;
    node.member.lock().installed_at = Some(Instant::now());
    Ok(convert::vote(answer.vote))
}
