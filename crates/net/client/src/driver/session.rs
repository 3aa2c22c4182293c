//! One TCP connection. It shakes hands, and moves a session's bytes.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    mem::{self, MaybeUninit},
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
};

use prost::Message;
use tally_api::{
    Refusal, datagram,
    frames::{BACKGROUND_NAME, FILLER, Frame, Item, Items, Reader, SPARE_NAME, decode_reply_and},
    pb,
};
use tally_runtime::Instant;
use tally_timing::HICCUP;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::Driver;
use crate::{
    Dialer,
    dial::NO_ROOM,
    machine::{Failure, Heard, Hello, Output, Received, Socket},
    wire::{TrustEnded, Wire},
};

/// A TLS record.
const READ_BYTES: usize = 16 << 10;

pub(super) async fn run(driver: Arc<Driver>, socket: Socket, after_silence: bool) {
    let dialer = driver.dialer(socket.server);
    let charter = dialer.trust.serial();
    let Err(error) = async {
        // Boxed, so that an open link does not keep the handshake's memory.
        let wire = Box::pin(open(&driver, &dialer, socket, after_silence)).await?;
        let mut session = Session {
            driver: &driver,
            dialer: &dialer,
            socket,
            heard: wire.received(),
            counted_at: Instant::now(),
            wire,
            reader: Reader::default(),
            writing: Vec::new(),
            written: 0,
        };
        driver.input(|machine, now| machine.handle_secured(now, socket));
        poll_fn(|context| session.poll(context)).await
    }
    .await;
    let (why, kind) = (error.to_string(), error.kind());
    let failure = if error.downcast::<TrustEnded>().is_ok() && dialer.trust.serial() > charter {
        Failure::NewCharter(why)
    } else if kind == NO_ROOM {
        Failure::NoRoom(why)
    } else {
        Failure::Broken(why)
    };
    driver.input(|machine, now| machine.handle_failure(now, socket, failure));
}

async fn open(
    driver: &Arc<Driver>,
    dialer: &Dialer,
    socket: Socket,
    after_silence: bool,
) -> io::Result<Box<Wire>> {
    let mut resolving = pin!(dialer.resolve());
    if futures::poll!(&mut resolving)?.is_pending() {
        driver.input(|machine, now| machine.handle_look_up(now, socket, false));
        resolving.await?;
        driver.input(|machine, now| machine.handle_look_up(now, socket, true));
    }
    let stream = dialer.connect(match after_silence {
        true => dialer.packets.after_silence,
        false => dialer.packets.usual,
    });
    let stream = stream.await?;
    driver.input(|machine, now| machine.handle_connected(now, socket));
    let Output::ShakeHands { hello, .. } =
        poll_fn(|context| driver.poll_order(socket, context)).await
    else {
        unreachable!("a connection gets no other order");
    };
    let names = match hello {
        Hello::Plain => Vec::new(),
        Hello::Spare => vec![SPARE_NAME.into()],
        Hello::Background => vec![BACKGROUND_NAME.into()],
        Hello::HeadStart(_, body) => {
            let parts = driver.store(|it, _| Some((it.key(socket.server)?, it.for_datagram(body))));
            let sealed = (parts.flatten())
                .and_then(|(key, call)| datagram::seal_request(&key, call, 0).ok());
            dialer.traffic.count_calls(1);
            datagram::to_hello(&sealed.map(|it| it.0).unwrap_or_default()).collect()
        }
    };
    Ok(Box::new(dialer.secure(stream, FILLER, names).await?))
}

struct Session<'a> {
    driver: &'a Arc<Driver>,
    dialer: &'a Dialer,
    socket: Socket,
    wire: Box<Wire>,
    /// What the wire had received when the machine was last told.
    heard: u64,
    counted_at: Instant,
    reader: Reader,
    writing: Vec<u8>,
    written: usize,
}

impl Session<'_> {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Infallible>> {
        let socket = self.socket;
        // Reading goes first, since replies bring new calls.
        while self.poll_read(context)?.is_ready() {}
        loop {
            if self.poll_write(context)?.is_pending() {
                self.driver
                    .input(|machine, now| machine.handle_blocked(now, socket));
                return Poll::Pending;
            }
            let message = ready!(self.driver.change(|state, now| {
                let message = state.machine.poll_message(now, socket);
                if let (None, Some(task)) = (&message, state.tasks.get_mut(&socket)) {
                    task.waker = Some(context.waker().clone());
                }
                message.map_or(Poll::Pending, Poll::Ready)
            }));
            self.dialer.traffic.count_calls(message.calls.len());
            self.writing = message.encode();
        }
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written < self.writing.len() {
            let rest = &self.writing[self.written..];
            self.written += ready!(Pin::new(&mut self.wire).poll_write(context, rest))?;
        }
        (self.writing, self.written) = (Vec::new(), 0);
        Pin::new(&mut self.wire).poll_flush(context)
    }

    fn poll_read(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut space = [MaybeUninit::uninit(); READ_BYTES];
        let mut chunk = ReadBuf::uninit(&mut space);
        let read = Pin::new(&mut self.wire).poll_read(context, &mut chunk);
        if let Poll::Ready(result) = &read
            && chunk.filled().is_empty()
            && !matches!(result, Err(error) if error.kind() != io::ErrorKind::UnexpectedEof)
        {
            return Poll::Ready(Err(io::Error::other("the server closed the connection")));
        }
        let read = read?;
        let before = mem::replace(&mut self.heard, self.wire.received());
        if read.is_ready() || self.heard > before {
            self.reader.push(chunk.filled());
            let received = self
                .take_frames(self.heard - before)
                .map_err(io::Error::other)?;
            self.count_segments();
            self.driver
                .input(|machine, now| machine.handle_received(now, self.socket, received));
        }
        read.map(Ok)
    }

    fn count_segments(&mut self) {
        if !self.driver.is_phone && self.counted_at.elapsed() >= HICCUP / 2 {
            self.counted_at = Instant::now();
            let segments = self.wire.segments().unwrap_or_default();
            (self.driver.state.lock().segments).insert(self.socket.server, segments);
        }
    }

    fn take_frames(&mut self, bytes: u64) -> Result<Received, Refusal> {
        let (driver, server, trust) = (self.driver, self.socket.server, &self.dialer.trust);
        let mut received = Received {
            bytes,
            last: Heard::PartOfAMessage,
            has_pong: false,
            replies: Vec::new(),
        };
        while let Some(frame) = self.reader.next_frame()? {
            let Frame::Message(message) = frame else {
                received.last = Heard::Filler;
                continue;
            };
            received.last = Heard::Message;
            received.has_pong |= message.is_empty();
            let mut items = Items::of(message);
            while let Some(item) = items.next_item()? {
                match item {
                    Item::Encoded(reply) => received
                        .replies
                        .push(decode_reply_and(reply, |it| trust.hear_of(it))?),
                    Item::DatagramKey(key) => {
                        _ = driver.store(|it, machine| it.learn_key(machine, server, key))
                    }
                    Item::Directory(it) if let Ok(directory) = pb::Directory::decode(&it[..]) => {
                        driver.store(|it, machine| it.learn_directory(machine, directory));
                    }
                    Item::Directory(_) | Item::Cancel(_) => {}
                }
            }
        }
        if self.reader.held() > 0 {
            received.last = Heard::PartOfAMessage;
        }
        Ok(received)
    }
}
