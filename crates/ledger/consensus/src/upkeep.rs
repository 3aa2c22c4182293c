//! A replica's small background loops.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail};
use futures::future::join_all;
use openraft::async_runtime::WatchReceiver;
use tally_timing::{RESTART, RETRY_PAUSE};
use tokio::time::{Instant, sleep, timeout};

use crate::config::{CALL_TIMEOUT, HEARTBEAT, log_worth_keeping};
use crate::log::LogState;
use crate::node::Node;
use crate::raft::convert;
use crate::wire::{Empty, reply, request};
use crate::{Phase, Position, serve};

const PURGE_INTERVAL: Duration = Duration::from_millis(250);

/// Notices silence. What arrives is published where it arrives.
pub async fn publish_status(node: Arc<Node>) -> anyhow::Result<()> {
    loop {
        node.refresh_status();
        sleep(HEARTBEAT).await;
    }
}

/// A new leader's first entries would else wait for a handshake with each follower.
pub async fn stay_ready_to_lead(node: Arc<Node>) -> anyhow::Result<()> {
    loop {
        sleep(RETRY_PAUSE).await;
        let prepare = |peer| timeout(CALL_TIMEOUT, node.transport.prepare(peer));
        join_all(node.other_voters().iter().map(prepare)).await;
    }
}

/// Passes one barrier, after which the machine holds everything committed before the start.
///
/// The leader's ReadIndex is not enough, since followers [infer](crate::inference) commits before
/// it knows of them. A log that has passed the gate holds those. Its last entry either commits,
/// or gives way to a later term's, which compares greater.
pub async fn catch_up(node: Arc<Node>) -> anyhow::Result<()> {
    let known_to_leader = loop {
        match read_index(&node).await {
            Ok(position) => break position,
            Err(_) => sleep(HEARTBEAT).await,
        }
    };
    let own_last = node.log.state.get().last().unwrap_or_default();
    node.feeder.settle(known_to_leader.max(own_last)).await?;
    node.member.lock().caught_up = true;
    node.refresh_status();
    Ok(())
}

async fn read_index(node: &Node) -> anyhow::Result<Position> {
    anyhow::ensure!(
        node.member.lock().phase == Phase::Open,
        "the gate is not open"
    );
    let leader = node
        .log
        .state
        .get()
        .vote
        .leader()
        .context("there is no leader")?;
    if leader == node.config.index {
        return timeout(CALL_TIMEOUT, serve::read_index(node)).await?;
    }
    match node
        .call(leader, request::Kind::ReadIndex(Empty {}), CALL_TIMEOUT)
        .await?
    {
        reply::Kind::ReadIndex(position) => Ok(position),
        _ => bail!("the leader answered another question"),
    }
}

/// A new leader's machine must know what earlier leaders committed before it proposes.
pub async fn settle_when_elected(node: Arc<Node>) -> anyhow::Result<()> {
    let mut settled_term = None;
    loop {
        let own_entry = |log: &LogState| {
            let leads = log.vote.leader() == Some(node.config.index);
            let is_new = |term| leads && term == log.vote.term && Some(term) > settled_term;
            log.delivered.filter(|delivered| is_new(delivered.term))
        };
        let position = node.log.state.wait_for(own_entry).await;
        node.feeder.settle(position).await?;
        settled_term = Some(position.term);
        node.member.lock().settled_term = settled_term;
        node.refresh_status();
    }
}

/// Runs while a follower takes a checkpoint. If the log after that were purged meanwhile, the follower
/// would need another, and one with terabytes of old eras would never catch up. So once a transfer
/// outlasts any call to a dead peer, the log is held for it, and for as long again for the replay.
pub async fn hold_log(node: &Node) -> Infallible {
    let began = Instant::now();
    sleep(RESTART).await;
    loop {
        let until = Some(Instant::now() + began.elapsed());
        {
            let held = &mut node.member.lock().holds_log_until;
            *held = until.max(*held);
        }
        sleep(RETRY_PAUSE).await;
    }
}

/// Tells Raft of each checkpoint, and then what it may purge.
pub async fn purge(node: Arc<Node>) -> anyhow::Result<()> {
    let (mut sized, mut worth_keeping) = (None, u64::MAX);
    loop {
        sleep(PURGE_INTERVAL).await;
        node.config.stash.forget_old();
        let Ok(raft) = node.raft() else { continue };
        let known = raft
            .metrics()
            .borrow_watched()
            .snapshot
            .map(convert::position);
        let Some(checkpoint) = node.log.state.get().checkpoint.clone() else {
            continue;
        };
        let checkpointed = Some(checkpoint.position);
        if std::mem::replace(&mut sized, checkpointed) != checkpointed {
            worth_keeping = log_worth_keeping(&checkpoint);
        }
        let retained = match node.member.lock().holds_log_until > Some(Instant::now()) {
            true => worth_keeping,
            false => worth_keeping.min(node.config.retained_bytes),
        };
        let purgeable = node.log.state.get().purgeable(retained);
        // These fail only when Raft has stopped, which is noticed elsewhere.
        if let Some(index) = purgeable {
            _ = raft.trigger().purge_log(index).await;
        }
        if known < checkpointed {
            _ = raft.trigger().snapshot().await;
        }
    }
}
