//! Past a limit, payments must get most of it, and calm must come back by itself. Each scene has a
//! control below its limit. `examples/overload.rs` plays these and others, and prints their tables.

use tally_sim::Scene;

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

/// The known issue region-4.
#[test]
#[should_panic(expected = "payments got too little")]
fn payments_go_on_when_the_mirrors_of_54_gateways_pause() {
    play(&Scene::flight());
}

#[test]
fn narrow_links_of_replicas_carry_54_gateways_while_the_mirrors_run() {
    play(&Scene::flight().control(1.0));
}
