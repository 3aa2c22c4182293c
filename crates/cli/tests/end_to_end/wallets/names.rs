//! Gateways that a wallet knows by name. `resolver.c` answers the wallet's look-ups.

use std::{net::SocketAddr, time::Duration};

use tally_node::Peer;
use tokio::{
    net::{TcpSocket, TcpStream, UdpSocket},
    process::Command,
    time::timeout,
};

use super::{Person, Town};
use crate::harness::{Ran, TALLY, text};

const NAME: &str = "gateway.test";
const GATEWAY: Peer = Peer::gateway(0);

impl Town {
    fn gateways_port(&self) -> u16 {
        let layout = self.network.operator().layout();
        layout.place(GATEWAY).unwrap().port.unwrap()
    }

    /// Pays through one gateway, once for each list of addresses that its name has.
    async fn pay_by_name(&self, payer: &Person, answers: &[&[&str]]) {
        let (mut file, path) = (self.network.client_file(), self.path("named.json"));
        file.gateways = vec![format!("{NAME}:{}", self.gateways_port())];
        file.gateway_keys.truncate(1);
        file.write(&path).unwrap();
        let payee = self.person("payee").await;
        payer.json(&["network", text(&path)]).await;
        let source = self.write("resolver.c", include_str!("resolver.c"));
        let (mut gcc, resolver) = (Command::new("gcc"), self.path("resolver.so"));
        gcc.args(["-shared", "-fPIC", &source, "-ldl", "-o", text(&resolver)]);
        Ran(gcc.output().await.unwrap()).success();
        for (count, addresses) in (1..).zip(answers) {
            let key = format!("payment-{count}");
            let mut pay = Command::new(TALLY);
            pay.args([
                "wallet",
                "-w",
                text(&payer.file),
                "pay",
                &payee.address,
                "5",
                "--key",
                &key,
            ])
            .env("LD_PRELOAD", &resolver)
            .envs(["FIRST_ADDRESS", "SECOND_ADDRESS"].iter().zip(*addresses));
            Ran(pay.kill_on_drop(true).output().await.unwrap()).success();
            assert_eq!(payee.money().await, [0, 5 * count, 0]);
        }
    }
}

#[tokio::test]
async fn a_name_whose_first_address_is_silent_is_paid_through() {
    let (town, issuer) = Town::start().await;
    let first = SocketAddr::from(([127, 0, 0, 2], town.gateways_port()));
    let datagrams = UdpSocket::bind(first).await.unwrap();
    // A listener whose queue is full does not answer.
    let socket = TcpSocket::new_v4().unwrap();
    socket.bind(first).unwrap();
    let (_listener, mut queue) = (socket.listen(1).unwrap(), Vec::new());
    while let Ok(stream) = timeout(Duration::from_millis(300), TcpStream::connect(first)).await {
        queue.push(stream.unwrap());
    }
    town.pay_by_name(&issuer, &[&["127.0.0.2", "127.0.0.1"]])
        .await;
    datagrams.try_recv(&mut [0]).expect("it was tried");
    town.network.finish().await;
}

#[tokio::test]
async fn a_name_whose_only_address_is_of_ipv6_is_paid_through() {
    if std::net::TcpListener::bind("[::1]:0").is_err() {
        return eprintln!("this machine has no IPv6");
    }
    let (town, issuer) = Town::start().await;
    let network = &town.network;
    let place = network.operator().layout().place(GATEWAY).unwrap();
    let named = place.on_host(NAME).unwrap();
    let mut folder = network.folder(GATEWAY).unwrap();
    folder.config.listen = Some(named.listen_on(town.gateways_port()));
    folder.save_config().unwrap();
    network.restart(GATEWAY).await.unwrap();
    town.pay_by_name(&issuer, &[&["::1"]]).await;
    town.network.finish().await;
}

#[tokio::test]
async fn a_wallet_that_has_paid_before_pays_while_no_name_server_answers() {
    let (town, issuer) = Town::start().await;
    town.pay_by_name(&issuer, &[&["127.0.0.1"], &[]]).await;
    town.network.finish().await;
}
