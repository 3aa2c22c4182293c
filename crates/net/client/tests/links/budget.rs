//! Trouble at every gateway adds few calls, and trouble at some still lets every call through.

use std::{io, sync::Arc, time::Duration};

use futures::{
    FutureExt,
    future::{BoxFuture, join_all},
};
use tally_api::{
    Call, Cause,
    datagram::{Condition, Kind, MAX_PACKET_BYTES, Packet},
};
use tally_client::{
    Client, Gateways,
    sockets::{Datagrams, Sockets, Stream, System},
};
use tally_node::testing::{Conditions, Proxy, loopback_listener};
use tokio::{
    net::UdpSocket,
    time::{Instant, sleep},
};

use crate::servers::{Network, Script, eventually, payment, subscription};

fn calls_seen(network: &Network) -> usize {
    (network.servers.iter().map(|it| it.calls.lock().len())).sum()
}

#[tokio::test]
async fn a_phone_that_every_gateway_refuses_asks_three_and_then_slows_down() {
    let network = Network::serve((0..18).map(|_| Script::At(1))).await;
    let phone = network.phone(&network.addresses, Some(600));
    let refusal = phone.call(Call::TIP.at_least(2)).await.unwrap_err();
    assert_eq!((refusal.cause(), calls_seen(&network)), (Cause::Behind, 3));
    assert!(refusal.retry_after() >= Duration::from_secs(1));
}

#[tokio::test]
async fn a_phone_that_keeps_asking_finds_the_one_gateway_that_can_answer() {
    for well in 1..6 {
        let height = |gateway| Script::At(if gateway == well { 2 } else { 1 });
        let network = Network::serve((0..6).map(height)).await;
        let (phone, start) = (network.phone(&network.addresses, Some(600)), Instant::now());
        while let Err(refusal) = phone.call(Call::TIP.at_least(2)).await {
            assert!(start.elapsed() < Duration::from_secs(15), "gateway {well}");
            sleep(refusal.retry_after()).await;
        }
    }
}

#[tokio::test]
async fn a_back_end_that_every_gateway_refuses_adds_under_a_quarter_in_ten_seconds() {
    let network = Network::serve((0..6).map(|_| Script::At(1))).await;
    let client = network.back_end().await;
    for _ in 0..100 {
        join_all((0..50).map(|_| client.call(Call::TIP.at_least(2)))).await;
        sleep(Duration::from_millis(100)).await;
    }
    assert!(
        (5000..6250).contains(&calls_seen(&network)),
        "{}",
        calls_seen(&network)
    );
}

#[tokio::test]
async fn a_stutter_copies_few_of_the_calls_that_wait_and_a_long_silence_moves_them_all() {
    const WAITING: usize = 2000;
    let network = Network::serve([Script::Holds, Script::Holds]).await;
    let first = Proxy::to(&network.addresses[0], Conditions::default());
    let addresses = [first.address.clone(), network.addresses[1].clone()];
    let client = Client::to_gateways(&network.authority, &addresses).unwrap();
    join_all(client.links().iter().map(|link| link.wait_until_up())).await;
    for _ in 0..WAITING {
        client.send_from(0, subscription().into(), drop);
    }
    eventually("all wait", || calls_seen(&network) == WAITING).await;
    sleep(Duration::from_secs(10)).await;

    first.vanish();
    eventually("it is late", || !client.links()[0].is_up()).await;
    let late = Instant::now();
    sleep(Duration::from_millis(500)).await;
    assert!(client.links()[1].calls_in_flight() < WAITING / 10);
    eventually("all have moved", || {
        client.links()[1].calls_in_flight() == WAITING
    })
    .await;
    assert!(late.elapsed() < Duration::from_secs(2));
}

#[tokio::test]
async fn a_phone_that_is_told_to_wait_hands_the_pause_to_its_caller_and_shakes_no_hands() {
    let network = Network::serve([Script::Holds]).await;
    let (_takes_connections, address) = loopback_listener();
    let door = UdpSocket::bind(&address).await.unwrap();
    let gateways = Gateways::new(&network.authority, &[address], &network.keys).unwrap();
    let learned = serde_json::json!({ "round_trip_ms": 600 });
    let phone = Client::phone(&gateways, serde_json::from_value(learned).unwrap());
    let turn_away = async {
        let mut space = [0; MAX_PACKET_BYTES];
        let (length, from) = door.recv_from(&mut space).await.unwrap();
        let packet = Packet::decode(&space[..length]).unwrap();
        let wait = packet.wait(Condition::default(), Duration::from_secs(60));
        door.send_to(&wait.unwrap(), from).await.unwrap();
    };
    let (reply, ()) = tokio::join!(crate::servers::send(&phone, payment(900)), turn_away);
    let pause = reply.into_response().unwrap_err().retry_after();
    assert_eq!(pause, Duration::from_secs(30));
    let traffic = gateways.take_traffic();
    assert_eq!((traffic.calls, traffic.handshakes), (1, 0));
}

#[tokio::test]
async fn a_gateway_that_has_acknowledged_a_call_gets_time_before_the_phone_shakes_hands() {
    let network = Network::serve([Script::Holds]).await;
    let (_takes_connections, address) = loopback_listener();
    let door = UdpSocket::bind(&address).await.unwrap();
    let gateways = Gateways::new(&network.authority, &[address], &network.keys).unwrap();
    let learned = serde_json::json!({ "round_trip_ms": 600, "udp_is_sure": true });
    let phone = Client::phone(&gateways, serde_json::from_value(learned).unwrap());
    phone.send(payment(900), drop);

    let mut space = [0; MAX_PACKET_BYTES];
    let (length, from) = door.recv_from(&mut space).await.unwrap();
    let received = Packet {
        kind: Kind::Received,
        part: &[0; 3],
        ..Packet::decode(&space[..length]).unwrap()
    };
    let start = Instant::now();
    door.send_to(&received.encode(), from).await.unwrap();
    eventually("it tries a session", || {
        gateways.take_traffic().handshakes > 0
    })
    .await;
    // Its first probe is due after a quarter of a second.
    assert!(start.elapsed() >= Duration::from_millis(600));
}

#[tokio::test]
async fn a_phone_whose_read_is_held_pings_about_once_a_second() {
    /// An empty message in a TLS record, each way.
    const PING_BYTES: usize = 2 * 27;
    let network = Network::serve([Script::Holds]).await;
    let conditions = Conditions {
        blocks_udp: true,
        ..Conditions::default()
    };
    let proxy = Proxy::to(&network.addresses[0], conditions);
    let phone = network.phone(std::slice::from_ref(&proxy.address), None);
    phone.send(Call::TIP.at_least(0).into(), drop);
    sleep(Duration::from_secs(4)).await;
    let before = proxy.traffic().tcp_bytes;
    sleep(Duration::from_secs(5)).await;
    let pings = (proxy.traffic().tcp_bytes - before) / PING_BYTES;
    assert!((4..=5).contains(&pings), "{pings}");
}

/// Every connection is closed at once, as by a gateway that has no room.
struct NoRoom;

impl Sockets for NoRoom {
    fn connect(&self, _: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        async { Ok(Box::new(tokio::io::empty()) as _) }.boxed()
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        System.datagrams(address)
    }
}

fn nearby_phone(network: &Network, sockets: Arc<dyn Sockets>) -> (Client, Gateways) {
    let gateways = Gateways::new(&network.authority, &network.addresses, &network.keys).unwrap();
    let learned = serde_json::from_value(serde_json::json!({ "round_trip_ms": 300 }));
    (
        Client::phone_over(&gateways, learned.unwrap(), sockets),
        gateways,
    )
}

#[tokio::test]
async fn a_read_that_waits_out_an_outage_costs_one_datagram_and_no_handshake() {
    let waits = [(); 2].map(|()| Script::AnswersAfter(Duration::from_secs(8)));
    let network = Network::serve(waits).await;
    for server in &network.servers {
        server.condition.lock().shared_delay = Duration::from_secs(3);
    }
    let (phone, gateways) = nearby_phone(&network, Arc::new(System));
    phone.call(Call::TIP.at_least(0)).await.unwrap();
    let traffic = gateways.take_traffic();
    assert_eq!((traffic.calls, traffic.handshakes), (1, 0));
}

#[tokio::test]
async fn a_phone_that_gets_no_session_waits_for_its_outcome_by_datagram() {
    let network = Network::serve([Script::AnswersAfter(Duration::from_secs(1))]).await;
    let (phone, gateways) = nearby_phone(&network, Arc::new(NoRoom));
    crate::servers::send(&phone, payment(900)).await;
    let outcome = Call::Outcome {
        intent: vec![1; 400].into(),
        wait_ms: 60_000,
    };
    let refusal = phone.call(outcome.clone().at_least(0)).await.unwrap_err();
    sleep(refusal.retry_after()).await;
    phone.call(outcome.at_least(0)).await.unwrap();
    assert_eq!(gateways.take_traffic().handshakes, 1);
}

#[tokio::test]
async fn the_calls_that_were_meant_for_a_lost_gateway_spread_over_all_the_others() {
    let network = Network::serve((0..4).map(|_| Script::At(1))).await;
    let (_never_answers, lost) = loopback_listener();
    let addresses = [&[lost], &network.addresses[..]].concat();
    let client = Client::to_gateways(&network.authority, &addresses).unwrap();
    join_all(client.links()[1..].iter().map(|link| link.wait_until_up())).await;
    for _ in 0..800 {
        client.send_from(0, Call::TIP.at_least(0).into(), drop);
    }
    eventually("all have arrived", || calls_seen(&network) >= 800).await;
    assert!(network.servers.iter().all(|it| it.calls.lock().len() > 120));
}
