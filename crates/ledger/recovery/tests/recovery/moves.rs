//! One replica's machine, while the notary moves.

use tally_api::pb::Disk;
use tally_recovery::{
    Contents, Found, Head, Origin, Output, Phase, Record, Recovery, Report, Reports, Tip, Visit,
};

fn start(record: Record, place: &str) -> Recovery {
    let found = Found {
        record: (Record::decode(&record.encode()).unwrap()).with_notaries(record.encode_notaries()),
        contents: Contents::Blocks,
        has_usable_log: true,
        is_notary_own: false,
        notary: place.to_owned(),
    };
    Recovery::new(0, found)
}

fn having_used(place: &str) -> Record {
    Record {
        origin: Origin::Kept,
        notary: Some(place.to_owned()),
        ..Record::default()
    }
}

fn tip(height: u64) -> Tip {
    Tip {
        chain: 0,
        height,
        hash: [0; 32],
        clock_ms: 0,
        position: (1, height),
        term: None,
    }
}

fn head(height: u64) -> Head {
    Head {
        claims: 1,
        chain: 0,
        tip: Some(tip(height)),
    }
}

fn last_saved(machine: &mut Recovery) -> Record {
    match std::iter::from_fn(|| machine.poll_output()).last() {
        Some(Output::Save(record)) => record,
        other => panic!("{other:?}"),
    }
}

#[test]
fn a_reading_of_the_new_place_counts_only_together_with_the_retired_one() {
    for (old, new) in [(9, 5), (5, 9)] {
        let mut machine = start(having_used("old"), "old");
        let at = |place: &str| Report {
            notary: place.to_owned(),
            ..Report::default()
        };
        machine.handle_peers(Reports([(1, Some(at("new"))), (2, Some(at("old")))].into()));
        machine.handle_relayed(1, head(new));
        machine.handle_look(Ok(Some(Visit {
            head: head(old),
            is_retired: true,
            has_users: true,
        })));
        // Release 0.5.0 believes a retired place.
        machine.handle_relayed(2, head(old));
        assert_eq!(machine.poll_output(), None);
        machine.handle_relayed(1, head(new));
        let floor = Some((1, 9));
        assert_eq!(machine.poll_output(), Some(Output::OpenLog { floor }));
    }
}

#[test]
fn a_place_that_is_left_while_an_earlier_one_cannot_be_retired_is_retired_too() {
    let mut machine = start(having_used("a"), "b");
    machine.handle_written(tip(1));
    let record = last_saved(&mut machine);
    assert_eq!(start(record.clone(), "a").former_notaries(), ["b"]);
    let mut machine = start(record, "c");
    machine.handle_written(tip(2));
    assert_eq!(machine.former_notaries(), ["a", "b"]);
    machine.handle_retired("b");
    assert_eq!(machine.former_notaries(), ["a"]);
    machine.handle_retired("a");
    assert_eq!(last_saved(&mut machine), having_used("c"));
}

#[test]
fn an_empty_disk_beside_an_empty_notary_stays_out_only_in_a_move() {
    // The place that the peers have used, the one that they name now, and whether they run 0.6.0.
    for (used, named, is_release_6, joins) in [
        ("here", "here", false, true),
        ("old", "old", false, false),
        ("old", "here", false, false),
        ("old", "here", true, false),
    ] {
        let mut disk = Disk::from(&Report {
            phase: Phase::Running,
            voters: 0b111,
            ..start(having_used(used), named).report()
        });
        disk.has_former_notary.take_if(|_| is_release_6);
        let peer = Some(Report::from(&disk));
        let found = Found {
            record: Record::default(),
            contents: Contents::Nothing,
            has_usable_log: false,
            is_notary_own: false,
            notary: "here".to_owned(),
        };
        let mut machine = Recovery::new(0, found);
        machine.handle_look(Ok(None));
        machine.handle_peers(Reports([(1, peer.clone()), (2, peer)].into()));
        let mut outputs = std::iter::from_fn(|| machine.poll_output());
        let opens = outputs.any(|it| matches!(it, Output::OpenLog { .. }));
        assert_eq!(opens, joins, "{used}, {named}");
    }
}
