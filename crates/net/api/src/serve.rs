//! Serves the `Tally` service, unary calls and sessions alike, from one [`Handler`].

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
};

use futures::{StreamExt, stream::BoxStream};
use prost::Message;
use tokio::sync::{Notify, mpsc, oneshot};
use tonic::{Extensions, Status, Streaming};

use crate::{
    CallBody, Cause, MAX_MESSAGE_BYTES, Refusal, ReplyBody, Response, frames,
    pb::{
        self,
        tally_server::{Tally, TallyServer},
    },
};

/// A session whose unread replies pass this is not read from until its client catches up.
const UNREAD_REPLY_BYTES: usize = 16 << 20;
/// Past this, replies to calls that were already under way become refusals.
const MOST_UNREAD_REPLY_BYTES: usize = 4 * UNREAD_REPLY_BYTES;
/// What a queued reply costs beyond its encoded bytes.
const REPLY_OVERHEAD_BYTES: usize = size_of::<pb::Reply>();

pub trait Handler: Send + Sync + 'static {
    /// Runs on the connection's task, so it must not block: slow work takes the responder elsewhere.
    fn handle(self: &Arc<Self>, client: Option<SocketAddr>, call: CallBody, responder: Responder);

    /// Names the connection that a request came on.
    fn client(_request: &Extensions) -> Option<SocketAddr> {
        None
    }
}

pub fn service<H: Handler>(handler: Arc<H>) -> TallyServer<Service<H>> {
    TallyServer::new(Service(handler)).max_decoding_message_size(MAX_MESSAGE_BYTES)
}

/// The way back to one caller. Dropping it refuses the call as unavailable.
pub struct Responder(Option<Route>);

enum Route {
    Unary(oneshot::Sender<ReplyBody>),
    Session { id: u64, outbox: Arc<Outbox> },
}

impl Responder {
    pub fn channel() -> (Self, oneshot::Receiver<ReplyBody>) {
        let (sender, receiver) = oneshot::channel();
        (Self(Some(Route::Unary(sender))), receiver)
    }

    pub fn respond(self, result: Result<Response, Refusal>) {
        self.reply(result.map_or_else(ReplyBody::Refusal, ReplyBody::from));
    }

    pub fn refuse(self, refusal: impl Into<Refusal>) {
        self.reply(ReplyBody::Refusal(refusal.into()));
    }

    pub fn reply(mut self, body: ReplyBody) {
        self.send(body);
    }

    fn send(&mut self, body: ReplyBody) {
        match self.0.take() {
            Some(Route::Unary(caller)) => _ = caller.send(body),
            Some(Route::Session { id, outbox }) => outbox.push(Some(pb::Reply {
                id,
                body: Some(body),
            })),
            None => {}
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if self.0.is_some() {
            self.send(ReplyBody::Refusal(Refusal::new(
                Cause::Unavailable,
                "the server dropped the call",
            )));
        }
    }
}

struct Outbox {
    /// Each reply with what it was counted as. No reply is the answer to a ping.
    queue: mpsc::UnboundedSender<(Option<pb::Reply>, usize)>,
    backlog: Arc<Backlog>,
}

#[derive(Default)]
struct Backlog {
    bytes: AtomicUsize,
    shrank: Notify,
}

impl Outbox {
    fn push(&self, mut reply: Option<pb::Reply>) {
        if let Some(reply) = &mut reply
            && self.backlog.bytes.load(Relaxed) > MOST_UNREAD_REPLY_BYTES
        {
            let why = "this session's earlier replies have not been read";
            reply.body = Some(ReplyBody::Refusal(Refusal::new(Cause::Overloaded, why)));
        }
        let bytes = REPLY_OVERHEAD_BYTES + reply.as_ref().map_or(0, Message::encoded_len);
        self.backlog.bytes.fetch_add(bytes, Relaxed);
        _ = self.queue.send((reply, bytes));
    }

    /// False once the client has gone.
    async fn has_room(&self) -> bool {
        while self.backlog.bytes.load(Relaxed) > UNREAD_REPLY_BYTES {
            tokio::select! {
                () = self.backlog.shrank.notified() => {}
                () = self.queue.closed() => return false,
            }
        }
        true
    }
}

pub struct Service<H>(Arc<H>);

type Answered<T> = Result<tonic::Response<T>, Status>;

impl<H: Handler> Service<H> {
    async fn unary<T>(&self, request: tonic::Request<T>, wrap: fn(T) -> CallBody) -> ReplyBody {
        let (responder, reply) = Responder::channel();
        self.0.handle(
            H::client(request.extensions()),
            wrap(request.into_inner()),
            responder,
        );
        reply
            .await
            .expect("a responder replies even when it is dropped")
    }

    fn open_session(
        &self,
        request: tonic::Request<Streaming<pb::Calls>>,
    ) -> BoxStream<'static, Result<pb::Replies, Status>> {
        let (queue, queued) = mpsc::unbounded_channel();
        let backlog = Arc::<Backlog>::default();
        let outbox = Arc::new(Outbox {
            queue,
            backlog: backlog.clone(),
        });
        let (handler, client) = (self.0.clone(), H::client(request.extensions()));
        let reader = tokio::spawn(read_calls(handler, client, request.into_inner(), outbox));
        let replies = frames::pack(queued, move |(reply, bytes)| {
            if backlog.bytes.fetch_sub(bytes, Relaxed) > UNREAD_REPLY_BYTES {
                backlog.shrank.notify_one();
            }
            reply
        });
        let failure =
            futures::stream::once(reader).filter_map(async |ended| ended.ok()?.err().map(Err));
        replies
            .map(|replies| Ok(pb::Replies { replies }))
            .chain(failure)
            .boxed()
    }
}

async fn read_calls<H: Handler>(
    handler: Arc<H>,
    client: Option<SocketAddr>,
    mut frames: Streaming<pb::Calls>,
    outbox: Arc<Outbox>,
) -> Result<(), Status> {
    while let Some(pb::Calls { calls }) = frames.message().await? {
        if calls.is_empty() && outbox.has_room().await {
            outbox.push(None);
        }
        for pb::Call { id, body } in calls {
            if !outbox.has_room().await {
                return Ok(());
            }
            let responder = Responder(Some(Route::Session {
                id,
                outbox: outbox.clone(),
            }));
            match body {
                Some(call) => handler.handle(client, call, responder),
                None => responder.refuse(Refusal::new(
                    Cause::Malformed,
                    "the call is of an unknown kind",
                )),
            }
        }
    }
    Ok(())
}

macro_rules! implement_service {
    ($($method:ident($call:ident, $request:ident) -> ($reply:ident, $response:ident);)*) => {
        #[tonic::async_trait]
        impl<H: Handler> Tally for Service<H> {
            type SessionStream = BoxStream<'static, Result<pb::Replies, Status>>;

            async fn session(&self, request: tonic::Request<Streaming<pb::Calls>>) -> Answered<Self::SessionStream> {
                Ok(self.open_session(request).into())
            }

            $(async fn $method(&self, request: tonic::Request<pb::$request>) -> Answered<pb::$response> {
                match self.unary(request, CallBody::$call).await {
                    ReplyBody::$reply(response) => Ok(response.into()),
                    ReplyBody::Refusal(refusal) => Err(refusal.into()),
                    _ => Err(Status::internal("the handler answered another question")),
                }
            })*
        }
    };
}

implement_service! {
    get_genesis(GetGenesis, GetGenesisRequest) -> (Genesis, GetGenesisResponse);
    get_header(GetHeader, GetHeaderRequest) -> (Header, GetHeaderResponse);
    get_block_path(GetBlockPath, GetBlockPathRequest) -> (BlockPath, GetBlockPathResponse);
    get_block(GetBlock, GetBlockRequest) -> (Block, GetBlockResponse);
    get_account(GetAccount, GetAccountRequest) -> (Account, GetAccountResponse);
    get_nullifiers(GetNullifiers, GetNullifiersRequest) -> (Nullifiers, GetNullifiersResponse);
    get_notes(GetNotes, GetNotesRequest) -> (Notes, NotesResponse);
    get_note_paths(GetNotePaths, GetNotePathsRequest) -> (Notes, NotesResponse);
    get_transactions(GetTransactions, GetTransactionsRequest) -> (Transactions, GetTransactionsResponse);
    get_outcome(GetOutcome, GetOutcomeRequest) -> (Outcome, OutcomeResponse);
    submit(Submit, SubmitRequest) -> (Outcome, OutcomeResponse);
    prove(Prove, ProveRequest) -> (Outcome, OutcomeResponse);
}
