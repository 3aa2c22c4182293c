//! Where a client gets its sockets. A benchmark or a test wraps [`System`] to delay or lose bytes.

mod packets;
mod race;
mod segments;

use std::{
    any::Any,
    io,
    task::{Context, Poll},
};

pub(crate) use self::packets::PacketSizes;
pub use self::{packets::PacketSize, segments::Segments};
use crate::names;
use futures::future::BoxFuture;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpStream, UdpSocket},
};

/// An address is `host:port`.
pub trait Sockets: Send + Sync + 'static {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>>;
    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>>;

    /// Sockets that cannot limit their packets need not.
    fn connect_with(
        &self,
        address: &str,
        _: PacketSize,
    ) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        self.connect(address)
    }

    /// Returns once the others need not wait for a name server.
    fn resolve(&self, address: &str) -> BoxFuture<'static, io::Result<()>> {
        let address = address.to_owned();
        Box::pin(async move { names::resolve(&address).await.map(drop) })
    }
}

pub trait Stream: Any + AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: Any + AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

/// Packets to and from one address.
pub trait Datagrams: Send {
    fn send(&mut self, packet: &[u8]) -> io::Result<()>;
    fn poll_recv(
        &mut self,
        context: &mut Context<'_>,
        packet: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>>;
}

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
