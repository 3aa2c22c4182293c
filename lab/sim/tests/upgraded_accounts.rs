#[test]
fn accounts_move_to_version_2_in_a_storm_and_keep_every_promise() {
    let run = |seed| {
        let outcome = tally_sim::business_through_an_upgrade(seed, false);
        outcome.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
    };
    let totals = tally_sim::Summary::total_counts(&Vec::from_iter((0..6).map(run)));
    for kind in [
        "accounts moved to version 2",
        "refunds by the owner",
        "refunds by the till",
    ] {
        assert!(totals.contains_key(kind), "no {kind}");
    }
}
