//! Whatever becomes of the attempts, the supply grows by just the top-ups that are paid.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_wallet_machine::{Action, Failure, Payment};

use crate::{
    chain::ISSUER,
    world::{Fate, World, is_attempt},
};

fn top_up(world: &World, amount: u64) -> Action {
    Action::TopUp(Payment {
        memo: "x".repeat(140),
        ..Payment::new(world.keys(1).address(), amount)
    })
}

#[test]
fn top_ups_share_transactions_past_other_orders_and_within_the_supply() {
    let mut world = World::new();
    let (mut issuer, before) = (world.device(ISSUER), world.chain.tip().supply);
    let half = (u64::MAX - before) / 2;
    for number in 0..300 {
        world.order(&mut issuer, &number.to_string(), top_up(&world, 2));
        if number == 100 {
            world.order(&mut issuer, "mint", Action::Mint(7));
            world.tap(&mut issuer, "pay", world.keys(2).address(), 7);
        }
    }
    for key in ["half", "too much"] {
        world.order(&mut issuer, key, top_up(&world, half));
    }
    world.tap(&mut issuer, "overdraft", world.keys(2).address(), 1);
    world.finish(&mut [&mut issuer]);
    assert_eq!(issuer.outcome("too much"), Some(Err(Failure::Overflow)));
    assert_eq!(issuer.outcome("overdraft"), Some(Err(Failure::Overdraft)));
    assert_eq!(
        (issuer.balance(), world.chain.tip().supply),
        (0, before + 607 + half)
    );
    assert!(issuer.attempts().len() <= 5, "{}", issuer.attempts().len());
}

#[test]
fn two_devices_that_restart_and_lose_answers_mint_each_deposit_once() {
    for seed in 0..20 {
        let (mut world, mut rng) = (World::seeded(seed), ChaCha8Rng::seed_from_u64(seed));
        let (mut devices, before) = (
            [0, 1].map(|_| world.device(ISSUER)),
            world.chain.tip().supply,
        );
        for deposit in 1..=30 {
            for device in &mut devices {
                world.order(device, &deposit.to_string(), top_up(&world, deposit));
                world.exchange(device);
            }
            let [first, second] = &mut devices;
            match rng.random_range(0..6) {
                0 => *first = first.restarted(),
                1 => {
                    let mut left = 2;
                    second.network = Box::new(move |call| match is_attempt(call) && left > 0 {
                        true => {
                            left -= 1;
                            Fate::LoseReply
                        }
                        false => Fate::Deliver,
                    });
                }
                _ => world.run(rng.random_range(0..3), &mut [first, second]),
            }
        }
        let [first, second] = &mut devices;
        world.finish(&mut [first, second]);
        assert_eq!(
            world.chain.tip().supply,
            before + (1..=30).sum::<u64>(),
            "seed {seed}"
        );
        assert_eq!(
            (world.notes_made(), world.restore(ISSUER).balance()),
            (30, 0),
            "seed {seed}"
        );
        assert!((1..=30).all(|it| matches!(second.outcome(&it.to_string()), Some(Ok(Some(_))))));
    }
}

#[test]
fn mints_and_redemptions_share_transactions_down_to_the_last_unit() {
    let mut world = World::new();
    let (mut issuer, before) = (world.device(ISSUER), world.chain.tip().supply);
    for number in 0..300 {
        world.order(&mut issuer, &format!("{number:064}"), Action::Mint(3));
    }
    // The last ones need the money that the stand-ins before them have taken.
    for number in 0..300 {
        world.order(&mut issuer, &format!("out-{number}"), Action::Redeem(2));
        world.tap(
            &mut issuer,
            &format!("pay-{number}"),
            world.keys(2).address(),
            1,
        );
    }
    world.order(&mut issuer, "overdraft", Action::Redeem(1));
    world.finish(&mut [&mut issuer]);
    for number in 0..300 {
        for key in [format!("{number:064}"), format!("out-{number}")] {
            assert_eq!(issuer.outcome(&key), Some(Ok(None)), "{key}");
        }
        assert!(matches!(
            issuer.outcome(&format!("pay-{number}")),
            Some(Ok(_))
        ));
    }
    assert_eq!(issuer.outcome("overdraft"), Some(Err(Failure::Overdraft)));
    assert_eq!(
        (issuer.balance(), world.chain.tip().supply),
        (0, before + 300)
    );
    assert!(issuer.attempts().len() < 60, "{}", issuer.attempts().len());
}

#[test]
fn two_devices_that_restart_and_lose_answers_change_the_supply_once_for_each_key() {
    for seed in 0..20 {
        let (mut world, mut rng) = (World::seeded(seed), ChaCha8Rng::seed_from_u64(seed));
        let (mut devices, before) = (
            [0, 1].map(|_| world.device(ISSUER)),
            world.chain.tip().supply,
        );
        let (mut keys, mut grown) = (Vec::new(), 0);
        for _ in 0..8 {
            for _ in 0..rng.random_range(1..16) {
                let amount = rng.random_range(1..20);
                let action = match amount <= grown && rng.random() {
                    true => Action::Redeem(amount),
                    false => Action::Mint(amount),
                };
                grown = grown + amount - 2 * action.cost();
                keys.push(format!("file:{}", keys.len()));
                for device in &mut devices {
                    world.order(device, &keys[keys.len() - 1], action.clone());
                }
            }
            devices.iter_mut().for_each(|it| world.exchange(it));
            let [first, second] = &mut devices;
            match rng.random_range(0..4) {
                0 => *first = first.restarted(),
                1 => second.spoil_attempts(2, || Fate::LoseReply),
                _ => world.run(rng.random_range(0..3), &mut [first, second]),
            }
        }
        let [first, second] = &mut devices;
        world.finish(&mut [first, second]);
        assert_eq!(world.chain.tip().supply, before + grown, "seed {seed}");
        assert!(world.notes_made() > 0, "seed {seed} shared nothing");
        for key in keys {
            assert_eq!(second.outcome(&key), Some(Ok(None)), "seed {seed}: {key}");
        }
    }
}
