//! A shop that withdraws thousands of requests goes on taking payments.

use tally_wallet_machine::{Failure, PaymentRequest};

use crate::{
    chain::OPENING_BALANCE,
    world::{SECOND, World},
};

#[test]
fn a_sale_is_claimed_while_a_long_run_of_withdrawals_goes_on() {
    let mut world = World::new();
    let (mut shop, mut customer) = (world.device(0), world.device(1));
    shop.set_watching(true);
    world.run(4, &mut [&mut shop]);
    for id in 0..3000 {
        let key = PaymentRequest::withdrawal_key(&id.to_string());
        shop.void(&key, Failure::Cancelled);
        shop.cancel(&key);
    }
    world.tap(&mut customer, "tea", shop.address(), 250);
    for block in 0..1000 {
        if shop.balance() > OPENING_BALANCE {
            break;
        }
        world.chain.pool_wait = (block % 4 > 0).then_some(2 * SECOND);
        world.run(1, &mut [&mut shop, &mut customer]);
    }
    assert_eq!(shop.balance(), OPENING_BALANCE + 250);
    assert!(shop.store.voided.len() < 3000, "the claim came last");
    world.chain.pool_wait = None;
    world.run(200, &mut [&mut shop]);
    assert_eq!(shop.store.voided.len(), 3000);
}
