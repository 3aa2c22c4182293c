//! Both ends of the link to a [`LocalPool`](crate::LocalPool): a Unix socket in a private folder,
//! with one JSON request and one answer on each connection.

use std::path::Path;

use anyhow::{Context, Result, anyhow};
use serde::{Serialize, de::DeserializeOwned};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::UnixStream;

use super::{MAX_ANSWER_BYTES, Request};
use crate::machine::NodeId;

type Answer = Result<Vec<NodeId>, String>;

pub(super) async fn call(socket: &Path, request: &Request) -> Result<Vec<NodeId>> {
    let stream = UnixStream::connect(socket).await;
    let mut stream =
        stream.with_context(|| format!("no local pool listens at {}", socket.display()))?;
    send(&mut stream, request).await?;
    receive::<Answer>(&mut stream)
        .await?
        .map_err(|error| anyhow!(error))
}

pub(crate) async fn answer(
    mut stream: UnixStream,
    handle: impl FnOnce(Request) -> Result<Vec<NodeId>>,
) -> Result<()> {
    let answer: Answer = handle(receive(&mut stream).await?).map_err(|error| format!("{error:#}"));
    send(&mut stream, &answer).await
}

async fn send(stream: &mut UnixStream, message: &impl Serialize) -> Result<()> {
    stream.write_all(&serde_json::to_vec(message)?).await?;
    Ok(stream.shutdown().await?)
}

async fn receive<T: DeserializeOwned>(stream: &mut UnixStream) -> Result<T> {
    let mut bytes = Vec::new();
    stream
        .take(MAX_ANSWER_BYTES)
        .read_to_end(&mut bytes)
        .await?;
    Ok(serde_json::from_slice(&bytes)?)
}
