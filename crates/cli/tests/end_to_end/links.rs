//! What a stranger's bytes can do to a real gateway.

use futures::{StreamExt, future::join_all, stream};
use tally_api::{
    Call, CallBody, MAX_MESSAGE_BYTES,
    datagram::{self, Kind, MAX_PACKET_BYTES, Packet},
    pb::{self, tally_client::TallyClient},
};
use tally_client::channel::public_channel;
use tally_node::Peer;
use tally_timing::SLOWEST_ANSWER;
use tokio::{net::UdpSocket, time::timeout};

use crate::harness::{Network, eventually};

/// Sends the packets from a new address, and returns what comes back before it is quiet.
async fn answers_to(gateway: &str, packets: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let socket = UdpSocket::bind("127.0.0.1:0").await.unwrap();
    for packet in packets {
        socket.send_to(packet, gateway).await.unwrap();
    }
    let (mut space, mut answers) = ([0; MAX_PACKET_BYTES], Vec::new());
    while let Ok(length) = timeout(SLOWEST_ANSWER, socket.recv(&mut space)).await {
        answers.push(space[..length.unwrap()].to_vec());
    }
    answers
}

fn kinds(answers: &[Vec<u8>]) -> Vec<Kind> {
    (answers.iter().map(|it| Packet::decode(it).unwrap().kind)).collect()
}

#[tokio::test]
async fn a_replayed_datagram_pays_once_and_shows_nothing_even_after_its_gateway_restarts() {
    let network = Network::start().await;
    let (payer, payee) = (network.account(), network.account());
    let (file, first_height) = (network.client_file(), network.tip().await.height);
    let gateway = &file.gateways[0];
    let packets_of = |call: Call| {
        let call = CallBody::from(call.at_least(0));
        let (sealed, _) = datagram::seal_request(&file.gateway_keys[0], call.into(), 1).unwrap();
        datagram::split(Kind::Request, 1, 0, &sealed).collect::<Vec<_>>()
    };
    let read = eventually("a read is answered", async || {
        let read = packets_of(Call::TIP);
        (kinds(&answers_to(gateway, &read).await).contains(&Kind::Reply)).then_some(read)
    })
    .await;
    let payment = payer.payment(&network.tip().await, &payee, 1);
    let pay = packets_of(network.prove(&payment));

    let at_once = join_all([(); 20].map(|()| answers_to(gateway, &pay))).await;
    let is_sent_away = |answers: &[Vec<u8>]| kinds(answers) == [Kind::UseSession];
    assert_eq!(at_once.iter().filter(|it| is_sent_away(it)).count(), 19);
    for restarts in [false, true] {
        if restarts {
            network.kill(Peer::gateway(0));
            network.start(Peer::gateway(0)).unwrap();
        }
        for packets in [&read, &pay] {
            let answered =
                async || Some(answers_to(gateway, packets).await).filter(|it| !it.is_empty());
            assert!(is_sent_away(
                &eventually("the gateway is up", answered).await
            ));
        }
    }

    // A copy that was proved and ordered again would show as a rejected entry.
    let tip = network
        .wait_for_height(network.tip().await.height + 8)
        .await;
    let mut ordered = 0;
    for height in first_height..=tip.height {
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
            directory: None,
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
