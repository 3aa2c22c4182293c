//! One call in a few UDP packets, sealed to a gateway's key as in RFC 9458. `docs/links.md` gives
//! the bytes.

use aws_lc_rs::{
    aead::{AES_128_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey},
    hkdf,
};
use bytes::Bytes;
use tally_protocol::{
    SealingKey,
    hpke::{self, Context, SealError, SealingSecret},
};

use crate::{
    CallBody, ReplyBody,
    frames::{Frame, Item, Items, Reader, Writer, decode_reply},
    pb,
};

/// Fits IPv6's smallest MTU, so no path fragments it.
pub const MAX_PACKET_BYTES: usize = 1232;
pub const MAX_REQUEST_PACKETS: u8 = 4;
/// A server never sends an address more than this many times what the address sent.
pub const AMPLIFICATION: usize = 3;

const MAX_REPLY_PACKETS: u8 = MAX_REQUEST_PACKETS * AMPLIFICATION as u8;
const HEAD_BYTES: usize = 13;
const PART_BYTES: usize = MAX_PACKET_BYTES - HEAD_BYTES;
/// The most nullifiers or positions that a datagram may ask about.
const MAX_LISTED: usize = 8;

/// Key 0, DHKEM(X25519, HKDF-SHA256), HKDF-SHA256 and AES-128-GCM.
const SUITE: [u8; 7] = [0, 0, 0x20, 0, 1, 0, 1];
const REQUEST_LABEL: &[u8] = b"message/tally request";
const RESPONSE_LABEL: &[u8] = b"message/tally response";
const RESPONSE_NONCE_BYTES: usize = 16;

/// Starts each ALPN name that holds part of a sealed request.
const HELLO_MARK: u8 = b'+';
/// A name holds 255 bytes.
const HELLO_PART_BYTES: usize = 254;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Kind {
    /// Part of a sealed call.
    Request = 1,
    /// The whole call has arrived.
    Received = 2,
    /// Part of a sealed reply.
    Reply = 3,
    /// The reply is too large for the request. Ask again, padded to `count` packets.
    Pad = 4,
    /// This call cannot be made by datagram, or not with that key.
    UseSession = 5,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Packet<'a> {
    pub kind: Kind,
    /// Drawn at random for each sealed request.
    pub call: u64,
    /// Counts a request's repeats, and `Received` echoes it. It keeps two replies' parts apart.
    pub copy: u16,
    pub index: u8,
    pub count: u8,
    pub part: &'a [u8],
}

impl<'a> Packet<'a> {
    pub fn decode(bytes: &'a [u8]) -> Option<Self> {
        let (&[kind, call @ .., high, low, index, count], part) =
            bytes.split_first_chunk::<HEAD_BYTES>()?;
        let (kind, most) = match kind {
            1 => (Kind::Request, MAX_REQUEST_PACKETS),
            2 => (Kind::Received, 1),
            3 => (Kind::Reply, MAX_REPLY_PACKETS),
            4 => (Kind::Pad, MAX_REQUEST_PACKETS),
            5 => (Kind::UseSession, 1),
            _ => return None,
        };
        (index < count && count <= most && part.len() <= PART_BYTES).then_some(Self {
            kind,
            call: u64::from_be_bytes(call),
            copy: u16::from_be_bytes([high, low]),
            index,
            count,
            part,
        })
    }

    pub fn encode(&self) -> Vec<u8> {
        let (call, copy) = (self.call.to_be_bytes(), self.copy.to_be_bytes());
        let place = [self.index, self.count];
        [&[self.kind as u8][..], &call, &copy, &place, self.part].concat()
    }

    /// One with no part.
    pub fn signal(kind: Kind, call: u64, copy: u16, count: u8) -> Vec<u8> {
        let (index, part) = (0, &[][..]);
        (Packet {
            kind,
            call,
            copy,
            index,
            count,
            part,
        })
        .encode()
    }
}

/// The packets that carry `sealed`.
pub fn split(kind: Kind, call: u64, copy: u16, sealed: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    let count = sealed.len().div_ceil(PART_BYTES) as u8;
    let packet = move |(index, part)| Packet {
        kind,
        call,
        copy,
        index,
        count,
        part,
    };
    (0..count)
        .zip(sealed.chunks(PART_BYTES))
        .map(packet)
        .map(|it| it.encode())
}

/// The UDP payload of all the packets that carry this many sealed bytes, and how many they are.
pub(crate) fn size_in_packets(sealed_bytes: usize) -> (usize, usize) {
    let packets = sealed_bytes.div_ceil(PART_BYTES);
    (sealed_bytes + packets * HEAD_BYTES, packets)
}

/// A sealed request as ALPN names, so that a TLS hello can carry it where UDP is blocked. The
/// gateway starts on it a round trip before the session opens, and sends no reply.
pub fn to_hello(sealed: &[u8]) -> impl Iterator<Item = Vec<u8>> {
    sealed
        .chunks(HELLO_PART_BYTES)
        .map(|part| [&[HELLO_MARK], part].concat())
}

/// The packets of the request that a hello's ALPN names hold, if they hold one.
pub fn from_hello<'a>(names: impl Iterator<Item = &'a [u8]>) -> Vec<Vec<u8>> {
    let parts = names.filter_map(|name| name.strip_prefix(&[HELLO_MARK]));
    let most = usize::from(MAX_REQUEST_PACKETS) * PART_BYTES;
    let sealed: Vec<u8> = parts.flatten().copied().take(most).collect();
    split(Kind::Request, rand::random(), 0, &sealed).collect()
}

/// Joins the parts of one request or reply, in any order.
#[derive(Default)]
pub struct Parts(Vec<Option<Box<[u8]>>>);

impl Parts {
    /// Returns the whole once it is there. A part that disagrees on the count starts afresh.
    pub fn add(&mut self, packet: &Packet) -> Option<Vec<u8>> {
        if self.0.len() != usize::from(packet.count) {
            self.0 = vec![None; packet.count.into()];
        }
        self.0[usize::from(packet.index)] = Some(packet.part.into());
        let parts: Option<Vec<&[u8]>> = self.0.iter().map(Option::as_deref).collect();
        Some(parts?.concat())
    }
}

/// Whether a datagram may carry this call: it is small, it is not a long wait, and the answer is
/// cheap. The sender's address may be forged, so nothing costly is done for it.
pub fn may_carry(call: &CallBody) -> bool {
    // What `Call`, the message's prefix and sealing add.
    const WRAPPING_BYTES: usize = 80;
    let is_brief = match call {
        CallBody::GetBlock(_) | CallBody::GetTransactions(_) => false,
        CallBody::GetNotes(call) => call.wait_ms == 0,
        CallBody::GetOutcome(call) => call.wait_ms == 0,
        CallBody::GetNullifiers(call) => call.nullifiers.len() <= MAX_LISTED,
        CallBody::GetNotePaths(call) => call.positions.len() <= MAX_LISTED,
        _ => true,
    };
    is_brief && call.encoded_len() + WRAPPING_BYTES <= usize::from(MAX_REQUEST_PACKETS) * PART_BYTES
}

/// Seals a call, padded to fill at least `packets`, since its size limits the reply's.
pub fn seal_request(
    to: &SealingKey,
    call: CallBody,
    packets: u8,
) -> Result<(Vec<u8>, ReplyKey), SealError> {
    let (id, body) = (0, Some(call));
    let mut plain = message_of(&pb::Call { id, body });
    let padded =
        (usize::from(packets) * PART_BYTES).saturating_sub(SUITE.len() + hpke::OVERHEAD_BYTES);
    plain.resize(plain.len().max(padded), 0);
    let (sealed, context) = hpke::seal(to, &request_info(), &[], &plain)?;
    Ok((
        [&SUITE[..], &sealed].concat(),
        ReplyKey::new(&context, &sealed),
    ))
}

/// Returns the encoded `Call`.
pub fn open_request(secret: &SealingSecret, request: &[u8]) -> Option<(Bytes, ReplyKey)> {
    let sealed = request.strip_prefix(&SUITE)?;
    let (plain, context) = secret.open(&request_info(), &[], sealed).ok()?;
    Some((first_item(&plain)?, ReplyKey::new(&context, sealed)))
}

/// What seals and opens the replies to one request.
pub struct ReplyKey {
    secret: [u8; 16],
    encapsulated: [u8; 32],
}

impl ReplyKey {
    fn new(context: &Context, sealed: &[u8]) -> Self {
        Self {
            secret: *context.export(RESPONSE_LABEL),
            encapsulated: *sealed.first_chunk().expect("it starts with its key"),
        }
    }

    /// Each reply has a fresh nonce, so replaying a request never reuses a key.
    pub fn seal(&self, reply: ReplyBody) -> Vec<u8> {
        let fresh: [u8; RESPONSE_NONCE_BYTES] = rand::random();
        let (id, body) = (0, Some(reply));
        let mut message = message_of(&pb::Reply { id, body });
        let (key, nonce) = self.cipher(&fresh);
        let sealed = key.seal_in_place_append_tag(nonce, Aad::empty(), &mut message);
        sealed.expect("no message nears the cipher's limit");
        [&fresh[..], &message].concat()
    }

    pub fn open(&self, sealed: &[u8]) -> Option<ReplyBody> {
        let (fresh, ciphertext) = sealed.split_first_chunk()?;
        let ((key, nonce), mut message) = (self.cipher(fresh), ciphertext.to_vec());
        let message = key.open_in_place(nonce, Aad::empty(), &mut message).ok()?;
        Some(decode_reply(first_item(message)?).ok()?.1)
    }

    fn cipher(&self, fresh: &[u8; RESPONSE_NONCE_BYTES]) -> (LessSafeKey, Nonce) {
        struct NonceLength;
        impl hkdf::KeyType for NonceLength {
            fn len(&self) -> usize {
                NONCE_LEN
            }
        }
        let salt = [&self.encapsulated[..], fresh].concat();
        let secret = hkdf::Salt::new(hkdf::HKDF_SHA256, &salt).extract(&self.secret);
        let mut nonce = [0; NONCE_LEN];
        let key = (secret.expand(&[b"nonce"], NonceLength))
            .and_then(|bytes| bytes.fill(&mut nonce))
            .and_then(|()| secret.expand(&[b"key"], &AES_128_GCM).map(UnboundKey::from));
        let key = LessSafeKey::new(key.expect("both are short"));
        (key, Nonce::assume_unique_for_key(nonce))
    }
}

fn request_info() -> Vec<u8> {
    [REQUEST_LABEL, &[0], &SUITE].concat()
}

fn message_of(item: &impl prost::Message) -> Vec<u8> {
    let mut message = Writer::default();
    message.push(item);
    message.finish()
}

/// Whatever follows the message is padding.
fn first_item(plain: &[u8]) -> Option<Bytes> {
    let mut reader = Reader::default();
    reader.push(plain);
    let Frame::Message(message) = reader.next_frame().ok()?? else {
        return None;
    };
    match Items::of(message).next_item().ok()?? {
        Item::Encoded(item) => Some(item),
        _ => None,
    }
}
