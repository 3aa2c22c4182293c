//! One link of the pool: messages with their lengths, straight over TLS.
//!
//! One future reads, handles and writes, so a message wakes no other task on its way. Whatever has
//! gathered by the time that it runs goes out in one write.

use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::LazyLock;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use bytes::{Buf, BufMut, BytesMut};
use prost::Message;
use tally_timing::SLOWEST_ANSWER;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use tokio_util::io::poll_read_buf;

/// A link on which no byte has arrived for this long is dead. Slow ones are left far sooner.
pub const SILENCE: Duration = SLOWEST_ANSWER.saturating_mul(7).checked_div(4).unwrap();
/// Silence is counted in beats, not by the clock, so that our own stall is not blamed on a peer.
const SILENT_BEATS: u32 = 4;
const BEAT: Duration = SILENCE.checked_div(SILENT_BEATS).unwrap();
const BEAT_GROUPS: u32 = 25;
const MAX_FRAME_BYTES: usize = tally_api::MAX_MESSAGE_BYTES;
/// The most that one link reads or writes before the others get a turn.
const TURN_BYTES: usize = 128 << 10;
const LEAST_READ_BYTES: usize = 4 << 10;

/// Sends what comes from `outbox` and gives `handle` what arrives, until either side ends. It
/// returns `Ok` once `outbox` is closed and all of it is written.
///
/// The outbox is bounded by the jobs that its owner holds, and a peer that stops reading is dropped.
pub async fn exchange<In: Message + Default, Out: Message>(
    stream: impl AsyncRead + AsyncWrite,
    outbox: &mut UnboundedReceiver<Out>,
    mut handle: impl FnMut(&mut Vec<In>) -> Result<()>,
) -> Result<()> {
    let mut link = Link {
        stream: pin!(stream),
        read: BytesMut::new(),
        unwritten: BytesMut::new(),
        needs_flush: false,
        wrote: false,
        silent_beats: 0,
        blocked_beats: 0,
    };
    let mut beats = interval_at(first_beat(), BEAT);
    beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut arrived = Vec::new();
    poll_fn(|cx| {
        let reading = link.read(cx, &mut arrived);
        if !arrived.is_empty() {
            handle(&mut arrived)?;
            arrived.clear();
        }
        reading?;
        while beats.poll_tick(cx).is_ready() {
            link.beat()?;
        }
        link.poll_write(cx, outbox)
    })
    .await
}

/// A process's links beat in a few groups, so that idle ones share their wakings.
fn first_beat() -> Instant {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    let (age, grid) = (EPOCH.elapsed(), BEAT / BEAT_GROUPS);
    *EPOCH + age + BEAT - Duration::from_nanos((age.as_nanos() % grid.as_nanos()) as u64)
}

struct Link<'a, S> {
    stream: Pin<&'a mut S>,
    read: BytesMut,
    unwritten: BytesMut,
    needs_flush: bool,
    /// Since the last beat.
    wrote: bool,
    silent_beats: u32,
    blocked_beats: u32,
}

impl<S: AsyncRead + AsyncWrite> Link<'_, S> {
    fn read<In: Message + Default>(
        &mut self,
        cx: &mut Context,
        arrived: &mut Vec<In>,
    ) -> Result<()> {
        let mut budget = TURN_BYTES;
        while budget > 0 {
            self.read.reserve(LEAST_READ_BYTES);
            let Poll::Ready(count) = poll_read_buf(self.stream.as_mut(), cx, &mut self.read)?
            else {
                return Ok(());
            };
            ensure!(count > 0, "it closed the connection");
            (self.silent_beats, budget) = (0, budget.saturating_sub(count));
            while let Some((length, rest)) = self.read.split_first_chunk() {
                let length = u32::from_le_bytes(*length) as usize;
                ensure!(
                    length <= MAX_FRAME_BYTES,
                    "it does not speak this version's protocol"
                );
                // Decoding from a slice copies, so a queued job keeps no larger buffer alive.
                match rest.get(..length) {
                    None => break,
                    Some([]) => {}
                    Some(message) => arrived.push(In::decode(message)?),
                }
                self.read.advance(4 + length);
                if length > TURN_BYTES {
                    self.read = BytesMut::from(&self.read[..]);
                }
            }
        }
        cx.waker().wake_by_ref();
        Ok(())
    }

    fn beat(&mut self) -> Result<()> {
        self.silent_beats += 1;
        self.blocked_beats += u32::from(self.needs_flush || !self.unwritten.is_empty());
        if self.silent_beats >= SILENT_BEATS {
            bail!("it has gone silent");
        }
        // A full socket's buffer takes long to drain far enough for another write.
        ensure!(
            self.blocked_beats < 8 * SILENT_BEATS,
            "it has stopped reading"
        );
        if !std::mem::take(&mut self.wrote) {
            self.unwritten.put_u32_le(0);
        }
        Ok(())
    }

    fn poll_write<Out: Message>(
        &mut self,
        cx: &mut Context,
        outbox: &mut UnboundedReceiver<Out>,
    ) -> Poll<Result<()>> {
        let mut next = Poll::Ready(Some(()));
        while self.unwritten.len() < TURN_BYTES && next == Poll::Ready(Some(())) {
            next = outbox.poll_recv(cx).map(|message| {
                let message = message?;
                self.unwritten.put_u32_le(message.encoded_len() as u32);
                message.encode_raw(&mut self.unwritten);
                self.wrote = true;
                Some(())
            });
        }
        let is_large = self.unwritten.capacity() > 2 * TURN_BYTES;
        while !self.unwritten.is_empty() {
            let count = ready!(self.stream.as_mut().poll_write(cx, &self.unwritten))?;
            self.unwritten.advance(count);
            (self.needs_flush, self.blocked_beats) = (true, 0);
        }
        if is_large {
            self.unwritten = BytesMut::new();
        }
        if self.needs_flush {
            ready!(self.stream.as_mut().poll_flush(cx))?;
            (self.needs_flush, self.blocked_beats) = (false, 0);
        }
        match next {
            Poll::Ready(None) => return Poll::Ready(Ok(())),
            Poll::Ready(Some(())) => cx.waker().wake_by_ref(),
            Poll::Pending => {}
        }
        Poll::Pending
    }
}
