//! How long an outage is taken to have lasted, under every kind of wrong date.

use tally_replica::rules::{
    ClockNote, LastBlock, OperatorsNote, Reading, SystemClocks, TRUSTED_OUTAGE,
};

const DATE_MS: i64 = 1_800_000_000_000;
const CHAIN_MS: u64 = 9_000_000;
const OUTAGE_MS: u64 = 30_000;
const DAY_MS: i64 = 86_400_000;
const ERRORS_MS: [i64; 6] = [-DATE_MS, -DAY_MS, -30_000, 0, 50_000, 3 * DAY_MS];

/// Of a replica whose date was off by `before` at the last block, and is off by `after`.
fn reading(before: i64, after: i64, has_rebooted: bool) -> Reading {
    let system = SystemClocks {
        date_ms: (DATE_MS + before) as u64,
        boot: 1,
        uptime_ms: 777_000,
    };
    let now = SystemClocks {
        date_ms: (DATE_MS + after) as u64 + OUTAGE_MS,
        boot: 1 + u128::from(has_rebooted),
        uptime_ms: if has_rebooted { 5 } else { 777_000 + OUTAGE_MS },
    };
    let (since_ms, chain_ms) = (CHAIN_MS, CHAIN_MS);
    Reading {
        date_ms: now.date_ms,
        reckoning: Some(
            ClockNote {
                since_ms,
                chain_ms,
                system,
            }
            .reckon(now),
        ),
    }
}

/// Among three replicas, after a block whose date is off by `misdated_ms`.
fn age_ms(misdated_ms: i64, readings: &[Reading]) -> Option<u64> {
    counted_ms(misdated_ms, readings, None)
}

/// The operator's date, if it is known, is `operators_ms` after the last block's true one.
fn counted_ms(misdated_ms: i64, readings: &[Reading], operators_ms: Option<i64>) -> Option<u64> {
    let last = LastBlock {
        date_ms: (DATE_MS + misdated_ms) as u64,
        chain_ms: CHAIN_MS,
    };
    let operators_ms = operators_ms.map(|it| (DATE_MS + it) as u64);
    last.counted_ms(last.age(readings, 2, 3)?, TRUSTED_OUTAGE, operators_ms)
}

fn pairs() -> impl Iterator<Item = (i64, i64)> {
    (ERRORS_MS.into_iter()).flat_map(|one| ERRORS_MS.map(|other| (one, other)))
}

#[test]
fn dates_that_stay_wrong_by_any_amount_leave_an_outage_as_long_as_it_was() {
    for (one, other) in pairs() {
        let readings = [one, other, 0].map(|error| reading(error, error, true));
        assert_eq!(age_ms(one, &readings), Some(OUTAGE_MS));
    }
}

#[test]
fn no_date_counts_while_one_machine_has_stayed_up() {
    for (before, after) in pairs() {
        let readings = [true, false].map(|has_rebooted| reading(before, after, has_rebooted));
        assert_eq!(age_ms(before, &readings), Some(OUTAGE_MS));
    }
}

#[test]
fn after_every_machine_has_restarted_one_date_that_jumps_changes_nothing() {
    for (before, after) in pairs() {
        let [jumps, right] = [reading(before, after, true), reading(0, 0, true)];
        assert_eq!(age_ms(before, &[jumps, right, right]), Some(OUTAGE_MS));
    }
}

#[test]
fn one_right_date_outweighs_two_that_jump_far_and_is_waited_for() {
    for after in [-DAY_MS, 3 * DAY_MS] {
        let [jumps, right] = [reading(0, after, true), reading(0, 0, true)];
        assert_eq!(age_ms(0, &[jumps, jumps]), None);
        assert_eq!(age_ms(0, &[jumps, jumps, right]), Some(OUTAGE_MS));
    }
}

#[test]
fn dates_that_are_all_from_before_the_last_block_count_as_no_outage() {
    let noted = reading(0, -DAY_MS, true);
    for reckoning in [noted.reckoning, None] {
        assert_eq!(age_ms(0, &[Reading { reckoning, ..noted }; 3]), Some(0));
    }
}

#[test]
fn a_note_from_long_before_the_last_block_is_not_used() {
    let mut stale = reading(0, 0, false);
    let reckoning = stale.reckoning.as_mut().unwrap();
    (reckoning.since_ms, reckoning.now_ms) = (0, CHAIN_MS + DAY_MS as u64);
    let right = reading(0, 0, true);
    assert_eq!(age_ms(0, &[stale, right, right]), Some(OUTAGE_MS));
}

#[test]
fn replicas_with_no_note_go_by_the_last_blocks_date() {
    let bare = |error| Reading {
        reckoning: None,
        ..reading(error, error, true)
    };
    for error in ERRORS_MS {
        assert_eq!(age_ms(0, &[bare(error), bare(0), bare(0)]), Some(OUTAGE_MS));
    }
}

#[test]
fn dates_that_all_jump_ahead_while_every_machine_restarts_are_not_counted() {
    let noted = reading(0, DAY_MS, true);
    for reckoning in [noted.reckoning, None] {
        let readings = [Reading { reckoning, ..noted }; 3];
        assert_eq!(age_ms(0, &readings), None);
        let counted = counted_ms(0, &readings, Some(OUTAGE_MS as i64));
        assert_eq!(counted, Some(OUTAGE_MS));
    }
}

#[test]
fn a_long_outage_counts_in_full_once_the_operators_date_bears_it_out_and_never_for_more() {
    let (readings, length_ms) = ([reading(0, DAY_MS, true); 3], DAY_MS + OUTAGE_MS as i64);
    for error in [-30_000, 0, 3 * DAY_MS] {
        let counted = counted_ms(0, &readings, Some(length_ms + error));
        assert_eq!(counted, Some(length_ms as u64));
    }
    assert_eq!(counted_ms(0, &readings, Some(-DAY_MS)), Some(0));
}

#[test]
fn a_long_outage_waits_for_nobody_while_one_machine_has_stayed_up() {
    let mut stayed_up = reading(0, 0, false);
    stayed_up.reckoning.as_mut().unwrap().now_ms = CHAIN_MS + DAY_MS as u64;
    assert_eq!(age_ms(0, &[stayed_up]), Some(DAY_MS as u64));
}

#[test]
fn a_date_with_no_note_has_the_operator_judge_two_that_jump_a_little() {
    let bare = |error| Reading {
        reckoning: None,
        ..reading(error, error, true)
    };
    let (jumps, long) = (reading(0, 200_000, true), OUTAGE_MS + 200_000);
    assert_eq!(age_ms(0, &[bare(0), jumps, jumps]), None);
    // The two may also be right about a longer outage, and the third behind.
    for length in [OUTAGE_MS, long] {
        let counted = counted_ms(0, &[bare(0), jumps, jumps], Some(length as i64));
        assert_eq!(counted, Some(length));
    }
    for error in [-DAY_MS, 150_000, 200_000, DAY_MS] {
        assert_eq!(age_ms(0, &[bare(error), jumps, jumps]), Some(long));
    }
}

/// Among replicas whose dates were off by `before`, and are off by `after`. The operator's was off
/// by `noted` when it was last given, and is right now.
fn counted_with_note_ms(before: i64, after: i64, noted: i64, length_ms: i64) -> Option<u64> {
    let last = LastBlock {
        date_ms: (DATE_MS + before) as u64,
        chain_ms: CHAIN_MS,
    };
    let last = last.dated_by(OperatorsNote {
        date_ms: (DATE_MS + noted) as u64,
        chain_ms: CHAIN_MS,
    });
    let reading = reading(before, after + length_ms - OUTAGE_MS as i64, true);
    let operators_ms = Some((DATE_MS + length_ms) as u64);
    last.counted_ms(last.age(&[reading; 3], 2, 3)?, TRUSTED_OUTAGE, operators_ms)
}

#[test]
fn one_right_date_from_before_an_outage_keeps_it_from_counting_long() {
    for (wrong, after) in pairs() {
        for (before, noted) in [(wrong, 0), (0, wrong)] {
            let counted = counted_with_note_ms(before, after, noted, DAY_MS).unwrap();
            // Dates within the tolerance count as equal, at the outage's start and at its end.
            let most = DAY_MS as u64 + 2 * tally_protocol::CLOCK_TOLERANCE_MS;
            assert!(counted <= most, "{before}, {after} and {noted}: {counted}");
        }
    }
}

#[test]
fn the_operators_earlier_date_replaces_a_header_that_is_behind_unless_drift_could_part_them() {
    let dated = |misdated_ms: i64, noted_ago_ms: u64| {
        let last = LastBlock {
            date_ms: (DATE_MS + misdated_ms) as u64,
            chain_ms: CHAIN_MS + noted_ago_ms,
        };
        let note = OperatorsNote {
            date_ms: DATE_MS as u64 - noted_ago_ms,
            chain_ms: CHAIN_MS,
        };
        last.dated_by(note).date_ms as i64 - DATE_MS
    };
    let month_ms = 30 * DAY_MS as u64;
    for error in [-DATE_MS, -3 * DAY_MS, -DAY_MS] {
        assert_eq!([dated(error, 0), dated(error, month_ms)], [0, 0]);
    }
    assert_eq!(
        [dated(-600_000, 0), dated(-600_000, month_ms)],
        [0, -600_000]
    );
    for error in [-30_000, 600_000, DAY_MS] {
        assert_eq!(dated(error, 0), error);
    }
}

/// A known issue: the replicas see just what an outage of that length would show them.
#[test]
#[should_panic(expected = "the jump is counted")]
fn dates_that_all_jump_by_less_than_the_trusted_outage_are_not_counted() {
    let readings = [reading(0, 200_000, true); 3];
    assert_eq!(age_ms(0, &readings), Some(OUTAGE_MS), "the jump is counted");
}

/// A known issue: with no earlier date of the operator's, an outage of three days shows the same.
#[test]
#[should_panic(expected = "the old error is counted")]
fn dates_that_are_put_right_before_the_operator_has_given_one_are_not_counted() {
    let readings = [reading(-3 * DAY_MS, 0, true); 3];
    let counted = counted_ms(-3 * DAY_MS, &readings, Some(OUTAGE_MS as i64));
    assert_eq!(counted, Some(OUTAGE_MS), "the old error is counted");
}

/// A known issue: either shows just what a shorter outage would, with dates that jump ahead.
#[test]
#[should_panic(expected = "it is counted short")]
fn a_long_outage_counts_in_full_although_a_date_from_before_it_was_ahead() {
    let counted = [(600_000, 0), (0, 600_000)]
        .map(|(replicas, noted)| counted_with_note_ms(replicas, replicas, noted, DAY_MS));
    assert!(
        counted.contains(&Some(DAY_MS as u64)),
        "it is counted short"
    );
}
