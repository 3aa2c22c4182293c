//! A receipt tells its account's busy device that another has lost a nonce to it.

use tally_api::LostRace;

use crate::network::Network;

#[test]
fn a_receipt_names_the_races_that_its_account_has_lately_lost_at_any_gateway() {
    for (gateway, after_ms, is_named) in [(0, 500, true), (2, 500, true), (2, 11_000, false)] {
        let mut network = Network::new(3);
        let chain = network.at(0).chain(1, 2);
        let phone = network.at(0).submit(&chain[0]);
        network.run(1000);
        let world = network.at(0);
        world.receipt(&phone, &chain[0]);
        let loser = world.changed(&world.rival(&chain[0], 0), |it| {
            it.record = vec![7; 40];
        });
        let phone = network.at(gateway).prove(&loser);
        network.run(after_ms);
        assert!(phone.is_never());
        let stranger = network.at(0).first(2);
        let [till, stranger] = [&chain[1], &stranger].map(|it| network.at(0).submit(it));
        network.run(1000);
        let expected = Vec::from_iter(LostRace::of(&loser).filter(|_| is_named));
        assert_eq!(till.reply().unwrap().lost_races, expected);
        assert_eq!(stranger.reply().unwrap().lost_races, []);
    }
}
