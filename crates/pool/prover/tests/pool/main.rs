//! The pool as a gateway sees it.

mod network;

use bytes::Bytes;
use futures::future::join_all;
use tally_api::Cause;
use tally_dispatch::wire::{self, answer, from_prover, to_prover, work_client::WorkClient};
use tally_dispatch::{PoolAdmin, PoolClient};
use tally_node::{Peer, Role};
use tally_proof::{Effort, Prover};
use tally_protocol::testing::key;
use tally_protocol::{Grant, Intent, encode};
use tokio::sync::mpsc;
use tokio_stream::wrappers::ReceiverStream;
use tonic::{Code, Status, Streaming};

use crate::network::{LIFE, Network, PROVER_KEY, Wire, until};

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
    let refusal = network.ask(&transaction, Bytes::new()).await.unwrap_err();
    assert_eq!(refusal.cause(), Cause::BadWitness);
    assert!(refusal.message.contains("old commitment"), "{refusal}");

    for (bytes, cause) in [(100, Cause::BadWitness), (4 << 20, Cause::TooLarge)] {
        let garbage = vec![7; bytes].into();
        let asked = network
            .client
            .prove(&transaction.intent, garbage, Bytes::new(), 0, LIFE);
        assert_eq!(asked.await.unwrap_err().cause(), cause);
    }
    assert_eq!(provers.setup().engine().proofs_made(), 0);
}

#[tokio::test]
async fn copies_through_two_gateways_get_one_proof() {
    let network = Network::new(1);
    let provers = network.provers(1, 4).await;
    let tls = network.authority.identity(Peer::gateway(1));
    let other = PoolClient::new(&tls, &network.addresses).unwrap();
    until(async || other.slots() == 4).await;
    let transaction = network.transaction(1);
    let intent = &transaction.intent;
    let sealed = || {
        transaction
            .witness
            .seal(&network.chain.genesis, intent.id())
            .unwrap()
    };
    let gateways = [&network.client, &other];
    let copies = gateways.map(|gateway| gateway.prove(intent, sealed(), Bytes::new(), 0, LIFE));
    assert!(join_all(copies).await.iter().all(Result::is_ok));
    assert_eq!(provers.setup().engine().proofs_made(), 1);
}

#[tokio::test]
async fn an_empty_pool_gives_a_ticket_that_any_dispatcher_knows_as_a_repeat() {
    let network = Network::new(2);
    let transaction = network.transaction(1);
    let mut ticket = Bytes::new();
    until(async || {
        ticket = network
            .ask(&transaction, Bytes::new())
            .await
            .unwrap_err()
            .ticket;
        !ticket.is_empty()
    })
    .await;
    let offered = async || {
        let reports = network.admin.figures().await.into_iter();
        reports
            .map(|report| report.unwrap().figures.counters.offered.payments)
            .collect::<Vec<_>>()
    };
    let before = offered().await;
    let other = before.iter().position(|count| *count == 0).unwrap();
    let mut provers = network.host(PROVER_KEY, 1);
    provers.start(&format!("node-{other}")).unwrap();
    until(async || network.client.slots() == 1).await;
    network.ask(&transaction, ticket).await.unwrap();
    assert_eq!(offered().await, before);
}

#[tokio::test]
async fn jobs_and_provers_leave_a_failed_dispatcher_and_provers_return_to_it() {
    for fault in [Wire::Dead, Wire::Silent] {
        let network = Network::new(2);
        let _provers = network.provers(4, 2).await;
        let even = [["node-0", "node-2"], ["node-1", "node-3"]];
        until(async || network.names().await == even).await;
        tokio::join!(network.prove_all(0..40), async {
            network.until_started().await;
            network.wires[0].send_replace(fault);
        });
        until(async || network.names().await[1].len() == 4).await;
        network.wires[0].send_replace(Wire::Open);
        until(async || network.names().await == even).await;
    }
}

#[tokio::test]
async fn a_stopping_dispatcher_hands_over_its_jobs_and_its_only_prover() {
    let network = Network::new(2);
    let _provers = network.provers(1, 2).await;
    tokio::join!(network.prove_all(0..12), async {
        network.until_started().await;
        network.stops[0].cancel();
    });
    until(async || network.names().await[1] == ["node-0"]).await;
}

#[tokio::test]
async fn provers_leave_a_dispatcher_that_no_gateway_reaches() {
    let mut network = Network::new(2);
    let _provers = network.provers(2, 1).await;
    let tls = network.authority.identity(Peer::gateway(0));
    network.client = PoolClient::new(&tls, &network.addresses[..1]).unwrap();
    until(async || network.names().await[0].len() == 2).await;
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

#[tokio::test]
async fn swapped_results_are_both_refused_and_their_prover_is_dropped() {
    let network = Network::new(1);
    let mut liar = HandMadeProver::join(&network, Peer::prover(0), Grant::Prover)
        .await
        .unwrap();
    let mut honest = network.host(PROVER_KEY + 1, 2);
    tokio::join!(network.prove_all(0..2), async {
        let (first, second) = (liar.next_job(&network).await, liar.next_job(&network).await);
        let credential = network.chain.certify(Grant::Prover, &key(PROVER_KEY));
        let prover = Prover::new(&network.chain.genesis, key(PROVER_KEY), credential);
        for (job, proved) in [(&first, &second), (&second, &first)] {
            let result = Some(answer::Result::Proof(
                prover.prove(proved.id(), Effort::Timer),
            ));
            let answer = wire::Answer {
                job: job.id().0.to_vec().into(),
                result,
            };
            let _ = liar
                .outgoing
                .send(from_prover::Message::Answer(answer).into())
                .await;
        }
        honest.start("honest").unwrap();
    });
    assert_eq!(honest.setup().engine().proofs_made(), 2);
    let again = HandMadeProver::join(&network, Peer::prover(0), Grant::Prover)
        .await
        .err()
        .unwrap();
    assert!(again.message().contains("bad proof"), "{again}");
}

#[tokio::test]
async fn only_a_certified_prover_takes_jobs_and_only_the_scaler_drains() {
    let network = Network::new(1);
    for (peer, grant) in [
        (Peer::gateway(0), Grant::Prover),
        (Peer::prover(0), Grant::Gateway),
    ] {
        let refused = HandMadeProver::join(&network, peer, grant)
            .await
            .err()
            .unwrap();
        assert_eq!(refused.code(), Code::PermissionDenied);
    }
    let prover = network.authority.identity(Peer::prover(0));
    let admin = PoolAdmin::new(
        prover
            .channels(Role::Dispatcher, &network.addresses)
            .unwrap(),
    );
    let refused = admin.drain("node-0").await.unwrap_err().to_string();
    assert!(refused.contains("the prover role may not"), "{refused}");
}

/// Speaks the prover's protocol, and answers as a test tells it to.
struct HandMadeProver {
    outgoing: mpsc::Sender<wire::FromProver>,
    incoming: Streaming<wire::ToProver>,
}

impl HandMadeProver {
    async fn join(network: &Network, peer: Peer, grant: Grant) -> Result<Self, Status> {
        let tls = network.authority.identity(peer);
        let channel = tls
            .channel(Peer::dispatcher(0), &network.addresses[0])
            .unwrap();
        let (outgoing, messages) = mpsc::channel(4);
        let hello = wire::Hello {
            name: "hand-made".to_owned(),
            slots: 2,
            credential: encode(&network.chain.certify(grant, &key(PROVER_KEY))).into(),
            only_with_gateways: false,
        };
        outgoing
            .try_send(from_prover::Message::Hello(hello).into())
            .unwrap();
        let opened = WorkClient::new(channel)
            .pull(ReceiverStream::new(messages))
            .await?;
        Ok(Self {
            outgoing,
            incoming: opened.into_inner(),
        })
    }

    async fn next_job(&mut self, network: &Network) -> Intent {
        loop {
            let message = self.incoming.message().await.unwrap().unwrap().message;
            if let Some(to_prover::Message::Job(job)) = message {
                return Intent::decode(&network.chain.genesis.network(), job.intent).unwrap();
            }
        }
    }
}
