//! One link of the pool: messages with their lengths, straight over TLS.
//!
//! One future reads, handles and writes, so a message wakes no other task on its way. Whatever has
//! gathered by the time that it runs goes out in one write.

use std::future::poll_fn;
use std::pin::pin;
use std::sync::LazyLock;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use anyhow::{Context as _, Result, ensure};
use bytes::{BufMut, Bytes, BytesMut};
use futures::{SinkExt, StreamExt};
use prost::Message;
use tally_health::Silence;
use tally_timing::SLOWEST_ANSWER;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::task::unconstrained;
use tokio::time::{Instant, MissedTickBehavior, interval_at};
use tokio_util::codec::{Framed, LengthDelimitedCodec};

/// A link on which no byte has arrived for this long is dead. Slow ones are left far sooner.
pub const SILENCE: Duration = SLOWEST_ANSWER.saturating_mul(7).checked_div(4).unwrap();
/// A full socket's buffer takes long to drain far enough for another write.
const LONGEST_BLOCKAGE: Duration = SILENCE.saturating_mul(8);
const BEAT: Duration = SILENCE.checked_div(4).unwrap();
/// On an idle link the caller beats once in so many, and a silence may be this many times as long.
const IDLE_BEATS: u32 = 12;
const BEAT_GROUPS: u32 = 25;
/// The most that one link reads or writes before the others get a turn.
const TURN_BYTES: usize = 128 << 10;

/// Which end of a link this is.
#[derive(Clone, Copy)]
pub enum Side {
    Caller,
    /// While the link is idle it only answers, so it keeps whatever pace the caller needs.
    Callee,
}

/// Sends what comes from `outbox` and gives `handle` what arrives, until either side ends. It
/// returns `Ok` once `outbox` is closed and all of it is written.
///
/// The outbox is bounded by the jobs that its owner holds, and a peer that stops reading is dropped.
pub async fn exchange<In: Message + Default, Out: Message>(
    stream: impl AsyncRead + AsyncWrite,
    outbox: &mut UnboundedReceiver<Out>,
    handle: impl FnMut(&mut Vec<In>) -> Result<()>,
) -> Result<()> {
    exchange_patiently(stream, outbox, handle, SILENCE, |_| {}).await
}

/// The same, but the link is almost silent while `is_idle`, and its peer's loss is then found late.
pub async fn exchange_quietly<In: Message + Default, Out: Message>(
    stream: impl AsyncRead + AsyncWrite,
    outbox: &mut UnboundedReceiver<Out>,
    handle: impl FnMut(&mut Vec<In>) -> Result<()>,
    side: Side,
    mut is_idle: impl FnMut() -> bool,
) -> Result<()> {
    let idle_as = || is_idle().then_some(side);
    run(stream, outbox, handle, SILENCE, |_| {}, idle_as).await
}

/// As [`exchange`], but it ends only after a silence of `patience`. `is_present` is told when the peer
/// has been silent for [`SILENCE`], and when it speaks again, before what it says is handled.
pub async fn exchange_patiently<In: Message + Default, Out: Message>(
    stream: impl AsyncRead + AsyncWrite,
    outbox: &mut UnboundedReceiver<Out>,
    handle: impl FnMut(&mut Vec<In>) -> Result<()>,
    patience: Duration,
    is_present: impl FnMut(bool),
) -> Result<()> {
    run(stream, outbox, handle, patience, is_present, || None).await
}

async fn run<In: Message + Default, Out: Message>(
    stream: impl AsyncRead + AsyncWrite,
    outbox: &mut UnboundedReceiver<Out>,
    mut handle: impl FnMut(&mut Vec<In>) -> Result<()>,
    patience: Duration,
    mut is_present: impl FnMut(bool),
    mut idle_as: impl FnMut() -> Option<Side>,
) -> Result<()> {
    let stream = pin!(stream);
    let mut frames = Frames {
        framed: (LengthDelimitedCodec::builder().little_endian())
            .max_frame_length(tally_api::MAX_MESSAGE_BYTES)
            .new_framed(stream),
        is_flushed: true,
        beats_since_write: 1,
        owes_answer: false,
        was_idle: false,
        silence: Silence::default(),
        blockage: Silence::default(),
    };
    let mut beats = interval_at(first_beat(), BEAT);
    beats.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let (mut arrived, mut was_present) = (Vec::new(), true);
    let turns = poll_fn(|cx| {
        let reading = frames.read(cx, &mut arrived);
        if !was_present && reading.is_ok() && frames.silence.length().is_zero() {
            was_present = true;
            is_present(true);
        }
        if !arrived.is_empty() {
            handle(&mut arrived)?;
            arrived.clear();
        }
        reading?;
        while beats.poll_tick(cx).is_ready() {
            if frames.beat(patience, idle_as())? >= SILENCE && std::mem::take(&mut was_present) {
                is_present(false);
            }
        }
        frames.poll_write(cx, outbox)
    });
    // A turn is bounded by its bytes. Tokio's own budget counts each message taken from the outbox,
    // and a busy link would spend all of it on that, turn after turn, and never get to write.
    unconstrained(turns).await
}

/// A process's links beat in a few groups, so that idle ones share their wakings.
fn first_beat() -> Instant {
    static EPOCH: LazyLock<Instant> = LazyLock::new(Instant::now);
    let (age, grid) = (EPOCH.elapsed(), BEAT / BEAT_GROUPS);
    *EPOCH + age + BEAT - Duration::from_nanos((age.as_nanos() % grid.as_nanos()) as u64)
}

struct Frames<S> {
    framed: Framed<S, LengthDelimitedCodec>,
    is_flushed: bool,
    beats_since_write: u32,
    /// Bytes have arrived since the last write.
    owes_answer: bool,
    was_idle: bool,
    silence: Silence,
    /// For how long the peer has taken no byte that was waiting for it.
    blockage: Silence,
}

impl<S: AsyncRead + AsyncWrite + Unpin> Frames<S> {
    fn read<In: Message + Default>(&mut self, cx: &mut Context, into: &mut Vec<In>) -> Result<()> {
        let (held, mut taken) = (self.framed.read_buffer().len(), 0);
        while taken < TURN_BYTES
            && let Poll::Ready(frame) = self.framed.poll_next_unpin(cx)
        {
            let frame = frame.context("it closed the connection")??;
            taken += size_of::<u32>() + frame.len();
            if !frame.is_empty() {
                // Its fields share this one copy, and a queued job keeps no larger buffer alive.
                into.push(In::decode(Bytes::copy_from_slice(&frame))?);
            }
            if frame.len() > TURN_BYTES {
                *self.framed.read_buffer_mut() = BytesMut::from(&self.framed.read_buffer()[..]);
            }
        }
        if taken > 0 || self.framed.read_buffer().len() != held {
            self.silence.end();
            self.owes_answer = true;
        }
        if taken >= TURN_BYTES {
            cx.waker().wake_by_ref();
        }
        Ok(())
    }

    /// Returns the longest that the peer may have been silent.
    fn beat(&mut self, patience: Duration, idle_as: Option<Side>) -> Result<Duration> {
        let is_idle = idle_as.is_some();
        if std::mem::replace(&mut self.was_idle, is_idle) && !is_idle {
            self.silence.end();
        }
        let silence = self.silence.check(BEAT) + BEAT;
        let patience = patience * if is_idle { IDLE_BEATS } else { 1 };
        ensure!(silence < patience, "it has gone silent");
        let is_read = self.is_flushed || self.blockage.check(BEAT) < LONGEST_BLOCKAGE;
        ensure!(is_read, "it has stopped reading");
        let is_due = match idle_as {
            None => self.beats_since_write > 0,
            Some(Side::Caller) => self.beats_since_write >= IDLE_BEATS,
            Some(Side::Callee) => self.beats_since_write > 0 && self.owes_answer,
        };
        if is_due {
            self.put(&());
        }
        self.beats_since_write += 1;
        Ok(silence)
    }

    /// Straight into the buffer, which saves the codec's copy.
    fn put(&mut self, message: &impl Message) {
        let buffer = self.framed.write_buffer_mut();
        buffer.put_u32_le(message.encoded_len() as u32);
        message.encode_raw(buffer);
        (self.beats_since_write, self.owes_answer, self.is_flushed) = (0, false, false);
    }

    fn poll_write<Out: Message>(
        &mut self,
        cx: &mut Context,
        outbox: &mut UnboundedReceiver<Out>,
    ) -> Poll<Result<()>> {
        let mut next = Poll::Ready(Some(()));
        while self.framed.write_buffer().len() < TURN_BYTES && next == Poll::Ready(Some(())) {
            next = (outbox.poll_recv(cx)).map(|message| message.map(|it| self.put(&it)));
        }
        if !self.is_flushed {
            let buffer = self.framed.write_buffer();
            let (waiting, is_large) = (buffer.len(), buffer.capacity() > 2 * TURN_BYTES);
            let flushed = SinkExt::<Bytes>::poll_flush_unpin(&mut self.framed, cx)?;
            if self.framed.write_buffer().len() < waiting {
                self.blockage.end();
            }
            ready!(flushed);
            self.is_flushed = true;
            if is_large {
                *self.framed.write_buffer_mut() = BytesMut::new();
            }
        }
        match next {
            Poll::Ready(None) => return Poll::Ready(Ok(())),
            Poll::Ready(Some(())) => cx.waker().wake_by_ref(),
            Poll::Pending => {}
        }
        Poll::Pending
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;
    use tokio::io::{AsyncReadExt, AsyncWriteExt, DuplexStream, duplex};
    use tokio::sync::mpsc::unbounded_channel;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn a_link_with_many_small_messages_writes_them_in_its_first_turn() {
        let ((near, mut far), (sender, mut outbox)) = (duplex(TURN_BYTES), unbounded_channel());
        (0..1000).for_each(|_| sender.send(()).unwrap());
        let link = exchange(near, &mut outbox, |_: &mut Vec<()>| Ok(()));
        assert!(link.now_or_never().is_none());
        let written = far.read_to_end(&mut Vec::new()).await.unwrap();
        assert_eq!(written, 1000 * size_of::<u32>());
    }

    async fn quietly(stream: DuplexStream, side: Side, is_idle: impl FnMut() -> bool) {
        let (_open, mut outbox) = unbounded_channel::<()>();
        _ = exchange_quietly(stream, &mut outbox, |_: &mut Vec<()>| Ok(()), side, is_idle).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_link_lasts_whichever_end_takes_it_for_idle_if_the_caller_knows_of_any_work() {
        for [caller, callee] in [[true, true], [false, true], [false, false]] {
            let (near, far) = duplex(TURN_BYTES);
            tokio::select! {
                () = quietly(near, Side::Caller, || caller) => panic!("the caller left"),
                () = quietly(far, Side::Callee, || callee) => panic!("the callee left"),
                () = sleep(100 * SILENCE) => {}
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_idle_link_is_almost_silent_and_finds_a_loss_as_soon_as_usual_once_it_has_work() {
        let ((near, mut far), work_from) = (duplex(TURN_BYTES), Instant::now() + 8 * SILENCE);
        quietly(near, Side::Caller, || Instant::now() < work_from).await;
        assert!((SILENCE / 2..=SILENCE + BEAT).contains(&work_from.elapsed()));
        let beats = far.read_to_end(&mut Vec::new()).await.unwrap() / size_of::<u32>();
        assert!(beats <= 2 + 4, "{beats}");
    }

    #[tokio::test]
    async fn a_patient_link_outlasts_a_silence_and_says_when_it_begins_and_ends() {
        let ((near, mut far), (_open, mut outbox)) =
            (duplex(TURN_BYTES), unbounded_channel::<()>());
        let (tell, mut told) = unbounded_channel();
        let (handle, tell) = (|_: &mut Vec<()>| Ok(()), |it| tell.send(it).unwrap());
        let peer = async {
            assert_eq!(told.recv().await, Some(false));
            far.write_u32_le(0).await.unwrap();
            assert_eq!(told.recv().await, Some(true));
        };
        tokio::select! {
            ended = exchange_patiently(near, &mut outbox, handle, 10 * SILENCE, tell) => panic!("{ended:?}"),
            () = peer => {}
        }
    }
}
