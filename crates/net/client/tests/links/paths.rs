//! What lies between a client and its server: name servers, load balancers and narrow tunnels.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tally_api::{
    Call,
    frames::SESSION_PROTOCOL,
    pb::{GetHeaderRequest, tally_client::TallyClient},
};
use tally_client::{
    Client, Dialer, Gateways, Learned, Link, Patience,
    channel::{Endpoint, HTTP2, KeepAlive},
    sockets::{Datagrams, PacketSize, Sockets, Stream, System},
};
use tally_node::{
    InternalServer, Peer, Role,
    testing::{Conditions, Proxy, TestAuthority, loopback_listener},
};
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::{
    clock,
    servers::{Network, Script, Server, eventually, payment, receipt, send},
};

type Opening<T> = BoxFuture<'static, io::Result<T>>;

/// The first of two name servers is silent.
struct SlowNames;

impl Sockets for SlowNames {
    fn resolve(&self, _: &str) -> Opening<()> {
        sleep(Duration::from_secs(5)).map(Ok).boxed()
    }

    fn connect(&self, address: &str) -> Opening<Box<dyn Stream>> {
        System.connect(address)
    }

    fn datagrams(&self, address: &str) -> Opening<Box<dyn Datagrams>> {
        System.datagrams(address)
    }
}

#[tokio::test]
async fn a_slow_look_up_fails_neither_a_session_nor_a_channel_between_servers() {
    clock::run_in_step();
    let (authority, (listener, address)) = (TestAuthority::new(), loopback_listener());
    let server = InternalServer::new(&authority.identity(Peer::replica(0)))
        .calls(Server::new(Script::At(1)), &[Role::Gateway]);
    tokio::spawn(server.serve(listener, CancellationToken::new()));
    let gateway = authority.identity(Peer::gateway(0));
    let dialer = |protocol: &[u8]| {
        let mut tls = gateway.client_config().unwrap();
        tls.alpn_protocols = vec![protocol.to_vec()];
        let name = Peer::replica(0).server_name();
        let dialer = Dialer::new(&address, &name, tls.into(), gateway.trust());
        dialer.unwrap().over(Arc::new(SlowNames))
    };
    let link = Link::new(dialer(SESSION_PROTOCOL), Patience::SERVER);
    let endpoint = Endpoint::new(dialer(HTTP2), KeepAlive::BETWEEN_SERVERS).unwrap();
    let mut channel = TallyClient::new(endpoint.connect_lazy());
    let comes_up = eventually("the session opens", || {
        assert_eq!(link.failure(), None);
        link.is_up()
    });
    let (header, ()) = tokio::join!(channel.get_header(GetHeaderRequest::default()), comes_up);
    header.unwrap();
    link.call(Call::TIP.at_least(0)).await.unwrap();
    assert!(link.round_trip() < Duration::from_millis(100));
}

/// Sends each connection one of two ways, by its number and its packets. Neither takes UDP.
struct Fork {
    ways: [Proxy; 2],
    choose: fn(usize, PacketSize) -> usize,
    dialled: AtomicUsize,
}

impl Sockets for Fork {
    fn connect(&self, address: &str) -> Opening<Box<dyn Stream>> {
        self.connect_with(address, PacketSize::Largest)
    }

    fn connect_with(&self, _: &str, packets: PacketSize) -> Opening<Box<dyn Stream>> {
        let way = (self.choose)(self.dialled.fetch_add(1, Relaxed), packets);
        System.connect(&self.ways[way].address)
    }

    fn datagrams(&self, _: &str) -> Opening<Box<dyn Datagrams>> {
        System.datagrams(&self.ways[0].address)
    }
}

/// The phone is given so many addresses.
async fn phone_before_a_fork(
    addresses: usize,
    script: Script,
    choose: fn(usize, PacketSize) -> usize,
) -> (Client, Arc<Fork>, Network) {
    let network = Network::serve([script]).await;
    let conditions = Conditions {
        blocks_udp: true,
        ..Conditions::default()
    };
    let ways = [(); 2].map(|()| Proxy::to(&network.addresses[0], conditions.clone()));
    let listed = ways.each_ref().map(|it| it.address.clone());
    let gateways = Gateways::new(&network.authority, &listed[..addresses], &network.keys);
    let fork = Arc::new(Fork {
        ways,
        choose,
        dialled: 0.into(),
    });
    let phone = Client::phone_over(&gateways.unwrap(), Learned::default(), fork.clone());
    (phone, fork, network)
}

async fn ms_to_pay(phone: &Client) -> u128 {
    let start = Instant::now();
    assert_eq!(send(phone, payment(900)).await, receipt(9));
    start.elapsed().as_millis()
}

#[tokio::test]
async fn a_hung_gateway_behind_a_balancer_costs_about_a_second() {
    for has_session in [false, true] {
        let (phone, balancer, _network) =
            phone_before_a_fork(1, Script::Pays(9), |number, _| number % 2).await;
        if has_session {
            ms_to_pay(&phone).await;
        }
        balancer.ways[0].vanish();
        let took = ms_to_pay(&phone).await;
        assert!(took < 1000, "{took} ms");
        assert_eq!(balancer.dialled.load(Relaxed), 2);
    }
}

#[tokio::test]
async fn a_phone_dials_a_hung_balancer_only_as_often_as_its_budget_allows() {
    let (phone, balancer, _network) = phone_before_a_fork(1, Script::Pays(9), |_, _| 0).await;
    balancer.ways[0].vanish();
    phone.send(payment(900), drop);
    sleep(Duration::from_secs(4)).await;
    assert_eq!(balancer.dialled.load(Relaxed), 3);
}

#[tokio::test]
async fn a_phone_gets_through_a_path_that_carries_only_the_smallest_packets() {
    for (addresses, limit_ms) in [(1, 1000), (2, 3000)] {
        let fits = |_, packets| usize::from(packets == PacketSize::Smallest);
        let (phone, path, _network) = phone_before_a_fork(addresses, Script::Pays(9), fits).await;
        path.ways[0].vanish();
        let took = ms_to_pay(&phone).await;
        assert!(took < limit_ms, "{took} ms");
    }
}

#[tokio::test]
async fn sessions_that_fall_silent_in_turn_are_called_a_black_hole() {
    let (phone, path, network) = phone_before_a_fork(1, Script::Holds, |_, _| 0).await;
    let link = &phone.links()[0];
    phone.send(payment(20_000), drop);
    for sessions in 1..=2 {
        eventually("the call arrives", || {
            network.servers[0].calls.lock().len() == sessions
        })
        .await;
        assert_eq!(link.black_hole_age(), None);
        path.ways[0].forget_connections();
    }
    eventually("it is noticed", || link.black_hole_age().is_some()).await;
}
