//! A packet of 16 bytes that any gateway answers at once. When one gateway's answer comes and
//! another's does not, the fault is not in the phone's own network.

use std::time::Duration;

use rand::RngExt;
use tally_api::datagram::Packet;
use tally_timing::HICCUP;

use super::Scope;
use crate::machine::{Output, Socket, budget::Extra};

pub(super) struct Probe {
    socket: Socket,
    number: u64,
    /// Of each copy.
    sent_at: Vec<Duration>,
    /// It is repeated up to so many times, as the budget allows.
    repeats: u32,
    pub repeat_at: Option<Duration>,
}

impl Probe {
    pub fn start(link: &mut Scope, socket: Socket, repeats: u32) -> Self {
        let mut probe = Self {
            socket,
            number: link.common.rng.random(),
            sent_at: Vec::new(),
            repeats,
            repeat_at: None,
        };
        probe.send(link);
        probe
    }

    pub fn repeat(&mut self, link: &mut Scope) {
        match link.spend(Extra::Packet) {
            true => self.send(link),
            false => self.repeat_at = Some(link.now + HICCUP),
        }
    }

    /// Returns whether it is the answer.
    pub fn handle_packet(&self, link: &mut Scope, packet: &Packet) -> bool {
        let sent = self.sent_at.get(usize::from(packet.copy));
        let sent = sent.filter(|_| packet.call == self.number);
        if let Some(&sent) = sent {
            link.memory.observe(link.now - sent);
            link.note_answer(packet);
        }
        sent.is_some()
    }

    fn send(&mut self, link: &mut Scope) {
        link.output(Output::Probe {
            socket: self.socket,
            number: self.number,
            copy: self.sent_at.len() as u16,
        });
        self.sent_at.push(link.now);
        let (unanswered, round_trip) = (self.sent_at.len() as u32, link.round_trip());
        self.repeat_at = (unanswered <= self.repeats)
            .then(|| link.now + link.lost_after(round_trip, unanswered));
    }
}

/// One probe on a socket of its own.
pub(super) struct Scout {
    pub socket: Socket,
    /// It is sent once the socket is there.
    pub probe: Option<Probe>,
}
