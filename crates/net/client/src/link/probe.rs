//! A packet of 16 bytes that any gateway answers at once. When one gateway's answer comes and
//! another's does not, the fault is not in the phone's own network.

use std::{future::poll_fn, io, sync::Arc, time::Duration};

use tally_api::datagram::{MAX_PACKET_BYTES, Packet};
use tokio::{io::ReadBuf, time::Instant};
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
        self.probe(&mut *socket).await
    }

    /// Returns once the gateway has answered, which may be never.
    pub(super) async fn probe(&self, socket: &mut dyn Datagrams) -> io::Result<()> {
        let (call, sent) = (rand::random(), Instant::now());
        socket.send(&Packet::probe(call, 0))?;
        let mut space = vec![0; MAX_PACKET_BYTES];
        loop {
            let mut packet = ReadBuf::new(&mut space);
            poll_fn(|context| socket.poll_recv(context, &mut packet)).await?;
            if let Some(answer) = Packet::decode(packet.filled()).filter(|it| it.call == call) {
                self.note_answer(&answer, sent.elapsed());
                return Ok(());
            }
        }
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
