//! A phone whose datagrams passed last time meets gateways whose links are full.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use tally_api::Call;
use tally_client::{Client, Gateways, Learned};
use tally_node::testing::{Conditions, Proxy};
use tokio::time::{sleep, timeout};

use crate::{
    datagrams::CountedDials,
    servers::{Network, Script, payment, receipt, send},
};

const ROUND_TRIP_MS: u64 = 300;

struct Phone {
    client: Client,
    dials: Arc<CountedDials>,
    proxies: Vec<Proxy>,
    _network: Network,
}

impl Phone {
    /// Each round trip takes `queue_ms` longer than the phone has stored.
    async fn meeting(
        scripts: impl IntoIterator<Item = Script>,
        queue_ms: u64,
        conditions: Conditions,
    ) -> Self {
        let network = Network::serve(scripts).await;
        let conditions = Conditions {
            round_trip: Duration::from_millis(ROUND_TRIP_MS + queue_ms),
            ..conditions
        };
        let proxy = |address: &String| Proxy::to(address, conditions.clone());
        let proxies: Vec<_> = network.addresses.iter().map(proxy).collect();
        let addresses: Vec<_> = proxies.iter().map(|it| it.address.clone()).collect();
        let gateways = Gateways::new(&network.authority, &addresses, &network.keys).unwrap();
        let any = Client::phone(&gateways, Learned::default());
        let seed = (0..).find(|&seed| any.first_choice(seed) == 0);
        let learned = serde_json::json!({ "seed": seed, "round_trip_ms": ROUND_TRIP_MS, "udp_is_sure": true });
        let (learned, dials) = (
            serde_json::from_value(learned).unwrap(),
            Arc::<CountedDials>::default(),
        );
        Self {
            client: Client::phone_over(&gateways, learned, dials.clone()),
            dials,
            proxies,
            _network: network,
        }
    }

    fn datagrams(&self) -> usize {
        (self
            .proxies
            .iter()
            .map(|it| it.traffic().datagrams_up.len()))
        .sum()
    }
}

#[tokio::test]
async fn a_queue_before_every_gateway_brings_no_connection() {
    let scripts = [(); 3].map(|()| Script::Pays(9));
    let phone = Phone::meeting(scripts, 200, Conditions::default()).await;
    assert_eq!(send(&phone.client, payment(900)).await, receipt(9));
    assert_eq!(phone.dials.count(), 0);
}

#[tokio::test]
async fn a_phone_that_hears_nothing_sends_about_a_packet_a_second() {
    let phone = Phone::meeting((0..18).map(|_| Script::Holds), 0, Conditions::default()).await;
    phone.proxies.iter().for_each(Proxy::vanish);
    phone.dials.are_lost.store(true, Relaxed);
    phone.client.send(payment(900), drop);
    sleep(Duration::from_secs(8)).await;
    // The payment and two scouts, four further tries, four spare packets, one for each second, and three dials.
    let sent = phone.datagrams() + 2 * phone.dials.count();
    assert!(
        phone.dials.count() > 0 && sent <= 3 + 4 + 4 + 8 + 2 * 3,
        "{sent}"
    );
}

#[tokio::test]
async fn two_lost_requests_or_replies_in_a_row_bring_no_connection() {
    for (lose_up, lose_down) in [(vec![1, 2], vec![]), (vec![], vec![1, 2])] {
        let conditions = Conditions {
            lose_up,
            lose_down,
            ..Conditions::default()
        };
        let phone = Phone::meeting([Script::At(1), Script::At(1)], 0, conditions).await;
        for _ in 0..2 {
            phone.client.call(Call::TIP.at_least(0)).await.unwrap();
        }
        assert!(phone.datagrams() >= 4);
        assert_eq!(phone.dials.count(), 0);
    }
}

#[tokio::test]
async fn a_call_that_is_held_is_soon_probed_only_once_a_second() {
    let slow = Script::AnswersAfter(Duration::from_secs(8));
    let phone = Phone::meeting([slow], 0, Conditions::default()).await;
    phone.client.call(Call::TIP.at_least(0)).await.unwrap();
    assert!(phone.datagrams() <= 12, "{}", phone.datagrams());
    assert_eq!(phone.dials.count(), 0);
}

#[tokio::test]
async fn a_phone_whose_path_carries_probes_but_no_request_dials_and_remembers_to() {
    for call in [payment(900), Call::TIP.at_least(0).into()] {
        let conditions = Conditions {
            largest_up: Some(512),
            ..Conditions::default()
        };
        let phone = Phone::meeting([(); 6].map(|()| Script::Pays(9)), 0, conditions).await;
        let reply = timeout(Duration::from_secs(12), send(&phone.client, call)).await;
        assert_eq!(reply, Ok(receipt(9)));
        let learned = serde_json::json!(phone.client.take_learned());
        assert_eq!(learned["udp_is_sure"], false);
    }
}

#[tokio::test]
async fn a_phone_still_pays_where_udp_is_newly_blocked_and_its_gateway_is_gone() {
    let conditions = Conditions {
        blocks_udp: true,
        ..Conditions::default()
    };
    for call in [payment(900), Call::TIP.at_least(0).into()] {
        let phone = Phone::meeting([(); 3].map(|()| Script::Pays(9)), 0, conditions.clone()).await;
        phone.proxies[0].vanish();
        // Its budget would give it another dial only after that.
        let reply = timeout(Duration::from_secs(6), send(&phone.client, call)).await;
        assert_eq!(reply, Ok(receipt(9)));
    }
}

#[tokio::test]
async fn short_reads_that_get_through_do_not_keep_a_larger_request_from_a_session() {
    let narrow = Conditions {
        largest_up: Some(1000),
        ..Conditions::default()
    };
    let phone = Phone::meeting([Script::Pays(9)], 0, narrow).await;
    let reads = async {
        loop {
            sleep(Duration::from_secs(2)).await;
            _ = phone.client.call(Call::TIP.at_least(0)).await;
        }
    };
    let paid = timeout(Duration::from_secs(13), send(&phone.client, payment(3000)));
    tokio::select! {
        paid = paid => assert_eq!(paid, Ok(receipt(9))),
        () = reads => {}
    }
}
