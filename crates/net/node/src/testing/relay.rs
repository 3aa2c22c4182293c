//! What every slow link is made of: a stream's bytes are carried in order, each piece after a delay
//! that a [`Way`] decides.

use std::{io, time::Duration};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    sync::mpsc,
    time::{Instant, sleep_until},
};
use tokio_stream::StreamExt;
use tokio_util::io::ReaderStream;

/// One direction of a link.
pub trait Way: Send {
    /// The most that is taken from the sender at once.
    const PIECE_BYTES: usize;
    /// A sender that has this many pieces out waits, as for a full window.
    const PIECES: usize = 1024;

    /// Waits until the link has taken this many bytes, and says when they arrive.
    /// `None` is at once. The stream's end is 0 bytes.
    fn take(&mut self, bytes: usize) -> impl Future<Output = Option<Instant>> + Send;

    /// What it takes now never arrives, though the stream's end does.
    fn is_losing(&self) -> bool {
        false
    }
}

impl Way for Duration {
    const PIECE_BYTES: usize = 4 << 10;

    async fn take(&mut self, _: usize) -> Option<Instant> {
        (!self.is_zero()).then(|| Instant::now() + *self)
    }
}

/// A rate that several streams share.
#[derive(Default)]
pub struct Bottleneck {
    free_at: Mutex<Option<Instant>>,
}

impl Bottleneck {
    /// When these bytes will have passed, behind all that it has taken.
    pub fn reserve(&self, bytes: usize, bytes_per_second: u32) -> Instant {
        let mut free_at = self.free_at.lock();
        let start = free_at.unwrap_or_else(Instant::now).max(Instant::now());
        *free_at.insert(start + Duration::from_secs(bytes as u64) / bytes_per_second)
    }

    pub fn clear(&self) {
        *self.free_at.lock() = None;
    }
}

/// Joins `caller` to `target`, with the way there and the way back, until either has ended.
pub async fn relay<W: Way>(mut caller: TcpStream, target: &str, ways: [W; 2]) -> io::Result<()> {
    let mut callee = TcpStream::connect(target).await?;
    caller.set_nodelay(true)?;
    callee.set_nodelay(true)?;
    let ((from_caller, to_caller), (from_callee, to_callee)) = (caller.split(), callee.split());
    let [there, back] = ways;
    tokio::select! {
        ended = carry(from_caller, to_callee, there) => ended.and(callee.shutdown().await),
        ended = carry(from_callee, to_caller, back) => ended.and(caller.shutdown().await),
    }
}

/// Returns once the stream's end or reset has arrived. The caller passes that on as it sees fit.
pub async fn carry<W: Way>(
    from: impl AsyncRead + Unpin,
    mut to: impl AsyncWrite + Unpin,
    mut way: W,
) -> io::Result<()> {
    let (sent, mut on_the_way) = mpsc::channel(W::PIECES);
    let send = async move {
        let mut pieces = ReaderStream::with_capacity(from, W::PIECE_BYTES);
        while let Some(Ok(piece)) = pieces.next().await {
            let arrival = way.take(piece.len()).await;
            if !way.is_losing() {
                _ = sent.send((arrival, piece)).await;
            }
        }
        _ = sent.send((way.take(0).await, Default::default())).await;
        Ok(())
    };
    let receive = async move {
        while let Some((arrival, piece)) = on_the_way.recv().await {
            if let Some(arrival) = arrival {
                sleep_until(arrival).await;
            }
            to.write_all(&piece).await?;
        }
        io::Result::Ok(())
    };
    tokio::try_join!(biased; send, receive).map(drop)
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, duplex};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn pieces_travel_side_by_side_and_the_end_takes_as_long() {
        let ((mut sender, from), (to, mut receiver)) = (duplex(64), duplex(64));
        let (start, ms) = (Instant::now(), Duration::from_millis);
        tokio::spawn(carry(from, to, ms(100)));
        for byte in [1, 2] {
            sender.write_u8(byte).await.unwrap();
            tokio::time::sleep(ms(10)).await;
        }
        drop(sender);
        for (byte, at) in [(Some(1), 100), (Some(2), 110), (None, 120)] {
            assert_eq!(receiver.read_u8().await.ok(), byte);
            assert_eq!(start.elapsed(), ms(at));
        }
    }
}
