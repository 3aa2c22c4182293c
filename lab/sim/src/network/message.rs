//! What a message is for, how large it is, and what it costs the machine that gets it.

use std::time::Duration;

/// What fits in a packet of 1,500 bytes, and the headers around it.
const PAYLOAD_BYTES: usize = 1448;
const HEADER_BYTES: usize = 52;
/// The kernel's time for one packet in and one out. `journal/simulated-capacity.md` derives every price.
const PACKET_US: f64 = 7.4;
/// A transaction of 330 bytes takes a ledger 14 µs in all. Checking it as it comes is 2.6 of those.
const LEDGER_US_A_KB: f64 = 43.0;
const CHECK_US_A_KB: f64 = 8.0;
pub const JUDGING: Duration = Duration::from_nanos(11_400);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    /// A machine's own timer, or its own work.
    Local,
    HangUp,

    /// Between a phone and a gateway. Only this kind is dropped when a buffer is full.
    Datagram,
    Syn,
    Handshake,
    Call,
    Reply,

    /// A gateway's or a dispatcher's read at a replica or a mirror, and its answer.
    Read,
    Answer,
    /// A question about a peer's health or its lease, or the answer.
    Probe,
    /// Asks for headers or slices, or says what those should carry.
    Follow,
    Feed,
    /// A whole block, for a mirror.
    Block,
    Offer,
    Grant,

    /// Entries of the log, and the word that they are stored.
    Append,
    Stored,
    Heartbeat,
    Attestation,

    /// Jobs and pings for a dispatcher, and the proofs and statuses that come back.
    Jobs,
    Proofs,
    /// From a dispatcher to a prover, and back.
    Task,
    TaskDone,
}

/// What becomes of a kind of message when the load grows.
enum Growth {
    None,
    /// There is one for each call.
    InNumber,
    /// There are as many as before, and all but these bytes grow.
    InSize(usize),
}

#[derive(Clone, Copy, Debug)]
pub struct Message {
    pub kind: Kind,
    pub bytes: usize,
}

/// What a message takes of a link, and of its receiver.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Cost {
    pub bytes: usize,
    pub packets: usize,
    pub cpu: Duration,
}

impl Kind {
    pub fn of(self, message: &impl prost::Message) -> Message {
        self.sized(message.encoded_len())
    }

    pub fn sized(self, bytes: usize) -> Message {
        Message { kind: self, bytes }
    }

    /// With no more than a few numbers in it.
    pub fn bare(self) -> Message {
        self.sized(16)
    }

    /// The receiver's µs for each message, and for each kB that grows with the load.
    fn price(self) -> (f64, f64, Growth) {
        use Kind::*;
        match self {
            Local => (0.0, 0.0, Growth::None),
            HangUp | Probe | Follow | Grant | Stored | Heartbeat | Attestation => {
                (PACKET_US, 0.0, Growth::None)
            }
            // To read it. The door adds what it opens and sends.
            Datagram => (4.0, 0.0, Growth::InNumber),
            // The kernel answers it.
            Syn => (0.0, 0.0, Growth::InNumber),
            Handshake => (83.0, 0.0, Growth::InNumber),
            // That of a refusal. The door adds the rest, once the call is served.
            Call => (2.0, 0.0, Growth::InNumber),
            Read => (PACKET_US, 0.0, Growth::InNumber),
            // What is left of a served read's 18 µs, after its call and its turn.
            Answer => (9.0, 0.0, Growth::InNumber),
            Reply => (0.0, 0.0, Growth::InNumber),
            Proofs => (PACKET_US, 0.0, Growth::InSize(100)),
            Feed => (PACKET_US, 7.0, Growth::InSize(530)),
            Block => (PACKET_US, LEDGER_US_A_KB, Growth::InSize(530)),
            Offer | Append => (PACKET_US, CHECK_US_A_KB, Growth::InSize(100)),
            Jobs => (PACKET_US, 10.0, Growth::InSize(100)),
            Task => (PACKET_US, 25.0, Growth::InSize(100)),
            TaskDone => (PACKET_US, 45.0, Growth::InSize(32)),
        }
    }

    /// A trace leaves out what is sent all the time.
    pub(super) fn is_traced(self) -> bool {
        use Kind::*;
        matches!(
            self,
            HangUp | Read | Follow | Feed | Offer | Stored | Attestation
        )
    }
}

impl Message {
    /// Each simulated call stands for `scale` real ones.
    pub fn cost(self, scale: usize) -> Cost {
        let (each_us, us_a_kb, growth) = self.kind.price();
        let (count, fixed, growing) = match growth {
            Growth::None => (1, self.bytes, 0),
            Growth::InNumber => (scale, self.bytes, 0),
            Growth::InSize(fixed) => (
                1,
                self.bytes.min(fixed),
                self.bytes.saturating_sub(fixed) * scale,
            ),
        };
        let packets = (fixed + growing).div_ceil(PAYLOAD_BYTES).max(1);
        let micros = count as f64 * each_us + growing as f64 / 1e3 * us_a_kb;
        Cost {
            bytes: count * (fixed + growing + packets * HEADER_BYTES),
            packets: count * packets,
            cpu: Duration::from_secs_f64(micros / 1e6),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scale_multiplies_what_grows_with_the_load_and_nothing_else() {
        let [one, ten] = [1, 10].map(|scale| Kind::Datagram.sized(1200).cost(scale));
        assert_eq!((ten.bytes, ten.packets), (10 * one.bytes, 10));
        assert_eq!(ten.cpu, 10 * one.cpu);
        assert_eq!(Kind::Probe.bare().cost(10), Kind::Probe.bare().cost(1));
        let feed = |transactions: usize| Kind::Feed.sized(530 + 142 * transactions);
        assert_eq!(feed(30).cost(10), feed(300).cost(1));
    }
}
