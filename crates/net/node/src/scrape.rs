//! Reads another node's `/status` and `/metrics`.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use http_body_util::{BodyExt, Empty, Limited};
use hyper::{Request, body::Bytes, header::HOST};
use hyper_util::rt::TokioIo;
use tally_client::{
    names,
    sockets::{self, PacketSize},
};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio_rustls::TlsConnector;

use crate::{NodeStatus, Peer, Tls};

const TIMEOUT: Duration = tally_timing::SLOWEST_ANSWER.checked_div(2).unwrap();
const MAX_ANSWER_BYTES: usize = 4 << 20;

#[derive(Clone)]
pub struct Scraper(TlsConnector);

impl Scraper {
    /// `tls` is an operator's or a monitor's identity.
    pub fn new(tls: &Tls) -> Result<Self> {
        Ok(Self(Arc::new(tls.client_config()?).into()))
    }

    /// `plain` is for a node that listens on loopback.
    pub async fn status(&self, node: Peer, address: &str, plain: bool) -> Result<NodeStatus> {
        Ok(serde_json::from_str(
            &self.get(node, address, plain, "/status").await?,
        )?)
    }

    pub async fn get(&self, node: Peer, address: &str, plain: bool, path: &str) -> Result<String> {
        names::resolve(address).await?;
        let exchange = async {
            let socket = sockets::connect(address, PacketSize::Largest).await?;
            if plain {
                return get(socket, address, path).await;
            }
            let stream = self
                .0
                .connect(node.server_name().try_into()?, socket)
                .await?;
            get(stream, address, path).await
        };
        tokio::time::timeout(TIMEOUT, exchange)
            .await
            .ok()
            .context("no answer")?
    }
}

async fn get(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    host: &str,
    path: &str,
) -> Result<String> {
    let (mut sender, connection) =
        hyper::client::conn::http1::handshake(TokioIo::new(stream)).await?;
    let request = Request::get(path)
        .header(HOST, host)
        .body(Empty::<Bytes>::new())?;
    let answer = async move {
        let response = sender.send_request(request).await?;
        ensure!(
            response.status().is_success(),
            "{path} answered {}",
            response.status()
        );
        let body = Limited::new(response.into_body(), MAX_ANSWER_BYTES)
            .collect()
            .await;
        Ok(String::from_utf8(
            body.map_err(anyhow::Error::from_boxed)?.to_bytes().into(),
        )?)
    };
    tokio::join!(answer, connection).0
}
