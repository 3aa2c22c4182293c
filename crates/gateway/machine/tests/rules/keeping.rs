//! What becomes of accepted jobs when gateways fail. No gateway keeps anything through a restart.

use std::time::Duration;

use tally_api::Cause;
use tally_protocol::{IntentFields, Output, Tag};

use crate::{
    network::{MOVED_MS, Network, QUEUE},
    world::{GOOD_WITNESS, GRANT_MS, World},
};

#[test]
fn accepted_payments_outlive_their_gateway_and_its_zone_with_their_places() {
    let mut network = Network::new(4);
    let payments = network.payments(200);
    network.accept(0, &payments);
    network.run(3000);
    assert_eq!(network.jobs(), [200, 0, 0, 0]);
    network.stopped = vec![0, 1];
    (2..4).for_each(|it| network.at(it).replicas[0].is_cut = true);
    network.run(MOVED_MS);
    assert_eq!(network.jobs()[2..].iter().sum::<usize>(), 200);
    let waited = (2..4).filter_map(|it| network.at(it).pool.least_waited);
    assert!(waited.min() > Some(Duration::from_secs(5)));
    network.run(10_500);
    assert_eq!((network.committed(&payments), network.proofs()), (200, 200));
}

#[test]
fn jobs_move_again_each_time_that_their_keeper_fails() {
    let mut network = Network::new(4);
    let payments = network.payments(50);
    network.accept(0, &payments);
    for _ in 0..3 {
        let mut jobs = network.jobs().into_iter().enumerate();
        let keeper = jobs.find(|(it, jobs)| *jobs == 50 && !network.stopped.contains(it));
        network.stopped.push(keeper.unwrap().0);
        network.run(MOVED_MS);
    }
    network.run(10_500);
    assert_eq!(network.committed(&payments), 50);
}

#[test]
fn accepted_payments_outlive_restarts_of_every_gateway_with_their_places() {
    for gateways in 1..=3 {
        let mut network = Network::new(gateways);
        let mut payments = network.payments(1500);
        payments.extend(network.at(0).chain(9000, 3));
        payments.chunks(300).for_each(|it| network.accept(0, it));
        // A restart may come before an adoption, in the middle of one, or after it.
        for pause_ms in [0, 2100, 2200, 14_000] {
            for gateway in 0..gateways {
                network.at(gateway).restart();
                network.at(gateway).pool.least_waited = None;
            }
            network.run(pause_ms);
        }
        assert_eq!(network.committed(&payments), payments.len());
        let waited = (0..gateways).filter_map(|it| network.at(it).pool.least_waited);
        assert!(waited.min() > Some(Duration::from_secs(4)));
        assert_eq!(
            (network.reservations(), network.jobs()),
            (0, vec![0; gateways])
        );
    }
}

#[test]
fn accepted_jobs_outlast_rolling_restarts_in_an_outage_of_the_pool_or_the_ledger() {
    for is_the_ledger in [false, true] {
        let mut network = Network::new(2);
        let chain = network.at(0).chain(1, 30);
        network.accept(0, &chain);
        let set_down = |network: &mut Network, is_down: bool| {
            network.makes_blocks = !(is_down && is_the_ledger);
            for gateway in 0..2 {
                network.at(gateway).pool.is_unreachable = is_down && !is_the_ledger;
                network.cut_from_replicas(gateway, is_down && is_the_ledger);
            }
        };
        set_down(&mut network, true);
        network.run(2000);
        for gateway in [0, 1, 0, 1] {
            network.at(gateway).restart();
            network.run(2000);
        }
        set_down(&mut network, false);
        network.run(14_000);
        assert_eq!(network.committed(&chain), 30, "{is_the_ledger}");
    }
}

#[test]
fn the_jobs_of_a_gateway_that_runs_but_cannot_finish_them_move_and_are_proved_once() {
    type Fault = fn(&mut World);
    let faults: [Fault; 3] = [
        |it| it.gateway.drain(it.now),
        |it| it.pool.is_unreachable = true,
        |it| it.pool.is_empty = true,
    ];
    for (case, fault) in faults.into_iter().enumerate() {
        let mut network = Network::new(2);
        let payments = network.payments(6);
        network.accept(0, &payments[1..]);
        fault(network.at(0));
        network.run(5000);
        assert_eq!(network.jobs(), [0, 5], "{case}");
        let phone = network.at(0).prove(&payments[0]);
        network.run(10_500);
        assert_eq!((network.committed(&payments), network.proofs()), (5, 5));
        assert_eq!(phone.cause(), Cause::Unavailable);
    }
}

#[test]
fn jobs_stay_where_they_are_while_no_gateway_reaches_a_prover() {
    let mut network = Network::new(2);
    let payments = network.payments(5);
    network.accept(0, &payments);
    (0..2).for_each(|it| network.at(it).pool.is_empty = true);
    network.run(15_000);
    assert_eq!(network.jobs(), [5, 0]);
}

#[test]
fn a_gateway_that_was_taken_for_gone_drops_what_another_has_adopted() {
    for is_paused in [true, false] {
        let mut network = Network::new(2);
        let chain = network.at(0).chain(1, 5);
        network.accept(0, &chain);
        network.stopped = Vec::from_iter(is_paused.then_some(0));
        network.cut_from_replicas(0, !is_paused);
        network.run(MOVED_MS);
        assert_eq!(network.jobs(), [5, 5]);
        network.stopped.clear();
        network.cut_from_replicas(0, false);
        network.run(3000);
        assert_eq!(network.jobs(), [0, 5]);
        network.run(8000);
        assert_eq!((network.committed(&chain), network.proofs()), (5, 5));
    }
}

#[test]
fn a_job_whose_grant_comes_after_it_has_ended_here_is_fetched_again() {
    let mut world = World::new();
    (world.pool.wait, world.feed_is_frozen) = (QUEUE, true);
    let intent = world.first(1);
    world.prove(&intent);
    world.run(300);
    world.pool.is_unreachable = true;
    world.run(600);
    let phone = world.prove(&intent);
    world.run(700);
    assert_eq!(phone.cause(), Cause::Unavailable);
    assert_eq!(
        (world.figures().jobs, world.ledger.reservations.len()),
        (0, 1)
    );
    (world.pool.is_unreachable, world.feed_is_frozen) = (false, false);
    world.run(13_000);
    assert!(world.ledger.height_of(&intent).is_some());
}

#[test]
fn a_keeper_learns_what_it_adopted_during_a_gap_in_its_feed() {
    let mut world = World::new();
    world.pool.wait = QUEUE;
    let chain = world.chain(1, 3);
    chain.iter().for_each(|it| _ = world.prove(it));
    world.run(GRANT_MS);
    world.restart();
    world.run(1500);
    world.feed_is_frozen = true;
    world.run(800);
    assert!(world.ledger.reservations.keepers().eq([world.run]));
    world.make_gap();
    world.feed_is_frozen = false;
    world.run(12_000);
    assert!(world.ledger.height_of(&chain[2]).is_some());
}

#[test]
fn a_job_is_fetched_from_the_one_replica_that_has_it_and_released_only_if_all_say_that_they_lack_it()
 {
    for (holder, is_silent) in [(0, false), (1, false), (2, false), (2, true), (3, false)] {
        let mut network = Network::new(2);
        let payments = network.payments(3);
        network.accept(0, &payments);
        let world = network.at(1);
        for replica in (0..3).filter(|it| *it != holder) {
            world.ledger.jobs[replica].clear();
        }
        world.replicas[2].has_stuck_store = is_silent;
        network.stopped = vec![0];
        network.run(8000);
        assert_eq!(network.reservations(), if holder < 3 { 3 } else { 0 });
        network.at(1).replicas[2].has_stuck_store = false;
        network.run(12_000);
        assert_eq!(network.committed(&payments), if holder < 3 { 3 } else { 0 });
        assert_eq!(network.jobs()[1], 0);
    }
}

#[test]
fn what_a_stolen_gateway_key_reserved_with_a_bad_witness_is_released_by_the_next_keeper() {
    let mut network = Network::new(2);
    let payment = network.payments(1);
    network.accept(0, &payment);
    for job in network
        .at(1)
        .ledger
        .jobs
        .iter_mut()
        .flat_map(|it| it.values_mut())
    {
        job.sealed_witness = b"made up"[..].into();
    }
    network.stopped = vec![0];
    network.run(20_000);
    assert_eq!(network.reservations(), 1, "one prover's word has ended it");
    network.run(50_000);
    assert_eq!((network.reservations(), network.jobs()[1]), (0, 0));
}

#[test]
fn a_payment_whose_note_is_spent_is_released_with_its_children_though_the_first_order_is_lost() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(3);
    let first = world.paying(&world.claiming(&world.first(1), 1));
    let phones = [&first, &world.child(&first)].map(|it| world.prove(it));
    world.run(GRANT_MS);
    assert!(phones.iter().all(|it| it.is_accepted()));
    world.commit_elsewhere(&world.claiming(&world.first(2), 1));
    world.loses_orders = true;
    world.run(6000);
    assert_eq!(world.ledger.reservations.len(), 2);
    world.loses_orders = false;
    world.run(5000);
    let figures = world.figures();
    assert_eq!(
        (world.ledger.reservations.len(), figures.jobs, figures.debts),
        (0, 0, 0)
    );
}

#[test]
fn nothing_is_left_of_a_chain_that_was_cancelled_or_whose_time_has_ended_or_been_leapt() {
    for (case, adopts) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        let mut network = Network::new(2);
        (0..2).for_each(|it| network.at(it).pool.starved_nonce = Some(1));
        let world = network.at(0);
        let first = world.changed(&world.first(1), |it| it.deadline = 600_000);
        let chain = [
            first.clone(),
            world.child(&first),
            world.child(&world.child(&first)),
        ];
        let phones = Vec::from_iter(
            chain
                .iter()
                .map(|it| network.at(0).prove_with(it, GOOD_WITNESS, 20_000)),
        );
        network.run(500);
        assert!(phones.iter().all(|it| it.is_accepted()));
        if adopts {
            network.at(0).restart();
        }
        network.run(MOVED_MS);
        let world = network.at(1);
        match case {
            0 => world.commit_elsewhere(&world.rival(&chain[0], 0)),
            // An adoption gives it no new patience.
            1 => network.run(16_500),
            _ => {
                let leapt = (1 << 40) + world.clock_ms();
                world.ledger.close(leapt);
                network.makes_blocks = false;
            }
        }
        network.run(if case == 2 { 4500 } else { 4000 });
        assert_eq!(
            (network.reservations(), network.jobs()),
            (0, vec![0, 0]),
            "{case} {adopts}"
        );
    }
}

#[test]
fn an_accepted_job_outlasts_a_full_queue_and_its_phones_second_call() {
    let mut network = Network::new(2);
    let chain = network.at(0).chain(1, 3);
    network.accept(0, &chain);
    network.stopped = vec![0];
    network.at(1).pool.is_full = true;
    network.run(8000);
    let world = network.at(1);
    let refused = world.prove(&world.first(9));
    network.run(20);
    assert_eq!(refused.cause(), Cause::PoolFull);
    let world = network.at(1);
    world.prove(&chain[0]);
    (world.stores_nothing, world.others_are_busy) = (true, true);
    world.pool.is_full = false;
    world.submit(&world.first(10));
    network.run(2000);
    assert!(network.at(1).figures().unfit.is_some());
    network.at(1).stores_nothing = false;
    network.run(12_000);
    assert_eq!(network.committed(&chain), 3);
}

#[test]
fn a_job_that_its_phone_has_sent_again_to_the_adopter_gets_its_old_place() {
    let mut network = Network::new(2);
    let payment = network.payments(1);
    network.accept(0, &payment);
    network.run(4000);
    network.stopped = vec![0];
    network.accept(1, &payment);
    network.at(1).pool.least_waited = None;
    network.run(MOVED_MS);
    assert!(network.at(1).pool.least_waited > Some(Duration::from_secs(5)));
    assert_eq!(
        (network.at(1).figures().taken_up, network.jobs()[1]),
        (0, 1)
    );
}

#[test]
fn the_claims_below_a_payment_take_its_place_at_its_gateway_and_again_at_the_next() {
    let mut network = Network::new(2);
    let world = network.at(0);
    let first = world.claiming(&world.first(1), 1);
    let second = world.claiming(&world.child(&first), 2);
    let payment = world.child(&second);
    let (above, apart) = (
        world.claiming(&world.child(&payment), 3),
        world.claiming(&world.first(2), 4),
    );
    network.accept(0, &[first, second, apart]);
    network.run(2000);
    let world = network.at(0);
    world.prove_with(&world.rival(&payment, 1), b"forged", 0);
    network.run(100);
    assert_eq!(
        (network.reservations(), network.at(0).pool.lifted.len()),
        (0, 0)
    );

    network.accept(0, &[payment, above]);
    network.stopped = vec![0];
    network.run(MOVED_MS);
    for (gateway, seconds_waited) in [(0, 0), (1, 2)] {
        let lifted = network.at(gateway).pool.lifted.iter();
        let lifted = Vec::from_iter(lifted.map(|(nonce, it)| (*nonce, it.as_secs())));
        assert_eq!(lifted, [(2, seconds_waited), (1, seconds_waited)]);
    }
}

#[test]
fn a_child_outlasts_a_parent_that_ended_here_and_committed_unseen() {
    let mut network = Network::new(1);
    let world = network.at(0);
    let chain = world.chain(1, 3);
    world.pool.quote = Some(Duration::from_millis(300));
    world.prove_with(&chain[0], GOOD_WITNESS, 3000);
    network.run(5);
    network.at(0).pool.quote = None;
    network.accept(0, &chain[1..]);
    network.cut_from_replicas(0, true);
    network.at(0).commit_elsewhere(&chain[0]);
    network.run(9000);
    network.cut_from_replicas(0, false);
    network.run(14_000);
    assert_eq!(network.committed(&chain), 3);
}

#[test]
fn ancestors_are_due_by_a_promised_childs_end_at_each_keeper() {
    // The child is short of time by its deadline, or by its patience.
    for (life_ms, patience_ms) in [(30_000, 600_000), (600_000, 30_000)] {
        let mut network = Network::new(2);
        let world = network.at(0);
        let lasting = |it, ms| world.changed(&it, |it| it.deadline = world.clock_ms() + ms);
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
        network.run(300);
        assert!(phones.iter().all(|it| it.is_accepted()));
        network.stopped = vec![0];
        network.run(MOVED_MS);
        for gateway in 0..2 {
            let due_in = &network.at(gateway).pool.due_in;
            let is_soon = Vec::from_iter(due_in.values().map(|it| it.as_secs() < 35));
            assert_eq!(is_soon, [true, true, true, false], "{gateway}: {due_in:?}");
            assert!(due_in.values().all(|it| it.as_secs() > 20), "{due_in:?}");
        }
    }
}

#[test]
fn an_accepted_payment_passes_a_queue_for_the_log_that_forms_afterwards() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(3);
    let payment = world.changed(&world.first(1000), |it| {
        it.deadline = world.clock_ms() + 7000
    });
    let phone = world.prove(&payment);
    world.run(GRANT_MS);
    assert!(phone.is_accepted());
    // The log needs about 12 s for the rush.
    (world.pool.wait, world.credit_per_block) = (Duration::ZERO, 16 << 10);
    world.change_leader(1);
    let payroll = |it: &mut IntentFields| {
        let output = Output {
            commitment: it.new_commitment,
            tag: Tag([0; 8]),
            sealed: vec![0; 80],
        };
        it.outputs = vec![output; 2];
    };
    let rush = Vec::from_iter((0..9000).map(|it| world.changed(&world.first(2000 + it), payroll)));
    rush.iter().for_each(|it| _ = world.prove(it));
    world.run(4000);
    assert!(world.ledger.height_of(&payment).is_some() && world.figures().jobs > 1000);
}

#[test]
fn accepted_payments_all_commit_over_a_link_that_narrows_and_can_still_carry_them() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(8);
    let mut accept = |account| {
        let payroll = world.changed(&world.paying(&world.first(account)), |it| {
            it.outputs = vec![it.outputs[0].clone(); 100];
            it.deadline = world.clock_ms() + 60_000;
        });
        let phone = world.prove(&payroll);
        world.run(15);
        (payroll, phone)
    };
    let (payrolls, phones): (Vec<_>, Vec<_>) = (0..300).map(&mut accept).unzip();
    world.run(GRANT_MS);
    assert!(phones.iter().all(|it| it.is_accepted()));
    // The link needs about 30 s for them, which is four lives of a proof.
    (world.pool.wait, world.log_time) = (Duration::ZERO, Duration::from_micros(8));
    world.run(60_000);
    let paid = payrolls.iter().filter_map(|it| world.ledger.height_of(it));
    assert_eq!(paid.count(), payrolls.len());
}
