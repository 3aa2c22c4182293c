//! Past a limit, payments must get most of it, and calm must come back by itself. Each scene has a
//! control below its limit. `examples/overload.rs` plays these and others, and prints their tables.

use std::time::Duration;

use tally_sim::{Limp, Narrow, Scene};

fn play(scene: &Scene) {
    let report = scene.play().unwrap_or_else(|error| panic!("{error:#}"));
    println!("{report}");
    report.check().unwrap_or_else(|error| panic!("{error}"));
}

#[test]
fn payments_get_the_pool_in_a_rush_and_calm_returns_after_it() {
    play(&Scene::rush());
}

#[test]
fn a_pool_that_is_nearly_full_stays_calm() {
    play(&Scene::rush().control(0.6));
}

fn gateways_with_cold_phones(peak: f64) -> Scene {
    let scene = Scene::past_the_limit(Narrow::GatewayCores, peak, 0.8, Duration::from_secs(8));
    scene.with_measured_limit().unwrap()
}

/// The known issue record-10.
#[test]
#[should_panic(expected = "overload: ")]
fn payments_go_on_at_twice_the_gateways_limit_with_cold_phones_and_calm_returns() {
    play(&gateways_with_cold_phones(2.0));
}

#[test]
fn gateways_that_are_nearly_full_of_cold_phones_stay_calm() {
    play(&gateways_with_cold_phones(1.0).control(0.8));
}

#[test]
fn payments_go_on_when_the_mirrors_of_54_gateways_pause() {
    play(&Scene::flight());
}

#[test]
fn narrow_links_of_replicas_carry_54_gateways_while_the_mirrors_run() {
    play(&Scene::flight().control(1.0));
}

/// None is refused. That they are late, and calm too, is the known issue country-1.
#[test]
#[should_panic(expected = "overload: ")]
fn a_spike_that_fits_loses_no_payment_to_a_ledger_that_limps() {
    use Limp::*;
    let scene = Scene::country(&[Lags, HandsOver, Slows, Stalls]);
    let report = scene.play().unwrap_or_else(|error| panic!("{error:#}"));
    println!("{report}");
    assert_eq!(report.refused_payments(), 0);
    assert!(report.p99_at_its_peak() < Duration::from_secs(4));
    report.check().unwrap_or_else(|error| panic!("{error}"));
}
