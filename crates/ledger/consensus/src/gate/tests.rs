//! Rules that whole-cluster histories seldom isolate. Those histories are in `sim::cases`.

use super::*;
use crate::members::{Change, Members};
use crate::wire::Role::{Leader, Open, Silent};

fn report(nonce: u64, term: u64, last_index: u64, role: Role) -> Report {
    let last = Some(Position {
        term: 1,
        index: last_index,
    });
    Report {
        nonce,
        term,
        last,
        role: role.into(),
        ..Report::default()
    }
}

/// Gives the answers to the round, and returns what the gate then does besides polling.
fn answer(gate: &mut Gate, round: RoundId, answers: &[(ReplicaIndex, Report)]) -> Vec<Action> {
    let own = Own {
        term: 4,
        roster: gate.roster.clone(),
        ..Own::default()
    };
    gate.handle_tick(Instant::now(), &own);
    answers
        .iter()
        .for_each(|(peer, report)| gate.handle_report(round, *peer, report.clone()));
    gate.handle_tick(Instant::now(), &own);
    let actions = std::iter::from_fn(|| gate.poll_action());
    actions
        .filter(|action| !matches!(action, Action::Poll { .. }))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn a_late_answer_to_round_one_does_not_count_for_round_two() {
    let mut gate = Gate::new(0, ReplicaSet::first(3));
    let answers = [(1, report(1, 2, 5, Open)), (2, report(2, 3, 5, Open))];
    assert_eq!(answer(&mut gate, 1, &answers), []);
    assert_eq!(answer(&mut gate, 1, &answers), []);
    assert_eq!(answer(&mut gate, 2, &answers), [Action::Hold { term: 4 }]);
}

#[tokio::test(start_paused = true)]
async fn no_poll_ends_until_some_log_reaches_the_floor() {
    let (old, whole) = (report(1, 2, 5, Silent), report(2, 2, 9, Silent));
    let mut gate = Gate::new(0, ReplicaSet::first(3)).with_floor(whole.last);
    for round in [1, 2] {
        assert_eq!(
            answer(&mut gate, round, &[(1, old.clone()), (2, old.clone())]),
            []
        );
    }
    let answers = [(1, old), (2, whole)];
    answer(&mut gate, 1, &answers);
    assert_eq!(answer(&mut gate, 2, &answers), [Action::Hold { term: 4 }]);
}

#[tokio::test(start_paused = true)]
async fn a_peer_that_restarts_between_the_rounds_restarts_the_poll() {
    let mut gate = Gate::new(0, ReplicaSet::first(3));
    answer(
        &mut gate,
        1,
        &[(1, report(1, 9, 5, Open)), (2, report(2, 9, 5, Open))],
    );
    let restarted = [(1, report(1, 9, 5, Open)), (2, report(3, 9, 5, Silent))];
    assert_eq!(answer(&mut gate, 2, &restarted), []);
    assert_eq!(answer(&mut gate, 3, &restarted), []);
    assert_eq!(answer(&mut gate, 4, &restarted), [Action::Hold { term: 9 }]);
}

#[tokio::test(start_paused = true)]
async fn one_round_is_enough_only_with_three_running_peers_led_in_their_highest_term() {
    let one_round = |third: Report| {
        let answers = [
            (1, report(1, 7, 5, Leader)),
            (2, report(2, 7, 5, Open)),
            (3, third),
        ];
        answer(&mut Gate::new(0, ReplicaSet::first(5)), 1, &answers)
    };
    assert_eq!(one_round(report(3, 7, 2, Open)), [Action::Hold { term: 7 }]);
    assert_eq!(one_round(report(3, 7, 2, Silent)), []);
    assert_eq!(one_round(report(3, 8, 2, Open)), []);
}

#[tokio::test(start_paused = true)]
async fn a_removed_voter_must_answer_until_another_change_is_committed() {
    let removal = |index| Change {
        position: Position { term: 1, index },
        members: Members::of(ReplicaSet::first(3)),
    };
    let answers = [(1, report(1, 2, 5, Open)), (2, report(2, 2, 5, Open))];
    for (changes, waiting_for) in [(1, vec![3]), (2, vec![])] {
        let mut gate = Gate::new(0, ReplicaSet::first(3));
        gate.roster = Roster {
            committed: (0..changes).map(removal).collect(),
            ..Roster::new(ReplicaSet::first(4))
        };
        answer(&mut gate, 1, &answers);
        let holds = answer(&mut gate, 2, &answers) == [Action::Hold { term: 4 }];
        assert_eq!(holds, waiting_for.is_empty());
        assert!(holds || gate.waiting_for() == waiting_for);
    }
}

#[tokio::test(start_paused = true)]
async fn newcomers_are_asked_once_a_member_is_gone_and_it_is_still_awaited() {
    for (present, asked) in [(0..5, vec![0, 1]), (2..5, vec![0, 1, 3, 4])] {
        let mut gate = Gate::new(2, ReplicaSet::first(3));
        let own = Own {
            roster: Roster::new(ReplicaSet::first(3)),
            ..Own::default()
        };
        gate.handle_tick(Instant::now(), &own);
        gate.actions.clear();
        gate.handle_present_members(present.collect());
        gate.handle_tick(Instant::now() + POLL_INTERVAL, &own);
        let polls = asked
            .into_iter()
            .map(|peer| Action::Poll { round: 1, peer });
        assert_eq!(gate.actions, Vec::from_iter(polls));
        assert_eq!(gate.waiting_for(), [0, 1]);
    }
}

#[test]
fn a_grant_counts_only_with_a_majority_that_was_rechecked_together() {
    let mut ballot = ballot::Ballot::default();
    assert_eq!(ballot.handle_grant(2, 3, 1, 11), None);
    let asked = ballot.handle_grant(2, 3, 2, 22).unwrap();
    ballot.handle_recheck(2, 3, &asked, &[(1, 11), (2, 99)].into());
    assert_eq!(ballot.poll_release(3, 1), None);

    let asked = ballot.handle_grant(2, 3, 3, 33).unwrap();
    ballot.handle_recheck(2, 3, &asked, &[(1, 11), (2, 99), (3, 33)].into());
    assert_eq!(
        [1, 2, 3].map(|voter| ballot.poll_release(3, voter)),
        [true, false, true].map(Some)
    );
}
