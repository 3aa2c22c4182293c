"""The sealed datagrams of docs/protocol.md, and the framing that they share with sessions."""

import hmac
import os
import struct
import time
from typing import NamedTuple, Self

from tally.v1 import public_pb2 as api

from protocol.crypto import context_for, decrypt
from protocol.encoding import require

PACKET_START = struct.Struct(">B8sHBB")
PART_SIZE = 1200 - PACKET_START.size
MOST_REQUEST_PACKETS = 4
REQUEST, ARRIVED, REPLY, TOO_LARGE, USE_A_SESSION = range(1, 6)
SUITE = bytes.fromhex("00 0020 0001 0001")
"""RFC 9458's header: the key id, then the KEM, KDF and AEAD."""
SEALING_OVERHEAD = len(SUITE) + 32 + 16


def framed(calls: api.Calls) -> bytes:
    message = calls.SerializeToString()
    return b"\0" + len(message).to_bytes(4) + message


class Packet(NamedTuple):
    kind: int
    call: bytes
    copy: int
    place: int
    total: int
    part: bytes

    @classmethod
    def decode(cls, data: bytes) -> Self:
        return cls._make((*PACKET_START.unpack_from(data), data[PACKET_START.size :]))

    def encode(self) -> bytes:
        return PACKET_START.pack(*self[:-1]) + self.part


class Request:
    """One call, padded to fill `packets` and sealed. With 0 it is as short as it can be."""

    def __init__(self, gateway_key: bytes, call: api.Call, packets: int) -> None:
        self.call = api.Call.FromString(call.SerializeToString())
        self.call.id = time.time_ns() // 10**6  # A gateway serves only fresh requests.
        self.name = os.urandom(8)
        """The `call` field of every packet, both ways."""
        self._context = context_for(gateway_key, b"message/tally request\0" + SUITE)
        message = framed(api.Calls(calls=[self.call])).ljust(
            packets * PART_SIZE - SEALING_OVERHEAD, b"\0"
        )
        sealed = SUITE + self._context.seal(b"", message)
        parts = [sealed[at : at + PART_SIZE] for at in range(0, len(sealed), PART_SIZE)]
        self.packets = [
            Packet(REQUEST, self.name, 0, place, len(parts), part).encode()
            for place, part in enumerate(parts)
        ]

    def open_reply(self, sealed: bytes) -> api.Reply:
        secret = self._context.export(b"message/tally response", 16)
        extracted = hmac.digest(self._context.encapsulated + sealed[:16], secret, "sha256")
        key, nonce = (hmac.digest(extracted, label, "sha256") for label in (b"key\1", b"nonce\1"))
        message = decrypt(key[:16], nonce[:12], b"", sealed[16:])
        replies = api.Replies.FromString(message[5 : 5 + int.from_bytes(message[1:5])]).replies
        require(len(replies) == 1, "a datagram holds one reply")
        return replies[0]
