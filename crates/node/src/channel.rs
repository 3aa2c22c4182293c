//! Outgoing gRPC links. They connect on first use, reconnect by themselves, and check the server's
//! role rather than its address, so a proxy or a moved host needs no new certificate.

use std::time::Duration;

use anyhow::{Context, Result};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint, Identity};

use crate::{Peer, Role, Tls};

/// Holds a few hundred ms of traffic at the highest rate that one link carries.
pub(crate) const STREAM_WINDOW: u32 = 16 << 20;
/// Several streams' worth, so that one stalled stream does not block its neighbours.
pub(crate) const CONNECTION_WINDOW: u32 = 128 << 20;
pub(crate) const MAX_FRAME: u32 = 1 << 20;

struct Patience {
    handshake: Duration,
    ping_after: Duration,
    ping_timeout: Duration,
}

/// A silent server is dropped within 1.5 s, inside the 2 s that a pause may stall payments.
const BETWEEN_SERVERS: Patience = Patience {
    handshake: Duration::from_secs(1),
    ping_after: Duration::from_millis(500),
    ping_timeout: Duration::from_secs(1),
};

/// Allows for a mobile round trip, and for a gateway that thousands are reconnecting to.
const TO_A_GATEWAY: Patience = Patience {
    handshake: Duration::from_secs(10),
    ping_after: Duration::from_secs(2),
    ping_timeout: Duration::from_secs(3),
};

impl Tls {
    /// A mutual-TLS link to `server` at `address` (`host:port`). Each call makes its own TCP
    /// connection, which clones of the channel share. Call it inside a Tokio runtime.
    pub fn channel(&self, server: Peer, address: &str) -> Result<Channel> {
        Ok(self.endpoint(server, address)?.connect_lazy())
    }

    /// One link to each node of `role`, where `addresses[i]` is that of index `i`.
    pub fn channels(&self, role: Role, addresses: &[String]) -> Result<Vec<Channel>> {
        let link = |(index, address): (u32, &String)| self.channel(Peer::new(role, index), address);
        (0..).zip(addresses).map(link).collect()
    }

    /// What [`channel`](Self::channel) connects with, for a caller that needs other time-outs.
    pub fn endpoint(&self, server: Peer, address: &str) -> Result<Endpoint> {
        let tls = ClientTlsConfig::new()
            .domain_name(server.server_name())
            .identity(Identity::from_pem(self.certificate_pem(), self.key_pem()));
        let endpoint = endpoint(address, self.authority_pem(), tls, &BETWEEN_SERVERS)?;
        Ok(endpoint.keep_alive_while_idle(true))
    }
}

/// A wallet's link to any gateway of the network whose authority is `authority_pem`.
pub fn public_channel(authority_pem: &str, address: &str) -> Result<Channel> {
    Ok(public_endpoint(authority_pem, address)?.connect_lazy())
}

/// What [`public_channel`] connects with, for a caller that needs other time-outs.
pub fn public_endpoint(authority_pem: &str, address: &str) -> Result<Endpoint> {
    let tls = ClientTlsConfig::new().domain_name(Role::Gateway.server_name());
    endpoint(address, authority_pem, tls, &TO_A_GATEWAY)
}

fn endpoint(
    address: &str,
    authority_pem: &str,
    tls: ClientTlsConfig,
    patience: &Patience,
) -> Result<Endpoint> {
    let tls = tls
        .ca_certificate(Certificate::from_pem(authority_pem))
        .timeout(patience.handshake);
    Ok(Endpoint::from_shared(format!("https://{address}"))
        .with_context(|| format!("{address:?} is not a host:port address"))?
        .tls_config(tls)
        .context("cannot set up TLS")?
        .tcp_nodelay(true)
        .connect_timeout(patience.handshake)
        .http2_keep_alive_interval(patience.ping_after)
        .keep_alive_timeout(patience.ping_timeout)
        .initial_stream_window_size(STREAM_WINDOW)
        .initial_connection_window_size(CONNECTION_WINDOW)
        .max_frame_size(MAX_FRAME))
}
