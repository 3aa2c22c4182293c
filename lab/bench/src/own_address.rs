//! On loopback, each of the generator's callers has an address of its own.
//!
//! From one address for all, Linux takes about a millisecond to find a free port once a gateway has
//! 14,000 connections, and a full gateway takes them all for one greedy caller's.

use std::{io, net::SocketAddr};

use futures::future::BoxFuture;
use tally_client::{
    names,
    sockets::{Datagrams, Sockets, Stream, System},
};
use tokio::net::{TcpSocket, UdpSocket};

/// The low 24 bits pick the address.
pub(crate) struct OwnAddress(pub u64);

impl OwnAddress {
    /// The two ends, if the gateway is on this machine.
    fn path_to(&self, gateway: &str) -> Option<(SocketAddr, SocketAddr)> {
        let ([.., high, middle, low], to) =
            (self.0.to_be_bytes(), gateway.parse::<SocketAddr>().ok()?);
        let from = ([127, 1 + high % 254, middle, low], 0).into();
        (cfg!(target_os = "linux") && to.is_ipv4() && to.ip().is_loopback()).then_some((from, to))
    }

    /// A socket for the gateway's first address.
    pub async fn udp(&self, gateway: &str) -> io::Result<UdpSocket> {
        let (from, to) = match self.path_to(gateway) {
            Some(ends) => ends,
            None => match names::resolve(gateway).await?.first() {
                Some(&to @ SocketAddr::V4(_)) => (([0; 4], 0).into(), to),
                Some(&to) => (([0u16; 8], 0).into(), to),
                None => return Err(io::ErrorKind::NotFound.into()),
            },
        };
        let socket = UdpSocket::bind(from).await?;
        socket.connect(to).await?;
        socket.writable().await?;
        Ok(socket)
    }
}

impl Sockets for OwnAddress {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let Some((from, to)) = self.path_to(address) else {
            return System.connect(address);
        };
        Box::pin(async move {
            let socket = TcpSocket::new_v4()?;
            socket.bind(from)?;
            socket.set_nodelay(true)?;
            socket.set_zero_linger()?;
            Ok(Box::new(socket.connect(to).await?) as _)
        })
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        if self.path_to(address).is_none() {
            return System.datagrams(address);
        }
        let (own, address) = (Self(self.0), address.to_owned());
        Box::pin(async move { Ok(Box::new(own.udp(&address).await?) as _) })
    }
}
