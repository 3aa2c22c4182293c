//! Refusals, when the wallet's server lacks the newest blocks.

use std::{cell::Cell, collections::HashMap, mem::discriminant, rc::Rc, time::Duration};

use tally_api::{Answer, Call};
use tally_kernel::Forbidden;
use tally_timing::OLDEST_ANSWER;
use tally_wallet_machine::Failure;

use crate::{
    policies::{CLERK, CLERKS_LIMIT, set, shop},
    world::{BLOCK, Device, Fate, World},
};

/// A server that stays at the block at which it was made, for as long as it may.
struct Laggard {
    since: Duration,
    age: Rc<Cell<Duration>>,
}

impl Laggard {
    fn serve(world: &World, device: &mut Device, tells_its_age: bool) -> Self {
        let is_read = |call: &&Call| matches!(call, Call::Account(_) | Call::Notes { .. });
        let reads = device.calls().into_iter().filter(is_read);
        let old = reads.map(|it| (discriminant(it), world.chain.answer(it).unwrap()));
        let (old, age) = (HashMap::<_, _>::from_iter(old), Rc::new(Cell::default()));
        let shared: Rc<Cell<Duration>> = age.clone();
        device.network = Box::new(move |call| {
            let old = old
                .get(&discriminant(call))
                .filter(|_| shared.get() < OLDEST_ANSWER);
            let Some(mut response) = old.cloned() else {
                return Fate::Deliver;
            };
            if let Answer::Account(it) = &mut response.answer {
                it.age_ms = tells_its_age.then_some(shared.get().as_millis() as u32);
            }
            Fate::Reply(Ok(response).into())
        });
        let since = world.now;
        Self { since, age }
    }

    fn pay(&self, world: &mut World, device: &mut Device, amount: u64) -> Result<(), Failure> {
        assert!(world.now - self.since < OLDEST_ANSWER);
        world.tap(device, "pay", world.keys(1).address(), amount);
        while device.is_busy() {
            self.age.set(world.now - self.since);
            world.exchange(device);
            world.close(1);
        }
        device.outcome("pay").unwrap().map(drop)
    }
}

#[test]
fn a_limit_that_another_device_has_just_raised_refuses_nothing() {
    for tells_its_age in [true, false] {
        let mut world = World::new();
        let (mut owner, kit) = world.open_shop();
        let (mut clerk, mut terms) = (world.join(&kit, CLERK), shop());
        let server = Laggard::serve(&world, &mut clerk, tells_its_age);
        terms.roles[2].daily_amount = Some(900);
        world.try_order(&mut owner, "raise", set(terms)).unwrap();
        assert_eq!(server.pay(&mut world, &mut clerk, 900), Ok(()));
    }
}

#[test]
fn money_that_has_just_come_is_no_overdraft() {
    for tells_its_age in [true, false] {
        let mut world = World::new();
        let mut payee = world.restore(9);
        let server = Laggard::serve(&world, &mut payee, tells_its_age);
        world.pay(&mut world.device(0), "wage", payee.address(), 50);
        assert_eq!(server.pay(&mut world, &mut payee, 50), Ok(()));
    }
}

#[test]
fn a_server_that_is_up_to_date_lets_a_refusal_come_at_once() {
    let mut world = World::new();
    let (_, kit) = world.open_shop();
    let (mut clerk, began) = (world.join(&kit, CLERK), world.now);
    let refusal = world.try_pay(&mut clerk, "pay", CLERKS_LIMIT + 1);
    assert_eq!(refusal, Err(Failure::Forbidden(Forbidden::NeedsApproval)));
    assert!(world.now - began <= BLOCK);
}
