//! Holds, and a signer outside the wallet, on accounts with a policy.

use tally_kernel::{Forbidden, Power, Role};
use tally_protocol::testing;
use tally_wallet_machine::{Event, Failure, Schedule, Wallet};

use super::{MINUTE, capture, hold, holds_of};
use crate::{
    chain::OPENING_BALANCE,
    policies::{TILL, set, shop},
    world::{Device, GIVE_UP, World, key},
};

impl World {
    /// The owner, and a device that has only a view key and a signer with that power.
    fn shop_with_signer(&mut self, power: Power) -> (Device, Device) {
        let (mut owner, mut terms, key) =
            (self.device(0), shop(), testing::key(70).public().into());
        terms.roles.push(Role {
            daily_amount: Some(10),
            ..Role::of("hsm", power, key)
        });
        self.try_order(&mut owner, "policy", set(terms)).unwrap();
        let keys = owner
            .view_key()
            .keys(&self.chain.genesis().network())
            .unwrap();
        let mut device = Device::new(self.chain.genesis(), Wallet::new(keys));
        device.set_signer(key);
        (owner, device)
    }

    /// Answers the device's newest request, and gives the amounts of its orders.
    fn answer_signer(&mut self, device: &mut Device, signs: bool) -> Vec<u64> {
        self.run(3, &mut [&mut *device]);
        let mut requests = device.events.iter().filter_map(|it| match it {
            Event::NeedsSignature(request) => Some(request.clone()),
            _ => None,
        });
        let request = requests.next_back().unwrap();
        device.handle_signature(
            request.message,
            signs.then(|| testing::key(70).sign(&request.message)),
        );
        self.run(5, &mut [&mut *device]);
        request
            .orders
            .iter()
            .map(|(_, action)| action.cost())
            .collect()
    }
}

#[test]
fn a_till_captures_and_the_change_counts_as_nothing_sent() {
    let mut world = World::new();
    let ((mut owner, mut till), mut guest) = (world.shop_with_signer(Power::Till), world.device(1));
    let schedule = Schedule::Firm(MINUTE.into());
    world
        .try_order(&mut guest, "stay", hold(owner.address(), 50, schedule))
        .unwrap();
    world.balance_after_claim(&mut till);
    let bill = capture(&holds_of(&till)[0], 37);
    world.order(&mut till, "bill", bill);
    world.answer_signer(&mut till, true);
    assert_eq!(world.balance_after_claim(&mut owner), OPENING_BALANCE + 37);
    assert!(owner.store.paid.contains(&"bill".parse().unwrap()));

    let own_hold = hold(guest.address(), 5, schedule);
    assert!(matches!(
        world.try_order(&mut till, "k", own_hold.clone()),
        Err(Failure::Forbidden(_))
    ));
    world.try_order(&mut owner, "k", own_hold).unwrap();
    world.pass(MINUTE);
    let mut restored = world.restore(0);
    assert_eq!(
        world.balance_after_claim(&mut restored),
        OPENING_BALANCE + 37
    );
}

#[test]
fn the_shops_expired_hold_does_not_stop_its_till_from_claiming() {
    let mut world = World::new();
    let ((mut owner, kit), mut customer) = (world.open_shop(), world.device(1));
    let deposit = hold(customer.address(), 5, Schedule::Firm(MINUTE.into()));
    world.try_order(&mut owner, "deposit", deposit).unwrap();
    world.pass(2 * MINUTE);
    world.pay(&mut customer, "sale", owner.address(), 30);
    let mut till = world.join(&kit, TILL);
    assert_eq!(world.balance_after_claim(&mut till), OPENING_BALANCE + 25);
    assert_eq!(world.balance_after_claim(&mut owner), OPENING_BALANCE + 30);
}

#[test]
fn a_cancel_asks_the_signer_again_though_it_has_just_declined_a_void() {
    let mut world = World::new();
    let ((_, mut device), to) = (world.shop_with_signer(Power::Pay), world.keys(1).address());
    world.tap(&mut device, "k", to, 7);
    world.run(3, &mut [&mut device]);
    let cancelled = Some(Err(Failure::Cancelled));
    for (signs, outcome) in [(false, None), (true, cancelled)] {
        assert!(device.cancel(&key("k")));
        world.answer_signer(&mut device, signs);
        assert_eq!(device.outcome("k"), outcome);
    }
}

#[test]
fn nothing_leaves_until_the_signer_agrees_and_a_late_signature_pays_nothing() {
    let mut world = World::new();
    let ((_, mut device), to) = (world.shop_with_signer(Power::Pay), world.keys(1).address());
    world.tap(&mut device, "k", to, 7);
    assert_eq!(world.answer_signer(&mut device, false), [7]);
    assert_eq!(
        (device.outcome("k"), device.submissions()),
        (Some(Err(Failure::Forbidden(Forbidden::Declined))), 0)
    );
    device.events.clear();
    world.tap(&mut device, "k", to, 7);
    world.answer_signer(&mut device, true);
    assert_eq!(device.balance(), OPENING_BALANCE - 7);

    world.tap(&mut device, "slow", to, 2);
    world.exchange(&mut device);
    let message = device.attempts().last().unwrap().intent.id().into();
    world.pass(GIVE_UP);
    world.exchange(&mut device);
    device.handle_signature(message, Some(testing::key(70).sign(&message)));
    assert_eq!(world.answer_signer(&mut device, true), [0; 0]);
    assert_eq!(
        (device.outcome("slow"), device.balance()),
        (Some(Err(Failure::GaveUp)), OPENING_BALANCE - 7)
    );
}

#[test]
fn a_signature_for_a_claim_that_never_comes_is_asked_for_again() {
    let mut world = World::new();
    let (owner, mut till) = world.shop_with_signer(Power::Till);
    till.set_watching(true);
    world.pay(&mut world.device(1), "sale", owner.address(), 5);
    for _ in 0..4 {
        world.run(8, &mut [&mut till]);
        world.pass(MINUTE);
    }
    assert_eq!(till.count(|it| matches!(it, Event::NeedsSignature(_))), 2);
    world.answer_signer(&mut till, true);
    assert_eq!(till.balance(), OPENING_BALANCE + 5);
}

#[test]
fn a_payment_that_waits_behind_a_declined_one_is_shown_to_the_signer() {
    let mut world = World::new();
    let ((_, mut device), to) = (world.shop_with_signer(Power::Pay), world.keys(1).address());
    world.tap(&mut device, "first", to, 3);
    world.run(3, &mut [&mut device]);
    world.tap(&mut device, "second", to, 7);
    device.sync_up_to(world.now);
    world.run(16, &mut [&mut device]);
    assert_eq!(world.answer_signer(&mut device, false), [3]);
    assert_eq!(device.outcome("second"), None);
    assert_eq!(world.answer_signer(&mut device, true), [7]);
    assert_eq!(device.balance(), OPENING_BALANCE - 7);
}
