//! gRPC servers: mutual TLS between nodes, and plain TLS for wallets.

use std::{convert::Infallible, time::Duration};

use anyhow::Result;
use tally_client::channel::{CONNECTION_WINDOW, MAX_FRAME, STREAM_WINDOW};
use tokio::net::TcpListener;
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
    Peer, Role, Tls,
    listener::{self, Admit},
};

/// Long-lived streams never end by themselves, so a stopping server waits only this long.
const STOP_GRACE: Duration = Duration::from_millis(500);

const INTERNAL_PING_AFTER: Duration = Duration::from_secs(1);
const INTERNAL_PING_TIMEOUT: Duration = Duration::from_secs(2);
const INTERNAL_MAX_STREAMS: u32 = 16_384;

/// Rare enough not to keep a phone's radio awake.
const PUBLIC_PING_AFTER: Duration = Duration::from_secs(30);
const PUBLIC_PING_TIMEOUT: Duration = Duration::from_secs(20);
const PUBLIC_MAX_STREAMS: u32 = 1024;
/// The most unread data that one stranger's connection can make a gateway hold.
const PUBLIC_WINDOW: u32 = 4 << 20;

/// A mutual-TLS server on which every service names the roles that may call it.
pub struct InternalServer {
    tls: Tls,
    routes: Routes,
    roles: Vec<Role>,
}

impl InternalServer {
    pub fn new(tls: &Tls) -> Self {
        Self {
            tls: tls.clone(),
            routes: Routes::default(),
            roles: Vec::new(),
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
        let guard = move |request: Request<()>| Peer::require(&request, roles).map(|_| request);
        self.routes = self
            .routes
            .add_service(InterceptedService::new(service, guard));
        self.roles.extend(roles);
        self
    }

    /// Serves until `shutdown`. A role that no service admits is dropped at the handshake.
    pub async fn serve(self, listener: TcpListener, shutdown: CancellationToken) -> Result<()> {
        let server = Server::builder()
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .max_frame_size(MAX_FRAME)
            .max_concurrent_streams(INTERNAL_MAX_STREAMS)
            .http2_max_pending_accept_reset_streams(Some(INTERNAL_MAX_STREAMS as usize))
            .http2_keepalive_interval(Some(INTERNAL_PING_AFTER))
            .http2_keepalive_timeout(Some(INTERNAL_PING_TIMEOUT));
        let admit = Admit::Roles(self.roles.into());
        run(server, self.routes, listener, &self.tls, admit, shutdown).await
    }
}

/// Serves `routes` to anyone over TLS until `shutdown`. Requests carry a [`Caller`](crate::Caller).
pub async fn serve_public(
    tls: &Tls,
    routes: Routes,
    listener: TcpListener,
    shutdown: CancellationToken,
) -> Result<()> {
    let server = Server::builder()
        .initial_stream_window_size(PUBLIC_WINDOW)
        .initial_connection_window_size(PUBLIC_WINDOW)
        .max_frame_size(MAX_FRAME)
        .max_concurrent_streams(PUBLIC_MAX_STREAMS)
        .http2_keepalive_interval(Some(PUBLIC_PING_AFTER))
        .http2_keepalive_timeout(Some(PUBLIC_PING_TIMEOUT));
    run(server, routes, listener, tls, Admit::Anyone, shutdown).await
}

async fn run(
    mut server: Server,
    routes: Routes,
    listener: TcpListener,
    tls: &Tls,
    admit: Admit,
    shutdown: CancellationToken,
) -> Result<()> {
    let connections = ReceiverStream::new(listener::accept(listener, tls, admit, b"h2")?);
    let serving = server
        .add_routes(routes)
        .serve_with_incoming_shutdown(connections.map(Ok::<_, Infallible>), shutdown.cancelled());
    let grace_over = async {
        shutdown.cancelled().await;
        tokio::time::sleep(STOP_GRACE).await;
    };
    tokio::select! {
        served = serving => Ok(served?),
        () = grace_over => Ok(()),
    }
}
