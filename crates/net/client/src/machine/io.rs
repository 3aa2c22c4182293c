//! What the machine asks of its driver, and what the driver reports.

use tally_api::{
    CallBody, ReplyBody,
    frames::{PING, Writer},
    pb,
};

/// Names a call until it is answered or cancelled. It is never used again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct CallId(pub(super) Place);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(super) enum Place {
    /// It may go to any server.
    Delivery(u64),
    /// One server, and the call's id on that link.
    Link(usize, u64),
}

/// One UDP flow or one TCP connection. Whatever is reported of a closed one is ignored.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Socket {
    pub server: usize,
    pub number: u64,
}

#[derive(Debug)]
pub enum Output {
    /// Comes once for each call that is not cancelled.
    Answer(CallId, ReplyBody),
    /// Open a UDP socket, and report it with `handle_bound`.
    Bind(Socket),
    /// Send `body`, sealed and padded to fill `packets`. The same `number` again means the same
    /// sealed bytes.
    Request {
        socket: Socket,
        call: CallId,
        body: CallBody,
        number: u64,
        copy: u16,
        packets: u8,
    },
    /// Send `Packet::probe(number, copy)`.
    Probe {
        socket: Socket,
        number: u64,
        copy: u16,
    },
    /// Open a TCP connection, and report it with `handle_connected`. After a silence its packets
    /// should be small, since their size may have been the cause.
    Dial {
        socket: Socket,
        after_silence: bool,
    },
    /// Start TLS, and report its end with `handle_secured`.
    ShakeHands {
        socket: Socket,
        hello: Hello,
    },
    /// Write what `poll_message` gives, until it gives nothing.
    Writable(Socket),
    Close(Socket),
    /// The link to this server has come up, gone down or failed. Nothing need be done.
    Changed(usize),
}

/// What a TLS hello carries beside the protocol's name.
#[derive(Debug)]
#[allow(clippy::large_enum_variant, reason = "there is one for each dial")]
pub enum Hello {
    Plain,
    /// The session is only for a second copy of a subscription.
    Spare,
    /// Nobody is waiting for it.
    Background,
    /// A payment to seal, so that its proof is made during the handshake.
    HeadStart(CallId, CallBody),
}

/// What a session writes next.
#[derive(Debug, Default)]
pub struct Message {
    /// An empty message goes first.
    pub ping: bool,
    pub calls: std::collections::BTreeMap<u64, CallBody>,
    pub cancels: Vec<u64>,
    pub wants_directory: bool,
    /// Of the calls' bodies.
    pub bytes: usize,
}

impl Message {
    pub(super) fn is_only_a_ping(&self) -> bool {
        self.calls.is_empty() && self.cancels.is_empty()
    }

    pub fn encode(self) -> Vec<u8> {
        let mut bytes = Vec::new();
        if !self.is_only_a_ping() {
            let mut message = Writer::with_room(self.bytes + self.bytes / 4);
            for (id, body) in self.calls {
                let body = Some(body);
                message.push(&pb::Call { id, body });
            }
            message.cancel(&self.cancels);
            if self.wants_directory {
                message.directory(&pb::Directory::default());
            }
            bytes = message.finish();
        }
        if self.ping {
            bytes.splice(..0, PING.iter().copied());
        }
        bytes
    }
}

/// What one read of a session has brought.
#[derive(Debug)]
pub struct Received {
    /// Counted beneath TLS.
    pub bytes: u64,
    pub last: Heard,
    /// One of the messages was empty.
    pub has_pong: bool,
    pub replies: Vec<(u64, ReplyBody)>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Heard {
    Message,
    PartOfAMessage,
    /// The server says that our bytes are arriving.
    Filler,
}

/// Why a socket is of no more use. Each has the text for the caller.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Failure {
    Broken(String),
    /// The hello named a spare or the background, and the gateway has no room for that.
    NoRoom(String),
    /// A charter has ended the trust in the server's certificate, and it will have a new one.
    NewCharter(String),
}
