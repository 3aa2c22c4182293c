//! One device paying: round trips, batching, retries and final answers.

use std::time::Duration;

use tally_api::{Call, Cause, Refusal};
use tally_protocol::{MAX_NOTES, NeverReason, SealingKey, max_record_bytes};
use tally_wallet_machine::{
    Action, Event, Failure, Key, MAX_KEY_BYTES, Order, OrderError, Payment, TYPICAL_RECORD_BYTES,
    Wallet,
};

use crate::{
    chain::{ISSUER, OPENING_BALANCE},
    world::{Fate, SECOND, World, key},
};

#[test]
fn a_wallet_that_has_ever_seen_a_header_pays_with_one_call() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    world.pay(&mut payer, "first", to, 5);
    assert!(matches!(
        payer.calls()[..],
        [Call::Header { .. }, Call::Prove { .. }]
    ));
    for (name, drift_ms) in [("slow", -2000), ("fast", 2000)] {
        world.pass(3600 * SECOND);
        payer = payer.restarted();
        payer.skew_ms += drift_ms;
        world.pay(&mut payer, name, to, 5);
        assert!(matches!(payer.calls()[..], [Call::Prove { .. }]));
    }
    assert_eq!(payer.balance(), OPENING_BALANCE - 15);
    assert_eq!(payer.wake_at(), None);
}

#[test]
fn an_idle_wallet_is_a_few_hundred_bytes() {
    assert!(size_of::<Wallet>() <= 400, "{}", size_of::<Wallet>());
}

#[test]
fn waiting_payments_share_transactions() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    (0..2500).for_each(|n| world.tap(&mut payer, &n.to_string(), to, 1));
    world.finish(&mut [&mut payer]);
    let sizes: Vec<_> = world
        .chain
        .committed()
        .map(|it| it.outputs().len())
        .collect();
    assert_eq!(sizes, [1024, 1024, 452]);
    assert_eq!(
        payer.count(|it| matches!(it, Event::Committed { .. })),
        2500
    );
}

#[test]
fn a_typical_record_has_the_advertised_size_and_the_largest_fits() {
    let mut world = World::new();
    let (mut a, mut b) = (world.device(0), world.device(1));
    world.pay(&mut a, "in", b.address(), 1);
    world.pay(
        &mut b,
        Key::from(7).as_str(),
        a.address(),
        OPENING_BALANCE + 1,
    );
    let typical = world.chain.committed().last().unwrap();
    assert_eq!(
        (typical.nullifiers().len(), typical.record().len()),
        (1, TYPICAL_RECORD_BYTES)
    );

    (0..MAX_NOTES).for_each(|n| world.tap(&mut a, &n.to_string(), b.address(), 1));
    world.finish(&mut [&mut a]);
    let largest = Payment {
        memo: "m".repeat(tally_kernel::MAX_MEMO_BYTES),
        return_address: true,
        reclaim_after: Some(u64::MAX),
        ..Payment::new(a.address(), 1)
    };
    for n in 0..MAX_NOTES {
        world.order(
            &mut b,
            &format!("{n:MAX_KEY_BYTES$}"),
            Action::Pay(largest.clone()),
        );
    }
    world.finish(&mut [&mut b]);
    let full = world.chain.committed().last().unwrap();
    assert_eq!(
        (full.nullifiers().len(), full.outputs().len()),
        (MAX_NOTES, MAX_NOTES)
    );
    assert!(full.record().len() <= max_record_bytes(MAX_NOTES, MAX_NOTES));
    assert_eq!(world.restore(1).balance(), b.balance());
}

#[test]
fn a_key_that_is_pending_is_paid_once_and_refused_with_other_details() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    world.tap(&mut payer, "k", to, 5);
    world.tap(&mut payer, "k", to, 5);
    let action = Action::Pay(Payment::new(to, 6));
    let other = Order {
        key: key("k"),
        action,
        give_up_at: Duration::MAX,
    };
    assert_eq!(
        payer.order(&world.chain.keyring(), other),
        Err(OrderError::KeyReused(key("k")))
    );
    world.finish(&mut [&mut payer]);
    assert_eq!(
        (world.notes_made(), payer.balance()),
        (1, OPENING_BALANCE - 5)
    );
}

#[test]
fn a_lost_reply_makes_one_payment() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    payer.spoil_attempts(3, || Fate::LoseReply);
    world.pay(&mut payer, "k", to, 5);
    assert_eq!((world.notes_made(), payer.attempts().len()), (1, 1));
}

#[test]
fn a_wallet_that_is_killed_at_any_step_makes_one_payment() {
    for (arrived, blocks_down) in [(false, 0), (false, 100), (true, 0), (true, 1), (true, 100)] {
        let mut world = World::new();
        let (mut payer, to) = (world.device(0), world.keys(1).address());
        payer.spoil_attempts(1, move || {
            if arrived {
                Fate::LoseReply
            } else {
                Fate::Swallow
            }
        });
        world.tap(&mut payer, "k", to, 5);
        world.exchange(&mut payer);
        world.close(blocks_down);
        let mut payer = payer.restarted();
        world.pay(&mut payer, "k", to, 5);
        assert_eq!(
            (world.notes_made(), payer.balance()),
            (1, OPENING_BALANCE - 5)
        );
    }
}

#[test]
fn a_call_that_vanishes_is_made_again() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    let mut calls = 0;
    payer.network = Box::new(move |_| {
        calls += 1;
        if calls == 1 || calls == 3 {
            Fate::Swallow
        } else {
            Fate::Deliver
        }
    });
    world.pay(&mut payer, "k", to, 5);
    assert_eq!(world.notes_made(), 1);
}

#[test]
fn a_false_never_neither_fails_a_payment_nor_doubles_it() {
    for reason in [
        NeverReason::Expired,
        NeverReason::NonceTaken,
        NeverReason::WrongState,
    ] {
        let mut world = World::new();
        let (mut payer, to) = (world.device(0), world.keys(1).address());
        payer.spoil_attempts(usize::MAX, move || Fate::Never(reason));
        world.order_until(
            &mut payer,
            "k",
            Action::Pay(Payment::new(to, 5)),
            Duration::from_secs(1),
        );
        world.run(7, &mut [&mut payer]);
        assert_eq!(payer.outcome("k"), None);
        // The gateway that lied has kept the first attempt, and now orders it.
        world.chain.order(payer.attempts()[0].intent.clone());
        world.finish(&mut [&mut payer]);
        assert!(matches!(payer.outcome("k"), Some(Ok(_))));
        assert_eq!(world.notes_made(), 1);
    }
}

#[test]
fn a_payment_that_gave_up_fails_only_once_its_deadline_is_in_the_chain() {
    for restart in [false, true] {
        let mut world = World::new();
        let (mut payer, to) = (world.device(0), world.keys(1).address());
        payer.set_alone();
        payer.spoil_attempts(usize::MAX, || {
            Fate::refuse(Refusal::new(Cause::Unavailable, "down"))
        });
        world.order_until(
            &mut payer,
            "k",
            Action::Pay(Payment::new(to, 5)),
            Duration::from_secs(2),
        );
        world.run(8, &mut [&mut payer]);
        let attempt = payer.attempts()[0].intent.clone();
        assert_eq!(attempt.deadline(), 2000);
        if restart {
            payer = payer.restarted();
            payer.set_alone();
        }
        // The chain stands still past the give-up time, and its next block is yet in time.
        for _ in 0..2 {
            world.now += 2 * SECOND;
            world.exchange(&mut payer);
            payer.sent.clear();
        }
        world.pass(Duration::from_millis(999));
        world.now += 3 * SECOND;
        world.exchange(&mut payer);
        assert_eq!(payer.outcome("k"), None);
        world.pass(Duration::from_millis(1));
        world.now += 3 * SECOND;
        world.exchange(&mut payer);
        assert_eq!(payer.outcome("k"), Some(Err(Failure::GaveUp)));
        assert_eq!(payer.submissions(), 0);
        world.chain.order(attempt);
        world.close(1);
        assert_eq!(world.notes_made(), 0);
    }
}

#[test]
fn another_transactions_receipt_is_not_taken() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    world.pay(&mut payer, "first", to, 5);
    let receipt = world.chain.answer(&payer.sent[1].1).unwrap();
    payer.spoil_attempts(usize::MAX, move || {
        Fate::Reply(Box::new(Ok(receipt.clone())))
    });
    world.tap(&mut payer, "second", to, 5);
    world.run(10, &mut [&mut payer]);
    assert_eq!(payer.outcome("second"), None);
    assert!(payer.count(|it| matches!(it, Event::Setback(_))) > 0);
}

#[test]
fn an_answer_from_an_older_block_is_not_taken() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    let old = world.chain.answer(&Call::Account(payer.account())).unwrap();
    world.pay(&mut payer, "k", to, 5);
    payer.network = Box::new(move |_| Fate::Reply(Box::new(Ok(old.clone()))));
    payer.sync();
    world.run(10, &mut [&mut payer]);
    assert_eq!(payer.count(|it| matches!(it, Event::Synced)), 0);
    assert_eq!(payer.balance(), OPENING_BALANCE - 5);
}

#[test]
fn an_order_that_cannot_be_paid_fails_alone() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    let weak = tally_kernel::Address {
        sealing_key: SealingKey([0; 32]),
        ..to
    };
    world.tap(&mut payer, "before", to, 1);
    world.tap(&mut payer, "unsealable", weak, 1);
    world.tap(&mut payer, "too much", to, OPENING_BALANCE);
    world.tap(&mut payer, "far too much", to, u64::MAX);
    world.tap(&mut payer, "after", to, 1);
    world.finish(&mut [&mut payer]);
    assert_eq!(
        payer.outcome("unsealable"),
        Some(Err(Failure::UnusableAddress))
    );
    assert_eq!(payer.outcome("too much"), Some(Err(Failure::Overdraft)));
    assert_eq!(payer.outcome("far too much"), Some(Err(Failure::Overdraft)));
    assert_eq!(
        (world.notes_made(), payer.balance()),
        (2, OPENING_BALANCE - 2)
    );
}

#[test]
fn the_issuer_mints_and_redeems_within_the_supply() {
    let mut world = World::new();
    let (mut issuer, before) = (world.device(ISSUER), world.chain.tip().supply);
    world.order(&mut issuer, "mint", Action::Mint(100));
    world.tap(&mut issuer, "pay", world.keys(1).address(), 30);
    world.order(&mut issuer, "overflow", Action::Mint(u64::MAX));
    world.order(&mut issuer, "overdraft", Action::Redeem(71));
    world.order(&mut issuer, "redeem", Action::Redeem(50));
    world.finish(&mut [&mut issuer]);
    assert_eq!(issuer.outcome("overflow"), Some(Err(Failure::Overflow)));
    assert_eq!(issuer.outcome("overdraft"), Some(Err(Failure::Overdraft)));
    assert_eq!(
        (issuer.balance(), world.chain.tip().supply),
        (20, before + 50)
    );

    let order = Order {
        key: key("k"),
        action: Action::Mint(1),
        give_up_at: Duration::MAX,
    };
    assert_eq!(
        world.device(0).order(&world.chain.keyring(), order),
        Err(OrderError::NotIssuer)
    );
}

#[test]
fn overdrafts_do_not_keep_the_payments_between_them_apart() {
    let mut world = World::new();
    let (mut payer, to) = (world.device(0), world.keys(1).address());
    for n in 0..700 {
        world.tap(&mut payer, &format!("small {n}"), to, 1);
        world.tap(&mut payer, &format!("large {n}"), to, OPENING_BALANCE + 1);
    }
    world.finish(&mut [&mut payer]);
    for n in 0..700 {
        assert!(payer.outcome(&format!("small {n}")).unwrap().is_ok());
        let large = payer.outcome(&format!("large {n}"));
        assert_eq!(large, Some(Err(Failure::Overdraft)));
    }
    let paying = world.chain.committed().filter(|it| it.outputs().len() > 0);
    assert!(paying.count() <= 3);
}
