//! The client's sockets, over what `lib/network.ts` makes of `fetch` and WebSockets.

use std::{
    io,
    pin::Pin,
    task::{Context, Poll, ready},
};

use bytes::{Buf, Bytes};
use futures::future::{self, BoxFuture};
use tally_client::sockets::{Datagrams, Sockets, Stream, System};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    sync::mpsc,
};
use wasm_bindgen::prelude::*;

#[wasm_bindgen]
extern "C" {
    pub type Network;
    /// The first bytes that `inbox` gets are empty, and say that it is connected.
    #[wasm_bindgen(method, catch)]
    fn connect(this: &Network, address: &str, inbox: Inbox) -> Result<Outbox, JsValue>;
    #[wasm_bindgen(method, catch)]
    fn bind(this: &Network, address: &str, inbox: Inbox) -> Result<Outbox, JsValue>;

    type Outbox;
    #[wasm_bindgen(method)]
    fn send(this: &Outbox, bytes: Vec<u8>);
    #[wasm_bindgen(method)]
    fn close(this: &Outbox);
}

#[wasm_bindgen(js_name = useNetwork)]
pub fn use_network(network: Network) {
    System::install(network);
}

#[wasm_bindgen]
pub struct Inbox(mpsc::UnboundedSender<io::Result<Bytes>>);

#[wasm_bindgen]
impl Inbox {
    pub fn receive(&self, bytes: Vec<u8>) {
        _ = self.0.send(Ok(bytes.into()));
    }

    pub fn fail(&self, why: String) {
        _ = self.0.send(Err(io::Error::other(why)));
    }
}

struct Socket {
    outbox: Outbox,
    received: mpsc::UnboundedReceiver<io::Result<Bytes>>,
    unread: Bytes,
}

impl Socket {
    fn open(open: impl FnOnce(Inbox) -> Result<Outbox, JsValue>) -> io::Result<Self> {
        let (inbox, received) = mpsc::unbounded_channel();
        Ok(Self {
            outbox: open(Inbox(inbox)).map_err(super::failure)?,
            received,
            unread: Bytes::new(),
        })
    }

    fn poll_next(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Bytes>> {
        let next = ready!(self.received.poll_recv(context));
        Poll::Ready(next.unwrap_or(Err(io::ErrorKind::BrokenPipe.into())))
    }
}

impl Drop for Socket {
    fn drop(&mut self) {
        self.outbox.close();
    }
}

impl Sockets for Network {
    fn connect(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Stream>>> {
        let socket = Socket::open(|inbox| self.connect(address, inbox));
        Box::pin(async {
            let mut socket = socket?;
            future::poll_fn(|context| socket.poll_next(context)).await?;
            Ok(Box::new(socket) as _)
        })
    }

    fn datagrams(&self, address: &str) -> BoxFuture<'static, io::Result<Box<dyn Datagrams>>> {
        let socket = Socket::open(|inbox| self.bind(address, inbox));
        Box::pin(future::ready(socket.map(|it| Box::new(it) as _)))
    }
}

impl Datagrams for Socket {
    fn send(&mut self, packet: &[u8]) -> io::Result<()> {
        self.outbox.send(packet.to_vec());
        Ok(())
    }

    fn poll_recv(
        &mut self,
        context: &mut Context<'_>,
        packet: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let bytes = ready!(self.poll_next(context))?;
        packet.put_slice(&bytes[..bytes.len().min(packet.remaining())]);
        Poll::Ready(Ok(()))
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        while self.unread.is_empty() {
            self.unread = ready!(self.poll_next(context))?;
        }
        let length = self.unread.len().min(out.remaining());
        out.put_slice(&self.unread[..length]);
        self.unread.advance(length);
        Poll::Ready(Ok(()))
    }
}

/// A WebSocket buffers all that it is given, which the client's limit on calls bounds.
impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        _: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.outbox.send(bytes.to_vec());
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
