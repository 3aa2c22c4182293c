//! A connection's bytes in a WebSocket's binary messages.

use std::io;

use aws_lc_rs::digest::{SHA1_FOR_LEGACY_USE_ONLY, digest};
use axum::{
    http::{HeaderMap, StatusCode, header},
    response::{IntoResponse, Response},
};
use base64::{Engine, engine::general_purpose::STANDARD};
use futures::{SinkExt, TryStreamExt, future::ready};
use tally_client::sockets::Stream;
use tokio_util::{
    bytes::Bytes,
    io::{CopyToBytes, SinkWriter, StreamReader},
};
use tokio_websockets::{Limits, Message, ServerBuilder};

/// From RFC 6455.
const KEY_SUFFIX: &[u8] = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11";
/// A TLS record and its overhead, which is all that a stranger can make the port hold.
const MESSAGE_BYTES: usize = 17 << 10;

pub(super) fn agree(headers: &HeaderMap) -> Result<Response, StatusCode> {
    let says = |name, text| {
        let value = headers.get(name);
        value.is_some_and(|it| it.as_bytes().eq_ignore_ascii_case(text))
    };
    let key = (headers.get(header::SEC_WEBSOCKET_KEY))
        .filter(|_| says(header::UPGRADE, &b"websocket"[..]))
        .filter(|_| says(header::SEC_WEBSOCKET_VERSION, b"13"))
        .ok_or(StatusCode::BAD_REQUEST)?;
    let proof = digest(
        &SHA1_FOR_LEGACY_USE_ONLY,
        &[key.as_bytes(), KEY_SUFFIX].concat(),
    );
    let headers = [
        (header::CONNECTION, "upgrade".to_owned()),
        (header::UPGRADE, "websocket".to_owned()),
        (header::SEC_WEBSOCKET_ACCEPT, STANDARD.encode(proof)),
    ];
    Ok((StatusCode::SWITCHING_PROTOCOLS, headers).into_response())
}

pub(super) fn over(upgraded: impl Stream) -> Box<dyn Stream> {
    let limits = Limits::default().max_payload_len(Some(MESSAGE_BYTES));
    // Only binary messages are taken. A ping's pong would be queued for a caller that need not read it.
    let bytes_of = |message: Message| match message.is_binary() {
        true => ready(Ok(Bytes::from(message.into_payload()))),
        false => ready(Err(io::ErrorKind::UnexpectedEof.into())),
    };
    let bytes = (ServerBuilder::new().limits(limits).serve(upgraded))
        .map_err(io::Error::other)
        .and_then(bytes_of)
        .sink_map_err(io::Error::other)
        .with(|bytes: Bytes| ready(io::Result::Ok(Message::binary(bytes))));
    Box::new(SinkWriter::new(StreamReader::new(CopyToBytes::new(bytes))))
}
