//! Takes the log's members to those that the application wants, one voter at a time.
//!
//! A newcomer learns first, and votes once its gate is open and it has caught up. A leaver becomes a
//! learner, and a further change drops it: see [`Roster::to_poll`](crate::members::Roster::to_poll).

use std::sync::Arc;

use futures::future::join_all;
use openraft::raft::Precondition;
use tally_timing::HICCUP;
use tokio::time::{sleep, timeout};

use crate::config::CALL_TIMEOUT;
use crate::members::{Members, ReplicaSet};
use crate::node::Node;
use crate::raft::convert;
use crate::wire::{Report, Role};
use crate::{Consensus, Position, ReplicaIndex};

const LOOK_EVERY: std::time::Duration = HICCUP;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Step {
    Change(Members),
    PassLead(ReplicaIndex),
}

/// What the leader sees. It is among the `open` and the `current`.
#[derive(Clone, Copy)]
struct Survey {
    leader: ReplicaIndex,
    open: ReplicaSet,
    /// Open, and holding what was committed a moment ago.
    current: ReplicaSet,
}

/// `None` if there is nothing to do yet. No step leaves the voters without a current majority.
fn next_step(members: Members, wanted: ReplicaSet, survey: Survey) -> Option<Step> {
    let (
        voters,
        Survey {
            leader,
            open,
            current,
        },
    ) = (members.voters(), survey);
    if !(voters & wanted).contains(leader) {
        let heir = |among: ReplicaSet| (among & voters & current).without(leader).iter().next();
        // One that stays if there is any. A leader without a vote may change nothing itself.
        if let Some(heir) = heir(wanted).or(heir(voters).filter(|_| !voters.contains(leader))) {
            return Some(Step::PassLead(heir));
        } else if !voters.contains(leader) {
            return None;
        }
    }
    let (joining, leaving) = (wanted - voters, (voters - wanted).without(leader));
    if members.learners() != joining {
        return Some(Step::Change(Members::new(voters, joining)));
    }
    // A live leaver is a spare until the newcomers vote, but a dead one keeps them from the gate.
    let spare = if joining.is_empty() {
        leaving
    } else {
        ReplicaSet::default()
    };
    let moved = (leaving - open)
        .iter()
        .chain((joining & current).iter())
        .chain(spare.iter());
    let with_move = |one| match voters.contains(one) {
        true => voters.without(one),
        false => voters | ReplicaSet::only(one),
    };
    let voters = moved
        .map(with_move)
        .find(|it| it.has_majority_in(current))?;
    Some(Step::Change(Members::new(voters, members.all())))
}

pub async fn follow_wishes(node: Arc<Node>) -> anyhow::Result<()> {
    loop {
        let earlier = node.log.state.get().committed;
        sleep(LOOK_EVERY).await;
        let (wanted, status) = (node.member.lock().wanted, node.status.borrow().clone());
        let (members, changed_at) = {
            let log = node.log.state.get();
            (log.members(), log.last_change().map(|it| it.position))
        };
        let Some(wanted) = wanted.filter(|it| status.leading && members != Members::of(*it)) else {
            continue;
        };
        match next_step(members, wanted, survey(&node, members.all(), earlier).await) {
            Some(Step::PassLead(heir)) => Consensus(node.clone()).pass_lead(heir).await,
            Some(Step::Change(members)) => {
                tracing::info!(voters = ?members.voters(), learners = ?members.learners(), "changing the members");
                let unchanged = [
                    Precondition::CommittedLeaderId {
                        committed_leader_id: convert::term_id(status.term),
                    },
                    Precondition::LastMembershipLogId {
                        last_membership_log_id: changed_at.map(convert::log_id),
                    },
                ];
                let (raft, membership) = (node.raft()?, convert::membership(members));
                let blank = openraft::EntryPayload::Blank;
                // Raft refuses it until the last change is committed. The next look tells.
                _ = timeout(
                    CALL_TIMEOUT,
                    raft.append_membership(membership, blank, unchanged),
                )
                .await;
            }
            None => {}
        }
    }
}

async fn survey(node: &Node, members: ReplicaSet, committed: Option<Position>) -> Survey {
    let leader = node.config.index;
    let poll = async |peer| Some((peer, node.poll(peer).await.ok()?));
    let reports = join_all(members.without(leader).iter().map(poll)).await;
    let those = |holds: &dyn Fn(&Report) -> bool| {
        let open = reports
            .iter()
            .flatten()
            .filter(|(_, it)| it.role() == Role::Open);
        let found = open.filter(|(_, it)| holds(it)).map(|(peer, _)| *peer);
        found.chain([leader]).collect()
    };
    Survey {
        leader,
        open: those(&|_| true),
        current: those(&|report| report.last >= committed),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn set(replicas: &str) -> ReplicaSet {
        replicas.chars().filter_map(|it| it.to_digit(10)).collect()
    }

    /// Each step as its voters and learners, from leader 0, while only the `open` answer.
    fn steps(voters: &str, wanted: &str, open: &str) -> Vec<String> {
        let (mut members, open) = (Members::of(set(voters)), set(open));
        let mut survey = Survey {
            leader: 0,
            open,
            current: open,
        };
        let digits = |set: ReplicaSet| String::from_iter(set.iter().map(|it| it.to_string()));
        let take = || match next_step(members, set(wanted), survey)? {
            Step::PassLead(heir) => {
                survey.leader = heir;
                Some(format!("to {heir}"))
            }
            Step::Change(next) => {
                members = next;
                Some(format!(
                    "{}+{}",
                    digits(next.voters()),
                    digits(next.learners())
                ))
            }
        };
        std::iter::from_fn(take).collect()
    }

    #[test]
    fn newcomers_learn_first_and_leavers_are_dropped_by_a_change_of_their_own() {
        assert_eq!(
            steps("012", "01234", "01234"),
            ["012+34", "0123+4", "01234+"]
        );
        assert_eq!(
            steps("01234", "234", "01234"),
            ["to 2", "1234+0", "1234+", "234+1", "234+"]
        );
    }

    #[test]
    fn a_live_leaver_waits_for_its_replacement_and_a_dead_one_does_not() {
        assert_eq!(steps("012", "013", "012"), ["012+3"]);
        assert_eq!(steps("012", "013", "01"), ["012+3", "01+23", "01+3"]);
    }

    #[test]
    fn no_step_loses_the_majority() {
        assert_eq!(steps("01234", "012", "034"), [""; 0]);
    }
}
