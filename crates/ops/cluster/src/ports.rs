//! Free loopback ports that stay ours while their node is down.

use std::net::{Ipv4Addr, SocketAddr};

use anyhow::{Result, bail};
use tokio::net::TcpSocket;

/// Below the range from which kernels pick the ports of outgoing connections.
const CANDIDATES: std::ops::Range<u16> = 10_000..32_000;
const TRIES: usize = 1000;

/// Linux lets a node listen on a port that we have bound but do not listen on, if both sockets
/// allow reuse. Another cluster binds without allowing it, so it fails and picks another port.
#[derive(Default)]
pub(crate) struct Reservations(Vec<TcpSocket>);

impl Reservations {
    pub(crate) fn take_free_port(&mut self) -> Result<u16> {
        for _ in 0..TRIES {
            let port = rand::random_range(CANDIDATES);
            if self.hold((Ipv4Addr::LOCALHOST, port).into()).is_ok() {
                return Ok(port);
            }
        }
        bail!("found no free port on loopback")
    }

    pub(crate) fn hold(&mut self, address: SocketAddr) -> std::io::Result<()> {
        let socket = TcpSocket::new_v4()?;
        socket.bind(address)?;
        socket.set_reuseaddr(true)?;
        if cfg!(target_os = "linux") {
            self.0.push(socket);
        }
        Ok(())
    }
}
