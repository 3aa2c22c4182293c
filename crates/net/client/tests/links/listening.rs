//! What a phone's radio carries while it waits for money.

use std::time::Duration;

use tally_api::{Answer, MAX_WAIT_MS, NotesPage, Response};
use tally_node::testing::{Conditions, Proxy};
use tally_protocol::testing::TestNetwork;
use tokio::time::{advance, sleep};

use crate::servers::{Network, Script, eventually, subscription};

/// A ping at every step would be four times the limit.
const STEP: Duration = Duration::from_secs(30);
/// An empty message in a TLS record.
const PING_BYTES: usize = 27;
/// A message, its answer and an acknowledgement, each with IPv6 and TCP headers.
const HEADER_BYTES: usize = 3 * 72;
/// IPv6 and UDP.
const DATAGRAM_HEADER_BYTES: usize = 48;

fn empty_page() -> Response {
    let network = TestNetwork::default();
    let answer = Answer::Notes(NotesPage {
        tip: network.sign(network.genesis.header()),
        notes: Vec::new(),
        blocks: Vec::new(),
        next_position: 0,
        more: false,
    });
    Response::new(0, answer)
}

/// The clock jumps only once the bytes of an exchange have come back, as they would have by then.
#[tokio::test]
async fn a_whole_day_of_listening_takes_under_200_kb() {
    let network = Network::serve([Script::Holds]).await;
    let proxy = Proxy::to(&network.addresses[0], Conditions::default());
    let phone = network.phone(std::slice::from_ref(&proxy.address), None);
    let (held, hour) = (
        &network.servers[0].held,
        Duration::from_millis(MAX_WAIT_MS.into()),
    );
    let mut exchanges = 0;
    for _ in 0..24 {
        let wait = async {
            eventually("it is subscribed", || !held.lock().is_empty()).await;
            for _ in 0..hour.div_duration_f32(STEP) as u32 {
                let before = proxy.traffic().tcp_bytes;
                advance(STEP).await;
                sleep(Duration::from_millis(2)).await;
                let is_answered = || {
                    let traffic = proxy.traffic();
                    traffic.datagrams_down.len() == traffic.datagrams_up.len()
                };
                eventually("any probe is answered", is_answered).await;
                if proxy.traffic().tcp_bytes > before {
                    let is_answered = || proxy.traffic().tcp_bytes >= before + 2 * PING_BYTES;
                    eventually("the ping is answered", is_answered).await;
                    sleep(Duration::from_millis(2)).await;
                    exchanges += 1;
                }
            }
            held.lock().pop().unwrap().respond(Ok(empty_page()));
            exchanges += 1;
        };
        tokio::join!(phone.call(subscription()), wait).0.unwrap();
    }
    let probes = proxy.traffic().datagrams_up.len();
    let headers = exchanges * HEADER_BYTES + 2 * probes * DATAGRAM_HEADER_BYTES;
    let day = proxy.traffic().bytes() + headers;
    println!("{day} bytes in {exchanges} exchanges and {probes} probes");
    assert!(day < 200_000);
    assert_eq!(network.servers[0].calls.lock().len(), 24);
}
