//! Provers that lie, and nodes that are not what they say.

use tally_dispatch::PoolAdmin;
use tally_dispatch::{dial::Dialer, frames::exchange};
use tally_node::Peer;
use tally_pool_link::wire::{self, answer, from_prover, to_prover};
use tally_pool_link::{Command, Event};
use tally_protocol::testing::key;
use tally_protocol::{Grant, encode};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::network::{Network, PROVER_KEY, next, until};

#[tokio::test]
async fn a_prover_is_barred_for_a_bad_proof_but_not_on_a_gateways_word_alone() {
    let network = Network::new(1);
    let mut liar = HandMadeProver::join(&network, Grant::Prover).await;
    until(async || network.gateway.outlook().slots == 1).await;
    let job = network.job(&network.transaction(1));
    let maker_of_next_proof = async |events: &mut _| loop {
        if let Event::Proved { maker, .. } = next(events).await {
            return maker;
        }
    };
    let (_, mut events) = network.gateway.send(job.clone());
    let answer = wire::Answer {
        job: liar.next_task().await.job,
        result: Some(answer::Result::Proof(vec![1; 100].into())),
        reference_hash: vec![0; 32].into(),
        ..Default::default()
    };
    liar.outgoing
        .send(from_prover::Message::Answer(answer).into())
        .unwrap();
    let maker = maker_of_next_proof(&mut events).await;
    network.gateway.link.send([Command::BadProof(maker)]);
    until(async || network.gateway.outlook().slots == 0).await;
    let again = HandMadeProver::join(&network, Grant::Prover)
        .await
        .refusal()
        .await;
    assert!(again.contains("bad proof"), "{again}");

    let _honest = network.provers(1, 1).await;
    network.ask(job.clone()).await.unwrap();
    let maker = maker_of_next_proof(&mut network.gateway.send(job).1).await;
    network.gateway.link.send([Command::BadProof(maker)]);
    network.prove_all(2..4).await;
    let report = network.admin.figures().await.remove(0).unwrap();
    assert_eq!(report.figures.counters.bad_proofs, 1);
}

#[tokio::test]
async fn only_a_certified_prover_takes_jobs_and_only_the_scaler_drains() {
    let network = Network::new(1);
    let refused = HandMadeProver::join(&network, Grant::Gateway)
        .await
        .refusal()
        .await;
    assert!(refused.contains("did not certify"), "{refused}");

    let _provers = network.provers(1, 1).await;
    for peer in [Peer::prover(0), Peer::gateway(0)] {
        let admin = PoolAdmin::new(&network.authority.identity(peer), &network.addresses).unwrap();
        assert!(admin.drain("node-0").await.is_err());
    }
    network.prove_all(0..1).await;
}

/// Speaks the prover's protocol, and answers as a test tells it to.
struct HandMadeProver {
    outgoing: UnboundedSender<wire::FromProver>,
    incoming: UnboundedReceiver<to_prover::Message>,
}

impl HandMadeProver {
    async fn join(network: &Network, grant: Grant) -> Self {
        let dialer = Dialer::new(&network.authority.identity(Peer::prover(0))).unwrap();
        let stream = dialer.dial(0, &network.addresses[0]).await.unwrap();
        let ((outgoing, mut outbox), (inbox, incoming)) =
            (unbounded_channel(), unbounded_channel());
        let hello = wire::Hello {
            release: tally_protocol::RELEASE.into(),
            name: "hand-made".to_owned(),
            slots: 1,
            credential: encode(&network.chain.certify(grant, &key(PROVER_KEY))).into(),
        };
        let offer = wire::Offer {
            serving: Some(0),
            slots: 1,
            ..Default::default()
        };
        for message in [
            from_prover::Message::Hello(hello),
            from_prover::Message::Offer(offer),
        ] {
            outgoing.send(message.into()).unwrap();
        }
        tokio::spawn(async move {
            let pass_on = |messages: &mut Vec<wire::ToProver>| {
                for message in messages.drain(..).filter_map(|it| it.message) {
                    inbox.send(message)?;
                }
                Ok(())
            };
            exchange(stream, &mut outbox, pass_on).await
        });
        Self { outgoing, incoming }
    }

    async fn next_task(&mut self) -> wire::Task {
        loop {
            if let to_prover::Message::Task(task) = next(&mut self.incoming).await {
                return task;
            }
        }
    }

    async fn refusal(mut self) -> String {
        match next(&mut self.incoming).await {
            to_prover::Message::Refused(why) => why,
            other => panic!("it was let in: {other:?}"),
        }
    }
}
