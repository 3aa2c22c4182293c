//! What a stranger's bytes can do to a real gateway.

use futures::{StreamExt, future::join_all, stream};
use tally_api::{
    Answer, MAX_MESSAGE_BYTES,
    datagram::{self, Kind, MAX_PACKET_BYTES, Packet, Parts, ReplyKey},
    pb::{self, tally_client::TallyClient},
};
use tally_client::channel::public_channel;
use tally_node::Peer;
use tally_protocol::{Outcome, Receipt};
use tally_timing::SLOWEST_ANSWER;
use tokio::{net::UdpSocket, time::timeout};

use crate::harness::{Network, eventually};

/// Sends the same packets from a new address until they bring a receipt.
async fn replay(gateway: &str, packets: &[Vec<u8>], key: &ReplyKey) -> Box<Receipt> {
    let ask = async || {
        let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        for packet in packets {
            socket.send_to(packet, gateway).await.unwrap();
        }
        let (mut space, mut parts) = ([0; MAX_PACKET_BYTES], Parts::default());
        loop {
            let length = timeout(SLOWEST_ANSWER, socket.recv(&mut space))
                .await
                .ok()?
                .unwrap();
            let packet = Packet::decode(&space[..length]).unwrap();
            if packet.kind == Kind::Reply
                && let Some(sealed) = parts.add(&packet)
            {
                return match key.open(&sealed).unwrap().into_response().ok()?.answer {
                    Answer::Outcome(Outcome::Committed(receipt)) => Some(receipt),
                    _ => None,
                };
            }
        }
    };
    eventually("the datagram brings a receipt", ask).await
}

#[tokio::test]
async fn a_replayed_datagram_pays_once_even_after_its_gateway_restarts() {
    let network = Network::start().await;
    let (payer, payee) = (network.account(), network.account());
    let payment = payer.payment(&network.tip().await, &payee, 1);
    let (file, call) = (network.client_file(), network.prove(&payment).at_least(0));
    let (sealed, key) = datagram::seal_request(&file.gateway_keys[0], call.into(), 1).unwrap();
    let packets: Vec<_> = datagram::split(Kind::Request, 1, 0, &sealed).collect();
    let replay = || replay(&file.gateways[0], &packets, &key);

    let mut receipts = join_all([(); 20].map(|()| replay())).await;
    receipts.push(replay().await);
    network.kill(Peer::gateway(0));
    network.start(Peer::gateway(0)).unwrap();
    receipts.push(replay().await);

    let height = receipts[0].height();
    assert!(receipts.iter().all(|it| it.height() == height));
    // A copy that was proved and ordered again would show as a rejected entry.
    let tip = network
        .wait_for_height(network.tip().await.height + 8)
        .await;
    let mut ordered = 0;
    for height in height..=tip.height {
        let entries = network.reader.block(height).await.unwrap().entries;
        ordered += entries
            .iter()
            .map(|it| it.entry.intents().len())
            .sum::<usize>();
    }
    assert_eq!(ordered, 1);
    network.finish().await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn full_messages_of_empty_calls_take_little_of_a_gateway_s_memory() {
    let network = Network::start().await;
    let (file, pid) = (
        network.client_file(),
        network.pid(Peer::gateway(0)).unwrap(),
    );
    let peak_mb = || {
        let status = std::fs::read_to_string(format!("/proc/{pid}/status")).unwrap();
        let line = status
            .lines()
            .find(|line| line.starts_with("VmHWM"))
            .unwrap();
        line.split_whitespace()
            .nth(1)
            .unwrap()
            .parse::<u64>()
            .unwrap()
            >> 10
    };
    let before = peak_mb();
    let mut sessions = Vec::new();
    for _ in 0..3 {
        let calls = vec![pb::Call::default(); MAX_MESSAGE_BYTES / 2];
        let message = stream::iter([pb::Calls {
            calls,
            cancel: Vec::new(),
        }])
        .chain(stream::pending());
        let channel = public_channel(&file.authority_pem, &file.gateways[0]).unwrap();
        let mut replies = TallyClient::new(channel)
            .session(message)
            .await
            .unwrap()
            .into_inner();
        assert!(replies.message().await.unwrap().is_some());
        sessions.push(replies);
    }
    let (mut payer, payee) = (network.account(), network.account());
    network.pay(&mut payer, &payee, 1).await;
    println!("from {before} MB to {} MB", peak_mb());
    assert!(peak_mb() - before < 150);
    network.finish().await;
}
