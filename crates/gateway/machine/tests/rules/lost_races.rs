//! A receipt tells its account's busy device that another has lost a nonce to it.

use tally_api::LostRace;

use crate::network::Network;

#[test]
fn a_receipt_names_the_races_that_its_account_has_lately_lost_at_any_gateway() {
    for (gateway, after_ms, is_named) in [(0, 500, true), (2, 500, true), (2, 11_000, false)] {
        let mut network = Network::new(&[0, 1, 0]);
        let chain = network.worlds[0].chain(1, 2);
        (network.worlds.iter_mut()).for_each(|it| it.commit_elsewhere(&chain[0]));
        network.run(1000);
        let loser = network.worlds[0].changed(&network.worlds[0].rival(&chain[0], 0), |it| {
            it.record = vec![7; 40];
        });
        let phone = network.worlds[gateway].prove(&loser);
        network.run(after_ms);
        assert!(phone.is_never());
        let stranger = network.worlds[0].first(2);
        let [till, stranger] = [&chain[1], &stranger].map(|it| network.worlds[0].submit(it));
        network.run(1000);
        let expected = Vec::from_iter(LostRace::of(&loser).filter(|_| is_named));
        assert_eq!(till.reply().unwrap().lost_races, expected);
        assert_eq!(stranger.reply().unwrap().lost_races, []);
    }
}
