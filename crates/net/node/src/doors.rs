//! A public port's UDP sockets, one for each door. The kernel deals the callers out among them by
//! address, so that all of one call's packets come to one door.

use std::{io, net::SocketAddr};

use anyhow::Result;
use futures::FutureExt;
use socket2::Socket;
use tally_api::serve::{DatagramServer, Handler};
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::{datagrams::DatagramSocket, threads};

/// A head start that finds no room is dropped. Its call follows on the session.
const HEAD_START_QUEUE: usize = 1024;

/// `SO_REUSEPORT` would let a second gateway bind the same port in silence. So the first socket offers
/// to share it only once it is bound, and another process's first socket fails as usual.
#[derive(Clone, Copy)]
pub(crate) enum Sharing {
    First,
    Further,
}

impl Sharing {
    pub fn bind(self, socket: &Socket, address: SocketAddr) -> io::Result<()> {
        socket.set_reuse_port(matches!(self, Self::Further))?;
        socket.bind(&address.into())?;
        socket.set_reuse_port(true)
    }
}

/// By door: what takes the packets that TLS hellos carry.
pub(crate) type HeadStarts = Vec<mpsc::Sender<Vec<u8>>>;

/// The doors serve datagrams until the guard is dropped.
pub(crate) fn open<H: Handler>(
    address: SocketAddr,
    doors: usize,
    datagrams: &DatagramServer<H, Option<crate::datagrams::Path>>,
) -> Result<(HeadStarts, DropGuard)> {
    let (mut head_starts, closed) = (Vec::new(), CancellationToken::new());
    let guard = closed.clone().drop_guard();
    for door in 0..doors {
        let sharing = match door {
            0 => Sharing::First,
            _ => Sharing::Further,
        };
        let (taker, from_hellos) = mpsc::channel(HEAD_START_QUEUE);
        let serving =
            DatagramSocket::bind(address, sharing)?.serve(datagrams.another_door(), from_hellos);
        let serving = closed.clone().run_until_cancelled_owned(serving);
        threads::at_door(door, Box::pin(serving.map(drop)));
        head_starts.push(taker);
    }
    Ok((head_starts, guard))
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use tally_api::{
        CallBody,
        datagram::{self, Kind, MAX_PACKET_BYTES, Packet},
        serve::Incoming,
    };
    use tally_protocol::hpke::SealingSecret;
    use tokio::net::{TcpListener, TcpStream, UdpSocket};
    use tokio_rustls::TlsConnector;

    use super::*;
    use crate::{
        Peer,
        listener::{self, Admit},
        testing::{TestAuthority, loopback_listener},
    };

    struct Refuser;

    impl Handler for Refuser {
        fn handle(self: &Arc<Self>, _: Vec<Incoming>) {}
    }

    fn secret() -> SealingSecret {
        SealingSecret::new(&[1; 32])
    }

    fn four_doors() -> (SocketAddr, TcpListener, DropGuard) {
        let port = loopback_listener().0;
        let address = port.local_addr().unwrap();
        let datagrams = DatagramServer::new(Arc::new(Refuser), secret(), Duration::ZERO);
        (address, port, open(address, 4, &datagrams).unwrap().1)
    }

    #[tokio::test]
    async fn a_second_gateway_cannot_bind_the_port_that_doors_share() {
        let (address, _port, _doors) = four_doors();
        assert!(crate::bind(address).is_err());
        assert!(DatagramSocket::bind(address, Sharing::First).is_err());
    }

    #[tokio::test]
    async fn every_door_gets_its_share_of_a_ports_connections() {
        let (authority, (port, address)) = (TestAuthority::new(), loopback_listener());
        let tls = authority.identity(Peer::gateway(0));
        let mut accepted =
            listener::accept(port, Vec::new(), &tls, Admit::Anyone(None), &[]).unwrap();
        let phone = TlsConnector::from(Arc::new(tls.client_config().unwrap()));
        let mut shares = [0; 4];
        for _ in 0..20 {
            let name = Peer::gateway(0).server_name().try_into().unwrap();
            let socket = TcpStream::connect(&address).await.unwrap();
            let _stream = phone.connect(name, socket).await.unwrap();
            shares[accepted.recv().await.unwrap().door % 4] += 1;
        }
        assert_eq!(shares, [5; 4]);
    }

    #[tokio::test]
    async fn a_recorded_request_is_taken_once_whichever_door_it_comes_to() {
        let (address, _port, _doors) = four_doors();
        let call = CallBody::GetHeader(Default::default()).into();
        let (sealed, _) = datagram::seal_request(&secret().public(), call, 1).unwrap();
        let request = datagram::split(Kind::Request, 1, 0, &sealed)
            .next()
            .unwrap();
        for copy in 0..40 {
            let phone = UdpSocket::bind("127.0.0.1:0").await.unwrap();
            phone.send_to(&request, address).await.unwrap();
            let mut answer = [0; MAX_PACKET_BYTES];
            let length = phone.recv(&mut answer).await.unwrap();
            let kind = Packet::decode(&answer[..length]).unwrap().kind;
            assert_eq!(kind == Kind::Received, copy == 0);
        }
    }
}
