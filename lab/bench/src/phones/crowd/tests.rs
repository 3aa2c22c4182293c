//! A phone in the crowd and one with the shipped client meet the same troubles, in virtual time.

use std::net::{TcpListener, TcpStream, UdpSocket};

use bytes::Bytes;
use tally_api::{
    Call,
    datagram::{Condition, Kind},
};
use tally_client::Client;

use super::*;

const ON: Connection = Connection {
    device: 7,
    life: 0,
    rtt_ms: 60,
    drift_ms: 0,
    expects_money: false,
};

/// How a gateway answers each packet.
type Manner = fn(&Packet) -> Option<Vec<u8>>;

fn signal(kind: Kind, to: &Packet) -> Option<Vec<u8>> {
    let (index, count, part) = (0, 1, &[0; 3][..]);
    Some(
        Packet {
            kind,
            index,
            count,
            part,
            ..*to
        }
        .encode(),
    )
}

const SILENT: Manner = |_| None;
const HOLDS: Manner = |it| signal(Kind::Received, it);
const WANTS_A_SESSION: Manner = |it| signal(Kind::UseSession, it);
const BUSY: Manner = |it| {
    let wait = it.wait(Condition::default(), Duration::from_millis(100));
    wait.or_else(|| signal(Kind::UseSession, it))
};

#[derive(Debug, PartialEq)]
enum Seen {
    /// `number` counts those that this gateway has seen.
    Packet {
        number: usize,
        copy: u16,
        bytes: usize,
    },
    Dial,
}

struct Gateway {
    udp: UdpSocket,
    tcp: TcpListener,
    manner: Manner,
    numbers: Vec<u64>,
    held: Vec<TcpStream>,
    seen: Vec<(Ms, Seen)>,
}

impl Gateway {
    fn new(manner: Manner) -> Self {
        let bind = || {
            let udp = UdpSocket::bind("127.0.0.1:0").unwrap();
            Some((TcpListener::bind(udp.local_addr().unwrap()).ok()?, udp))
        };
        let (tcp, udp) = std::iter::repeat_with(bind).flatten().next().unwrap();
        (tcp.set_nonblocking(true).and(udp.set_nonblocking(true))).unwrap();
        let (numbers, held, seen) = Default::default();
        Self {
            udp,
            tcp,
            manner,
            numbers,
            held,
            seen,
        }
    }

    fn serve(&mut self, now: Ms) {
        let mut space = [0; 1500];
        while let Ok((bytes, from)) = self.udp.recv_from(&mut space) {
            let packet @ Packet { call, copy, .. } = Packet::decode(&space[..bytes]).unwrap();
            self.numbers
                .extend((!self.numbers.contains(&call)).then_some(call));
            let number = self.numbers.iter().position(|&it| it == call).unwrap();
            self.seen.push((
                now,
                Seen::Packet {
                    number,
                    copy,
                    bytes,
                },
            ));
            if let Some(answer) = (self.manner)(&packet) {
                self.udp.send_to(&answer, from).unwrap();
            }
        }
        while let Ok((stream, _)) = self.tcp.accept() {
            self.held.push(stream);
            self.seen.push((now, Seen::Dial));
        }
    }
}

/// What each gateway sees of one payment in so many ms. The phone's thread rests for `stall` of them.
async fn play(
    manners: [Manner; 2],
    links: Links,
    is_in_crowd: bool,
    ms: Ms,
    stall: std::ops::Range<Ms>,
) -> [Vec<(Ms, Seen)>; 2] {
    let mut servers = manners.map(Gateway::new);
    let addresses = servers
        .each_ref()
        .map(|it| it.udp.local_addr().unwrap().to_string());
    let authority = rcgen::generate_simple_self_signed([]).unwrap().cert.pem();
    let keys = [1, 2].map(|it| SealingKey::from_secret(&[it; 32]));
    let gateways = Gateways::new(&authority, &addresses, &keys).unwrap();
    let gateways = gateways.with_patience_of_phones(links.patience());
    let visited = serde_json::json!({ "udp_is_sure": true, "zones_at": unix_time().as_secs() });
    let visited: Learned = serde_json::from_value(visited).unwrap();
    let body = CallBody::from(
        Call::Prove {
            intent: vec![1; 400].into(),
            sealed_witness: vec![2; 1200].into(),
            ticket: Bytes::new(),
            own_proof_ms: 0,
            anchor_height: None,
            patience_ms: 20_000,
        }
        .at_least(0),
    );
    let sockets = Arc::new(PhoneNetwork {
        network: Network::new(false).into(),
        device: ON.device,
        one_way: Duration::from_millis(ON.rtt_ms.into()) / 2,
    });
    let client = Client::phone_over(
        &gateways,
        visited.of_another(ON.device, ON.rtt_ms, 0),
        sockets,
    );
    let mut crowd = Crowd::start(&gateways, visited, links).await.unwrap();
    match is_in_crowd {
        true => crowd.call(ON, 1, body),
        false => _ = client.send(body, drop),
    }
    let start = Instant::now();
    for now in 1..ms {
        tokio::time::sleep_until(start + Duration::from_millis(now.into())).await;
        servers.iter_mut().for_each(|it| it.serve(now));
        if !stall.contains(&now) {
            crowd.turn();
        }
    }
    servers.map(|it| it.seen)
}

fn without_times(seen: [Vec<(Ms, Seen)>; 2], most: usize) -> [Vec<Seen>; 2] {
    seen.map(|it| it.into_iter().take(most).map(|it| it.1).collect())
}

#[tokio::test(start_paused = true)]
async fn in_trouble_a_phone_in_the_crowd_sends_what_the_shipped_client_does() {
    // Pauses are drawn at random, so each case is followed only as far as they cannot reorder it.
    for (name, manners, most) in [
        ("held", [HOLDS, HOLDS], 4),
        ("not answered", [SILENT, SILENT], 3),
        ("the other is dead", [SILENT, HOLDS], 3),
        ("its own is dead", [HOLDS, SILENT], 3),
        ("refused", [BUSY, BUSY], 8),
        ("sent to a session", [WANTS_A_SESSION, WANTS_A_SESSION], 3),
    ] {
        for old_links in [false, true] {
            let links = Links {
                old_links,
                block_udp: false,
            };
            let real = play(manners, links, false, 4000, 0..0).await;
            let crowds = play(manners, links, true, 4000, 0..0).await;
            let all = format!("{name}, {links:?}:\n{real:?}\n{crowds:?}");
            assert!(real[1][0].0.abs_diff(crowds[1][0].0) <= 3, "{all}");
            let (real, crowds) = (without_times(real, most), without_times(crowds, most));
            // Today's phone hands a refusal to its wallet, and sends nothing after its request.
            let sent = if name == "refused" && !old_links {
                2
            } else {
                most
            };
            assert!(real.iter().any(|it| it.len() == sent), "{all}");
            assert_eq!(real, crowds, "{all}");
        }
    }
}

#[tokio::test]
async fn every_call_on_a_shared_port_hears_that_its_gateways_port_is_closed() {
    let gateway = UdpSocket::bind("127.0.0.1:0").unwrap();
    let address = gateway.local_addr().unwrap().to_string();
    let (mut ports, mut refused) = (Ports::open(vec![&address]).await.unwrap(), Vec::new());
    drop(gateway);
    for number in 0..50 {
        let port = ports.next_to(0);
        ports.send(port, number, &Packet::probe(number, 0));
    }
    let deadline = Instant::now() + Duration::from_secs(30);
    while refused.len() < 50 && Instant::now() < deadline {
        tokio::task::yield_now().await;
        ports.receive(|it| refused.extend(it.packet.is_none().then_some(it.number)));
    }
    refused.sort_unstable();
    assert_eq!(refused, Vec::from_iter(0..50));
}

#[tokio::test(start_paused = true)]
async fn a_stall_of_its_thread_is_not_taken_for_the_gateways_silence() {
    let calm = play([HOLDS, HOLDS], Links::default(), true, 200, 0..0).await;
    let stalled = play([HOLDS, HOLDS], Links::default(), true, 3150, 35..3035).await;
    assert_eq!(
        without_times(stalled, usize::MAX),
        without_times(calm, usize::MAX)
    );
}

#[tokio::test(start_paused = true)]
async fn a_packet_that_a_stall_holds_back_brings_no_copy() {
    // The request is due on the wire at 30 ms, and leaves at 78.
    let calm = play([HOLDS, HOLDS], Links::default(), true, 200, 0..0).await;
    let stalled = play([HOLDS, HOLDS], Links::default(), true, 200, 29..78).await;
    assert_eq!(
        without_times(stalled, usize::MAX),
        without_times(calm, usize::MAX)
    );
}
