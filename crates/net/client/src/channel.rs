//! The gRPC channel beneath a link. It connects on first use, and reconnects by itself.

use std::time::Duration;

use anyhow::{Context, Result};
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

/// The name in every gateway's certificate.
pub const GATEWAY_NAME: &str = "gateway.tally.internal";

/// Holds a few hundred ms of traffic at the highest rate that one link carries.
pub const STREAM_WINDOW: u32 = 16 << 20;
/// Several streams' worth, so that one stalled stream does not block its neighbours.
pub const CONNECTION_WINDOW: u32 = 128 << 20;
pub const MAX_FRAME: u32 = 1 << 20;

pub struct KeepAlive {
    pub handshake: Duration,
    pub ping_after: Duration,
    pub ping_timeout: Duration,
}

/// Allows for a mobile round trip, and for a gateway that thousands are reconnecting to.
const TO_A_GATEWAY: KeepAlive = KeepAlive {
    handshake: Duration::from_secs(10),
    ping_after: Duration::from_secs(2),
    ping_timeout: Duration::from_secs(3),
};

/// A wallet's link to any gateway of the network whose authority is `authority_pem`.
pub fn public_channel(authority_pem: &str, address: &str) -> Result<Channel> {
    Ok(public_endpoint(authority_pem, address)?.connect_lazy())
}

/// What [`public_channel`] connects with, for a caller that needs other time-outs.
pub fn public_endpoint(authority_pem: &str, address: &str) -> Result<Endpoint> {
    let tls = ClientTlsConfig::new().domain_name(GATEWAY_NAME);
    endpoint(address, authority_pem, tls, &TO_A_GATEWAY)
}

pub fn endpoint(
    address: &str,
    authority_pem: &str,
    tls: ClientTlsConfig,
    patience: &KeepAlive,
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
