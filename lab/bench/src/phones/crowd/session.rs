//! A session of a phone in the crowd: a real connection, on a task of its own.

use std::{convert::Infallible, io, mem, time::Duration};

use tally_api::{
    Refusal,
    frames::{BACKGROUND_NAME, FILLER, Frame, Item, Items, Reader, SPARE_NAME, decode_reply_and},
};
use tally_client::{
    Dialer,
    machine::{Failure, Heard, Hello, Machine, Received, Socket},
    sockets::PacketSize,
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    sync::mpsc,
};
use tokio_util::task::AbortOnDropHandle;

/// Most replies to a phone fit.
const READ_BYTES: usize = 4096;

pub(super) enum Report {
    Connected,
    Secured,
    Received(Received),
    Failed(io::Error),
}

impl Report {
    pub fn tell(self, machine: &mut Machine, now: Duration, socket: Socket) {
        match self {
            Self::Connected => machine.handle_connected(now, socket),
            Self::Secured => machine.handle_secured(now, socket),
            Self::Received(received) => machine.handle_received(now, socket, received),
            Self::Failed(error) if error.kind() == Dialer::NO_ROOM => {
                machine.handle_failure(now, socket, Failure::NoRoom(error.to_string()))
            }
            Self::Failed(error) => {
                machine.handle_failure(now, socket, Failure::Broken(error.to_string()))
            }
        }
    }
}

pub(super) fn names_for(hello: &Hello) -> Vec<Vec<u8>> {
    match hello {
        Hello::Spare => vec![SPARE_NAME.into()],
        Hello::Background => vec![BACKGROUND_NAME.into()],
        Hello::Plain | Hello::HeadStart(..) => Vec::new(),
    }
}

/// Dropping it closes the connection.
pub(super) struct Session {
    writes: mpsc::UnboundedSender<Vec<Vec<u8>>>,
    _task: AbortOnDropHandle<()>,
}

impl Session {
    pub fn dial(dialer: Dialer, report: impl Fn(Report) + Send + Sync + 'static) -> Self {
        let (writes, to_write) = mpsc::unbounded_channel();
        let task = tokio::spawn(async move {
            let Err(error) = run(&dialer, to_write, &report).await;
            report(Report::Failed(error));
        });
        let _task = AbortOnDropHandle::new(task);
        Self { writes, _task }
    }

    /// The first write is of the further names for the TLS hello.
    pub fn write(&self, parts: Vec<Vec<u8>>) {
        _ = self.writes.send(parts);
    }
}

async fn run(
    dialer: &Dialer,
    mut to_write: mpsc::UnboundedReceiver<Vec<Vec<u8>>>,
    report: &impl Fn(Report),
) -> io::Result<Infallible> {
    let stream = dialer.connect(PacketSize::Safe).await?;
    report(Report::Connected);
    let names = to_write.recv().await.ok_or(io::ErrorKind::BrokenPipe)?;
    let mut wire = dialer.secure(stream, FILLER, names).await?;
    report(Report::Secured);
    let (mut reader, mut space, mut heard) =
        (Reader::default(), vec![0; READ_BYTES], wire.received());
    loop {
        tokio::select! {
            Some(parts) = to_write.recv() => {
                wire.write_all(&parts.concat()).await?;
                wire.flush().await?;
            }
            length = wire.read(&mut space) => {
                match length? {
                    0 => return Err(io::ErrorKind::UnexpectedEof.into()),
                    length => reader.push(&space[..length]),
                }
                let bytes = wire.received() - mem::replace(&mut heard, wire.received());
                report(Report::Received(frames(&mut reader, bytes).map_err(io::Error::other)?));
            }
        }
    }
}

/// The phone's visit has left it the keys and the directory, which may come too.
fn frames(reader: &mut Reader, bytes: u64) -> Result<Received, Refusal> {
    let (mut last, mut has_pong, mut replies) = (Heard::PartOfAMessage, false, Vec::new());
    while let Some(frame) = reader.next_frame()? {
        let Frame::Message(message) = frame else {
            last = Heard::Filler;
            continue;
        };
        (last, has_pong) = (Heard::Message, has_pong || message.is_empty());
        let mut items = Items::of(message);
        while let Some(item) = items.next_item()? {
            if let Item::Encoded(reply) = item {
                replies.push(decode_reply_and(reply, drop)?);
            }
        }
    }
    Ok(Received {
        bytes,
        last: if reader.held() > 0 {
            Heard::PartOfAMessage
        } else {
            last
        },
        has_pong,
        replies,
    })
}
