//! Accepts TCP connections and completes their TLS handshakes, within limits.

use std::{
    future::poll_fn,
    io,
    net::{Ipv4Addr, Ipv6Addr, SocketAddr},
    os::fd::{AsRawFd, RawFd},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};

use anyhow::{Context as _, Result};
use futures::future::{FutureExt, OptionFuture};
use rustix::process::{Resource, getrlimit};
use rustls::{
    ServerConfig,
    server::{Acceptor, ResolvesServerCertUsingSni},
};
use socket2::{Domain, Type};
use tally_api::{
    datagram,
    frames::{BACKGROUND_NAME, FILLER, SESSION_PROTOCOL, SPARE_NAME},
    serve::{self, Chore, Port},
};
use tally_client::{
    channel::HTTP2,
    sockets::Stream,
    wire::{HTTP2_FILLER, Socket, Wire},
};
use tally_protocol::PublicKey;
use tally_timing::{IDLE_CONNECTION, SLOWEST_ANSWER, SLOWEST_ROUND_TRIP};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Notify, Semaphore, mpsc},
    time::{Instant, Sleep, sleep, timeout},
};
use tokio_rustls::{LazyConfigAcceptor, server::TlsStream};
use tonic::transport::server::Connected;

use crate::{
    Peer, Role, Tls,
    certificates::{key_named_in, peer_named_in},
    doors::HeadStarts,
    metrics,
    places::{Place, Places},
    threads::Watcher,
    web::{TLS_HANDSHAKE, Web},
};

/// The kernel lowers this to `net.core.somaxconn`.
const ACCEPT_BACKLOG: i32 = 65_535;
/// Connections on one port, handshakes included.
const MAX_CONNECTIONS: usize = 400_000;
/// An HTTP/2 connection takes about this many sessions' memory, and counts as that many.
const HTTP2_PLACES: usize = 8;
/// Strangers leave this many of the process's open files for its own links, or a quarter of a low limit.
const OWN_FILES: u64 = 512;
/// A port takes no spare connection into this last part of its places, and ends one for each
/// connection that comes into the last half of it.
const ROOM_PART: usize = 16;
const HANDSHAKE_TIMEOUT: Duration = SLOWEST_ROUND_TRIP.saturating_mul(4);
/// A client that waits for notes pings within `IDLE_CONNECTION`.
const IDLE_SILENCE: Duration = IDLE_CONNECTION.saturating_mul(2);
/// Well inside a client's patience, or a long line would serve only those who are about to hang up.
const TURN_TIMEOUT: Duration = SLOWEST_ANSWER.saturating_mul(2);
/// The same for a listener in the background, which is then told to come back later.
const BACKGROUND_TURN_TIMEOUT: Duration = SLOWEST_ANSWER;
/// A busy thread comes round only a few times a second, and a pool's provers all dial at once. So it
/// makes this many nodes' handshakes in one round, which takes about 10 ms.
const NODE_TURNS: usize = 32;
/// Finished handshakes that the server has not picked up yet.
const READY_QUEUE: usize = 1024;
/// Accepting fails when file descriptors run out, and retrying at once would spin.
const ACCEPT_RETRY: Duration = Duration::from_millis(50);

/// Listens on `address`, even if a process that just died left connections there.
pub fn bind(address: SocketAddr) -> Result<TcpListener> {
    let listen = || {
        let (socket, address) = socket_for(address, Type::STREAM)?;
        socket.set_reuse_address(true)?;
        socket.bind(&address.into())?;
        socket.listen(ACCEPT_BACKLOG)?;
        TcpListener::from_std(socket.into())
    };
    listen().with_context(|| format!("cannot listen on {address}"))
}

/// How many connections a port that anyone can reach may hold.
pub fn room_for_strangers() -> usize {
    let files = getrlimit(Resource::Nofile).current;
    let files = files.map_or(u64::MAX, |limit| limit - OWN_FILES.min(limit / 4));
    files.min(MAX_CONNECTIONS as u64) as usize
}

/// `[::]` means every address of both families, or of IPv4 on a machine that has no IPv6.
pub(crate) fn socket_for(
    address: SocketAddr,
    kind: Type,
) -> io::Result<(socket2::Socket, SocketAddr)> {
    let socket = match socket2::Socket::new(Domain::for_address(address), kind, None) {
        Err(_) if address.ip() == Ipv6Addr::UNSPECIFIED => {
            return socket_for((Ipv4Addr::UNSPECIFIED, address.port()).into(), kind);
        }
        socket => socket?,
    };
    if address.is_ipv6() {
        socket.set_only_v6(false)?;
    }
    socket.set_nonblocking(true)?;
    Ok((socket, address))
}

/// Who is at the other end of a connection. Every request carries it in its extensions.
#[derive(Clone)]
pub struct Caller {
    pub address: SocketAddr,
    /// `None` for a wallet.
    pub peer: Option<Peer>,
    pub(crate) limits: Arc<serve::Connection>,
}

#[derive(Clone)]
pub(crate) enum Admit {
    /// Browsers too, if it has a `Web`.
    Anyone(Option<Arc<Web>>),
    Roles(Arc<[Role]>),
}

/// Yields admitted connections until the receiver is dropped. Only a public port has `head_starts`.
pub(crate) fn accept(
    listener: TcpListener,
    head_starts: HeadStarts,
    tls: &Tls,
    admit: Admit,
    protocols: &[&[u8]],
) -> Result<mpsc::Receiver<Connection>> {
    accept_resting(listener, head_starts, tls, admit, protocols, |_| {
        Duration::ZERO
    })
}

/// The same, with each chore put off for as long as `rest` says.
pub(crate) fn accept_resting(
    listener: TcpListener,
    head_starts: HeadStarts,
    tls: &Tls,
    admit: Admit,
    protocols: &[&[u8]],
    rest: impl Fn(Chore) -> Duration + Send + Sync + 'static,
) -> Result<mpsc::Receiver<Connection>> {
    let mutual = matches!(admit, Admit::Roles(_));
    let (ready, connections) = mpsc::channel(READY_QUEUE);
    let (capacity, port) = match mutual {
        true => (MAX_CONNECTIONS, Port::for_nodes()),
        false => (room_for_strangers(), Port::for_strangers()),
    };
    let workers = Handle::current().metrics().num_workers();
    if !mutual {
        accept_only_with_data(&listener);
    }
    let config = tls.server_config(mutual, protocols)?;
    let mut for_no_one = config.clone();
    for_no_one.cert_resolver = Arc::new(ResolvesServerCertUsingSni::new());
    let entrance = Arc::new(Entrance {
        config: config.into(),
        for_no_one: for_no_one.into(),
        for_peers: Arc::new(tls.server_config(true, protocols)?),
        places: Places::new(capacity, port),
        room_wanted: Arc::default(),
        turns: Semaphore::new(workers * if mutual { NODE_TURNS } else { 1 }).into(),
        background_turn: Semaphore::new(1),
        rest: Box::new(rest),
        head_starts,
        admit,
        tls: tls.clone(),
        ready,
        open: metrics::gauge("connections", "Open incoming TLS connections"),
        refused: metrics::counter(
            "connections_refused",
            "Connections closed for a failed handshake, a wrong role, a revoked key or a full port",
        ),
    });
    crate::fullness::watch_port(&entrance.places);
    tokio::spawn(accept_loop(listener, entrance));
    Ok(connections)
}

/// A phone whose datagram got through hangs up without a word. The kernel keeps a silent connection
/// to itself for a second, so that those cost the process nothing.
#[cfg(target_os = "linux")]
#[expect(
    unsafe_code,
    reason = "neither socket2 nor rustix wraps TCP_DEFER_ACCEPT"
)]
fn accept_only_with_data(listener: &TcpListener) {
    let (socket, seconds) = (listener.as_raw_fd(), 1 as libc::c_int);
    let (value, length) = ((&raw const seconds).cast(), size_of_val(&seconds) as _);
    // SAFETY: the system reads `length` bytes of `seconds`.
    unsafe { libc::setsockopt(socket, libc::SOL_TCP, libc::TCP_DEFER_ACCEPT, value, length) };
}

#[cfg(not(target_os = "linux"))]
fn accept_only_with_data(_: &TcpListener) {}

/// Whether the caller has closed its end, even if its hello is still unread.
#[cfg(target_os = "linux")]
#[expect(
    unsafe_code,
    reason = "the handshake owns the socket, and lends it to nobody"
)]
fn has_hung_up(fd: RawFd) -> bool {
    let mut asked = libc::pollfd {
        fd,
        events: libc::POLLRDHUP,
        revents: 0,
    };
    // SAFETY: the system writes only to the one entry that it is given.
    unsafe { libc::poll(&raw mut asked, 1, 0) == 1 }
}

#[cfg(not(target_os = "linux"))]
fn has_hung_up(_: RawFd) -> bool {
    false
}

struct Entrance {
    config: Arc<ServerConfig>,
    /// Asks for a certificate. A node names this very one in its hello, and a wallet only the role.
    for_peers: Arc<ServerConfig>,
    /// Has no certificate, so it answers a hello with the alert `access_denied`, at no cost.
    for_no_one: Arc<ServerConfig>,
    places: Arc<Places>,
    /// Ends the oldest spare connection.
    room_wanted: Arc<Notify>,
    /// For the costly step of a handshake. Nobody holds one while waiting for the network.
    turns: Arc<Semaphore>,
    /// Listeners in the background wait for a turn one at a time. So the crowd that a lost gateway
    /// leaves takes one core at most, and no payer's handshake waits behind it.
    background_turn: Semaphore,
    /// How long to put off more of some work.
    rest: Box<dyn Fn(Chore) -> Duration + Send + Sync>,
    head_starts: HeadStarts,
    admit: Admit,
    tls: Tls,
    ready: mpsc::Sender<Connection>,
    open: metrics::Gauge,
    refused: metrics::Counter,
}

async fn accept_loop(listener: TcpListener, entrance: Arc<Entrance>) {
    // Connections are dealt out among the doors in turn.
    for door in (0..usize::MAX).cycle() {
        let accepted = tokio::select! {
            accepted = listener.accept() => accepted,
            () = entrance.ready.closed() => return,
        };
        let (socket, address) = match accepted {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                sleep(ACCEPT_RETRY).await;
                continue;
            }
        };
        let pause = entrance.rest_after(Chore::Accept);
        // Those who gave up in the queue must not take the turns of those who still wait.
        if pause.is_some() && has_hung_up(socket.as_raw_fd()) {
            continue;
        }
        if entrance.places.free() < entrance.places.capacity / ROOM_PART / 2 {
            entrance.room_wanted.notify_one();
        }
        let Some(place) = entrance.places.take(address.ip()) else {
            entrance.refused.inc();
            continue;
        };
        let entrance = entrance.clone();
        tokio::spawn(async move {
            let mut first = [0];
            if let Ok(1) = while_placed(&place, socket.peek(&mut first)).await
                && socket.set_nodelay(true).is_ok()
                && let fd = socket.as_raw_fd()
                && let Some((socket, address, place)) =
                    entrance.find_tls(first, socket, address, place).await
            {
                entrance.let_in((fd, socket), address, place, door).await;
            }
        });
        OptionFuture::from(pause).await;
    }
}

/// One step of a handshake, which ends early if its connection is displaced.
async fn while_placed<T>(
    place: &Place,
    step: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    tokio::select! {
        done = timeout(HANDSHAKE_TIMEOUT, step) => done?,
        () = poll_fn(|context| place.poll_displaced(context)) => Err(displaced()),
    }
}

fn displaced() -> io::Error {
    io::Error::other("the port is full, and this address has the most connections")
}

impl Entrance {
    /// Phones answer a slow gateway with new connections, which would slow it further.
    fn rest_after(&self, chore: Chore) -> Option<Sleep> {
        let rest = (self.rest)(chore);
        (!rest.is_zero()).then(|| sleep(rest))
    }

    /// A browser's TLS is inside a WebSocket, and takes the place of whoever is behind its proxy.
    async fn find_tls(
        &self,
        [first]: [u8; 1],
        socket: TcpStream,
        address: SocketAddr,
        place: Place,
    ) -> Option<(Box<dyn Stream>, SocketAddr, Place)> {
        let web = match &self.admit {
            Admit::Anyone(Some(web)) if first != TLS_HANDSHAKE => web,
            _ => return Some((Box::new(socket), address, place)),
        };
        let (tunnel, caller) = tokio::select! {
            upgraded = Box::pin(web.serve(socket, address)) => upgraded?,
            () = poll_fn(|context| place.poll_displaced(context)) => return None,
            () = self.ready.closed() => return None,
        };
        drop(place);
        Some((
            tunnel,
            (caller, address.port()).into(),
            self.places.take(caller)?,
        ))
    }

    async fn let_in(
        self: Arc<Self>,
        socket: (RawFd, Box<dyn Stream>),
        address: SocketAddr,
        place: Place,
        door: usize,
    ) {
        match self.handshake(socket, address, place, door).await {
            // Sending fails only while the server is stopping.
            Ok(connection) => _ = self.ready.send(connection).await,
            Err(error) => {
                self.refused.inc();
                tracing::debug!(%address, %error, "connection refused");
            }
        }
    }

    /// A crowd's handshakes take seconds of CPU. They go a few at a time, each behind the work that
    /// is ready, so that calls on open connections do not queue behind them all.
    ///
    /// Also returns whether the connection is a spare.
    async fn secure(
        &self,
        (fd, socket): (RawFd, Box<dyn Stream>),
        door: usize,
    ) -> io::Result<(TlsStream<Socket>, bool)> {
        let socket = Socket::new(socket);
        let hello = LazyConfigAcceptor::new(Acceptor::default(), socket).await?;
        let taker = door
            .checked_rem(self.head_starts.len())
            .map(|it| &self.head_starts[it]);
        if let Some((taker, names)) = taker.zip(hello.client_hello().alpn()) {
            for packet in datagram::from_hello(names) {
                _ = taker.try_send(packet);
            }
        }
        let [is_spare, is_in_background] = [SPARE_NAME, BACKGROUND_NAME].map(|name| {
            let names = hello.client_hello().alpn();
            names.is_some_and(|mut names| names.any(|it| it == name))
        });
        let background_turn = match is_in_background {
            true => Some(timeout(BACKGROUND_TURN_TIMEOUT, self.background_turn.acquire()).await),
            false => None,
        };
        if matches!(background_turn, Some(Err(_)))
            || (is_spare && self.places.free() < self.places.capacity / ROOM_PART)
        {
            _ = hello.into_stream(self.for_no_one.clone()).await;
            return Err(io::Error::other("there is no room for this listener"));
        }
        let turn = timeout(TURN_TIMEOUT, self.turns.clone().acquire_owned()).await?;
        tokio::task::yield_now().await;
        let is_peer = hello.client_hello().server_name() == Some(&self.tls.peer().server_name());
        let config = if is_peer {
            &self.for_peers
        } else {
            &self.config
        };
        if has_hung_up(fd) {
            return Err(io::Error::other("the caller hung up before its turn"));
        }
        let rest = hello.into_stream(config.clone());
        match self.rest_after(Chore::Handshake) {
            Some(pause) => _ = tokio::spawn(pause.map(|()| drop(turn))),
            None => drop(turn),
        }
        drop(background_turn);
        Ok((rest.await?, is_spare))
    }

    async fn handshake(
        &self,
        socket: (RawFd, Box<dyn Stream>),
        address: SocketAddr,
        mut place: Place,
        door: usize,
    ) -> io::Result<Connection> {
        let start = Instant::now();
        let (stream, is_spare) = while_placed(&place, self.secure(socket, door)).await?;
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
            let why = match peer {
                None => Some("the certificate names no node".to_owned()),
                Some(peer) if !roles.contains(&peer.role) => {
                    Some(format!("{peer} has no business on this port"))
                }
                Some(peer) => {
                    (key.filter(|key| self.tls.refuses(key))).map(|_| format!("{peer} is revoked"))
                }
            };
            why.map(io::Error::other).map_or(Ok(()), Err)?;
        }
        let protocol = stream.get_ref().1.alpn_protocol().unwrap_or_default();
        let is_session = protocol == SESSION_PROTOCOL;
        let (filler, silence) = match protocol {
            SESSION_PROTOCOL => (FILLER, IDLE_SILENCE),
            HTTP2 if peer.is_some() => (HTTP2_FILLER, crate::channel::QUIET.silence),
            HTTP2 => (HTTP2_FILLER, IDLE_SILENCE),
            _ => (&[][..], IDLE_SILENCE),
        };
        if !is_session {
            // Where files run out before memory does, it counts for less.
            let more = (HTTP2_PLACES - 1) * self.places.capacity / MAX_CONNECTIONS;
            if !place.grow(more) {
                return Err(io::Error::other("the port is full"));
            }
        }
        let stream = Wire::new(stream, filler)
            .while_trusted_by(self.tls.trust())
            .ending_after_silence(silence, start.elapsed());
        let limits = place.source.connect();
        self.open.inc();
        Ok(Connection {
            stream: Box::new(stream),
            is_session,
            door,
            watcher: Watcher::default(),
            room_wanted: is_spare.then(|| self.room_wanted.clone()),
            caller: Caller {
                address,
                peer,
                limits,
            },
            key,
            tls: self.tls.clone(),
            open: self.open.clone(),
            place,
        })
    }
}

/// An admitted connection. One task must do all its reading and writing.
pub struct Connection {
    stream: Box<Wire>,
    /// It speaks the session protocol, and not HTTP.
    pub(crate) is_session: bool,
    pub(crate) door: usize,
    watcher: Watcher,
    /// Only for a spare, which must end when it is notified.
    pub(crate) room_wanted: Option<Arc<Notify>>,
    caller: Caller,
    /// The signing key that the caller's certificate is tied to.
    key: Option<PublicKey>,
    tls: Tls,
    open: metrics::Gauge,
    place: Place,
}

impl Connection {
    pub fn caller(&self) -> &Caller {
        &self.caller
    }

    fn stream(&mut self, cx: &Context<'_>) -> io::Result<Pin<&mut Box<Wire>>> {
        if self.is_session && self.watcher.follow_task() {
            self.stream.move_to_current_runtime()?;
        }
        match self.place.poll_displaced(cx) {
            Poll::Ready(()) => Err(displaced()),
            Poll::Pending => Ok(Pin::new(&mut self.stream)),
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
        self.caller.clone()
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
        self.stream(cx)?.poll_read(cx, buf)
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        buf: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.stream(cx)?.poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[io::IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.stream(cx)?.poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream(cx)?.poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream(cx)?.poll_shutdown(cx)
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests;
