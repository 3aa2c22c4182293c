//! One replica's machine, where there is or could be a second history.

use tally_recovery::{
    Contents, Found, Head, Origin, Output, Phase, Problem, Record, Recovery, Report, Reports,
    Sighting, Term, Terms,
};

/// Term `n` is blocks `10 * n` to `10 * n + 9`, and has the `n`th of these ids.
fn terms(ids: &[u8]) -> Terms {
    let mut terms = Terms::default();
    for (number, id) in (1..).zip(ids) {
        terms.add(Term::starting_with(number, 10 * number, [*id; 32]));
        terms.extend(number, 10 * number + 9);
    }
    terms
}

fn start(origin: Origin, contents: Contents, terms: Terms) -> Recovery {
    let found = Found {
        record: Record {
            origin,
            terms,
            ..Record::default()
        },
        contents,
        has_usable_log: origin != Origin::Lost,
        is_notary_own: false,
        notary: String::new(),
    };
    Recovery::new(0, found)
}

fn peer(phase: Phase, ids: &[u8]) -> Report {
    Report {
        is_kept: true,
        contents: Contents::Blocks,
        phase,
        voters: 0b111,
        terms: terms(ids),
        ..Report::default()
    }
}

fn both(report: Report) -> Reports {
    Reports([(1, Some(report.clone())), (2, Some(report))].into())
}

const FOUNDED: Head = Head {
    claims: 1,
    chain: 0,
    tip: None,
};

#[test]
fn a_disk_from_just_before_the_first_block_waits_for_the_notary_that_it_founded() {
    let mut machine = start(Origin::Kept, Contents::Nothing, Terms::default());
    machine.handle_notary(Ok(None));
    assert_eq!(machine.poll_output(), None);
    assert!(matches!(machine.problems()[..], [Problem::NeedsNotary(_)]));
    machine.handle_notary(Ok(Some(FOUNDED)));
    assert_eq!(machine.poll_output(), Some(Output::OpenLog { floor: None }));
}

#[test]
fn a_disk_that_is_rebuilt_forgets_the_terms_of_the_blocks_that_it_has_lost() {
    for (contents, left) in [
        (Contents::Damaged, terms(&[])),
        (Contents::Nothing, terms(&[])),
        (Contents::Blocks, terms(&[1, 2])),
    ] {
        let mut machine = start(Origin::Lost, contents, terms(&[1, 2]));
        machine.handle_peers(both(peer(Phase::Rejoining, &[1, 7])));
        let Some(Output::Save(record)) = machine.poll_output() else {
            panic!("it was not admitted");
        };
        assert_eq!((record.origin, record.terms), (Origin::CatchingUp, left));
    }
}

#[test]
fn a_damaged_disk_that_is_known_to_be_of_another_history_stays_out() {
    let mut machine = start(Origin::Lost, Contents::Damaged, terms(&[1, 2]));
    machine.handle_peers(both(peer(Phase::Running, &[1, 7])));
    assert!(machine.problems().contains(&Problem::Diverged));
    assert_eq!(machine.poll_output(), None);
}

/// The follower's ledger is in term 2, and a gateway has shown it a block that is yet to arrive.
fn follows_out(excluded: Report, is_caught_up: bool) -> bool {
    let mut machine = start(Origin::Kept, Contents::Blocks, terms(&[1, 2]));
    machine.handle_notary(Ok(Some(FOUNDED)));
    machine.handle_ledger((2, 29), 0, |_| true);
    machine.handle_log(Some((2, 29)), 0b111, is_caught_up);
    machine.handle_sighting(Sighting {
        chain: 0,
        height: 30,
        hash: [0; 32],
    });
    machine.handle_peers(Reports([(1, Some(excluded)), (2, None)].into()));
    machine.report().phase == Phase::Excluded
}

#[test]
fn a_follower_that_doubts_a_block_stops_with_a_peer_of_its_own_term() {
    assert!(follows_out(peer(Phase::Excluded, &[1, 2]), true));
    assert!(!follows_out(peer(Phase::Excluded, &[1, 7]), true));
}

#[test]
fn a_peer_whose_notary_names_a_later_chain_takes_no_follower_along() {
    let superseded = Report {
        claimed_chain: 5,
        ..peer(Phase::Excluded, &[1, 2])
    };
    assert!(!follows_out(superseded, true));
}

#[test]
fn a_peer_that_may_have_parted_after_the_shared_term_takes_no_follower_along() {
    assert!(!follows_out(peer(Phase::Excluded, &[1, 2, 3]), true));
    assert!(!follows_out(peer(Phase::Excluded, &[1, 2]), false));
}
