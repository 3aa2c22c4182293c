//! What becomes of accepted jobs when their gateway or its standby fails.

use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::Config;
use tally_protocol::{Charter, Directive, Hash, Intent, ListedGateway, Nullifier};

use crate::{
    network::{Network, QUEUE},
    rivals::claim_commits,
    world::{GOOD_WITNESS, World, config},
};

#[test]
fn accepted_payments_outlive_their_gateway_and_its_zone_with_their_places() {
    let mut network = Network::new(&[0, 0, 1, 2]);
    let payments = network.payments(200);
    network.accept(&payments);
    let dormant = network.dormant();
    assert!(
        dormant[..2] == [0, 0] && dormant[2] + dormant[3] == 200 && dormant[2].min(dormant[3]) > 50
    );
    network.run(3000);
    assert_eq!(network.worlds[2].pool.jobs_sent, 0);
    network.stopped = vec![0, 1];
    network.run(1400);
    assert!(network.worlds[2].pool.least_waited > Some(Duration::from_secs(3)));
    network.run(10_500);
    assert_eq!(
        network.committed(2, &payments) + network.committed(3, &payments),
        200
    );
}

#[test]
fn a_zone_that_is_cut_off_with_its_dispatcher_lets_readers_go_and_an_outage_keeps_them() {
    for is_partition in [true, false] {
        let mut network = Network::new(&[0, 0, 1, 1, 2, 2]);
        // Gateways that were lost earlier say nothing of where this fault is.
        network.stopped = if is_partition { vec![] } else { vec![1, 2, 3] };
        network.run(3000);
        let world = &mut network.worlds[0];
        world.makes_blocks = false;
        (world.replicas.iter_mut()).for_each(|it| it.is_cut = true);
        let reader = world.call(Call::Account(world.first(1).account()));
        network
            .cuts
            .extend((2..6).filter(|_| is_partition).map(|it| (it, 0)));
        network.run(1600);
        match is_partition {
            true => assert_eq!(reader.cause(), Cause::Unavailable),
            false => assert!(reader.waits()),
        }

        network.cuts.clear();
        network.run(300);
        assert_eq!(network.worlds[0].figures().unfit, None);
    }
}

#[test]
fn a_calm_payment_is_never_copied() {
    let mut network = Network::new(&[0, 1]);
    network.worlds[0].pool.wait = Duration::ZERO;
    let intent = network.worlds[0].first(1);
    let phone = network.worlds[0].prove(&intent);
    for _ in 0..80 {
        network.run(5);
        assert_eq!(network.dormant(), [0, 0]);
    }
    network.worlds[0].receipt(&phone, &intent);
}

#[test]
fn nobody_is_told_accepted_until_a_second_gateway_has_the_job() {
    for cut in [(0, 1), (1, 0)] {
        let mut network = Network::new(&[0, 1]);
        network.cuts = vec![cut];
        let intent = network.worlds[0].first(1);
        let phone = network.worlds[0].prove(&intent);
        let asker = network.worlds[0].await_outcome(&intent, 500);
        network.run(4000);
        assert!(phone.waits() && asker.is_pending() && network.worlds[0].figures().lacks_standby);
        network.cuts.clear();
        network.run(600);
        assert!(phone.is_accepted());
    }
}

#[test]
fn a_zone_that_is_cut_off_tells_nobody_accepted() {
    let mut network = Network::new(&[0, 0, 1]);
    network.cuts = vec![(0, 2), (2, 0), (1, 2), (2, 1)];
    network.run(2000);
    let intent = network.worlds[0].first(1);
    let phone = network.worlds[0].prove(&intent);
    network.run(4000);
    assert!(phone.waits());
    network.cuts.clear();
    network.run(600);
    assert!(phone.is_accepted());
    assert_eq!(network.dormant()[2], 1);
}

#[test]
fn a_child_is_copied_with_ancestors_that_nobody_was_promised() {
    let mut network = Network::new(&[0, 1, 2]);
    let chain = network.worlds[0].chain(1, 20);
    network.worlds[0].pool.wait = Duration::from_millis(700);
    chain[..19]
        .iter()
        .for_each(|it| _ = network.worlds[0].prove(it));
    network.run(100);
    network.worlds[0].pool.wait = QUEUE;
    network.accept(&chain[19..]);
    network.stopped = vec![0];
    network.run(12_000);
    assert_eq!(
        network
            .committed(1, &chain)
            .max(network.committed(2, &chain)),
        20
    );
}

#[test]
fn copies_move_when_their_keeper_fails_and_again_when_they_are_taken_up() {
    let mut network = Network::new(&[0, 1, 0, 0]);
    let payments = network.payments(50);
    network.accept(&payments);
    assert_eq!(network.dormant(), [0, 50, 0, 0]);
    for gateway in [1, 0, 2] {
        network.stopped.push(gateway);
        network.run(1500);
    }
    network.run(10_500);
    assert_eq!(network.committed(3, &payments), 50);
}

#[test]
fn a_restart_counts_as_a_loss_on_either_side_however_quick() {
    let mut network = Network::new(&[0, 1]);
    let payments = network.payments(50);
    network.accept(&payments);
    for gateway in [1, 0] {
        network.worlds[gateway].restart();
        network.meet(gateway);
        network.run(900);
    }
    network.run(10_000);
    assert_eq!(network.committed(1, &payments), 50);
}

#[test]
fn a_lost_bulletin_is_noticed_and_its_copies_are_sent_again() {
    let mut network = Network::new(&[0, 1]);
    let payments = network.payments(2);
    network.cuts = vec![(0, 1)];
    let lost = network.worlds[0].prove(&payments[0]);
    network.run(50);
    network.cuts.clear();
    network.accept(&payments[1..]);
    assert!(lost.is_accepted() && network.dormant() == [0, 2]);
}

#[test]
fn the_jobs_of_a_gateway_that_runs_but_cannot_finish_them_are_taken_up() {
    let mut network = Network::new(&[0, 1]);
    let payments = network.payments(5);
    network.accept(&payments);
    (network.worlds[0].replicas.iter_mut()).for_each(|it| it.is_cut = true);
    network.run(14_000);
    assert_eq!(network.committed(1, &payments), 5);
}

#[test]
fn a_false_alarm_costs_no_proof_and_leaves_the_copies_in_place() {
    let mut network = Network::new(&[0, 1]);
    let chain = network.worlds[0].chain(1, 5);
    network.accept(&chain);
    for is_for_good in [false, true] {
        network.stopped = vec![0];
        network.run(1500);
        assert_eq!(network.worlds[1].figures().jobs, 5);
        if !is_for_good {
            network.stopped.clear();
            network.run(500);
            assert_eq!(network.worlds[1].figures().jobs, 0);
        }
    }
    network.run(10_500);
    assert_eq!(
        (network.committed(1, &chain), network.worlds[1].pool.proofs),
        (5, 5)
    );
}

#[test]
fn a_copy_goes_when_its_nonce_is_decided_or_its_patience_ends() {
    let mut network = Network::new(&[0, 1]);
    let payments = network.payments(2);
    network.accept(&payments[..1]);
    network.worlds[0].pool.quote = Some(Duration::from_secs(1));
    network.worlds[0].prove_with(&payments[1], GOOD_WITNESS, 4000);
    network.run(100);
    assert_eq!(network.dormant(), [0, 2]);
    let cancel = network.worlds[1].rival(&payments[0], 0);
    network.worlds[1].commit_elsewhere(&cancel);
    network.run(400);
    assert_eq!(network.dormant(), [0, 1]);
    network.run(3800);
    assert_eq!(network.dormant(), [0, 0]);
}

#[test]
fn an_accepted_job_outlasts_a_full_queue_and_its_phones_second_call() {
    let mut network = Network::new(&[0, 1]);
    let chain = network.worlds[0].chain(1, 3);
    network.accept(&chain);
    (network.stopped, network.worlds[1].pool.is_full) = (vec![0], true);
    network.run(8000);
    let unpromised = network.worlds[1].first(9);
    let refused = network.worlds[1].prove(&unpromised);
    network.run(20);
    assert_eq!(refused.cause(), Cause::PoolFull);
    network.worlds[1].prove(&chain[0]);
    (
        network.worlds[1].stores_nothing,
        network.worlds[1].others_are_busy,
    ) = (true, true);
    network.worlds[1].pool.is_full = false;
    let other = network.worlds[1].first(10);
    network.worlds[1].submit(&other);
    network.run(2000);
    assert!(network.worlds[1].figures().unfit.is_some());
    network.worlds[1].stores_nothing = false;
    network.run(12_000);
    assert_eq!(network.committed(1, &chain), 3);
}

/// A claim for the same nonce as `intent`.
pub fn claiming(world: &World, intent: &Intent, note: u8) -> Intent {
    let digest = Hash([note; 32]);
    world.changed(intent, |it| {
        (it.nullifiers, it.outputs) = (vec![Nullifier { era: 0, digest }], Vec::new());
        it.new_commitment = digest;
    })
}

#[test]
fn the_claims_below_a_payment_take_its_place_at_its_gateway_and_again_at_the_standby() {
    let mut network = Network::new(&[0, 1]);
    let world = &network.worlds[0];
    let first = claiming(world, &world.first(1), 1);
    let second = claiming(world, &world.child(&first), 2);
    let payment = world.child(&second);
    let (above, apart) = (
        claiming(world, &world.child(&payment), 3),
        claiming(world, &world.first(2), 4),
    );
    network.accept(&[first, second, apart]);
    network.run(2000);
    let forged = network.worlds[0].rival(&payment, 1);
    network.worlds[0].prove_with(&forged, b"forged", 0);
    network.run(100);
    assert_eq!(network.worlds[0].pool.lifted, []);

    network.accept(&[payment, above]);
    network.run(1000);
    network.stopped = vec![0];
    network.run(1400);
    for (gateway, seconds_waited) in [(0, 0), (1, 2)] {
        let lifted = network.worlds[gateway].pool.lifted.iter();
        let lifted: Vec<_> = lifted.map(|(nonce, it)| (*nonce, it.as_secs())).collect();
        assert_eq!(lifted, [(2, seconds_waited), (1, seconds_waited)]);
    }
}

#[test]
fn an_accepted_payment_is_not_overtaken_by_the_claim_that_it_replaces() {
    for claims_gateway in [0, 1] {
        let mut network = Network::new(&[0, 1]);
        let (payments, world) = (network.payments(2), &mut network.worlds[claims_gateway]);
        let claims = [0, 1].map(|it| claiming(world, &payments[it], it as u8));
        claims.iter().for_each(|it| _ = world.prove(it));
        network.run(3000);
        network.accept(&payments[..1]);
        network.run(11_000);
        assert_eq!(network.committed(0, &payments[..1]), 1);
        assert_eq!(network.committed(claims_gateway, &claims[..1]), 0);
        assert_eq!(network.committed(claims_gateway, &claims[1..]), 1);
    }
}

#[test]
fn a_claim_yields_at_a_gateway_that_neither_holds_the_payment_nor_stands_by_for_it() {
    // The claims' gateway is well, or it fails before the payments come, or after.
    for stopped in [[0, 0], [1, 1], [0, 1]] {
        let mut network = Network::new(&[0, 1, 2, 3]);
        let (payments, world) = (network.payments(30), &mut network.worlds[1]);
        let claim = |note: u8| claiming(world, &payments[usize::from(note / 2)], note);
        let claims: Vec<_> = (0..60).map(claim).collect();
        world.pool.wait = 2 * QUEUE;
        claims.iter().for_each(|it| _ = world.prove(it));
        network.run(2000);
        network.stopped = vec![1; stopped[0]];
        network.outwait_strays();
        network.accept(&payments[1..]);
        network.stopped = vec![1; stopped[1]];
        network.run(13_000);
        assert_eq!(network.committed(0, &payments), 29);
        let commits = (0..4).map(|gateway| network.committed(gateway, &claims));
        // A claim has no standby.
        assert_eq!(commits.sum::<usize>(), 1 - stopped[1]);
    }
}

#[test]
fn a_payment_is_not_accepted_while_a_claim_for_its_nonce_is_on_its_way_into_a_block() {
    let mut network = Network::new(&[0, 1]);
    let (payment, world) = (network.payments(1).remove(0), &mut network.worlds[0]);
    world.submit(&claiming(world, &payment, 1));
    world.run(10);
    let phone = world.prove(&payment);
    network.run(500);
    assert!(phone.is_never());
}

#[test]
fn a_gateway_that_alone_reaches_no_prover_leaves_its_jobs_and_callers_to_another() {
    for is_alone in [true, false] {
        let mut network = Network::new(&[0, 1]);
        let payments = network.payments(6);
        network.accept(&payments[1..]);
        network.worlds[0].pool.is_empty = true;
        network.worlds[1].pool.is_empty = !is_alone;
        network.run(4000);
        let phone = network.worlds[0].prove(&payments[0]);
        network.run(10_500);
        if is_alone {
            assert_eq!(network.committed(1, &payments), 5);
            assert_eq!(phone.cause(), Cause::Unavailable);
        } else {
            assert!(phone.is_accepted() && network.worlds[1].figures().jobs == 0);
        }
    }
}

#[test]
fn a_child_outlasts_a_parent_that_ended_here_and_committed_unseen() {
    let mut network = Network::new(&[0, 1]);
    let (chain, world) = (network.worlds[0].chain(1, 3), &mut network.worlds[0]);
    world.pool.quote = Some(Duration::from_millis(300));
    world.prove_with(&chain[0], GOOD_WITNESS, 3000);
    world.run(5);
    world.pool.quote = None;
    network.accept(&chain[1..]);
    (network.worlds[0].replicas.iter_mut()).for_each(|it| it.is_cut = true);
    network.worlds[0].commit_elsewhere(&chain[0]);
    network.run(9000);
    (network.worlds[0].replicas.iter_mut()).for_each(|it| it.is_cut = false);
    network.run(14_000);
    assert_eq!(network.committed(0, &chain), 3);
}

#[test]
fn a_copy_and_a_hold_last_as_long_as_patience_that_grew_in_small_steps() {
    let mut network = Network::new(&[0, 1, 0]);
    let payment = network.payments(1);
    network.worlds[0].pool.wait = Duration::from_secs(60);
    network.worlds[0].pool.quote = Some(Duration::from_secs(5));
    for _ in 0..18 {
        network.worlds[0].prove_with(&payment[0], GOOD_WITNESS, 16_000);
        network.run(500);
    }
    let phone = network.worlds[0].prove_with(&payment[0], GOOD_WITNESS, 16_000);
    network.run(1100);
    assert!(phone.is_accepted());
    network.run(7000);
    assert_eq!(network.dormant(), [0, 1, 0]);
    assert!(!claim_commits(&mut network, 2, &payment[0]));
}

#[test]
fn a_job_that_is_taken_up_where_it_is_known_gives_its_patience_to_the_next_standby() {
    let mut network = Network::new(&[0, 1, 2]);
    let payment = network.payments(1);
    for world in &mut network.worlds {
        (world.pool.wait, world.pool.quote) = (6 * QUEUE, Some(Duration::from_secs(2)));
    }
    network.accept(&payment);
    let standby = (network.dormant().iter()).position(|it| *it == 1).unwrap();
    let phone = network.worlds[standby].prove_with(&payment[0], GOOD_WITNESS, 8000);
    network.run(100);
    assert!(phone.is_accepted());
    network.stopped = vec![0];
    network.run(10_000);
    assert_eq!(network.dormant()[3 - standby], 1);
}

#[test]
fn a_standby_keeps_a_job_that_it_has_called_accepted_itself() {
    let mut network = Network::new(&[0, 1, 0]);
    let payment = network.payments(1);
    network.worlds[0].pool.quote = Some(Duration::from_secs(2));
    network.worlds[0].prove_with(&payment[0], GOOD_WITNESS, 15_000);
    network.worlds[1].pool.wait = 2 * QUEUE;
    network.run(100);
    network.stopped = vec![0];
    network.outwait_strays();
    assert_eq!(network.worlds[1].figures().jobs, 1, "it was not taken up");
    let phone = network.worlds[1].prove(&payment[0]);
    network.run(100);
    assert!(phone.is_accepted());
    network.stopped.clear();
    network.run(11_000);
    assert_eq!(network.committed(1, &payment), 1);
}

#[test]
fn a_standby_keeps_a_job_for_a_dead_gateway_when_another_that_had_it_is_back() {
    let mut network = Network::new(&[0, 0, 1]);
    let payment = network.payments(1);
    for (gateway, patience_ms) in [(0, 5000), (1, 0)] {
        network.worlds[gateway].pool.quote = Some(Duration::from_secs(2));
        network.worlds[gateway].prove_with(&payment[0], GOOD_WITNESS, patience_ms);
    }
    network.run(100);
    assert_eq!(network.dormant(), [0, 0, 2]);
    for stopped in [vec![0], vec![0, 1], vec![1]] {
        network.stopped = stopped;
        network.run(1500);
    }
    network.run(11_000);
    assert_eq!(network.committed(2, &payment), 1);
}

#[test]
fn a_gateway_is_not_alone_while_the_charter_lists_another_that_it_has_not_met() {
    let mut world = World::new();
    let network = &world.ledger.network;
    let mut charter = Charter::clone(&network.keyring().keys());
    charter.serial += 1;
    charter.added_gateways.push(ListedGateway {
        address: "g1:7400".to_owned(),
        datagram_key: Some(charter.pool),
    });
    let signed =
        Directive::Charter(charter.into()).sign(&network.genesis.network(), &network.authority);
    assert!(
        network
            .keyring()
            .adopt(&signed.to_charter().unwrap())
            .unwrap()
    );
    world.pool.wait = QUEUE;
    world.run(200);
    let phone = world.prove(&world.first(1));
    world.run(3000);
    assert!(phone.waits() && world.figures().lacks_standby);
}

#[test]
fn a_gateway_whose_folder_lists_no_gateways_does_not_take_itself_for_the_only_one() {
    let mut world = World::new();
    world.restart_with(Config {
        has_gateway_list: false,
        ..config(&world.ledger.network, 2)
    });
    world.pool.wait = QUEUE;
    world.run(3000);
    let phone = world.prove(&world.first(1));
    world.run(3000);
    assert!(phone.waits() && world.figures().lacks_standby);
}

#[test]
fn ancestors_are_due_by_a_promised_childs_end_at_a_standby_and_after_a_restart() {
    // The child is short of time by its deadline, or by its patience.
    for (life_ms, patience_ms) in [(30_000, 600_000), (600_000, 30_000)] {
        let mut network = Network::new(&[0, 1]);
        let world = &mut network.worlds[0];
        let lasting = |it: Intent, ms| world.changed(&it, |it| it.deadline = world.clock_ms() + ms);
        let first = lasting(world.first(1), 600_000);
        let second = world.child(&first);
        let short = lasting(world.child(&second), life_ms);
        let last = lasting(world.child(&short), 600_000);
        let chain = [
            (first, 600_000),
            (second, 600_000),
            (short, patience_ms),
            (last, 600_000),
        ];
        let phones = chain.map(|(it, ms)| world.prove_with(&it, GOOD_WITNESS, ms));
        network.run(100);
        assert!(phones.iter().all(|it| it.is_accepted()));
        let check = |world: &mut World, when| {
            let due_in = std::mem::take(&mut world.pool.due_in);
            let is_soon = Vec::from_iter(due_in.values().map(|it| it.as_secs() < 35));
            assert_eq!(is_soon, [true, true, true, false], "{when}: {due_in:?}");
            assert!(due_in.values().all(|it| it.as_secs() > 20), "{due_in:?}");
        };

        network.stopped = vec![0];
        network.run(2000);
        check(&mut network.worlds[1], "at the standby");
        check(&mut network.worlds[0], "at first");
        network.restart(1);
        network.run(2000);
        check(&mut network.worlds[1], "from its journal");
    }
}
