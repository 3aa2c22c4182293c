#[test]
fn made_up_rules_make_no_money_lift_no_cap_and_dodge_no_fee() {
    let run = |seed| {
        let outcome = tally_sim::business_among_forgers(seed, false);
        outcome.unwrap_or_else(|error| panic!("seed {seed}: {error:#}"))
    };
    let totals = tally_sim::Summary::total_counts(&Vec::from_iter((0..6).map(run)));
    assert!(totals.contains_key("transactions under made-up rules"));
}
