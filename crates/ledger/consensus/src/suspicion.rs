//! Replaces a silent leader sooner than Raft's lease allows.
//!
//! Raft has one lease for two jobs: how long a follower backs its leader, and how long a leader
//! goes on without answers. Halving it would stop the log on every slow link. So it stays, and
//! followers that agree that their leader is silent elect one of themselves as if it had handed
//! over. No read relies on the lease, so safety does not depend on any of this.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use openraft::raft::TransferLeaderRequest;
use tally_health::{Margin, Silence};
use tally_timing::{HICCUP, RESTART, ZONE_ROUND_TRIP};
use tokio::time::{Instant, MissedTickBehavior, interval};

use crate::campaign::{TURN, rank};
use crate::config::{HEARTBEAT, LEASE};
use crate::log::Vote;
use crate::node::Node;
use crate::raft::convert;
use crate::wire::{Report, Role};
use crate::{Position, ReplicaIndex, ReplicaSet};

const CHECK_EVERY: Duration = ZONE_ROUND_TRIP;
/// A well leader leaves out a heartbeat after an append, may then have a hiccup, and its
/// follower's link may have half of one.
const LEAST_PATIENCE: Duration = (HEARTBEAT.saturating_mul(2))
    .saturating_add(HICCUP)
    .saturating_add(HICCUP.checked_div(2).unwrap());
/// Where longer silences occur, patience grows to outlast them by half, so they cause one election
/// and not a series.
const OVER_RECENT_SILENCE: Margin = Margin {
    eighths: 12,
    slack: Duration::ZERO,
};
/// A leader that was replaced is back by then, so its silence says no more about the others.
const SILENCE_REMEMBERED: Duration = RESTART;

/// A follower's view of its leader. It counts only time in which the follower itself ran.
#[derive(Default)]
pub struct Suspicion {
    silence: Silence,
    /// The longest recent silence, and when it ended.
    longest: Option<(Duration, Instant)>,
}

impl Suspicion {
    /// A leader has called, or there is none to wait for.
    pub fn handle_heard(&mut self, now: Instant) {
        let length = self.silence.length();
        let is_outdone =
            |(longest, at): (_, Instant)| length >= longest || now >= at + SILENCE_REMEMBERED;
        if self.longest.is_none_or(is_outdone) {
            self.longest = Some((length, now));
        }
        self.silence.end();
    }

    /// By how much the silence has outlasted this follower's patience, if it has.
    pub fn overdue(&self) -> Option<Duration> {
        let longest = self.longest.map(|(it, _)| it).unwrap_or_default();
        let patience = LEAST_PATIENCE.max(OVER_RECENT_SILENCE.limit(longest));
        self.silence.length().checked_sub(patience)
    }
}

/// One follower that takes its leader for gone.
struct Suspecting {
    last: Option<Position>,
    is_reluctant: bool,
    rank: u32,
}

impl Suspecting {
    /// The longest log gets every vote.
    fn merit(&self) -> impl Ord + use<> {
        (self.last, !self.is_reluctant, std::cmp::Reverse(self.rank))
    }
}

pub async fn replace_silent_leaders(node: Arc<Node>) -> anyhow::Result<()> {
    let mut checks = interval(CHECK_EVERY);
    checks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut polls, mut answers) = (FuturesUnordered::new(), BTreeMap::new());
    loop {
        let is_check = tokio::select! {
            biased;
            Some((peer, answer)) = polls.next() => {
                answers.extend(Result::ok(answer).map(|report| (peer, report)));
                false
            }
            _ = checks.tick() => true,
        };
        let Some((vote, overdue)) = look(&node, is_check) else {
            (polls, answers) = Default::default();
            continue;
        };
        if should_succeed(&node, vote, overdue, &answers) {
            tracing::warn!(leader = vote.replica, "the leader is silent");
            let on_its_behalf =
                TransferLeaderRequest::new(convert::raft_vote(vote), node.config.index, None);
            _ = node.raft()?.handle_transfer_leader(on_its_behalf).await?;
            answers.clear();
        } else if is_check {
            let followers = node.other_voters().without(vote.replica).iter();
            let poll = async |node: Arc<Node>, peer| (peer, node.poll(peer).await);
            polls.extend(followers.map(|peer| poll(node.clone(), peer)));
        }
    }
}

/// The vote of a leader that is overdue, until Raft's lease ends and the ordinary turns begin.
fn look(node: &Node, is_check: bool) -> Option<(Vote, Duration)> {
    let mut member = node.member.lock();
    let vote = node.log.state.get().vote;
    // A leader sends its next heartbeat once the last is answered, which may wait for this disk.
    if vote.leader().is_none_or(|it| it == node.config.index) || node.log.write_time() > HICCUP {
        member.suspicion.handle_heard(Instant::now());
    } else if is_check {
        member.suspicion.silence.check(CHECK_EVERY);
    }
    let overdue = member.suspicion.overdue()?;
    (member.may_campaign && member.suspicion.silence.length() < LEASE).then_some((vote, overdue))
}

fn should_succeed(
    node: &Node,
    vote: Vote,
    overdue: Duration,
    answers: &BTreeMap<ReplicaIndex, Report>,
) -> bool {
    let voters = node.voters();
    let agrees = |report: &Report| {
        report.suspects && report.term == vote.term && report.role() == Role::Open
    };
    let others: Vec<_> = (answers
        .iter()
        .filter(|(peer, report)| voters.contains(**peer) && agrees(report)))
    .map(|(peer, report)| Suspecting {
        last: report.last,
        is_reluctant: report.is_reluctant,
        rank: rank(*peer, voters, vote),
    })
    .collect();
    let is_reluctant = node.member.lock().is_reluctant();
    let own = Suspecting {
        last: node.log.state.get().last(),
        is_reluctant,
        rank: rank(node.config.index, voters, vote),
    };
    // While some follower is unheard, two may each think themselves the best, so they take turns.
    // A far one gets its round trip, and half of one by which it may have heard the leader later.
    let followers = node.other_voters().without(vote.replica).iter();
    let unheard: ReplicaSet = followers
        .filter(|peer| !answers.get(peer).is_some_and(agrees))
        .collect();
    let wait = (TURN * (own.rank + 1) / 2).max(node.farthest(unheard) * 3 / 2);
    let is_its_turn = unheard.is_empty() || overdue >= wait;
    voters.contains(node.config.index)
        && others.len() + 1 >= voters.majority()
        && is_its_turn
        && others.iter().all(|other| other.merit() < own.merit())
}
