//! Many transactions of one account under way at once.

use tally_api::Call;
use tally_protocol::MAX_NOTES;
use tally_wallet_machine::{Event, Failure};

use crate::{
    chain::OPENING_BALANCE,
    world::{BLOCK, Fate, SECOND, World, is_attempt, key},
};

#[test]
fn a_payout_and_the_claim_of_it_each_take_one_block_and_fetch_no_path_twice() {
    const ROWS: usize = 5 * MAX_NOTES + 1;
    let mut world = World::new();
    let (mut payer, mut payee) = (world.device(0), world.device(50));
    let to = payee.address();
    (0..ROWS).for_each(|n| world.tap(&mut payer, &n.to_string(), to, 1));
    world.run(1, &mut [&mut payer]);
    assert_eq!(
        payer.count(|it| matches!(it, Event::Committed { .. })),
        ROWS
    );
    payee.claim();
    world.run(1, &mut [&mut payee]);
    assert_eq!((payee.balance(), payee.submissions()), (ROWS as u64, 6));
    assert!(
        !payee
            .calls()
            .iter()
            .any(|it| matches!(it, Call::NotePaths(_)))
    );
}

#[test]
fn a_tap_right_after_a_claim_spends_it_in_the_same_block() {
    let mut world = World::new();
    let (mut payer, mut phone) = (world.device(0), world.device(50));
    world.pay(&mut payer, "in", phone.address(), 5);
    phone.claim();
    world.exchange(&mut phone);
    world.tap(&mut phone, "out", payer.address(), 5);
    world.run(1, &mut [&mut phone]);
    assert!(matches!(phone.outcome("out"), Some(Ok(_))));
    assert_eq!(world.chain.blocks.last().unwrap().intents.len(), 2);
}

#[test]
fn a_merchant_claims_each_blocks_notes_at_once_while_earlier_receipts_are_on_their_way() {
    let mut world = World::new();
    let (mut payer, mut merchant) = (world.device(0), world.device(1));
    merchant.network = Box::new(|call| {
        if is_attempt(call) {
            Fate::Late(3 * BLOCK)
        } else {
            Fate::Deliver
        }
    });
    merchant.set_watching(true);
    for round in 1..=20 {
        world.tap(&mut payer, &round.to_string(), merchant.address(), 1);
        world.run(1, &mut [&mut payer, &mut merchant]);
        assert_eq!(merchant.submissions(), round);
    }
}

#[test]
fn a_busy_wallet_adds_few_jobs_to_a_long_queue() {
    let mut world = World::new();
    let mut payer = world.device(0);
    world.chain.pool_wait = Some(60 * SECOND);
    for n in 0..480 {
        world.tap(&mut payer, &n.to_string(), world.keys(1).address(), 1);
        world.run(1, &mut [&mut payer]);
    }
    assert!(payer.submissions() <= 16, "{}", payer.submissions());
    world.chain.pool_wait = None;
    world.run(2, &mut [&mut payer]);
    assert_eq!(payer.balance(), OPENING_BALANCE - 480);
}

#[test]
fn receipts_that_come_out_of_order_count_in_the_chains() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.spoil_attempts(1, || Fate::Late(SECOND));
    for name in ["parent", "child"] {
        world.tap(&mut payer, name, world.keys(1).address(), 1);
        world.exchange(&mut payer);
    }
    world.run(4, &mut [&mut payer]);
    assert_eq!(payer.outcome("child"), None);
    world.finish(&mut [&mut payer]);
    assert!(matches!(payer.outcome("child"), Some(Ok(_))));
    assert_eq!((payer.sent.len(), world.notes_made()), (3, 2));
}

#[test]
fn a_whole_chain_that_loses_to_another_device_is_paid_once() {
    let mut world = World::new();
    let (mut phone, mut tablet, to) = (world.device(0), world.device(0), world.keys(1).address());
    world.tap(&mut tablet, "b", to, 2);
    world.exchange(&mut tablet);
    for (name, amount) in [("a", 1), ("b", 2), ("c", 4)] {
        world.tap(&mut phone, name, to, amount);
        world.exchange(&mut phone);
    }
    world.finish(&mut [&mut phone, &mut tablet]);
    assert_eq!(
        (phone.balance(), world.notes_made()),
        (OPENING_BALANCE - 7, 3)
    );
}

#[test]
fn a_child_from_before_a_crash_is_not_taken_for_dead_when_its_parent_commits() {
    for child_commits in [false, true] {
        let mut world = World::new();
        let mut payer = world.device(0);
        payer.spoil_attempts(2, || Fate::Swallow);
        for name in ["parent", "child"] {
            world.tap(&mut payer, name, world.keys(1).address(), 1);
            world.exchange(&mut payer);
        }
        let [parent, child] = [0, 1].map(|at| payer.attempts()[at].intent.clone());
        world.chain.order(parent);
        world.close(1);
        let mut payer = payer.restarted();
        payer.cancel(&key("child"));
        world.exchange(&mut payer);
        assert!(matches!(payer.outcome("parent"), Some(Ok(_))));
        assert_eq!(payer.outcome("child"), None);
        if child_commits {
            world.chain.order(child);
        }
        world.finish(&mut [&mut payer]);
        let told = payer.outcome("child").unwrap().map(drop);
        assert_eq!(told, child_commits.then_some(()).ok_or(Failure::Cancelled));
    }
}

#[test]
fn an_order_is_no_overdraft_while_the_one_before_it_may_still_fail() {
    let mut world = World::new();
    let mut payer = world.device(0);
    payer.spoil_attempts(1, || Fate::Swallow);
    for name in ["first", "second"] {
        world.tap(&mut payer, name, world.keys(1).address(), OPENING_BALANCE);
        world.run(4, &mut [&mut payer]);
    }
    payer.cancel(&key("first"));
    world.finish(&mut [&mut payer]);
    assert!(matches!(payer.outcome("second"), Some(Ok(_))));
}
