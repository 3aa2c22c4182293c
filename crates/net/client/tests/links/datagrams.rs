//! A cold phone's first packets, and its way back to TCP.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tally_api::{Call, datagram::PACKET_BYTES};
use tally_client::{
    Client, Gateways, Learned,
    sockets::{Datagrams, Sockets, Stream, System},
};
use tally_node::testing::{Conditions, Proxy};
use tally_protocol::SealingKey;

use crate::servers::{Network, Script, eventually, payment, receipt, send, subscription};

const ROUND_TRIP_MS: u32 = 1000;

async fn behind(script: Script, conditions: Conditions) -> (Client, Proxy, Network) {
    let network = Network::serve([script]).await;
    let round_trip = Duration::from_millis(ROUND_TRIP_MS.into());
    let proxy = Proxy::to(
        &network.addresses[0],
        Conditions {
            round_trip,
            ..conditions
        },
    );
    let phone = network.phone(std::slice::from_ref(&proxy.address), Some(ROUND_TRIP_MS));
    (phone, proxy, network)
}

#[tokio::test]
async fn a_cold_payment_is_one_packet_out_and_under_5_kb_in_all() {
    let (phone, proxy, network) = behind(Script::Pays(1000), Conditions::default()).await;
    assert_eq!(send(&phone, payment(900)).await, receipt(1000));
    let traffic = proxy.traffic();
    assert_eq!(network.servers[0].by_datagram(), [true]);
    assert_eq!(traffic.datagrams_up.len(), 1);
    assert!(traffic.bytes() < 5000, "{}", traffic.bytes());
}

#[tokio::test]
async fn a_call_and_a_reply_of_several_packets_each_fit_the_mtu() {
    let (phone, proxy, network) = behind(Script::Pays(9000), Conditions::default()).await;
    assert_eq!(send(&phone, payment(4000)).await, receipt(9000));
    assert!(network.servers[0].by_datagram()[0]);
    let traffic = proxy.traffic();
    assert!(traffic.datagrams_up.len() == 4 && traffic.datagrams_down.len() > 8);
    let mut packets = traffic.datagrams_up.iter().chain(&traffic.datagrams_down);
    assert!(packets.all(|packet| packet.len() <= PACKET_BYTES));
}

#[tokio::test]
async fn any_one_lost_packet_is_made_good() {
    let losing = |(lose_up, lose_down)| async move {
        let conditions = Conditions {
            lose_up,
            lose_down,
            ..Conditions::default()
        };
        let (phone, _proxy, network) = behind(Script::Pays(4000), conditions).await;
        assert_eq!(send(&phone, payment(2000)).await, receipt(4000));
        assert!(network.servers[0].calls.lock().len() <= 3);
    };
    let up = (0..2).map(|packet| (vec![packet], vec![]));
    let down = (0..5).map(|packet| (vec![], vec![packet]));
    futures::future::join_all(up.chain(down).map(losing)).await;
}

#[derive(Default)]
pub struct CountedDials {
    count: AtomicUsize,
    pub are_lost: AtomicBool,
}

impl CountedDials {
    pub fn count(&self) -> usize {
        self.count.load(Relaxed)
    }
}

impl Sockets for CountedDials {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        self.count.fetch_add(1, Relaxed);
        if self.are_lost.load(Relaxed) {
            return std::future::pending().boxed();
        }
        System.connect(address)
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        System.datagrams(address)
    }
}

#[tokio::test]
async fn a_phone_whose_datagrams_passed_last_time_dials_only_once_one_is_missed() {
    let (phone, open, network) = behind(Script::Pays(1000), Conditions::default()).await;
    send(&phone, payment(900)).await;
    let learned = phone.take_learned().unwrap();
    let conditions = Conditions {
        blocks_udp: true,
        ..Conditions::default()
    };
    let blocked = Proxy::to(&network.addresses[0], conditions);
    for (proxy, expected) in [(open, 0), (blocked, 1)] {
        let addresses = std::slice::from_ref(&proxy.address);
        let gateways = Gateways::new(&network.authority, addresses, &network.keys).unwrap();
        let dials = Arc::new(CountedDials::default());
        let phone = Client::phone_over(&gateways, learned.clone(), dials.clone());
        assert_eq!(send(&phone, payment(900)).await, receipt(1000));
        assert_eq!(dials.count(), expected);
    }
}

/// A proxy accepts at once, where a real server's answer takes a round trip.
struct DistantAccept;

impl Sockets for DistantAccept {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let round_trip = tokio::time::sleep(Duration::from_millis(ROUND_TRIP_MS.into()));
        let connect = System.connect(address);
        round_trip.then(|()| connect).boxed()
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        System.datagrams(address)
    }
}

#[tokio::test]
async fn a_lost_request_is_repeated_as_soon_as_tcp_has_shown_the_round_trip() {
    let conditions = Conditions {
        lose_up: vec![0],
        ..Conditions::default()
    };
    let (_, proxy, network) = behind(Script::Pays(9), conditions).await;
    let gateways = Gateways::new(
        &network.authority,
        std::slice::from_ref(&proxy.address),
        &network.keys,
    );
    let phone = Client::phone_over(
        &gateways.unwrap(),
        Learned::default(),
        Arc::new(DistantAccept),
    );
    assert_eq!(send(&phone, payment(900)).await, receipt(9));
    assert_eq!(proxy.traffic().datagrams_up.len(), 2);
}

#[tokio::test]
async fn a_lost_receipt_needs_no_second_request() {
    let conditions = Conditions {
        lose_down: vec![1],
        ..Conditions::default()
    };
    let (phone, proxy, _network) = behind(Script::Pays(1000), conditions).await;
    assert_eq!(send(&phone, payment(900)).await, receipt(1000));
    assert_eq!(proxy.traffic().datagrams_up.len(), 1);
}

#[tokio::test]
async fn with_udp_blocked_the_call_goes_by_tcp_and_later_calls_try_no_datagram() {
    let conditions = Conditions {
        blocks_udp: true,
        ..Conditions::default()
    };
    let (phone, proxy, network) = behind(Script::Pays(1000), conditions).await;
    assert_eq!(send(&phone, payment(900)).await, receipt(1000));
    let tried = proxy.traffic().datagrams_up.len();
    assert_eq!(send(&phone, payment(900)).await, receipt(1000));
    // The first payment also rode in the hello, a round trip ahead of the session.
    assert_eq!(network.servers[0].by_datagram(), [true, false, false]);
    assert!(tried <= 2 && proxy.traffic().datagrams_up.len() == tried);
}

#[tokio::test]
async fn a_phone_remembers_that_udp_was_blocked_until_a_datagram_gets_through() {
    let conditions = Conditions {
        blocks_udp: true,
        ..Conditions::default()
    };
    let (phone, _proxy, network) = behind(Script::Pays(9), conditions).await;
    let is_blocked = |learned: &Learned| serde_json::json!(learned)["udp_blocked"] == true;
    send(&phone, payment(900)).await;
    let learned = phone.take_learned().unwrap();
    assert!(is_blocked(&learned));

    let conditions = Conditions {
        round_trip: Duration::from_millis(ROUND_TRIP_MS.into()),
        ..Conditions::default()
    };
    let open = Proxy::to(&network.addresses[0], conditions);
    let gateways = Gateways::new(
        &network.authority,
        std::slice::from_ref(&open.address),
        &network.keys,
    );
    let phone = Client::phone(&gateways.unwrap(), learned);
    send(&phone, payment(900)).await;
    assert!(!is_blocked(&phone.take_learned().unwrap()));
}

#[tokio::test]
async fn a_reply_too_large_for_its_request_comes_after_padding_or_by_tcp() {
    for (bytes, last_by_datagram) in [(6000, true), (60_000, false)] {
        let network = Network::serve([Script::Pays(bytes)]).await;
        let phone = network.phone(&network.addresses, Some(ROUND_TRIP_MS));
        assert_eq!(send(&phone, payment(100)).await, receipt(bytes));
        let ways = network.servers[0].by_datagram();
        assert!(
            ways.len() >= 2 && (last_by_datagram || ways.contains(&false)),
            "{ways:?}"
        );
    }
}

#[tokio::test]
async fn a_missing_or_wrong_key_is_learned_over_tls_and_used_by_the_next_process() {
    for listed in [vec![], vec![SealingKey::from_secret(&[9; 32])]] {
        let network = Network::serve([Script::At(1)]).await;
        let gateways = Gateways::new(&network.authority, &network.addresses, &listed).unwrap();
        let first = Client::phone(&gateways, Learned::default());
        first.call(Call::TIP.at_least(0)).await.unwrap();
        let stored = serde_json::to_string(&first.take_learned().unwrap()).unwrap();
        assert_eq!(first.take_learned(), None);
        assert_eq!(network.servers[0].by_datagram(), [false]);

        let second = Client::phone(&gateways, serde_json::from_str(&stored).unwrap());
        second.call(Call::TIP.at_least(0)).await.unwrap();
        eventually("a datagram is opened", || {
            network.servers[0].by_datagram().contains(&true)
        })
        .await;
    }
}

#[tokio::test]
async fn a_flood_of_datagrams_only_sends_a_phone_to_a_session() {
    let (phone, _proxy, network) = behind(Script::FloodedByDatagrams, Conditions::default()).await;
    assert_eq!(send(&phone, payment(900)).await, receipt(9));
    assert_eq!(network.servers[0].by_datagram(), [true, false]);
}

#[tokio::test]
async fn a_phone_calls_one_gateway_only() {
    let network = Network::serve([Script::Pays(9), Script::Pays(9)]).await;
    let second = Proxy::to(&network.addresses[1], Conditions::default());
    let addresses = [network.addresses[0].clone(), second.address.clone()];
    let phone = network.phone(&addresses, Some(ROUND_TRIP_MS));
    // Enough to outgrow datagrams.
    for _ in 0..40 {
        assert_eq!(send(&phone, payment(900)).await, receipt(9));
    }
    eventually("its probe is answered", || {
        !second.traffic().datagrams_down.is_empty()
    })
    .await;
    assert!(network.servers[1].calls.lock().is_empty());
    // A probe and its answer.
    assert_eq!(second.traffic().bytes(), 32);
}

/// The clock jumps only between exchanges, so that the network always has time to answer.
#[tokio::test]
async fn a_subscribed_phone_is_silent_for_100_s_at_a_time_and_needs_under_200_kb_a_day() {
    let network = Network::serve([Script::Holds]).await;
    let proxy = Proxy::to(&network.addresses[0], Conditions::default());
    let phone = network.phone(std::slice::from_ref(&proxy.address), None);
    phone.send(subscription().into(), |reply| panic!("{reply:?}"));
    let settle = async || tokio::time::sleep(Duration::from_secs(3)).await;
    let skip = async |seconds| {
        tokio::time::advance(Duration::from_secs(seconds)).await;
        settle().await;
        proxy.traffic().bytes()
    };
    eventually("it is subscribed", || {
        network.servers[0].by_datagram() == [false]
    })
    .await;
    let start = skip(0).await;
    assert_eq!(skip(100).await, start);
    let probe = skip(8).await - start;
    assert_eq!(skip(100).await, start + probe);
    let ping = skip(10).await - start - probe;

    // A ping, its answer and an acknowledgement, each with IPv6 and TCP headers. Every hour brings
    // an empty page and a new call.
    let day = (24 * 3600 / 230) * (ping + 3 * 72 + probe + 2 * 48) + 24 * 2000;
    assert!(ping > 0 && probe > 0, "{ping} and {probe} bytes");
    assert!(day < 200_000, "a day takes {day} bytes");
}

#[tokio::test]
async fn a_distant_phone_waits_for_an_outcome_without_opening_a_session() {
    let wait = Script::AnswersAfter(Duration::from_secs(2));
    let (phone, _proxy, network) = behind(wait, Conditions::default()).await;
    let call = Call::Outcome {
        intent: vec![1; 400].into(),
        wait_ms: 60_000,
    };
    phone.call(call.at_least(0)).await.unwrap();
    assert_eq!(network.servers[0].by_datagram(), [true]);
}

#[tokio::test]
async fn a_near_phone_opens_a_session_only_for_an_outcome_that_is_far_off() {
    for (wait_ms, by_datagram) in [(3000, true), (25_000, true), (60_000, false)] {
        let network = Network::serve([Script::AnswersAfter(Duration::from_secs(2))]).await;
        let phone = network.phone(&network.addresses, Some(400));
        let intent = vec![1; 400].into();
        let call = Call::Outcome { intent, wait_ms };
        phone.call(call.at_least(0)).await.unwrap();
        assert_eq!(network.servers[0].by_datagram()[0], by_datagram);
    }
}
