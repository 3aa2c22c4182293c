//! A gateway that is away, or back with no block, costs the others only what its journal may hold.

use tally_gateway_machine::Obstacle;

use crate::{network::Network, standby::claiming, world::Phone};

fn cut_from_replicas(network: &mut Network, gateways: &[usize], is_cut: bool) {
    for gateway in gateways {
        (network.worlds[*gateway].replicas.iter_mut()).for_each(|it| it.is_cut = is_cut);
    }
}

fn obstacle(network: &Network, gateway: usize) -> Option<Obstacle> {
    network.worlds[gateway].figures().obstacle.map(|it| it.0)
}

/// Of an account that has nothing else under way.
fn commits_a_claim(network: &mut Network, gateway: usize, account: u8) -> bool {
    let world = &mut network.worlds[gateway];
    let claim = [claiming(world, &world.first(account.into()), account)];
    world.submit(&claim[0]);
    network.run(2000);
    network.committed(gateway, &claim) == 1
}

#[test]
fn a_gateway_that_restarts_without_the_replicas_stops_neither_claims_nor_promises() {
    let mut network = Network::new(&[0, 1, 2]);
    network.accept(&network.payments(1));
    cut_from_replicas(&mut network, &[0], true);
    for account in [100, 101] {
        network.restart(0);
        network.run(500);
        assert!(commits_a_claim(&mut network, 1, account));
        network.outwait_strays();
        assert_eq!([1, 2].map(|it| obstacle(&network, it)), [None, None]);
    }
    network.stopped = vec![0];
    network.outwait_strays();
    assert_eq!([1, 2].map(|it| obstacle(&network, it)), [None, None]);
}

#[test]
fn a_journal_keeps_its_nonces_while_its_gateway_has_had_no_block() {
    let mut network = Network::new(&[0, 1, 2, 3]);
    let payment = network.payments(1);
    network.accept(&payment);
    // Its standby loses the copy, so only the hold of the earlier run names the payment.
    let standby = network.dormant().iter().position(|it| *it == 1).unwrap();
    let third = if standby == 1 { 2 } else { 1 };
    cut_from_replicas(&mut network, &[0], true);
    network.restart(standby);
    for _ in 0..2 {
        network.restart(0);
        network.outwait_strays();
    }
    let world = &mut network.worlds[third];
    let (rival, other) = (world.rival(&payment[0], 0), world.first(100));
    let phones = [rival, other].map(|it| world.prove(&it));
    network.run(1000);
    let is_accepted = |it: Phone| !it.waits() && it.reply().is_ok() && it.is_accepted();
    assert_eq!(phones.map(is_accepted), [false, true]);
    assert!(!commits_a_claim(&mut network, third, 0));
}

#[test]
fn restarts_with_an_unknown_journal_do_not_keep_claims_waiting() {
    let mut network = Network::new(&[0, 1, 2]);
    network.accept(&network.payments(1));
    cut_from_replicas(&mut network, &[0], true);
    network.restart(1);
    for _ in 0..2 {
        network.restart(0);
        network.run(16_000);
    }
    assert!(commits_a_claim(&mut network, 1, 100));
    assert_eq!(obstacle(&network, 1), Some(Obstacle::UnknownJournal));
}

#[test]
fn a_cut_from_the_replicas_beside_a_stopped_gateway_stops_neither_claims_nor_promises() {
    // The stopped one has or has not been found gone by then.
    for stopped_ms in [5000, 0] {
        let mut network = Network::new(&[0, 1, 2]);
        network.stopped = vec![2];
        network.run(stopped_ms);
        cut_from_replicas(&mut network, &[0, 1], true);
        network.run(12_000);
        cut_from_replicas(&mut network, &[0, 1], false);
        network.run(5000);
        assert!(commits_a_claim(&mut network, 1, 100), "{stopped_ms}");
        network.run(5000);
        network.accept(&network.payments(1));
    }
}

#[test]
fn gateways_that_were_cut_off_promise_nothing_if_an_absent_one_may_have_had_a_standby() {
    // The standby is away too, or has restarted and forgotten.
    for stopped in [vec![0, 1], vec![0]] {
        let mut network = Network::new(&[0, 1, 2, 3]);
        cut_from_replicas(&mut network, &[0], true);
        network.cuts = (1..4).flat_map(|it| [(0, it), (it, 0)]).collect();
        network.run(5000);
        cut_from_replicas(&mut network, &[0], false);
        cut_from_replicas(&mut network, &[2, 3], true);
        let cuts = [(0, 2), (0, 3), (1, 2), (1, 3)].into_iter();
        network.cuts = cuts.flat_map(|(a, b)| [(a, b), (b, a)]).collect();
        network.restart(0);
        network.outwait_strays();
        network.run(2000);
        network.accept(&network.payments(1));

        network.stopped = stopped;
        network.restart(1);
        network.cuts.clear();
        cut_from_replicas(&mut network, &[2, 3], false);
        network.outwait_strays();
        network.run(5000);
        let obstacles = [2, 3].map(|it| obstacle(&network, it));
        assert_eq!(obstacles, [Some(Obstacle::UnknownJournal); 2]);
    }
}
