//! A chain that is on its way into the log can still lose to a rival of its first transaction.

use std::time::Duration;

use crate::network::{Network, QUEUE};

#[test]
fn a_payment_is_not_accepted_while_a_sent_ancestor_has_a_rival() {
    let mut network = Network::new(&[0, 1]);
    let chain = network.worlds[0].chain(1, 3);
    let rival = network.worlds[1].rival(&chain[0], 0);
    network.worlds[1].prove(&rival);
    network.run(100);

    let world = &mut network.worlds[0];
    (world.pool.wait, world.quorum_time) = (Duration::from_secs(2), Duration::from_secs(2));
    chain[..2].iter().for_each(|it| _ = world.prove(it));
    network.run(100);
    network.worlds[0].pool.wait = QUEUE;
    let last = network.worlds[0].prove(&chain[2]);
    network.run(3500);
    assert_eq!(network.worlds[0].figures().folded, 2);
    assert!(last.waits() || last.reply().is_err() || !last.is_accepted());
}

#[test]
fn a_standby_drops_a_chain_that_has_lost_though_it_never_hears_the_last_of_it() {
    let mut network = Network::new(&[0, 1]);
    let chain = network.worlds[0].chain(1, 5);
    let phones = Vec::from_iter(chain.iter().map(|it| network.worlds[0].prove(it)));
    network.run(500);
    assert!(phones.iter().all(|it| it.is_accepted()));
    let rival = network.worlds[0].rival(&chain[0], 0);
    (network.worlds.iter_mut()).for_each(|it| it.commit_elsewhere(&rival));
    network.worlds[1].feed_is_frozen = true;
    network.run(500);
    network.restart(0);
    network.worlds[1].feed_is_frozen = false;
    network.run(20_000);
    for figures in network.worlds.iter().map(|it| it.figures()) {
        assert_eq!((figures.jobs, figures.dormant_jobs), (0, 0));
    }
}

#[test]
fn a_standby_drops_the_copies_whose_deadlines_the_chain_clock_has_leapt() {
    let mut network = Network::new(&[0, 1]);
    let world = &mut network.worlds[0];
    let deadline = world.clock_ms() + 600_000;
    let phone = world.prove(&world.changed(&world.first(1), |it| it.deadline = deadline));
    network.run(500);
    assert!(phone.is_accepted());
    network.stopped = vec![0];
    network.worlds[1].makes_blocks = false;
    for _ in 0..24 {
        let world = &mut network.worlds[1];
        world.ledger.close((1 << 40) + world.clock_ms());
        network.run(125);
    }
    let figures = network.worlds[1].figures();
    assert_eq!((figures.jobs, figures.dormant_jobs), (0, 0));
}
