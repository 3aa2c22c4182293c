use std::time::Duration;

use tally_api::Cause;
use tally_protocol::Intent;

use crate::world::{Phone, World};

fn heights(world: &World, phones: &[Phone], chain: &[Intent]) -> Vec<u64> {
    let receipt = |(phone, intent)| world.receipt(phone, intent);
    let mut heights: Vec<_> = phones.iter().zip(chain).map(receipt).collect();
    heights.dedup();
    heights
}

#[test]
fn a_chain_is_proved_side_by_side_and_commits_in_one_block() {
    let mut world = World::new();
    let chain = world.chain(1, 100);
    let phones: Vec<_> = chain.iter().map(|it| world.prove(it)).collect();
    world.run(340);
    assert_eq!(heights(&world, &phones, &chain).len(), 1);
    assert_eq!((world.pool.proofs, world.ledger.logged), (100, 100));
}

#[test]
fn children_that_arrive_or_are_proved_first_wait_for_their_parent() {
    let mut world = World::new();
    let chain = world.chain(1, 4);
    let mut phones = vec![
        world.submit(&chain[3]),
        world.prove(&chain[2]),
        world.submit(&chain[1]),
    ];
    world.run(500);
    assert_eq!((world.pool.jobs_sent, world.verified), (0, 0));
    phones.push(world.prove(&chain[0]));
    world.run(340);
    phones.reverse();
    assert_eq!(heights(&world, &phones, &chain).len(), 1);
    assert_eq!(world.ledger.logged, 4);
}

#[test]
fn a_child_goes_on_when_its_parent_commits_through_another_gateway() {
    let mut world = World::new();
    let chain = world.chain(1, 3);
    let phones = [world.prove(&chain[1]), world.prove(&chain[2])];
    world.run(500);
    world.commit_elsewhere(&chain[0]);
    world.run(500);
    assert_eq!(heights(&world, &phones, &chain[1..]).len(), 1);
}

#[test]
fn children_die_with_a_parent_that_loses_its_nonce() {
    let mut world = World::new();
    world.pool.wait = Duration::from_millis(500);
    let chain = world.chain(1, 3);
    let phones: Vec<_> = chain.iter().map(|it| world.prove(it)).collect();
    world.commit_elsewhere(&world.rival(&chain[0], 0));
    world.run(1000);
    assert!(phones[0].is_never() && phones[1].is_never() && phones[2].is_pending());
    assert_eq!(
        (world.pool.proofs, world.ledger.logged, world.figures().jobs),
        (0, 0, 0)
    );
}

#[test]
fn no_proof_hangs_on_a_parent_whose_witness_is_bad() {
    let mut world = World::new();
    let chain = world.chain(1, 50);
    let parent = world.prove_with(&chain[0], b"made up", 0);
    let children: Vec<_> = chain[1..].iter().map(|it| world.prove(it)).collect();
    world.run(50);
    assert_eq!(parent.cause(), Cause::BadWitness);
    assert!(children.iter().all(Phone::is_pending));
    assert_eq!((world.pool.proofs, world.figures().jobs), (0, 0));
}

#[test]
fn a_chain_keeps_its_order_when_a_new_leader_lost_its_first_batches() {
    let mut world = World::new();
    let chain = world.chain(1, 6);
    world.stores_nothing = true;
    let mut phones = Vec::new();
    for (index, intent) in chain.iter().enumerate() {
        phones.push(world.submit(intent));
        if index == 3 {
            world.change_leader(2);
        }
        world.run(5);
    }
    world.run(130);
    assert_eq!(heights(&world, &phones, &chain).len(), 1);
    assert_eq!(
        (world.ledger.logged, world.figures().offers_to),
        (6, Some(2))
    );
}

#[test]
fn a_child_that_was_sent_behind_an_expiring_parent_is_sent_again_without_a_new_proof() {
    let mut world = World::new();
    let chain = world.chain(1, 2);
    world.stores_nothing = true;
    world.prove(&chain[0]);
    let parent = world.await_outcome(&chain[0], 60_000);
    world.run(6000);
    let child = world.submit(&chain[1]);
    world.run(1560);
    world.change_leader(1);
    world.run(1200);
    heights(&world, &[parent, child], &chain);
    assert_eq!(world.pool.proofs, 2);
}

#[test]
fn one_accounts_long_chain_does_not_take_all_of_a_scarce_credit() {
    let mut world = World::new();
    world.credit_per_block = 1;
    world.change_leader(1);
    let outputs = |it: &mut tally_protocol::IntentFields| {
        let output = tally_protocol::Output {
            commitment: it.new_commitment,
            tag: tally_protocol::Tag([0; 8]),
            sealed: vec![0; 400],
        };
        it.outputs = vec![output; 200];
    };
    for intent in world.chain(1, 20) {
        world.submit(&world.changed(&intent, outputs));
    }
    world.run(300);
    let small = world.first(2);
    let phone = world.submit(&small);
    world.run(300);
    world.receipt(&phone, &small);
    assert!(world.figures().jobs > 10);
}
