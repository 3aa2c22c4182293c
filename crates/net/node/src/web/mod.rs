//! A public port's plain HTTP, for browsers behind a TLS proxy. It carries only what the port takes
//! anyway, so a proxy reads nothing: sealed packets in `POST /call`, and a TLS connection in the
//! WebSocket at `/session`. `docs/browser.md` gives the bytes.

mod posts;
mod proxies;
mod tunnel;

use std::{
    convert::Infallible,
    net::{IpAddr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use axum::{
    body::Body,
    http::{HeaderValue, Method, Request, StatusCode, header},
    response::{IntoResponse, Response},
};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tally_api::serve::{DatagramServer, Handler};
use tally_client::sockets::Stream;
use tokio::{net::TcpStream, time::timeout};

use self::{posts::Posts, proxies::Proxies};
use crate::{datagrams::Path, http::LONGEST_IDLE};

/// The first byte of a TLS hello, with which no HTTP request begins.
pub(crate) const TLS_HANDSHAKE: u8 = 0x16;
/// A request's line and headers, with what proxies add.
const HEAD_BYTES: usize = 16 << 10;
/// For a connection that is no session. One whose caller reads no answer would never be idle.
const LONGEST_LIFE: Duration = Duration::from_secs(3600);

pub(crate) struct Web {
    proxies: Proxies,
    posts: Posts,
}

impl Web {
    pub fn open<H: Handler>(
        doors: usize,
        datagrams: &DatagramServer<H, Option<Path>>,
    ) -> Result<Arc<Self>> {
        Ok(Arc::new(Self {
            proxies: Proxies::of_environment()?,
            posts: Posts::open(doors, datagrams),
        }))
    }

    /// Answers requests until the connection ends, or becomes a tunnel. It then gives that, and its caller.
    pub async fn serve(
        &self,
        socket: TcpStream,
        peer: SocketAddr,
    ) -> Option<(Box<dyn Stream>, IpAddr)> {
        let upgraded = Mutex::new(None);
        let answer = async |mut request: Request<Incoming>| {
            let caller = self.proxies.caller(peer.ip(), request.headers());
            let answer = match (request.method(), request.uri().path()) {
                (&Method::POST, "/call") => self.posts.answer(caller, request.into_body()).await,
                (&Method::GET, "/session") => tunnel::agree(request.headers()).inspect(|_| {
                    *upgraded.lock() = Some((hyper::upgrade::on(&mut request), caller));
                }),
                _ => Err(StatusCode::NOT_FOUND),
            };
            Ok::<_, Infallible>(for_any_page(answer.into_response()))
        };
        let served = (http1::Builder::new().timer(TokioTimer::new()))
            .header_read_timeout(LONGEST_IDLE)
            .max_buf_size(HEAD_BYTES)
            .serve_connection(TokioIo::new(socket), service_fn(answer))
            .with_upgrades();
        timeout(LONGEST_LIFE, served).await.ok()?.ok()?;
        let (upgrade, caller) = upgraded.into_inner()?;
        Some((tunnel::over(TokioIo::new(upgrade.await.ok()?)), caller))
    }
}

/// There are no cookies, so a page gains nothing here that any program could not.
fn for_any_page(mut answer: Response<Body>) -> Response<Body> {
    for (name, value) in [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::CACHE_CONTROL, "no-store"),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    ] {
        (answer.headers_mut()).insert(name, HeaderValue::from_static(value));
    }
    answer
}
