//! Reads a session's calls, and serves one that runs straight over TLS.

use std::{
    future::poll_fn,
    io,
    mem::{self, MaybeUninit},
    pin::{Pin, pin},
    sync::Arc,
    task::{Poll, ready},
};

use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, future, stream};
use tally_protocol::SealingKey;
use tally_timing::{HICCUP, SLOWEST_ANSWER};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, ReadBuf},
    time::{Instant, timeout},
};

use super::{
    CallerId, Chore, Class, Connection, Handler, Incoming, Socket, VERSION, connection::Arriving,
    directory, outbox::Outbox,
};
use crate::{
    Cause, Refusal,
    frames::{Frame, Item, Items, Reader, decode_call},
};

/// So many bytes count as one more call of a session's turn.
const BYTES_A_CALL: usize = 512;
/// A TLS record.
const READ_BYTES: usize = 16 << 10;

/// Dropping it tells the handler that the callers who still wait have gone.
pub(super) struct Session<H: Handler> {
    handler: Arc<H>,
    outbox: Arc<Outbox>,
    calls: Vec<Incoming>,
    gone: Vec<CallerId>,
    /// Calls, cancels and pings since the last were handed over.
    taken: u32,
    run: Run,
    has_sent_directory: bool,
    calls_since_ping: u32,
}

/// Since a session last had to wait, for its client or for its turn.
#[derive(Default)]
struct Run {
    calls: u32,
    began: Option<Instant>,
}

impl Run {
    /// Begins anew if `next` is not ready at once.
    async fn after<F: Future>(&mut self, next: F) -> F::Output {
        let mut next = pin!(next);
        if let Poll::Ready(output) = poll_fn(|it| Poll::Ready(next.as_mut().poll(it))).await {
            return output;
        }
        let output = next.await;
        *self = Self::default();
        output
    }
}

impl<H: Handler> Session<H> {
    pub fn new(handler: Arc<H>, outbox: Arc<Outbox>) -> Self {
        Self {
            handler,
            outbox,
            calls: Vec::new(),
            gone: Vec::new(),
            taken: 0,
            run: Run::default(),
            has_sent_directory: false,
            calls_since_ping: 0,
        }
    }

    /// Returns at the end of the stream, or at the first message that cannot be read.
    pub async fn read_calls(
        &mut self,
        chunks: impl Stream<Item = Result<Bytes, Refusal>>,
    ) -> Result<(), Refusal> {
        let (mut chunks, mut reader) = (pin!(chunks), Reader::default());
        let mut arriving = Arriving::on(&self.outbox.connection);
        while let Some(chunk) = self.run.after(chunks.next()).await {
            reader.push(&chunk?);
            arriving.set(reader.held())?;
            while let Some(frame) = reader.next_frame()? {
                if let Frame::Message(message) = frame {
                    self.read_message(message).await?;
                }
            }
            arriving.set(reader.held())?;
            self.hand_over().await;
        }
        Ok(())
    }

    /// The calls that were read still get their replies, and then the replies end.
    pub fn finish(&mut self) {
        self.pass_on();
        self.outbox.expect_no_more_calls();
    }

    /// Withdraws the calls under way. The replies end with `refusal`, which names no call.
    fn end_with(&mut self, refusal: Refusal) {
        self.handler.refused(&refusal);
        self.gone.extend(self.outbox.cancel_all());
        self.outbox.refuse(0, refusal);
        self.finish();
    }

    async fn read_message(&mut self, message: Bytes) -> Result<(), Refusal> {
        if message.is_empty() {
            self.answer_ping();
            self.count_one().await;
        }
        let mut items = Items::of(message);
        while let Some(item) = items.next_item()? {
            match item {
                Item::Encoded(call) => {
                    self.run.calls += (call.len() / BYTES_A_CALL) as u32;
                    self.take_call(call)?;
                }
                Item::Cancel(id) => self.outbox.cancel(id, &mut self.gone),
                Item::Directory(_) if !mem::replace(&mut self.has_sent_directory, true) => {
                    self.outbox.send_directory(&directory(&*self.handler));
                }
                Item::Directory(_) | Item::DatagramKey(_) => {}
            }
            self.count_one().await;
        }
        Ok(())
    }

    /// Only an idle session's answer is put off. One that makes calls would take that for a dead gateway.
    fn answer_ping(&mut self) {
        let is_idle = mem::take(&mut self.calls_since_ping) == 0;
        let delay = is_idle.then(|| self.handler.delay_for(Chore::Ping));
        match delay.filter(|it| !it.is_zero()) {
            Some(delay) => self.outbox.answer_ping_after(delay),
            None => self.outbox.answer_ping(),
        }
    }

    fn take_call(&mut self, call: Bytes) -> Result<(), Refusal> {
        self.calls_since_ping = self.calls_since_ping.saturating_add(1);
        let bytes = call.len();
        let (id, request) = decode_call(call)?;
        let begin = |request| match self.handler.refusal_for(
            self.outbox.connection.id,
            &request,
            Class::Unknown,
        ) {
            Some(refusal) => Err(refusal),
            None => Ok((request, self.outbox.begin(id, bytes)?)),
        };
        match request.and_then(begin) {
            Ok((request, responder)) => self.calls.push(Incoming { request, responder }),
            Err(refusal) => {
                self.handler.refused(&refusal);
                self.outbox.refuse(id, refusal);
            }
        }
        Ok(())
    }

    async fn count_one(&mut self) {
        (self.taken, self.run.calls) = (self.taken + 1, self.run.calls + 1);
        if self.run.calls >= H::CALLS_PER_TURN {
            self.run.calls = 0;
            self.hand_over().await;
            tokio::task::yield_now().await;
        }
    }

    async fn hand_over(&mut self) {
        self.pass_on();
        // A session that keeps up says nothing, since it would hide one that does not.
        let lasted = self.run.began.get_or_insert_with(Instant::now).elapsed();
        if lasted > HICCUP / 2 {
            self.handler.waited(Socket::Session, lasted);
        }
        let taken = mem::take(&mut self.taken);
        let turn = self.outbox.connection.wait_for_turn(taken);
        self.run.after(turn).await;
    }

    fn pass_on(&mut self) {
        if !self.calls.is_empty() {
            self.handler.handle(mem::take(&mut self.calls));
        }
        if !self.gone.is_empty() {
            self.handler.gone(mem::take(&mut self.gone));
        }
    }
}

impl<H: Handler> Drop for Session<H> {
    fn drop(&mut self) {
        self.gone.extend(self.outbox.cancel_all());
        self.outbox.discard_replies();
        self.pass_on();
    }
}

/// Serves until the client hangs up. One task does it all, and it holds no buffer while idle.
pub async fn serve_session<H: Handler>(
    handler: Arc<H>,
    connection: Arc<Connection>,
    datagram_key: Option<SealingKey>,
    stream: impl AsyncRead + AsyncWrite,
) -> Result<(), Refusal> {
    let outbox = Outbox::new(handler.clone(), connection, VERSION, datagram_key);
    let mut session = Session::new(handler, outbox.clone());
    let (mut input, output) = tokio::io::split(stream);
    let mut writing = pin!(write_replies(&outbox, output));
    let refusal = tokio::select! {
        biased;
        ended = session.read_calls(chunks_of(&mut input)) => match ended {
            Err(refusal) if refusal.cause() != Cause::Unavailable => refusal,
            hung_up => return hung_up,
        },
        ended = &mut writing => return ended.map_err(broken),
    };
    session.end_with(refusal.clone());
    // A socket that closes with bytes unread is reset, and the client may then lose the refusal.
    let discarding = chunks_of(input).try_for_each(|_| async { Ok(()) });
    _ = Box::pin(timeout(SLOWEST_ANSWER, future::join(writing, discarding))).await;
    Err(refusal)
}

fn chunks_of(mut input: impl AsyncRead + Unpin) -> impl Stream<Item = Result<Bytes, Refusal>> {
    stream::poll_fn(move |context| {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut chunk = ReadBuf::uninit(&mut space);
        ready!(Pin::new(&mut input).poll_read(context, &mut chunk)).map_err(broken)?;
        let chunk = Bytes::copy_from_slice(chunk.filled());
        Poll::Ready((!chunk.is_empty()).then_some(Ok(chunk)))
    })
}

async fn write_replies(outbox: &Outbox, mut output: impl AsyncWrite + Unpin) -> io::Result<()> {
    while let Some(message) = poll_fn(|context| outbox.poll_message(context)).await {
        output.write_all(&message).await?;
        output.flush().await?;
    }
    output.shutdown().await
}

fn broken(error: io::Error) -> Refusal {
    Refusal::new(Cause::Unavailable, error)
}
