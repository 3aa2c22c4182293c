//! The shipped dispatcher and scaler on the shipped workloads, at a tenth of their size.

use std::path::Path;

use tally_bench::workload::Workload;
use tally_pool_sim::{Policies, QueueKind, Record, ScalerKind, scale, simulate};

fn workload(name: &str, overrides: &[&str]) -> Workload {
    let path = Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("../../workloads")
        .join(name);
    let overrides: Vec<_> = overrides.iter().map(|line| line.to_string()).collect();
    let mut workload = Workload::read(&path, &overrides).unwrap();
    scale(&mut workload, 0.1);
    workload
}

fn shipped(name: &str, overrides: &[&str]) -> Record {
    simulate(&workload(name, overrides), &Policies::default(), 0)
}

#[test]
fn a_surge_is_ridden_out_with_every_tap_paid_and_the_slots_full() {
    let record = shipped("surge.toml", &[]);
    assert_eq!((record.all.unfinished, record.claims.unfinished), (0, 0));
    assert!(
        record.all.quantile_s(0.99) <= 65.0,
        "{}",
        record.all.quantile_s(0.99)
    );
    assert!(record.waste() < 0.005);
    assert!(record.submissions as f64 <= 1.1 * record.all.count() as f64);
    assert!(record.least_use_in_overload().unwrap() > 0.95);
    assert!(record.calm_from_s().unwrap() <= record.first_join_s().unwrap() + 180);
}

#[test]
fn the_slots_stay_full_when_many_payers_give_up() {
    let record = shipped("surge.toml", &["give_up_s = 15"]);
    assert!(record.all.unfinished > 10_000);
    assert!(record.waste() < 0.005, "{}", record.waste());
    assert!(record.least_use_in_overload().unwrap() > 0.95);
}

#[test]
fn an_expected_surge_makes_nobody_wait_and_only_thanks_to_the_forecast() {
    let record = shipped("expected-surge.toml", &[]);
    assert!(
        record.worst_window_p99_s() <= 1.0,
        "{}",
        record.worst_window_p99_s()
    );
    assert!(record.mean_serving() <= 60.0, "{}", record.mean_serving());
    let blind = Policies {
        no_forecast: true,
        ..Policies::default()
    };
    let record = simulate(&workload("expected-surge.toml", &[]), &blind, 0);
    assert!(record.ordinary.quantile_s(0.99) > 10.0);
}

#[test]
fn the_baseline_keeps_its_slots_useful_and_still_leaves_payers_waiting_longer() {
    let baseline = Policies {
        queue: QueueKind::FirstCome,
        scaler: ScalerKind::Kubernetes,
        ..Policies::default()
    };
    let record = simulate(&workload("surge.toml", &[]), &baseline, 0);
    assert!(record.waste() < 0.02 && record.least_use_in_overload().unwrap() > 0.9);
    assert!(record.all.quantile_s(0.99) > 65.0);
}

#[test]
fn a_pool_that_loses_half_its_nodes_for_good_recovers() {
    let fault = "fault = [{ at_s = 20, role = 'provers', action = 'kill', share = 0.5 }]";
    let record = shipped("surge.toml", &["rate = [[0, 1900], [400, 1900]]", fault]);
    assert_eq!(record.seconds()[21].provers_serving, 11);
    assert!(record.seconds()[399].provers_serving >= 19);
    assert_eq!((record.all.unfinished, record.claims.unfinished), (0, 0));
}

#[test]
fn a_seed_replays_exactly() {
    let run = |seed| {
        shipped("surge.toml", &["rate = [[0, 1900], [40, 9500]]", seed])
            .all
            .mean_s()
    };
    assert_eq!(run("seed = 1"), run("seed = 1"));
    assert_ne!(run("seed = 1"), run("seed = 2"));
}

#[test]
fn late_claims_save_most_of_the_phones_proofs_and_those_put_off_still_count() {
    let keys = ["rate = [[0, 1900], [600, 1900]]", "wallets = 11000"];
    let late = Policies {
        late_claims: true,
        ..Policies::default()
    };
    let record = simulate(&workload("surge.toml", &keys), &late, 0);
    assert!(
        (400..600).contains(&record.claims_put_off),
        "{}",
        record.claims_put_off
    );
    assert!(record.proofs_per_payment() < 1.1 && record.all.unfinished == 0);
    assert!(shipped("surge.toml", &keys).proofs_per_payment() > 1.4);
}
