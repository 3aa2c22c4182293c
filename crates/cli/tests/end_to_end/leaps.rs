//! What a leap of the chain clock does to deadlines and reclaim windows, and the rulebook that it needs.

use std::fs;

use tally_api::{Call, Cause};
use tally_kernel::{Draft, Moment, Note, Reclaim};
use tally_node::{Peer, Role};
use tally_proof::Effort;
use tally_protocol::{ChainTime, Grant, Hash, LIFETIME_BLOCKS, Namespace, NeverReason, encode};

use crate::{
    harness::{Network, copy_of_operator, eventually, never, settle},
    key_changes::register::tally,
    replicas::rollbacks::{Snapshot, wait_until_notarized},
};

const HOUR_MS: u64 = 3_600_000;

/// As on new machines, where no uptime says how long they were down.
pub fn restart_with_no_uptimes(network: &Network) {
    let nodes = [Role::Replica, Role::Gateway, Role::Dispatcher, Role::Mirror]
        .map(|it| network.nodes_of(it))
        .concat();
    nodes.iter().for_each(|it| network.kill(*it));
    for node in nodes {
        _ = fs::remove_file(network.folder_path(node).join("chain-clock"));
        network.start(node).unwrap();
    }
}

async fn leap(network: &Network) {
    let shown = async || network.operator().reader().ok()?.tip().await.ok();
    let before = eventually("a replica serves", shown).await.clock();
    restart_with_no_uptimes(network);
    let leapt = async || (network.tip().await.clock().leaps() > before.leaps()).then_some(());
    eventually("the clock leaps", leapt).await;
    network.tally(&["status", "--wait", "60"]).await.success();
}

#[tokio::test]
async fn a_leap_ends_every_deadline_and_no_reclaim_window() {
    let network = Network::start().await;
    let (mut sender, mut recipient, other) =
        (network.account(), network.account(), network.account());
    let tip = network.tip().await;
    let from = ChainTime::from(tip.clock_ms + HOUR_MS);
    let reclaim = Some(Reclaim {
        sender: sender.id(),
        from: Moment::Clock(from.into()),
    });
    let note = Note {
        condition: reclaim.into(),
        ..recipient.note(7)
    };
    let paid = network.send(&mut sender, note, &recipient).await;
    let withheld = other.sign(Draft {
        deadline: tip.clock_ms + 24 * HOUR_MS,
        ..other.draft(&tip)
    });

    leap(&network).await;
    let (gateway, now) = (network.gateway(0), network.tip().await.clock());
    let outcome = settle(&gateway, network.prove(&withheld)).await.unwrap();
    assert_eq!(never(&outcome), Some(NeverReason::Expired));
    let early = sender.sign(Draft {
        deadline: from.postponed(tip.clock(), now).into(),
        ..network.consuming(&sender, &[&paid]).await
    });
    let refusal = settle(&gateway, network.prove(&early)).await.unwrap_err();
    assert_eq!(refusal.cause(), Cause::BadWitness, "{refusal}");
    let claim = recipient.sign(network.consuming(&recipient, &[&paid]).await);
    network.commit(&claim).await;
    recipient.state = claim.witness.new;
    network.pay(&mut recipient, &sender, 7).await;
    network.finish().await;
}

#[tokio::test]
async fn an_unfinished_upgrade_makes_no_block_after_an_unmeasured_outage_until_it_is_finished() {
    let network = Network::start_unopened().await;
    let (mut payer, payee) = (network.account(), network.account());
    network.pay(&mut payer, &payee, 1).await;
    restart_with_no_uptimes(&network);
    let waits = async || {
        let mut reports = network.operator().reports().await.into_iter();
        reports.find(|it| (it.status.alarm.as_ref()).is_some_and(|it| it.contains("tally upgrade")))
    };
    let leader = eventually("the leader waits for the upgrade", waits).await;
    assert_eq!(leader.status.details["clock_leaps"], 0);
    network.tally(&["status", "--wait", "60"]).await.success();
    let leapt = async || (network.tip().await.clock().leaps() > 0).then_some(());
    eventually("the clock leaps", leapt).await;
    network.pay(&mut payer, &payee, 1).await;
    network.finish().await;
}

#[tokio::test]
async fn a_leader_whose_gateways_are_all_lost_raises_an_alarm_and_leaps_when_one_is_revoked() {
    let network = Network::start().await;
    network.wait_for_height(LIFETIME_BLOCKS + 10).await;
    network.kill_all();
    for replica in network.nodes_of(Role::Replica) {
        _ = fs::remove_file(network.folder_path(replica).join("chain-clock"));
        network.start(replica).unwrap();
    }
    let waits = async || {
        let mut reports = network.operator().reports().await.into_iter();
        reports.find(|it| (it.status.alarm.as_ref()).is_some_and(|it| it.contains("revoke one")))
    };
    let leader = eventually("the leader waits for a gateway", waits).await;
    assert_eq!(leader.status.details["clock_leaps"], 0);
    let revoke = ["credential", "revoke", "gateway-1"];
    network.tally(&revoke).await.success();
    let leaps = async || {
        (network.status(leader.node).await.ok()).filter(|it| it.details["clock_leaps"] == 1)
    };
    eventually("it leaps", leaps).await;
}

#[tokio::test]
async fn a_freeze_that_is_ordered_before_any_new_block_outranks_a_lost_thaw() {
    let network = Network::start().await;
    let (account, copy) = (network.account().id(), copy_of_operator(network.dir()));
    let give = async |dir, order| {
        _ = tally(dir, &format!("control {order} {account}"))
            .await
            .success()
    };
    network.wait_for_height(LIFETIME_BLOCKS + 10).await;
    let snapshot = Snapshot::of(&network);
    network.start_all().await.unwrap();
    give(network.dir(), "freeze").await;
    give(network.dir(), "unfreeze").await;
    network.kill_all();
    snapshot.roll_back_unnoticed();
    // With no gateway and no uptimes, the leader makes no block until it has an order.
    for replica in network.nodes_of(Role::Replica) {
        _ = fs::remove_file(network.folder_path(replica).join("chain-clock"));
        network.start(replica).unwrap();
    }
    give(copy.path(), "freeze").await;
    let resume = "backup resume --force --give-up-backups";
    tally(network.dir(), resume).await.success();
    let rules = network.operator().rules(&[]).await.unwrap();
    assert_eq!(rules.frozen, account.0[..]);
}

#[tokio::test]
async fn a_resume_leaps_past_every_deadline_of_the_lost_chain() {
    let network = Network::start().await;
    let (mut payer, payee) = (network.account(), network.account());
    network.pay(&mut payer, &payee, 1).await;
    let snapshot = Snapshot::of(&network);
    network.start_all().await.unwrap();
    // The lost chain leaps further than one resume does, and only the notary knows.
    network
        .tally(&["backup", "resume", "--force"])
        .await
        .success();
    leap(&network).await;
    fs::remove_file(network.operator().folder().path().join("leaps.json")).unwrap();
    let lost = network.tip().await;
    let withheld = payer.payment(&lost, &payee, 1);
    wait_until_notarized(&network, &lost).await;

    network.kill_all();
    snapshot.roll_back("");
    [0, 1, 2]
        .into_iter()
        .for_each(|it| network.start(Peer::replica(it)).unwrap());
    let resumed = async || {
        network
            .operator()
            .resume_after_loss(&[], Default::default())
            .await
            .ok()
    };
    eventually("the replicas are resumed", resumed).await;
    network.start(Peer::gateway(0)).unwrap();
    let outcome = settle(&network.gateway(0), network.prove(&withheld))
        .await
        .unwrap();
    assert_eq!(never(&outcome), Some(NeverReason::Expired));
}

#[tokio::test]
async fn a_proof_that_names_no_rulebook_is_refused_and_the_pool_proves_its_intent() {
    let network = Network::start().await;
    let (mut payer, payee) = (network.account(), network.account());
    let keys = network
        .operator()
        .issue_keys(&[Grant::Device(payer.id())])
        .await
        .unwrap();
    network.pay(&mut payer, &payee, 1).await;
    let payment = payer.payment(&network.tip().await, &payee, 1);
    let transaction = network.bind(&payment.intent);
    // As release 0.4.0 makes it.
    let body = (Effort::Work, Hash([7; 32]));
    let digest = Namespace::Proof.hash(&(transaction.id(), body));
    let signature = keys[0].secret.signing_key().sign(&digest);
    let call = Call::Submit {
        intent: payment.intent.bytes().clone(),
        reference: transaction.reference,
        proof: encode(&(keys[0].credential, body, signature)).into(),
    };
    let refusal = settle(&network.gateway(0), call).await.unwrap_err();
    assert_eq!(refusal.cause(), Cause::BadProof);
    assert!(refusal.message.contains("rulebook"), "{refusal}");
    network.commit(&payment).await;
    network.finish().await;
}
