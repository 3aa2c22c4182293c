//! Servers: mutual TLS between nodes, and plain TLS and datagrams for wallets.

use std::{convert::Infallible, sync::Arc, time::Duration};

use anyhow::Result;
use futures::future::OptionFuture;
use tally_api::{
    datagram::{MAX_LEAD, unix_time},
    frames::SESSION_PROTOCOL,
    serve::{self, DatagramServer, Handler},
};
use tally_client::channel::{CONNECTION_WINDOW, HTTP2, MAX_FRAME, PING_TIMEOUT, STREAM_WINDOW};
use tally_protocol::{SealingKey, hpke::SealingSecret};
use tally_timing::{HICCUP, IDLE_CONNECTION, SLOWEST_ANSWER};
use tokio::{
    net::TcpListener,
    sync::{Notify, mpsc},
};
use tokio_stream::{StreamExt, wrappers::ReceiverStream};
use tokio_util::sync::CancellationToken;
use tonic::{
    Request,
    body::Body,
    codegen::{Service, http},
    server::NamedService,
    service::{Routes, interceptor::InterceptedService},
    transport::Server,
};

use crate::{
    Caller, ChainLabel, Connection, NodeFolder, Peer, Role, Tls,
    channel::QUIET,
    doors,
    listener::{self, Admit},
    threads,
    web::Web,
};

/// Long-lived streams never end by themselves, so a stopping server waits only this long.
const STOP_GRACE: Duration = SLOWEST_ANSWER.checked_div(4).unwrap();
const PROTOCOLS: &[&[u8]] = &[SESSION_PROTOCOL, HTTP2];

const INTERNAL_MAX_STREAMS: u32 = 16_384;
/// Diverted connections that their taker has not picked up yet. Further ones are closed.
const DIVERTED_QUEUE: usize = 4096;

/// Just often enough that the networks on the way remember the connection.
const PUBLIC_PING_AFTER: Duration = IDLE_CONNECTION.checked_div(5).unwrap().saturating_mul(3);
/// A client queues calls past this, so it leaves room for those past the limit to be refused.
const PUBLIC_MAX_STREAMS: u32 = serve::MAX_CALLS_OF_STRANGER as u32 + 1024;
/// The most unread data that one stranger's connection can make HTTP/2 hold.
const PUBLIC_WINDOW: u32 = 4 << 20;

/// Takes a connection that is not for gRPC, or gives it back. The token ends what it starts.
type Taker = Box<dyn Fn(Connection, &CancellationToken) -> Option<Connection> + Send + Sync>;

/// A mutual-TLS server on which every service names the roles that may call it.
pub struct InternalServer {
    tls: Tls,
    chain: Option<ChainLabel>,
    routes: Routes,
    roles: Vec<Role>,
    takers: Vec<Taker>,
}

impl InternalServer {
    pub fn new(tls: &Tls) -> Self {
        Self {
            tls: tls.clone(),
            chain: None,
            routes: Routes::default(),
            roles: Vec::new(),
            takers: Vec::new(),
        }
    }

    /// A replica's, whose services refuse the replicas of other chains.
    pub fn on_chain(tls: &Tls, chain: ChainLabel) -> Self {
        Self {
            chain: Some(chain),
            ..Self::new(tls)
        }
    }

    /// Adds a generated tonic service. Its handlers can narrow `roles` with [`Peer::require`].
    #[must_use]
    pub fn service<S>(mut self, service: S, roles: &'static [Role]) -> Self
    where
        S: Service<http::Request<Body>, Response = http::Response<Body>, Error = Infallible>
            + NamedService
            + Clone
            + Send
            + Sync
            + 'static,
        S::Future: Send + 'static,
    {
        let chain = self.chain;
        let guard = move |request: Request<()>| {
            Peer::require(&request, roles)?;
            chain.map_or(Ok(()), |it| it.admit(&request))?;
            Ok(request)
        };
        self.routes = self
            .routes
            .add_service(InterceptedService::new(service, guard));
        self.roles.extend(roles);
        self
    }

    /// Serves the calls of the `Tally` service, over gRPC and on sessions.
    #[must_use]
    pub fn calls<H: Handler>(mut self, handler: Arc<H>, roles: &'static [Role]) -> Self {
        let take = take_sessions(handler.clone(), None);
        self.takers.push(Box::new(move |connection, stopped| {
            if has_role(&connection, roles) {
                take(connection, stopped)
            } else {
                Some(connection)
            }
        }));
        self.service(grpc_service(handler), roles)
    }

    /// Hands over the connections of `roles` after their handshake, in place of serving them gRPC.
    pub fn divert(&mut self, roles: &'static [Role]) -> mpsc::Receiver<Connection> {
        let (taker, connections) = mpsc::channel(DIVERTED_QUEUE);
        self.roles.extend(roles);
        self.takers.push(Box::new(move |connection, _| {
            if !has_role(&connection, roles) {
                return Some(connection);
            }
            _ = taker.try_send(connection);
            None
        }));
        connections
    }

    /// Serves until `shutdown`. A role that no service admits is dropped at the handshake.
    pub async fn serve(self, listener: TcpListener, shutdown: CancellationToken) -> Result<()> {
        let server = Server::builder()
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .max_frame_size(MAX_FRAME)
            .max_concurrent_streams(INTERNAL_MAX_STREAMS)
            .http2_max_pending_accept_reset_streams(Some(INTERNAL_MAX_STREAMS as usize))
            .http2_keepalive_interval(Some(QUIET.ping_after))
            .http2_keepalive_timeout(Some(PING_TIMEOUT));
        let admit = Admit::Roles(self.roles.into());
        let connections = listener::accept(listener, Vec::new(), &self.tls, admit, PROTOCOLS)?;
        run(server, self.routes, self.takers, connections, shutdown).await
    }
}

/// [`serve_public`] with a gateway's own keys.
pub async fn serve_gateway<H: Handler>(
    folder: &NodeFolder,
    handler: Arc<H>,
    other: Routes,
    listener: TcpListener,
    shutdown: CancellationToken,
) -> Result<()> {
    let secret = (folder.balancer_secret()?).map_or_else(|| folder.datagram_secret(), Ok)?;
    // Until then it answers no datagram, since its last process may have answered the same one.
    crate::status::not_ready_for(MAX_LEAD + HICCUP);
    serve_public(&folder.tls, secret, handler, other, listener, shutdown).await
}

/// Serves anyone until `shutdown`: `handler` over gRPC, on sessions and by datagram on the same
/// port number, and the `other` gRPC services.
pub async fn serve_public<H: Handler>(
    tls: &Tls,
    datagram_secret: SealingSecret,
    handler: Arc<H>,
    other: Routes,
    listener: TcpListener,
    shutdown: CancellationToken,
) -> Result<()> {
    let takers = vec![take_sessions(
        handler.clone(),
        Some(datagram_secret.public()),
    )];
    let datagrams = DatagramServer::new(handler.clone(), datagram_secret, unix_time());
    let (head_starts, _doors) = doors::open(listener.local_addr()?, threads::doors()?, &datagrams)?;
    let admit = Admit::Anyone(Some(Web::open(threads::doors()?, &datagrams)?));
    let gate = handler.clone();
    let rest = move |chore| gate.delay_for(chore);
    let connections = listener::accept_resting(listener, head_starts, tls, admit, PROTOCOLS, rest)?;
    let server = Server::builder()
        .initial_stream_window_size(PUBLIC_WINDOW)
        .initial_connection_window_size(PUBLIC_WINDOW)
        .max_frame_size(MAX_FRAME)
        .max_concurrent_streams(PUBLIC_MAX_STREAMS)
        .http2_max_pending_accept_reset_streams(Some(PUBLIC_MAX_STREAMS as usize))
        .http2_keepalive_interval(Some(PUBLIC_PING_AFTER))
        .http2_keepalive_timeout(Some(PING_TIMEOUT));
    let routes = other.add_service(grpc_service(handler));
    run(server, routes, takers, connections, shutdown).await
}

fn grpc_service<H: Handler>(handler: Arc<H>) -> serve::Service<H> {
    serve::service(handler, |request| {
        Some(request.get::<Caller>()?.limits.clone())
    })
}

fn take_sessions<H: Handler>(handler: Arc<H>, datagram_key: Option<SealingKey>) -> Taker {
    Box::new(move |connection, stopped| {
        if !connection.is_session {
            return Some(connection);
        }
        let (limits, door) = (connection.caller().limits.clone(), connection.door);
        let room_wanted = connection.room_wanted.clone();
        let session = serve::serve_session(handler.clone(), limits, datagram_key, connection);
        let (session, stopped) = (Box::pin(session), stopped.clone());
        let serving = async move {
            tokio::select! {
                _ = session => {}
                () = stopped.cancelled() => {}
                Some(()) = OptionFuture::from(room_wanted.as_deref().map(Notify::notified)) => {}
            }
        };
        threads::at_door(door, Box::pin(serving));
        None
    })
}

fn has_role(connection: &Connection, roles: &[Role]) -> bool {
    (connection.caller().peer).is_some_and(|peer| roles.contains(&peer.role))
}

async fn run(
    mut server: Server,
    routes: Routes,
    takers: Vec<Taker>,
    connections: mpsc::Receiver<Connection>,
    shutdown: CancellationToken,
) -> Result<()> {
    let stopped = CancellationToken::new();
    let _stop = stopped.clone().drop_guard();
    let for_grpc = ReceiverStream::new(connections)
        .filter_map(move |it| takers.iter().try_fold(it, |it, take| take(it, &stopped)))
        .filter(|connection| !connection.is_session);
    let serving = server
        .add_routes(routes)
        .serve_with_incoming_shutdown(for_grpc.map(Ok::<_, Infallible>), shutdown.cancelled());
    let grace_over = async {
        shutdown.cancelled().await;
        tokio::time::sleep(STOP_GRACE).await;
    };
    tokio::select! {
        served = serving => Ok(served?),
        () = grace_over => Ok(()),
    }
}
