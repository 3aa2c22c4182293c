//! One replica's machine, beside a notary that is down.

use tally_recovery::{
    Contents, Found, Head, Origin, Phase, Record, Recovery, Report, Reports, Term, Terms, Tip,
};

fn start(record: Record) -> Recovery {
    let found = Found {
        record: Record {
            origin: Origin::Kept,
            notary: Some(String::new()),
            ..record
        },
        contents: Contents::Blocks,
        has_usable_log: true,
        is_notary_own: false,
        notary: String::new(),
    };
    Recovery::new(0, found)
}

fn running_peers() -> Reports {
    let running = Report {
        is_kept: true,
        contents: Contents::Blocks,
        phase: Phase::Running,
        voters: 0b111,
        ..Report::default()
    };
    Reports([1, 2].map(|it| (it, Some(running.clone()))).into())
}

#[test]
fn a_replica_that_has_once_said_that_it_serves_needs_its_peers_word_no_more() {
    let mut machine = start(Record::default());
    let steps: [fn(&mut Recovery); 4] = [
        |it| it.handle_peers(running_peers()),
        |it| it.handle_log(Some((1, 5)), 0b111, false),
        |it| it.handle_log(Some((1, 6)), 0b111, true),
        |it| it.handle_peers(running_peers()),
    ];
    let serves = steps.map(|step| {
        step(&mut machine);
        machine.may_serve()
    });
    assert_eq!(serves, [false, false, false, true]);
    machine.handle_peers(Reports([(1, None), (2, None)].into()));
    assert!(machine.may_serve() && machine.report().phase == Phase::Running);
}

#[test]
fn the_notarys_last_tip_is_known_by_its_term_after_any_number_of_elections() {
    let term = |number: u64| {
        let hash = std::array::from_fn(|at| number.to_le_bytes()[at % 8]);
        Term::starting_with(number, number, hash)
    };
    let tip = |number| Tip {
        chain: 0,
        height: number,
        hash: [0; 32],
        clock_ms: 0,
        position: (number, number),
        term: Some(term(number)),
    };
    let mut machine = start(Record::default());
    for number in 1..=2_000 {
        machine.handle_term(number - 1, term(number));
        if number <= 1_000 {
            machine.handle_written(tip(number));
        }
    }
    let mut machine = start(Record {
        terms: machine.report().terms,
        ..Record::default()
    });
    // Another replica has reached the notary for a few terms more.
    machine.handle_notary(Ok(Some(Head {
        claims: 1,
        chain: 0,
        tip: Some(tip(1_005)),
    })));
    machine.handle_ledger((2_000, 2_000), 0, |_| true);
    machine.handle_log(Some((2_000, 2_000)), 0b111, true);
    machine.handle_block(1_005, None);
    assert!(machine.may_serve());
    assert!(machine.report().terms.get(1_500).is_none());
}

#[test]
fn a_disk_of_another_history_does_not_serve_once_a_peers_checkpoint_has_covered_its_blocks() {
    let terms_of = |history: u8| {
        let mut terms = Terms::default();
        terms.add(Term::starting_with(2, 5, [history; 32]));
        terms
    };
    let mut machine = start(Record {
        terms: terms_of(1),
        ..Record::default()
    });
    let tip = Tip {
        chain: 0,
        height: 90,
        hash: [9; 32],
        clock_ms: 0,
        position: (3, 90),
        term: Some(Term::starting_with(3, 80, [8; 32])),
    };
    machine.handle_notary(Ok(Some(Head {
        claims: 1,
        chain: 0,
        tip: Some(tip),
    })));
    let mut peers = running_peers();
    (peers.0.values_mut().flatten()).for_each(|it| it.terms = terms_of(2));
    machine.handle_peers(peers);
    machine.handle_ledger((3, 99), 0, |_| true);
    machine.handle_log(Some((3, 99)), 0b111, true);
    machine.handle_block(90, Some(tip.hash));
    assert!(!machine.may_serve() && machine.report().phase == Phase::Excluded);
}
