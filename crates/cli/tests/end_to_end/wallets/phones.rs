//! A phone that sleeps between payments, leaves early, and changes its mind.

use futures::future::try_join_all;
use tally_node::{Peer, ProveMode};
use tally_wallet::{Change, Status, Store};

use super::{Person, Town, waits::CountingLink};
use crate::harness::eventually;

impl Person {
    /// By its stored clock, the last header that it saw is then an hour old.
    fn sleep_an_hour(&self) {
        let mut store = Store::open(&self.file, None).unwrap();
        let mut progress = store.load().unwrap().progress;
        *progress.clock_offset_ms.as_mut().unwrap() += 3_600_000;
        store.apply(&[Change::Progress(progress)]).unwrap();
    }
}

impl Town {
    /// Its pool makes five proofs a second.
    pub(super) async fn with_one_slot() -> (Self, Person) {
        let one_slot = Self::start_with(|shape, spec| {
            (shape.gateways, shape.dispatchers, shape.provers) = (1, 1, 1);
            (spec.allow_timer_proofs, spec.prover.mode) = (true, ProveMode::Hold);
            spec.prover.slots = 1;
        });
        one_slot.await
    }

    /// Leaves a payment of 5 under the key `k` behind 15 s of other people's.
    pub(super) async fn queue_a_payment(&self, payer: &Person, to: &Person) {
        crate::gateway_rules::wait_for_promises(&self.network).await;
        let (network, tip) = (&self.network, self.network.tip().await);
        let (gateway, payee) = (network.gateway(0), network.account());
        let others = (0..75).map(|_| network.account().payment(&tip, &payee, 1));
        let calls = others.map(|it| gateway.call(network.prove(&it).at_least(0)));
        try_join_all(calls).await.unwrap();
        let pay = ["pay", &to.address, "5", "--key", "k", "--no-wait", "--json"];
        let ran = payer.run(&pay).await;
        assert_eq!(ran.0.status.code(), Some(3));
        let left = ran.stdout();
        assert!(left.contains(r#""status":"accepted""#), "{left}");
    }
}

#[tokio::test]
async fn after_an_hour_a_payment_is_one_call_in_one_packet_even_if_its_gateway_has_restarted() {
    let (town, issuer) = Town::start().await;
    let (ann, gateway) = (town.person("ann").await, Peer::gateway(0));
    let link = CountingLink::of(&town, &issuer).await;
    link.learn(&issuer).await;
    for restarts in [false, true] {
        if restarts {
            town.network.kill(gateway);
            town.network.start(gateway).unwrap();
            town.network.wait_ready(&[gateway]).await.unwrap();
        }
        issuer.sleep_an_hour();
        link.assert_pays_in_one_datagram(&issuer, &ann).await;
    }
    assert_eq!(ann.money().await, [0, 10, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_queued_payment_is_made_while_its_phone_is_offline_and_a_late_cancel_says_so() {
    let (town, issuer) = Town::with_one_slot().await;
    let ann = town.person("ann").await;
    town.queue_a_payment(&issuer, &ann).await;
    let arrived = async || (ann.money().await == [0, 5, 0]).then_some(());
    eventually("the payment arrives", arrived).await;

    assert_eq!(issuer.count_sent(Status::Pending), 1);
    let (code, answer) = issuer.refusal(&["cancel", "k"]).await;
    assert_eq!((code, answer["status"].as_str()), (6, Some("committed")));
    assert_eq!(issuer.count_sent(Status::Committed), 1);
    assert_eq!(issuer.money().await, [999_995, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_cancel_beats_a_payment_that_waits_in_the_queue() {
    let (town, issuer) = Town::with_one_slot().await;
    let ann = town.person("ann").await;
    town.queue_a_payment(&issuer, &ann).await;
    assert_eq!(issuer.json(&["cancel", "k"]).await["status"], "cancelled");

    issuer.pay(&ann, 1, &[]).await;
    assert_eq!(issuer.money().await, [999_999, 0, 0]);
    assert_eq!(ann.money().await, [0, 1, 0]);
    town.network.finish().await;
}
