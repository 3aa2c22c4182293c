//! Opens a link's session when it is needed, and moves its bytes.

use std::{
    convert::Infallible,
    future::poll_fn,
    io,
    mem::MaybeUninit,
    pin::{Pin, pin},
    task::{Context, Poll, ready},
    time::Duration,
};

use prost::Message;
use tally_api::{
    Refusal, ReplyBody, datagram,
    frames::{
        BACKGROUND_NAME, FILLER, Frame, Item, Items, PING, Reader, SPARE_NAME, decode_reply_and,
    },
    pb,
};
use tally_timing::{HICCUP, IDLE_CONNECTION, PHONE_ROUND_TRIP, SLOWEST_ANSWER, backoff};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    time::{Instant, sleep_until, timeout},
};

use super::{
    SILENT, Shared, Wait, fail,
    liveness::Heard,
    redial,
    state::{Carrier, LINGER, State},
};
use crate::{budget::Extra, dial::NO_ROOM, wire::Wire};

/// A TLS record.
const READ_BYTES: usize = 16 << 10;
/// What a gateway takes to open a datagram, beyond what its kernel takes to accept a connection.
const OPENING_TIME: Duration = Duration::from_millis(3);
/// A gateway with no room for a spare is not asked again for up to this long. Its places come free
/// about as slowly as idle connections end.
const SPARE_PAUSE: Duration = IDLE_CONNECTION.checked_div(5).unwrap();

/// Returns why the session ended, or could not be opened.
pub(super) async fn run(link: &Shared) -> io::Error {
    let mut successor = None;
    loop {
        tokio::select! {
            biased;
            error = run_one(link, successor.take()) => return error,
            wire = redial::overtake(link), if link.dialer.is_alone => successor = Some(wire),
        }
        fail(link.change(State::start_over), SILENT);
        mark_open(link);
    }
}

async fn run_one(link: &Shared, opened: Option<Box<Wire>>) -> io::Error {
    let opened = match opened {
        Some(wire) => Ok(wire),
        // Boxed, so that an open link does not keep the handshake's memory.
        None => Box::pin(open(link)).await.map(Box::new),
    };
    let wire = match opened {
        Ok(wire) => wire,
        Err(error) => {
            if error.kind() == NO_ROOM {
                let pause = backoff(SPARE_PAUSE, SPARE_PAUSE, 1, rand::random());
                let mut state = link.state.lock();
                (state.spare_at, state.is_crowded) = (Some(Instant::now() + pause), true);
            }
            // A gateway with no room for a connection still answers the datagrams that it has.
            if (link.state.lock().datagram_heard_at).is_some_and(|at| at.elapsed() < LINGER) {
                link.state.lock().was_full_at = Some(Instant::now());
                let is_missed =
                    |state: &State| state.has_call_by(Carrier::Session) || state.liveness.is_late;
                link.until(|state| is_missed(state).then_some(())).await;
            }
            return error;
        }
    };
    let mut session = Session {
        link,
        heard: wire.received(),
        counted_at: Instant::now(),
        wire,
        reader: Reader::default(),
        writing: Vec::new(),
        written: 0,
    };
    let Err(error) = poll_fn(|context| session.poll(context)).await;
    error
}

/// TCP starts beside a cold phone's datagram, so that the two are answered together. If only TCP
/// is, the handshake goes on at once, and a network that blocks UDP has cost nothing.
async fn open(link: &Shared) -> io::Result<Wire> {
    let is_needed = |state: &mut State| !link.on_demand || !state.unwritten.is_empty();
    loop {
        link.state.lock().connected_in = None;
        link.until(|state| is_needed(state).then_some(())).await;
        let was_trusting = link.memory.lock().trusts_datagrams();
        if datagram_was_only_late(link, || link.spend(Extra::Dial)).await {
            continue;
        }
        link.state.lock().is_crowded = false;
        resolve(link).await?;
        let packets = match link.state.lock().suspects_large_packets() {
            true => link.dialer.packets.after_silence,
            false => link.dialer.packets.usual,
        };
        let start = Instant::now();
        let stream = link.dialer.connect(packets).await?;
        let acknowledged_by = start + time_for_a_datagram(link, start.elapsed());
        if was_trusting {
            if datagram_was_only_late(link, || true).await {
                continue;
            }
            link.memory.lock().connected();
        } else if link.state.lock().has_datagrams && !link.memory.lock().doubts_datagrams() {
            tokio::select! {
                biased;
                () = link.until(|state| (!is_needed(state)).then_some(())) => continue,
                () = sleep_until(acknowledged_by) => {}
            }
        }
        // A frozen gateway's system still takes connections. That is no sign of life to a phone
        // whose datagrams get through to others.
        let udp_works = || link.memory.lock().heard_datagram_within(LINGER);
        if !(udp_works() && link.state.lock().has_datagrams) {
            link.progress();
        }
        let connected = Instant::now();
        let wire = link.dialer.secure(stream, FILLER, hello(link)).await?;
        link.memory.lock().observe(connected.elapsed());
        let misses_requests = link.memory.lock().misses_requests();
        let is_unanswered = |state: &State| {
            state.has_datagrams && (misses_requests || state.datagram_heard_at.is_none())
        };
        if is_unanswered(&link.state.lock()) {
            link.memory.lock().fell_back_on_a_session();
        }
        mark_open(link);
        return Ok(wire);
    }
}

/// Where datagrams are known to pass, a silent gateway is more likely busy or dead than out of their
/// reach, and a handshake from each waiting phone would keep a busy one so. This waits until the
/// phone has lost patience with datagrams and `may_go_on`.
async fn datagram_was_only_late(link: &Shared, may_go_on: impl Fn() -> bool) -> bool {
    loop {
        let needs_session = link.state.lock().has_call_by(Carrier::Session);
        if needs_session || !link.memory.lock().trusts_datagrams() {
            return false;
        }
        let has_lost_patience = link.memory.lock().miss_request();
        if has_lost_patience && may_go_on() {
            return false;
        }
        let verdict = link.until(|state| {
            let is_spared = state.unwritten.is_empty();
            (is_spared || state.has_call_by(Carrier::Session)).then_some(is_spared)
        });
        if let Ok(is_spared) = timeout(HICCUP, verdict).await {
            return is_spared;
        }
    }
}

/// Meanwhile the link may be late, so that its calls try other servers, but it is not given up.
async fn resolve(link: &Shared) -> io::Result<()> {
    let mut resolving = pin!(link.dialer.resolve());
    if let Poll::Ready(resolved) = futures::poll!(&mut resolving) {
        return resolved;
    }
    link.state.lock().is_resolving = true;
    resolving.await?;
    let mut state = link.state.lock();
    state.is_resolving = false;
    state.liveness.stir();
    Ok(())
}

fn mark_open(link: &Shared) {
    link.change(|state| {
        let now = Instant::now();
        (state.is_open, state.opened_at, state.failure) = (true, Some(now), None);
        state.wants_directory = link.on_demand;
        state.liveness.open(now);
    });
    link.end_silence();
    link.progress();
}

/// What the TLS hello carries beside the protocol's name.
fn hello(link: &Shared) -> Vec<Vec<u8>> {
    let state = link.state.lock();
    let (calls, subscriptions) = (state.flights.len(), state.subscriptions());
    let is_in_background = link.on_demand && state.is_in_background();
    drop(state);
    let spares = subscriptions.iter().filter(|it| it.0.is_spare_on(it.1));
    match link.on_demand && calls > 0 && spares.count() == calls {
        true => vec![SPARE_NAME.into()],
        false if is_in_background => vec![BACKGROUND_NAME.into()],
        false => datagram::to_hello(&head_start(link).unwrap_or_default()).collect(),
    }
}

/// A payment whose datagram is overdue, sealed, so that its proof can be made during the handshake.
fn head_start(link: &Shared) -> Option<Vec<u8>> {
    // On a far slower link the proof is a small part of the wait, and bytes are dear.
    link.memory
        .lock()
        .known_round_trip()
        .filter(|&it| it <= SLOWEST_ANSWER)?;
    let state = link.state.lock();
    let fits = |body: &&_| Wait::of(body) == Wait::SmallPayment && datagram::may_carry(body);
    let (key, payment) = (
        state
            .key
            .filter(|_| state.has_datagrams && !state.liveness.is_greeted)?,
        state.unwritten.values().find(fits)?.clone(),
    );
    drop(state);
    link.dialer.traffic.count_calls(1);
    Some(
        datagram::seal_request(&key, link.for_datagram(payment), 0)
            .ok()?
            .0,
    )
}

/// How long a datagram that was sent beside a TCP connection may take to be acknowledged.
fn time_for_a_datagram(link: &Shared, connecting: Duration) -> Duration {
    let known = link.memory.lock().known_round_trip();
    let expected = known.unwrap_or(PHONE_ROUND_TRIP);
    if connecting < expected / 32 {
        // A proxy nearby must have accepted for the server, so this shows nothing.
        return known.map_or(OPENING_TIME, |known| known + known / 4 + OPENING_TIME);
    }
    link.state.lock().connected_in = Some(connecting);
    let mut memory = link.memory.lock();
    if connecting > memory.round_trip().smoothed() {
        memory.observe(connecting);
    }
    connecting + connecting / 16 + OPENING_TIME
}

struct Session<'a> {
    link: &'a Shared,
    wire: Box<Wire>,
    /// What the wire had received when the link was last told.
    heard: u64,
    counted_at: Instant,
    reader: Reader,
    writing: Vec<u8>,
    written: usize,
}

impl Session<'_> {
    fn poll(&mut self, context: &mut Context<'_>) -> Poll<io::Result<Infallible>> {
        // Reading goes first, since replies bring new calls.
        while self.poll_read(context)?.is_ready() {}
        loop {
            ready!(self.poll_write(context))?;
        }
    }

    fn poll_write(&mut self, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        while self.written < self.writing.len() {
            let rest = &self.writing[self.written..];
            self.written += ready!(Pin::new(&mut self.wire).poll_write(context, rest))?;
        }
        (self.writing, self.written) = (Vec::new(), 0);
        ready!(Pin::new(&mut self.wire).poll_flush(context))?;
        let mut state = self.link.state.lock();
        let unwritten = state.unwritten.len();
        let (ping, message) = (
            state.liveness.take_ping(Instant::now()),
            state.take_message(),
        );
        (self.link.dialer.traffic).count_calls(unwritten - state.unwritten.len());
        state.is_writing = ping || message.is_some();
        if !state.is_writing {
            state.waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        drop(state);
        self.writing = message.map(|encode| encode()).unwrap_or_default();
        if ping {
            self.writing.splice(..0, PING.iter().copied());
        }
        Poll::Ready(Ok(()))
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
        let before = std::mem::replace(&mut self.heard, self.wire.received());
        if read.is_ready() || self.heard > before {
            self.reader.push(chunk.filled());
            let (replies, last) = self.take_frames().map_err(io::Error::other)?;
            self.link
                .state
                .lock()
                .liveness
                .read(self.heard - before, last);
            self.count_segments();
            self.link.hear(replies);
        }
        read.map(Ok)
    }

    fn count_segments(&mut self) {
        if !self.link.on_demand && self.counted_at.elapsed() >= HICCUP / 2 {
            self.counted_at = Instant::now();
            self.link.state.lock().segments = self.wire.segments().unwrap_or_default();
        }
    }

    /// Returns the replies, and what came last.
    fn take_frames(&mut self) -> Result<(Vec<(u64, ReplyBody)>, Heard), Refusal> {
        let (link, mut replies, mut last) = (self.link, Vec::new(), Heard::PartOfAMessage);
        while let Some(frame) = self.reader.next_frame()? {
            let Frame::Message(message) = frame else {
                last = Heard::Filler;
                continue;
            };
            last = Heard::Message;
            if message.is_empty() {
                let round_trip = link.state.lock().liveness.handle_pong(Instant::now());
                round_trip.inspect(|&sample| link.memory.lock().observe(sample));
            }
            let mut items = Items::of(message);
            while let Some(item) = items.next_item()? {
                match item {
                    Item::Encoded(reply) => {
                        replies.push(decode_reply_and(reply, |it| link.dialer.trust.hear_of(it))?)
                    }
                    Item::DatagramKey(key) if link.on_demand => {
                        if link.state.lock().key.replace(key) != Some(key) {
                            link.memory.lock().learn_key(&link.dialer.address, key);
                        }
                    }
                    Item::Directory(it) if let Ok(directory) = pb::Directory::decode(&it[..]) => {
                        link.memory.lock().learn_directory(directory);
                    }
                    Item::Directory(_) | Item::DatagramKey(_) | Item::Cancel(_) => {}
                }
            }
        }
        if self.reader.held() > 0 {
            last = Heard::PartOfAMessage;
        }
        Ok((replies, last))
    }
}
