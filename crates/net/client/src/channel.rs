//! gRPC channels. They connect on first use, reconnect by themselves, and end a connection only
//! when no byte moves on it.

use std::{io, time::Duration};

use anyhow::Result;
use hyper_util::rt::TokioIo;
use tally_timing::{IDLE_CONNECTION, SLOWEST_ROUND_TRIP, STALL};
use tokio::time::{Instant, timeout};
use tonic::transport::Channel;

use crate::{
    Dialer, GATEWAY_NAME, Trust,
    dial::public_tls,
    wire::{HTTP2_FILLER, Wire},
};

pub const HTTP2: &[u8] = b"h2";

/// Holds a few hundred ms of traffic at the highest rate that one link carries.
pub const STREAM_WINDOW: u32 = 16 << 20;
/// Several streams' worth, so that one stalled stream does not block its neighbours.
pub const CONNECTION_WINDOW: u32 = 128 << 20;
pub const MAX_FRAME: u32 = 1 << 20;
const SMALL_FRAME: u32 = 64 << 10;
/// A ping's answer waits behind all that was sent before it, so it is given no deadline that
/// matters. The ping only makes a live peer send bytes.
pub const PING_TIMEOUT: Duration = IDLE_CONNECTION.saturating_mul(100);

#[derive(Debug, Clone, Copy)]
pub struct KeepAlive {
    pub ping_after: Duration,
    /// A connection, or a step of its handshake, on which nothing moves for this long is dead.
    pub silence: Duration,
}

impl KeepAlive {
    /// A silent server is dropped inside the time that a fault may stall payments.
    pub const BETWEEN_SERVERS: Self = Self {
        ping_after: STALL.checked_div(4).unwrap(),
        silence: STALL.checked_div(8).unwrap().saturating_mul(5),
    };
    const TO_A_GATEWAY: Self = Self {
        ping_after: SLOWEST_ROUND_TRIP,
        silence: SLOWEST_ROUND_TRIP.saturating_mul(5),
    };
}

/// Makes channels to one server.
#[derive(Clone)]
pub struct Endpoint {
    dialer: Dialer,
    keep_alive: KeepAlive,
    http2: tonic::transport::Endpoint,
}

impl Endpoint {
    /// The dialer's protocol must be [`HTTP2`].
    pub fn new(dialer: Dialer, keep_alive: KeepAlive) -> Result<Self> {
        // The dialer does TLS, so tonic must not.
        let http2 = Channel::from_shared(format!("http://{}", dialer.address))?
            .origin(format!("https://{}", dialer.address).parse()?)
            .http2_keep_alive_interval(keep_alive.ping_after)
            .keep_alive_timeout(PING_TIMEOUT)
            .keep_alive_while_idle(true)
            .initial_stream_window_size(STREAM_WINDOW)
            .initial_connection_window_size(CONNECTION_WINDOW)
            .max_frame_size(MAX_FRAME);
        Ok(Self {
            dialer,
            keep_alive,
            http2,
        })
    }

    /// Every call then says `product` of its sender.
    pub fn with_user_agent(self, product: String) -> Result<Self> {
        let http2 = self.http2.user_agent(product)?;
        Ok(Self { http2, ..self })
    }

    /// A body is passed on in whole frames, so a caller that watches it arrive needs small ones.
    pub fn with_small_frames(self) -> Self {
        let http2 = self.http2.max_frame_size(SMALL_FRAME);
        Self { http2, ..self }
    }

    /// A channel with its own connection, which its clones share. Call it inside a Tokio runtime.
    pub fn connect_lazy(&self) -> Channel {
        let (dialer, silence) = (self.dialer.clone(), self.keep_alive.silence);
        let connect = tower::service_fn(move |_| connect(dialer.clone(), silence));
        self.http2.connect_with_connector_lazy(connect)
    }
}

async fn connect(dialer: Dialer, silence: Duration) -> io::Result<TokioIo<Wire>> {
    dialer.resolve().await?;
    let stream = timeout(silence, dialer.connect(dialer.packets.usual)).await??;
    let start = Instant::now();
    let wire = timeout(silence, dialer.secure(stream, HTTP2_FILLER, Vec::new())).await??;
    Ok(TokioIo::new(
        wire.ending_after_silence(silence, start.elapsed()),
    ))
}

/// A channel to any gateway of the network whose authority is `authority_pem`.
pub fn public_channel(authority_pem: &str, address: &str) -> Result<Channel> {
    let trust = Trust::of_wallet(authority_pem)?;
    let dialer = Dialer::new(address, GATEWAY_NAME, public_tls(&trust, HTTP2)?, &trust)?;
    Ok(Endpoint::new(dialer, KeepAlive::TO_A_GATEWAY)?.connect_lazy())
}
