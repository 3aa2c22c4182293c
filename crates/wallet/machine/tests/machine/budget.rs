//! Under a balance cap, whatever the kernel would take alone gets built, whatever else waits.

use std::time::Duration;

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_kernel::Forbidden;
use tally_protocol::{MAX_NOTES, Tier};
use tally_wallet_machine::{Action, Failure, Payment, Schedule};

use crate::{
    chain::{FUNDED, OPENING_BALANCE},
    holds::hold,
    policies::{CLERK, TILL, forbidden, set, shop},
    world::{Device, GIVE_UP, SECOND, World, key},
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
    shop.cancel(&key("bike"));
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

fn revocable(to: &Device, amount: u64) -> Action {
    Action::Pay(Payment {
        reclaim_after: Some(0),
        ..Payment::new(to.address(), amount)
    })
}

#[test]
fn at_random_what_is_spendable_is_paid_and_no_payment_waits_for_a_note_over_the_cap() {
    for seed in 0..100 {
        let (mut world, mut rng) = (World::seeded(seed), ChaCha8Rng::seed_from_u64(seed));
        let mut own = rng.random_range(20..=CAP);
        let (mut payer, mut shop) = shop_with(&mut world, &[own]);
        world.try_pay(&mut shop, "opening", 1).unwrap();
        own -= 1;
        if rng.random() {
            let deposit = hold(
                payer.address(),
                own / 2,
                Schedule::Firm((5 * SECOND).into()),
            );
            world.try_order(&mut shop, "deposit", deposit).unwrap();
        }
        // Whichever of them come in, each of the small ones fits and none of the large ones does.
        let (mut spendable, mut all) = (own, own);
        for number in 0..4 {
            let is_small = spendable < CAP && rng.random();
            let amount = match is_small {
                true => rng.random_range(1..=CAP - spendable),
                false => rng.random_range(CAP + 1..4 * CAP),
            };
            let sale = match rng.random() {
                true => revocable(&shop, amount),
                false => Action::Pay(Payment::new(shop.address(), amount)),
            };
            world
                .try_order(&mut payer, &number.to_string(), sale)
                .unwrap();
            spendable += amount * u64::from(is_small);
            all += amount;
            if rng.random() {
                world.catch_up(&mut shop);
            }
        }
        world.pass(10 * SECOND);
        let (mut shop, began) = (shop.restarted(), world.now);
        let amount = [spendable, spendable + 1, all, all + 1][rng.random_range(0..4)];
        let outcome = world.try_pay(&mut shop, "rent", amount);
        let is_right = match outcome {
            Ok(()) => amount <= all,
            Err(Failure::Overdraft) => amount > all,
            _ => outcome == forbidden(Forbidden::BalanceCap) && amount > spendable,
        };
        assert!(
            is_right && world.now < began + GIVE_UP / 10,
            "seed {seed}: {amount} of {spendable} and {all} gave {outcome:?}"
        );
    }
}

#[test]
fn a_payment_gathers_more_notes_than_one_transaction_holds_past_one_over_the_cap() {
    let (mut world, count) = (World::new(), MAX_NOTES as u64 + 10);
    let (mut payer, mut shop) = shop_with(&mut world, &[10 * count]);
    (0..count).for_each(|it| world.tap(&mut payer, &it.to_string(), shop.address(), 1));
    world.finish(&mut [&mut payer]);
    world.catch_up(&mut shop);
    world.try_pay(&mut shop, "rent", count).unwrap();
}

#[test]
fn a_payment_is_refused_while_the_claim_that_it_needs_is_forbidden_and_no_longer() {
    let mut world = World::new();
    let ((mut owner, kit), mut terms) = (world.open_shop(), shop());
    terms.roles[2].daily_transactions = Some(1);
    terms.roles.remove(3);
    world.try_order(&mut owner, "count", set(terms)).unwrap();
    world
        .try_pay(&mut owner, "nearly all", OPENING_BALANCE - 1)
        .unwrap();
    let mut clerk = world.join(&kit, CLERK);
    world.try_pay(&mut clerk, "the rest", 1).unwrap();
    let sale = revocable(&owner, 30);
    world.try_order(&mut world.device(2), "sale", sale).unwrap();
    // The day ends while the refusal of the claim still stands.
    let day_ms = 24 * 3_600_000;
    let left_ms = day_ms - world.chain.tip().clock_ms % day_ms;
    world.pass(Duration::from_millis(left_ms) - 20 * SECOND);
    let mut pay_rent = |world: &mut World| {
        clerk.events.clear();
        world.tap(&mut clerk, "rent", world.keys(1).address(), 20);
        world.run(40, &mut [&mut clerk]);
        (clerk.outcome("rent"), clerk.balance())
    };
    let refused = Some(Err(Failure::Forbidden(Forbidden::RoleTransactions)));
    assert_eq!(pay_rent(&mut world), (refused, 0));
    world.pass(20 * SECOND);
    // The claim takes the new day's one transaction.
    assert_eq!(pay_rent(&mut world), (refused, 30));
}

#[test]
fn a_tills_refund_passes_over_the_accounts_expired_hold() {
    for is_final in [true, false] {
        let mut world = World::new();
        let ((mut owner, kit), mut customer) = (world.open_shop(), world.device(1));
        let sale = Action::Pay(Payment {
            return_address: true,
            ..Payment::new(owner.address(), 50)
        });
        world.try_order(&mut customer, "sale", sale).unwrap();
        let mut till = world.join(&kit, TILL);
        let sale = till.notes().next().unwrap().clone();
        till.claim();
        world.finish(&mut [&mut till]);
        let schedule = Schedule::Firm((5 * SECOND).into());
        let deposit = hold(customer.address(), OPENING_BALANCE + 50, schedule);
        world.try_order(&mut owner, "deposit", deposit).unwrap();
        world.pass(10 * SECOND);
        world.catch_up(&mut till);
        let refund = |world: &mut World, till: &mut Device| {
            till.show(key("refund"), world.evidence_of_sale(&sale));
            world.try_pay(till, "refund", 50)
        };
        assert_eq!(refund(&mut world, &mut till), forbidden(Forbidden::NoPower));

        let later = match is_final {
            true => Action::Pay(Payment::new(owner.address(), 60)),
            false => revocable(&owner, 60),
        };
        world.try_order(&mut customer, "later", later).unwrap();
        assert_eq!(refund(&mut world, &mut till), Ok(()));
    }
}
