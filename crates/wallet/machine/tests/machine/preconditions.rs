//! An order is built only on the history that it was checked against.

use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tally_protocol::Hash;
use tally_wallet_machine::{
    Action, Event, Failure, Order, Payment, PaymentRequest, Precondition, refund_prefix,
};

use crate::{
    losses::RESTORES,
    random::bad_network,
    world::{Device, Fate, GIVE_UP, World, key},
};

/// Something that is owed once, and that each device would pay under a key of its own.
#[derive(Debug, Clone, Copy)]
enum Debt {
    Request,
    Refund,
    Invoice,
    Wage,
}

const DEBTS: [Debt; 4] = [Debt::Request, Debt::Refund, Debt::Invoice, Debt::Wage];
const PAYOUTS: [&str; 2] = ["may", "may mended"];

impl Debt {
    fn key(self, device: usize) -> String {
        match self {
            Self::Request => format!("bill {device}"),
            Self::Refund => format!("{}{}", refund_prefix(&Hash::ZERO), device + 1),
            Self::Invoice => ["invoice-17", "Invoice-17"][device].to_owned(),
            Self::Wage => format!("{}:1", PAYOUTS[device]),
        }
    }

    fn times_paid(self, device: &Device) -> usize {
        (0..2)
            .filter(|it| device.store.paid.contains(&key(&self.key(*it))))
            .count()
    }

    /// What a caller does: it looks at what the device has read, and gives the order if that is clear.
    fn give(self, world: &World, device: &mut Device, number: usize, is_guarded: bool) {
        if self.times_paid(device) > 0 {
            return;
        }
        let to = world.keys(1).address();
        let (mut payment, mut precondition) = (Payment::new(to, 5), Precondition::default());
        match self {
            Self::Request => {
                let mut request = PaymentRequest::new(to);
                request.id = Some("sofa".to_owned());
                payment = request.payment(Some(5)).unwrap();
                precondition.request_is_unpaid = is_guarded;
            }
            Self::Refund => {}
            Self::Invoice => precondition.has_no_near_miss = is_guarded,
            Self::Wage => {
                device.watch_payout(PAYOUTS[number], [to.account]);
                precondition.is_row = is_guarded;
            }
        }
        let order = Order {
            key: key(&self.key(number)),
            action: Action::Pay(payment),
            give_up_at: world.now + GIVE_UP,
        };
        device
            .order_if(world.headers.keyring(), order, precondition)
            .unwrap();
    }
}

/// How often each debt is paid in the end, by two devices on bad links that crash and lose blocks.
fn race(seed: u64, is_guarded: bool) -> [usize; 4] {
    let (mut world, mut rng) = (World::new(), ChaCha8Rng::seed_from_u64(seed));
    let mut devices = [world.device(0), world.device(0)];
    world.close(10);
    for _ in 0..60 {
        let number = rng.random_range(..2usize);
        let device = &mut devices[number];
        match rng.random_range(..20u8) {
            0..8 => DEBTS[rng.random_range(..4usize)].give(&world, device, number, is_guarded),
            8 | 9 => {
                *device = device.restarted();
                device.resume_payout(PAYOUTS[number]);
            }
            10 => device.sync(),
            11 if seed.is_multiple_of(2) => {
                let height = world.chain.tip().height - rng.random_range(1..6);
                world.lose_blocks(height, (rng.random(), 6));
            }
            _ => device.break_connection(world.now),
        }
        device.network = bad_network(ChaCha8Rng::seed_from_u64(rng.random()));
        world.run(1, &mut devices.each_mut());
    }
    for device in &mut devices {
        device.network = Box::new(|_| Fate::Deliver);
        device.sync();
    }
    world.finish(&mut devices.each_mut());
    for debt in DEBTS {
        debt.give(&world, &mut devices[0], 0, is_guarded);
    }
    world.finish(&mut devices.each_mut());
    let ledger = world.restore(0);
    DEBTS.map(|it| it.times_paid(&ledger))
}

#[test]
fn a_debt_that_two_devices_give_under_two_keys_is_paid_once() {
    for seed in 0..100 {
        assert_eq!(race(seed, true), [1; 4], "seed {seed}");
    }
}

#[test]
fn without_its_precondition_such_a_debt_is_paid_twice() {
    let runs = Vec::from_iter((0..10).map(|seed| race(seed, false)));
    for debt in [Debt::Request, Debt::Invoice, Debt::Wage] {
        assert!(runs.iter().any(|it| it[debt as usize] == 2), "{debt:?}");
    }
}

#[test]
fn an_order_whose_cancel_was_lost_is_not_paid_by_a_device_that_never_saw_the_cancel() {
    for case @ (is_announced, _) in RESTORES {
        // A device that has seen no lost block learns of the loss only from its announcement.
        for saw_a_lost_block in [true, !is_announced] {
            let mut world = World::new();
            let (mut phone, mut tablet) = (world.device(0), world.device(0));
            world.close(10);
            tablet.spoil_attempts(usize::MAX, || Fate::Swallow);
            world.tap(&mut tablet, "rent", world.keys(1).address(), 300);
            world.run(5, &mut [&mut tablet]);
            world.tap(&mut phone, "rent", world.keys(1).address(), 300);
            phone.cancel(&key("rent"));
            world.finish(&mut [&mut phone]);
            assert_eq!(phone.outcome("rent"), Some(Err(Failure::Cancelled)));
            world.lose_blocks(if saw_a_lost_block { 5 } else { 12 }, case);

            let mut tablet = tablet.restarted();
            tablet.sync();
            world.finish(&mut [&mut tablet]);
            assert_eq!(world.notes_made(), 0, "{case:?}");
            assert_eq!(tablet.outcome("rent"), Some(Err(Failure::Withdrawn)));
            assert_eq!(
                tablet.count(|it| matches!(it, Event::WithdrawnByLoss { .. })),
                1
            );
        }
    }
}
