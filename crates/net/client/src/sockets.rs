//! Where a client gets its sockets. A benchmark or a test wraps [`System`] to delay or lose bytes.

#[cfg(target_family = "wasm")]
mod browser;
mod packets;
#[cfg(not(target_family = "wasm"))]
mod race;
mod segments;
#[cfg(not(target_family = "wasm"))]
mod system;

use std::{
    any::Any,
    io,
    task::{Context, Poll},
};

#[cfg(target_family = "wasm")]
pub use self::browser::System;
#[cfg(target_family = "wasm")]
pub(crate) use self::browser::{known, remember, resolve};
pub(crate) use self::packets::PacketSizes;
#[cfg(not(target_family = "wasm"))]
pub use self::system::{System, connect};
pub use self::{packets::PacketSize, segments::Segments};
#[cfg(not(target_family = "wasm"))]
pub(crate) use crate::names::{known, remember, resolve};
use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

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
        Box::pin(async move { resolve(&address).await.map(drop) })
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
