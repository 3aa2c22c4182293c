//! Where a client gets its sockets. A benchmark or a test wraps [`System`] to delay or lose bytes.

mod race;
mod segments;

use std::{
    any::Any,
    io,
    task::{Context, Poll},
};

pub use self::segments::Segments;
use futures::future::BoxFuture;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{UdpSocket, lookup_host},
};

/// An address is `host:port`.
pub trait Sockets: Send + Sync + 'static {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>>;
    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>>;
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

/// The operating system's sockets.
pub struct System;

impl Sockets for System {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let address = address.to_owned();
        Box::pin(async move {
            let stream = race::connect(race::interleave(lookup_host(address).await?)).await?;
            stream.set_nodelay(true)?;
            // What an abandoned connection has not sent yet would only hold up its successor.
            stream.set_zero_linger()?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        let address = address.to_owned();
        Box::pin(
            async move { race::datagrams(race::interleave(lookup_host(address).await?)).await },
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
