//! No rival takes an accepted payment's nonce, except a cancel that came after its reservation.

use std::time::Duration;

use tally_api::{Cause, Request};
use tally_protocol::{CONTEST_MS, Intent, Nullifier};

use crate::{
    network::{MOVED_MS, Network, QUEUE},
    world::{GOOD_WITNESS, GRANT_MS, KEY, World},
};

/// A claim, another payment, a cancel and a veto, all for the nonce of `payment`.
fn rivals(world: &World, payment: &Intent) -> [Intent; 4] {
    let cancel = world.changed(&world.rival(payment, 1), |it| it.outputs.clear());
    let veto = world.changed(&world.rival(&cancel, 2), |it| {
        it.nullifiers = vec![Nullifier::of_veto(&payment.account(), payment.nonce())];
    });
    [
        world.claiming(payment, 1),
        world.rival(payment, 0),
        cancel,
        veto,
    ]
}

#[test]
fn only_a_later_cancel_or_veto_takes_the_nonce_at_any_gateway_however_it_is_proved() {
    for (kind, gateway) in (0..4).flat_map(|it| [(it, 0), (it, 1)]) {
        for is_submitted in [false, true] {
            let mut network = Network::new(2);
            let payment = network.payments(1);
            network.accept(0, &payment);
            network.run(300);
            let world = network.at(gateway);
            let rival = [rivals(world, &payment[0])[kind].clone()];
            world.pool.wait = Duration::ZERO;
            let phone = match is_submitted {
                true => world.submit(&rival[0]),
                false => world.prove(&rival[0]),
            };
            network.run(11_000);
            let (case, wins) = (format!("{kind} {gateway} {is_submitted}"), kind >= 2);
            let commits = [&payment, &rival[..]].map(|it| network.committed(it) == 1);
            assert_eq!(commits, [!wins, wins], "{case}");
            assert!(!phone.was_promised(), "{case}");
            // The loser has cost neither a proof nor room in the log.
            assert_eq!(network.at(0).ledger.logged, 1, "{case}");
            assert_eq!(
                network.proofs(),
                usize::from(!(wins && is_submitted)),
                "{case}"
            );
        }
    }
}

fn is_accepted_with(network: &mut Network, intent: &Intent, order_keys: Option<u64>) -> bool {
    let phone = network.at(0).request(Request {
        order_keys,
        ..World::prove_call(intent, GOOD_WITNESS, 0).at_least(0)
    });
    network.run(GRANT_MS + 300);
    phone.was_promised()
}

#[test]
fn a_void_waits_for_an_accepted_payment_unless_it_may_be_that_ones_cancel() {
    let (own, other, untold) = (Some(KEY), Some(KEY << 1), None);
    // The payment's keys, what the void's wallet says, the minutes that it has to live, and whether it wins.
    let cases = [
        (own, (Some(true), own), 60, true),
        (own, (Some(true), Some(KEY | KEY << 8)), 60, true),
        (own, (Some(true), other), 60, false),
        (own, (Some(true), other), 2, false),
        (own, (Some(true), untold), 60, true),
        (own, (Some(false), own), 60, false),
        (own, (Some(false), own), 2, false),
        (own, (None, untold), 60, false),
        (own, (None, untold), 2, true),
        (Some(u64::MAX >> 1), (None, untold), 60, false),
        (untold, (None, untold), 60, true),
        (untold, (Some(true), other), 60, true),
        (untold, (Some(false), Some(0)), 60, false),
    ];
    for (paid, (is_cancel, order_keys), minutes, wins) in cases {
        for (gateway, is_submitted) in [(0, false), (0, true), (1, false), (1, true)] {
            let mut network = Network::new(2);
            let payment = network.payments(1);
            assert!(is_accepted_with(&mut network, &payment[0], paid));
            let world = network.at(gateway);
            let deadline = world.ledger.tip().clock_ms + minutes * 60_000;
            let void = [world.changed(&rivals(world, &payment[0])[2], |it| it.deadline = deadline)];
            world.pool.wait = Duration::ZERO;
            let call = match is_submitted {
                true => world.submit_call(&void[0], world.ledger.height()),
                false => World::prove_call(&void[0], GOOD_WITNESS, 0),
            };
            world.request(Request {
                is_cancel,
                order_keys,
                ..call.at_least(0)
            });
            network.run(11_000);
            let commits = [&payment, &void[..]].map(|it| network.committed(it) == 1);
            let case =
                format!("{paid:?} {is_cancel:?} {order_keys:?} {minutes} {gateway} {is_submitted}");
            assert_eq!(commits, [!wins, wins], "{case}");
        }
    }
}

#[test]
fn a_cancel_passes_the_claims_below_its_payment_and_no_other_payment() {
    for is_on_a_claim in [true, false] {
        let mut network = Network::new(2);
        let payment = network.payments(1).remove(0);
        let world = network.at(0);
        let (first, keys) = match is_on_a_claim {
            true => (world.claiming(&payment, 1), 0),
            false => (payment.clone(), KEY << 1),
        };
        let (second, cancel) = (
            world.paying(&world.child(&first)),
            rivals(world, &payment)[2].clone(),
        );
        assert_eq!(
            is_accepted_with(&mut network, &first, Some(keys)),
            !is_on_a_claim
        );
        assert!(is_accepted_with(&mut network, &second, Some(KEY)));
        network.at(1).submit(&cancel);
        network.run(11_000);
        assert_eq!(network.committed(&[cancel]), usize::from(is_on_a_claim));
        assert_eq!(
            network.committed(&[first, second]),
            2 * usize::from(!is_on_a_claim)
        );
    }
}

#[test]
fn no_earlier_rival_at_another_gateway_takes_the_nonce_whatever_that_gateway_goes_through() {
    type Fault = fn(&mut Network, bool);
    let faults: [Fault; 5] = [
        |_, _| {},
        |it, is_on| it.stopped = Vec::from_iter(is_on.then_some(1)),
        |it, is_on| it.cut_from_replicas(1, is_on),
        |it, is_on| it.at(1).feed_is_frozen = is_on,
        |it, is_on| it.at(1).pool.paused_checks = is_on.then(Vec::new),
    ];
    for (case, fault) in faults.into_iter().enumerate() {
        for (kind, lasts_ms) in (0..4).flat_map(|it| [(it, 900), (it, 3000), (it, 9000)]) {
            let mut network = Network::new(2);
            let payment = network.payments(1);
            network.at(0).pool.wait = 2 * QUEUE;
            let world = network.at(1);
            let rival = rivals(world, &payment[0])[kind].clone();
            world.pool.wait = Duration::from_millis(700);
            world.prove(&rival).hang_up();
            network.run(100);
            fault(&mut network, true);
            network.accept(0, &payment);
            network.run(lasts_ms);
            fault(&mut network, false);
            network.run(21_000 - lasts_ms);
            assert_eq!(network.committed(&payment), 1, "{case} {kind} {lasts_ms}");
        }
    }
}

#[test]
fn a_rival_that_has_left_for_the_log_wins_before_the_grant_or_not_at_all() {
    let mut accepted = 0;
    for (kind, delay_ms) in (0..4).flat_map(|it| (0..600).step_by(40).map(move |ms| (it, ms))) {
        let mut network = Network::new(2);
        let payment = network.payments(1);
        let world = network.at(1);
        let rival = [rivals(world, &payment[0])[kind].clone()];
        world.quorum_time = Duration::from_millis(delay_ms);
        world.submit(&rival[0]);
        network.run(20);
        let phone = network.at(0).prove(&payment[0]);
        network.run(11_000);
        let commits = [&payment, &rival[..]].map(|it| network.committed(it));
        match phone.was_promised() {
            true => assert_eq!(commits, [1, 0], "{kind} {delay_ms}"),
            false => assert!(commits == [0, 1] && phone.is_never(), "{kind} {delay_ms}"),
        }
        accepted += usize::from(phone.was_promised());
        assert_eq!(network.jobs(), [0, 0]);
    }
    assert!((20..56).contains(&accepted), "{accepted} were accepted");
}

#[test]
fn no_claim_takes_a_nonce_that_was_promised_by_gateways_which_have_all_gone() {
    // The claim's gateway has restarted since, or was down at the time.
    for was_down in [false, true] {
        let mut network = Network::new(3);
        let payment = network.payments(1);
        network.stopped = Vec::from_iter(was_down.then_some(2));
        network.accept(0, &payment);
        network.stopped = vec![0, 1];
        let world = network.at(2);
        world.restart();
        world.pool.wait = Duration::from_secs(45);
        network.run(35_000);
        let world = network.at(2);
        let claim = [world.claiming(&payment[0], 1)];
        world.submit(&claim[0]);
        network.run(14_000);
        assert_eq!(
            [&payment, &claim[..]].map(|it| network.committed(it)),
            [1, 0]
        );
    }
}

#[test]
fn of_two_payments_that_ask_at_once_one_is_accepted_and_the_other_leaves_the_pool() {
    let mut network = Network::new(2);
    let first = network.payments(1).remove(0);
    let intents = [first.clone(), network.at(1).rival(&first, 0)];
    let phones = [0, 1].map(|it| network.at(it).prove(&intents[it]));
    network.run(1100);
    let winner = usize::from(phones[1].was_promised());
    assert!(phones[winner].is_accepted() && phones[1 - winner].is_only_queued());
    network.run(10_000);
    assert_eq!(
        (
            network.committed(&intents[winner..=winner]),
            network.proofs()
        ),
        (1, 1)
    );
}

#[test]
fn a_rival_waits_for_as_long_as_the_reservation_stands_and_then_goes_on() {
    for gateway in 0..2 {
        let mut network = Network::new(2);
        let payment = network.payments(1).remove(0);
        let world = network.at(0);
        (world.pool.wait, world.pool.quote) = (6 * QUEUE, Some(Duration::from_secs(2)));
        let phone = world.prove_with(&payment, GOOD_WITNESS, 15_000);
        network.run(500);
        let world = network.at(gateway);
        let claim = [world.claiming(&payment, 1)];
        world.pool.wait = Duration::ZERO;
        world.prove(&claim[0]).hang_up();
        network.run(14_000);
        assert!(phone.is_accepted() && network.committed(&claim) == 0);
        network.run(2000);
        assert_eq!(network.committed(&claim), 1, "{gateway}");
    }
}

#[test]
fn a_cancel_whose_proof_is_older_than_the_grant_is_asked_for_a_newer_one() {
    let mut network = Network::new(2);
    let (payment, before) = (network.payments(1), network.at(1).ledger.height());
    network.accept(0, &payment);
    network.run(300);
    let world = network.at(1);
    let cancel = [rivals(world, &payment[0])[2].clone()];
    let phone = world.submit_at(&cancel[0], before);
    network.run(300);
    assert_eq!(phone.cause(), Cause::StaleReference);
    network.at(1).submit(&cancel[0]);
    network.run(300);
    assert_eq!(network.committed(&cancel), 1);
}

#[test]
fn a_cancel_at_a_gateway_that_lags_counts_as_later_by_the_height_that_its_caller_has_seen() {
    for has_seen_it in [true, false] {
        let mut network = Network::new(2);
        let payment = network.payments(1);
        network.at(1).feed_is_frozen = true;
        network.accept(0, &payment);
        let world = network.at(1);
        let cancel = [rivals(world, &payment[0])[2].clone()];
        world.pool.wait = Duration::ZERO;
        let seen = world.ledger.height() * u64::from(has_seen_it);
        world.request(Request {
            is_cancel: Some(true),
            ..World::prove_call(&cancel[0], GOOD_WITNESS, 0).at_least(seen)
        });
        network.run(400);
        network.at(1).feed_is_frozen = false;
        network.run(2000);
        assert_eq!(network.committed(&cancel), usize::from(has_seen_it));
    }
}

#[test]
fn a_stolen_key_cannot_keep_its_owner_out_with_a_chain_and_a_stranger_contests_nothing() {
    for witness in [GOOD_WITNESS, b"made up"] {
        let mut network = Network::new(2);
        let first = network.payments(1).remove(0);
        let world = network.at(0);
        let second = world.child(&first);
        let third = world.child(&second);
        network.accept(0, &[first.clone(), second]);
        // It pays a fee, and so cannot pass.
        let world = network.at(1);
        world.prove_with(&world.rival(&first, 0), witness, 0);
        network.run(500);
        let more = network.at(0).prove(&third);
        network.run(500);
        assert_eq!(more.was_promised(), witness != GOOD_WITNESS);
        let ledger = &network.at(0).ledger;
        let reserved = ledger.reservations.accounts().next().unwrap();
        assert!(reserved.contested_until < ledger.tip().clock_ms + CONTEST_MS);
        network.run(10_000);
        assert_eq!(network.committed(&[first]), 1);
    }
}

#[test]
fn a_claim_yields_to_the_payment_that_replaces_it_and_to_the_claims_below_one() {
    for (gateway, has_claim_below) in [(0, false), (1, false), (0, true), (1, true)] {
        let mut network = Network::new(2);
        let (payment, world) = (network.payments(1).remove(0), network.at(gateway));
        let [small, bulk] = [1, 2].map(|note| world.claiming(&payment, note));
        let chain = match has_claim_below {
            true => vec![bulk.clone(), world.child(&bulk)],
            false => vec![payment],
        };
        let phone = world.prove(&small);
        network.run(3000);
        assert!(phone.is_only_queued() && network.reservations() == 0);
        network.accept(0, &chain);
        // A claim that is sent again keeps its reservation.
        network.accept(0, &chain[..1]);
        network.run(11_000);
        assert_eq!(
            [network.committed(&chain), network.proofs()],
            [chain.len(); 2]
        );
    }
}

#[test]
fn a_cancel_ends_a_chain_at_the_gateway_that_adopted_it_and_frees_its_nonces() {
    let mut network = Network::new(3);
    let first = network.payments(1).remove(0);
    let second = network.at(0).child(&first);
    network.accept(0, &[first.clone(), second]);
    network.stopped = vec![0];
    network.run(MOVED_MS);
    let world = network.at(2);
    let cancel = rivals(world, &first)[2].clone();
    let chain = [cancel.clone(), world.claiming(&world.child(&cancel), 1)];
    chain.iter().for_each(|it| _ = world.submit(it));
    network.run(1000);
    assert_eq!(
        (network.committed(&chain), &network.jobs()[1..]),
        (2, &[0, 0][..])
    );
}

#[test]
fn no_reservation_is_asked_for_while_a_rival_here_may_win_even_one_that_is_unchecked() {
    for is_owners in [true, false] {
        let mut world = World::new();
        (world.pool.wait, world.pool.paused_checks) = (QUEUE, Some(Vec::new()));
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
        world.run(400);
        assert_eq!(world.ledger.reservations.len(), usize::from(!is_owners));
    }
}

#[test]
fn a_payment_is_not_accepted_while_a_claim_for_its_nonce_is_on_its_way_into_a_block() {
    let mut world = World::new();
    world.pool.wait = QUEUE;
    let payment = world.first(1);
    world.submit(&world.claiming(&payment, 1));
    world.run(10);
    let phone = world.prove(&payment);
    world.run(500);
    assert!(phone.is_never());
}

#[test]
fn a_payment_is_not_accepted_while_a_sent_ancestor_has_a_rival() {
    let mut world = World::new();
    let chain = world.chain(1, 3);
    (world.pool.wait, world.quorum_time) = (Duration::ZERO, Duration::from_secs(2));
    chain[..2].iter().for_each(|it| _ = world.prove(it));
    world.run(100);
    world.pool.wait = QUEUE;
    world.prove(&world.rival(&chain[0], 0));
    let last = world.prove(&chain[2]);
    world.run(1500);
    assert!(world.figures().folded == 2 && !last.was_promised());
}

#[test]
fn a_forged_copy_or_rival_neither_reserves_a_nonce_nor_weakens_a_reservation() {
    let mut network = Network::new(2);
    let payments = network.payments(2);
    for gateway in 0..2 {
        let world = network.at(gateway);
        world.pool.never_checks_junk = true;
        (payments.iter()).for_each(|it| _ = world.prove_with(it, b"made up", 0));
    }
    network.run(2000);
    assert_eq!(network.reservations(), 0);
    network.accept(0, &payments[..1]);
    let world = network.at(1);
    let claims = [0, 1].map(|it| world.claiming(&payments[it], it as u8));
    claims.iter().for_each(|it| _ = world.submit(it));
    network.run(500);
    assert_eq!([0, 1].map(|it| network.committed(&claims[it..=it])), [0, 1]);
    let stored = network.at(0).ledger.jobs.iter().flat_map(|it| it.values());
    assert!(
        stored
            .map(|it| &it.sealed_witness[..])
            .eq([GOOD_WITNESS; 3])
    );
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
fn a_strangers_unchecked_witness_does_not_stand_in_for_a_parent_that_was_only_submitted() {
    let mut world = World::new();
    (world.pool.wait, world.quorum_time) = (QUEUE, Duration::from_secs(3));
    world.pool.never_checks_junk = true;
    let chain = world.chain(1, 2);
    world.submit(&chain[0]);
    world.prove_with(&chain[0], b"made up", 0);
    let phone = world.prove(&chain[1]);
    world.run(2000);
    assert!(phone.waits() && world.jobs_stored == 0);
}

#[test]
fn a_submitted_copy_does_not_make_up_for_an_ancestors_witness_that_may_be_too_late() {
    let mut world = World::new();
    (world.pool.wait, world.quorum_time) = (QUEUE, Duration::from_secs(3));
    let chain = world.chain(1, 3);
    world.prove_with(&chain[0], GOOD_WITNESS, 8000);
    world.submit(&chain[0]);
    world.prove(&chain[1]);
    let phone = world.prove(&chain[2]);
    world.run(2000);
    assert!(phone.is_only_queued() && world.jobs_stored == 0);
}
