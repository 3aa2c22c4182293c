//! Where a client gets its sockets. A benchmark or a test wraps [`System`] to delay or lose bytes.

use std::{
    any::Any,
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    task::{Context, Poll},
};

use futures::future::BoxFuture;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpStream, UdpSocket, lookup_host},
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
            let stream = TcpStream::connect(address).await?;
            stream.set_nodelay(true)?;
            // What an abandoned connection has not sent yet would only hold up its successor.
            stream.set_zero_linger()?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        let address = address.to_owned();
        Box::pin(async move {
            // If the name has several addresses and this one is dead, TCP tries the others.
            let server = lookup_host(address).await?.next();
            let server = server.ok_or(io::ErrorKind::AddrNotAvailable)?;
            let any: SocketAddr = match server {
                SocketAddr::V4(_) => (Ipv4Addr::UNSPECIFIED, 0).into(),
                SocketAddr::V6(_) => (Ipv6Addr::UNSPECIFIED, 0).into(),
            };
            let socket = UdpSocket::bind(any).await?;
            socket.connect(server).await?;
            socket.writable().await?;
            Ok(Box::new(socket) as Box<dyn Datagrams>)
        })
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
