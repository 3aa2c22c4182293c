//! A TLS connection on which moving bytes count as life, however long a message takes.
//!
//! Bytes are counted beneath TLS, since one record takes 2 s on the slowest link. A sender cannot
//! see its own bytes move, as buffers on the way hold megabytes, so the receiver tells it.

use std::{
    io::{self, IoSlice},
    mem::{self, MaybeUninit},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::{Buf, Bytes};
use tally_health::Silence;
use tally_runtime::{Instant, Sleep, sleep};
use tally_timing::HICCUP;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
#[cfg(not(target_family = "wasm"))]
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use crate::{
    Trust,
    sockets::{Segments, Stream},
};

/// An empty HTTP/2 frame of an unassigned type, which RFC 9113 has every peer ignore.
pub const HTTP2_FILLER: &[u8] = &[0, 0, 0, 0xf0, 0, 0, 0, 0, 0];

/// rustls asks for 4 KB at a time, which would be a system call each.
const READ_AHEAD_BYTES: usize = 64 << 10;
/// A receiver sends a filler once bytes have been arriving for this long, and it has said nothing.
const FILL_AFTER: Duration = HICCUP;
/// Far more than a filler, so that fillers never answer each other.
const FILL_AFTER_BYTES: u64 = 512;
/// How often a watchdog looks within its patience.
const CHECKS: u32 = 4;

/// The socket beneath TLS.
pub struct Socket {
    stream: Box<dyn Stream>,
    ahead: Bytes,
    received: u64,
    /// When the first bytes since the last write came, and `received` before them.
    unanswered: Option<(Instant, u64)>,
    write_is_blocked: bool,
    watchdog: Option<Watchdog>,
}

impl Socket {
    pub fn new(stream: Box<dyn Stream>) -> Self {
        Self {
            stream,
            ahead: Bytes::new(),
            received: 0,
            unanswered: None,
            write_is_blocked: false,
            watchdog: None,
        }
    }

    #[cfg(not(target_family = "wasm"))]
    fn move_to_current_runtime(&mut self) -> io::Result<()> {
        if (&*self.stream as &dyn std::any::Any).is::<TcpStream>() {
            let stream = mem::replace(&mut self.stream, Box::new(tokio::io::empty()));
            let stream = (stream as Box<dyn std::any::Any>)
                .downcast::<TcpStream>()
                .expect("its type was checked");
            self.stream = Box::new(TcpStream::from_std(stream.into_std()?)?);
        }
        Ok(())
    }

    fn moved(&mut self) {
        if let Some(watchdog) = &mut self.watchdog {
            watchdog.usual_silence = watchdog.usual_silence.max(watchdog.silence.length());
            watchdog.silence.end();
        }
    }

    fn wait<T>(&mut self, context: &mut Context<'_>) -> Poll<io::Result<T>> {
        match &mut self.watchdog {
            Some(watchdog) => watchdog.poll(context).map(Err),
            None => Poll::Pending,
        }
    }
}

impl AsyncRead for Socket {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.ahead.is_empty() {
            let mut space = [MaybeUninit::uninit(); READ_AHEAD_BYTES];
            let mut read = ReadBuf::uninit(&mut space);
            if Pin::new(&mut self.stream)
                .poll_read(context, &mut read)?
                .is_pending()
            {
                return self.wait(context);
            }
            let (read, before) = (read.filled(), self.received);
            self.unanswered
                .get_or_insert_with(|| (Instant::now(), before));
            self.received += read.len() as u64;
            self.moved();
            let (now, later) = read.split_at(read.len().min(out.remaining()));
            out.put_slice(now);
            self.ahead = Bytes::copy_from_slice(later);
        } else if self.ahead.len() <= out.remaining() {
            out.put_slice(&mem::take(&mut self.ahead));
        } else {
            let length = out.remaining();
            out.put_slice(&self.ahead[..length]);
            self.ahead.advance(length);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Socket {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = Pin::new(&mut self.stream).poll_write_vectored(context, parts);
        let was_blocked = mem::replace(&mut self.write_is_blocked, written.is_pending());
        if written.is_pending() {
            return self.wait(context);
        }
        if was_blocked {
            self.moved();
        }
        self.unanswered = None;
        written
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(context)
    }
}

/// Ends a connection on which nothing has moved for too long.
struct Watchdog {
    timer: Pin<Box<Sleep>>,
    patience: Duration,
    silence: Silence,
    /// The longest recent silence that did end. A link that stutters earns that much more time.
    usual_silence: Duration,
}

impl Watchdog {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<io::Error> {
        let period = self.patience / CHECKS;
        loop {
            ready!(self.timer.as_mut().poll(context));
            let silence = self.silence.check(period);
            if silence.is_zero() {
                self.usual_silence = self.usual_silence * 7 / 8;
            } else if silence >= self.patience + self.usual_silence {
                let why = "the connection has gone silent";
                return Poll::Ready(io::Error::new(io::ErrorKind::TimedOut, why));
            }
            self.timer.as_mut().reset(Instant::now() + period);
        }
    }
}

/// One task must do all its reading and writing, and flush only between frames.
pub struct Wire {
    tls: TlsStream<Socket>,
    filler: &'static [u8],
    between_frames: bool,
    is_trusted: Option<Box<dyn FnMut() -> bool + Send + Sync>>,
}

#[derive(Debug, thiserror::Error)]
#[error("the other side's certificate is no longer trusted")]
pub(crate) struct TrustEnded;

impl Wire {
    /// `filler` is a frame that the peer ignores, or empty if its protocol has none.
    pub fn new(tls: impl Into<TlsStream<Socket>>, filler: &'static [u8]) -> Self {
        Self {
            tls: tls.into(),
            filler,
            // HTTP/2 allows no frame before its preface.
            between_frames: filler != HTTP2_FILLER,
            is_trusted: None,
        }
    }

    /// Has the current runtime watch the socket from now on, if it is the system's.
    #[cfg(not(target_family = "wasm"))]
    pub fn move_to_current_runtime(&mut self) -> io::Result<()> {
        self.tls.get_mut().0.move_to_current_runtime()
    }

    /// Fails once a charter ends the trust in the other side's certificate, if it showed one.
    #[must_use]
    pub fn while_trusted_by(mut self, trust: &Trust) -> Self {
        let shown = self.tls.get_ref().1.peer_certificates();
        self.is_trusted = (shown.and_then(<[_]>::first)).map(|it| Box::new(trust.watch(it)) as _);
        self
    }

    /// Fails once nothing has moved for `patience`. The protocol must ping more often than that.
    #[must_use]
    pub fn ending_after_silence(mut self, patience: Duration, round_trip: Duration) -> Self {
        self.tls.get_mut().0.watchdog = Some(Watchdog {
            timer: Box::pin(sleep(patience / CHECKS)),
            patience,
            silence: Silence::default(),
            usual_silence: round_trip,
        });
        self
    }

    /// The bytes that have arrived, whole records or not.
    pub fn received(&self) -> u64 {
        self.tls.get_ref().0.received
    }

    /// `None` if it runs over something else.
    #[cfg(not(target_family = "wasm"))]
    pub fn tcp(&self) -> Option<&TcpStream> {
        (&*self.tls.get_ref().0.stream as &dyn std::any::Any).downcast_ref()
    }

    #[cfg(not(target_family = "wasm"))]
    pub(crate) fn segments(&self) -> Option<Segments> {
        Segments::of(self.tcp()?)
    }

    #[cfg(target_family = "wasm")]
    pub(crate) fn segments(&self) -> Option<Segments> {
        None
    }

    fn fill(&mut self, context: &mut Context<'_>) -> io::Result<()> {
        let (socket, tls) = self.tls.get_ref();
        let is_due = |(since, before): (Instant, u64)| {
            socket.received - before >= FILL_AFTER_BYTES && since.elapsed() >= FILL_AFTER
        };
        // With nothing else buffered, TLS takes the filler whole.
        if self.between_frames && !tls.wants_write() && socket.unanswered.is_some_and(is_due) {
            _ = Pin::new(&mut self.tls).poll_write(context, self.filler)?;
            _ = Pin::new(&mut self.tls).poll_flush(context)?;
        }
        Ok(())
    }
}

impl AsyncRead for Wire {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        if self.is_trusted.as_mut().is_some_and(|check| !check()) {
            return Poll::Ready(Err(io::Error::other(TrustEnded)));
        }
        let before = self.received();
        let read = Pin::new(&mut self.tls).poll_read(context, out)?;
        if self.received() > before {
            self.fill(context)?;
        }
        read.map(Ok)
    }
}

impl AsyncWrite for Wire {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.between_frames = false;
        Pin::new(&mut self.tls).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        parts: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.between_frames = false;
        Pin::new(&mut self.tls).poll_write_vectored(context, parts)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.between_frames = true;
        Pin::new(&mut self.tls).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.between_frames = false;
        Pin::new(&mut self.tls).poll_shutdown(context)
    }
}
