use std::sync::Arc;

use tally_api::serve::{Handler, Incoming};
use tally_client::channel::public_channel;
use tally_node::{
    InternalServer, Peer, Role, Scraper, monitor, serve_public,
    testing::{TestAuthority, loopback_listener},
};
use tally_protocol::{hpke::SealingSecret, testing::key};
use tokio_util::sync::CancellationToken;
use tonic::{Request, Status, service::Routes, transport::Channel};
use tonic_health::{
    pb::{HealthCheckRequest, health_client::HealthClient},
    server::health_reporter,
};

struct NoCalls;

impl Handler for NoCalls {
    fn handle(self: &Arc<Self>, _: Vec<Incoming>) {}
}

async fn call(channel: Channel) -> Result<(), Status> {
    let request = Request::new(HealthCheckRequest::default());
    HealthClient::new(channel).check(request).await.map(drop)
}

fn replica_for_gateways(authority: &TestAuthority) -> String {
    let (listener, address) = loopback_listener();
    let server = InternalServer::new(&authority.identity(Peer::replica(1)))
        .service(health_reporter().1, &[Role::Gateway]);
    tokio::spawn(server.serve(listener, CancellationToken::new()));
    address
}

#[tokio::test]
async fn a_service_admits_only_its_roles() {
    let authority = TestAuthority::new();
    let address = replica_for_gateways(&authority);
    for role in Role::ALL {
        let tls = authority.identity(Peer::new(role, 0));
        let answer = call(tls.channel(Peer::replica(1), &address).unwrap()).await;
        assert_eq!(answer.is_ok(), role == Role::Gateway, "{role}: {answer:?}");
    }
}

#[tokio::test]
async fn a_certificate_from_another_network_is_refused() {
    let authority = TestAuthority::new();
    let address = replica_for_gateways(&authority);
    let other = TestAuthority::new().identity(Peer::gateway(0));
    let trusting = authority.certificate_pem();
    let tls = tally_node::Tls::new(trusting, other.certificate());
    assert!(
        call(tls.unwrap().channel(Peer::replica(1), &address).unwrap())
            .await
            .is_err()
    );
}

#[tokio::test]
async fn a_client_refuses_a_server_with_another_role_or_index() {
    let authority = TestAuthority::new();
    let address = replica_for_gateways(&authority);
    let gateway = authority.identity(Peer::gateway(0));
    for expected in [Peer::replica(0), Peer::dispatcher(1)] {
        assert!(
            call(gateway.channel(expected, &address).unwrap())
                .await
                .is_err()
        );
    }
}

#[tokio::test]
async fn a_wallet_needs_no_certificate_but_talks_only_to_gateways() {
    let authority = TestAuthority::new();
    for server in [Peer::gateway(3), Peer::prover(0)] {
        let (listener, address) = loopback_listener();
        let tls = authority.identity(server);
        let routes = Routes::new(health_reporter().1);
        tokio::spawn(async move {
            let (secret, stop) = (SealingSecret::new(&[1; 32]), CancellationToken::new());
            serve_public(&tls, secret, Arc::new(NoCalls), routes, listener, stop).await
        });
        let answer = call(public_channel(authority.certificate_pem(), &address).unwrap()).await;
        assert_eq!(
            answer.is_ok(),
            server.role == Role::Gateway,
            "{server}: {answer:?}"
        );
    }
}

/// Keeps every call, and answers none.
#[derive(Default)]
struct Holder(parking_lot::Mutex<Vec<Incoming>>, tokio::sync::Notify);

impl Handler for Holder {
    fn handle(self: &Arc<Self>, calls: Vec<Incoming>) {
        self.0.lock().extend(calls);
        self.1.notify_one();
    }
}

#[tokio::test]
async fn a_grpc_connection_carries_thousands_of_calls_after_many_were_cancelled_at_once() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    const CALLS: usize = 2000;
    let (tls, holder) = (
        TestAuthority::new().identity(Peer::gateway(0)),
        Arc::<Holder>::default(),
    );
    let mut config = tls.client_config().unwrap();
    config.alpn_protocols = vec![b"h2".into()];
    let ((listener, address), handler) = (loopback_listener(), holder.clone());
    tokio::spawn(async move {
        let (secret, stop) = (SealingSecret::new(&[1; 32]), CancellationToken::new());
        serve_public(&tls, secret, handler, Routes::default(), listener, stop).await
    });
    let socket = tokio::net::TcpStream::connect(address).await.unwrap();
    let name = tally_client::GATEWAY_NAME.try_into().unwrap();
    let connector = tokio_rustls::TlsConnector::from(Arc::new(config));
    let mut stream = connector.connect(name, socket).await.unwrap();

    let frame = |kind: u8, flags: u8, stream: usize, body: &[u8]| {
        let (length, stream) = (
            (body.len() as u32).to_be_bytes(),
            (stream as u32).to_be_bytes(),
        );
        [&length[1..], &[kind, flags], &stream, body].concat()
    };
    // POST, https and the path.
    let headers = b"\x83\x87\x04\x19/tally.v1.Tally/GetHeader";
    let mut bytes = [
        &b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n"[..],
        &frame(4, 0, 0, &[]),
    ]
    .concat();
    for number in 0..100 + CALLS {
        bytes.extend(frame(1, 4, 2 * number + 1, headers));
        bytes.extend(match number {
            ..100 => frame(3, 0, 2 * number + 1, &8_u32.to_be_bytes()),
            _ => frame(0, 1, 2 * number + 1, &[0; 5]),
        });
    }
    stream.write_all(&bytes).await.unwrap();
    stream.flush().await.unwrap();
    let all_came = async {
        while holder.0.lock().len() < CALLS {
            holder.1.notified().await;
        }
    };
    let refused = async {
        loop {
            let mut head = [0; 9];
            stream.read_exact(&mut head).await.unwrap();
            let mut body = vec![0; u32::from_be_bytes([0, head[0], head[1], head[2]]) as usize];
            stream.read_exact(&mut body).await.unwrap();
            // RST_STREAM or GOAWAY.
            if matches!(head[3], 3 | 7) {
                return (head, body);
            }
        }
    };
    tokio::select! {
        () = all_came => {}
        frame = refused => panic!("the server sent {frame:?}"),
    }
}

#[tokio::test]
async fn metrics_off_loopback_are_only_for_monitors_and_operators() {
    let authority = TestAuthority::new();
    let (node, (listener, address)) = (Peer::prover(4), loopback_listener());
    let tls = authority.identity(node);
    tokio::spawn(async move { monitor::serve_mutual_tls(listener, &tls).await });
    for role in Role::ALL {
        let scraper = Scraper::new(&authority.identity(Peer::new(role, 0))).unwrap();
        let answer = scraper.get(node, &address, false, "/metrics").await;
        assert_eq!(
            answer.is_ok(),
            matches!(role, Role::Monitor | Role::Operator),
            "{role}"
        );
        assert!(
            scraper.status(node, &address, true).await.is_err(),
            "it answered plain HTTP"
        );
    }
}

#[tokio::test]
async fn revoking_a_key_ends_its_holders_connection_and_refuses_new_ones() {
    let (authority, (listener, address)) = (TestAuthority::new(), loopback_listener());
    let replica = authority.identity(Peer::replica(0));
    let server = InternalServer::new(&replica).service(health_reporter().1, &[Role::Gateway]);
    tokio::spawn(server.serve(listener, CancellationToken::new()));
    let [stolen, honest] = [0, 1].map(|index| {
        let tls = authority.identity_tied_to(Peer::gateway(index.into()), key(index).public());
        tls.channel(Peer::replica(0), &address).unwrap()
    });
    call(stolen.clone()).await.unwrap();

    replica.refuse_key(key(0).public());
    for _ in 0..3 {
        assert!(call(stolen.clone()).await.is_err());
    }
    call(honest).await.unwrap();
}
