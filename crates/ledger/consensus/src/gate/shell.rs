//! Runs the [`Gate`] until it opens.

use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use tokio::time::{Instant, sleep};

use super::{Action, Gate, Own, POLL_INTERVAL, copy};
use crate::Phase;
use crate::log::Vote;
use crate::node::Node;

/// How often the gate looks at the log and the clock.
const TICK: Duration = Duration::from_millis(10);

pub async fn rejoin(node: Arc<Node>) -> anyhow::Result<()> {
    let mut gate = Gate::new(node.config.index, node.config.members).with_floor(node.config.floor);
    let mut polls = FuturesUnordered::new();
    loop {
        // The gate must see the log as its earlier actions left it.
        let action = gate.poll_action().or_else(|| {
            gate.handle_present_members((node.config.present_members)());
            gate.handle_tick(Instant::now(), &own(&node));
            gate.poll_action()
        });
        node.member.lock().waiting_for = gate.waiting_for();
        match action {
            Some(Action::Poll { round, peer }) => {
                let node = &node;
                polls.push(async move { (round, peer, node.poll(peer).await.ok()) });
            }
            Some(Action::Silence) => node.stop_raft().await,
            Some(Action::Hold { term }) => {
                node.log.confirm_roster().await?;
                if term > node.log.state.get().vote.term {
                    node.log.save_vote(Vote::for_nobody(term)).await?;
                }
                node.start_raft(term).await?;
            }
            Some(Action::Copy { source, report }) => {
                node.member.lock().phase = Phase::Copying;
                if let Err(error) = copy::copy_log(&node, source, report).await {
                    tracing::info!(source, "stopped copying the log: {error:#}");
                    // A source that refuses does so at once, and the next round finds it again.
                    sleep(POLL_INTERVAL).await;
                }
                gate.handle_copy_ended();
            }
            Some(Action::Open) => {
                node.open();
                return Ok(());
            }
            None => tokio::select! {
                biased;
                Some((round, peer, answer)) = polls.next() => {
                    if let Some(report) = answer {
                        if let Some(roster) = &report.roster {
                            node.log.adopt_roster(roster, report.last);
                        }
                        gate.handle_report(round, peer, report);
                    }
                }
                () = sleep(TICK) => {}
            },
        }
    }
}

fn own(node: &Node) -> Own {
    // Raft answers no heartbeat while the leader's checkpoint loads. To take that for silence would
    // stop Raft, and the leader would then offer its checkpoint again.
    let is_installing = node.notices.lock().installs > 0;
    let leader_heard_at = if is_installing {
        Some(Instant::now())
    } else {
        let member = node.member.lock();
        member.leader_heard_at.max(member.installed_at)
    };
    let log = node.log.state.get();
    Own {
        roster: log.roster.clone(),
        term: log.vote.term,
        last: log.last(),
        flushed: log.flushed(),
        leader_heard_at,
    }
}
