//! Free loopback ports that stay ours while their node is down.

use std::{
    io,
    net::{Ipv4Addr, SocketAddr, UdpSocket},
};

use anyhow::{Result, bail};
use tokio::net::TcpSocket;

/// Below the range from which kernels pick the ports of outgoing connections.
const CANDIDATES: std::ops::Range<u16> = 10_000..32_000;
const TRIES: usize = 1000;
/// No node listens here, so a port can be reserved at this address even while its node runs.
const SPARE_LOOPBACK: Ipv4Addr = Ipv4Addr::new(127, 0, 84, 1);

/// Linux lets a node listen on a port that we have bound but do not listen on, if both sockets
/// allow reuse. Another cluster binds without allowing it, so it fails and picks another port.
#[derive(Default)]
pub(crate) struct Reservations(Vec<TcpSocket>);

impl Reservations {
    pub(crate) fn take_free_port(&mut self) -> Result<u16> {
        for _ in 0..TRIES {
            let port = rand::random_range(CANDIDATES);
            let address = (Ipv4Addr::LOCALHOST, port).into();
            // A gateway takes datagrams on the same number.
            if UdpSocket::bind(address).is_ok() && self.bind(address, false).is_ok() {
                return Ok(port);
            }
        }
        bail!("found no free port on loopback")
    }

    /// Takes a port that is ours already, even while its last connections linger.
    pub(crate) fn hold(&mut self, address: SocketAddr) -> io::Result<()> {
        self.bind(address, true)
    }

    fn bind(&mut self, address: SocketAddr, is_ours: bool) -> io::Result<()> {
        if cfg!(target_os = "linux") {
            self.bind_at((SPARE_LOOPBACK, address.port()).into(), is_ours)?;
        }
        self.bind_at(address, is_ours)
    }

    fn bind_at(&mut self, address: SocketAddr, is_ours: bool) -> io::Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(is_ours)?;
        socket.bind(address)?;
        socket.set_reuseaddr(true)?;
        if cfg!(target_os = "linux") {
            self.0.push(socket);
        }
        Ok(())
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn a_port_passes_from_one_holder_to_the_next_with_no_moment_at_which_it_is_free() {
        let (mut first, mut next) = (Reservations::default(), Reservations::default());
        let address = (Ipv4Addr::LOCALHOST, first.take_free_port().unwrap()).into();
        next.hold(address).unwrap();
        drop(first);
        assert!(Reservations::default().bind(address, false).is_err());
    }

    #[test]
    fn a_port_that_is_held_while_its_node_runs_is_not_free_once_the_node_stops() {
        let (mut first, mut next) = (Reservations::default(), Reservations::default());
        let address: SocketAddr = (Ipv4Addr::LOCALHOST, first.take_free_port().unwrap()).into();
        let node = std::net::TcpListener::bind(address).unwrap();
        next.hold(address).unwrap_err();
        drop((first, node));
        assert!(Reservations::default().bind(address, false).is_err());
    }
}
