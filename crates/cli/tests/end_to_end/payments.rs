use futures::future::join_all;
use tally_api::Cause;
use tally_kernel::{Moment, Note, Reclaim, SignedIntent};
use tally_node::Peer;
use tally_proof::{Batcher, Effort, Verifier};
use tally_protocol::{
    Intent, LIFETIME_BLOCKS, NeverReason, Outcome, Transaction, testing::transaction,
};

use crate::harness::{Network, OPENING_BALANCE, never, outcome_of, settle, submit_with};

const RACES: usize = 20;

#[tokio::test]
async fn a_payment_is_found_claimed_and_spent() {
    let network = Network::start().await;
    let (mut alice, mut bob) = (network.account(), network.account());
    let paid = network.pay(&mut alice, &bob, 300).await;
    let claim = bob.sign(network.consuming(&bob, &[&paid]).await);
    network.commit(&claim).await;
    bob.state = claim.witness.new;
    let spent = network.pay(&mut bob, &alice, OPENING_BALANCE + 300).await;

    network.wait_for_height(spent.receipt.height()).await;
    let leaf = network.reader.account(bob.id()).await.unwrap().1.unwrap();
    assert_eq!(
        (leaf.nonce, leaf.commitment),
        (2, bob.state.commitment(&bob.id()))
    );
    network.finish().await;
}

/// Sends one batch straight to the leader, since a gateway would keep late ones from the ledger.
async fn order_directly(network: &Network, transactions: &[Transaction]) {
    let gateway = network.folder(Peer::gateway(0)).unwrap();
    let verifier = Verifier::new(network.genesis().clone());
    let proved = transactions.iter().map(|transaction| {
        let proof = network.prover.prove(transaction.id(), Effort::Work);
        verifier.verify(transaction.clone(), &proof).unwrap()
    });
    let (key, credential) = (
        gateway.signing_key().unwrap(),
        gateway.credential().unwrap(),
    );
    let folder = Batcher::new(network.genesis(), key, credential);
    let batch = folder.fold(&proved.collect::<Vec<_>>()).unwrap();
    crate::offering::store(&gateway.replica_channels().unwrap(), batch).await;
}

async fn outcome(network: &Network, intent: &Intent) -> Outcome {
    settle(network.reader.client(), outcome_of(intent))
        .await
        .unwrap()
}

/// One batch holds a transaction for each of 63 reference blocks, so whichever block it lands in,
/// one of them is exactly 60 blocks old there and another exactly 61.
#[tokio::test]
async fn reference_plus_60_commits_and_reference_plus_61_never_does() {
    let network = Network::start_with(|_, spec| spec.block_interval_ms = 100).await;
    let (payee, tip) = (
        network.account(),
        network.wait_for_height(LIFETIME_BLOCKS + 2).await,
    );
    let payment = async |reference| {
        let header = network.reader.header(reference).await.unwrap();
        transaction(network.account().payment(&tip, &payee, 1).intent, &header)
    };
    let references = tip.height - LIFETIME_BLOCKS - 2..=tip.height;
    let transactions = join_all(references.map(payment)).await;
    order_directly(&network, &transactions).await;

    let newest = &transactions.last().unwrap().intent;
    let landed = network
        .receipt(newest, outcome(&network, newest).await)
        .height();
    let ages: Vec<_> = transactions
        .iter()
        .map(|it| landed - it.reference.height)
        .collect();
    assert!(ages.contains(&60) && ages.contains(&61));
    for (transaction, age) in transactions.iter().zip(ages) {
        let (intent, client) = (&transaction.intent, network.reader.client());
        if age <= 60 {
            assert_eq!(
                network
                    .receipt(intent, outcome(&network, intent).await)
                    .height(),
                landed
            );
        } else {
            let again = settle(client, submit_with(&network.prover, transaction)).await;
            assert_eq!(
                again.unwrap_err().cause(),
                Cause::StaleReference,
                "at {age}"
            );
            let now = client
                .ask(outcome_of(intent).at_least(landed))
                .await
                .unwrap();
            assert!(matches!(now, Outcome::Pending { .. }), "at {age}: {now:?}");
        }
    }

    // The intent outlives its first transaction.
    let (intent, _) = (&transactions[0].intent, network.tip().await);
    let renewed = settle(network.reader.client(), network.submit(intent)).await;
    assert!(network.receipt(intent, renewed.unwrap()).height() > landed);
    network.finish().await;
}

/// The ledger's own tests hold the rule to the millisecond.
#[tokio::test]
async fn an_intent_past_its_deadline_never_commits_by_any_road() {
    let network = Network::start().await;
    let (tip, client) = (network.tip().await, network.reader.client());
    let [late, timely] = [tip.clock_ms, u64::MAX].map(|deadline| {
        let payer = network.account();
        payer.sign(tally_kernel::Draft {
            deadline,
            ..payer.draft(&tip)
        })
    });
    order_directly(
        &network,
        &[&late, &timely].map(|it| network.bind(&it.intent)),
    )
    .await;
    network.receipt(&timely.intent, outcome(&network, &timely.intent).await);
    for call in [
        outcome_of(&late.intent),
        network.submit(&late.intent),
        network.prove(&late),
    ] {
        let outcome = settle(client, call).await.unwrap();
        assert_eq!(never(&outcome), Some(NeverReason::Expired));
    }
    assert_eq!(
        network.tally(&["audit", "--json"]).await.json()["transactions"],
        1
    );
    network.finish().await;
}

/// Sends the two at once through different gateways. Returns why the loser will never commit.
/// A gateway drops a loser if it hears of the winner in time, so race 0 puts both into the log first.
async fn race(network: &Network, number: usize, rivals: [SignedIntent; 2]) -> NeverReason {
    if number == 0 {
        let both = rivals.each_ref().map(|it| network.bind(&it.intent));
        order_directly(network, &both).await;
    }
    let gateways = [network.gateway(0), network.gateway(1)];
    join_all(gateways.iter().map(|gateway| gateway.connected())).await;
    let send = async |i: usize| settle(&gateways[i], network.submit(&rivals[i].intent)).await;
    let outcomes: Vec<_> = join_all([send(0), send(1)])
        .await
        .into_iter()
        .flatten()
        .collect();
    let (winner, reason) = match &outcomes[..] {
        [Outcome::Committed(_), Outcome::Never { reason, .. }] => (0, *reason),
        [Outcome::Never { reason, .. }, Outcome::Committed(_)] => (1, *reason),
        other => panic!("exactly one must commit: {other:?}"),
    };
    network.receipt(&rivals[winner].intent, outcomes[winner].clone());
    reason
}

#[tokio::test]
async fn of_two_transactions_racing_for_an_account_exactly_one_commits() {
    let network = Network::start().await;
    let (payee, tip) = (network.account(), network.tip().await);
    let one_race = async |number| {
        let payer = network.account();
        let rivals = [1, 2].map(|amount| payer.payment(&tip, &payee, amount));
        assert_eq!(
            race(&network, number, rivals).await,
            NeverReason::NonceTaken
        );
    };
    join_all((0..RACES).map(one_race)).await;
    let audit = network.tally(&["audit", "--json"]).await.json();
    assert_eq!(audit["transactions"], RACES);
    assert_ne!(audit["rejected"], 0, "no loser got as far as the ledger");
    network.finish().await;
}

#[tokio::test]
async fn of_two_transactions_racing_for_a_note_exactly_one_commits() {
    let network = Network::start().await;
    let one_race = async |number| {
        let (mut sender, recipient) = (network.account(), network.account());
        let reclaim = Some(Reclaim {
            sender: sender.id(),
            from: Moment::Clock(0),
        });
        let note = Note {
            condition: reclaim.into(),
            ..recipient.note(7)
        };
        let paid = network.send(&mut sender, note, &recipient).await;
        let claim = recipient.sign(network.consuming(&recipient, &[&paid]).await);
        let reclaim = sender.sign(network.consuming(&sender, &[&paid]).await);
        let nullifier = claim.intent.nullifiers().next().unwrap();
        assert_eq!(
            race(&network, number, [claim, reclaim]).await,
            NeverReason::NoteSpent(nullifier)
        );
    };
    join_all((0..RACES).map(one_race)).await;
    let audit = network.tally(&["audit", "--json"]).await.json();
    assert_eq!(audit["notes_spent"], RACES);
    assert_ne!(audit["rejected"], 0, "no loser got as far as the ledger");
    network.finish().await;
}

#[tokio::test]
async fn a_resubmission_returns_the_first_receipt_however_late() {
    let network = Network::start_with(|_, spec| spec.block_interval_ms = 100).await;
    let (mut payer, payee) = (network.account(), network.account());
    let payment = payer.payment(&network.tip().await, &payee, 5);
    let first = network.commit(&payment).await;
    payer.state = payment.witness.new;
    let resubmit = async || {
        for gateway in [0, 1] {
            for call in [network.submit(&payment.intent), network.prove(&payment)] {
                let outcome = settle(&network.gateway(gateway), call).await.unwrap();
                let again = network.receipt(&payment.intent, outcome);
                // Any majority's attestations are as good as another's.
                assert_eq!(again.block.header, first.block.header);
                assert_eq!((again.index, &again.path), (first.index, &first.path));
            }
        }
    };
    resubmit().await;
    network.pay(&mut payer, &payee, 6).await;
    network
        .wait_for_height(first.height() + LIFETIME_BLOCKS + 5)
        .await;
    resubmit().await;
    assert_eq!(
        network.tally(&["audit", "--json"]).await.json()["transactions"],
        2
    );
    network.finish().await;
}

#[tokio::test]
async fn the_cluster_restarts_whole_after_a_stop_and_after_a_blackout() {
    let network = Network::start().await;
    let (mut payer, mut payee) = (network.account(), network.account());
    for blackout in [false, true] {
        let paid = network.pay(&mut payer, &payee, 10).await;
        if blackout {
            network.kill_all();
        } else {
            network.stop_all().await.unwrap();
        }
        network.start_all().await.unwrap();

        let outcome = settle(network.reader.client(), network.submit(&paid.intent)).await;
        let receipt = network.receipt(&paid.intent, outcome.unwrap());
        assert_eq!(receipt.block.header, paid.receipt.block.header);
        let claim = payee.sign(network.consuming(&payee, &[&paid]).await);
        network.commit(&claim).await;
        payee.state = claim.witness.new;
    }
    assert_eq!(payee.state.balance, OPENING_BALANCE + 20);
    network.finish().await;
}
