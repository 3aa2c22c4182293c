//! A program of its own, since the limit on open files is the whole process's.

#[path = "links/clock.rs"]
mod clock;
#[expect(dead_code, reason = "the other program uses the rest")]
#[path = "links/servers.rs"]
mod servers;

use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tally_client::{Client, Gateways, Link};

use crate::servers::{Network, Script, eventually, subscription};

const FILES: usize = 128;

/// Two subscriptions each would be more than a gateway has files for.
#[tokio::test]
async fn a_gateway_that_is_short_of_files_gives_up_second_subscriptions_for_first_ones() {
    let (before, current) = (getrlimit(Resource::Nofile), Some(FILES as u64));
    setrlimit(Resource::Nofile, Rlimit { current, ..before }).unwrap();
    let network = Network::serve([Script::Holds, Script::Holds]).await;
    setrlimit(Resource::Nofile, before).unwrap();
    let held = |gateway: usize| {
        let held = network.servers[gateway].held.lock();
        held.iter().filter(|it| !it.is_gone()).count()
    };
    let gateways = Gateways::new(&network.authority, &network.addresses, &network.keys).unwrap();
    let mut phones = Vec::new();
    for seed in 0..FILES as u64 {
        let learned = serde_json::from_value(serde_json::json!({ "seed": seed })).unwrap();
        let phone = Client::phone(&gateways, learned);
        phone.send(subscription().into(), |reply| panic!("{reply:?}"));
        eventually("it listens", || phone.is_up()).await;
        phone.expect_money(true);
        let has_tried = |it: &Link| it.is_up() || it.failure().is_some();
        eventually("it has tried both", || phone.links().iter().all(has_tried)).await;
        phones.push(phone);
    }
    assert!(phones.iter().all(Client::is_up));
    let counts = [held(0), held(1)];
    assert!(
        counts
            .iter()
            .all(|it| (FILES / 2..=FILES * 3 / 4).contains(it)),
        "{counts:?}"
    );
    network.back_end().await;

    // A phone reviews its subscriptions at each ping, and must not ask again each time.
    let refused = tally_node::metrics::counter("connections_refused", "");
    let before = refused.get();
    tokio::time::sleep(std::time::Duration::from_secs(11)).await;
    let (again, lacking) = (refused.get() - before, 2 * FILES - held(0) - held(1));
    assert!(again <= lacking as u64, "{again} refusals for {lacking}");
}
