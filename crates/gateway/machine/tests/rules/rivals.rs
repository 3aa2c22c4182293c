//! "Accepted" is not said of a job that may lose its nonce, or that cannot be proved again.

use std::time::Duration;

use tally_protocol::Intent;

use crate::{
    network::Network,
    standby::claiming,
    world::{GOOD_WITNESS, STRAYS_MS, World},
};

#[test]
fn no_payment_is_accepted_while_its_rival_may_win_at_any_gateway() {
    for gateway in 0..3 {
        let mut network = Network::new(&[0, 1, 0]);
        let first = network.payments(1);
        network.accept(&first);
        let world = &mut network.worlds[gateway];
        let rival = world.rival(&first[0], 0);
        let phones = [&rival, &world.child(&rival)].map(|it| world.prove(it));
        network.run(5000);
        assert!(phones.iter().all(|it| it.waits()), "{gateway}");
    }
}

#[test]
fn an_earlier_rival_that_is_unchecked_at_a_peer_stands_until_it_proves_a_forgery() {
    for (gateway, is_owners) in [(1, true), (2, true), (1, false), (2, false)] {
        let mut network = Network::new(&[0, 1, 0]);
        let (payment, world) = (network.payments(1).remove(0), &mut network.worlds[gateway]);
        let witness = if is_owners { GOOD_WITNESS } else { b"made up" };
        world.pool.paused_checks = Some(Vec::new());
        world.prove_with(&world.rival(&payment, 0), witness, 0);
        network.run(100);
        let phone = network.worlds[0].prove(&payment);
        network.run(2000);
        assert!(phone.waits(), "{gateway} {is_owners}");
        network.worlds[gateway].resume_checks();
        network.run(200);
        match is_owners {
            true => assert!(phone.waits()),
            false => assert!(phone.is_accepted()),
        }
    }
}

#[test]
fn an_earlier_rival_that_waits_for_its_parent_at_a_peer_stands_until_it_is_dropped() {
    let mut network = Network::new(&[0, 1]);
    let chain = network.worlds[0].chain(1, 2);
    let rival = network.worlds[1].rival(&chain[1], 0);
    network.worlds[1].submit(&rival);
    network.accept(&chain[..1]);
    let phone = network.worlds[0].prove(&chain[1]);
    network.run(2000);
    assert!(phone.waits());
    network.run(3000);
    assert!(phone.is_accepted());
}

#[test]
fn a_later_rival_that_is_unchecked_at_the_same_gateway_stands_until_it_proves_a_forgery() {
    for is_owners in [true, false] {
        let mut world = World::new();
        (world.pool.wait, world.pool.paused_checks) = (Duration::from_secs(10), Some(Vec::new()));
        let payment = world.first(1);
        let phone = world.prove(&payment);
        world.run(1000);
        let first_checks = world.pool.paused_checks.replace(Vec::new());
        let witness = if is_owners { GOOD_WITNESS } else { b"made up" };
        world.prove_with(&world.rival(&payment, 0), witness, 0);
        world.run(1000);
        // The payment's check ends before its rival's.
        let later_checks = std::mem::replace(&mut world.pool.paused_checks, first_checks);
        world.resume_checks();
        world.pool.paused_checks = later_checks;
        world.run(1000);
        assert!(phone.waits(), "{is_owners}");
        world.resume_checks();
        world.run(200);
        match is_owners {
            true => assert!(phone.waits()),
            false => assert!(phone.is_accepted()),
        }
    }
}

#[test]
fn no_claim_yields_to_a_forgery_that_a_peer_has_named_as_its_rival() {
    let mut network = Network::new(&[0, 1]);
    let (payment, world) = (network.payments(1).remove(0), &mut network.worlds[1]);
    let claim = [claiming(world, &payment, 1)];
    world.pool.never_checks_junk = true;
    world.prove_with(&payment, b"made up", 0);
    network.run(100);
    network.worlds[0].prove(&claim[0]);
    network.run(100);
    network.run(11_000);
    assert_eq!(network.committed(0, &claim), 1);
}

#[test]
fn a_forged_copy_of_an_accepted_payment_does_not_weaken_its_hold() {
    let mut network = Network::new(&[0, 1, 0]);
    let (payment, world) = (network.payments(1), &mut network.worlds[0]);
    world.pool.never_checks_junk = true;
    world.prove_with(&payment[0], b"made up", 0);
    network.accept(&payment);
    let world = &mut network.worlds[1];
    world.prove_with(&world.rival(&payment[0], 0), GOOD_WITNESS, 2000);
    network.run(1300);
    // The renewed hold is answered with that rival, and that in turn with the forgery.
    network.worlds[0].prove(&payment[0]);
    network.run(3000);
    assert!(!claim_commits(&mut network, 2, &payment[0]));
}

#[test]
fn a_payment_is_accepted_once_its_rival_has_ended() {
    for gateway in 0..2 {
        let mut network = Network::new(&[0, 1]);
        let first = network.payments(1).remove(0);
        network.worlds[0].prove_with(&first, GOOD_WITNESS, 2000);
        network.run(100);
        let world = &mut network.worlds[gateway];
        let phone = world.prove(&world.rival(&first, 0));
        network.run(1500);
        assert!(phone.waits());
        network.run(5000);
        assert!(phone.is_accepted());
    }
}

#[test]
fn a_payment_is_not_accepted_while_any_gateway_has_a_claim_for_its_nonce_on_its_way() {
    for gateway in 1..3 {
        let mut network = Network::new(&[0, 1, 0]);
        network.run(1000);
        let (payment, world) = (network.payments(1).remove(0), &mut network.worlds[gateway]);
        world.stores_nothing = true;
        world.submit(&claiming(world, &payment, 1));
        network.run(20);
        let phone = network.worlds[0].prove(&payment);
        network.run(2000);
        assert!(phone.waits(), "{gateway}");
    }
}

#[test]
fn a_claim_yields_at_a_gateway_that_was_paused_when_the_payment_was_accepted() {
    for is_queued in [true, false] {
        let mut network = Network::new(&[0, 1, 2]);
        let (payment, world) = (network.payments(1), &mut network.worlds[2]);
        let claim = [claiming(world, &payment[0], 1)];
        world.pool.wait = Duration::from_millis(100);
        if is_queued {
            world.prove(&claim[0]);
        }
        network.run(150);
        network.stopped = vec![2];
        network.outwait_strays();
        network.accept(&payment);
        network.run(1500);
        network.stopped.clear();
        network.worlds[2].prove(&claim[0]);
        network.run(11_000);
        assert_eq!(
            [network.committed(0, &payment), network.committed(2, &claim)],
            [1, 0]
        );
    }
}

#[test]
fn a_claim_yields_to_another_that_an_accepted_payment_is_built_on() {
    for gateway in 0..2 {
        let mut network = Network::new(&[0, 1]);
        let world = &mut network.worlds[gateway];
        let [small, bulk] = [1, 2].map(|note| claiming(world, &world.first(1), note));
        let chain = [bulk.clone(), world.child(&bulk)];
        world.prove(&small);
        network.run(3000);
        network.accept(&chain);
        network.run(11_000);
        assert_eq!(
            [
                network.committed(0, &chain),
                network.committed(gateway, &[small])
            ],
            [2, 0]
        );
    }
}

#[test]
fn a_hold_ends_with_its_job_at_the_gateway_that_took_it_up() {
    for (gateway, restarts) in [(1, true), (2, true), (1, false), (2, false)] {
        let mut network = Network::new(&[0, 1, 0]);
        let first = network.payments(1).remove(0);
        let chain = [first.clone(), network.worlds[0].child(&first)];
        network.accept(&chain);
        match restarts {
            true => network.replace(0),
            false => network.stopped = vec![0],
        }
        network.run(3000);
        // The owner cancels the first, so that the second ends too.
        let cancel = network.worlds[1].rival(&first, 0);
        for world in &mut network.worlds[1..] {
            world.submit(&cancel);
        }
        network.run(2000);
        let world = &mut network.worlds[gateway];
        let claim = [claiming(world, &world.child(&cancel), 1)];
        world.submit(&claim[0]);
        network.run(2000);
        assert_eq!(
            network.committed(gateway, &claim),
            1,
            "{gateway} {restarts}"
        );
    }
}

#[test]
fn nobody_is_told_accepted_of_a_phones_own_proof_or_of_what_is_built_on_one() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(12);
    let chain = world.chain(1, 3);
    let first = world.prove(&chain[0]);
    world.submit(&chain[1]);
    let (third, onlooker) = (world.prove(&chain[2]), world.await_outcome(&chain[1], 500));
    world.run(5000);
    assert!(first.is_accepted() && onlooker.is_pending() && third.waits());
}

#[test]
fn an_onlooker_is_not_given_the_refusal_that_a_strangers_copy_earned() {
    let mut world = World::new();
    let intent = world.first(1);
    let stranger = world.prove_with(&intent, b"made up", 0);
    let owner = world.await_outcome(&intent, 5000);
    world.run(50);
    assert!(stranger.reply().is_err() && owner.is_pending());
}

#[test]
fn a_hold_ends_when_its_job_is_lost_with_two_gateways() {
    let mut network = Network::new(&[0, 1, 0]);
    let payment = network.payments(1);
    network.accept(&payment);
    [0, 1].into_iter().for_each(|it| network.replace(it));
    network.run(5000);
    let world = &mut network.worlds[2];
    let claim = [claiming(world, &payment[0], 1)];
    world.submit(&claim[0]);
    network.run(2000);
    assert_eq!(network.committed(2, &claim), 1, "the hold outlives its job");
}

#[test]
fn a_hold_ends_with_its_jobs_time_when_two_gateways_are_lost_with_it_and_stay_down() {
    let mut network = Network::new(&[0, 1, 0]);
    let payment = network.payments(1);
    let phone = network.worlds[0].prove_with(&payment[0], crate::world::GOOD_WITNESS, 45_000);
    network.run(100);
    assert!(phone.is_accepted());
    network.stopped = vec![0, 1];
    // Until then either may return with the payment in its journal.
    network.run(40_000);
    assert!(!claim_commits(&mut network, 2, &payment[0]));
    network.run(5000);
    assert!(claim_commits(&mut network, 2, &payment[0]));
}

pub fn claim_commits(network: &mut Network, gateway: usize, against: &Intent) -> bool {
    let world = &mut network.worlds[gateway];
    let claim = [claiming(world, against, 1)];
    world.submit(&claim[0]);
    network.run(2000);
    network.committed(gateway, &claim) == 1
}

#[test]
fn a_hold_outlasts_its_gateway_while_a_standby_has_the_job_and_any_cut() {
    for fault in 0..3 {
        let mut network = Network::new(&[0, 1, 0]);
        let payment = network.payments(1);
        network.accept(&payment);
        match fault {
            0 => network.restart(0),
            1 => network.stopped = vec![0],
            _ => network.cuts = vec![(0, 2), (2, 0), (1, 2), (2, 1)],
        }
        network.run(5000);
        assert!(!claim_commits(&mut network, 2, &payment[0]), "{fault}");
    }
}

#[test]
fn a_hold_and_its_job_outlast_a_gateway_that_dies_as_its_standby_gets_stuck() {
    let mut network = Network::new(&[0, 1, 0]);
    let payment = network.payments(1);
    network.accept(&payment);
    // The standby loses the pool, and has noticed by the time that it would miss the first.
    network.worlds[1].pool.is_unreachable = true;
    network.run(600);
    network.stopped = vec![0];
    network.run(5000);
    assert!(!claim_commits(&mut network, 2, &payment[0]));
    network.run(8000);
    assert_eq!(network.committed(2, &payment), 1);
}

#[test]
fn a_hold_ends_though_the_word_that_it_is_over_was_lost() {
    let mut network = Network::new(&[0, 1, 0]);
    let first = network.payments(1).remove(0);
    let second = network.worlds[0].child(&first);
    network.accept(&[first.clone(), second]);
    network.cuts = vec![(0, 2)];
    let cancel = network.worlds[0].rival(&first, 0);
    for world in &mut network.worlds {
        world.submit(&cancel);
    }
    network.run(500);
    network.cuts.clear();
    network.run(1000);
    let next = network.worlds[2].child(&cancel);
    assert!(claim_commits(&mut network, 2, &next));
}

#[test]
fn a_hold_stands_when_a_rivals_hold_has_come_and_gone() {
    let mut network = Network::new(&[0, 1, 0]);
    let payment = network.payments(1);
    network.accept(&payment);
    // A peer's own rival makes the first gateway's second job hold the nonce too.
    for (gateway, salt) in [(0, 0), (1, 1)] {
        let world = &mut network.worlds[gateway];
        world.prove_with(&world.rival(&payment[0], salt), GOOD_WITNESS, 2000);
    }
    network.run(100);
    network.cuts = vec![(0, 1)];
    let another = network.worlds[0].first(1);
    network.worlds[0].prove(&another);
    network.run(100);
    network.cuts.clear();
    network.run(5000);
    assert!(!claim_commits(&mut network, 2, &payment[0]));
}

#[test]
fn a_second_claim_for_a_nonce_is_not_accepted_at_any_gateway_and_both_yield_to_a_payment() {
    for gateway in 0..3 {
        let mut network = Network::new(&[0, 1, 0]);
        let payment = network.payments(1);
        let claims = [1, 2].map(|note| claiming(&network.worlds[0], &payment[0], note));
        network.accept(&claims[..1]);
        let phone = network.worlds[gateway].prove(&claims[1]);
        network.run(2000);
        assert!(phone.reply().is_err_and(|it| it.is_queued), "{gateway}");
        network.accept(&payment);
        network.run(11_000);
        assert_eq!(network.committed(0, &payment), 1);
        assert_eq!(network.committed(gateway, &claims), 0);
    }
}

#[test]
fn no_payment_is_accepted_while_a_gateway_that_reaches_the_ledger_cannot_be_told() {
    let mut network = Network::new(&[0, 1, 2]);
    network.cuts = vec![(0, 2), (2, 0), (1, 2), (2, 1)];
    network.run(3000);
    let payment = network.payments(1);
    let phone = network.worlds[0].prove(&payment[0]);
    let onlooker = network.worlds[0].await_outcome(&payment[0], 1000);
    network.run(3000);
    assert!(phone.waits() && onlooker.is_pending() && network.worlds[0].figures().lacks_standby);
    network.stopped = vec![2];
    network.run(2200);
    assert!(phone.is_only_queued());
    network.run(STRAYS_MS);
    network.accept(&[network.worlds[0].first(1)]);
}

#[test]
fn a_gateway_that_was_cut_off_from_everything_sends_no_claim_before_it_has_heard_its_peers() {
    let mut network = Network::new(&[0, 1, 2]);
    network.run(1000);
    let (payment, world) = (network.payments(1), &mut network.worlds[2]);
    let claim = [claiming(world, &payment[0], 1)];
    world.pool.wait = Duration::from_secs(3);
    world.prove(&claim[0]).hang_up();
    network.run(100);
    network.cuts = vec![(0, 2), (2, 0), (1, 2), (2, 1)];
    (network.worlds[2].replicas.iter_mut()).for_each(|it| it.is_cut = true);
    network.outwait_strays();
    network.accept(&payment);
    network.run(2000);
    (network.worlds[2].replicas.iter_mut()).for_each(|it| it.is_cut = false);
    network.run(700);
    network.cuts.clear();
    network.run(3000);
    assert_eq!(network.committed(2, &claim), 0);
}

#[test]
fn a_claim_below_an_accepted_payment_keeps_its_hold_when_it_is_sent_again() {
    for gateway in 0..2 {
        let mut network = Network::new(&[0, 1]);
        let world = &network.worlds[0];
        let (first, claim) = (world.first(1), claiming(world, &world.first(1), 2));
        let chain = [claim.clone(), world.child(&claim)];
        network.accept(&chain);
        network.run(1300);
        network.accept(&chain[..1]);
        assert!(!claim_commits(&mut network, gateway, &first), "{gateway}");
        network.run(8000);
        assert_eq!(network.committed(0, &chain), 2);
    }
}

#[test]
fn a_strangers_unchecked_witness_does_not_stand_in_for_a_parent_that_was_only_submitted() {
    let mut world = World::new();
    (world.pool.wait, world.stores_nothing) = (Duration::from_secs(10), true);
    world.pool.never_checks_junk = true;
    let chain = world.chain(1, 2);
    world.submit(&chain[0]);
    world.prove_with(&chain[0], b"made up", 0);
    let phone = world.prove(&chain[1]);
    world.run(2000);
    assert!(phone.waits() && world.pool.promised == 0);
}

#[test]
fn a_submitted_copy_does_not_make_up_for_an_ancestors_witness_that_may_be_too_late() {
    let mut world = World::new();
    (world.pool.wait, world.stores_nothing) = (Duration::from_secs(10), true);
    let chain = world.chain(1, 3);
    world.prove_with(&chain[0], GOOD_WITNESS, 8000);
    world.submit(&chain[0]);
    world.prove(&chain[1]);
    let phone = world.prove(&chain[2]);
    world.run(2000);
    assert!(phone.reply().is_err_and(|it| it.is_queued));
}

#[test]
fn a_standby_that_puts_a_job_back_holds_its_nonce_no_longer() {
    let mut network = Network::new(&[0, 1, 2]);
    network.run(1000);
    let payment = network.payments(1);
    network.accept(&payment);
    // It misses no bulletin, which would have the standby announce all its holds afresh.
    (network.worlds[0].replicas.iter_mut()).for_each(|it| it.is_cut = true);
    network.run(4000);
    assert!(network.worlds.iter().any(|it| it.figures().taken_up == 1));
    (network.worlds[0].replicas.iter_mut()).for_each(|it| it.is_cut = false);
    network.run(1000);
    while network.worlds[0].figures().unfit.is_some() {
        network.run(100);
    }
    // The payment is cancelled in gateway 0's ledger, and its nonce stays free in the others.
    let world = &mut network.worlds[0];
    world.submit(&world.rival(&payment[0], 0));
    network.run(1000);
    for gateway in [1, 2] {
        let claim = [claiming(&network.worlds[gateway], &payment[0], 1)];
        network.worlds[gateway].submit(&claim[0]);
        network.run(1000);
        assert_eq!(network.committed(gateway, &claim), 1);
    }
}

fn set_cut(network: &mut Network, is_cut: bool) {
    network.cuts = [(0, 2), (2, 0), (1, 2), (2, 1)].repeat(is_cut.into());
    (network.worlds[2].replicas.iter_mut()).for_each(|it| it.is_cut = is_cut);
}

#[test]
fn a_claim_that_was_leaving_for_the_log_as_a_cut_began_yields_to_a_payment() {
    let mut accepted = 0;
    // The cut falls at each point between two calls to the roster, and lasts about as long as peers wait.
    for (begins_ms, lasts_ms) in (1000..1500).step_by(90).flat_map(|it| {
        [1000, 1200, 1400, 1600, 2000, 8000, 9000, 10_000, 11_000].map(|lasts| (it, lasts))
    }) {
        let mut network = Network::new(&[0, 1, 2]);
        network.run(begins_ms);
        let (payment, world) = (network.payments(1), &mut network.worlds[2]);
        let claim = [claiming(world, &payment[0], 1)];
        world.stores_nothing = true;
        world.submit(&claim[0]);
        network.run(20);
        set_cut(&mut network, true);
        network.run(lasts_ms);
        let phone = network.worlds[0].prove(&payment[0]);
        network.run(100);
        let was_accepted = !phone.waits() && !phone.is_only_queued() && phone.is_accepted();
        accepted += usize::from(was_accepted);
        set_cut(&mut network, false);
        network.worlds[2].stores_nothing = false;
        network.run(3000);
        assert!(
            !was_accepted || network.committed(2, &claim) == 0,
            "the claim took an accepted payment's nonce: {begins_ms} and {lasts_ms} ms"
        );
    }
    assert!(accepted >= 6, "only {accepted} were accepted");
}

#[test]
fn the_jobs_of_batches_that_were_taken_back_commit_once_the_cut_has_healed() {
    let mut network = Network::new(&[0, 1, 2]);
    network.run(1000);
    let world = &mut network.worlds[2];
    let mut intents = world.chain(1, 3);
    intents.push(claiming(world, &world.first(2), 1));
    world.stores_nothing = true;
    intents.iter().for_each(|it| _ = world.submit(it));
    network.run(20);
    set_cut(&mut network, true);
    network.run(2000);
    set_cut(&mut network, false);
    network.worlds[2].stores_nothing = false;
    network.run(4000);
    assert_eq!(network.committed(2, &intents), 4);
}

#[test]
fn nobody_is_promised_a_nonce_until_the_blocks_show_what_a_lost_gateway_had_sent() {
    for feed_is_frozen in [false, true] {
        let mut network = Network::new(&[0, 1, 2]);
        network.run(1000);
        network.stopped = vec![2];
        network.run(900);
        network.worlds[0].feed_is_frozen = feed_is_frozen;
        network.outwait_strays();
        let payment = network.payments(1);
        let phone = network.worlds[0].prove(&payment[0]);
        network.run(100);
        assert_eq!(
            !phone.waits() && phone.reply().is_ok() && phone.is_accepted(),
            !feed_is_frozen
        );
    }
}
