//! "Accepted" is not said of a job whose time may run out. Its caller hears the wait, and stays.

use std::time::Duration;

use tally_api::{Call, Cause, Refusal};
use tally_protocol::{Intent, IntentFields, Output, Tag};

use crate::world::{GOOD_WITNESS, GRANT_MS, Phone, World};

fn queue_of(seconds: u64) -> World {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(seconds);
    world
}

fn due_in(world: &World, intent: &Intent, ms: u64) -> Intent {
    world.changed(intent, |it| it.deadline = world.clock_ms() + ms)
}

fn still_queued(phone: &Phone) -> Refusal {
    let refusal = phone.reply().expect_err("it was promised");
    assert!(refusal.cause() == Cause::PoolFull && refusal.is_queued && refusal.retry_after_ms > 0);
    refusal
}

#[test]
fn a_job_is_accepted_only_if_its_wait_ends_well_before_its_deadline_and_its_patience() {
    for (wait_s, left_ms, is_promised) in
        [(10, 16_000, true), (10, 12_000, false), (1, 2500, false)]
    {
        let mut world = queue_of(wait_s);
        let intents = [due_in(&world, &world.first(1), left_ms), world.first(2)];
        let phones = [
            world.prove(&intents[0]),
            world.prove_with(&intents[1], GOOD_WITNESS, left_ms as u32),
        ];
        world.run(GRANT_MS);
        for (phone, intent) in phones.iter().zip(&intents) {
            let onlooker = world.await_outcome(intent, 0);
            world.run(10);
            match is_promised {
                true => assert!(phone.is_accepted() && onlooker.is_accepted()),
                false => {
                    assert!(still_queued(phone).expected_wait_ms > 1000 && onlooker.is_pending())
                }
            }
        }
        assert_eq!(world.pool.promised, 2 * usize::from(is_promised));
        let waiting = intents.each_ref().map(|it| world.await_outcome(it, 60_000));
        world.run(11_000);
        for (phone, intent) in waiting.iter().zip(&intents) {
            world.receipt(phone, intent);
        }
    }
}

#[test]
fn the_pool_is_told_the_patience_by_which_a_job_is_promised() {
    let mut world = queue_of(10);
    let intent = due_in(&world, &world.first(1), 70_000);
    let phones = [5000, 0].map(|patience_ms| {
        let phone = world.prove_with(&intent, GOOD_WITNESS, patience_ms);
        world.run(GRANT_MS);
        phone
    });
    still_queued(&phones[0]);
    assert!(phones[1].is_accepted() && world.pool.promised_for > Duration::from_secs(60));
}

#[test]
fn a_job_that_later_ones_may_pass_is_accepted_only_if_its_longest_wait_fits() {
    for (left_ms, is_promised) in [(70_000, false), (200_000, true)] {
        let mut world = queue_of(10);
        world.pool.longest_waits = [Duration::from_secs(100); 2];
        let intents = [world.first(1), world.claiming(&world.first(2), 1)];
        let intents = intents.map(|it| due_in(&world, &it, left_ms));
        let phones = intents.each_ref().map(|it| world.prove(it));
        world.run(GRANT_MS);
        for (phone, intent) in phones.iter().zip(&intents) {
            match is_promised && !intent.is_claim() {
                true => assert!(phone.is_accepted()),
                false => assert!(still_queued(phone).expected_wait_ms < 11_000),
            }
        }
        world.run(11_000);
        assert!((intents.iter()).all(|it| world.ledger.height_of(it).is_some()));
    }
}

#[test]
fn a_payment_is_accepted_on_claims_that_could_not_be_promised_until_it_took_them_along() {
    let mut world = queue_of(10);
    world.pool.taken_along = 2;
    world.pool.longest_waits = [Duration::ZERO, Duration::from_secs(100)];
    let first = due_in(&world, &world.claiming(&world.first(1), 1), 70_000);
    let second = due_in(&world, &world.claiming(&world.child(&first), 2), 200_000);
    let phones = [&first, &second].map(|it| world.prove(it));
    world.run(GRANT_MS);
    phones.iter().for_each(|it| _ = still_queued(it));
    let phone = world.prove(&due_in(&world, &world.child(&second), 70_000));
    world.run(GRANT_MS);
    assert!(phone.is_accepted() && world.pool.promised == 3);
}

#[test]
fn a_payment_on_many_claims_is_accepted_only_if_the_pool_has_taken_them_all_along() {
    for (taken_along, is_promised) in [(0, false), (4, false), (8, true)] {
        let mut world = queue_of(10);
        world.pool.longest_waits = [Duration::ZERO, Duration::from_secs(100)];
        world.pool.taken_along = taken_along;
        let mut next = world.first(1);
        for note in 1..=8 {
            let claim = due_in(&world, &world.claiming(&next, note), 200_000);
            world.prove(&claim);
            next = world.child(&claim);
        }
        world.run(GRANT_MS);
        let payment = due_in(&world, &next, 70_000);
        let phone = world.prove(&payment);
        world.run(2000);
        let again = world.prove(&payment);
        world.run(GRANT_MS);
        for phone in [phone, again] {
            match is_promised {
                true => assert!(phone.is_accepted()),
                false => _ = still_queued(&phone),
            }
        }
    }
}

#[test]
fn nor_is_it_if_the_claim_just_below_it_has_no_quote() {
    for top_is_proved in [true, false] {
        let mut world = queue_of(10);
        world.pool.longest_waits = [Duration::ZERO, Duration::from_secs(100)];
        let mut next = world.first(1);
        for note in 1..=8 {
            if top_is_proved && note == 8 {
                world.run(GRANT_MS);
                world.pool.wait = Duration::ZERO;
            }
            let claim = due_in(&world, &world.claiming(&next, note), 200_000);
            world.prove(&claim);
            next = world.child(&claim);
        }
        if top_is_proved {
            world.run(1000);
            assert_eq!(world.pool.proofs, 1);
            world.pool.wait = Duration::from_secs(10);
        }
        let phone = world.prove(&due_in(&world, &next, 70_000));
        world.run(2000);
        still_queued(&phone);
    }
}

#[test]
fn a_job_is_not_accepted_if_one_below_it_may_be_too_late() {
    let mut world = queue_of(10);
    let first = due_in(&world, &world.first(1), 8000);
    let second = due_in(&world, &world.child(&first), 600_000);
    let phones = [&first, &second, &world.child(&second)].map(|it| world.prove(it));
    world.run(GRANT_MS);
    phones.iter().for_each(|it| _ = still_queued(it));
}

#[test]
fn a_job_that_has_waited_for_its_parent_is_not_accepted_before_the_pool_has_quoted_it() {
    for (left_ms, is_promised) in [(8000, false), (60_000, true)] {
        let mut world = queue_of(0);
        let first = world.first(1);
        let second = due_in(&world, &world.child(&first), left_ms);
        let phone = world.prove(&second);
        world.run(1500);
        // The parent takes the last free slot.
        world.pool.paused_checks = Some(Vec::new());
        world.prove(&first);
        world.run(10);
        world.pool.wait = Duration::from_secs(10);
        world.resume_checks();
        world.run(GRANT_MS);
        let asker = world.await_outcome(&second, 60_000);
        world.run(GRANT_MS);
        assert!(still_queued(&phone).expected_wait_ms > 9000);
        assert_eq!(asker.was_promised(), is_promised);
    }
}

#[test]
fn an_overdue_job_is_not_called_accepted_as_its_deadline_comes_and_goes() {
    let mut world = queue_of(2);
    let intent = due_in(&world, &world.first(1), 10_000);
    world.pool.starved_nonce = Some(intent.nonce());
    let phone = world.prove(&intent);
    world.run(7000);
    assert!(phone.is_accepted());
    for _ in 0..40 {
        let onlooker = world.await_outcome(&intent, 0);
        world.run(GRANT_MS);
        assert!(!onlooker.is_accepted());
    }
}

#[test]
fn nobody_hears_accepted_after_20_s_with_no_block_even_from_a_gateway_that_has_restarted() {
    for restarts in [false, true] {
        let (mut world, intent) = (queue_of(60), World::new().first(1));
        world.prove(&intent);
        world.makes_blocks = false;
        world.run(22_000);
        if restarts {
            world.restart();
            world.run(3000);
        }
        let phone = world.prove(&intent);
        world.run(2000);
        let onlooker = world.await_outcome(&intent, 0);
        world.run(2000);
        assert!(phone.waits());
        assert!(
            onlooker.reply().is_err() || onlooker.is_pending(),
            "{restarts}"
        );
        world.makes_blocks = true;
        world.run(3000);
        let phone = world.prove(&intent);
        world.run(GRANT_MS);
        assert!(phone.is_accepted());
    }
}

/// Until an outage has ended, nothing tells a short one from a long one.
#[test]
fn a_payment_that_is_accepted_as_an_outage_begins_commits_unless_its_deadline_comes_first() {
    for (outage_ms, commits) in [(14_000, true), (17_000, false)] {
        let mut world = World::new();
        world.pool.wait = Duration::from_secs(3);
        let intent = due_in(&world, &world.first(1), 16_000);
        let phone = world.prove(&intent);
        world.run(GRANT_MS);
        world.makes_blocks = false;
        world.run(outage_ms);
        assert!(phone.is_accepted());
        world.makes_blocks = true;
        world.run(3000);
        assert_eq!(world.ledger.height_of(&intent).is_some(), commits);
    }
}

#[test]
fn a_phone_that_can_prove_is_told_to_once_the_pool_is_that_late_and_its_job_goes_on() {
    let mut world = World::new();
    world.pool.is_empty = true;
    let intent = world.first(1);
    let mut call = World::prove_call(&intent, GOOD_WITNESS, 0);
    if let Call::Prove { own_proof_ms, .. } = &mut call {
        *own_proof_ms = 2000;
    }
    world.call(call.clone());
    world.run(3000);
    let phone = world.call(call);
    world.run(1500);
    assert!(!still_queued(&phone).tip.is_empty());
    world.pool.is_empty = false;
    world.run(1000);
    assert!(world.ledger.height_of(&intent).is_some());
}

#[test]
fn a_pool_that_is_full_for_under_a_millisecond_still_gives_a_time_to_return() {
    let mut world = World::new();
    world.pool.is_full = true;
    let phone = world.prove(&world.first(1));
    world.run(10);
    assert!(phone.reply().unwrap_err().retry_after_ms > 0);
}

#[test]
fn nothing_is_accepted_while_proved_jobs_queue_for_the_log() {
    let mut world = World::new();
    world.log_time = Duration::from_micros(8);
    let payroll = |it: &mut IntentFields| {
        let output = Output {
            commitment: it.new_commitment,
            tag: Tag([0; 8]),
            sealed: vec![0; 80],
        };
        it.outputs = vec![output; 50];
    };
    // The log needs about 12 s for them.
    let rush = (0..250).map(|it| world.changed(&world.first(it), payroll));
    let rush = Vec::from_iter(rush.map(|it| due_in(&world, &it, 6000)));
    let phones = Vec::from_iter(rush.iter().map(|it| world.prove(it)));
    world.run(15_000);
    let unpaid = (phones.iter().zip(&rush)).filter(|(_, it)| world.ledger.height_of(it).is_none());
    let unpaid = Vec::from_iter(unpaid.map(|it| it.0));
    assert!(unpaid.len() > 50 && unpaid.iter().all(|it| it.is_only_queued()));

    world.pool.wait = Duration::from_secs(10);
    let phone = world.prove(&world.first(1000));
    world.run(GRANT_MS);
    assert!(phone.is_accepted());
}
