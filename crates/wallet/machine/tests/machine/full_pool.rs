//! A wallet makes no void while the pool is full, unless somebody waits for it.

use std::time::Duration;

use tally_wallet_machine::{Action, Event, Failure, Payment, Proving, TryStart};

use crate::world::{BLOCK, Device, Fate, SECOND, World, key};

const PAUSE: Duration = Duration::from_secs(40);

fn blocks(time: Duration) -> usize {
    time.div_duration_f64(BLOCK) as usize
}

/// Its payment under the key "tea" never reached the pool, and has just expired.
fn expired(world: &mut World) -> Device {
    let mut phone = world.device(0);
    phone.spoil_attempts(1, || Fate::Swallow);
    let tea = Action::Pay(Payment::new(world.keys(1).address(), 5));
    world.order_until(&mut phone, "tea", tea, 8 * SECOND);
    while phone.count(|it| matches!(it, Event::Expired { .. })) == 0 {
        world.run(1, &mut [&mut phone]);
    }
    phone
}

fn expired_in_a_full_pool(world: &mut World) -> Device {
    world.chain.full_pool = Some(PAUSE);
    let mut phone = expired(world);
    phone.sent.clear();
    phone
}

fn has_failed(phone: &Device) -> bool {
    phone.outcome("tea") == Some(Err(Failure::GaveUp)) && phone.store.voided.contains(&key("tea"))
}

#[test]
fn in_calm_the_void_goes_at_once_and_says_what_it_is() {
    let mut world = World::new();
    let mut phone = expired(&mut world);
    world.run(1, &mut [&mut phone]);
    assert!(has_failed(&phone));
    assert_eq!(phone.marks, [false, true]);
}

#[test]
fn no_void_is_made_while_the_pool_is_full_and_one_follows_within_a_pause_of_room() {
    for seed in 0..10 {
        let mut world = World::seeded(seed);
        let mut phone = expired_in_a_full_pool(&mut world);
        world.run(blocks(5 * PAUSE), &mut [&mut phone]);
        assert_eq!((phone.attempts().len(), phone.outcome("tea")), (1, None));
        assert!((5..=10).contains(&phone.sent.len()), "{:?}", phone.calls());
        world.chain.full_pool = None;
        world.run(blocks(PAUSE) + 1, &mut [&mut phone]);
        assert!(has_failed(&phone));
    }
}

#[test]
fn the_next_payment_or_claim_takes_the_void_along() {
    for pays in [true, false] {
        let mut world = World::new();
        let mut phone = expired_in_a_full_pool(&mut world);
        world.pay(&mut world.device(1), "gift", phone.address(), 5);
        match pays {
            true => world.tap(&mut phone, "next", world.keys(1).address(), 1),
            false => phone.claim(),
        }
        world.run(2, &mut [&mut phone]);
        assert!(has_failed(&phone));
        assert_eq!(phone.marks, [false, false]);
    }
}

fn ask_for_it(phone: &mut Device, cancels: bool) {
    match cancels {
        true => _ = phone.cancel(&key("tea")),
        false => _ = phone.begin_try([key("tea")].into(), TryStart::default()),
    }
}

#[test]
fn a_cancel_or_a_new_try_goes_at_once_and_waits_as_a_payment() {
    for cancels in [true, false] {
        let mut world = World::new();
        let mut phone = expired_in_a_full_pool(&mut world);
        ask_for_it(&mut phone, cancels);
        world.run(1, &mut [&mut phone]);
        assert!(has_failed(&phone));
        assert_eq!(phone.marks, [false, false]);
    }
}

#[test]
fn a_cancel_or_a_new_try_does_not_wait_for_a_queued_void_or_a_queued_claim_that_has_it() {
    for (cancels, claims) in [(true, true), (true, false), (false, true), (false, false)] {
        let mut world = World::new();
        let mut phone = expired_in_a_full_pool(&mut world);
        world.pay(&mut world.device(1), "gift", phone.address(), 5);
        world.chain.pool_wait = Some(300 * SECOND);
        match claims {
            true => phone.claim(),
            false => world.chain.full_pool = None,
        }
        world.run(blocks(PAUSE), &mut [&mut phone]);
        assert_eq!(phone.attempts().len(), 2);
        // The pool proves payments, and never gets to that one.
        world.chain.held.clear();
        world.chain.pool_wait = None;
        ask_for_it(&mut phone, cancels);
        world.run(2, &mut [&mut phone]);
        assert!(has_failed(&phone), "{cancels} {claims}");
    }
}

#[test]
fn a_void_that_the_pool_turns_away_holds_up_no_claim() {
    let mut world = World::new();
    let mut phone = world.device(0);
    world.chain.full_pool = Some(PAUSE);
    world.tap(&mut phone, "car", world.keys(1).address(), u64::MAX / 2);
    world.run(blocks(5 * SECOND), &mut [&mut phone]);
    assert_eq!(
        (&phone.marks[..], phone.outcome("car")),
        (&[true][..], None)
    );
    world.pay(&mut world.device(1), "gift", phone.address(), 5);
    phone.claim();
    world.run(2, &mut [&mut phone]);
    assert_eq!(phone.outcome("car"), Some(Err(Failure::Overdraft)));
    assert_eq!(
        phone.count(|it| matches!(it, Event::NoteConsumed { .. })),
        1
    );
}

#[test]
fn a_device_that_can_prove_does_not_wait_for_the_pool() {
    let mut world = World::new();
    let mut phone = expired_in_a_full_pool(&mut world);
    phone.set_proving(Proving::Device(SECOND));
    world.run(blocks(PAUSE + 2 * SECOND), &mut [&mut phone]);
    assert!(has_failed(&phone));
}
