//! What one connection, those from one address and all those of a port can make the server hold.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep_until},
};

use super::{ConnectionId, next_serial};
use crate::{Cause, MAX_CALLS_PER_SECOND, MAX_MESSAGE_BYTES, PAGE_BYTES, Refusal, ReplyBody};

pub const MAX_CALLS_OF_STRANGER: usize = 1 << 16;
/// A connection whose unread replies pass this is not read from until its client catches up.
const PAUSE_AT_UNREAD_BYTES: usize = 2 * PAGE_BYTES;
/// Messages that have not all arrived, on all of a connection's streams.
const MAX_ARRIVING_BYTES: usize = 2 * MAX_MESSAGE_BYTES;
/// Arriving messages, unread replies and gRPC streams, for a whole port.
const MAX_PORT_BYTES: usize = 1 << 30;
/// A connection may hold this much even when its port is full, which is enough to pay and claim.
const ASSURED_BYTES: usize = 32 << 10;
/// About what HTTP/2 and its task keep for each open stream.
const STREAM_BYTES: usize = 4 << 10;
/// How far ahead of its rate a connection may get.
const BURST: Duration = Duration::from_secs(1);

struct Limits {
    calls: usize,
    call_bytes: usize,
    /// Past this, replies to calls that were already under way become refusals.
    unread_bytes: usize,
    time_per_call: Option<Duration>,
}

/// The connections of one listening port.
pub struct Port {
    limits: Limits,
    held_bytes: AtomicUsize,
}

impl Port {
    pub fn for_strangers() -> Arc<Self> {
        Self::with(Limits {
            calls: MAX_CALLS_OF_STRANGER,
            call_bytes: 64 << 20,
            unread_bytes: 16 * PAGE_BYTES,
            time_per_call: Some(Duration::from_secs(1) / MAX_CALLS_PER_SECOND),
        })
    }

    /// A gateway's connection carries the calls of all its wallets.
    pub fn for_nodes() -> Arc<Self> {
        Self::with(Limits {
            calls: 1 << 18,
            call_bytes: 256 << 20,
            unread_bytes: 64 * PAGE_BYTES,
            time_per_call: None,
        })
    }

    fn with(limits: Limits) -> Arc<Self> {
        let held_bytes = AtomicUsize::new(0);
        Arc::new(Self { limits, held_bytes })
    }

    pub fn source(self: &Arc<Self>) -> Arc<Source> {
        Arc::new(Source {
            port: self.clone(),
            held_bytes: 0.into(),
        })
    }

    /// From an address that has no other connection.
    pub fn connect(self: &Arc<Self>) -> Arc<Connection> {
        self.source().connect()
    }
}

/// The connections from one address. They may hold as much of their port's bytes as they leave free.
pub struct Source {
    port: Arc<Port>,
    held_bytes: AtomicUsize,
}

impl Source {
    /// Adding a wrapped negative number subtracts.
    fn add(&self, bytes: usize) {
        self.held_bytes.fetch_add(bytes, Relaxed);
        self.port.held_bytes.fetch_add(bytes, Relaxed);
    }

    fn has_room(&self) -> bool {
        self.port.held_bytes.load(Relaxed) + self.held_bytes.load(Relaxed) <= MAX_PORT_BYTES
    }

    pub fn connect(self: &Arc<Self>) -> Arc<Connection> {
        Arc::new(Connection {
            id: ConnectionId(next_serial()),
            source: self.clone(),
            streams: 0.into(),
            calls: 0.into(),
            call_bytes: 0.into(),
            arriving: 0.into(),
            unread: 0.into(),
            caught_up: Notify::new(),
            busy_until: Instant::now().into(),
        })
    }
}

/// One connection's use of its limits, which all its streams share.
pub struct Connection {
    pub(super) id: ConnectionId,
    source: Arc<Source>,
    streams: AtomicUsize,
    calls: AtomicUsize,
    call_bytes: AtomicUsize,
    arriving: AtomicUsize,
    unread: AtomicUsize,
    caught_up: Notify,
    /// When the calls so far would have ended, evenly spaced.
    busy_until: Mutex<Instant>,
}

impl Connection {
    pub(super) fn begin_call(&self, bytes: usize) -> Result<(), Refusal> {
        let limits = &self.source.port.limits;
        let calls = self.calls.fetch_add(1, Relaxed) + 1;
        let call_bytes = self.call_bytes.fetch_add(bytes, Relaxed) + bytes;
        if calls > limits.calls || call_bytes > limits.call_bytes {
            self.end_call(bytes);
            return Err(overloaded("this connection has too many calls under way"));
        }
        Ok(())
    }

    pub(super) fn end_call(&self, bytes: usize) {
        self.calls.fetch_sub(1, Relaxed);
        self.call_bytes.fetch_sub(bytes, Relaxed);
    }

    /// Returns once the connection may make `calls` more: it is within its rate, and has read its
    /// replies.
    pub(super) async fn wait_for_turn(&self, calls: u32) {
        if let Some(time_per_call) = self.source.port.limits.time_per_call {
            let now = Instant::now();
            let ahead = {
                let mut busy_until = self.busy_until.lock();
                *busy_until = busy_until.max(now) + time_per_call * calls;
                *busy_until - now
            };
            if ahead > BURST {
                Box::pin(sleep_until(now + (ahead - BURST))).await;
            }
        }
        loop {
            let caught_up = self.caught_up.notified();
            if self.unread.load(Relaxed) <= PAUSE_AT_UNREAD_BYTES {
                return;
            }
            caught_up.await;
        }
    }

    /// `body`, or a refusal if there is no room for it after `uncounted` more bytes.
    pub(super) fn fit_reply(&self, body: ReplyBody, uncounted: usize) -> ReplyBody {
        let unread = self.unread.load(Relaxed) + uncounted + body.encoded_len();
        if self.has_room(unread, self.source.port.limits.unread_bytes) {
            body
        } else {
            overloaded("too many replies have not been read").into()
        }
    }

    pub(super) fn add_unread(&self, bytes: usize) {
        self.unread.fetch_add(bytes, Relaxed);
        self.source.add(bytes);
    }

    /// Bytes that were added as unread, and count until the transport has dropped them.
    pub(super) fn until_sent(self: &Arc<Self>, bytes: Vec<u8>) -> Bytes {
        Bytes::from_owner(Unread(bytes, self.clone()))
    }

    fn has_room(&self, bytes: usize, limit: usize) -> bool {
        bytes <= ASSURED_BYTES || (bytes <= limit && self.source.has_room())
    }
}

struct Unread(Vec<u8>, Arc<Connection>);

impl AsRef<[u8]> for Unread {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Unread {
    fn drop(&mut self) {
        let Self(bytes, connection) = self;
        connection.source.add(bytes.len().wrapping_neg());
        if connection.unread.fetch_sub(bytes.len(), Relaxed) > PAUSE_AT_UNREAD_BYTES {
            connection.caught_up.notify_waiters();
        }
    }
}

/// A gRPC stream, which takes memory before it has brought any call.
pub(super) struct OpenStream(Arc<Connection>);

impl OpenStream {
    pub fn on(connection: &Arc<Connection>) -> Result<Self, Refusal> {
        let streams = connection.streams.fetch_add(1, Relaxed) + 1;
        connection.source.add(STREAM_BYTES);
        let (stream, most) = (
            Self(connection.clone()),
            connection.source.port.limits.calls,
        );
        match connection.has_room(streams * STREAM_BYTES, most * STREAM_BYTES) {
            true => Ok(stream),
            false => Err(overloaded("this connection has too many calls under way")),
        }
    }
}

impl Drop for OpenStream {
    fn drop(&mut self) {
        self.0.streams.fetch_sub(1, Relaxed);
        self.0.source.add(STREAM_BYTES.wrapping_neg());
    }
}

/// One stream's part of its connection's arriving bytes.
pub(super) struct Arriving(Arc<Connection>, usize);

impl Arriving {
    pub fn on(connection: &Arc<Connection>) -> Self {
        Self(connection.clone(), 0)
    }

    pub fn set(&mut self, bytes: usize) -> Result<(), Refusal> {
        let Self(connection, before) = self;
        let grew = bytes > *before;
        // Adding a wrapped difference subtracts.
        let change = bytes.wrapping_sub(std::mem::replace(before, bytes));
        connection.source.add(change);
        let arriving = connection.arriving.fetch_add(change, Relaxed);
        if grew && !connection.has_room(arriving + change, MAX_ARRIVING_BYTES) {
            return Err(overloaded("too many large messages are arriving at once"));
        }
        Ok(())
    }
}

impl Drop for Arriving {
    fn drop(&mut self) {
        _ = self.set(0);
    }
}

fn overloaded(why: &str) -> Refusal {
    Refusal::new(Cause::Overloaded, why)
}
