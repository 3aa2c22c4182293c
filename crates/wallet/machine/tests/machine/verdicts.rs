//! A payment that makes no more attempts learns its outcome as soon as the ledger can prove it.

use std::time::Duration;

use bytes::Bytes;
use tally_api::{Call, Cause, Refusal};
use tally_protocol::{Hash, LIFETIME_BLOCKS, NeverReason};
use tally_wallet_machine::{Action, Failure, Payment, Proving};

use crate::world::{BLOCK, Device, Fate, World, is_attempt};

const SECOND: Duration = Duration::from_secs(1);
const GAVE_UP: Option<Result<Option<Hash>, Failure>> = Some(Err(Failure::GaveUp));

fn order(world: &World, payer: &mut Device, name: &str, amount: u64, give_up: Duration) {
    let action = Action::Pay(Payment::new(world.keys(1).address(), amount));
    world.order_until(payer, name, action, give_up);
}

#[test]
fn a_slow_answer_does_not_put_off_the_next_question() {
    const TRIP_BLOCKS: u32 = 16;
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.network = Box::new(|call| match call {
        Call::Prove { .. } => Fate::refuse(Refusal::new(Cause::Unavailable, "down")),
        Call::Account(_) => Fate::Late(BLOCK * TRIP_BLOCKS),
        _ => Fate::Deliver,
    });
    order(&world, &mut payer, "k", 5, SECOND);
    let blocks = LIFETIME_BLOCKS as usize + TRIP_BLOCKS as usize;
    world.run(blocks, &mut [&mut payer]);
    assert_eq!(payer.outcome("k"), GAVE_UP);
}

#[test]
fn an_attempt_that_never_left_the_device_is_not_waited_for_and_never_leaves() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.set_proving(Proving::Device(6 * SECOND));
    payer.slow_prover = true;
    order(&world, &mut payer, "k", 5, SECOND);
    world.run(4, &mut [&mut payer]);
    assert_eq!(payer.outcome("k"), GAVE_UP);

    // The key is tried again for another amount, and only then is the old proof done.
    let old = payer.attempts()[0].intent.id();
    order(&world, &mut payer, "k", 6, 60 * SECOND);
    payer.handle_proof(world.now, old, Some(Bytes::new()));
    world.run(4, &mut [&mut payer]);
    assert!(!payer.sent.iter().any(|(_, call)| is_attempt(call)));
}

#[test]
fn a_proof_from_the_device_is_waited_for_once_sent_even_across_a_restart() {
    for restart in [false, true] {
        let mut world = World::new();
        let mut payer = world.device(0);
        payer.set_proving(Proving::Device(SECOND));
        payer.spoil_attempts(1, || Fate::Swallow);
        order(&world, &mut payer, "k", 5, SECOND);
        world.run(1, &mut [&mut payer]);
        let attempt = payer.attempts()[0].intent.clone();
        world.seal(4);
        if restart {
            payer = payer.restarted();
        }
        world.run(50, &mut [&mut payer]);
        world.chain.queue.push(attempt);
        world.finish(&mut [&mut payer]);
        assert!(matches!(payer.outcome("k"), Some(Ok(_))));
    }
}

#[test]
fn a_phone_that_gave_up_while_offline_knows_two_round_trips_after_its_return() {
    let mut world = World::new();
    let (mut phone, mut tablet) = (world.device(0), world.device(0));
    world.pay(&mut tablet, "first", world.keys(1).address(), 1);
    phone.network = Box::new(|call| match call {
        Call::Prove { .. } => Fate::never(NeverReason::NonceTaken),
        Call::Account(_) => Fate::LoseReply,
        _ => Fate::Deliver,
    });
    order(&world, &mut phone, "k", 5, SECOND);
    world.run(20, &mut [&mut phone]);

    // The longest pause, the account and the records.
    phone.network = Box::new(|_| Fate::Late(6 * BLOCK));
    world.run(2 + 6 + 6, &mut [&mut phone]);
    assert_eq!(phone.outcome("k"), GAVE_UP);
}

#[test]
fn a_ticket_holder_who_will_not_be_back_finds_a_stray_copy_by_its_expiry() {
    let mut world = World::new();
    let mut payer = world.device(0);
    let full = Refusal::new(Cause::PoolFull, "full").with_retry_after(25 * SECOND);
    payer.spoil_attempts(1, move || Fate::refuse(full.clone()));
    order(&world, &mut payer, "k", 5, 24 * SECOND);
    world.run(1, &mut [&mut payer]);
    world.chain.receive(&payer.sent.last().unwrap().1);
    world.run(LIFETIME_BLOCKS as usize - 1, &mut [&mut payer]);
    assert!(matches!(payer.outcome("k"), Some(Ok(_))));
}
