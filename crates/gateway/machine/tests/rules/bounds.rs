//! What one job and one batch may hold.

use tally_api::{Call, Cause};
use tally_gateway_machine::limits::CALLERS_OF_JOB;
use tally_protocol::{MAX_BATCH_BYTES, Output, Reference, Tag};

use crate::world::World;

#[test]
fn the_callers_who_wait_for_one_transaction_are_bounded() {
    let mut world = World::new();
    let intent = world.first(1);
    let phones: Vec<_> = (0..100).map(|_| world.submit(&intent)).collect();
    world.run(300);
    let (kept, refused) = phones.split_at(CALLERS_OF_JOB);
    kept.iter().for_each(|it| _ = world.receipt(it, &intent));
    assert!(refused.iter().all(|it| it.cause() == Cause::Overloaded));
}

#[test]
fn a_copy_with_a_false_proof_does_not_shadow_one_with_a_true_proof() {
    let mut world = World::new();
    let intent = world.first(1);
    let reference = Reference::of(&world.ledger.signed(world.ledger.height() - 1).header);
    let forger = world.call(Call::Submit {
        intent: intent.bytes().clone(),
        reference,
        proof: world.proof(&world.first(2), reference),
    });
    let owner = world.submit(&intent);
    world.run(300);
    assert!(forger.reply().is_err());
    world.receipt(&owner, &intent);
}

/// The model's ledger decodes each batch, and so refuses one that is too long.
#[test]
fn a_backlog_is_cut_at_the_limit_of_a_batch() {
    let mut world = World::new();
    let output = |it: &tally_protocol::IntentFields| Output {
        commitment: it.new_commitment,
        tag: Tag([0; 8]),
        sealed: vec![0; 400],
    };
    let intents: Vec<_> = (1..=16)
        .map(|account| world.first(account))
        .map(|intent| world.changed(&intent, |it| it.outputs = vec![output(it); 1000]))
        .collect();
    let bytes: usize = intents.iter().map(|it| it.bytes().len()).sum();
    assert!(bytes > 3 * MAX_BATCH_BYTES);
    let phones: Vec<_> = intents.iter().map(|it| world.submit(it)).collect();
    world.run(1000);
    for (phone, intent) in phones.iter().zip(&intents) {
        world.receipt(phone, intent);
    }
    assert!(world.batches > bytes / MAX_BATCH_BYTES);
}
