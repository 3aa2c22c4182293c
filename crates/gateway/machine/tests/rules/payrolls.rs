//! Large transactions beside small ones, when they need more than a block's credit.

use tally_protocol::{Hash, Intent, Output, Tag};

use crate::world::World;

/// Of about 230 KB each.
fn send_payroll(world: &mut World, payer: u32, transactions: usize) -> Vec<Intent> {
    let output = Output {
        commitment: Hash([1; 32]),
        tag: Tag([0; 8]),
        sealed: vec![0; 180],
    };
    let rows = |it| world.changed(it, |it| it.outputs = vec![output.clone(); 1024]);
    let chain = world.chain(payer, transactions);
    let chain: Vec<_> = chain.iter().map(rows).collect();
    chain.iter().for_each(|it| _ = world.submit(it));
    chain
}

/// One each millisecond, with the block that was open for it.
fn send_payments(world: &mut World, count: u32) -> Vec<(Intent, u64)> {
    let pay = |payer| {
        let (intent, open) = (world.first(1000 + payer), world.ledger.height() + 1);
        world.submit(&intent);
        world.run(1);
        (intent, open)
    };
    (0..count).map(pay).collect()
}

#[test]
fn payrolls_fill_the_credit_and_make_no_payment_miss_its_block() {
    let missed = |payers| {
        let mut world = World::new();
        let start = world.ledger.height();
        let payrolls = (0..payers).flat_map(|payer| send_payroll(&mut world, payer, 10));
        let payrolls: Vec<_> = payrolls.collect();
        let payments = send_payments(&mut world, 625);
        world.run(500);
        let height = |it| world.ledger.height_of(it).unwrap();
        // They are 4.4 blocks' credit.
        assert!(payrolls.iter().all(|it| height(it) <= start + 6));
        let is_late = |(it, open): &&(Intent, u64)| world.ledger.height_of(it) > Some(*open);
        payments.iter().filter(is_late).count()
    };
    let (alone, beside) = (missed(0), missed(4));
    assert!(beside <= alone + 10, "{beside} against {alone}");
}

#[test]
fn a_payroll_goes_on_while_payments_want_all_of_the_credit() {
    let mut world = World::new();
    world.credit_per_block = 60_000;
    world.change_leader(1);
    let payroll = send_payroll(&mut world, 1, 2);
    send_payments(&mut world, 1500);
    assert!(
        payroll
            .iter()
            .all(|it| world.ledger.height_of(it).is_some())
    );
}
