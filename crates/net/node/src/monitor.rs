//! The read-only HTTP ports of every node: `/metrics` and `/status`, and the probes.

use std::net::SocketAddr;

use anyhow::Result;
use axum::{
    Json, Router,
    http::{StatusCode, header::CONTENT_TYPE},
    routing::get,
    serve::Listener,
};
use tokio::{net::TcpListener, sync::mpsc};

use crate::{
    Role, Tls,
    fullness::{Limit, Usage},
    http::{self, Callers},
    listener::{self, Admit, Connection},
    metrics::{self, show},
    status,
};

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
const READERS: [Role; 2] = [Role::Monitor, Role::Operator];

/// Serves for ever: plain HTTP on a loopback address, and mutual TLS on any other.
pub async fn serve(listener: TcpListener, tls: &Tls) -> Result<()> {
    if listener.local_addr()?.ip().is_loopback() {
        http::serve(listener, routes(), Callers::Monitors).await
    } else {
        serve_mutual_tls(listener, tls).await
    }
}

/// Serves for ever, to monitors and operators only.
pub async fn serve_mutual_tls(listener: TcpListener, tls: &Tls) -> Result<()> {
    let address = listener.local_addr()?;
    let connections = listener::accept(
        listener,
        Vec::new(),
        tls,
        Admit::Roles(READERS.into()),
        &[b"http/1.1"],
    )?;
    let listener = TlsListener {
        address,
        connections,
    };
    http::serve(listener, routes(), Callers::Monitors).await
}

/// Serves for ever, to anyone, and so says nothing but whether the node runs and is ready.
pub async fn serve_probes(listener: TcpListener) -> Result<()> {
    let ready = async || match status::current().ready {
        true => StatusCode::OK,
        false => StatusCode::SERVICE_UNAVAILABLE,
    };
    let routes = Router::new()
        .route("/live", get(async || StatusCode::OK))
        .route("/ready", get(ready));
    http::serve(listener, routes, Callers::Monitors).await
}

fn routes() -> Router {
    Router::new()
        .route(
            "/metrics",
            get(async || ([(CONTENT_TYPE, OPEN_METRICS)], render_metrics())),
        )
        .route("/status", get(async || Json(status::current())))
}

/// Copies the status into gauges first, so that alerts see what `tally status` sees.
fn render_metrics() -> String {
    let status = status::current();
    show("ready", "1 if the node is doing its job", status.ready);
    show(
        "leader",
        "1 if the node is the leading replica",
        status.leader,
    );
    let has_alarm = status.alarm.is_some();
    show("alarm", "1 if an operator must look", has_alarm);
    let help = "Replicas that this one must hear from before it can serve";
    show("waiting_for", help, status.waiting_for.len());
    if let Some(height) = status.height {
        show("height", "The highest block that the node knows", height);
    }
    for Usage { limit, used, size } in status.limits {
        let labels = [("limit", &*limit.to_string())];
        metrics::show_real(
            "limit_used",
            "What the node uses of each limit",
            &labels,
            used,
        );
        metrics::show_real("limit_size", "What it has of each", &labels, size);
        if limit == Limit::Disk {
            show(
                "disk_free_bytes",
                "Room left on the data's disk",
                (size - used) as i64,
            );
            show(
                "disk_size_bytes",
                "The size of the data's disk",
                size as i64,
            );
        }
    }
    if let Some(slow) = status.slow_provers {
        show(
            "pool_provers_slow",
            "Provers whose proofs take far too long",
            slow.count,
        );
    }
    metrics::render()
}

struct TlsListener {
    address: SocketAddr,
    connections: mpsc::Receiver<Connection>,
}

impl Listener for TlsListener {
    type Io = Connection;
    type Addr = SocketAddr;

    async fn accept(&mut self) -> (Connection, SocketAddr) {
        let Some(connection) = self.connections.recv().await else {
            return std::future::pending().await;
        };
        let address = connection.caller().address;
        (connection, address)
    }

    fn local_addr(&self) -> std::io::Result<SocketAddr> {
        Ok(self.address)
    }
}
