//! A packet of 16 bytes that any gateway answers at once. When one gateway's answer comes and
//! another's does not, the fault is not in the phone's own network.

use std::{future::poll_fn, io, sync::Arc, time::Duration};

use tally_api::datagram::{MAX_PACKET_BYTES, Packet};
use tally_timing::{HICCUP, RETRY_PAUSE, backoff};
use tokio::{
    io::ReadBuf,
    time::{Instant, sleep},
};
use tokio_util::task::AbortOnDropHandle;

use super::Shared;
use crate::sockets::Datagrams;

/// A probe that was sent beside a call to another gateway. Dropping it closes its socket.
pub(crate) type Scout = AbortOnDropHandle<io::Result<()>>;

impl Shared {
    pub fn scout(self: &Arc<Self>) -> Scout {
        let link = self.clone();
        Scout::new(self.runtime.spawn(async move { link.probe_anew().await }))
    }

    /// The same as [`probe`](Self::probe), on a socket of its own.
    pub(super) async fn probe_anew(&self) -> io::Result<()> {
        let mut socket = self.dialer.sockets.datagrams(&self.dialer.address).await?;
        self.probe(&mut *socket, 0).await
    }

    /// Returns once the gateway has answered, which may be never. It repeats the probe up to so many
    /// times, as the budget allows.
    pub(super) async fn probe(&self, socket: &mut dyn Datagrams, repeats: u32) -> io::Result<()> {
        let (call, mut sent_at) = (rand::random(), Vec::new());
        let mut space = vec![0; MAX_PACKET_BYTES];
        loop {
            socket.send(&Packet::probe(call, sent_at.len() as u16))?;
            sent_at.push(Instant::now());
            let unanswered = sent_at.len() as u32;
            let answered = async {
                loop {
                    let mut packet = ReadBuf::new(&mut space);
                    poll_fn(|context| socket.poll_recv(context, &mut packet)).await?;
                    if let Some(answer) = Packet::decode(packet.filled())
                        && answer.call == call
                        && let Some(sent) = sent_at.get(usize::from(answer.copy))
                    {
                        self.note_answer(&answer, sent.elapsed());
                        return Ok(());
                    }
                }
            };
            let may_repeat = async {
                let round_trip = self.memory.lock().round_trip().smoothed();
                sleep(self.lost_after(round_trip, unanswered)).await;
                self.until_a_packet_is_allowed().await;
            };
            tokio::select! {
                biased;
                answered = answered => return answered,
                () = may_repeat, if unanswered <= repeats => {}
            }
        }
    }

    /// When the last of so many `unanswered` packets is taken for lost. Each further one gets longer,
    /// since a full link is then the likelier cause.
    pub(super) fn lost_after(&self, round_trip: Duration, unanswered: u32) -> Duration {
        let memory = self.memory.lock();
        // A stored round trip knows of no queue, and the call is about to try another gateway anyway.
        let is_guess = memory.trusts_datagrams() && memory.datagram_heard_at.is_none();
        let slack = match unanswered + u32::from(is_guess && !self.dialer.is_alone) {
            ..=1 => HICCUP / 10,
            doublings => backoff(2 * HICCUP, RETRY_PAUSE, doublings, rand::random()),
        };
        round_trip + round_trip / 8 + slack
    }

    /// Takes what an answer to a probe or a request shows.
    pub(super) fn note_answer(&self, answer: &Packet, round_trip: Duration) {
        let (now, condition) = (Instant::now(), answer.condition());
        let mut memory = self.memory.lock();
        memory.observe(round_trip);
        memory.set_udp_blocked(false);
        (memory.datagram_heard_at, memory.silent_since) = (Some(now), None);
        memory.shared_delay = condition.map(|it| (now, it.shared_delay));
        drop(memory);
        let mut state = self.state.lock();
        state.datagram_heard_at = Some(now);
        state.is_turning_away = condition.is_some_and(|it| it.is_turning_away);
    }
}
