//! TCP and UDP.

use std::{
    io,
    os::fd::AsRawFd,
    task::{Context, Poll},
};

use futures::future::BoxFuture;
use tokio::{
    io::ReadBuf,
    net::{TcpSocket, TcpStream, UdpSocket},
};

use super::{Datagrams, PacketSize, Sockets, Stream, race};
use crate::names;

/// A connection to whichever address of `host:port` answers first.
pub async fn connect(address: &str, packets: PacketSize) -> io::Result<TcpStream> {
    let addresses = race::interleave(names::resolve(address).await?);
    let stream = race::connect(addresses, packets).await?;
    stream.set_nodelay(true)?;
    Ok(stream)
}

/// The operating system's sockets.
pub struct System;

impl Sockets for System {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        self.connect_with(address, PacketSize::Largest)
    }

    fn connect_with(
        &self,
        address: &str,
        packets: PacketSize,
    ) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let address = address.to_owned();
        Box::pin(async move {
            let stream = connect(&address, packets).await?;
            // What an abandoned connection has not sent yet would only hold up its successor.
            stream.set_zero_linger()?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        let address = address.to_owned();
        Box::pin(
            async move { race::datagrams(race::interleave(names::resolve(&address).await?)).await },
        )
    }
}

impl Datagrams for UdpSocket {
    fn send(&mut self, packet: &[u8]) -> io::Result<()> {
        self.try_send(packet).map(drop)
    }

    fn poll_recv(
        &mut self,
        context: &mut Context<'_>,
        packet: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        UdpSocket::poll_recv(self, context, packet)
    }
}

impl PacketSize {
    /// Call it before the socket connects.
    #[expect(unsafe_code, reason = "Tokio does not wrap TCP_MAXSEG")]
    pub(super) fn limit(self, socket: &TcpSocket) -> io::Result<()> {
        let segment: libc::c_int = match self {
            Self::Largest => return Ok(()),
            Self::Safe => 1200,
            Self::Smallest => 536,
        };
        let (value, length) = (
            (&raw const segment).cast(),
            size_of_val(&segment) as libc::socklen_t,
        );
        let (socket, level) = (socket.as_raw_fd(), libc::IPPROTO_TCP);
        // SAFETY: the system reads `length` bytes of `segment`.
        match unsafe { libc::setsockopt(socket, level, libc::TCP_MAXSEG, value, length) } {
            0 => Ok(()),
            _ => Err(io::Error::last_os_error()),
        }
    }
}
