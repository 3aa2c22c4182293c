//! The gateway's rules on real processes. `tally-gateway-machine` tests each of them in more detail.

use std::{collections::HashSet, time::Duration};

use futures::future::join_all;
use serde_json::Value;
use tally_api::{Call, Cause, NotesPage};
use tally_kernel::{Moment, Note, Reclaim, SignedIntent};
use tally_node::{
    Peer, ProveMode, Role,
    testing::{Conditions, Proxy},
};
use tally_protocol::{Entry, IntentId, NeverReason, Outcome};

use crate::harness::{Account, Network, eventually, never, outcome_of, settle};

async fn chain(network: &Network, payer: &mut Account, length: usize) -> Vec<SignedIntent> {
    let (tip, payee) = (network.tip().await, network.account());
    let next = |_| {
        let payment = payer.payment(&tip, &payee, 1);
        payer.state = payment.witness.new;
        payment
    };
    (0..length).map(next).collect()
}

async fn detail_becomes(network: &Network, name: &str, is_right: impl Fn(&Value) -> bool) {
    let check = async || {
        let status = network.status(Peer::gateway(0)).await.ok()?;
        is_right(&status.details[name]).then_some(())
    };
    eventually(&format!("the gateway's {name} is right"), check).await;
}

/// What the ledger has rejected, in order. A gateway whose stream to the log stalls offers its
/// unconfirmed batches again, byte for byte, so the log may hold copies. Each batch counts once.
async fn rejected(network: &Network) -> Vec<IntentId> {
    let (mut batches, mut rejected) = (HashSet::new(), Vec::new());
    let audit = network.tally(&["audit", "--json"]).await.json();
    let top = network.wait_for_height(audit["height"].as_u64().unwrap());
    for height in 1..=top.await.height {
        let read = async || network.reader.block(height).await.ok();
        for judged in eventually("the block can be read", read).await.entries {
            if let Entry::Batch(batch) = &judged.entry
                && batches.insert(batch.bytes().to_vec())
            {
                let intents = batch.intents().iter().enumerate();
                let lost = intents.filter(|(index, _)| !judged.is_accepted(*index));
                rejected.extend(lost.map(|(_, intent)| intent.id()));
            }
        }
    }
    rejected
}

/// Restarts gateway 0 with a proxy before each replica.
async fn put_behind_proxies(network: &Network, conditions: Conditions) -> Vec<Option<Proxy>> {
    let mut folder = network.folder(Peer::gateway(0)).unwrap();
    let proxy = |address: &mut String| {
        let proxy = Proxy::to(address, conditions.clone());
        address.clone_from(&proxy.address);
        Some(proxy)
    };
    let proxies = folder.config.replicas.iter_mut().map(proxy).collect();
    folder.save_config().unwrap();
    network.kill(Peer::gateway(0));
    network.start(Peer::gateway(0)).unwrap();
    proxies
}

#[tokio::test]
async fn a_chain_commits_in_order_when_sent_backward_or_through_two_gateways() {
    let network = Network::start().await;
    let gateways = [network.gateway(0), network.gateway(1)];
    for spread in [1, 2] {
        let chain = chain(&network, &mut network.account(), 8).await;
        let send = async |(index, payment): (usize, &SignedIntent)| {
            let call = match index % 3 {
                0 => network.submit(&payment.intent),
                _ => network.prove(payment),
            };
            let outcome = settle(&gateways[index % spread], call).await.unwrap();
            let receipt = network.receipt(&payment.intent, outcome);
            (receipt.height(), receipt.index)
        };
        let places = join_all(chain.iter().enumerate().rev().map(send)).await;
        assert!(places.iter().rev().is_sorted());
    }
    let audit = network.tally(&["audit", "--json"]).await.json();
    assert_eq!(audit["transactions"], 16);
    assert_eq!(rejected(&network).await, []);
    network.finish().await;
}

#[tokio::test]
async fn a_made_up_state_never_reaches_the_log_and_a_spent_note_only_once() {
    let network = Network::start().await;
    let (gateway, tip) = (network.gateway(0), network.tip().await);
    let mut dreamer = network.account();
    (dreamer.state.nonce, dreamer.state.balance) = (7, 1 << 40);
    let made_up = dreamer.payment(&tip, &dreamer, 1 << 30);
    let ask = async |call: Call| gateway.ask::<Outcome>(call.at_least(0)).await.unwrap();
    for outcome in
        join_all([network.prove(&made_up), network.submit(&made_up.intent)].map(ask)).await
    {
        assert!(matches!(outcome, Outcome::Pending { .. }), "{outcome:?}");
    }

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
    let reclaim = sender.sign(network.consuming(&sender, &[&paid]).await);
    network.commit(&reclaim).await;
    let mut claims = Vec::new();
    for _ in 0..4 {
        let claim = recipient.sign(network.consuming(&recipient, &[&paid]).await);
        let outcome = settle(&gateway, network.prove(&claim)).await.unwrap();
        assert!(matches!(never(&outcome), Some(NeverReason::NoteSpent(_))));
        claims.push(claim.intent.id());
    }
    let mut rejected = rejected(&network).await;
    // Their client gives a second gateway a copy when the first is slow.
    rejected.retain(|id| ![paid.intent.id(), reclaim.intent.id()].contains(id));
    assert_eq!(rejected, claims[..1]);
    network.finish().await;
}

#[tokio::test]
async fn a_payment_in_an_outage_is_not_called_accepted_and_commits_though_its_phone_has_left() {
    let network = Network::start().await;
    network
        .pay(&mut network.account(), &network.account(), 1)
        .await;
    let payment = chain(&network, &mut network.account(), 1).await.remove(0);
    wait_for_promises(&network).await;
    let replicas = network.nodes_of(Role::Replica);
    replicas.iter().for_each(|it| network.pause(*it).unwrap());
    detail_becomes(&network, "trouble", |it| it == "no blocks are coming").await;
    let call = network.prove(&payment).at_least(0);
    let refusal = network.gateway(0).ask::<Outcome>(call).await.unwrap_err();
    assert!(refusal.is_queued, "{refusal:?}");
    replicas.iter().for_each(|it| network.resume(*it).unwrap());

    let outcome = settle(&network.gateway(1), outcome_of(&payment.intent)).await;
    network.receipt(&payment.intent, outcome.unwrap());
    network.finish().await;
}

#[tokio::test]
async fn an_accepted_chain_outlives_its_gateway_though_no_folder_lists_the_gateways() {
    let network = with_one_slot().await;
    for gateway in network.nodes_of(Role::Gateway) {
        network.stop(gateway).await.unwrap();
        let mut folder = network.folder(gateway).unwrap();
        folder.config.gateways.clear();
        folder.save_config().unwrap();
    }
    network.start_all().await.unwrap();
    let payments = chain(&network, &mut network.account(), 3).await;
    network
        .commit(&chain(&network, &mut network.account(), 1).await[0])
        .await;
    accept_before_an_outage(&network, &payments).await;
    network.kill(Peer::gateway(0));
    commits_after_the_outage(&network, 1, &payments[2]).await;
    network.start(Peer::gateway(0)).unwrap();
    network.finish().await;
}

#[tokio::test]
async fn accepted_payments_outlive_the_loss_of_every_gateway_and_its_disk() {
    let network = with_one_slot().await;
    let payments = chain(&network, &mut network.account(), 3).await;
    network
        .commit(&chain(&network, &mut network.account(), 1).await[0])
        .await;
    accept_before_an_outage(&network, &payments).await;
    let gateways = network.nodes_of(Role::Gateway);
    gateways.iter().for_each(|it| network.kill(*it));
    for gateway in gateways {
        _ = std::fs::remove_dir_all(network.folder_path(gateway).join("data"));
        std::fs::remove_file(network.folder_path(gateway).join("last-header")).unwrap();
        network.start(gateway).unwrap();
    }
    commits_after_the_outage(&network, 1, &payments[2]).await;
    network.finish().await;
}

#[tokio::test]
async fn accepted_payments_outlive_a_restart_of_every_replicas_machine() {
    let network = with_one_slot().await;
    let payments = chain(&network, &mut network.account(), 3).await;
    accept_before_an_outage(&network, &payments).await;
    for replica in network.nodes_of(Role::Replica) {
        _ = std::fs::remove_file(network.folder_path(replica).join("chain-clock"));
    }
    commits_after_the_outage(&network, 1, &payments[2]).await;
    assert_eq!(network.tip().await.clock().leaps(), 0);
    network.finish().await;
}

#[tokio::test]
async fn accepted_payments_outlive_that_too_if_the_only_gateway_that_ran_through_it_calls_late() {
    let network = with_one_slot().await;
    let payments = chain(&network, &mut network.account(), 3).await;
    accept_before_an_outage(&network, &payments).await;
    let [late, restarted] = [0, 1].map(Peer::gateway);
    network.pause(late).unwrap();
    network.kill(restarted);
    for replica in network.nodes_of(Role::Replica) {
        _ = std::fs::remove_file(network.folder_path(replica).join("chain-clock"));
        network.start(replica).unwrap();
    }
    network.wait_for_leader().await.unwrap();
    network.start(restarted).unwrap();
    tokio::time::sleep(Duration::from_secs(3)).await;
    network.resume(late).unwrap();
    let outcome = settle(&network.gateway(0), outcome_of(&payments[2].intent)).await;
    network.receipt(&payments[2].intent, outcome.unwrap());
    assert_eq!(network.tip().await.clock().leaps(), 0);
    network.finish().await;
}

#[tokio::test]
async fn new_tiers_wait_for_the_accepted_payments_that_they_would_refuse() {
    let network = with_one_slot().await;
    let payments = chain(&network, &mut network.account(), 3).await;
    accept(&network, &payments).await;
    let base = ["tier", "base", "--daily-cap=500", "--plain-transactions=0"];
    network.tally(&base).await.success();
    let last = &payments[2].intent;
    let call = outcome_of(last).at_least(network.tip().await.height);
    network.receipt(last, network.gateway(1).ask(call).await.unwrap());
    network.finish().await;
}

#[tokio::test]
async fn the_end_of_an_officers_certificates_waits_for_accepted_payments_too() {
    ends_certificates_between_promises(&["credential", "revoke", "officer-0"], false).await;
}

#[tokio::test]
async fn an_upgrade_that_ends_a_revoked_officers_certificates_waits_for_accepted_payments() {
    ends_certificates_between_promises(&["upgrade", "--finish"], true).await;
}

async fn ends_certificates_between_promises(command: &[&str], is_revoked: bool) {
    let network = with_one_slot().await;
    let desk = network.dir().join("desk");
    network.operator().issue_officer(&desk).await.unwrap();
    let base = ["tier", "base", "--balance-cap=1000000", "--now"];
    network.tally(&base).await.success();
    network
        .tally(&["tier", "officers", "--now"])
        .await
        .success();
    if is_revoked {
        network.operator().revoke_named("officer-0").await.unwrap();
    }
    let payments = chain(&network, &mut network.account(), 1).await;
    accept(&network, &payments).await;
    network.tally(command).await.success();
    assert!(!network.operator().lists_revoked_officer().unwrap());
    let last = &payments[0].intent;
    let call = outcome_of(last).at_least(network.tip().await.height);
    network.receipt(last, network.gateway(1).ask(call).await.unwrap());
    network.finish().await;
}

#[tokio::test]
async fn accepted_payments_outlive_a_zone_that_stays_away_and_a_restart_of_the_other_gateway() {
    let network = with_one_slot().await;
    let payments = chain(&network, &mut network.account(), 3).await;
    accept(&network, &payments).await;
    let other = Peer::gateway(1);
    for node in [Peer::gateway(0), Peer::replica(0), other] {
        network.kill(node);
    }
    network.start(other).unwrap();
    commits(&network, 1, &payments[2]).await;
}

#[tokio::test]
async fn a_stopping_gateway_leaves_its_accepted_payments_to_the_ledger() {
    let network = with_one_slot().await;
    let payments = chain(&network, &mut network.account(), 3).await;
    accept_before_an_outage(&network, &payments).await;
    let [keeper, other] = [0, 1].map(Peer::gateway);
    network.kill(other);
    network.stop(keeper).await.unwrap();
    network.start(other).unwrap();
    commits_after_the_outage(&network, 1, &payments[2]).await;
    network.start(keeper).unwrap();
    network.finish().await;
}

#[tokio::test]
async fn a_revoked_gateways_accepted_payments_commit_through_another() {
    let network = with_one_slot().await;
    let payments = chain(&network, &mut network.account(), 3).await;
    accept(&network, &payments).await;
    let revoked = Peer::gateway(0);
    network.pause(revoked).unwrap();
    let revoke = ["credential", "revoke", "gateway-0"];
    network.tally(&revoke).await.success();
    network.stop(revoked).await.unwrap();
    commits(&network, 1, &payments[2]).await;
}

#[tokio::test]
async fn another_devices_payment_takes_no_accepted_nonce_at_a_gateway_that_has_just_started() {
    let network = with_one_slot().await;
    let mut payer = network.account();
    let rival = payer.payment(&network.tip().await, &network.account(), 2);
    let payments = chain(&network, &mut payer, 1).await;
    let [keeper, other] = [0, 1].map(Peer::gateway);
    network.kill(other);
    accept(&network, &payments).await;
    network.kill(keeper);
    network.start(other).unwrap();
    network.wait_ready(&[other]).await.unwrap();
    let submit = async || {
        network.tip().await;
        let outcome = settle(&network.gateway(1), network.submit(&rival.intent)).await;
        Some(outcome).filter(|it| !matches!(it, Err(it) if it.cause() == Cause::StaleReference))
    };
    let outcome = eventually("the rival has an outcome", submit).await;
    assert!(matches!(outcome, Ok(Outcome::Never { .. })), "{outcome:?}");
    commits(&network, 1, &payments[0]).await;
}

/// Its pool makes five proofs a second.
async fn with_one_slot() -> Network {
    let one_slot = Network::start_with(|shape, spec| {
        (shape.dispatchers, shape.provers) = (1, 1);
        (spec.allow_timer_proofs, spec.prover.mode) = (true, ProveMode::Hold);
        spec.prover.slots = 1;
    });
    one_slot.await
}

/// Until gateway 0 can say "accepted".
pub async fn wait_for_promises(network: &Network) {
    detail_becomes(network, "not_accepting_because", Value::is_null).await;
}

async fn accept_before_an_outage(network: &Network, payments: &[SignedIntent]) {
    // No server vouches for an outage's length until it has seen blocks come for 2 s.
    let has_run = async || (network.tip().await.height >= 40).then_some(());
    eventually("the chain has run for 5 s", has_run).await;
    accept(network, payments).await;
    let replicas = network.nodes_of(Role::Replica);
    replicas.iter().for_each(|it| network.kill(*it));
}

/// Has gateway 0 accept the payments behind 8 s of others.
async fn accept(network: &Network, payments: &[SignedIntent]) {
    wait_for_promises(network).await;
    let (gateway, payee, tip) = (network.gateway(0), network.account(), network.tip().await);
    let others = (0..40).map(|_| network.account().payment(&tip, &payee, 1));
    join_all(others.map(|it| gateway.call(network.prove(&it).at_least(0)))).await;
    let outcome = async |it: &SignedIntent| match gateway.ask(network.prove(it).at_least(0)).await {
        // The block with its reservation took over a second.
        Err(refusal) if refusal.is_queued => {
            let (intent, wait_ms) = (it.intent.bytes().clone(), 30_000);
            (gateway.ask(Call::Outcome { intent, wait_ms }.at_least(0))).await
        }
        outcome => outcome,
    };
    for outcome in join_all(payments.iter().map(outcome)).await {
        assert!(
            matches!(outcome, Ok(Outcome::Accepted { .. })),
            "{outcome:?}"
        );
    }
}

async fn commits_after_the_outage(network: &Network, gateway: u32, payment: &SignedIntent) {
    let replicas = network.nodes_of(Role::Replica);
    replicas.iter().for_each(|it| network.start(*it).unwrap());
    commits(network, gateway, payment).await;
}

async fn commits(network: &Network, gateway: u32, payment: &SignedIntent) {
    let last = &payment.intent;
    let is_paid = async || {
        let outcome = network
            .gateway(gateway)
            .ask(outcome_of(last).at_least(0))
            .await;
        outcome
            .ok()
            .filter(|it| matches!(it, Outcome::Committed(_)))
    };
    network.receipt(last, eventually("the chain commits", is_paid).await);
}

#[tokio::test]
async fn a_subscription_brings_each_note_once_and_ends_with_its_connection() {
    let network = Network::start().await;
    let (mut payer, payee, gateway) = (network.account(), network.account(), network.gateway(0));
    let listen = |from_position| Call::Notes {
        tag: payee.address.mailbox(),
        from_position,
        limit: 10,
        wait_ms: tally_api::MAX_WAIT_MS,
    };
    let mut from = 0;
    for amount in 1..4 {
        let pay = async {
            detail_becomes(&network, "listeners", |it| it == 1).await;
            network.pay(&mut payer, &payee, amount).await
        };
        let (page, paid) = tokio::join!(gateway.ask::<NotesPage>(listen(from).at_least(0)), pay);
        let page = page.unwrap();
        let ([note], [block]) = (&page.notes[..], &page.blocks[..]) else {
            panic!("not one note: {page:?}");
        };
        block
            .check(&page.tip.clone().check(network.keyring()).unwrap())
            .unwrap();
        note.path
            .check(&block.header, &paid.note.commitment())
            .unwrap();
        from = page.next_position;
    }
    for _ in 0..1000 {
        gateway.links()[0].send(listen(from).at_least(0).into(), |_| {});
    }
    detail_becomes(&network, "listeners", |it| it == 1000).await;
    drop(gateway);
    detail_becomes(&network, "listeners", |it| it == 0).await;
    network.finish().await;
}

#[tokio::test]
async fn a_gateway_cut_from_the_leader_pays_through_a_follower() {
    let network = Network::start().await;
    let mut proxies = put_behind_proxies(&network, Conditions::default()).await;
    let leader = network.wait_for_leader().await.unwrap().index;
    detail_becomes(&network, "offers_to", Value::is_number).await;
    proxies[leader as usize] = None;
    let gateway = network.gateway(0);
    for payment in chain(&network, &mut network.account(), 3).await {
        let outcome = settle(&gateway, network.prove(&payment)).await;
        network.receipt(&payment.intent, outcome.unwrap());
    }
    detail_becomes(&network, "offers_to", |it| it.is_number() && it != leader).await;
    network.finish().await;
}

#[tokio::test]
async fn a_page_that_crosses_a_slow_link_for_longer_than_any_read_waits_is_answered() {
    const NOTES: u32 = 1000;
    let network = Network::start_with(|shape, _| shape.gateways = 1).await;
    let (payer, payee) = (network.account(), network.account());
    let mut draft = payer.draft(&network.tip().await);
    (draft.outputs).extend((0..NOTES).map(|_| (payee.note(1), payee.address)));
    let paid_at = network.commit(&payer.sign(draft)).await.height();
    network.wait_for_height(paid_at + 8).await;
    // The page takes 10 s, and longer beside the feed.
    let slow = Conditions {
        bytes_per_second: Some(48_000),
        ..Conditions::default()
    };
    let (_proxies, gateway) = (put_behind_proxies(&network, slow).await, network.gateway(0));
    let read = Call::Notes {
        tag: payee.address.mailbox(),
        from_position: 0,
        limit: NOTES,
        wait_ms: 0,
    };
    let ask = async || gateway.ask(read.clone().at_least(paid_at)).await.ok();
    let page: NotesPage = eventually("the page comes", ask).await;
    assert_eq!(page.notes.len(), NOTES as usize);
    network.finish().await;
}

#[tokio::test]
async fn a_gateway_on_a_slow_link_sends_wallets_away_only_while_there_is_another() {
    let network = Network::start().await;
    let round_trip = std::time::Duration::from_millis(250);
    let _proxies = put_behind_proxies(
        &network,
        Conditions {
            round_trip,
            ..Conditions::default()
        },
    )
    .await;
    let is_slow = |it: &Value| it.as_str().is_some_and(|why| why.contains("slower"));
    detail_becomes(&network, "refusing_because", is_slow).await;
    let (gateway, payment) = (
        network.gateway(0),
        chain(&network, &mut network.account(), 1).await.remove(0),
    );
    eventually("readers, who are the last, are sent away", async || {
        gateway.call(Call::TIP.at_least(0)).await.err()
    })
    .await;
    let refusal = gateway
        .call(network.prove(&payment).at_least(0))
        .await
        .unwrap_err();
    assert_eq!(refusal.cause(), Cause::Unavailable);

    network.kill(Peer::gateway(1));
    let outcome = settle(&gateway, network.prove(&payment)).await;
    network.receipt(&payment.intent, outcome.unwrap());
    network.start(Peer::gateway(1)).unwrap();
    network.finish().await;
}
