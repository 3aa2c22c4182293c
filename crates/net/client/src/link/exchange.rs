//! One call by datagram. Whenever the gateway has not acknowledged it, the call also waits for the
//! session, and takes whichever way opens first.

use std::{collections::BTreeMap, future::poll_fn, io, mem, task::Poll, time::Duration};

use futures::FutureExt;
use tally_api::{
    CallBody, Cause, ReplyBody,
    datagram::{self, Kind, MAX_PACKET_BYTES, Packet, Parts, ReplyKey},
};
use tally_timing::{HICCUP, SLOWEST_ROUND_TRIP};
use tokio::{
    io::ReadBuf,
    time::{Instant, sleep, sleep_until},
};

use super::{Shared, Wait, state::State};
use crate::sockets::Datagrams;

/// After this many unanswered copies in a row, only the session is waited for.
const MAX_UNANSWERED: u32 = 2;
/// `Received` is not authenticated, so no number of them keeps a call from the session.
const MAX_COPIES: usize = 5;
/// Each repeat may be answered anew, and with its own nonce.
const MAX_PARTIAL_REPLIES: usize = MAX_COPIES;

/// Never returns. The link has one waker, so every exchange is polled whenever it wakes.
pub(super) async fn run_all(link: &Shared) {
    let mut exchanges = Vec::new();
    poll_fn(|context| {
        let mut state = link.state.lock();
        state.waker = Some(context.waker().clone());
        let new = mem::take(&mut state.new_datagrams);
        drop(state);
        if !(new.is_empty() && exchanges.is_empty()) {
            exchanges.extend(
                new.into_iter()
                    .map(|(id, body)| run(link, id, body).boxed()),
            );
            exchanges.retain_mut(|exchange| exchange.poll_unpin(context).is_pending());
            link.state.lock().has_datagrams = !exchanges.is_empty();
        }
        Poll::Pending
    })
    .await
}

async fn run(link: &Shared, id: u64, body: CallBody) {
    match ask(link, id, &body).await {
        Ok(Some(reply)) => link.hear(vec![(id, reply)]),
        Ok(None) | Err(_) => _ = link.change(|state| offer_to_session(state, id, &body)),
    }
}

/// Returns whether a datagram could still be of use.
fn offer_to_session(state: &mut State, id: u64, body: &CallBody) -> bool {
    let is_wanted = state.flights.get(&id).is_some_and(|it| !it.is_written);
    if is_wanted {
        state.unwritten.insert(id, body.clone());
    }
    is_wanted && !state.is_open
}

enum Outcome {
    Reply(Box<ReplyBody>),
    Pad(u8),
    UseSession,
}

async fn ask(link: &Shared, id: u64, body: &CallBody) -> io::Result<Option<ReplyBody>> {
    let key = link.state.lock().key.ok_or(io::ErrorKind::NotFound)?;
    let mut socket = link.dialer.sockets.datagrams(&link.dialer.address).await?;
    let mut packets = 1;
    loop {
        let sealed = datagram::seal_request(&key, body.clone(), packets);
        let (sealed, reply_key) = sealed.map_err(io::Error::other)?;
        let exchange = Exchange {
            link,
            id,
            body,
            call: rand::random(),
            sealed,
            reply_key,
        };
        match exchange.run(&mut *socket).await? {
            // Anyone can forge an address and fill the datagrams' share. A session has its own.
            Outcome::Reply(reply) if is_overloaded(&reply) => return Ok(None),
            Outcome::Reply(reply) => return Ok(Some(*reply)),
            Outcome::Pad(more) if more > packets => packets = more,
            Outcome::Pad(_) | Outcome::UseSession => return Ok(None),
        }
    }
}

fn is_overloaded(reply: &ReplyBody) -> bool {
    matches!(reply, ReplyBody::Refusal(it) if matches!(it.cause(), Cause::Overloaded | Cause::RateLimited))
}

struct Exchange<'a> {
    link: &'a Shared,
    id: u64,
    body: &'a CallBody,
    call: u64,
    sealed: Vec<u8>,
    reply_key: ReplyKey,
}

impl Exchange<'_> {
    async fn run(&self, socket: &mut dyn Datagrams) -> io::Result<Outcome> {
        let mut sent_at = Vec::new();
        let (mut unanswered, mut replies) = (0, BTreeMap::<u16, Parts>::new());
        let mut space = vec![0; MAX_PACKET_BYTES];
        loop {
            for packet in
                datagram::split(Kind::Request, self.call, sent_at.len() as u16, &self.sealed)
            {
                socket.send(&packet)?;
            }
            sent_at.push(Instant::now());
            unanswered += 1;
            let is_last = unanswered == MAX_UNANSWERED
                || sent_at.len() == MAX_COPIES
                || self.link.memory.lock().is_udp_blocked();
            let mut overdue = self.unacknowledged(sent_at.len() == 1, is_last).boxed();
            loop {
                let mut packet = ReadBuf::new(&mut space);
                tokio::select! {
                    biased;
                    received = poll_fn(|context| socket.poll_recv(context, &mut packet)) => received?,
                    () = &mut overdue => break,
                }
                let Some(packet) =
                    Packet::decode(packet.filled()).filter(|it| it.call == self.call)
                else {
                    continue;
                };
                self.link.memory.lock().set_udp_blocked(false);
                match packet.kind {
                    Kind::Received
                        if unanswered > 0
                            && let Some(sent) = sent_at.get(usize::from(packet.copy)) =>
                    {
                        unanswered = 0;
                        self.acknowledge(sent.elapsed());
                        overdue = sleep(self.time_to_answer()).boxed();
                    }
                    Kind::Reply
                        if replies.len() < MAX_PARTIAL_REPLIES
                            || replies.contains_key(&packet.copy) =>
                    {
                        let whole = replies.entry(packet.copy).or_default().add(&packet);
                        if let Some(reply) = whole.and_then(|it| self.reply_key.open(&it)) {
                            return Ok(Outcome::Reply(reply.into()));
                        }
                    }
                    Kind::Pad => return Ok(Outcome::Pad(packet.count)),
                    Kind::UseSession => return Ok(Outcome::UseSession),
                    _ => {}
                }
            }
            let is_of_use = self
                .link
                .change(|state| offer_to_session(state, self.id, self.body));
            if !is_of_use || (is_last && unanswered > 0) || sent_at.len() == MAX_COPIES {
                return Ok(Outcome::UseSession);
            }
        }
    }

    fn acknowledge(&self, round_trip: Duration) {
        self.link.memory.lock().observe(round_trip);
        self.link.change(|state| {
            state.unwritten.remove(&self.id);
            state.liveness.is_greeted = true;
            state.datagram_heard_at = Some(Instant::now());
        });
        self.link.hear(Vec::new());
    }

    /// Returns when the copy just sent must have been lost.
    ///
    /// A cold phone's stored round trip may be from another network, so it goes by the TCP
    /// connection that it opens beside its first copy. A slow link then costs no repeat.
    async fn unacknowledged(&self, is_first: bool, is_last: bool) {
        let (link, sent) = (self.link, Instant::now());
        let is_settled = |state: &State| state.is_open || !state.unwritten.contains_key(&self.id);
        let measured = || link.memory.lock().round_trip().smoothed();
        let round_trip = if is_last {
            2 * SLOWEST_ROUND_TRIP
        } else if is_first {
            let connected = link.until(|state| {
                (is_settled(state) || state.connected_in.is_some()).then_some(state.connected_in)
            });
            connected.await.unwrap_or_else(measured)
        } else {
            measured()
        };
        sleep_until(sent + round_trip + round_trip / 8 + HICCUP / 10).await;
    }

    /// From the acknowledgement. A calm payment takes a proof and a block, which is within `quiet`.
    fn time_to_answer(&self) -> Duration {
        let round_trip = self.link.memory.lock().round_trip().smoothed();
        round_trip / 4
            + match Wait::of(self.body) {
                Wait::SmallPayment => self.link.patience.quiet,
                _ => HICCUP / 2,
            }
    }
}
