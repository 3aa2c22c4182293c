//! A session's calls under way and its encoded replies.

use std::{
    collections::{BTreeSet, VecDeque},
    mem,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use parking_lot::Mutex;
use tally_protocol::SealingKey;

use super::{CallerId, Connection, ConnectionId, Responder, Route, Slot};
use crate::{
    Refusal, ReplyBody,
    frames::{FULL_MESSAGE_BYTES, PING, Writer},
    pb,
};

pub(super) struct Outbox {
    pub connection: Arc<Connection>,
    version: u32,
    charter: Box<dyn Fn() -> u32 + Send + Sync>,
    /// Spares most calls of `is_gone` the lock.
    any_gone: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    awaited: BTreeSet<Slot>,
    full: VecDeque<Bytes>,
    filling: Writer,
    pings: usize,
    pings_put_off: usize,
    /// Goes out with the first reply.
    datagram_key: Option<SealingKey>,
    no_more_calls: bool,
    writer: Option<Waker>,
}

impl Outbox {
    pub fn new(
        handler: Arc<impl super::Handler>,
        connection: Arc<Connection>,
        version: u32,
        datagram_key: Option<SealingKey>,
    ) -> Arc<Self> {
        Arc::new(Self {
            connection,
            version,
            charter: Box::new(move || handler.charter()),
            any_gone: false.into(),
            state: Mutex::new(State {
                datagram_key,
                ..State::default()
            }),
        })
    }

    pub fn begin(self: &Arc<Self>, id: u64, bytes: usize) -> Result<Responder, Refusal> {
        self.connection.begin_call(bytes)?;
        let slot = Slot::new(id, bytes);
        self.state.lock().awaited.insert(slot);
        Ok(Responder::new(self.clone(), slot))
    }

    /// For a call that was never begun.
    pub fn refuse(&self, id: u64, refusal: Refusal) {
        self.change(|state| {
            let written = self.write(state, id, refusal.into(), 0);
            self.connection.add_unread(written);
        });
    }

    pub fn send_directory(&self, directory: &pb::Directory) {
        self.change(|state| {
            let before = state.filling.len();
            state.filling.directory(directory);
            self.connection.add_unread(state.filling.len() - before);
        });
    }

    pub fn answer_ping(&self) {
        self.change(|state| state.pings += 1);
    }

    /// A ping that comes meanwhile gets its answer with this one, so a session has one timer at most.
    pub fn answer_ping_after(self: &Arc<Self>, delay: std::time::Duration) {
        let mut state = self.state.lock();
        state.pings_put_off += 1;
        if state.pings_put_off == 1 {
            let outbox = self.clone();
            tokio::spawn(async move {
                tokio::time::sleep(delay).await;
                outbox.change(|state| state.pings += mem::take(&mut state.pings_put_off));
            });
        }
    }

    pub fn cancel(&self, id: u64, gone: &mut Vec<CallerId>) {
        let slot = |caller| Slot {
            id,
            caller: CallerId(caller),
            bytes: 0,
        };
        self.any_gone.store(true, Relaxed);
        let mut state = self.state.lock();
        let cancelled = state.awaited.extract_if(slot(0)..slot(u64::MAX), |_| true);
        gone.extend(cancelled.map(|slot| slot.caller));
    }

    /// The replies end once every call has had one.
    pub fn expect_no_more_calls(&self) {
        self.change(|state| state.no_more_calls = true);
    }

    /// Returns the callers who were still waiting.
    pub fn cancel_all(&self) -> Vec<CallerId> {
        self.any_gone.store(true, Relaxed);
        let awaited = self.change(|state| mem::take(&mut state.awaited));
        awaited.into_iter().map(|slot| slot.caller).collect()
    }

    /// Frees the replies that nobody will read.
    pub fn discard_replies(&self) {
        let mut state = self.state.lock();
        self.finish_message(&mut state);
        state.full.clear();
    }

    /// Each message holds whatever was ready when the transport asked.
    pub fn poll_message(&self, context: &mut Context<'_>) -> Poll<Option<Bytes>> {
        let state = &mut *self.state.lock();
        if state.pings > 0 {
            state.pings -= 1;
            return Poll::Ready(Some(Bytes::from_static(PING)));
        }
        if let Some(message) = state.full.pop_front() {
            return Poll::Ready(Some(message));
        }
        match self.take_filling(state) {
            None if !(state.no_more_calls && state.awaited.is_empty()) => {
                state.writer = Some(context.waker().clone());
                Poll::Pending
            }
            message => Poll::Ready(message),
        }
    }

    fn change<T>(&self, change: impl FnOnce(&mut State) -> T) -> T {
        let mut state = self.state.lock();
        let (result, writer) = (change(&mut state), state.writer.take());
        drop(state);
        writer.into_iter().for_each(Waker::wake);
        result
    }

    /// Returns the bytes that the caller must add as unread before it lets go of `state`, as it must
    /// the `uncounted` ones.
    fn write(&self, state: &mut State, id: u64, body: ReplyBody, uncounted: usize) -> usize {
        let body = Some(self.connection.fit_reply(body, uncounted));
        let before = state.filling.len();
        if let Some(key) = state.datagram_key.take() {
            state.filling.datagram_key(&key);
        }
        state.filling.push(&pb::Reply {
            id,
            body,
            charter: (self.charter)(),
        });
        let written = state.filling.len() - before;
        if state.filling.len() >= FULL_MESSAGE_BYTES {
            self.finish_message(state);
        }
        written
    }

    fn finish_message(&self, state: &mut State) {
        let message = self.take_filling(state);
        state.full.extend(message);
    }

    fn take_filling(&self, state: &mut State) -> Option<Bytes> {
        let length = state.filling.len();
        let next = Writer::with_room(length.min(FULL_MESSAGE_BYTES) * 5 / 4);
        (length > 0)
            .then(|| (self.connection).until_sent(mem::replace(&mut state.filling, next).finish()))
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        self.discard_replies();
    }
}

impl Route for Outbox {
    fn reply(&self, slot: Slot, body: ReplyBody) {
        self.reply_all(&mut std::iter::once((slot, body)));
    }

    fn reply_all(&self, replies: &mut dyn Iterator<Item = (Slot, ReplyBody)>) {
        self.change(|state| {
            let mut written = 0;
            for (slot, body) in replies {
                self.connection.end_call(slot.bytes);
                if state.awaited.remove(&slot) {
                    written += self.write(state, slot.id, body, written);
                }
            }
            self.connection.add_unread(written);
        });
    }

    fn is_gone(&self, slot: Slot) -> bool {
        self.any_gone.load(Relaxed) && !self.state.lock().awaited.contains(&slot)
    }

    fn connection(&self) -> ConnectionId {
        self.connection.id
    }

    fn version(&self) -> u32 {
        self.version
    }
}
