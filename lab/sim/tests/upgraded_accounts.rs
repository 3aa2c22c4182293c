#[test]
fn accounts_move_to_version_2_in_a_storm_and_keep_every_promise() {
    let run = |seed| {
        let outcome = tally_sim::business_through_an_upgrade(seed, false);
        outcome.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
    };
    // Few storms have a till's refund, so it takes as many as that needs.
    let (mut runs, mut seeds) = (Vec::from_iter((0..6).map(run)), 6..60);
    for kind in [
        "accounts moved to version 2",
        "refunds by the owner",
        "refunds by the till",
    ] {
        while !tally_sim::Summary::total_counts(&runs).contains_key(kind) {
            runs.push(run(seeds.next().unwrap_or_else(|| panic!("no {kind}"))));
        }
    }
}
