"""Accounts, notes, statements and witnesses."""

import struct
from dataclasses import dataclass
from hashlib import sha256
from typing import NamedTuple, Self

from protocol.crypto import SealingKey, seal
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
from protocol.headers import BlockPath, Header, NotePath

MAX_LIFETIME = 60
STATE = struct.Struct("<32sQQ16s")
STATEMENT_START = struct.Struct("<B4s32sQ32s32sQ32sBB")
COUNTS = struct.Struct("<HH")
OUTPUT_START = struct.Struct("<32s8sH")
STATEMENT_DOMAIN = domain("statement")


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


class Output(NamedTuple):
    commitment: bytes
    tag: bytes
    sealed: bytes


class Note(NamedTuple):
    recipient: bytes
    amount: int
    serial: bytes
    memo: str = ""
    return_address: Address | None = None
    reclaim: tuple[bytes, int] | None = None

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(
            reader.take(32),
            reader.uint(8),
            reader.take(16),
            reader.take(reader.uint(4)).decode(),
            reader.option(Address.read),
            reader.option(lambda rest: (rest.take(32), rest.uint(8))),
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
            + option(self.reclaim[0] + uint(self.reclaim[1], 8) if self.reclaim else None)
        )

    def commitment(self) -> bytes:
        return named_hash("note", self.encode())

    def sealed_to(self, address: Address) -> Output:
        commitment = self.commitment()
        sealed = seal(address.sealing_key, domain("sealed note"), commitment, self.encode()[32:])
        return Output(commitment, address.tag, sealed)

    def nullifier(self, position: int, era_size: int) -> bytes:
        digest = named_hash("nullifier", self.serial + self.commitment() + uint(position, 8))
        return uint(position // era_size, 4) + digest


class Statement(NamedTuple):
    version: int
    network_prefix: bytes
    account: bytes
    nonce: int
    old_commitment: bytes
    new_commitment: bytes
    reference_height: int
    reference_hash: bytes
    lifetime: int
    minted: int
    """Negative if it redeems."""
    nullifiers: list[bytes]
    outputs: list[Output]
    record: bytes

    @classmethod
    def decode(cls, data: bytes) -> Self:
        """Runs for every transaction in the chain, so it does without a Reader."""
        try:
            *fields, supply = STATEMENT_START.unpack_from(data)
            at, minted = STATEMENT_START.size, 0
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
                commitment, tag, length = OUTPUT_START.unpack_from(data, at)
                require(length <= 512, "a sealed note is too long")
                at += OUTPUT_START.size + length
                outputs.append(Output(commitment, tag, data[at - length : at]))
        except (struct.error, KeyError) as error:
            raise Invalid("the statement does not decode") from error
        require(at <= len(data) and spends <= 1024 and makes <= 1024, "the counts are too high")
        return cls._make((*fields, minted, nullifiers, outputs, data[at:]))

    def encode(self) -> bytes:
        supply = 0 if not self.minted else 1 if self.minted > 0 else 2
        return (
            STATEMENT_START.pack(*self[:9], supply)
            + (uint(abs(self.minted), 8) if supply else b"")
            + COUNTS.pack(len(self.nullifiers), len(self.outputs))
            + b"".join(self.nullifiers)
            + b"".join(
                OUTPUT_START.pack(out.commitment, out.tag, len(out.sealed)) + out.sealed
                for out in self.outputs
            )
            + self.record
        )

    def expiry(self) -> int:
        return self.reference_height + self.lifetime


def transaction_id(network: bytes, statement: bytes) -> bytes:
    return sha256(STATEMENT_DOMAIN + network + statement).digest()


@dataclass(frozen=True)
class Witness:
    old: AccountState
    new: AccountState
    reference: Header
    blocks: list[BlockPath]
    inputs: list[tuple[Note, NotePath]]
    outputs: list[Note]
    signature: bytes

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(
            AccountState.read(reader),
            AccountState.read(reader),
            Header.read(reader),
            reader.sequence(BlockPath.read),
            reader.sequence(lambda rest: (Note.read(rest), NotePath.read(rest))),
            reader.sequence(Note.read),
            reader.take(64),
        )

    def encode(self) -> bytes:
        return (
            (self.old.encode() + self.new.encode() + self.reference.encode())
            + sequence([block.encode() for block in self.blocks])
            + sequence([note.encode() + path.encode() for note, path in self.inputs])
            + sequence([note.encode() for note in self.outputs])
            + self.signature
        )

    def sealed_to(self, pool: bytes, transaction: bytes) -> bytes:
        return seal(pool, domain("sealed witness"), transaction, self.encode())
