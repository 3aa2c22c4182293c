"""Accounts, notes, intents and witnesses."""

import struct
from dataclasses import dataclass
from hashlib import sha256
from typing import NamedTuple, Self

from protocol.crypto import SealingKey, context_for
from protocol.encoding import (
    ZERO,
    Invalid,
    Reader,
    decode,
    domain,
    named_hash,
    option,
    require,
    sequence,
    uint,
)
from protocol.headers import BlockPath, Header, NotePath, Reference

MAX_LIFETIME = 60
STATE = struct.Struct("<32sQQ16s")
INTENT_START = struct.Struct("<B4s32sQ32s32sQB")
VERSION_1_START = struct.Struct("<B4s32sQ32s32sQ32sBB")
COUNTS = struct.Struct("<HH")
OUTPUT_START = struct.Struct("<32s8sH")
INTENT_DOMAIN, VERSION_1_DOMAIN = domain("intent"), domain("statement")


class AccountState(NamedTuple):
    owner: bytes
    nonce: int
    balance: int
    salt: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(*STATE.unpack(reader.take(STATE.size)))

    def encode(self) -> bytes:
        return STATE.pack(*self)

    def commitment(self, account: bytes) -> bytes:
        if self.nonce == self.balance == 0:
            return ZERO
        return named_hash("account state", account + self.encode())


class Address(NamedTuple):
    network_prefix: bytes
    account: bytes
    sealing_key: bytes
    tag: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.take(4), reader.take(32), reader.take(32), reader.take(8))

    def mailbox(self) -> bytes:
        return named_hash("mailbox", self.account + self.tag)[:8]


class Output(NamedTuple):
    commitment: bytes
    mailbox: bytes
    sealed: bytes


class Reclaim(NamedTuple):
    sender: bytes
    moment: int
    """On the chain clock, or a height in version 1."""
    version: int = 2

    def encode(self) -> bytes:
        return uint(self.version, 1) + self.sender + uint(self.moment, 8)


class Hold(NamedTuple):
    opens: int
    expires: int
    """Both are in the chain clock's measured time."""
    is_cancellable: bool

    def encode(self) -> bytes:
        return b"\3" + uint(self.opens, 8) + uint(self.expires, 8) + uint(self.is_cancellable, 1)


class Change(NamedTuple):
    hold: int

    def encode(self) -> bytes:
        return b"\4" + uint(self.hold, 8)


def read_condition(reader: Reader) -> Reclaim | Hold | Change | None:
    match reader.uint(1):
        case 0:
            return None
        case 1 | 2 as version:
            return Reclaim(reader.take(32), reader.uint(8), version)
        case 3:
            return Hold(reader.uint(8), reader.uint(8), bool(reader.uint(1)))
        case 4:
            return Change(reader.uint(8))
    raise Invalid("a note has an unknown condition")


def measured(clock_ms: int) -> int:
    """The chain clock without its leaps."""
    return clock_ms % (1 << 40)


class Note(NamedTuple):
    recipient: bytes
    amount: int
    serial: bytes
    memo: str = ""
    return_address: Address | None = None
    condition: Reclaim | Hold | Change | None = None

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(
            reader.take(32),
            reader.uint(8),
            reader.take(16),
            reader.take(reader.uint(4)).decode(),
            reader.option(Address.read),
            read_condition(reader),
        )

    @classmethod
    def unseal(cls, recipient: bytes, key: SealingKey, output: Output) -> Self:
        plaintext = key.unseal(domain("sealed note"), output.commitment, output.sealed)
        note = decode(cls.read, recipient + plaintext)
        require(note.commitment() == output.commitment, "the note does not match its commitment")
        return note

    def encode(self) -> bytes:
        memo = self.memo.encode()
        return (
            (self.recipient + uint(self.amount, 8) + self.serial + uint(len(memo), 4) + memo)
            + option(b"".join(self.return_address) if self.return_address else None)
            + (self.condition.encode() if self.condition else b"\0")
        )

    def commitment(self) -> bytes:
        return named_hash("note", self.encode())

    def sealed_to(self, address: Address, version: int = 2) -> Output:
        commitment, encoded = self.commitment(), self.encode()
        ephemeral = named_hash("sealing seed", address.sealing_key + encoded)
        context = context_for(address.sealing_key, domain("sealed note"), ephemeral)
        mailbox = address.mailbox() if version > 1 else address.tag
        return Output(commitment, mailbox, context.seal(commitment, encoded[32:]))

    def change(self, position: int, rest: int) -> tuple["Note", Address]:
        """Of this hold, with the address that it is sealed to."""
        assert self.return_address
        serial = named_hash("change", self.serial + uint(position, 8))[:16]
        note = Note(self.return_address.account, rest, serial, condition=Change(position))
        return note, self.return_address

    def nullifier(self, position: int, era_size: int) -> bytes:
        digest = named_hash("nullifier", self.serial + self.commitment() + uint(position, 8))
        return uint(position // era_size, 4) + digest


class Intent(NamedTuple):
    version: int
    network_prefix: bytes
    account: bytes
    nonce: int
    old_commitment: bytes
    new_commitment: bytes
    deadline: int
    minted: int
    """Negative if it redeems."""
    nullifiers: list[bytes]
    outputs: list[Output]
    record: bytes
    reference: Reference | None = None
    lifetime: int = MAX_LIFETIME
    """Version 1 has these two in place of the deadline."""

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Runs for every transaction in the chain, so it does without a Reader."""
        try:
            if data[:1] == b"\1":
                *fields, height, block, lifetime, supply = VERSION_1_START.unpack_from(data)
                fields.append(0)
                at, reference = VERSION_1_START.size, Reference(height, block)
            else:
                *fields, supply = INTENT_START.unpack_from(data)
                at, reference, lifetime = INTENT_START.size, None, MAX_LIFETIME
            minted = 0
            if supply:
                minted = int.from_bytes(data[at : at + 8], "little") * {1: 1, 2: -1}[supply]
                require(minted != 0, "it mints or redeems nothing")
                at += 8
            spends, makes = COUNTS.unpack_from(data, at)
            at += COUNTS.size
            nullifiers = [data[start : start + 36] for start in range(at, at + 36 * spends, 36)]
            at += 36 * spends
            outputs = []
            for _ in range(makes):
                commitment, mailbox, length = OUTPUT_START.unpack_from(data, at)
                require(length <= 512, "a sealed note is too long")
                at += OUTPUT_START.size + length
                outputs.append(Output(commitment, mailbox, data[at - length : at]))
        except (struct.error, KeyError) as error:
            raise Invalid("the intent does not decode") from error
        require(at <= len(data) and spends <= 1024 and makes <= 1024, "the counts are too high")
        return cls._make((*fields, minted, nullifiers, outputs, data[at:], reference, lifetime))

    def encode(self) -> bytes:
        supply = 0 if not self.minted else 1 if self.minted > 0 else 2
        if self.reference:
            start = VERSION_1_START.pack(*self[:6], *self.reference, self.lifetime, supply)
        else:
            start = INTENT_START.pack(*self[:7], supply)
        return (
            start
            + (uint(abs(self.minted), 8) if supply else b"")
            + COUNTS.pack(len(self.nullifiers), len(self.outputs))
            + b"".join(self.nullifiers)
            + b"".join(
                OUTPUT_START.pack(out.commitment, out.mailbox, len(out.sealed)) + out.sealed
                for out in self.outputs
            )
            + self.record
        )


def intent_id(network: bytes, intent: bytes) -> bytes:
    prefix = VERSION_1_DOMAIN if intent[:1] == b"\1" else INTENT_DOMAIN
    return sha256(prefix + network + intent).digest()


def transaction_id(intent: bytes, reference: Reference) -> bytes:
    return named_hash("transaction", intent + reference.encode())


ROTATION_TAIL = uint(2, 1)


@dataclass(frozen=True)
class Witness:
    old: AccountState
    new: AccountState
    anchor: Header | None
    blocks: list[BlockPath]
    inputs: list[tuple[Note, NotePath]]
    outputs: list[tuple[Note, bytes]]
    """Each with the tag in its recipient's address."""
    signature: bytes
    countersignature: bytes = b""
    """By the new key, in a rotation."""

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(
            AccountState.read(reader),
            AccountState.read(reader),
            reader.option(Header.read),
            reader.sequence(BlockPath.read),
            reader.sequence(lambda rest: (Note.read(rest), NotePath.read(rest))),
            reader.sequence(lambda rest: (Note.read(rest), rest.take(8))),
            reader.take(64),
            reader.rest().removeprefix(ROTATION_TAIL),
        )

    def encode(self) -> bytes:
        return (
            (self.old.encode() + self.new.encode())
            + option(self.anchor.encode() if self.anchor else None)
            + sequence([block.encode() for block in self.blocks])
            + sequence([note.encode() + path.encode() for note, path in self.inputs])
            + sequence([note.encode() + tag for note, tag in self.outputs])
            + self.signature
            + (ROTATION_TAIL + self.countersignature if self.countersignature else b"")
        )

    def sealed_to(self, pool: bytes, intent: bytes) -> bytes:
        return context_for(pool, domain("sealed witness")).seal(intent, self.encode())
