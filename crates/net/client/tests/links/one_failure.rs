//! A phone whose gateway, zone or router fails without a word.

use std::time::Duration;

use tally_api::{Call, pb};
use tally_client::{Client, Connection, Gateways, Learned};
use tally_node::testing::{Conditions, Proxy};
use tokio::time::Instant;

use crate::servers::{Network, Script, eventually, payment, receipt, send, subscription, tip};

const ROUND_TRIP_MS: u32 = 600;

/// Gateways that go round three zones, each behind its own proxy.
struct Zones {
    network: Network,
    proxies: Vec<Proxy>,
    addresses: Vec<String>,
}

impl Zones {
    async fn of(scripts: impl IntoIterator<Item = Script>, conditions: Conditions) -> Self {
        let network = Network::serve(scripts).await;
        let conditions = Conditions {
            round_trip: Duration::from_millis(ROUND_TRIP_MS.into()),
            ..conditions
        };
        let proxy = |address: &String| Proxy::to(address, conditions.clone());
        let proxies: Vec<_> = network.addresses.iter().map(proxy).collect();
        let gateway = |(index, address): (usize, &String)| pb::Gateway {
            address: address.clone(),
            zone: ["a", "b", "c"][index % 3].to_owned(),
        };
        for server in &network.servers {
            *server.directory.lock() = network.addresses.iter().enumerate().map(gateway).collect();
        }
        let addresses = proxies.iter().map(|it| it.address.clone()).collect();
        Self {
            network,
            proxies,
            addresses,
        }
    }

    async fn holding(count: usize) -> Self {
        Self::of((0..count).map(|_| Script::Holds), Conditions::default()).await
    }

    /// It tries gateway 0 first.
    fn phone(&self) -> Client {
        self.network.phone(&self.addresses, Some(ROUND_TRIP_MS))
    }

    fn next_process(&self, learned: Learned) -> Client {
        let gateways = Gateways::new(&self.network.authority, &self.addresses, &self.network.keys);
        let stored = serde_json::to_string(&learned).unwrap();
        Client::phone(&gateways.unwrap(), serde_json::from_str(&stored).unwrap())
    }

    fn calls(&self) -> Vec<usize> {
        (self.network.servers.iter().map(|it| it.calls.lock().len())).collect()
    }

    fn datagrams_up(&self, gateway: usize) -> usize {
        self.proxies[gateway].traffic().datagrams_up.len()
    }

    /// The gateways that have a caller waiting.
    fn holders(&self) -> Vec<usize> {
        let holds =
            |&it: &usize| (self.network.servers[it].held.lock().iter()).any(|it| !it.is_gone());
        (0..self.proxies.len()).filter(holds).collect()
    }
}

#[tokio::test]
async fn a_vanished_gateway_costs_one_datagram_to_another_and_the_next_process_nothing() {
    let zones = Zones::of([(); 3].map(|()| Script::Pays(9)), Conditions::default()).await;
    zones.proxies[0].vanish();
    let phone = zones.phone();
    assert_eq!(send(&phone, payment(900)).await, receipt(9));
    let ways = zones.network.servers.iter().flat_map(|it| it.by_datagram());
    assert_eq!(ways.collect::<Vec<_>>(), [true]);

    let (tried, learned) = (zones.datagrams_up(0), phone.take_learned().unwrap());
    drop(phone);
    assert_eq!(
        send(&zones.next_process(learned), payment(900)).await,
        receipt(9)
    );
    assert_eq!(zones.datagrams_up(0), tried);
    assert!(zones.calls().contains(&2));
}

#[tokio::test]
async fn a_payment_leaves_a_gateway_that_vanishes_after_acknowledging_it_by_datagram() {
    let zones = Zones::of([Script::Holds, Script::Pays(9)], Conditions::default()).await;
    let phone = zones.phone();
    let vanish = async {
        eventually("it has arrived", || zones.holders() == [0]).await;
        let is_acknowledged = || !zones.proxies[0].traffic().datagrams_down.is_empty();
        eventually("it is acknowledged", is_acknowledged).await;
        zones.proxies[0].vanish();
    };
    assert_eq!(
        tokio::join!(send(&phone, payment(900)), vanish).0,
        receipt(9)
    );
    assert_eq!(zones.network.servers[1].by_datagram(), [true]);
}

#[tokio::test]
async fn a_payment_that_every_gateway_holds_is_copied_slowly() {
    let zones = Zones::holding(6).await;
    let (phone, start) = (zones.phone(), Instant::now());
    let _sent = phone.send(payment(900), drop);
    let asked = || zones.calls().iter().filter(|&&calls| calls > 0).count();
    eventually("a fourth gateway has it", || asked() >= 4).await;
    assert!(start.elapsed() > Duration::from_secs(10));
}

#[tokio::test]
async fn a_phone_that_has_learned_the_zones_sends_nothing_more_to_one_that_failed() {
    let zones = Zones::of([(); 12].map(|()| Script::Pays(9)), Conditions::default()).await;
    let phone = zones.phone();
    send(&phone, payment(900)).await;
    let learned = phone.take_learned().unwrap();
    (zones.proxies.iter().step_by(3)).for_each(Proxy::vanish);
    let neighbours = || [3, 6, 9].map(|gateway| zones.datagrams_up(gateway));
    let before = neighbours();
    let phone = zones.next_process(learned);
    for _ in 0..2 {
        assert_eq!(send(&phone, payment(900)).await, receipt(9));
    }
    assert_eq!(neighbours(), before);
}

#[tokio::test]
async fn a_phone_that_expects_money_listens_in_two_zones_and_replaces_one_that_vanishes() {
    let zones = Zones::holding(6).await;
    let phone = zones.phone();
    assert_eq!(phone.connection(), Connection::Idle);
    phone.send(subscription().into(), |reply| panic!("{reply:?}"));
    assert_eq!(phone.connection(), Connection::Connecting);
    eventually("it has the zones", || {
        (phone.take_learned()).is_some_and(|it| serde_json::json!(it)["zones_at"] != 0)
    })
    .await;
    assert_eq!(phone.connection(), Connection::Connected);
    assert_eq!(zones.holders(), [0]);

    phone.expect_money(true);
    let are_in_two_zones = || {
        let holders = zones.holders();
        holders.len() == 2 && holders[0] % 3 != holders[1] % 3
    };
    eventually("it listens twice", are_in_two_zones).await;
    zones.proxies[0].vanish();
    eventually("it has left", || {
        !zones.holders().contains(&0) && are_in_two_zones()
    })
    .await;

    phone.expect_money(false);
    eventually("it listens once", || zones.holders().len() == 1).await;
}

#[tokio::test]
async fn a_phone_that_listens_twice_pings_its_gateways_in_turn() {
    let zones = Zones::holding(2).await;
    let phone = zones.phone();
    phone.expect_money(true);
    phone.send(subscription().into(), |reply| panic!("{reply:?}"));
    eventually("it listens twice", || zones.holders().len() == 2).await;
    let bytes = || [0, 1].map(|gateway| zones.proxies[gateway].traffic().tcp_bytes);
    let mut pinged = Vec::new();
    for _ in 0..3 {
        // The exchange before has ended by then, and the next is not due.
        tokio::time::sleep(Duration::from_secs(1)).await;
        let before = bytes();
        eventually("it pings", || bytes() != before).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
        pinged.push([0, 1].map(|gateway| bytes()[gateway] > before[gateway]));
    }
    let [first, second] = [[true, false], [false, true]];
    assert!(pinged == [first, second, first] || pinged == [second, first, second]);
}

#[tokio::test]
async fn a_subscription_that_follows_an_answer_costs_no_ping_of_its_own() {
    let zones = Zones::holding(1).await;
    let (phone, held) = (zones.phone(), &zones.network.servers[0].held);
    phone.expect_money(true);
    let bytes = || zones.proxies[0].traffic().tcp_bytes;
    let answer = async {
        eventually("it listens", || zones.holders() == [0]).await;
        tokio::time::sleep(Duration::from_secs(2)).await;
        let before = bytes();
        eventually("it pings", || bytes() != before).await;
        held.lock().pop().unwrap().respond(Ok(tip(1)));
    };
    tokio::join!(phone.call(subscription()), answer).0.unwrap();
    phone.send(subscription().into(), |reply| panic!("{reply:?}"));
    eventually("it listens again", || zones.holders() == [0]).await;
    tokio::time::sleep(Duration::from_millis(100)).await;
    let before = bytes();
    tokio::time::sleep(Duration::from_secs(1)).await;
    assert_eq!(bytes(), before);
    eventually("it pings in its time", || bytes() != before).await;
}

/// Each asks again as a wallet would. In the background, it takes minutes unless the app tells it.
#[tokio::test]
async fn a_listener_whose_router_forgets_it_subscribes_again() {
    let case = async |gateways: usize, expects_money: bool| {
        let zones = Zones::holding(gateways).await;
        let phone = zones.phone();
        phone.expect_money(expects_money);
        let listen = async {
            loop {
                let refusal = phone.call(subscription()).await.unwrap_err();
                tokio::time::sleep(refusal.retry_after()).await;
            }
        };
        let forget = async {
            let wanted = gateways.min(1 + usize::from(expects_money));
            eventually("it listens", || zones.holders().len() == wanted).await;
            tokio::time::sleep(Duration::from_secs(3)).await;
            let before: usize = zones.calls().iter().sum();
            zones.proxies.iter().for_each(Proxy::forget_connections);
            if !expects_money {
                phone.woke();
            }
            let is_back = || zones.calls().iter().sum::<usize>() >= before + wanted;
            eventually("it is back", is_back).await;
        };
        tokio::select! { () = listen => {}, () = forget => {} }
    };
    tokio::join!(
        case(1, true),
        case(2, true),
        case(3, true),
        case(1, false),
        case(3, false)
    );
}

#[tokio::test]
async fn a_read_that_leaves_a_vanished_gateway_shakes_no_hands_with_the_next() {
    let zones = Zones::of([(); 3].map(|()| Script::At(1)), Conditions::default()).await;
    zones.proxies[0].vanish();
    zones.phone().call(Call::TIP.at_least(0)).await.unwrap();
    assert_eq!(
        [1, 2].map(|it| zones.proxies[it].traffic().tcp_bytes),
        [0, 0]
    );
}

#[tokio::test]
async fn a_listener_in_the_background_leaves_a_vanished_gateway_within_130_seconds() {
    let zones = Zones::holding(2).await;
    let phone = zones.phone();
    phone.send(subscription().into(), |reply| panic!("{reply:?}"));
    eventually("it listens", || zones.holders() == [0]).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    zones.proxies[0].vanish();
    let start = Instant::now();
    tokio::time::advance(Duration::from_secs(110)).await;
    eventually("it has left", || zones.holders().contains(&1)).await;
    assert!(
        start.elapsed() < Duration::from_secs(130),
        "{:?}",
        start.elapsed()
    );
}

#[tokio::test]
async fn a_listener_whose_address_may_hide_several_gateways_pings_in_place_of_probing() {
    let zones = Zones::holding(2).await;
    let phone = (zones.network).phone(&zones.addresses[..1], Some(ROUND_TRIP_MS));
    phone.send(subscription().into(), |reply| panic!("{reply:?}"));
    eventually("it listens", || zones.holders() == [0]).await;
    tokio::time::sleep(Duration::from_secs(3)).await;
    let tcp_bytes = || zones.proxies[0].traffic().tcp_bytes;
    let before = tcp_bytes();
    tokio::time::advance(Duration::from_secs(180)).await;
    eventually("it pings", || tcp_bytes() > before).await;
    assert_eq!(zones.datagrams_up(0), 0);
}

#[tokio::test]
async fn a_phone_says_so_when_no_gateway_answers() {
    let zones = Zones::holding(2).await;
    zones.proxies.iter().for_each(Proxy::vanish);
    let phone = zones.phone();
    phone.send(Call::TIP.at_least(0).into(), drop);
    eventually("it knows", || phone.connection() == Connection::Unreachable).await;
}

#[tokio::test]
async fn a_phone_learns_that_large_replies_are_lost_and_opens_a_session_at_once() {
    let conditions = Conditions {
        largest_down: Some(512),
        ..Conditions::default()
    };
    let zones = Zones::of([Script::Pays(1000)], conditions).await;
    let phone = zones.phone();
    assert_eq!(send(&phone, payment(900)).await, receipt(1000));
    let learned = phone.take_learned().unwrap();
    assert_eq!(serde_json::json!(learned)["loses_replies"], true);

    let open = Zones::of([Script::Pays(1000)], Conditions::default()).await;
    let phone = open.next_process(learned);
    assert_eq!(send(&phone, payment(900)).await, receipt(1000));
    assert_eq!(
        serde_json::json!(phone.take_learned())["loses_replies"],
        false
    );
}

#[tokio::test]
async fn a_phone_whose_clock_is_wrong_learns_the_gateways_and_uses_datagrams_again() {
    for offset_ms in [-3_600_000, 3_600_000] {
        let zones = Zones::of([Script::At(1)], Conditions::default()).await;
        let wrong = serde_json::json!({ "clock_offset_ms": offset_ms });
        let phone = zones.next_process(serde_json::from_value(wrong).unwrap());
        phone.call(Call::TIP.at_least(0)).await.unwrap();
        let phone = zones.next_process(phone.take_learned().unwrap());
        phone.call(Call::TIP.at_least(0)).await.unwrap();
        assert_eq!(zones.network.servers[0].by_datagram(), [false, true]);
    }
}
