use std::io::Write;

use rustls::ClientConnection;
use tokio_rustls::TlsConnector;

use super::*;
use crate::testing::{TestAuthority, loopback_listener};

const AN_HOUR: Duration = Duration::from_secs(3600);

struct RationedPort {
    address: String,
    tls: Tls,
    accepted: mpsc::Receiver<Connection>,
}

impl RationedPort {
    /// It takes nothing before the test first waits.
    fn new(rest: fn(Duration) -> Duration) -> Self {
        let (port, address) = loopback_listener();
        let tls = TestAuthority::new().identity(Peer::gateway(0));
        let accepted =
            accept_resting(port, Vec::new(), &tls, Admit::Anyone(None), &[], rest).unwrap();
        Self {
            address,
            tls,
            accepted,
        }
    }

    fn say_hello(&self) -> std::net::TcpStream {
        let config = Arc::new(self.tls.client_config().unwrap());
        let (name, mut hello) = (Peer::gateway(0).server_name(), Vec::new());
        let mut client = ClientConnection::new(config, name.try_into().unwrap()).unwrap();
        client.write_tls(&mut hello).unwrap();
        let mut socket = std::net::TcpStream::connect(&self.address).unwrap();
        socket.write_all(&hello).unwrap();
        socket
    }

    async fn lets_a_phone_in(mut self) {
        let phone = TlsConnector::from(Arc::new(self.tls.client_config().unwrap()));
        let name = Peer::gateway(0).server_name().try_into().unwrap();
        let socket = TcpStream::connect(&self.address).await.unwrap();
        let shaken = timeout(HANDSHAKE_TIMEOUT, phone.connect(name, socket)).await;
        let _stream = shaken
            .expect("it is still waiting")
            .expect("it was turned away");
        self.accepted.recv().await.unwrap();
    }
}

#[tokio::test]
async fn those_who_left_the_queue_take_no_rest() {
    let port = RationedPort::new(|_| AN_HOUR);
    (0..20).for_each(|_| drop(port.say_hello()));
    port.lets_a_phone_in().await;
}

#[tokio::test]
async fn nor_do_those_who_are_found_gone_when_their_handshakes_turn_comes() {
    let port = RationedPort::new(|work| AN_HOUR * u32::from(work == HANDSHAKE_WORK));
    (0..20).for_each(|_| drop(port.say_hello()));
    port.lets_a_phone_in().await;
}
