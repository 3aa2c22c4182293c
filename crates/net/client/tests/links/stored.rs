//! What a phone has stored outlasts a process that learns nothing new.

use serde_json::json;
use tally_api::datagram::unix_time;
use tally_client::{Client, Gateways};

use crate::servers::{Network, Script};

#[tokio::test]
async fn every_fact_that_release_0_6_stored_is_stored_again_and_costs_no_write() {
    let network = Network::serve([Script::Holds, Script::Holds]).await;
    let gateways = Gateways::new(&network.authority, &network.addresses, &network.keys).unwrap();
    let ([first, second], now) = ([0, 1].map(|it| &network.addresses[it]), unix_time());
    let mut stored = json!({
        "round_trip_ms": 333,
        "udp_blocked": true,
        "udp_is_sure": true,
        "loses_replies": true,
        "clock_offset_ms": -4000,
        "keys": { first: network.keys[1] },
        "zones": { first: "north", second: "south" },
        "zones_at": now.as_secs(),
        "rests": { second: [now.as_secs() + 200, 300] },
    });
    // It lacks a seed, so that the phone has one thing to write.
    let phone = Client::phone(&gateways, serde_json::from_value(stored.clone()).unwrap());
    let learned = phone.take_learned().unwrap();
    let written = json!(learned);
    for new in ["seed", "wary_payments"] {
        stored[new] = written[new].clone();
    }
    assert_eq!(written, stored);

    let next = Client::phone(&gateways, learned);
    assert_eq!(next.take_learned(), None);
    assert!((0..20).all(|wallet| next.first_choice(wallet) == 0));
}
