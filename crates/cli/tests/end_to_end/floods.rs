//! Callers that ask too much, or nonsense, cost nobody else a payment.

use std::cell::Cell;

use futures::future::join_all;
use prost::Message;
use tally_api::{Call, Cause, ReplyBody, pb};
use tally_protocol::{Hash, Nullifier, Outcome};

use crate::harness::{Network, PATIENCE, outcome_of};

const POLLERS: usize = 2000;

/// Each payment is built once, so one that the flood holds up until its deadline fails the test.
/// `workloads/heavy-reads.toml` measures the pace.
#[tokio::test]
async fn payments_commit_through_a_flood_of_status_checks() {
    let network = Network::start().await;
    let (mut payer, payee) = (network.account(), network.account());
    let intent = network.pay(&mut payer, &payee, 1).await.intent;
    let gateways = [network.gateway(0), network.gateway(1)];
    let (done, answered) = (Cell::new(false), Cell::new(0));
    let poll = async |poller: usize| {
        while !done.get() {
            let request = outcome_of(&intent).at_least(0);
            match gateways[poller % 2].ask(request).await {
                Ok(Outcome::Committed(_) | Outcome::Pending { .. }) => answered.update(|n| n + 1),
                Ok(never) => panic!("a committed payment was denied: {never:?}"),
                Err(refusal) => assert!(refusal.cause().is_temporary(), "{refusal}"),
            }
        }
    };
    let pay = async {
        let mut payments = 0;
        while payments < 5 || answered.get() < 10 * POLLERS {
            network.pay(&mut payer, &payee, 1).await;
            payments += 1;
        }
        done.set(true);
    };
    tokio::join!(join_all((0..POLLERS).map(poll)), pay);
    network.finish().await;
}

#[tokio::test]
async fn every_mangled_call_is_answered_and_no_server_panics() {
    let network = Network::start().await;
    let (mut payer, payee) = (network.account(), network.account());
    let paid = network.pay(&mut payer, &payee, 1).await;
    let claim = payee.sign(network.consuming(&payee, &[&paid]).await);
    let mut calls = vec![network.submit(&paid.intent), network.prove(&claim)];
    for intent in [&paid.intent, &claim.intent] {
        calls.push(outcome_of(intent));
    }
    for number in [0, paid.receipt.height(), u32::MAX.into(), u64::MAX] {
        let (block, small) = (number, number as u32);
        calls.extend([
            Call::Header { block: Some(block) },
            Call::BlockPath { block },
            Call::Block {
                block: paid.receipt.height(),
                from_entry: small,
            },
            Call::Nullifiers(vec![Nullifier {
                era: small,
                digest: Hash::ZERO,
            }]),
            Call::Notes {
                tag: paid.tag,
                from_position: number,
                limit: 1,
                wait_ms: 0,
            },
            Call::NotePaths(vec![0, number]),
            Call::Transactions {
                account: payer.id(),
                block,
                from_nonce: number,
            },
        ]);
    }
    let encode = |call: Call| {
        let body = Some(call.at_least(0).into());
        pb::Call { id: 0, body }.encode_to_vec()
    };
    let samples: Vec<_> = calls.into_iter().map(encode).collect();
    let inputs = samples.iter().cloned().chain(tally_fuzz::mutants(&samples));
    let bodies = inputs.filter_map(|bytes| pb::Call::decode(&bytes[..]).ok()?.body);

    let gateway = network.gateway(0);
    gateway.connected().await;
    let replies = bodies.take(4000).map(|it| gateway.links()[0].call_raw(it));
    let replies = tokio::time::timeout(PATIENCE, join_all(replies));
    let is_malformed =
        |it: &ReplyBody| matches!(it, ReplyBody::Refusal(it) if it.cause() == Cause::Malformed);
    assert!(replies.await.unwrap().iter().any(is_malformed));

    network.pay(&mut payer, &payee, 1).await;
    network.finish().await;
}

/// The owner signs each of these, so they get as far as their numbers allow.
#[tokio::test]
async fn transactions_with_every_number_at_an_end_of_its_range_stop_no_server() {
    let network = Network::start().await;
    let (mut payer, payee) = (network.account(), network.account());
    let paid = network.pay(&mut payer, &payee, 1).await;
    network.pay(&mut payer, &payee, 1).await;
    let tip = network.tip().await;
    let ends = |usual: u64| [0, usual, u64::MAX];
    let mut calls = Vec::new();
    for nonce in [0, 1, 3, 4, u64::MAX - 1, u64::MAX] {
        for deadline in ends(tip.clock_ms + PATIENCE.as_millis() as u64) {
            let signed = payer.tamper(payer.payment(&tip, &payee, 1), |fields, _| {
                (fields.nonce, fields.deadline) = (nonce, deadline);
            });
            let intent = signed.intent.bytes();
            for (height, ms) in ends(paid.receipt.height())
                .into_iter()
                .zip([1, u32::MAX, 0])
            {
                let (mut prove, mut submit) =
                    (network.prove(&signed), network.submit(&signed.intent));
                if let Call::Prove {
                    own_proof_ms,
                    anchor_height,
                    patience_ms,
                    ticket,
                    ..
                } = &mut prove
                {
                    (*own_proof_ms, *patience_ms, *anchor_height) = (ms, ms, Some(height));
                    *ticket = vec![0xff; 33].into();
                }
                if let Call::Submit { reference, .. } = &mut submit {
                    reference.height = height;
                }
                let outcome = Call::Outcome {
                    intent: intent.clone(),
                    wait_ms: ms,
                };
                calls.extend([prove, submit, outcome]);
            }
        }
    }

    let gateway = network.gateway(0);
    gateway.connected().await;
    let requests =
        (calls.iter()).flat_map(|call| [0, u64::MAX].map(|at| call.clone().at_least(at)));
    let replies = join_all(requests.map(|it| gateway.links()[0].call_raw(it.into())));
    tokio::time::timeout(PATIENCE, replies).await.unwrap();
    network.pay(&mut network.account(), &payee, 1).await;
    network.finish().await;
}
