//! No order in a queue of mandates, captures and payments holds up the others.

use std::time::Duration;

use tally_kernel::Forbidden;
use tally_protocol::Tier;
use tally_wallet_machine::{Action, Authorisation, Event, Failure, Schedule};

use super::{MINUTE, capture, hold, holds_of};
use crate::{
    chain::{ISSUER, OPENING_BALANCE},
    world::{BLOCK, Device, Fate, World, is_attempt},
};

fn committed(device: &Device) -> usize {
    device.count(|it| matches!(it, Event::Committed { .. }))
}

/// It has a hold of 2 with each of these lives.
fn biller_with(world: &mut World, lives: impl Iterator<Item = Duration>) -> Device {
    let (mut payer, mut biller) = (world.device(0), world.device(1));
    for (number, life) in lives.enumerate() {
        world.order(
            &mut payer,
            &number.to_string(),
            hold(biller.address(), 2, Schedule::Firm(life.into())),
        );
    }
    world.finish(&mut [&mut payer]);
    biller.sync();
    world.finish(&mut [&mut biller]);
    biller
}

#[test]
fn mandates_that_outgrow_the_outputs_or_the_record_take_more_transactions() {
    for (count, periods, memo_bytes) in [(9, 120, 0), (300, 1, 140)] {
        let mut world = World::new();
        let mut payer = world.device(0);
        world.pay(
            &mut world.device(2),
            "more",
            payer.address(),
            OPENING_BALANCE,
        );
        world.balance_after_claim(&mut payer);
        let mandate = Authorisation {
            to: world.keys(1).address(),
            amount: 1,
            memo: "m".repeat(memo_bytes),
            schedule: Schedule::Mandate(MINUTE.into(), periods),
        };
        for number in 0..count {
            world.order(
                &mut payer,
                &format!("{number:064}"),
                Action::Hold(mandate.clone()),
            );
        }
        world.run(16, &mut [&mut payer]);
        assert_eq!(committed(&payer), count);
    }
}

#[test]
fn holds_that_are_about_to_expire_take_no_others_with_them() {
    let mut world = World::new();
    let mut biller = biller_with(&mut world, (0..80).map(|it| MINUTE + BLOCK * it));
    let holds = holds_of(&biller);
    while world.chain.tip().clock().measured_ms() < holds[0].note.hold().unwrap().expires_ms {
        world.close(1);
    }
    biller.network = Box::new(|_| Fate::Late(2 * BLOCK));
    for (number, held) in holds.iter().enumerate() {
        world.order(&mut biller, &number.to_string(), capture(held, 1));
    }
    world.finish(&mut [&mut biller]);
    assert!((32..80).all(|it| biller.outcome(&it.to_string()).unwrap().is_ok()));
}

#[test]
fn captures_and_payments_that_come_in_turn_share_two_transactions() {
    let mut world = World::new();
    let mut biller = biller_with(&mut world, (0..50).map(|_| MINUTE));
    for (number, held) in holds_of(&biller).iter().enumerate() {
        world.order(&mut biller, &format!("fare {number}"), capture(held, 2));
        world.tap(
            &mut biller,
            &format!("wage {number}"),
            world.keys(2).address(),
            1,
        );
    }
    world.finish(&mut [&mut biller]);
    assert_eq!((committed(&biller), biller.attempts().len()), (100, 2));
}

#[test]
fn captures_over_the_cap_are_refused_together_and_never_drafted() {
    let mut world = World::new();
    world.set_tiers(
        Tier {
            balance_cap: Some(OPENING_BALANCE + 20),
            ..Tier::default()
        },
        None,
    );
    let mut biller = biller_with(&mut world, (0..200).map(|_| MINUTE)).restarted();
    for (number, held) in holds_of(&biller).iter().enumerate() {
        world.order(&mut biller, &number.to_string(), capture(held, 2));
    }
    world.finish(&mut [&mut biller]);
    let over = Some(Err(Failure::Forbidden(Forbidden::BalanceCap)));
    assert!(
        committed(&biller) == 10 && (10..200).all(|it| biller.outcome(&it.to_string()) == over)
    );
    let paths = biller.calls().into_iter().map(|it| match it {
        tally_api::Call::NotePaths(asked) => asked.len(),
        _ => 0,
    });
    assert_eq!(paths.sum::<usize>(), 10);
}

#[test]
fn a_stream_of_claims_does_not_put_off_the_refusal_of_a_capture_over_the_cap() {
    let mut world = World::new();
    let cap = Tier {
        balance_cap: Some(OPENING_BALANCE + 200),
        ..Tier::default()
    };
    world.set_tiers(cap, None);
    let (mut guest, mut shop) = (world.device(0), world.device(1));
    let stay = hold(shop.address(), 500, Schedule::Firm((60 * MINUTE).into()));
    world.try_order(&mut guest, "stay", stay).unwrap();
    world.balance_after_claim(&mut shop);
    shop.set_watching(true);
    shop.network = Box::new(|call| Fate::Late(u32::from(is_attempt(call)) * 4 * BLOCK));
    for block in 0..64 {
        if block == 16 {
            let bill = capture(&holds_of(&shop)[0], 500);
            world.order(&mut shop, "bill", bill);
            world.tap(&mut shop, "wage", guest.address(), 1);
        }
        world.tap(&mut guest, &block.to_string(), shop.address(), 1);
        world.run(1, &mut [&mut guest, &mut shop]);
    }
    assert_eq!(
        shop.outcome("bill"),
        Some(Err(Failure::Forbidden(Forbidden::BalanceCap)))
    );
    assert!(matches!(shop.outcome("wage"), Some(Ok(_))));
}

#[test]
fn a_stream_of_claims_does_not_put_off_a_mint() {
    let mut world = World::new();
    let (mut customer, mut issuer) = (world.device(0), world.device(ISSUER));
    issuer.set_watching(true);
    issuer.network = Box::new(|call| Fate::Late(u32::from(is_attempt(call)) * 4 * BLOCK));
    for block in 0..64 {
        if block == 16 {
            world.order(&mut issuer, "mint", Action::Mint(100));
        }
        world.tap(&mut customer, &block.to_string(), issuer.address(), 1);
        world.run(1, &mut [&mut customer, &mut issuer]);
    }
    assert_eq!(issuer.outcome("mint"), Some(Ok(None)));
}
