use std::time::Duration;

use tally_api::{Call, Cause};
use tally_gateway_machine::{Decoded, Unfit};
use tally_protocol::{
    Outcome, Reference,
    testing::{TestNetwork, key, version_1_transaction},
};

use crate::world::{GOOD_WITNESS, PROVER, ROW_MS, World};

#[test]
fn a_calm_payment_takes_one_proof_one_block_and_no_replica_read() {
    let mut world = World::new();
    let (intent, reads) = (world.first(1), world.reads());
    let phone = world.prove(&intent);
    world.run(203);
    assert_eq!(world.ledger.logged, 1, "the proof was not sent on at once");
    world.run(125);
    world.receipt(&phone, &intent);
    assert_eq!(
        (world.pool.proofs, world.verified, world.reads()),
        (1, 1, reads)
    );
    let figures = world.figures();
    assert_eq!(
        (figures.jobs, figures.job_bytes, figures.committed),
        (0, 0, 1)
    );
}

#[test]
fn batches_are_few_and_no_proof_misses_its_block_for_that() {
    // A cold account's transaction first waits for its row.
    for row_ms in [0, ROW_MS] {
        let mut world = World::new();
        if row_ms == 0 {
            (0..1000).for_each(|account| _ = world.await_outcome(&world.first(account), 0));
            world.run(1000);
        }
        let mut sent = Vec::new();
        for account in 0..1000 {
            let (intent, to_close) = (world.first(account), 125 - world.clock_ms() % 125);
            sent.push((
                world.submit(&intent),
                intent,
                world.ledger.height(),
                to_close,
            ));
            world.run(1);
        }
        world.run(130);
        for (phone, intent, height, to_close) in sent {
            assert!(world.receipt(&phone, &intent) == height + 1 || to_close <= 3 + row_ms);
        }
        assert!(world.batches <= 8 * 12, "{} batches", world.batches);
    }
}

#[test]
fn copies_share_one_proof_and_one_place_in_the_log() {
    let mut world = World::new();
    let intent = world.first(1);
    let mut phones = vec![world.prove(&intent), world.prove(&intent)];
    world.run(210);
    phones.extend([world.prove(&intent), world.submit(&intent)]);
    world.run(200);
    phones
        .iter()
        .for_each(|phone| _ = world.receipt(phone, &intent));
    assert_eq!((world.pool.proofs, world.ledger.logged), (1, 1));
}

#[test]
fn a_resubmission_gets_the_first_receipt_however_late() {
    let mut world = World::new();
    let intent = world.first(1);
    let first = world.prove(&intent);
    world.run(20_000);
    world.submit(&world.child(&intent));
    world.run(200);
    let again = [
        world.prove(&intent),
        world.submit_at(&intent, 1),
        world.await_outcome(&intent, 5000),
    ];
    world.run(5);
    for phone in again {
        assert_eq!(phone.outcome(), first.outcome());
    }
    assert_eq!((world.pool.proofs, world.ledger.logged), (1, 2));
}

#[test]
fn of_two_rivals_only_one_reaches_the_log_and_the_other_hears_never() {
    let mut world = World::new();
    let (payment, cancel) = (world.first(1), world.rival(&world.first(1), 0));
    let phones = [world.prove(&payment), world.prove(&cancel)];
    world.run(400);
    world.receipt(&phones[0], &payment);
    assert!(phones[1].is_never());
    assert_eq!(world.ledger.logged, 1);
}

#[test]
fn a_queued_job_is_accepted_with_the_next_block_and_commits_after_its_phone_has_left() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(20);
    let intent = world.first(1);
    let phone = world.prove(&intent);
    world.run(crate::world::GRANT_MS);
    let Outcome::Accepted {
        expected_wait_ms,
        tip,
    } = phone.outcome()
    else {
        panic!("not accepted");
    };
    assert!(
        expected_wait_ms.abs_diff(20_200 - 125) < 10
            && tip.header.height + 1 >= world.ledger.height()
    );
    phone.hang_up();
    world.run(20_500);
    assert!(world.ledger.height_of(&intent).is_some());
}

#[test]
fn a_wait_for_the_outcome_is_answered_from_the_table() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(5);
    let (intent, reads) = (world.first(1), world.reads());
    world.prove(&intent);
    world.run(crate::world::GRANT_MS);
    let [now, brief, patient] = [0, 1000, 60_000].map(|wait| world.await_outcome(&intent, wait));
    world.run(1);
    assert!(now.is_accepted() && brief.waits());
    world.run(1600);
    assert!(brief.is_accepted() && patient.waits());
    world.run(4000);
    world.receipt(&patient, &intent);
    assert_eq!(world.reads(), reads);
    let unknown = world.await_outcome(&world.first(2), 60_000);
    world.run(5);
    assert!(unknown.is_pending());
}

#[test]
fn a_short_wait_for_a_job_far_back_in_the_queue_ends_on_time() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(60);
    let intent = world.first(1);
    world.prove(&intent);
    world.run(700);
    let phone = world.await_outcome(&intent, 1000);
    world.run(1000);
    assert!(phone.is_accepted());
}

#[test]
fn a_job_is_dropped_when_its_patience_ends_and_that_means_unknown() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(5);
    let intent = world.first(1);
    world.prove_with(&intent, GOOD_WITNESS, 2000);
    let phone = world.await_outcome(&intent, 60_000);
    world.run(8000);
    assert!(phone.is_pending());
    assert_eq!((world.pool.proofs, world.figures().jobs), (0, 0));
}

#[test]
fn a_job_past_its_deadline_is_not_proved_and_hears_never() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(5);
    let at = |ms| world.changed(&world.first(ms), |it| it.deadline = ms.into());
    let (past, soon) = (at(1000), at(5000));
    let phones = [
        world.prove(&past),
        world.prove(&soon),
        world.await_outcome(&soon, 60_000),
    ];
    world.run(6000);
    assert!(phones[0].is_never() && phones[2].is_never());
    assert_eq!(world.pool.proofs, 0);
}

#[test]
fn a_live_intent_gets_a_new_transaction_when_its_reference_expires() {
    let mut world = World::new();
    world.credit_per_block = 0;
    world.change_leader(1);
    let (pooled, own) = (world.first(1), world.first(2));
    world.prove(&pooled);
    let (waiting, submitted) = (world.await_outcome(&pooled, 60_000), world.submit(&own));
    world.run(9000);
    let refusal = submitted.reply().unwrap_err();
    assert!(refusal.cause() == Cause::StaleReference && !refusal.tip.is_empty());
    world.credit_per_block = 1 << 20;
    world.run(1500);
    world.receipt(&waiting, &pooled);
    assert_eq!((world.pool.proofs, world.ledger.logged), (2, 1));
}

#[test]
fn only_the_sender_of_a_proof_hears_that_its_reference_has_expired() {
    let mut world = World::new();
    world.credit_per_block = 0;
    world.change_leader(1);
    let intent = world.first(1);
    let (sender, onlooker) = (world.submit(&intent), world.await_outcome(&intent, 60_000));
    world.run(9000);
    assert_eq!(sender.cause(), Cause::StaleReference);
    assert!(onlooker.is_pending());
}

#[test]
fn only_the_sender_of_a_witness_hears_that_it_is_bad_though_it_was_once_found_good() {
    let mut world = World::new();
    world.pool.wait = Duration::from_millis(700);
    let claim = world.claiming(&world.first(1), 1);
    world.prove(&claim);
    world.run(100);
    let [same, other] = [GOOD_WITNESS, b"sealed again"].map(|it| world.prove_with(&claim, it, 0));
    let onlooker = world.await_outcome(&claim, 60_000);
    world.refuse_every_witness();
    world.run(100);
    assert_eq!(same.cause(), Cause::BadWitness);
    assert!(other.is_pending() && onlooker.is_pending());
}

#[test]
fn a_proof_against_an_old_or_foreign_block_is_refused_before_it_is_verified() {
    let mut world = World::new();
    world.run(8000);
    let intent = world.first(1);
    let old = world.submit_at(&intent, world.ledger.height() - 61);
    let reference = Reference {
        hash: intent.id().into(),
        height: world.ledger.height() - 2,
    };
    let proof = world.proof(&intent, reference);
    let foreign = world.call(Call::Submit {
        intent: intent.bytes().clone(),
        reference,
        proof,
    });
    world.run(200);
    assert_eq!([old.cause(), foreign.cause()], [Cause::StaleReference; 2]);
    assert_eq!((world.verified, world.ledger.logged), (0, 0));
}

#[test]
fn a_reference_with_blocks_left_is_taken_however_late_the_last_ones_were() {
    let mut world = World::new();
    world.run(8000);
    let intent = world.first(1);
    for _ in 0..4 {
        // Its own deadline is far off, and each rival's passes on the way to its block.
        let soon = world.ledger.tip().clock_ms + 1;
        let late = world.changed(&intent, |it| it.deadline = soon);
        world.submit(&late);
        world.run(500);
    }
    assert_eq!(world.ledger.logged, 3, "the fourth was not turned away");
    let phone = world.submit_at(&intent, world.ledger.height() - 57);
    world.run(300);
    world.receipt(&phone, &intent);
}

#[test]
fn a_good_reference_is_not_called_stale_for_another_copys_bad_one() {
    let mut world = World::new();
    world.log_time = Duration::from_millis(1);
    let intent = world.first(1);
    let phone = world.submit(&intent);
    world.run(10);
    let foreign = Reference {
        hash: intent.id().into(),
        height: world.ledger.height(),
    };
    (world.ledger.open).push((intent.clone(), foreign, key(PROVER).public()));
    world.run(3000);
    world.receipt(&phone, &intent);
}

#[test]
fn a_gateway_whose_feed_is_behind_sends_no_device_to_prove_without_a_header() {
    let mut world = World::new();
    world.run(8000);
    (world.feed_is_frozen, world.pool.is_full) = (true, true);
    world.run(400);
    let (intent, seen) = (world.first(1), world.ledger.height());
    world.request(Call::TIP.at_least(seen));
    world.run(10);
    let reference = Reference::of(&world.ledger.signed(1).header);
    let submit = Call::Submit {
        intent: intent.bytes().clone(),
        reference,
        proof: world.proof(&intent, reference),
    };
    let prove = World::prove_call(&world.first(2), GOOD_WITNESS, 0);
    let [stale, full] = [submit.clone(), prove].map(|it| world.request(it.at_least(seen)));
    world.run(50);
    let served = tally_protocol::encode(world.ledger.signed(seen));
    assert_eq!(
        [stale.cause(), full.cause()],
        [Cause::Behind, Cause::PoolFull]
    );
    assert_eq!(full.reply().unwrap_err().tip, served);

    world.feed_is_frozen = false;
    world.run(200);
    let again = world.request(submit.at_least(seen));
    world.run(10);
    let refusal = again.reply().unwrap_err();
    assert!(refusal.cause() == Cause::StaleReference && !refusal.tip.is_empty());
}

#[test]
fn a_reference_that_the_feed_has_not_brought_yet_is_waited_for() {
    let mut world = World::new();
    world.feed_is_frozen = true;
    world.run(300);
    let intent = world.first(1);
    let phone = world.submit_at(&intent, world.ledger.height());
    world.feed_is_frozen = false;
    world.run(400);
    world.receipt(&phone, &intent);
}

#[test]
fn a_forged_proof_from_the_pool_is_reported_and_the_job_is_run_again() {
    let mut world = World::new();
    world.pool.forgeries = 1;
    let intent = world.first(1);
    let phone = world.prove(&intent);
    world.run(600);
    world.receipt(&phone, &intent);
    assert_eq!((world.pool.bad_proofs, world.ledger.logged), (1, 1));
}

#[test]
fn a_revoked_keys_proof_never_reaches_the_log() {
    let mut world = World::new();
    world.ledger.revoked.push(key(PROVER).public());
    world.run(200);
    let phones = [world.submit(&world.first(1)), world.prove(&world.first(2))];
    world.run(990);
    assert_eq!(
        phones.map(|it| it.cause()),
        [Cause::RevokedKey, Cause::Unavailable]
    );
    assert_eq!(world.ledger.logged, 0);
}

#[test]
fn payments_go_through_from_the_first_block_and_cost_no_read() {
    let mut world = World::starting(TestNetwork::default());
    let known = world.chain(1, 3);
    world.commit_elsewhere(&known[0]);
    world.ledger.close(1);
    world.ledger.close(2);
    world.run(300);
    let new = world.first(2);
    let phones = [
        world.prove(&known[1]),
        world.prove(&new),
        world.prove(&world.chain(3, 2)[1]),
    ];
    world.run(400);
    world.receipt(&phones[0], &known[1]);
    world.receipt(&phones[1], &new);
    assert_eq!(world.reads(), 0);
    world.run(4100);
    assert!(phones[2].is_pending());
    let (phone, reads) = (world.prove(&known[2]), world.reads());
    world.run(400);
    world.receipt(&phone, &known[2]);
    assert_eq!((world.pool.proofs, world.reads()), (3, reads));
}

#[test]
fn a_job_that_committed_during_a_gap_in_the_feed_gets_its_receipt() {
    let mut world = World::new();
    world.feed_is_frozen = true;
    let intent = world.first(1);
    let phone = world.submit(&intent);
    world.run(10);
    (0..200).for_each(|_| world.ledger.close(world.clock_ms()));
    world.feed_is_frozen = false;
    world.change_leader(1);
    let source = world.figures().feed_from.unwrap();
    world.replicas[source].is_cut = true;
    world.run(900);
    world.receipt(&phone, &intent);
    assert_eq!(world.gateway.nonce_of(&intent.account()), Some(1));
}

#[test]
fn a_job_that_committed_during_a_gap_in_the_feed_is_not_called_accepted_after_it() {
    let mut world = World::new();
    world.pool.wait = Duration::from_secs(60);
    let intent = world.first(1);
    world.prove(&intent);
    world.run(100);
    world.feed_is_frozen = true;
    let before = world.figures().height.unwrap();
    world.commit_elsewhere(&intent);
    (0..200).for_each(|_| world.ledger.close(world.clock_ms()));
    world.feed_is_frozen = false;
    world.change_leader(1);
    let source = world.figures().feed_from.unwrap();
    world.replicas[source].is_cut = true;
    world.rows_are_frozen = true;
    (world.replicas.iter_mut()).for_each(|it| it.delay = Duration::from_millis(50));
    while world.figures().height == Some(before) {
        world.run(1);
    }
    let mut phones = Vec::new();
    for _ in 0..4 {
        phones.push(world.prove(&intent));
        world.run(20);
    }
    world.run(500);
    world.rows_are_frozen = false;
    world.run(400);
    for phone in &phones {
        assert!(world.receipt(phone, &intent) > before);
    }
}

#[test]
fn a_restore_that_lost_blocks_makes_the_gateway_forget_them() {
    let mut world = World::new();
    let intent = world.first(1);
    world.prove(&intent);
    world.run(1000);
    world.pool.wait = Duration::from_secs(60);
    world.prove(&world.child(&intent));
    let orphaned = world.await_outcome(&world.child(&intent), 60_000);
    world.run(10);
    world.ledger.blocks.truncate(10);
    world.ledger.accounts.clear();
    (world.ledger.restored_ms, world.pool.wait) = (1, Duration::ZERO);
    world.run(600);
    assert_eq!(orphaned.cause(), Cause::Unavailable);
    assert!(world.figures().height.unwrap() < 20);
    let again = world.prove(&intent);
    world.run(400);
    assert!(world.receipt(&again, &intent) > 10);
}

#[test]
fn before_the_upgrade_transactions_are_unavailable_and_reads_are_served() {
    let mut world = World::starting(TestNetwork::version_1());
    world.run(1000);
    let (payment, read) = (world.prove(&world.first(1)), world.call(Call::TIP));
    world.run(5);
    assert_eq!(payment.cause(), Cause::Unavailable);
    assert!(read.reply().is_ok());
    assert_eq!(world.pool.jobs_sent, 0);
}

#[test]
fn old_wallets_and_old_transactions_are_told_to_upgrade() {
    let mut world = World::new();
    let (tip, fields) = (world.ledger.tip(), world.first(1).to_fields());
    let network = tip.network;
    let old = version_1_transaction(&network, &fields, tip, 60).intent;
    let transaction = Call::Submit {
        intent: old.bytes().clone(),
        reference: Reference::of(tip),
        proof: Default::default(),
    };
    for (call, version) in [(transaction, 2), (Call::TIP, 1)] {
        let refusal = Decoded::new(&network, call.at_least(0), version).unwrap_err();
        assert!(!refusal.cause().is_temporary() && refusal.message.contains("upgrade it"));
    }
    let outcome = world.await_outcome(&old, 0);
    world.run(5);
    assert!(
        outcome.reply().is_ok(),
        "a new wallet must learn what became of its old attempt"
    );
}

#[test]
fn a_stopping_gateway_takes_nothing_new_and_finishes_what_it_has() {
    let mut world = World::new();
    let intent = world.first(1);
    let under_way = world.prove(&intent);
    world.run(ROW_MS);
    world.gateway.drain(world.now);
    let late = world.prove(&world.first(2));
    world.run(400);
    world.receipt(&under_way, &intent);
    assert_eq!(late.cause(), Cause::Unavailable);
    assert_eq!(
        (world.figures().unfit, world.figures().jobs),
        (Some(Unfit::Draining), 0)
    );
}
