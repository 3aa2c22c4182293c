//! A public port's sockets. Each door has its own for TCP and for UDP, and the kernel deals the
//! callers out among them by address, so that all of one call's packets come to one door.

use std::{convert::Infallible, io, net::SocketAddr};

use anyhow::Result;
use socket2::{SockRef, Socket};
use tally_api::serve::{DatagramServer, Handler};
use tokio::{net::TcpListener, runtime::Handle, sync::mpsc, task::JoinSet};

use crate::{
    datagrams::DatagramSocket,
    listener::{Listening, bind_with},
};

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

/// Gives each of `doors` its sockets on the port of `first`. They serve datagrams while the tasks last.
pub(crate) fn open<H: Handler>(
    first: TcpListener,
    doors: &[Handle],
    datagrams: &DatagramServer<H, Option<crate::datagrams::Path>>,
) -> Result<(Vec<Listening>, JoinSet<Infallible>)> {
    SockRef::from(&first).set_reuse_port(true)?;
    let (address, mut first) = (first.local_addr()?, Some(first.into_std()?));
    let (mut sockets, mut tasks) = (Vec::new(), JoinSet::new());
    for door in doors {
        let _watched_there = door.enter();
        let (listener, sharing) = match first.take() {
            Some(first) => (TcpListener::from_std(first)?, Sharing::First),
            None => (
                bind_with(address, |it, at| Sharing::Further.bind(it, at))?,
                Sharing::Further,
            ),
        };
        let (head_starts, from_hellos) = mpsc::channel(HEAD_START_QUEUE);
        let socket = DatagramSocket::bind(address, sharing)?;
        tasks.spawn(socket.serve(datagrams.another_door(), from_hellos));
        sockets.push(Listening {
            listener,
            accepts_on: door.clone(),
            sessions_on: door.clone(),
            head_starts: Some(head_starts),
        });
    }
    Ok((sockets, tasks))
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, time::Duration};

    use futures::future::select_all;
    use tally_api::{
        CallBody,
        datagram::{self, Kind, MAX_PACKET_BYTES, Packet},
        serve::Incoming,
    };
    use tally_protocol::hpke::SealingSecret;
    use tokio::net::{TcpStream, UdpSocket};

    use super::*;

    struct Refuser;

    impl Handler for Refuser {
        fn handle(self: &Arc<Self>, _: Vec<Incoming>) {}
    }

    fn secret() -> SealingSecret {
        SealingSecret::new(&[1; 32])
    }

    fn four_doors() -> (SocketAddr, Vec<Listening>, JoinSet<Infallible>) {
        let first = crate::testing::loopback_listener().0;
        let address = first.local_addr().unwrap();
        let datagrams = DatagramServer::new(Arc::new(Refuser), secret(), Duration::ZERO);
        let (sockets, tasks) = open(first, &vec![Handle::current(); 4], &datagrams).unwrap();
        (address, sockets, tasks)
    }

    #[tokio::test]
    async fn doors_share_a_ports_connections_and_a_second_gateway_cannot_bind_it() {
        let (address, sockets, _tasks) = four_doors();
        assert!(crate::bind(address).is_err());
        assert!(DatagramSocket::bind(address, Sharing::First).is_err());
        let mut accepted = [0; 4];
        for _ in 0..100 {
            let _phone = TcpStream::connect(address).await.unwrap();
            let accepts = sockets.iter().map(|it| Box::pin(it.listener.accept()));
            accepted[select_all(accepts).await.1] += 1;
        }
        assert!(!accepted.contains(&0), "{accepted:?}");
    }

    #[tokio::test]
    async fn a_recorded_request_is_taken_once_whichever_door_it_comes_to() {
        let (address, _sockets, _tasks) = four_doors();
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
