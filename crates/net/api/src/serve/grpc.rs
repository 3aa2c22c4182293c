//! The `Tally` service over gRPC. It reads each request's bytes itself, because a generated server
//! buffers and decodes a whole message before anything can count it.

use std::{
    convert::Infallible,
    sync::Arc,
    task::{Context, Poll},
};

use bytes::Bytes;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, future::BoxFuture, stream};
use http_body::Frame as HttpFrame;
use http_body_util::{BodyExt, StreamBody};
use parking_lot::Mutex;
use prost::encoding;
use tokio::sync::oneshot;
use tonic::{Status, body::Body, codegen::http, metadata::GRPC_CONTENT_TYPE};

use super::{
    Connection, ConnectionId, Handler, Incoming, Responder, Route, Slot,
    connection::{Arriving, OpenStream},
    outbox::Outbox,
    session::Session,
};
use crate::{
    Refusal, ReplyBody,
    frames::{self, Frame, Reader, Value, Writer},
    pb::tally_server::SERVICE_NAME,
};

/// The request header in which a session names its protocol version.
const VERSION_HEADER: &str = "tally-version";

/// Each unary method, and the field of `Call` that holds the same request.
const METHODS: [(&str, u32); 13] = [
    ("GetGenesis", 2),
    ("GetHeader", 3),
    ("GetBlock", 4),
    ("GetAccount", 5),
    ("GetNullifiers", 6),
    ("GetNotes", 7),
    ("GetNotePaths", 8),
    ("GetTransactions", 9),
    ("GetOutcome", 10),
    ("Submit", 11),
    ("Prove", 12),
    ("GetBlockPath", 13),
    ("GetNotePositions", 14),
];

type FindConnection = fn(&http::Extensions) -> Option<Arc<Connection>>;

pub struct Service<H>(Arc<H>, FindConnection);

/// `connection` finds the connection that a request came on.
pub fn service<H: Handler>(handler: Arc<H>, connection: FindConnection) -> Service<H> {
    Service(handler, connection)
}

impl<H> Clone for Service<H> {
    fn clone(&self) -> Self {
        Self(self.0.clone(), self.1)
    }
}

impl<H> tonic::server::NamedService for Service<H> {
    const NAME: &str = SERVICE_NAME;
}

impl<H: Handler> tonic::codegen::Service<http::Request<Body>> for Service<H> {
    type Response = http::Response<Body>;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<Self::Response, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: http::Request<Body>) -> Self::Future {
        let answer = self.clone().answer(request);
        Box::pin(answer.map(|answer| Ok(answer.unwrap_or_else(Status::into_http))))
    }
}

impl<H: Handler> Service<H> {
    async fn answer(self, request: http::Request<Body>) -> Result<http::Response<Body>, Status> {
        let (head, body) = request.into_parts();
        let connection = self.1(&head.extensions)
            .ok_or_else(|| Status::internal("the request names no connection"))?;
        let stream = OpenStream::on(&connection).inspect_err(|it| self.0.refused(it))?;
        let chunks = body.into_data_stream().map_err(Refusal::from);
        let method = head.uri.path().rsplit('/').next();
        if method == Some("Session") {
            let version = head.headers.get(VERSION_HEADER);
            let version = version.and_then(|value| value.to_str().ok()?.parse().ok());
            let outbox = Outbox::new(self.0.clone(), connection, version.unwrap_or(1), None);
            return Ok(session(self.0, outbox, stream, chunks));
        }
        let known = METHODS.iter().find(|(name, _)| method == Some(name));
        let known = known.ok_or_else(Refusal::unknown_call);
        let &(_, field) = known.inspect_err(|it| self.0.refused(it))?;
        // Its headers count against no limit.
        drop(head);
        let begun = begin_unary(&*self.0, &connection, field, chunks).await;
        let (call, reply) = begun.inspect_err(|refusal| self.0.refused(refusal))?;
        // Tells the handler if the call is dropped before its reply.
        let waiting = scopeguard::guard(call.responder.caller(), |it| self.0.gone(vec![it]));
        self.0.handle(vec![call]);
        let reply = reply.await.expect("a dropped responder replies too");
        scopeguard::ScopeGuard::into_inner(waiting);
        let message = match connection.fit_reply(reply, 0) {
            ReplyBody::Refusal(refusal) => return Err(refusal.into()),
            reply => unary_message(&reply),
        };
        connection.add_unread(message.len());
        let message = stream::iter([connection.until_sent(message)]);
        Ok(respond(stream, message, async { Ok(()) }))
    }
}

async fn begin_unary(
    handler: &impl Handler,
    connection: &Arc<Connection>,
    field: u32,
    mut chunks: impl Stream<Item = Result<Bytes, Refusal>> + Unpin,
) -> Result<(Incoming, oneshot::Receiver<ReplyBody>), Refusal> {
    connection.wait_for_turn(1).await;
    let (mut reader, mut arriving) = (Reader::default(), Arriving::on(connection));
    let message = loop {
        match reader.next_frame()? {
            Some(Frame::Message(message)) => break message,
            Some(Frame::Filler) => {}
            None => {
                let chunk = chunks.next().await;
                reader.push(&chunk.ok_or_else(|| frames::malformed("it is cut short"))??);
                arriving.set(reader.held())?;
            }
        }
    };
    let mut call = Vec::new();
    encoding::bytes::encode(field, &message, &mut call);
    let request = frames::decode_call(call.into())?.1?;
    if let Some(refusal) = handler.refusal_for(connection.id, &request, super::Class::Unknown) {
        return Err(refusal);
    }
    let (responder, reply) = unary_responder(connection.clone(), message.len())?;
    Ok((Incoming { request, responder }, reply))
}

/// The response inside a reply, as a message of its own.
fn unary_message(reply: &ReplyBody) -> Vec<u8> {
    let (mut field, mut writer) = (Vec::new(), Writer::default());
    reply.encode(&mut field);
    if let Ok((_, Value::Bytes(response))) = frames::next_field(&mut field.into()) {
        writer.body().extend_from_slice(&response);
    }
    writer.finish()
}

fn session<H: Handler>(
    handler: Arc<H>,
    outbox: Arc<Outbox>,
    stream: OpenStream,
    chunks: impl Stream<Item = Result<Bytes, Refusal>> + Send + 'static,
) -> http::Response<Body> {
    let mut session = Session::new(handler, outbox.clone());
    let (mut outcome, read) = oneshot::channel();
    let (response_lives, response_dropped) = oneshot::channel::<()>();
    let replies = stream::poll_fn(move |context| outbox.poll_message(context));
    tokio::spawn(async move {
        tokio::select! {
            ended = session.read_calls(chunks) => drop(outcome.send(ended)),
            () = outcome.closed() => return,
        }
        session.finish();
        _ = response_dropped.await;
    });
    respond(stream, replies, async move {
        let _lives = response_lives;
        read.await.unwrap_or(Ok(()))
    })
}

fn respond(
    stream: OpenStream,
    messages: impl Stream<Item = Bytes> + Send + 'static,
    outcome: impl Future<Output = Result<(), Refusal>> + Send + 'static,
) -> http::Response<Body> {
    let trailers = outcome.map(move |outcome| {
        drop(stream);
        let mut trailers = http::HeaderMap::new();
        let status = outcome.map_or_else(Status::from, |()| Status::ok(""));
        status.add_header(&mut trailers)?;
        Ok::<_, Status>(HttpFrame::trailers(trailers))
    });
    let frames = messages.map(|message| Ok(HttpFrame::data(message)));
    let body = StreamBody::new(frames.chain(trailers.into_stream()));
    let mut response = http::Response::new(Body::new(body));
    let headers = response.headers_mut();
    headers.insert(http::header::CONTENT_TYPE, GRPC_CONTENT_TYPE);
    response
}

struct Unary {
    connection: Arc<Connection>,
    caller: Mutex<Option<oneshot::Sender<ReplyBody>>>,
}

pub(super) fn unary_responder(
    connection: Arc<Connection>,
    bytes: usize,
) -> Result<(Responder, oneshot::Receiver<ReplyBody>), Refusal> {
    connection.begin_call(bytes)?;
    let (sender, receiver) = oneshot::channel();
    let caller = Mutex::new(Some(sender));
    let route = Arc::new(Unary { connection, caller });
    Ok((Responder::new(route, Slot::new(0, bytes)), receiver))
}

impl Route for Unary {
    fn reply(&self, slot: Slot, body: ReplyBody) {
        self.connection.end_call(slot.bytes);
        if let Some(caller) = self.caller.lock().take() {
            _ = caller.send(body);
        }
    }

    fn is_gone(&self, _: Slot) -> bool {
        self.caller.lock().as_ref().is_none_or(|it| it.is_closed())
    }

    fn connection(&self) -> ConnectionId {
        self.connection.id
    }
}
