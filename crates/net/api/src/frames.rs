//! A session's bytes. Each message follows gRPC's prefix of a flag and a length, whether it
//! travels on a gRPC stream, straight over TLS or in a datagram.
//!
//! A message is taken apart one call at a time. Decoded whole, two bytes of an empty call would
//! become hundreds in memory.

use bytes::{Buf, Bytes, BytesMut};
use prost::{
    Message,
    encoding::{self, DecodeContext, WireType},
};
use tally_protocol::SealingKey;

use crate::{Cause, MAX_MESSAGE_BYTES, Refusal, Request, pb};

/// The ALPN name of a session that runs straight over TLS.
pub const SESSION_PROTOCOL: &[u8] = b"tally/2";
/// A further ALPN name, by which a listener says that another gateway holds its subscription too.
pub const SPARE_NAME: &[u8] = b"tally/spare";
/// One by which it says that nobody is waiting for its notes, so that its handshake can wait.
pub const BACKGROUND_NAME: &[u8] = b"tally/background";
/// Carries nothing and asks for nothing. It tells the sender of a long message that it is arriving.
pub const FILLER: &[u8] = &[FILLER_FLAG, 0, 0, 0, 0];
/// An empty message: a ping from a client, and its answer from a server.
pub const PING: &[u8] = &[0; PREFIX_BYTES];

const PREFIX_BYTES: usize = 5;
const FILLER_FLAG: u8 = 0x80;
/// With one largest call or reply on top, a message stays within `MAX_MESSAGE_BYTES`.
pub const FULL_MESSAGE_BYTES: usize = 128 << 10;

/// `Calls.calls` and `Replies.replies`.
const ITEMS_FIELD: u32 = 1;
const CANCEL_FIELD: u32 = 2;
const DATAGRAM_KEY_FIELD: u32 = 3;
const DIRECTORY_FIELD: u32 = 4;
/// The calls that hold a list: `get_nullifiers` and `get_note_paths`.
const LIST_FIELDS: [u32; 2] = [6, 8];
/// Holds the longest list that is allowed.
const MAX_LIST_CALL_BYTES: usize = 64 << 10;

#[derive(Debug, PartialEq, Eq)]
pub enum Frame {
    Message(Bytes),
    Filler,
}

/// Collects bytes into frames. It holds no memory between them.
#[derive(Default)]
pub struct Reader(BytesMut);

impl Reader {
    pub fn push(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    /// The bytes that no frame has taken yet.
    pub fn held(&self) -> usize {
        self.0.len()
    }

    pub fn next_frame(&mut self) -> Result<Option<Frame>, Refusal> {
        let Some(&[flag, a, b, c, d]) = self.0.first_chunk() else {
            return Ok(None);
        };
        let length = u32::from_be_bytes([a, b, c, d]) as usize;
        if length > MAX_MESSAGE_BYTES {
            return Err(Refusal::new(Cause::TooLarge, "a message is over 8 MiB"));
        }
        if flag != 0 && (flag, length) != (FILLER_FLAG, 0) {
            return Err(malformed("it is compressed, or not a message"));
        }
        if self.0.len() < PREFIX_BYTES + length {
            return Ok(None);
        }
        self.0.advance(PREFIX_BYTES);
        let message = self.0.split_to(length).freeze();
        if self.0.len() <= length {
            // Or a few bytes of the next message would keep this one's memory.
            self.0 = BytesMut::from(&self.0[..]);
        }
        Ok(Some(match flag {
            FILLER_FLAG => Frame::Filler,
            _ => Frame::Message(message),
        }))
    }
}

/// Builds one `Calls` or `Replies` with its prefix.
#[derive(Default)]
pub struct Writer {
    bytes: Vec<u8>,
    /// What it takes at its first item, so that it seldom has to grow.
    room: usize,
}

impl Writer {
    pub fn with_room(room: usize) -> Self {
        let bytes = Vec::new();
        Self { bytes, room }
    }

    /// Adds a `Call` or a `Reply`.
    pub fn push(&mut self, item: &impl Message) {
        encoding::message::encode(ITEMS_FIELD, item, self.body());
    }

    pub fn cancel(&mut self, calls: &[u64]) {
        if !calls.is_empty() {
            encoding::uint64::encode_packed(CANCEL_FIELD, calls, self.body());
        }
    }

    pub fn datagram_key(&mut self, key: &SealingKey) {
        encoding::bytes::encode(DATAGRAM_KEY_FIELD, &key.0.to_vec(), self.body());
    }

    /// In `Calls`, an empty one asks for it.
    pub fn directory(&mut self, directory: &pb::Directory) {
        encoding::message::encode(DIRECTORY_FIELD, directory, self.body());
    }

    pub fn len(&self) -> usize {
        self.bytes.len()
    }

    pub fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Empty if nothing was added.
    pub fn finish(mut self) -> Vec<u8> {
        if let Some((prefix, body)) = self.bytes.split_first_chunk_mut::<PREFIX_BYTES>() {
            prefix[1..].copy_from_slice(&(body.len() as u32).to_be_bytes());
        }
        self.bytes
    }

    pub(crate) fn body(&mut self) -> &mut Vec<u8> {
        if self.bytes.is_empty() {
            self.bytes.reserve(self.room.max(2 << 10));
            self.bytes.extend(PING);
        }
        &mut self.bytes
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum Item {
    /// An encoded `Call` or `Reply`.
    Encoded(Bytes),
    Cancel(u64),
    DatagramKey(SealingKey),
    /// An encoded `Directory`.
    Directory(Bytes),
}

/// The contents of a `Calls` or a `Replies`, in order.
pub struct Items {
    rest: Bytes,
    cancels: Bytes,
}

impl Items {
    pub fn of(message: Bytes) -> Self {
        Self {
            rest: message,
            cancels: Bytes::new(),
        }
    }

    pub fn next_item(&mut self) -> Result<Option<Item>, Refusal> {
        loop {
            if !self.cancels.is_empty() {
                let call = encoding::decode_varint(&mut self.cancels).map_err(malformed)?;
                return Ok(Some(Item::Cancel(call)));
            }
            if self.rest.is_empty() {
                return Ok(None);
            }
            match next_field(&mut self.rest)? {
                (ITEMS_FIELD, Value::Bytes(item)) => return Ok(Some(Item::Encoded(item))),
                (ITEMS_FIELD, _) => return Err(malformed("an item is not a message")),
                (CANCEL_FIELD, Value::Bytes(packed)) => self.cancels = packed,
                (CANCEL_FIELD, Value::Number(call)) => return Ok(Some(Item::Cancel(call))),
                (DATAGRAM_KEY_FIELD, Value::Bytes(key)) if let Ok(key) = key[..].try_into() => {
                    return Ok(Some(Item::DatagramKey(SealingKey(key))));
                }
                (DIRECTORY_FIELD, Value::Bytes(it)) => return Ok(Some(Item::Directory(it))),
                _ => {}
            }
        }
    }
}

/// A call's id, and its request or the reason to refuse it. The request shares no memory with
/// `call`, so holding it does not hold the message that it came in.
pub fn decode_call(call: Bytes) -> Result<(u64, Result<Request, Refusal>), Refusal> {
    if call.len() > MAX_LIST_CALL_BYTES {
        let (mut rest, mut id, mut has_list) = (call.clone(), 0, false);
        while !rest.is_empty() {
            match next_field(&mut rest)? {
                (1, Value::Number(number)) => id = number,
                (field, _) => has_list |= LIST_FIELDS.contains(&field),
            }
        }
        if has_list {
            let why = "the call lists more items than are allowed";
            return Ok((id, Err(Refusal::new(Cause::TooLarge, why))));
        }
    }
    let pb::Call { id, body } = pb::Call::decode(&call[..]).map_err(malformed)?;
    let request = match body {
        Some(body) => Request::try_from(body).map_err(Refusal::from),
        None if call.len() > (pb::Call { id, body }).encoded_len() => Err(Refusal::unknown_call()),
        None => Err(malformed("the call is empty")),
    };
    Ok((id, request))
}

pub fn decode_reply(reply: Bytes) -> Result<(u64, crate::ReplyBody), Refusal> {
    decode_reply_and(reply, |_| ())
}

/// Also tells `hear_of` which charter the server has.
pub fn decode_reply_and(
    reply: Bytes,
    hear_of: impl FnOnce(u32),
) -> Result<(u64, crate::ReplyBody), Refusal> {
    let pb::Reply { id, body, charter } = pb::Reply::decode(reply).map_err(malformed)?;
    hear_of(charter);
    let unknown = || Refusal::new(Cause::Unavailable, "the reply is of an unknown kind");
    let body = body.unwrap_or_else(|| unknown().into());
    Ok((id, body))
}

pub(crate) enum Value {
    Number(u64),
    Bytes(Bytes),
    Other,
}

pub(crate) fn next_field(rest: &mut Bytes) -> Result<(u32, Value), Refusal> {
    let (field, kind) = encoding::decode_key(rest).map_err(malformed)?;
    let value = match kind {
        WireType::Varint => Value::Number(encoding::decode_varint(rest).map_err(malformed)?),
        WireType::LengthDelimited => {
            let length = encoding::decode_varint(rest).map_err(malformed)?;
            if length > rest.len() as u64 {
                return Err(malformed("a field runs past its end"));
            }
            Value::Bytes(rest.split_to(length as usize))
        }
        _ => {
            encoding::skip_field(kind, field, rest, DecodeContext::default()).map_err(malformed)?;
            Value::Other
        }
    };
    Ok((field, value))
}

pub(crate) fn malformed(why: impl std::fmt::Display) -> Refusal {
    Refusal::new(
        Cause::Malformed,
        format!("the message is unreadable: {why}"),
    )
}
