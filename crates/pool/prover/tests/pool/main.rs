//! The pool as a gateway sees it.

mod gateway;
mod ledger;
mod many_keys;
mod network;
mod references;
mod strangers;

use futures::future::join_all;
use tally_node::Peer;
use tally_node::testing::loopback_listener;
use tally_pool_link::{Cause, Command, Event, Job, Start};

use crate::gateway::Gateway;
use crate::network::{Network, PROVER_KEY, Wire, next, until};

#[tokio::test]
async fn one_slot_serves_every_account_behind_two_dispatchers() {
    let network = Network::new(2);
    let _provers = network.provers(1, 1).await;
    network.prove_all(0..8).await;
}

#[tokio::test]
async fn a_bad_witness_is_refused_with_its_cause_and_makes_no_proof() {
    let network = Network::new(1);
    let provers = network.provers(1, 1).await;
    let mut transaction = network.transaction(1);
    transaction.witness.old.balance += 1;
    let refusal = network.ask(network.job(&transaction)).await.unwrap_err();
    assert_eq!(refusal.cause, Cause::BadWitness);
    assert!(refusal.message.contains("old commitment"), "{refusal:?}");

    for (bytes, why) in [
        (100, "do not open"),
        (1 << 20, "do not open"),
        (4 << 20, "size"),
    ] {
        let job = Job {
            sealed_witness: vec![7; bytes].into(),
            ..network.job(&transaction)
        };
        let refusal = network.ask(job).await.unwrap_err();
        assert!(refusal.message.contains(why), "{refusal:?}");
    }
    assert_eq!(provers.setup().engine().proofs_made(), 0);
}

#[tokio::test]
async fn copies_through_two_gateways_get_one_proof() {
    let network = Network::new(1);
    let other = Gateway::new(
        &network.authority.identity(Peer::gateway(1)),
        &network.addresses,
    );
    let provers = network.provers(1, 4).await;
    until(async || other.outlook().slots == 4).await;
    let job = network.job(&network.transaction(1));
    let mut copies = [&network.gateway, &other].map(|gateway| gateway.send(job.clone()).1);
    let ends = copies
        .each_mut()
        .map(|events| network.end_of(job.intent.clone(), events));
    assert!(join_all(ends).await.iter().all(Result::is_ok));
    assert_eq!(provers.setup().engine().proofs_made(), 1);
}

#[tokio::test]
async fn a_held_job_is_checked_at_once_and_proved_only_when_released() {
    let network = Network::new(1);
    let provers = network.provers(1, 2).await;
    let job = Job {
        start: Start::Held,
        ..network.job(&network.transaction(1))
    };
    let (id, mut events) = network.gateway.send(job.clone());
    assert_eq!(next(&mut events).await, Event::Checked { job: id });
    network.prove_all(2..3).await;
    assert_eq!(provers.setup().engine().proofs_made(), 1);
    network.gateway.link.send([Command::Release(id)]);
    network.end_of(job.intent, &mut events).await.unwrap();
}

#[tokio::test]
async fn jobs_wait_in_an_empty_pool_for_a_prover_at_any_dispatcher() {
    let network = Network::new(2);
    let jobs: Vec<_> = (0..12)
        .map(|number| network.job(&network.transaction(number)))
        .collect();
    let mut sent: Vec<_> = jobs
        .iter()
        .map(|job| network.gateway.send(job.clone()))
        .collect();
    for (_, events) in &mut sent {
        assert!(matches!(next(events).await, Event::Queued { .. }));
    }
    assert_eq!(network.gateway.outlook().wait, None);
    let (withdrawn, _) = sent.pop().unwrap();
    network.gateway.link.send([Command::Withdraw(withdrawn)]);
    let provers = network.provers(1, 4).await;
    for (job, (_, events)) in jobs.into_iter().zip(&mut sent) {
        network.end_of(job.intent, events).await.unwrap();
    }
    let reports = network.admin.figures().await.into_iter().flatten();
    let offered: u64 = reports.map(|it| it.figures.counters.offered.payments).sum();
    assert_eq!((offered, provers.setup().engine().proofs_made()), (12, 11));
}

#[tokio::test]
async fn jobs_and_provers_leave_a_failed_dispatcher_and_provers_return_to_it() {
    for fault in [Wire::Dead, Wire::Silent] {
        let network = Network::new(2);
        let _provers = network.provers(4, 2).await;
        until(async || network.split().await == [2, 2]).await;
        tokio::join!(network.prove_all(0..40), async {
            network.until_started().await;
            network.wires[0].send_replace(fault);
        });
        until(async || network.split().await[1] == 4).await;
        network.wires[0].send_replace(Wire::Open);
        until(async || network.split().await == [2, 2]).await;
    }
}

#[tokio::test]
async fn a_stopping_dispatcher_hands_over_its_jobs_and_its_only_prover() {
    let network = Network::new(2);
    let _provers = network.provers(1, 2).await;
    let home = network
        .split()
        .await
        .iter()
        .position(|count| *count == 1)
        .unwrap_or(0);
    tokio::join!(network.prove_all(0..12), async {
        network.until_started().await;
        network.stops[home].cancel();
    });
    until(async || network.names().await[1 - home] == ["node-0"]).await;
}

#[tokio::test]
async fn provers_leave_a_dispatcher_that_no_gateway_reaches() {
    let mut network = Network::new(2);
    let _provers = network.provers(2, 1).await;
    let tls = network.authority.identity(Peer::gateway(0));
    network.gateway = Gateway::new(&tls, &network.addresses[..1]);
    until(async || network.split().await == [2, 0]).await;
}

#[tokio::test]
async fn provers_leave_a_cell_that_no_gateway_uses_and_return_once_one_does() {
    let mut network = Network::new(5);
    let _provers = network.provers(8, 1).await;
    let tls = network.authority.identity(Peer::gateway(0));
    network.gateway = Gateway::new(&tls, &network.addresses[..1]);
    until(async || network.split().await == [8, 0, 0, 0, 0]).await;
    network.prove_all(0..8).await;
    network.gateway = Gateway::new(&tls, &network.addresses);
    until(async || network.split().await[0] <= 4).await;
}

#[tokio::test]
async fn a_dispatcher_that_nobody_else_was_told_of_gets_its_share() {
    let mut network = Network::new(1);
    let mut provers = network.host(PROVER_KEY, 1);
    (0..4).for_each(|number| provers.start(&format!("node-{number}")).unwrap());
    until(async || network.split().await == [4]).await;
    let (listener, address) = loopback_listener();
    network.start_dispatcher(listener, vec![network.addresses[0].clone(), address]);
    until(async || network.split().await == [2, 2]).await;
    network.prove_all(0..20).await;
    let added = network.admin.figures().await.remove(1).unwrap();
    assert!(added.figures.counters.proofs_made > 0);
}

#[tokio::test]
async fn the_jobs_of_killed_and_frozen_provers_are_proved_elsewhere() {
    let network = Network::new(1);
    let mut provers = network.provers(3, 2).await;
    provers.set_paused("node-0", true);
    tokio::join!(network.prove_all(0..12), async {
        network.until_started().await;
        provers.kill("node-1");
    });
    let counters = network
        .admin
        .figures()
        .await
        .remove(0)
        .unwrap()
        .figures
        .counters;
    assert!(counters.second_attempts >= 1);
}

#[tokio::test]
async fn draining_from_either_end_loses_no_job() {
    let network = Network::new(1);
    let mut provers = network.provers(3, 2).await;
    tokio::join!(network.prove_all(0..16), async {
        network.until_started().await;
        provers.drain("node-0");
        network.admin.drain("node-1").await.unwrap();
        provers.kill("node-1");
    });
    until(async || network.names().await == [["node-2"]]).await;
    let counters = network
        .admin
        .figures()
        .await
        .remove(0)
        .unwrap()
        .figures
        .counters;
    assert_eq!((counters.proofs_made, counters.second_attempts), (16, 0));
    network.admin.drain("no-such-node").await.unwrap();
}

/// One at a time, with 5.5 s for each that is silent, it would take over a minute.
#[tokio::test]
async fn a_prover_whose_cell_falls_silent_tries_the_others_side_by_side() {
    let network = Network::new(16);
    let _provers = network.provers(1, 1).await;
    let mut ranking = tally_prover::slots::Slots::new(1, 0).ranking;
    (0..16).for_each(|it| ranking.add(it, false));
    let last = (0..14).filter_map(|_| ranking.next_outsider()).last();
    for (index, wire) in (0..).zip(&network.wires) {
        if Some(index) != last {
            wire.send_replace(Wire::Silent);
        }
    }
    network.prove_all(0..1).await;
}
