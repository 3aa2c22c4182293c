//! Sends the packets that cold phones would: each payment, and its probes. A payment is sent only once.

use std::{
    io,
    net::{SocketAddr, UdpSocket},
    thread,
    time::{Duration, Instant},
};

use foldhash::HashMap;
use tally_api::datagram::{self, Kind, MAX_PACKET_BYTES, OBEYS_WAIT, Packet, Parts};

use super::payments::Payment;

/// The gateway's kernel deals these out among its doors.
const SOCKETS: usize = 128;
const TURN: Duration = Duration::from_millis(1);
/// A phone asks after this long whether its payment is still under way.
const PROBE_AFTER: Duration = Duration::from_millis(250);
const LAST_REPLY: Duration = Duration::from_secs(3);

/// Returns the payments with their replies. Each one's index is its call's number.
pub(super) fn run(
    gateway: SocketAddr,
    start: Instant,
    mut payments: Vec<Payment>,
) -> io::Result<Vec<Payment>> {
    let open = |_| {
        let socket = UdpSocket::bind((gateway.ip(), 0))?;
        socket.connect(gateway)?;
        socket.set_nonblocking(true).map(|()| socket)
    };
    let sockets = (0..SOCKETS).map(open).collect::<io::Result<Vec<_>>>()?;
    let send = |call: usize, packet: &[u8]| sockets[call % SOCKETS].send(packet);
    let end = payments.last().map_or(Duration::ZERO, |it| it.due) + LAST_REPLY;
    let (mut sent, mut probed, mut answered) = (0, 0, 0);
    let mut arriving = HashMap::<(u64, u16), Parts>::default();
    thread::sleep(start - Instant::now());
    while answered < payments.len() && start.elapsed() < end {
        let now = start.elapsed();
        while let Some(it) = payments.get_mut(sent).filter(|it| it.due <= now) {
            for packet in datagram::split(Kind::Request, sent as u64, OBEYS_WAIT, &it.sealed) {
                send(sent, &packet)?;
            }
            // As many phones pay at another gateway, and probe this one in case that fails.
            send(sent, &Packet::probe(!(sent as u64), 0))?;
            (it.lateness, sent) = (start.elapsed() - it.due, sent + 1);
        }
        while let Some(it) = (payments.get(probed)).filter(|it| it.due + PROBE_AFTER <= now) {
            if it.reply.is_none() {
                send(probed, &Packet::probe(probed as u64, OBEYS_WAIT | 1))?;
            }
            probed += 1;
        }
        let mut space = [0; MAX_PACKET_BYTES];
        for socket in &sockets {
            while let Ok(length) = socket.recv(&mut space) {
                if let Some(packet) = Packet::decode(&space[..length])
                    && packet.kind == Kind::Reply
                    && let Some(it) = payments.get_mut(packet.call as usize)
                    && it.reply.is_none()
                    && let name = (packet.call, packet.copy)
                    && let Some(whole) = arriving.entry(name).or_default().add(&packet)
                    && let Some((reply, _)) = it.key.open(&whole, drop)
                {
                    arriving.remove(&name);
                    it.reply = Some((start.elapsed() - it.due, reply.into()));
                    answered += 1;
                }
            }
        }
        thread::sleep((now + TURN).saturating_sub(start.elapsed()));
    }
    Ok(payments)
}
