//! "Accepted" rests on what is known of every earlier rival, and a job that has ended leaves nothing behind.

use std::time::Duration;

use tally_gateway_machine::{Obstacle, Unfit, limits::LONGEST_OBSTACLE};

use crate::{
    network::{Network, QUEUE},
    standby::claiming,
    world::{Phone, World},
};

fn was_promised(phone: &Phone) -> bool {
    !phone.waits() && phone.reply().is_ok() && phone.is_accepted()
}

#[test]
fn a_claim_that_has_left_bars_its_nonce_whatever_becomes_of_its_gateway() {
    type Fault = fn(&mut Network);
    let faults: [(usize, Fault); 4] = [
        (0, |it| it.stopped = vec![2]),
        (0, |it| it.restart(0)),
        (2, |it| it.stopped = vec![2]),
        (2, |it| it.restart(2)),
    ];
    for (case, (claims_gateway, fault)) in faults.into_iter().enumerate() {
        for stall_ms in [0, 5000, 15_000, 30_000] {
            let mut network = Network::new(&[0, 1, 2]);
            let (payment, world) = (network.payments(1), &mut network.worlds[claims_gateway]);
            world.stores_nothing = true;
            world.submit(&claiming(world, &payment[0], 1));
            network.run(20);
            fault(&mut network);
            for (makes_blocks, ms) in [(false, stall_ms), (true, 5000)] {
                (network.worlds.iter_mut()).for_each(|it| it.makes_blocks = makes_blocks);
                network.run(ms / 2);
                let phone = network.worlds[0].prove(&payment[0]);
                network.run(ms / 2);
                assert!(!was_promised(&phone), "{case}, {stall_ms} ms");
            }
        }
    }
}

#[test]
fn a_peers_answer_counts_only_once_this_gateway_has_its_blocks() {
    let mut network = Network::new(&[0, 1]);
    let payments = network.payments(2);
    let claim = claiming(&network.worlds[0], &payments[0], 1);
    network.worlds[0].feed_is_frozen = true;
    (network.worlds.iter_mut()).for_each(|it| it.commit_elsewhere(&claim));
    network.run(300);
    let phones = [0, 1].map(|it| network.worlds[0].prove(&payments[it]));
    network.run(300);
    assert!(phones.iter().all(Phone::waits));
    network.worlds[0].feed_is_frozen = false;
    network.run(400);
    assert!(phones[0].is_never() && phones[1].is_accepted());
}

#[test]
fn a_gateway_that_was_taken_for_gone_sends_none_of_the_payments_that_it_had() {
    // It stands still, or is cut off from everything.
    for is_paused in [true, false] {
        let mut network = Network::new(&[0, 1, 2]);
        let (payment, world) = (network.payments(1), &mut network.worlds[2]);
        let earlier = [world.rival(&payment[0], 0)];
        world.pool.wait = Duration::from_secs(12);
        world.prove_with(&earlier[0], crate::world::GOOD_WITNESS, 16_000);
        // A rival that the others could name would keep them from promising.
        network.cuts = vec![(2, 0), (2, 1)];
        network.run(100);
        if is_paused {
            network.stopped = vec![2];
            // Its ledger would stand still with it.
            let world = &mut network.worlds[2];
            for block in 1..88 {
                world.ledger.close(world.clock_ms() + 125 * block);
            }
        } else {
            network.cuts = vec![(0, 2), (2, 0), (1, 2), (2, 1)];
            (network.worlds[2].replicas.iter_mut()).for_each(|it| it.is_cut = true);
        }
        network.outwait_strays();
        network.accept(&payment);
        (network.stopped, network.cuts) = Default::default();
        (network.worlds[2].replicas.iter_mut()).for_each(|it| it.is_cut = false);
        network.run(5000);
        assert_eq!(network.committed(2, &earlier), 0, "{is_paused}");
    }
}

#[test]
fn a_gateway_that_reaches_one_replica_serves_only_while_its_peers_hear_it() {
    let mut network = Network::new(&[0, 1]);
    (network.worlds[0].replicas[1..].iter_mut()).for_each(|it| it.is_cut = true);
    for (cuts, unfit) in [
        (vec![], None),
        (vec![(0, 1)], Some(Unfit::OutOfTouch)),
        (vec![], None),
    ] {
        network.cuts = cuts;
        network.run(6000);
        assert_eq!(network.worlds[0].figures().unfit, unfit);
    }
}

#[test]
fn no_restart_revives_a_claim_that_has_yielded() {
    let mut network = Network::new(&[0, 1]);
    let (payments, world) = (network.payments(2), &mut network.worlds[1]);
    let claims = [0, 1].map(|it| claiming(world, &payments[it], it as u8));
    let phones = claims.each_ref().map(|it| world.prove(it));
    network.run(100);
    network.accept(&payments[..1]);
    network.stopped = vec![0];
    network.restart(1);
    network.run(15_000);
    assert_eq!(network.committed(1, &claims[..1]), 0);
    assert!(phones.iter().all(Phone::is_only_queued));
}

#[test]
fn a_gateway_that_has_had_no_block_stays_for_the_jobs_of_its_journal() {
    let mut network = Network::new(&[0, 1]);
    let payments = network.payments(5);
    network.accept(&payments);
    (network.worlds[0].replicas.iter_mut()).for_each(|it| it.is_cut = true);
    network.run(100);
    network.stopped = vec![1];
    network.restart(0);
    let world = &mut network.worlds[0];
    world.gateway.drain(world.now);
    for _ in 0..30 {
        assert!(network.worlds[0].figures().holds_last_copies);
        network.run(100);
    }
    network.stopped.clear();
    network.replace(1);
    network.run(1000);
    assert!(!network.worlds[0].figures().holds_last_copies);
    network.stopped = vec![0];
    network.run(13_000);
    assert_eq!(network.committed(1, &payments), 5);
}

#[test]
fn a_full_journal_frees_its_own_room() {
    let mut network = Network::new(&[0, 1]);
    network.worlds[0].disk_jobs = 10;
    let payments = network.payments(30);
    network.accept(&payments[..10]);
    let phones = Vec::from_iter((payments[10..25].iter()).map(|it| network.worlds[0].prove(it)));
    network.run(5000);
    assert!(phones.iter().all(Phone::waits));
    assert!(matches!(
        network.worlds[0].figures().obstacle,
        Some((Obstacle::Disk, _))
    ));
    network.run(8000);
    assert!(network.worlds[0].journal.is_empty());
    network.accept(&payments[25..]);
}

#[test]
fn a_standby_drops_the_copies_of_jobs_that_have_ended_with_their_nonces_open() {
    let mut network = Network::new(&[0, 1]);
    let chain = network.worlds[0].chain(1, 3);
    network.accept(&chain);
    let cancel = network.worlds[0].rival(&chain[0], 0);
    (network.worlds.iter_mut()).for_each(|it| it.commit_elsewhere(&cancel));
    network.run(10_000);
    assert_eq!(network.dormant(), [0, 0]);
}

#[test]
fn a_job_that_names_an_era_to_come_is_not_promised() {
    let mut network = Network::new(&[0, 1]);
    let world = &mut network.worlds[0];
    let mut nullifiers = claiming(world, &world.first(1), 1).to_fields().nullifiers;
    nullifiers[0].era = u32::MAX;
    let phone = world.prove(&world.changed(&world.first(1), |it| it.nullifiers = nullifiers));
    network.run(2000);
    assert!(!was_promised(&phone) && network.dormant() == [0, 0]);
}

#[test]
fn a_zone_that_is_lost_raises_an_alarm_and_counts_no_longer_once_its_gateway_is_revoked() {
    let mut network = Network::new(&[0, 0, 1]);
    network.stopped = vec![2];
    network.run(2000 + LONGEST_OBSTACLE.as_millis() as u64);
    let (obstacle, lasted) = network.worlds[0].figures().obstacle.unwrap();
    assert!(obstacle == Obstacle::NoStandby && lasted >= LONGEST_OBSTACLE);

    network.revoke(2);
    network.run(1000);
    network.accept(&network.payments(1));
}

#[test]
fn the_first_blocks_after_a_stall_bring_no_promise() {
    let mut world = World::new();
    (world.pool.wait, world.makes_blocks) = (QUEUE, false);
    world.run(5000);
    world.makes_blocks = true;
    world.run(250);
    let phone = world.prove(&world.first(1));
    world.run(200);
    assert!(phone.waits());
    world.run(1000);
    assert!(phone.is_accepted());
}

#[test]
fn a_payment_that_no_peer_has_heard_of_outlives_neither_a_cut_nor_a_restart() {
    for restarts in [false, true] {
        let mut network = Network::new(&[0, 1, 2]);
        let (payment, world) = (network.payments(1), &mut network.worlds[2]);
        let earlier = [world.rival(&payment[0], 0)];
        world.pool.wait = Duration::from_secs(12);
        world.prove_with(&earlier[0], crate::world::GOOD_WITNESS, 60_000);
        network.cuts = vec![(0, 2), (2, 0), (1, 2), (2, 1)];
        network.run(100);
        (network.worlds[2].replicas.iter_mut()).for_each(|it| it.is_cut = true);
        network.outwait_strays();
        network.accept(&payment);
        if restarts {
            network.restart(2);
        }
        network.cuts.clear();
        (network.worlds[2].replicas.iter_mut()).for_each(|it| it.is_cut = false);
        network.run(15_000);
        assert_eq!(network.committed(2, &earlier), 0, "{restarts}");
    }
}

#[test]
fn a_nonce_is_not_promised_again_while_only_an_absent_gateways_journal_has_its_payment() {
    // Its standby comes back with an empty disk, and the third gateway restarts or does not.
    for all_restart in [false, true] {
        let mut network = Network::new(&[0, 1, 2]);
        let payment = network.payments(1);
        network.accept(&payment);
        let standby = network.dormant().iter().position(|it| *it == 1).unwrap();
        network.stopped = vec![0];
        network.replace(standby);
        if all_restart {
            network.restart(3 - standby);
        }
        network.outwait_strays();
        network.run(2000);
        let later = network.worlds[1].rival(&payment[0], 0);
        let phones = [1, 2].map(|it| network.worlds[it].prove(&later));
        network.run(1000);
        assert!(!phones.iter().any(was_promised), "{all_restart}");

        network.stopped.clear();
        network.restart(0);
        network.outwait_strays();
        assert!((network.worlds.iter()).all(|it| it.figures().obstacle.is_none()));
    }
}

#[test]
fn gateways_that_restart_in_turn_tell_each_other_that_an_absent_one_has_left_nothing() {
    let mut network = Network::new(&[0, 1, 2]);
    network.stopped = vec![2];
    for gateway in [0, 1, 0] {
        network.outwait_strays();
        network.restart(gateway);
    }
    network.outwait_strays();
    network.accept(&network.payments(1));
}

#[test]
fn a_claim_waits_for_a_gateway_that_restarts_later_than_the_rest_but_not_for_ever() {
    for (all_restart, returns) in [(false, true), (true, true), (false, false), (true, false)] {
        let mut network = Network::new(&[0, 1, 2]);
        let payment = network.payments(1);
        network.accept(&payment);
        let standby = network.dormant().iter().position(|it| *it == 1).unwrap();
        let third = 3 - standby;
        network.stopped = vec![0];
        network.replace(standby);
        if all_restart {
            network.restart(third);
        }
        network.run(4000);
        let world = &mut network.worlds[third];
        let claim = [claiming(world, &payment[0], 1)];
        world.pool.wait = Duration::ZERO;
        world.prove(&claim[0]);
        network.run(10_000);
        if returns {
            network.stopped.clear();
            network.restart(0);
        }
        network.run(if returns { 5000 } else { 20_000 });
        // A gateway that knows the nonce to be held waits until it is told not to.
        let is_late = !returns && !all_restart;
        let committed = network.committed(third, &claim);
        assert_eq!(
            committed,
            usize::from(!returns && !is_late),
            "{all_restart}"
        );
        if is_late {
            assert_eq!(network.worlds[third].figures().claims_wait_for, [0]);
            network.revoke(0);
            network.run(2000);
            assert_eq!(network.committed(third, &claim), 1);
        }
    }
}

#[test]
fn a_pause_tells_of_open_promises_and_no_job_from_before_its_end_is_promised() {
    let mut network = Network::new(&[0, 1]);
    let pause = |network: &mut Network| {
        let world = &mut network.worlds[0];
        world.gateway.pause_promises(world.now)
    };
    let payments = network.payments(3);
    network.accept(&payments[..1]);
    let open = pause(&mut network);
    assert!(open.has_any && open.others == [1]);
    network.run(4000);
    for wait_ms in [0, 2000] {
        network.run(wait_ms);
        let phone = network.worlds[0].prove(&payments[1]);
        network.run(100);
        assert!(phone.is_only_queued());
    }
    let child = network.worlds[0].child(&payments[1]);
    let phone = network.worlds[0].prove(&child);
    network.run(100);
    assert!(!was_promised(&phone));
    network.accept(&payments[2..]);
    network.run(11_000);
    assert!(!pause(&mut network).has_any);
}
