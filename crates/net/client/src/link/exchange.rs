//! One call by datagram. Whenever the gateway has not acknowledged it, the call also waits for the
//! session, and takes whichever way opens first.

use std::{collections::BTreeMap, future::poll_fn, io, mem, task::Poll, time::Duration};

use futures::FutureExt;
use tally_api::{
    CallBody, Cause, Refusal, ReplyBody,
    datagram::{
        self, DatagramCall, Kind, MAX_PACKET_BYTES, MAX_WAIT, OBEYS_WAIT, Packet, Parts, ReplyKey,
    },
};
use tally_timing::{HICCUP, SLOWEST_ROUND_TRIP, backoff};
use tokio::{
    io::ReadBuf,
    time::{Instant, sleep, sleep_until, timeout_at},
};

use super::{
    Shared, Wait,
    state::{Carrier, NewDatagram, State},
};
use crate::{budget::Extra, sockets::Datagrams};

/// A phone that trusts datagrams repeats an unanswered packet so many times, which outlasts its link.
const MAX_REPEATS: u32 = 8;
/// A call that has been acknowledged so many times is in a long wait, where probes are a second apart.
const QUICK_ACKNOWLEDGEMENTS: u32 = 4;
/// `Received` is not authenticated, so no number of them keeps a call from the session. A gateway
/// answers within 10 s.
const MAX_ACKNOWLEDGEMENTS: u32 = 16;
/// A full link loses packets of every size. So a path is taken to drop large ones only once it has lost
/// so many replies in a row, and nothing else.
const LOST_REPLIES_OF_A_NARROW_PATH: u32 = 5;
/// The word that a reply is lost is not authenticated, so it too holds a call for a bounded time.
const MAX_LOST_REPLIES: u32 = 12;
/// A call is in a long wait at once if all gateways share this much delay. A session would not be quicker.
const LONG_DELAY: Duration = HICCUP.saturating_mul(5);
/// `Wait` is not authenticated either, and one more than this counts as a refusal for overload.
const MAX_WAITS: u32 = 3;
/// Behind a balancer each repeat may reach another gateway, which answers with its own nonce.
const MAX_PARTIAL_REPLIES: usize = 1 + MAX_REPEATS as usize;

/// Never returns. The link has one waker, so every exchange is polled whenever it wakes.
pub(super) async fn run_all(link: &Shared) {
    let mut exchanges = Vec::new();
    poll_fn(|context| {
        let mut state = link.state.lock();
        state.waker = Some(context.waker().clone());
        let new = mem::take(&mut state.new_datagrams);
        drop(state);
        if !(new.is_empty() && exchanges.is_empty()) {
            exchanges.extend(new.into_iter().map(|call| run(link, call).boxed()));
            exchanges.retain_mut(|exchange| exchange.poll_unpin(context).is_pending());
            link.state.lock().has_datagrams = !exchanges.is_empty();
        }
        Poll::Pending
    })
    .await
}

async fn run(link: &Shared, call: NewDatagram) {
    let has_ended = link.until(|state| (!state.flights.contains_key(&call.id)).then_some(()));
    tokio::select! {
        biased;
        () = has_ended => {}
        reply = ask(link, &call) => match reply {
            Ok(Some(reply)) => link.hear(vec![(call.id, reply)]),
            Ok(None) | Err(_) => link.change(|state| {
                state.set_carrier(call.id, Carrier::Session);
                offer_to_session(state, &call);
            }),
        }
    }
}

/// Returns whether a datagram could still be of use.
fn offer_to_session(state: &mut State, call: &NewDatagram) -> bool {
    let is_wanted = (state.flights.get(&call.id)).is_some_and(|it| !it.is_written);
    if is_wanted {
        state.unwritten.insert(call.id, call.body.clone());
    }
    is_wanted && !state.is_open
}

enum Outcome {
    Reply(Box<ReplyBody>),
    Pad(u8),
    Wait(Duration),
    /// The gateway has finished with the request, and its reply has not come.
    Lost {
        missed_others: bool,
    },
    UseSession,
}

async fn ask(link: &Shared, call: &NewDatagram) -> io::Result<Option<ReplyBody>> {
    let key = link.state.lock().key.ok_or(io::ErrorKind::NotFound)?;
    let mut socket = link.dialer.sockets.datagrams(&link.dialer.address).await?;
    if call.probes_first {
        link.probe(&mut *socket, link.most_repeats()).await?;
        link.greet();
        link.spare_the_session(call);
    }
    let (mut packets, mut lost, mut lost_alone, mut waits) = (1, 0, 0, 0);
    while link.state.lock().begin_sending(call.id) {
        let sealed = datagram::seal_request(&key, link.for_datagram(call.body.clone()), packets);
        let (sealed, reply_key) = sealed.map_err(io::Error::other)?;
        let exchange = Exchange {
            link,
            call,
            number: rand::random(),
            sealed,
            reply_key,
        };
        match exchange.run(&mut *socket).await? {
            Outcome::Reply(reply) if is_overloaded(&reply) => {
                return Ok(link.unless_retried(*reply));
            }
            Outcome::Wait(pause) if waits < MAX_WAITS => {
                waits += 1;
                link.sit_out(&mut *socket, pause).await?;
            }
            Outcome::Wait(_) => {
                let refusal = Refusal::new(
                    Cause::Overloaded,
                    "the gateway is too busy to open the call",
                );
                return Ok(link.unless_retried(refusal.with_retry_after(MAX_WAIT).into()));
            }
            Outcome::Reply(reply) => return Ok(Some(*reply)),
            Outcome::Pad(more) if more > packets => packets = more,
            Outcome::Lost { missed_others } if lost < MAX_LOST_REPLIES => {
                lost += 1;
                lost_alone = if missed_others { 0 } else { lost_alone + 1 };
                if lost_alone == LOST_REPLIES_OF_A_NARROW_PATH {
                    link.memory.lock().lost_reply();
                    break;
                }
                link.until_a_packet_is_allowed().await;
            }
            Outcome::Pad(_) | Outcome::Lost { .. } | Outcome::UseSession => break,
        }
    }
    Ok(None)
}

impl Shared {
    pub(super) fn for_datagram(&self, body: CallBody) -> DatagramCall {
        let memory = self.memory.lock();
        DatagramCall {
            body,
            sealed_at: memory.gateway_time(),
            wants_directory: memory.wants_directory(),
        }
    }

    /// Anyone can forge an address and fill the datagrams' share. A session has its own, so the call
    /// goes there if the budget allows.
    fn unless_retried(&self, refusal: ReplyBody) -> Option<ReplyBody> {
        (!self.spend(Extra::Retry)).then_some(refusal)
    }

    /// A phone that does not trust datagrams is opening a session already.
    fn most_repeats(&self) -> u32 {
        match &*self.memory.lock() {
            memory if memory.trusts_datagrams() => MAX_REPEATS,
            memory => (!memory.is_udp_blocked()).into(),
        }
    }

    /// Lets half to all of `pause` pass. Probes show meanwhile that the gateway is alive.
    async fn sit_out(&self, socket: &mut dyn Datagrams, pause: Duration) -> io::Result<()> {
        let probing = async {
            loop {
                sleep(self.patience.quiet).await;
                self.probe(socket, 0).await?;
                self.greet();
            }
        };
        let until = Instant::now() + backoff(pause, pause, 1, rand::random());
        timeout_at(until, probing).await.unwrap_or(Ok(()))
    }

    /// Datagrams get through, so the call needs no handshake.
    fn spare_the_session(&self, call: &NewDatagram) {
        if !self.memory.lock().doubts_datagrams() {
            self.change(|state| state.unwritten.remove(&call.id));
        }
    }

    /// The gateway has answered a packet.
    fn greet(&self) {
        self.state.lock().liveness.is_greeted = true;
        self.hear(Vec::new());
    }
}

fn is_overloaded(reply: &ReplyBody) -> bool {
    matches!(reply, ReplyBody::Refusal(it) if matches!(it.cause(), Cause::Overloaded | Cause::RateLimited))
}

/// One sealed request, which a gateway answers once.
struct Exchange<'a> {
    link: &'a Shared,
    call: &'a NewDatagram,
    number: u64,
    sealed: Vec<u8>,
    reply_key: ReplyKey,
}

impl Drop for Exchange<'_> {
    fn drop(&mut self) {
        self.link
            .memory
            .lock()
            .unheard_requests
            .remove(&self.request());
    }
}

impl Exchange<'_> {
    /// Its size and its number.
    fn request(&self) -> (usize, u64) {
        (self.sealed.len(), self.number)
    }

    /// Sends the request until it is acknowledged, and then probes until it is answered.
    async fn run(&self, socket: &mut dyn Datagrams) -> io::Result<Outcome> {
        let (mut sent_at, mut unanswered, mut has_arrived) = (Vec::new(), 0, false);
        let mut replies = BTreeMap::<u16, Parts>::new();
        let mut space = vec![0; MAX_PACKET_BYTES];
        let mut next_step = sleep(Duration::ZERO).boxed();
        let (mut is_due, mut is_spent, mut is_held) = (true, false, false);
        let mut acknowledged = 0;
        self.link
            .memory
            .lock()
            .unheard_requests
            .insert(self.request());
        loop {
            if mem::take(&mut is_due) {
                if acknowledged >= MAX_ACKNOWLEDGEMENTS {
                    return Ok(Outcome::UseSession);
                }
                let may_send = !is_spent && (unanswered == 0 || self.may_repeat(unanswered));
                if !may_send && (is_spent || self.link.state.lock().is_open) {
                    return Ok(Outcome::UseSession);
                }
                is_spent = !may_send;
                next_step = if is_spent {
                    // The session is being opened, and a slow link may yet bring the reply first.
                    sleep(2 * SLOWEST_ROUND_TRIP).boxed()
                } else if unanswered == 0 || self.link.spend(Extra::Packet) {
                    self.send(socket, sent_at.len() as u16 | OBEYS_WAIT, has_arrived)?;
                    sent_at.push(Instant::now());
                    unanswered += 1;
                    self.unacknowledged(sent_at.len() == 1, unanswered).boxed()
                } else {
                    sleep(HICCUP).boxed()
                };
            }
            let mut packet = ReadBuf::new(&mut space);
            tokio::select! {
                biased;
                received = poll_fn(|context| socket.poll_recv(context, &mut packet)) => received?,
                () = &mut next_step => is_due = true,
            }
            let packet = Packet::decode(packet.filled()).filter(|it| it.call == self.number);
            let Some(packet) = packet else { continue };
            self.link.memory.lock().request_arrived(self.request());
            let copy = packet.copy & !OBEYS_WAIT;
            let sent = sent_at.get(usize::from(copy));
            if let (Kind::Received | Kind::UseSession | Kind::Wait, Some(sent)) =
                (packet.kind, sent)
            {
                self.link.note_answer(&packet, sent.elapsed());
                self.link.greet();
            }
            match packet.kind {
                Kind::Received if unanswered > 0 && sent.is_some() => {
                    (unanswered, has_arrived, is_spent) = (0, true, false);
                    self.link.spare_the_session(self.call);
                    let sent = sent_at[sent_at.len() - 1];
                    let is_delayed = packet
                        .condition()
                        .is_some_and(|it| it.shared_delay >= LONG_DELAY);
                    acknowledged += 1;
                    is_held |= is_delayed
                        || acknowledged >= QUICK_ACKNOWLEDGEMENTS
                        || Wait::of(&self.call.body) == Wait::Outcome;
                    next_step = if is_held {
                        (self.link.state.lock()).set_carrier(self.call.id, Carrier::HeldDatagram);
                        sleep_until(sent + self.link.patience.quiet_in_a_long_wait).boxed()
                    } else {
                        sleep(self.time_to_probe(sent)).boxed()
                    };
                }
                Kind::Reply
                    if replies.len() < MAX_PARTIAL_REPLIES
                        || replies.contains_key(&packet.copy) =>
                {
                    let whole = replies.entry(packet.copy).or_default().add(&packet);
                    if let Some(reply) = whole.and_then(|it| self.open(&it)) {
                        return Ok(Outcome::Reply(reply.into()));
                    }
                }
                Kind::Pad => return Ok(Outcome::Pad(packet.count)),
                Kind::Wait if let Some(pause) = packet.pause() => {
                    self.link.spare_the_session(self.call);
                    return Ok(Outcome::Wait(pause));
                }
                Kind::UseSession if copy > 0 => {
                    let missed_others = sent_at.len() as u32 > acknowledged + 1;
                    return Ok(Outcome::Lost { missed_others });
                }
                Kind::UseSession => return Ok(Outcome::UseSession),
                _ => {}
            }
        }
    }

    /// Offers the call to the session as well.
    fn may_repeat(&self, unanswered: u32) -> bool {
        let is_of_use = self.link.change(|state| offer_to_session(state, self.call));
        is_of_use && unanswered <= self.link.most_repeats()
    }

    fn send(&self, socket: &mut dyn Datagrams, copy: u16, has_arrived: bool) -> io::Result<()> {
        if has_arrived {
            self.link.state.lock().liveness.ask();
            return socket.send(&Packet::probe(self.number, copy));
        }
        self.link.dialer.traffic.count_calls(1);
        datagram::split(Kind::Request, self.number, copy, &self.sealed)
            .try_for_each(|packet| socket.send(&packet))
    }

    fn open(&self, sealed: &[u8]) -> Option<ReplyBody> {
        let (reply, directory) = self
            .reply_key
            .open(sealed, |it| self.link.dialer.trust.hear_of(it))?;
        let mut memory = self.link.memory.lock();
        memory.got_reply(sealed.len());
        memory.set_udp_blocked(false);
        if let Some(directory) = directory {
            memory.learn_directory(directory);
        }
        Some(reply)
    }

    /// Returns when the packet just sent must have been lost.
    ///
    /// A cold phone's stored round trip may be from another network, so it goes by the TCP
    /// connection that it opens beside its first copy. A slow link then costs no repeat.
    async fn unacknowledged(&self, is_first: bool, unanswered: u32) {
        let (link, sent) = (self.link, Instant::now());
        let is_settled =
            |state: &State| state.is_open || !state.unwritten.contains_key(&self.call.id);
        let connected = link.until(|state| {
            (!is_first || is_settled(state) || state.connected_in.is_some())
                .then_some(state.connected_in.filter(|_| is_first))
        });
        let connected_in = connected.await;
        let round_trip = connected_in.unwrap_or_else(|| link.memory.lock().round_trip().smoothed());
        sleep_until(sent + link.lost_after(round_trip, unanswered)).await;
    }

    /// From the acknowledgement of what was `sent`.
    fn time_to_probe(&self, sent: Instant) -> Duration {
        let least = self.link.memory.lock().round_trip().smoothed() / 4;
        match Wait::of(&self.call.body) {
            Wait::SmallPayment => {
                (2 * least).max(self.link.patience.quiet.saturating_sub(sent.elapsed()))
            }
            _ => least + HICCUP / 2,
        }
    }
}
