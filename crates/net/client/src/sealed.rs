//! One request by datagram, and the parts of its reply. It does no I/O.

use std::collections::BTreeMap;

use tally_api::{
    ReplyBody,
    datagram::{self, DatagramCall, Kind, Packet, Parts, ReplyKey},
    pb,
};
use tally_protocol::{SealingKey, hpke::SealError};

use crate::machine::MAX_REPEATS;

/// Behind a balancer each repeat may reach another gateway, which answers with its own nonce.
const MAX_PARTIAL_REPLIES: usize = 1 + MAX_REPEATS as usize;

pub struct Sealed {
    pub number: u64,
    bytes: Vec<u8>,
    key: ReplyKey,
    replies: BTreeMap<u16, Parts>,
}

pub struct Opened {
    /// Of the sealed reply.
    pub bytes: usize,
    pub reply: ReplyBody,
    pub directory: Option<pb::Directory>,
}

impl Sealed {
    /// It is padded to fill so many `packets`.
    pub fn new(
        to: &SealingKey,
        call: DatagramCall,
        number: u64,
        packets: u8,
    ) -> Result<Self, SealError> {
        let (bytes, key) = datagram::seal_request(to, call, packets)?;
        Ok(Self {
            number,
            bytes,
            key,
            replies: BTreeMap::new(),
        })
    }

    pub fn packets(&self, copy: u16) -> impl Iterator<Item = Vec<u8>> {
        datagram::split(Kind::Request, self.number, copy, &self.bytes)
    }

    /// Returns the reply once it is whole. `hear_of` is told which charter the gateway has.
    pub fn receive(&mut self, packet: &Packet, hear_of: impl FnOnce(u32)) -> Option<Opened> {
        let has_room =
            self.replies.len() < MAX_PARTIAL_REPLIES || self.replies.contains_key(&packet.copy);
        if packet.kind != Kind::Reply || packet.call != self.number || !has_room {
            return None;
        }
        let whole = self.replies.entry(packet.copy).or_default().add(packet)?;
        let (reply, directory) = self.key.open(&whole, hear_of)?;
        Some(Opened {
            bytes: whole.len(),
            reply,
            directory,
        })
    }
}
