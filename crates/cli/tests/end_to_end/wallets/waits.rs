//! Payments that have to wait: accepted, cancelled, and over a slow link.

use std::time::Duration;

use tally_node::{
    Role,
    testing::{Conditions, Proxy},
};
use tally_wallet::Status;
use tokio::time::timeout;

use super::{Person, Town};
use crate::harness::{PATIENCE, eventually, text};

impl Town {
    /// From now on the person reaches one gateway, through this link.
    pub(super) async fn link(&self, person: &Person, conditions: Conditions) -> Proxy {
        let mut network = self.network.client_file();
        let proxy = Proxy::to(&network.gateways[0], conditions);
        network.gateways = vec![proxy.address.clone()];
        network.gateway_keys.truncate(1);
        let file = self.path("linked.json");
        network.write(&file).unwrap();
        person.json(&["network", text(&file)]).await;
        proxy
    }
}

#[tokio::test]
async fn a_payment_from_a_new_process_is_one_datagram_and_its_answer() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let conditions = Conditions {
        round_trip: Duration::from_secs(1),
        ..Conditions::default()
    };
    let link = town.link(&issuer, conditions).await;
    issuer.json(&["balance"]).await;
    let before = link.traffic();
    issuer.pay(&ann, 5, &[]).await;
    let after = link.traffic();
    let sent = &after.datagrams_up[before.datagrams_up.len()..];
    let is_the_call = |it: &Vec<u8>| it.len() == sent[0].len();
    assert!(!sent.is_empty() && sent.iter().all(is_the_call));
    // A handshake starts beside it, in case datagrams are blocked, and is never answered.
    assert!(after.tcp_bytes - before.tcp_bytes < 1500);
    assert!(after.bytes() - before.bytes() <= 5000);
    town.network.finish().await;
}

#[tokio::test]
async fn an_accepted_payment_is_made_after_its_device_has_left() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let replicas = town.network.nodes_of(Role::Replica);
    replicas
        .iter()
        .for_each(|it| town.network.pause(*it).unwrap());
    let pay = [
        "pay",
        &ann.address,
        "5",
        "--key",
        "k",
        "--no-wait",
        "--json",
    ];
    let left = issuer.run(&pay).await;
    assert_eq!(left.0.status.code(), Some(3));
    assert!(left.stdout().contains(r#""status":"accepted""#));
    replicas
        .iter()
        .for_each(|it| town.network.resume(*it).unwrap());
    let arrived = async || (ann.money().await == [0, 5, 0]).then_some(());
    eventually("the payment arrives", arrived).await;
    assert_eq!(issuer.run(&pay).await.json()["repeat"], true);

    let (code, answer) = issuer.refusal(&["cancel", "k"]).await;
    assert_eq!((code, answer["status"].as_str()), (6, Some("committed")));
    issuer
        .run(&["cancel", "other"])
        .await
        .fails_with("no order");
    town.network.finish().await;
}

#[tokio::test]
async fn a_cancelled_payment_is_never_made() {
    let (town, issuer) = Town::start().await;
    let ann = town.person("ann").await;
    let pay = ["pay", &ann.address, "5", "--key", "k", "--timeout", "0"];
    let gateways = town.network.nodes_of(Role::Gateway);
    gateways.iter().for_each(|node| town.network.kill(*node));
    assert_eq!(issuer.refusal(&pay).await.0, 3);
    assert_eq!(
        issuer.refusal(&["cancel", "k", "--timeout", "0"]).await.0,
        3
    );
    gateways
        .iter()
        .for_each(|it| town.network.start(*it).unwrap());

    assert_eq!(issuer.json(&["cancel", "k"]).await["status"], "cancelled");
    assert_eq!(issuer.refusal(&pay[..5]).await.0, 4);
    assert_eq!(issuer.count_sent(Status::Failed), 1);
    assert_eq!(issuer.json(&["balance"]).await["set_aside"], 0);
    assert_eq!(ann.money().await, [0, 0, 0]);
    town.network.finish().await;
}

#[tokio::test]
async fn a_command_stops_waiting_for_gateways_that_take_its_bytes_and_say_nothing() {
    let (town, issuer) = Town::start().await;
    let gateways = town.network.nodes_of(Role::Gateway);
    assert!(gateways.len() > 1);
    for gateway in &gateways {
        town.network.pause(*gateway).unwrap();
    }
    let pay = ["pay", &issuer.address, "5", "--key", "k", "--timeout", "1"];
    // The second outlasts its first connections, and the new ones are no sign of life.
    for (command, code) in [(&pay[..], 3), (&["balance", "--timeout", "15"], 1)] {
        let (ended_with, answer) = timeout(PATIENCE, issuer.refusal(command)).await.unwrap();
        let error = answer["error"].as_str().unwrap();
        assert!(ended_with == code && error.ends_with("silent"));
    }
    for gateway in &gateways {
        town.network.resume(*gateway).unwrap();
    }
    issuer.json(&pay[..5]).await;
    town.network.finish().await;
}
