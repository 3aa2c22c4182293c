//! Random calls and faults, then calm. Whatever happened, nothing is left behind.

use std::time::Duration;

use rand::prelude::*;
use rand_chacha::ChaCha8Rng;
use tally_api::{Answer, Cause};
use tally_gateway_machine::Client;
use tally_protocol::{Intent, Outcome};

use crate::world::{GOOD_WITNESS, Phone, World};

#[derive(Debug, Clone, Copy, PartialEq)]
enum Sent {
    GoodWitness,
    Junk,
    Proof,
    Nothing,
}

/// Whether the answer can be true of such a call, whoever else has sent what.
fn may_hear(sent: Sent, phone: &Phone) -> bool {
    match phone.reply().map_err(|it| (it.cause(), it.is_queued)) {
        Ok(_) => !(sent == Sent::Proof && phone.is_accepted()),
        Err((Cause::BadWitness, _)) => sent == Sent::Junk,
        Err((Cause::StaleReference, _)) => sent == Sent::Proof,
        Err((_, true)) => matches!(sent, Sent::GoodWitness | Sent::Junk),
        Err((cause, false)) => cause.is_temporary(),
    }
}

/// Returns a trace of every answer.
fn run(seed: u64) -> Vec<String> {
    let (mut rng, mut world) = (ChaCha8Rng::seed_from_u64(seed), World::new());
    let mut intents: Vec<Intent> = (0..8).map(|account| world.first(account)).collect();
    let mut calls: Vec<(Intent, Sent, Phone)> = Vec::new();
    for step in 0..600 {
        let recent = intents.len().saturating_sub(24);
        let intent = intents[rng.random_range(recent..intents.len())].clone();
        world.client = Client::Connection(rng.random_range(0..3));
        let replica = rng.random_range(0..3);
        match rng.random_range(0..100) {
            0..20 => intents.push(world.child(&intent)),
            20..24 => intents.push(world.rival(&intent, step)),
            24..30 => intents.push(world.first(100 + step)),
            30..55 => {
                let phone = world.prove_with(&intent, GOOD_WITNESS, step % 3 * 900);
                calls.push((intent, Sent::GoodWitness, phone));
            }
            55..67 => {
                calls.push((intent.clone(), Sent::Proof, world.submit(&intent)));
                let onlooker = world.await_outcome(&intent, 60_000);
                calls.push((intent, Sent::Nothing, onlooker));
            }
            67..71 => calls.push((
                intent.clone(),
                Sent::Junk,
                world.prove_with(&intent, b"junk", 0),
            )),
            71..78 => calls.push((
                intent.clone(),
                Sent::Nothing,
                world.await_outcome(&intent, 60_000),
            )),
            78..81 => world.commit_elsewhere(&intent),
            81..83 => world.change_leader(replica),
            83..87 => world.replicas[replica].is_cut = rng.random_bool(0.3),
            87..89 => world.stores_nothing = rng.random_bool(0.5),
            89..91 => world.makes_blocks = rng.random_bool(0.7),
            91..93 => {
                world.pool.wait =
                    Duration::from_millis(*[0, 0, 300, 3000].choose(&mut rng).unwrap())
            }
            93..95 => world.pool.forgeries = 1,
            95 if world.makes_blocks => {
                (0..rng.random_range(0..140)).for_each(|_| world.ledger.close(world.clock_ms()))
            }
            96 => world.freeze(rng.random_range(0..1500)),
            _ => world.run(400),
        }
        world.run(rng.random_range(0..30));
    }
    (world.makes_blocks, world.pool.wait, world.pool.forgeries) = (true, Duration::ZERO, 0);
    (world.replicas.iter_mut()).for_each(|it| it.is_cut = false);
    world.change_leader(0);
    world.run(20_000);

    let figures = world.figures();
    assert_eq!(
        (
            figures.jobs,
            figures.job_bytes,
            figures.reads,
            figures.unfit
        ),
        (0, 0, 0, None),
        "seed {seed}"
    );
    for (intent, sent, phone) in &calls {
        assert!(
            may_hear(*sent, phone),
            "seed {seed}: {sent:?} heard {:?}",
            phone.reply()
        );
        match phone.reply().map(|response| response.answer) {
            Ok(Answer::Outcome(Outcome::Committed(_))) => {
                assert_eq!(
                    Some(world.receipt(phone, intent)),
                    world.ledger.height_of(intent)
                );
            }
            Ok(Answer::Outcome(Outcome::Never { .. })) => {
                assert_eq!(world.ledger.height_of(intent), None)
            }
            _ => {}
        }
    }
    let intent = world.first(99);
    let phone = world.prove(&intent);
    world.run(340);
    world.receipt(&phone, &intent);
    calls
        .iter()
        .map(|(.., phone)| format!("{:?}", phone.reply()))
        .collect()
}

#[test]
fn every_call_is_answered_rightly_and_nothing_is_left_behind() {
    let traces: Vec<_> = (0..24).flat_map(run).collect();
    for outcome in [
        "Committed",
        "Never",
        "Pending",
        "Accepted",
        "BadWitness",
        "StaleReference",
        "Unavailable",
    ] {
        assert!(
            traces.iter().any(|it| it.contains(outcome)),
            "no run saw {outcome}"
        );
    }
}

#[test]
fn the_same_inputs_give_the_same_outputs() {
    assert_eq!(run(1), run(1));
}
