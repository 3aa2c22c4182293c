//! What follows from the replicas' reports together.

use tally_recovery::{Contents, Phase, Report, Reports};

fn kept(phase: Phase, voters: u32) -> Option<Report> {
    Some(Report {
        is_kept: true,
        contents: Contents::Blocks,
        phase,
        voters,
        ..Report::default()
    })
}

fn empty() -> Option<Report> {
    Some(Report::default())
}

fn reports(all: impl IntoIterator<Item = Option<Report>>) -> Reports {
    Reports((0..).zip(all).collect())
}

/// Of `count` voters, the `first` say one thing and the others another.
fn split(count: u32, first: u32, one: Option<Report>, other: Option<Report>) -> Reports {
    reports((0..count).map(|it| if it < first { &one } else { &other }.clone()))
}

#[test]
fn lost_disks_either_join_or_need_a_resume() {
    for (count, most_lost) in [(2, 0), (3, 1), (4, 1), (5, 2)] {
        for lost in 1..=count {
            let all = split(
                count,
                lost,
                empty(),
                kept(Phase::Rejoining, (1 << count) - 1),
            );
            assert_eq!(all.chain_to_join().is_some(), lost <= most_lost);
            assert_eq!(all.need_resume(), lost > most_lost);
        }
    }
}

#[test]
fn it_takes_a_replica_in_every_majority_to_vouch_or_to_show_a_rollback() {
    for (count, least) in [(2, 1), (3, 2), (4, 2), (5, 3)] {
        for heard in 0..=count {
            let of = |phase| split(count, heard, kept(phase, (1 << count) - 1), None);
            assert_eq!(of(Phase::Running).vouch_for(0), heard >= least);
            assert_eq!(of(Phase::Behind).need_resume(), heard >= least);
            assert!(!of(Phase::Running).vouch_for(7) && !of(Phase::Rejoining).vouch_for(0));
        }
    }
}

#[test]
fn added_replicas_count_as_lost_only_once_a_kept_log_says_that_they_vote() {
    let with = |said: [u32; 2]| {
        let [first, third] = said.map(|voters| kept(Phase::Running, voters));
        reports([first, empty(), third, empty(), empty()]).chain_to_join()
    };
    assert_eq!(
        [[0b111, 0b111], [0b111, 0b11111]].map(with),
        [Some(0), None]
    );
}

#[test]
fn a_newcomers_empty_log_brings_back_no_voter_of_genesis() {
    let voter = || kept(Phase::Running, 0b1101);
    let newcomer = kept(Phase::Rejoining, 0b0111).map(|it| Report {
        is_kept: false,
        ..it
    });
    let all = reports([voter(), newcomer, empty(), voter()]);
    assert!(!all.need_resume() && all.chain_to_join().is_some());
}

#[test]
fn a_log_that_has_missed_a_removal_holds_up_no_empty_disk() {
    let admits = |stale_end| {
        let log = |voters, last| kept(Phase::Rejoining, voters).map(|it| Report { last, ..it });
        let all = [log(0b111, Some((2, 90))), empty(), log(0b11111, stale_end)];
        reports(all).chain_to_join().is_some()
    };
    let ends = [Some((1, 95)), Some((2, 89)), Some((2, 91)), None];
    assert_eq!(ends.map(admits), [true, true, false, false]);
}

#[test]
fn a_disk_that_only_removed_voters_could_admit_needs_a_resume() {
    let needs_resume = |one, others, voters| {
        reports([kept(others, voters), one, kept(others, voters)]).need_resume()
    };
    for lost in [empty(), kept(Phase::Excluded, 0b11111)] {
        assert!(needs_resume(lost.clone(), Phase::Rejoining, 0b11111));
        assert!(!needs_resume(lost.clone(), Phase::Rejoining, 0b111));
        // The removal is under way, or they have yet to open their logs.
        assert!(!needs_resume(lost.clone(), Phase::Running, 0b11111));
        assert!(!needs_resume(lost, Phase::Waiting, 0));
    }
    assert!(!needs_resume(None, Phase::Rejoining, 0b11111));
}
