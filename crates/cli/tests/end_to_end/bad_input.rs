//! Each bad input gets an error that names its cause, and costs its sender nothing.

use bytes::Bytes;
use tally_api::{Call, Cause, MAX_MESSAGE_BYTES, pb};
use tally_kernel::SignedIntent;
use tally_proof::{Effort, Prover};
use tally_protocol::{
    Grant, MAX_INTENT_BYTES, Reference, Supply, encode,
    testing::{TestNetwork, key, opening_fields},
};

use crate::harness::{Network, OPENING_BALANCE, prover, settle};

async fn assert_refused(network: &Network, call: Call, cause: Cause, words: &str) {
    let refusal = settle(network.reader.client(), call)
        .await
        .expect_err(words);
    assert_eq!(refusal.cause(), cause, "{refusal}");
    assert!(
        refusal.message.contains(words),
        "no {words:?} in: {refusal}"
    );
}

#[tokio::test]
async fn a_gateway_names_what_is_wrong_with_an_intent_or_its_proof() {
    let network = Network::start().await;
    let (mut payer, payee) = (network.account(), network.account());
    let notes = [
        network.pay(&mut payer, &payee, 1).await,
        network.pay(&mut payer, &payee, 2).await,
    ];
    let claim = payee.sign(network.consuming(&payee, &[&notes[0], &notes[1]]).await);
    let (intent, good) = (&claim.intent, claim.intent.bytes());
    network.tip().await;
    let transaction = network.bind(intent);
    let (proof, reference) = (
        network.prover.prove(transaction.id(), Effort::Work),
        transaction.reference,
    );
    let submit = |intent: Bytes| Call::Submit {
        intent,
        reference,
        proof: proof.clone(),
    };
    let refused = async |call, cause, words| assert_refused(&network, call, cause, words).await;

    refused(
        submit(good.slice(..100)),
        Cause::Malformed,
        "malformed intent",
    )
    .await;
    refused(submit(Bytes::new()), Cause::Malformed, "malformed intent").await;
    let oversized = [good, &vec![0; MAX_INTENT_BYTES][..]].concat();
    refused(submit(oversized.into()), Cause::TooLarge, "over the limit").await;

    let elsewhere = TestNetwork::default();
    let fields = opening_fields(payee.id());
    let foreign = fields.encode(&elsewhere.genesis.network()).unwrap();
    refused(
        submit(foreign.bytes().clone()),
        Cause::WrongNetwork,
        "another network",
    )
    .await;

    let nullifiers: Vec<_> = intent
        .nullifiers()
        .map(|nullifier| encode(&nullifier))
        .collect();
    let at = good
        .windows(nullifiers[1].len())
        .position(|bytes| bytes == nullifiers[1])
        .unwrap();
    let twice = [
        &good[..at],
        &nullifiers[0],
        &good[at + nullifiers[1].len()..],
    ]
    .concat();
    refused(
        submit(twice.into()),
        Cause::Malformed,
        "the same note twice",
    )
    .await;

    let altered = payee.tamper(claim.clone(), |fields, _| fields.new_commitment.0[0] ^= 1);
    refused(
        submit(altered.intent.bytes().clone()),
        Cause::BadProof,
        "does not hold",
    )
    .await;
    let late = payee.tamper(claim.clone(), |fields, _| fields.deadline += 1);
    refused(
        submit(late.intent.bytes().clone()),
        Cause::BadProof,
        "does not hold",
    )
    .await;
    let earlier = network.reader.header(reference.height - 1).await.unwrap();
    let moved = Call::Submit {
        intent: good.clone(),
        reference: Reference::of(&earlier),
        proof: proof.clone(),
    };
    refused(moved, Cause::BadProof, "does not hold").await;
    let timer = network.prover.prove(transaction.id(), Effort::Timer);
    refused(
        Call::Submit {
            intent: good.clone(),
            reference,
            proof: timer,
        },
        Cause::BadProof,
        "timer",
    )
    .await;
    let credential = elsewhere.certify(Grant::Prover, &key(9));
    let stranger = Prover::new(network.genesis(), key(9), credential);
    refused(
        network.submit_with(&stranger, intent),
        Cause::UnknownKey,
        "unknown",
    )
    .await;

    let certified = network.operator().certify(Grant::Prover).unwrap();
    let height = network
        .operator()
        .revoke(certified.credential.key)
        .await
        .unwrap();
    network.wait_for_height(height + 1).await;
    let revoked = prover(network.genesis(), &certified);
    refused(
        network.submit_with(&revoked, intent),
        Cause::RevokedKey,
        "revoked",
    )
    .await;

    // None of those copies shadows the honest one.
    network.commit(&claim).await;
    network.finish().await;
}

#[tokio::test]
async fn the_pool_names_the_rule_that_a_witness_breaks() {
    let network = Network::start().await;
    let (mut payer, payee, thief) = (network.account(), network.account(), network.account());
    let refused = async |transaction: SignedIntent, words| {
        assert_refused(
            &network,
            network.prove(&transaction),
            Cause::BadWitness,
            words,
        )
        .await;
    };

    let payment = payer.payment(&network.tip().await, &payee, 1);
    let overdraft = payer.tamper(payment.clone(), |fields, witness| {
        witness.outputs[0].note.amount = OPENING_BALANCE + 1;
        fields.outputs[0].commitment = witness.outputs[0].note.commitment();
    });
    refused(overdraft, "overdraft").await;
    let counterfeit = payer.tamper(payment.clone(), |fields, _| fields.supply = Supply::Mint(5));
    refused(counterfeit, "only the issuer").await;
    refused(thief.tamper(payment, |_, _| {}), "did not sign").await;

    let mut issuer = network.issuer();
    let mint = |issuer: &crate::harness::Account, tip| {
        issuer.sign(tally_kernel::Draft {
            supply: Supply::Mint(1),
            ..issuer.draft(&tip)
        })
    };
    let first = mint(&issuer, network.tip().await);
    network.commit(&first).await;
    issuer.state = first.witness.new;
    let second = mint(&issuer, network.tip().await);
    refused(
        issuer.tamper(second, |fields, _| fields.supply = Supply::Mint(u64::MAX)),
        "overflow",
    )
    .await;

    let paid = network.pay(&mut payer, &payee, 40).await;
    let claim = payee.sign(network.consuming(&payee, &[&paid]).await);
    let theft = thief.tamper(claim.clone(), |fields, witness| {
        witness.old = thief.state;
        witness.new.owner = thief.state.owner;
        fields.account = thief.id();
        fields.old_commitment = witness.old.commitment(&thief.id());
        fields.new_commitment = witness.new.commitment(&thief.id());
    });
    refused(theft, "another account").await;

    let intent = claim.intent.bytes().clone();
    let (sealed_witness, ticket) = (Bytes::from_static(&[7; 300]), Bytes::new());
    let garbled = Call::Prove {
        intent,
        sealed_witness,
        ticket,
        own_proof_ms: 0,
        anchor_height: None,
        patience_ms: 0,
    };
    assert_refused(&network, garbled, Cause::BadWitness, "do not open").await;

    network.commit(&claim).await;
    network.finish().await;
}

#[tokio::test]
async fn plain_grpc_clients_get_standard_codes_for_bad_requests() {
    let network = Network::start().await;
    let file = network.client_file();
    let channel =
        tally_client::channel::public_channel(&file.authority_pem, &file.gateways[0]).unwrap();
    let mut gateway = pb::tally_client::TallyClient::new(channel);

    let short_id = pb::GetAccountRequest {
        min_height: 0,
        account: vec![1; 5].into(),
    };
    let status = gateway.get_account(short_id).await.unwrap_err();
    assert_eq!(status.code(), tonic::Code::InvalidArgument, "{status}");

    let intent = vec![1; MAX_MESSAGE_BYTES + 1].into();
    let status = gateway
        .submit(pb::SubmitRequest {
            intent,
            ..Default::default()
        })
        .await
        .unwrap_err();
    assert_eq!(status.code(), tonic::Code::InvalidArgument, "{status}");
    assert!(status.message().contains("over 8 MiB"), "{status}");

    network
        .pay(&mut network.account(), &network.account(), 1)
        .await;
    network.finish().await;
}
