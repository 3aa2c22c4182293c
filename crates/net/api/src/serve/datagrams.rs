//! Answers sealed datagrams. It does no I/O, and a restart loses nothing that asking again does not
//! bring back.

use std::{
    collections::{HashMap, HashSet, VecDeque},
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash},
    mem,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use tally_protocol::hpke::SealingSecret;
use tally_timing::{HICCUP, SLOWEST_ROUND_TRIP};
use tokio::sync::mpsc;

use super::{
    CallerId, ConnectionId, Handler, Incoming, Responder, Route, Slot, Socket,
    backlog::Backlog,
    directory,
    receipts::{PaymentTime, SecondCopies},
    replays::{Freshness, SharedReplays},
};
use crate::{
    Call, ReplyBody, Request,
    datagram::{
        self, ACKNOWLEDGEMENT_DELAY, AMPLIFICATION, FRUGAL, Kind, MAX_REQUEST_PACKETS, MAX_WAIT,
        OBEYS_WAIT, Opened, PACKET_BYTES, PATIENT, Packet, Parts, ReplyKey, SIGNAL_BYTES,
    },
    frames::decode_call,
    pb,
};

/// What a door can open in the 10 s that a call may wait. Further callers are sent to a session, where
/// their address is verified.
const MAX_UNDER_WAY: usize = 1 << 17;
/// Requests that lack a part are forgotten after this many others, or up to twice as many.
const ARRIVING_PER_GENERATION: usize = 1 << 12;
/// By then the client has its answer, or has asked on a session.
const CALLER_WAITS: Duration = SLOWEST_ROUND_TRIP.saturating_mul(5);
/// The IPv6 and UDP headers, which count against what an address may be sent.
const PACKET_OVERHEAD_BYTES: usize = 48;
/// More notes than any reply can hold. It keeps the read of a full mailbox cheap.
const MOST_NOTES: u32 = 64;
/// A phone takes a while to tell a lost receipt from a slow proof, so a payment's reply has this many
/// copies, as far as that fits. A frugal phone gets the second only by asking.
const PAYMENT_REPLY_COPIES: usize = 2;
/// So many take about half a millisecond, and then replies and probes have their turn.
const OPENED_IN_A_TURN: usize = 64;
/// A door is full while its oldest request has waited this long. It then takes no more.
const FULL_AFTER: Duration = HICCUP;
/// A request that has waited this long is dropped unopened.
const UNOPENED_WAIT: Duration = HICCUP.saturating_mul(3);
/// About what a door can open in that time.
const MAX_UNOPENED: usize = 1 << 15;

/// One door's datagrams. `A` is where a packet came from, and so where its answer goes.
pub struct DatagramServer<H, A> {
    handler: Arc<H>,
    secret: Arc<SealingSecret>,
    replays: Arc<SharedReplays>,
    /// Keeps a sender from choosing the id under which its address is treated fairly.
    salt: u64,
    /// The ms of its last turn.
    clock: Arc<AtomicU64>,
    /// The newer generation, then the older.
    arriving: [HashMap<(A, u64), Parts>; 2],
    backlog: Backlog,
    /// Oldest first.
    unopened: VecDeque<Sealed<A>>,
    /// So many of those, from the newest, came in this turn and have had no answer.
    unacknowledged: usize,
    /// `None` for a payment that gets no reply.
    under_way: HashMap<CallerId, Option<Exchange<A>>>,
    /// The frugal phones' reads, oldest first, each with the time at which it is acknowledged.
    quiet_reads: VecDeque<(Duration, CallerId)>,
    second_copies: SecondCopies<(A, u64)>,
    payment_time: PaymentTime,
    /// The requests that are unopened or under way.
    known: HashSet<(A, u64)>,
    calls: Vec<Incoming>,
    reply_sender: mpsc::UnboundedSender<(CallerId, ReplyBody)>,
    replies: mpsc::UnboundedReceiver<(CallerId, ReplyBody)>,
    outgoing: Vec<(A, Vec<u8>)>,
}

struct Sealed<A> {
    from: A,
    call: u64,
    copy: u16,
    bytes: Vec<u8>,
    came: Duration,
}

impl<A> Sealed<A> {
    fn as_packet(&self) -> Packet<'_> {
        Packet {
            kind: Kind::Request,
            call: self.call,
            copy: self.copy,
            index: 0,
            count: 1,
            part: &self.bytes,
        }
    }
}

enum Begun {
    Payment,
    Read(CallerId),
    /// Its reply goes out in this turn, so it needs no acknowledgement.
    Refused,
}

struct Exchange<A> {
    from: A,
    call: u64,
    copy: u16,
    came: Duration,
    id: u64,
    key: ReplyKey,
    wants_directory: bool,
    request_bytes: usize,
    is_payment: bool,
    /// At the door. A repeat or a probe then gets a second copy of the refusal, and is not opened again.
    is_refused: bool,
}

impl<H: Handler, A: Copy + Eq + Hash> DatagramServer<H, A> {
    /// `now` is since the Unix epoch, here and below.
    pub fn new(handler: Arc<H>, secret: SealingSecret, now: Duration) -> Self {
        Self::sharing(handler, secret.into(), SharedReplays::new(now).into())
    }

    /// For a simulation, in which the same address must get the same [`ConnectionId`] in every run.
    #[must_use]
    pub fn with_salt(self, salt: u64) -> Self {
        Self { salt, ..self }
    }

    /// For another socket of the same gateway.
    #[must_use]
    pub fn another_door(&self) -> Self {
        Self::sharing(
            self.handler.clone(),
            self.secret.clone(),
            self.replays.clone(),
        )
    }

    fn sharing(handler: Arc<H>, secret: Arc<SealingSecret>, replays: Arc<SharedReplays>) -> Self {
        let (reply_sender, replies) = mpsc::unbounded_channel();
        Self {
            handler,
            secret,
            replays,
            salt: rand::random(),
            clock: Arc::default(),
            arriving: Default::default(),
            backlog: Backlog::default(),
            unopened: VecDeque::new(),
            unacknowledged: 0,
            under_way: HashMap::new(),
            quiet_reads: VecDeque::new(),
            second_copies: SecondCopies::default(),
            payment_time: PaymentTime::default(),
            known: HashSet::new(),
            calls: Vec::new(),
            reply_sender,
            replies,
            outgoing: Vec::new(),
        }
    }

    /// A new request waits for [`Self::end_turn`], since several are far cheaper to open together.
    pub fn handle_packet(&mut self, now: Duration, from: A, bytes: &[u8]) {
        self.backlog.packet_came();
        let Some(packet) = Packet::decode(bytes).filter(|it| it.kind == Kind::Request) else {
            return;
        };
        if self.known.contains(&(from, packet.call)) {
            if packet.index == 0 {
                self.signal(from, &packet, Kind::Received);
            }
            return;
        }
        if let Some(packets) = self.second_copies.take(&(from, packet.call)) {
            return self
                .outgoing
                .extend(packets.into_iter().map(|it| (from, it)));
        }
        let Some(bytes) = self.join(from, &packet) else {
            return;
        };
        let request = Sealed {
            from,
            call: packet.call,
            copy: packet.copy,
            bytes,
            came: now,
        };
        if !datagram::looks_sealed(&request.bytes) {
            // A door that is behind may have dropped its request, and a session would only cost it more.
            if !self.backlog.is_crowded() {
                self.signal(from, &packet, Kind::UseSession);
            }
            return;
        }
        let is_full = self.is_full(now);
        match self.pause_for(&request, is_full) {
            Some(pause) => self.ask_to_wait(&request, pause),
            None => {
                self.known.insert((from, request.call));
                self.unopened.push_back(request);
                self.unacknowledged += 1;
            }
        }
    }

    fn pause_for(&self, request: &Sealed<A>, is_full: bool) -> Option<Duration> {
        match request.copy & PATIENT != 0 && self.unopened.len() < MAX_UNOPENED {
            true => (self.handler).pause_for(request.as_packet().class(), is_full),
            false => is_full.then_some(MAX_WAIT),
        }
    }

    /// For a door with a socket, before it ends a turn. That has `dropped` so many packets in all.
    /// Returns the room that it is to have.
    pub fn handle_socket(&mut self, now: Duration, has_more: bool, dropped: usize) -> usize {
        let oldest = self.unopened.front().map_or(now, |it| it.came);
        let wait = self.backlog.end_turn(now, has_more, dropped, oldest);
        self.handler.waited(Socket::Datagrams, wait);
        self.backlog.room()
    }

    /// Opens the oldest requests, and hands their calls to the handler. Returns whether some still wait.
    pub fn end_turn(&mut self, now: Duration) -> bool {
        self.clock.store(now.as_millis() as u64, Relaxed);
        while let Some(stale) = (self.unopened).pop_front_if(|it| now >= it.came + UNOPENED_WAIT) {
            self.known.remove(&(stale.from, stale.call));
            if stale.copy & OBEYS_WAIT != 0 {
                self.ask_to_wait(&stale, self.pause_for(&stale, true).unwrap_or(MAX_WAIT));
            }
        }
        let first_new = (self.unopened.len()).saturating_sub(mem::take(&mut self.unacknowledged));
        let count = self.unopened.len().min(OPENED_IN_A_TURN);
        let taken = Vec::from_iter(self.unopened.drain(..count));
        let opened = datagram::open_requests(&self.secret, taken.iter().map(|it| &it.bytes[..]));
        for (place, (request, opened)) in taken.iter().zip(opened).enumerate() {
            match opened.and_then(|it| self.begin(now, request, it)) {
                None => {
                    self.known.remove(&(request.from, request.call));
                    self.signal(request.from, &request.as_packet(), Kind::UseSession);
                }
                Some(Begun::Refused) => {}
                Some(_) if place < first_new => {}
                Some(Begun::Read(caller)) if request.copy & FRUGAL != 0 => {
                    self.quiet_reads
                        .push_back((now + ACKNOWLEDGEMENT_DELAY, caller));
                }
                Some(_) => self.signal(request.from, &request.as_packet(), Kind::Received),
            }
        }
        // One that must wait is acknowledged unopened, or its phone would repeat it and open a session.
        let waiting = mem::take(&mut self.unopened);
        for request in waiting.range(first_new.saturating_sub(count)..) {
            self.signal(request.from, &request.as_packet(), Kind::Received);
        }
        self.unopened = waiting;
        if !self.calls.is_empty() {
            self.handler.handle(mem::take(&mut self.calls));
        }
        !self.unopened.is_empty()
    }

    /// When [`Self::poll_packets`] has something to send, if no reply comes first.
    pub fn poll_timeout(&self) -> Option<Duration> {
        self.quiet_reads.front().map(|it| it.0)
    }

    /// The next packets to send.
    pub fn poll_packets(
        &mut self,
        now: Duration,
        context: &mut Context<'_>,
    ) -> Poll<Vec<(A, Vec<u8>)>> {
        while let Poll::Ready(Some((caller, reply))) = self.replies.poll_recv(context) {
            if let Some(Some(exchange)) = self.under_way.remove(&caller) {
                self.finish(now, exchange, reply);
            }
        }
        self.second_copies.expire(now);
        while let Some(&(due, caller)) = self.quiet_reads.front() {
            match self.under_way.get(&caller) {
                // A clock that is set back must not hold it up.
                Some(_) if now.abs_diff(due) <= ACKNOWLEDGEMENT_DELAY && now < due => break,
                Some(Some(read)) => {
                    let part = self
                        .handler
                        .condition()
                        .encode(self.payment_time.nearly_all());
                    let received = Packet::signal(Kind::Received, read.call, read.copy, 1, &part);
                    self.outgoing.push((read.from, received));
                }
                _ => {}
            }
            self.quiet_reads.pop_front();
        }
        if self.outgoing.is_empty() {
            return Poll::Pending;
        }
        Poll::Ready(mem::take(&mut self.outgoing))
    }

    fn join(&mut self, from: A, packet: &Packet) -> Option<Vec<u8>> {
        if packet.count == 1 {
            return Some(packet.part.to_vec());
        }
        let ([newer, older], name) = (&mut self.arriving, (from, packet.call));
        let parts = newer.remove(&name).or_else(|| older.remove(&name));
        let mut parts = parts.unwrap_or_default();
        let whole = parts.add(packet);
        if whole.is_none() {
            if newer.len() == ARRIVING_PER_GENERATION {
                *older = mem::take(newer);
            }
            newer.insert(name, parts);
        }
        whole
    }

    fn is_full(&self, now: Duration) -> bool {
        let oldest = self.unopened.front();
        oldest.is_some_and(|it| now >= it.came + FULL_AFTER) || self.unopened.len() >= MAX_UNOPENED
    }

    /// It is never larger than the packet that it answers.
    fn signal(&mut self, to: A, packet: &Packet, kind: Kind) {
        let condition = self
            .handler
            .condition()
            .encode(self.payment_time.nearly_all());
        let part = &condition[..condition.len().min(packet.part.len())];
        (self.outgoing).push((to, Packet::signal(kind, packet.call, packet.copy, 1, part)));
    }

    fn ask_to_wait(&mut self, request: &Sealed<A>, pause: Duration) {
        match request.as_packet().wait(self.handler.condition(), pause) {
            Some(wait) => self.outgoing.push((request.from, wait)),
            // Its phone knows no such answer, and silence would have it repeat the request and open a session.
            None => self.signal(request.from, &request.as_packet(), Kind::Received),
        }
    }

    /// Returns `None` if no reply will be sent.
    fn begin(&mut self, now: Duration, sealed: &Sealed<A>, opened: Opened) -> Option<Begun> {
        let (
            from,
            Opened {
                call,
                wants_directory,
                key,
            },
        ) = (sealed.from, opened);
        if self.under_way.len() >= MAX_UNDER_WAY {
            return None;
        }
        let (id, request) = decode_call(call).ok()?;
        if (request.as_ref()).is_ok_and(|it| !datagram::may_carry(&it.clone().into())) {
            return None;
        }
        let is_payment = |it: &Request| matches!(it.call, Call::Prove { .. } | Call::Submit { .. });
        let is_payment = request.as_ref().is_ok_and(is_payment);
        let sealed_at = Duration::from_millis(id);
        let mut exchange = match self.replays.admit(now, sealed_at, key.fingerprint()) {
            Freshness::New => Some(Exchange {
                from,
                call: sealed.call,
                copy: sealed.copy,
                came: sealed.came,
                id,
                key,
                wants_directory,
                request_bytes: datagram::size_in_packets(sealed.bytes.len()).0,
                is_payment,
                is_refused: false,
            }),
            // Its proof is made while the phone opens a session, and nothing sent here depends on it.
            Freshness::Unknown if is_payment => None,
            Freshness::Unknown | Freshness::Seen => return None,
        };
        let address = BuildHasherDefault::<DefaultHasher>::new().hash_one((self.salt, from));
        let connection = ConnectionId(address | ConnectionId::DATAGRAM);
        let admit = |it| {
            self.handler
                .refusal_for(connection, &it, sealed.as_packet().class())
                .map_or(Ok(it), Err)
        };
        let mut request = match request.and_then(admit) {
            Ok(request) => request,
            Err(refusal) => {
                self.handler.refused(&refusal);
                let it = exchange.as_mut()?;
                (it.is_payment, it.is_refused) = (false, true);
                self.finish(now, exchange?, refusal.into());
                return Some(Begun::Refused);
            }
        };
        let route = Arc::new(ByDatagram {
            connection,
            waits_until_ms: (now + CALLER_WAITS).as_millis() as u64,
            clock: self.clock.clone(),
            replies: self.reply_sender.clone(),
        });
        let responder = Responder::new(route, Slot::new(0, 0));
        let begun = exchange.as_ref().map(|_| match is_payment {
            true => Begun::Payment,
            false => Begun::Read(responder.caller()),
        });
        self.under_way.insert(responder.caller(), exchange);
        if let Call::Notes { limit, .. } = &mut request.call {
            *limit = MOST_NOTES.min(*limit);
        }
        self.calls.push(Incoming { request, responder });
        begun
    }

    fn finish(&mut self, now: Duration, exchange: Exchange<A>, reply: ReplyBody) {
        let (from, call) = (exchange.from, exchange.call);
        self.known.remove(&(from, call));
        if exchange.is_payment {
            self.payment_time.observe(now.saturating_sub(exchange.came));
        }
        let (id, body) = (exchange.id, Some(reply));
        let reply = pb::Reply {
            id,
            body,
            charter: self.handler.charter(),
        };
        let sealed = exchange.key.seal(&reply, None);
        // `Received` may have been sent already.
        let signal_cost = cost(&[0; SIGNAL_BYTES]);
        let mut allowance = (AMPLIFICATION * exchange.request_bytes).saturating_sub(signal_cost);
        if cost(&sealed) > allowance {
            let packets = (cost(&sealed) + signal_cost).div_ceil(AMPLIFICATION * PACKET_BYTES);
            let signal = match u8::try_from(packets) {
                Ok(count @ ..=MAX_REQUEST_PACKETS) => {
                    Packet::signal(Kind::Pad, call, 0, count, &[])
                }
                _ => Packet::signal(Kind::UseSession, call, 0, 1, &[]),
            };
            return self.outgoing.push((from, signal));
        }
        let with_directory = (exchange.wants_directory)
            .then(|| exchange.key.seal(&reply, Some(&directory(&*self.handler))));
        let copy = u16::from_be_bytes([rand::random(), exchange.copy as u8]);
        let first = with_directory.iter().map(|it| (copy ^ 0xff00, it));
        let fitting = first
            .chain([(copy, &sealed); PAYMENT_REPLY_COPIES])
            .filter(|(_, it)| {
                let left = allowance.checked_sub(cost(it));
                left.inspect(|&left| allowance = left).is_some()
            });
        let most = match exchange.is_payment || exchange.is_refused {
            true => PAYMENT_REPLY_COPIES,
            false => 1,
        };
        for (earlier, (copy, sealed)) in fitting.take(most).enumerate() {
            let packets = datagram::split(Kind::Reply, call, copy, sealed);
            match earlier > 0 && (exchange.is_refused || exchange.copy & FRUGAL != 0) {
                true => self
                    .second_copies
                    .keep(now, (from, call), packets.collect()),
                false => self.outgoing.extend(packets.map(|packet| (from, packet))),
            }
        }
    }
}

/// The bytes on the wire of the packets that carry `parts`.
fn cost(parts: &[u8]) -> usize {
    let (bytes, packets) = datagram::size_in_packets(parts.len());
    bytes + packets * PACKET_OVERHEAD_BYTES
}

struct ByDatagram {
    connection: ConnectionId,
    waits_until_ms: u64,
    clock: Arc<AtomicU64>,
    replies: mpsc::UnboundedSender<(CallerId, ReplyBody)>,
}

impl Route for ByDatagram {
    fn reply(&self, slot: Slot, body: ReplyBody) {
        _ = self.replies.send((slot.caller, body));
    }

    fn is_gone(&self, _: Slot) -> bool {
        self.clock.load(Relaxed) > self.waits_until_ms
    }

    fn connection(&self) -> ConnectionId {
        self.connection
    }
}
