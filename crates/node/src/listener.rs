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
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc},
};
use tokio_rustls::{TlsAcceptor, server::TlsStream};
use tonic::transport::server::Connected;

use crate::{Peer, Role, Tls, certificates::peer_named_in, metrics};

/// The kernel lowers this to `net.core.somaxconn`.
const ACCEPT_BACKLOG: u32 = 65_535;
/// Connections on one port, handshakes included. Further ones are closed at once.
const MAX_CONNECTIONS: usize = 50_000;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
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
    let acceptor = TlsAcceptor::from(Arc::new(tls.server_config(mutual, protocol)?));
    let (ready, connections) = mpsc::channel(READY_QUEUE);
    tokio::spawn(accept_loop(listener, acceptor, admit, ready));
    Ok(connections)
}

async fn accept_loop(
    listener: TcpListener,
    acceptor: TlsAcceptor,
    admit: Admit,
    ready: mpsc::Sender<Connection>,
) {
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    let refused = metrics::counter(
        "connections_refused",
        "Connections closed for a failed handshake, a wrong role or a full port",
    );
    loop {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = ready.closed() => return,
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
            refused.inc();
            continue;
        };
        let (acceptor, admit) = (acceptor.clone(), admit.clone());
        let (ready, refused) = (ready.clone(), refused.clone());
        tokio::spawn(async move {
            match handshake(socket, &acceptor, &admit).await {
                Ok((stream, peer)) => {
                    let caller = Caller { address, peer };
                    // Fails only while the server is stopping.
                    let _ = ready.send(Connection::new(stream, caller, place)).await;
                }
                Err(error) => {
                    refused.inc();
                    tracing::debug!(%address, error = format!("{error:#}"), "connection refused");
                }
            }
        });
    }
}

async fn handshake(
    socket: TcpStream,
    acceptor: &TlsAcceptor,
    admit: &Admit,
) -> Result<(TlsStream<TcpStream>, Option<Peer>)> {
    socket.set_nodelay(true)?;
    let stream = tokio::time::timeout(HANDSHAKE_TIMEOUT, acceptor.accept(socket)).await??;
    let Admit::Roles(roles) = admit else {
        return Ok((stream, None));
    };
    let certificate = stream
        .get_ref()
        .1
        .peer_certificates()
        .and_then(<[_]>::first);
    let peer = certificate
        .and_then(peer_named_in)
        .context("the certificate names no node")?;
    ensure!(
        roles.contains(&peer.role),
        "{peer} has no business on this port"
    );
    Ok((stream, Some(peer)))
}

pub(crate) struct Connection {
    stream: TlsStream<TcpStream>,
    pub(crate) caller: Caller,
    open: metrics::Gauge,
    _place: OwnedSemaphorePermit,
}

impl Connection {
    fn new(stream: TlsStream<TcpStream>, caller: Caller, place: OwnedSemaphorePermit) -> Self {
        let open = metrics::gauge("connections", "Open incoming TLS connections");
        open.inc();
        Self {
            stream,
            caller,
            open,
            _place: place,
        }
    }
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
