//! Under a balance cap, whatever the kernel would take alone gets built, whatever else waits.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_kernel::Forbidden;
use tally_protocol::Tier;
use tally_wallet_machine::Failure;

use crate::{
    chain::FUNDED,
    world::{Device, World},
};

const CAP: u64 = 100;

/// A new account that has been paid these amounts, and has synced.
fn shop_with(world: &mut World, amounts: &[u64]) -> (Device, Device) {
    let capped = Tier {
        balance_cap: Some(CAP),
        ..Tier::default()
    };
    let (mut payer, mut shop) = (world.device(0), world.device(FUNDED));
    world.set_tiers(capped, None);
    for (number, amount) in amounts.iter().enumerate() {
        world.pay(
            &mut payer,
            &format!("sale {number}"),
            shop.address(),
            *amount,
        );
    }
    shop.sync();
    world.finish(&mut [&mut shop]);
    (payer, shop.restarted())
}

#[test]
fn a_sync_brings_the_rulebook_in_force_and_asks_for_each_once() {
    let mut world = World::new();
    let (_, mut shop) = shop_with(&mut world, &[]);
    assert_eq!(*shop.progress().rulebook(), world.chain.rulebook);
    world.set_tiers(Tier::default(), None);
    for _ in 0..2 {
        shop.sync();
        world.finish(&mut [&mut shop]);
        assert_eq!(*shop.progress().rulebook(), world.chain.rulebook);
    }
    assert_eq!(
        shop.calls()
            .iter()
            .filter(|it| matches!(it, tally_api::Call::Genesis))
            .count(),
        1
    );
}

#[test]
fn a_payment_passes_over_a_note_that_is_too_large_unless_it_spends_that() {
    let mut world = World::new();
    let (_, mut shop) = shop_with(&mut world, &[20, 300]);
    world.try_pay(&mut shop, "tea", 5).unwrap();
    world.try_pay(&mut shop, "bike", 250).unwrap();
    assert_eq!(shop.balance(), 65);
}

#[test]
fn a_cancel_opens_the_account_with_a_note_that_fits() {
    let mut world = World::new();
    let (payer, mut shop) = shop_with(&mut world, &[20, 300]);
    world.tap(&mut shop, "bike", payer.address(), 150);
    shop.cancel(&crate::world::key("bike"));
    world.run(16, &mut [&mut shop]);
    assert_eq!(
        (shop.outcome("bike"), shop.balance()),
        (Some(Err(Failure::Cancelled)), 20)
    );
}

#[test]
fn at_random_an_idle_watcher_has_nothing_left_that_would_fit() {
    for seed in 0..12 {
        let (mut world, mut rng) = (World::seeded(seed), ChaCha8Rng::seed_from_u64(seed));
        let (mut payer, mut shop) = shop_with(&mut world, &[40, CAP + 1]);
        shop.set_watching(true);
        world.run(16, &mut [&mut shop]);
        for step in 0..12 {
            let (name, [to, from]) = (step.to_string(), [shop.address(), payer.address()]);
            match rng.random_range(0..4) {
                0 => world.tap(&mut payer, &name, to, rng.random_range(1..70)),
                1 => world.tap_reclaimable(&mut payer, &name, to, rng.random_range(0..100)),
                _ if shop.balance() < 10 => {}
                2 => world.tap_reclaimable(&mut shop, &name, from, 0),
                _ => world.tap(&mut shop, &name, from, 10),
            }
            world.run(12, &mut [&mut payer, &mut shop]);
            shop.reclaim_all();
            world.run(12, &mut [&mut payer, &mut shop]);
            assert_eq!(shop.unfinished().count(), 0);
            for left in shop.notes() {
                let is_over = left.note.recipient == shop.account()
                    && shop.balance() + left.note.amount > CAP;
                assert!(is_over, "seed {seed}, step {step}");
            }
            assert_eq!(shop.claims_are_forbidden(), Some(Forbidden::BalanceCap));
        }
    }
}
