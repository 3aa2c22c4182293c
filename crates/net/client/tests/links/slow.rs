//! Slow links are slow, not broken.

use std::time::Duration;

use tally_api::{Call, CallBody, ReplyBody, pb::tally_client::TallyClient};
use tally_client::Client;
use tally_node::{
    InternalServer, Peer, Role,
    testing::{Conditions, Proxy, TestAuthority, loopback_listener},
};
use tally_timing::{SLOWEST_BYTES_PER_SECOND, SLOWEST_ROUND_TRIP};
use tokio_util::sync::CancellationToken;

use crate::{
    clock,
    servers::{Network, Script, Server, payment, receipt, send, serve_on_a_thread},
};

/// Each takes 15 s on the slowest link, which outlasts every time-out.
const LARGE: usize = 120_000;

fn slowest(blocks_udp: bool) -> Conditions {
    Conditions {
        round_trip: SLOWEST_ROUND_TRIP,
        bytes_per_second: Some(SLOWEST_BYTES_PER_SECOND as u32),
        blocks_udp,
        ..Conditions::default()
    }
}

/// Makes the calls in turn through the slowest link, with three gateways to be tempted by.
/// Returns the bytes moved and the calls served.
async fn moved(
    client: fn(&Network, &[String]) -> Client,
    blocks_udp: bool,
    calls: Vec<CallBody>,
    reply_bytes: usize,
) -> (usize, usize) {
    let network = Network::serve([(); 3].map(|()| Script::Pays(reply_bytes))).await;
    let proxy = |address: &String| Proxy::to(address, slowest(blocks_udp));
    let proxies: Vec<_> = network.addresses.iter().map(proxy).collect();
    let addresses: Vec<_> = proxies.iter().map(|it| it.address.clone()).collect();
    let client = client(&network, &addresses);
    for call in calls {
        assert!(send(&client, call).await == receipt(reply_bytes));
    }
    let served = network.servers.iter().map(|it| it.calls.lock().len()).sum();
    (proxies.iter().map(|it| it.traffic().bytes()).sum(), served)
}

fn new_phone(network: &Network, addresses: &[String]) -> Client {
    network.phone(addresses, None)
}

fn back_end(network: &Network, addresses: &[String]) -> Client {
    Client::to_gateways(&network.authority, addresses).unwrap()
}

fn history() -> CallBody {
    CallBody::GetTransactions(tally_api::pb::GetTransactionsRequest {
        account: vec![0; 32].into(),
        ..Default::default()
    })
}

#[tokio::test]
async fn a_large_call_or_reply_crosses_the_slowest_link_once() {
    let mut cases = Vec::new();
    for client in [new_phone, back_end] {
        cases.push(moved(client, false, vec![payment(LARGE)], 100));
        cases.push(moved(client, false, vec![history()], LARGE));
    }
    for (bytes, served) in futures::future::join_all(cases).await {
        assert!(
            bytes < LARGE * 9 / 8 && served == 1,
            "{bytes} bytes, {served} calls"
        );
    }
}

#[tokio::test]
async fn a_large_mailbox_that_was_asked_for_by_datagram_crosses_the_slowest_link_once() {
    let cases = [false, true].map(|blocks_udp| {
        moved(
            new_phone,
            blocks_udp,
            vec![Call::TIP.at_least(0).into()],
            LARGE,
        )
    });
    for (bytes, _) in futures::future::join_all(cases).await {
        assert!(bytes < LARGE * 5 / 4, "{bytes}");
    }
}

#[tokio::test]
async fn a_phone_that_knows_its_link_is_slow_sends_each_payment_once() {
    let phone = |network: &Network, addresses: &[String]| network.phone(addresses, Some(3000));
    let (bytes, served) = moved(phone, false, vec![payment(1000); 3], 1000).await;
    // Each receipt is sent twice.
    assert!(
        bytes < 3 * 3000 * 3 / 2 && served == 3,
        "{bytes} bytes, {served} calls"
    );
}

#[tokio::test]
async fn a_phone_that_does_not_know_its_link_is_slow_learns_it_from_one_payment() {
    let payments = |count| moved(new_phone, false, vec![payment(1000); count], 1000);
    let ((first, first_served), (three, served)) = tokio::join!(payments(1), payments(3));
    assert_eq!((first_served, served), (1, 3));
    // The first also says hello to each gateway.
    assert!(
        first < 3300 + 3 * 1000 && three - first < 2 * 3300 * 9 / 8,
        "{first}, {three}"
    );
}

/// A message takes 8 s each way. The keep-alives on both sides are far shorter.
#[tokio::test]
async fn a_large_message_crosses_a_slow_link_between_servers() {
    const BYTES: usize = 400_000;
    clock::run_in_step();
    let authority = TestAuthority::new();
    let (listener, address) = loopback_listener();
    let server = InternalServer::new(&authority.identity(Peer::replica(0)))
        .calls(Server::new(Script::Pays(BYTES)), &[Role::Gateway]);
    tokio::spawn(server.serve(listener, CancellationToken::new()));
    let conditions = Conditions {
        round_trip: Duration::from_millis(200),
        bytes_per_second: Some(50_000),
        ..Conditions::default()
    };
    let proxies = [(); 2].map(|()| Proxy::to(&address, conditions.clone()));
    let gateway = authority.identity(Peer::gateway(0));
    let over_grpc = async {
        let channel = gateway
            .channel(Peer::replica(0), &proxies[0].address)
            .unwrap();
        let CallBody::Prove(call) = payment(BYTES) else {
            unreachable!()
        };
        ReplyBody::Outcome(
            TallyClient::new(channel)
                .prove(call)
                .await
                .unwrap()
                .into_inner(),
        )
    };
    let on_a_session = async {
        let link = gateway.replica_link(0, &proxies[1].address).unwrap();
        link.wait_until_up().await;
        link.call_raw(payment(BYTES)).await
    };
    let replies = tokio::join!(over_grpc, on_a_session);
    assert!(replies == (receipt(BYTES), receipt(BYTES)));
    assert!(
        proxies
            .iter()
            .all(|it| it.traffic().bytes() < 2 * BYTES * 9 / 8)
    );
}

#[tokio::test]
async fn a_channel_between_servers_ends_when_its_server_freezes() {
    let (authority, (listener, address)) = (TestAuthority::new(), loopback_listener());
    let (_thaw, frozen) = std::sync::mpsc::channel();
    let server = InternalServer::new(&authority.identity(Peer::replica(0))).calls(
        Server::new(Script::Freezes(frozen.into())),
        &[Role::Gateway],
    );
    let listener = listener.into_std().unwrap();
    let serving = async {
        server
            .serve(listener.try_into().unwrap(), CancellationToken::new())
            .await
    };
    serve_on_a_thread(serving);
    let channel = authority
        .identity(Peer::gateway(0))
        .channel(Peer::replica(0), &address);
    let ended = TallyClient::new(channel.unwrap())
        .get_header(tally_api::pb::GetHeaderRequest::default())
        .await;
    assert!(format!("{ended:?}").contains("gone silent"), "{ended:?}");
}
