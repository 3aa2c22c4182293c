//! The quick set. `cargo run --release -p tally-sim -- --count 5000` runs more, and
//! `-- --seed N --trace` shows one seed's every event.

use std::ops::Range;
use std::time::Duration;

use tally_sim::Summary;

fn run(seeds: Range<u64>) -> Vec<Summary> {
    let run =
        |seed| tally_sim::run(seed, false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    seeds.map(run).collect()
}

/// Runs the first `seeds`, and then more until each case has come up. Every one must pass. Any change to a
/// machine changes what a seed does, so no fixed few always reach the rarest cases.
fn assert_reaches(cases: &[&str], seeds: u64, run: fn(u64, bool) -> anyhow::Result<Summary>) {
    let mut unreached = cases.to_vec();
    for seed in 0..5 * seeds {
        let summary = run(seed, false).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        unreached.retain(|case| !summary.counts.contains_key(case));
        if unreached.is_empty() && seed + 1 >= seeds {
            return println!("it took {} seeds", seed + 1);
        }
    }
    panic!("no seed reached: {unreached:?}");
}

#[test]
fn the_promises_hold_through_a_storm_and_everything_settles_after_it() {
    let cases = [
        "orders committed",
        "orders failed",
        "tries expired",
        "commits on the last block and ms",
        "rejections: one block late",
        "rejections: one ms late",
        "rejections: stale account",
        "rejections: note spent",
        "leaders deposed",
        "leaders that went on in their term",
        "leaps of the chain clock",
        "replicas rolled back",
        "checkpoints taken from a peer",
        "wallets rolled back",
        "wallets locked out by a rotation",
        "attempts built on another",
        "attempts accepted to wait",
        "kept witnesses used",
        "slow leaders that handed over",
        "streams relayed by a follower",
        "dispatchers left",
        "jobs refused",
        "blocks that promise a longer interval",
    ];
    assert_reaches(&cases, 12, tally_sim::run);
}

#[test]
fn a_seed_replays_exactly() {
    let (first, second) = (run(12..15), run(12..15));
    assert_eq!(first, second);
    assert_ne!(first[0].fingerprint, first[1].fingerprint);
}

#[test]
fn a_lasting_overload_wastes_few_proofs_however_slowly_they_commit() {
    for delays_ms in [[800, 0], [0, 300]] {
        let [disk, link] = delays_ms.map(Duration::from_millis);
        let goodput = tally_sim::overload(disk, link).unwrap();
        assert!(goodput.commits >= 170, "{delays_ms:?}: {goodput:?}");
    }
}

#[test]
fn no_accepted_payment_fails_when_its_phone_has_left_and_a_gateway_or_a_zone_is_lost() {
    for seed in 0..12 {
        let owed = tally_sim::leave_at_accepted(seed);
        let owed = owed.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert!(owed >= 30, "seed {seed}: only {owed} were accepted");
    }
}

#[test]
fn accepted_chains_outlast_crashes_freezes_outages_and_rolling_restarts_with_few_proofs() {
    for seed in 0..8 {
        let outcome = tally_sim::backlog_in_trouble(seed, false);
        outcome.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn taps_get_their_receipts_in_time_when_all_of_a_gateways_links_turn_slow() {
    for seed in 0..24 {
        tally_sim::slow_gateway(seed, false)
            .unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    }
}

#[test]
fn the_promises_hold_through_a_storm_with_reads_and_feeds_from_mirrors() {
    let run = |seed| {
        let outcome = tally_sim::run_with_mirrors(seed, 2, false);
        outcome.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
    };
    let totals = Summary::total_counts(&Vec::from_iter((0..4).map(run)));
    assert!(totals["reads that mirrors answered"] > 100);
}

#[test]
fn the_promises_hold_through_a_storm_with_the_real_client_and_its_seed_replays() {
    let cases = ["calls by datagram", "dials of phones", "orders committed"];
    assert_reaches(&cases, 2, tally_sim::run_with_real_clients);
    let [first, second] = [2, 2].map(|seed| tally_sim::run_with_real_clients(seed, false).unwrap());
    assert_eq!(first, second);
}

#[test]
fn payments_go_on_when_the_leaders_region_is_cut_off_and_its_return_brings_no_second_dip() {
    for seed in 0..30 {
        let waits = tally_sim::lose_a_region(seed);
        let waits = waits.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        println!("seed {seed}: {waits:?}");
        let otherwise = waits
            .at_first
            .max(waits.while_gone)
            .max(waits.as_it_returns);
        assert!(waits.as_it_goes <= Duration::from_secs(3), "seed {seed}");
        assert!(otherwise <= Duration::from_millis(1500), "seed {seed}");
    }
}

#[test]
fn holds_roles_recovery_caps_and_fees_keep_their_promises_through_a_storm() {
    let cases = [
        "holds captured",
        "holds released",
        "holds taken back after their expiry",
        "mandates charged",
        "mandates cancelled",
        "refunds by the till",
        "payments with approvals",
        "thefts within a role",
        "recoveries vetoed",
        "accounts inherited",
        "fees charged",
    ];
    assert_reaches(&cases, 8, tally_sim::business_in_a_storm);
}

#[test]
fn every_accepted_payment_commits_through_a_storm_of_rivals_and_leaves_nothing_behind() {
    let run = |seed| {
        let outcome = tally_sim::rivals_in_a_storm(seed, false);
        outcome.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
    };
    let totals = Summary::total_counts(&Vec::from_iter((0..12).map(run)));
    assert!(totals["promises kept"] > 200, "{totals:?}");
}

/// In each, a payment once waited for a device that no longer wanted a turn.
#[test]
fn no_payment_waits_for_a_twin_that_has_left() {
    for seed in [21, 102, 106] {
        run(seed..seed + 1);
    }
}

#[test]
fn a_claim_between_two_turns_puts_off_no_payment() {
    for seed in [2030, 2031, 2063, 2085] {
        run(seed..seed + 1);
    }
}
