//! Accepts TCP connections and completes their TLS handshakes, within limits.

use std::{
    io,
    net::SocketAddr,
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use anyhow::{Context as _, Result, ensure};
use rustls::{ServerConfig, server::Acceptor};
use tally_protocol::PublicKey;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpSocket, TcpStream},
    runtime::Handle,
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
    time::timeout,
};
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};
use tonic::transport::server::Connected;

use crate::{
    Peer, Role, Tls,
    certificates::{key_named_in, peer_named_in},
    metrics,
};

/// The kernel lowers this to `net.core.somaxconn`.
const ACCEPT_BACKLOG: u32 = 65_535;
/// Connections on one port, handshakes included. Further ones are closed at once.
const MAX_CONNECTIONS: usize = 50_000;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Well inside a client's patience, or a long line would serve only those who are about to hang up.
const TURN_TIMEOUT: Duration = Duration::from_secs(5);
/// Finished handshakes that the server has not picked up yet.
const READY_QUEUE: usize = 1024;
/// Accepting fails when file descriptors run out, and retrying at once would spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Listens on `address`, even if a process that just died left connections there.
pub fn bind(address: SocketAddr) -> Result<TcpListener> {
    let listen = || {
        let socket = if address.is_ipv4() {
            TcpSocket::new_v4()
        } else {
            TcpSocket::new_v6()
        }?;
        socket.set_reuseaddr(true)?;
        socket.bind(address)?;
        socket.listen(ACCEPT_BACKLOG)
    };
    listen().with_context(|| format!("cannot listen on {address}"))
}

/// Who is at the other end of a connection. Every request carries it in its extensions.
#[derive(Clone, Copy, Debug)]
pub struct Caller {
    pub address: SocketAddr,
    /// `None` on the public port.
    pub peer: Option<Peer>,
}

#[derive(Clone)]
pub(crate) enum Admit {
    Anyone,
    Roles(Arc<[Role]>),
}

/// Yields admitted connections until the receiver is dropped.
pub(crate) fn accept(
    listener: TcpListener,
    tls: &Tls,
    admit: Admit,
    protocol: &[u8],
) -> Result<mpsc::Receiver<Connection>> {
    let mutual = matches!(admit, Admit::Roles(_));
    let (ready, connections) = mpsc::channel(READY_QUEUE);
    let door = Door {
        config: Arc::new(tls.server_config(mutual, protocol)?),
        turns: Semaphore::new(Handle::current().metrics().num_workers()),
        admit,
        tls: tls.clone(),
        ready,
        open: metrics::gauge("connections", "Open incoming TLS connections"),
        refused: metrics::counter(
            "connections_refused",
            "Connections closed for a failed handshake, a wrong role, a revoked key or a full port",
        ),
    };
    tokio::spawn(accept_loop(listener, Arc::new(door)));
    Ok(connections)
}

struct Door {
    config: Arc<ServerConfig>,
    /// For the costly step of a handshake. Nobody holds one while waiting for the network.
    turns: Semaphore,
    admit: Admit,
    tls: Tls,
    ready: mpsc::Sender<Connection>,
    open: metrics::Gauge,
    refused: metrics::Counter,
}

async fn accept_loop(listener: TcpListener, door: Arc<Door>) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = door.ready.closed() => return,
        };
        let (socket, address) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                tokio::time::sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        let Ok(place) = places.clone().try_acquire_owned() else {
            door.refused.inc();
            continue;
        };
        let door = door.clone();
        tokio::spawn(async move {
            match door.handshake(socket, address, place).await {
                // Sending fails only while the server is stopping.
                Ok(connection) => _ = door.ready.send(connection).await,
                Err(error) => {
                    door.refused.inc();
                    tracing::debug!(%address, error = format!("{error:#}"), "connection refused");
                }
            }
        });
    }
}

impl Door {
    /// A crowd's handshakes take seconds of CPU. They go a few at a time, each behind the work that
    /// is ready, so that calls on open connections do not queue behind them all.
    async fn secure(&self, socket: TcpStream) -> Result<TlsStream<TcpStream>> {
        let hello = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let turn = timeout(TURN_TIMEOUT, self.turns.acquire()).await??;
        tokio::task::yield_now().await;
        let rest = hello.into_stream(self.config.clone());
        drop(turn);
        Ok(rest.await?)
    }

    async fn handshake(
        &self,
        socket: TcpStream,
        address: SocketAddr,
        place: OwnedSemaphorePermit,
    ) -> Result<Connection> {
        socket.set_nodelay(true)?;
        let stream = timeout(HANDSHAKE_TIMEOUT, self.secure(socket)).await??;
        let certificate = stream
            .get_ref()
            .1
            .peer_certificates()
            .and_then(<[_]>::first);
        let (peer, key) = (
            certificate.and_then(peer_named_in),
            certificate.and_then(key_named_in),
        );
        if let Admit::Roles(roles) = &self.admit {
            let peer = peer.context("the certificate names no node")?;
            ensure!(
                roles.contains(&peer.role),
                "{peer} has no business on this port"
            );
            ensure!(
                !key.is_some_and(|key| self.tls.refuses(&key)),
                "{peer} is revoked"
            );
        }
        self.open.inc();
        Ok(Connection {
            stream,
            caller: Caller { address, peer },
            key,
            tls: self.tls.clone(),
            open: self.open.clone(),
            _place: place,
        })
    }
}

pub(crate) struct Connection {
    stream: TlsStream<TcpStream>,
    pub(crate) caller: Caller,
    /// The signing key that the caller's certificate is tied to.
    key: Option<PublicKey>,
    tls: Tls,
    open: metrics::Gauge,
    _place: OwnedSemaphorePermit,
}

impl Drop for Connection {
    fn drop(&mut self) {
        self.open.dec();
    }
}

impl Connected for Connection {
    type ConnectInfo = Caller;

    fn connect_info(&self) -> Caller {
        self.caller
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.key.is_some_and(|key| self.tls.refuses(&key)) {
            return Poll::Ready(Err(io::Error::other("the caller's key is revoked")));
        }
        Pin::new(&mut self.stream).poll_read(cx, buf)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
