//! A gateway that is away, or back with no block, costs the others only what its journal may hold.

use std::time::Duration;

use tally_gateway_machine::{Obstacle, limits::LONGEST_JOB};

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
    network.replace(standby);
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

#[test]
fn a_payment_commits_from_its_standbys_disk_if_all_restart_and_its_gateway_stays_away() {
    let mut network = Network::new(&[0, 1, 2]);
    let payment = network.payments(1);
    network.accept(&payment);
    let standby = network.dormant().iter().position(|it| *it == 1).unwrap();
    network.worlds[standby].pool.wait = Duration::from_secs(45);
    network.stopped = vec![0];
    (1..3).for_each(|it| network.restart(it));
    network.run(35_000);
    assert!(!commits_a_claim(&mut network, 3 - standby, 0));
    assert!(commits_a_claim(&mut network, 3 - standby, 100));
    network.run(10_000);
    assert_eq!(network.committed(standby, &payment), 1);
}

#[test]
fn accepted_waits_for_a_standby_that_can_write_and_its_disk_is_freed_afterwards() {
    let mut network = Network::new(&[0, 1]);
    let payments = network.payments(2);
    network.worlds[1].disk_jobs = 0;
    let phone = network.worlds[0].prove(&payments[0]);
    network.run(1000);
    assert!(phone.waits());
    assert_eq!(obstacle(&network, 0), Some(Obstacle::NoStandby));
    network.worlds[1].disk_jobs = 10;
    network.run(3000);
    assert!(phone.is_accepted());
    network.accept(&payments[1..]);
    (payments.iter()).for_each(|it| network.worlds[1].commit_elsewhere(it));
    network.run(1000);
    assert!(network.worlds[1].journal.is_empty());
}

#[test]
fn a_standby_whose_disk_hangs_has_no_promises_once_they_have_committed() {
    let mut network = Network::new(&[0, 1]);
    let payments = network.payments(2);
    network.accept(&payments[..1]);
    network.worlds[1].disk_hangs = true;
    network.worlds[0].prove(&payments[1]);
    network.run(500);
    assert!(network.worlds[1].figures().has_promises);
    (payments.iter()).for_each(|it| network.worlds[1].commit_elsewhere(it));
    network.run(1000);
    assert!(!network.worlds[1].figures().has_promises);
}

#[test]
#[should_panic(expected = "the claim has won")]
fn a_claim_takes_no_nonce_that_only_two_absent_gateways_know_to_be_promised() {
    let mut network = Network::new(&[0, 1, 2]);
    network.accept(&network.payments(1));
    let standby = network.dormant().iter().position(|it| *it == 1).unwrap();
    network.stopped = vec![0, standby];
    network.restart(3 - standby);
    network.run(35_000);
    assert!(
        !commits_a_claim(&mut network, 3 - standby, 0),
        "the claim has won"
    );
}

#[test]
#[should_panic(expected = "the claim has won")]
fn a_claim_takes_no_nonce_that_was_promised_while_its_gateway_was_down() {
    let mut network = Network::new(&[0, 1, 2]);
    network.stopped = vec![2];
    network.outwait_strays();
    network.accept(&network.payments(1));
    network.stopped = vec![0, 1];
    network.restart(2);
    network.run(35_000);
    assert!(!commits_a_claim(&mut network, 2, 0), "the claim has won");
}

#[test]
fn a_gateway_that_restarts_behind_a_cut_sends_no_claim_while_that_peer_has_promises() {
    let mut network = Network::new(&[0, 1, 2]);
    network.worlds[0].pool.wait = Duration::from_secs(45);
    network.accept(&network.payments(1));
    let third = 3 - network.dormant().iter().position(|it| *it == 1).unwrap();
    network.cuts = vec![(0, third), (third, 0)];
    network.restart(third);
    network.run(35_000);
    assert!(!commits_a_claim(&mut network, third, 0));
    assert_eq!(network.worlds[third].figures().claims_wait_for, [0]);
    network.run(10_000);
    assert!(commits_a_claim(&mut network, third, 100));
}

#[test]
fn a_gateway_that_only_the_register_names_is_waited_for_unless_it_was_issued_meanwhile() {
    let mut network = Network::new(&[0, 1]);
    let register = |network: &mut Network, gateways: &[u32]| {
        (network.worlds.iter_mut()).for_each(|it| it.ledger.gateways = gateways.to_vec());
        network.run(500);
    };
    register(&mut network, &[1]);
    register(&mut network, &[1, 7]);
    assert_eq!(obstacle(&network, 0), None);
    network.restart(0);
    network.outwait_strays();
    assert_eq!(obstacle(&network, 0), None);

    (0..2).for_each(|it| network.restart(it));
    network.outwait_strays();
    assert_eq!(obstacle(&network, 0), Some(Obstacle::UnknownJournal));
    assert!(!commits_a_claim(&mut network, 0, 100));
    register(&mut network, &[1]);
    assert_eq!(obstacle(&network, 0), None);
}

#[test]
fn the_rosters_tell_gateways_that_were_cut_off_that_two_absent_ones_have_not_been_back() {
    for replicas_restart in [false, true] {
        let mut network = Network::new(&[0, 1, 2, 3]);
        network.stopped = vec![2, 3];
        network.run(5000);
        cut_from_replicas(&mut network, &[0, 1], true);
        network.run(12_000);
        if replicas_restart {
            network.rosters_ms = network.worlds[0].clock_ms();
        }
        cut_from_replicas(&mut network, &[0, 1], false);
        network.outwait_strays();
        let unknown = replicas_restart.then_some(Obstacle::UnknownJournal);
        assert_eq!(obstacle(&network, 0), unknown);
        assert_eq!(commits_a_claim(&mut network, 1, 100), !replicas_restart);
    }
}

#[test]
fn the_hour_for_an_absent_gateway_counts_from_its_last_call_and_is_not_waited_twice() {
    let mut network = Network::new(&[0, 1, 2]);
    network.stopped = vec![2];
    let most_of_it = LONGEST_JOB.as_millis() as u64 - 20_000;
    (network.worlds.iter_mut()).for_each(|it| it.freeze(most_of_it));
    (0..2).for_each(|it| network.restart(it));
    network.outwait_strays();
    assert_eq!(obstacle(&network, 0), Some(Obstacle::UnknownJournal));
    network.run(12_000);
    assert_eq!(obstacle(&network, 0), None);

    network.rosters_ms = network.worlds[0].clock_ms();
    network.restart(0);
    network.outwait_strays();
    assert_eq!(obstacle(&network, 0), None);
}

#[test]
fn a_journal_keeps_a_job_that_was_taken_up_first_until_it_is_written_again() {
    let mut network = Network::new(&[0, 1]);
    let payment = network.payments(1);
    network.accept(&payment);
    // The standby takes the job up, and hands it back before the gateway has had a block.
    cut_from_replicas(&mut network, &[0], true);
    network.restart(0);
    network.run(2000);
    network.stopped = vec![1];
    network.run(2000);
    let figures = network.worlds[0].figures();
    assert_eq!((figures.height, figures.jobs), (None, 1));
    network.worlds[0].disk_jobs = 0;
    cut_from_replicas(&mut network, &[0], false);
    network.run(3000);
    assert_eq!(obstacle(&network, 0), Some(Obstacle::Disk));
    assert!(
        network.worlds[0]
            .journal
            .values()
            .any(|it| !it.jobs.is_empty())
    );
}

#[test]
fn strays_are_outwaited_from_the_end_of_a_lease_that_restarted_replicas_have_forgotten() {
    for replicas_restart in [false, true] {
        let mut network = Network::new(&[0, 1, 2]);
        network.stopped = vec![2];
        network.outwait_strays();
        if replicas_restart {
            network.rosters_ms = network.worlds[0].clock_ms();
        }
        network.restart(0);
        network.run(9500);
        let strays = replicas_restart.then_some(Obstacle::Strays);
        assert_eq!(obstacle(&network, 0), strays);
    }
}
