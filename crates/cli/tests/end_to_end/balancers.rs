//! Several gateways behind one address.

use serde_json::json;
use tally_api::Call;
use tally_client::{Client, Gateways};
use tally_node::{ClientFile, Role};

use crate::harness::Network;

#[tokio::test]
async fn whichever_gateway_a_balancer_picks_answers_the_datagram() {
    let network = Network::start().await;
    let refused = network.tally(&["balancers", "127.0.0.1:7400@north"]).await;
    assert!(!refused.0.status.success() && !network.dir().join("balancers").exists());

    let made = network.tally(&["balancers", "127.0.0.1:7400"]).await;
    made.success();
    let file = ClientFile::read(&network.dir().join("balancers")).unwrap();
    assert_eq!(file.gateways, ["127.0.0.1:7400"]);
    let addresses = network.client_file().gateways;
    for (gateway, address) in network.nodes_of(Role::Gateway).into_iter().zip(addresses) {
        network.restart(gateway).await.unwrap();
        let picked = Gateways::new(&file.authority_pem, &[address], &file.gateway_keys).unwrap();
        // A long round trip, so that no busy core looks like a lost packet.
        let learned = json!({ "udp_is_sure": true, "round_trip_ms": 6000 });
        let phone = Client::phone(&picked, serde_json::from_value(learned).unwrap());
        phone.call(Call::TIP.at_least(0)).await.unwrap();
        assert_eq!(picked.take_traffic().handshakes, 0);
    }
    network
        .pay(&mut network.account(), &network.account(), 5)
        .await;
    network.finish().await;
}
