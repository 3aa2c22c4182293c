"""Genesis, headers, and everything that is proved against a header."""

import struct
from dataclasses import dataclass
from typing import Any, NamedTuple, Self

from protocol.charters import Charter
from protocol.crypto import signed_by
from protocol.encoding import ZERO, Reader, decode, named_hash, require, sequence, uint
from protocol.trees import ACCOUNTS, SPENT, read_sparse_proof, root_by_path

HEADER = struct.Struct("<B32s32sQQQIIQ32s32s32s32s32s32s")
ADDED_IN_VERSION_2 = struct.Struct("<QIQ")
REFERENCE = struct.Struct("<Q32s")


class Reference(NamedTuple):
    height: int
    hash: bytes

    def encode(self) -> bytes:
        return REFERENCE.pack(*self)


class Header(NamedTuple):
    version: int
    network: bytes
    parent: bytes
    height: int
    time_ms: int
    first_position: int
    note_count: int
    transaction_count: int
    supply: int
    account_root: bytes
    nullifier_root: bytes
    note_root: bytes
    transaction_root: bytes
    chain_root: bytes
    entries_hash: bytes
    clock_ms: int = 0
    interval_ms: int = 0
    restored_ms: int = 0

    @classmethod
    def read(cls, reader: Reader) -> Self:
        fields = HEADER.unpack(reader.take(HEADER.size))
        if fields[0] > 1:
            fields += ADDED_IN_VERSION_2.unpack(reader.take(ADDED_IN_VERSION_2.size))
        return cls(*fields)

    def encode(self) -> bytes:
        added = ADDED_IN_VERSION_2.pack(*self[-3:]) if self.version > 1 else b""
        return HEADER.pack(*self[:-3]) + added

    def reference(self) -> Reference:
        return Reference(self.height, self.hash())

    def hash(self) -> bytes:
        return named_hash("header", self.encode())

    def end_position(self) -> int:
        return self.first_position + self.note_count


class Genesis:
    def __init__(self, json: dict[str, Any]) -> None:
        given, funding = json["parameters"], json["funding"]
        self.json = json
        self.authority = bytes.fromhex(given["authority"])
        pool = bytes.fromhex(given["pool"])
        replicas = [bytes.fromhex(key) for key in given["replicas"]]
        self.block_interval_ms: int = given["block_interval_ms"]
        began_old = given["version"] == 1
        self.shortest_interval_ms = -(-self.block_interval_ms // (2 if began_old else 1))
        self.era_size: int = given["era_size"]
        self.work_rounds: int = given["work_rounds"]
        self.allow_timer_proofs: bool = given["allow_timer_proofs"]
        issuer, funded_root = bytes.fromhex(given["issuer"]), bytes.fromhex(funding["account_root"])
        parameters = (
            struct.pack("<BQ", given["version"], given["time_ms"])
            + (self.authority + issuer + pool + sequence(replicas))
            + struct.pack("<IQ", self.block_interval_ms, self.era_size)
            + struct.pack("<Q?", self.work_rounds, self.allow_timer_proofs)
        )
        funded = uint(funding["accounts"], 8) + uint(funding["opening_balance"], 8) + funded_root
        self.network = named_hash("network", parameters)
        self.first_charter = self.charter = Charter.first(replicas, pool, issuer)
        """The newest that is known, by which headers are checked."""
        self.issuer_account = self.account_of(issuer)
        self.header = Header(
            version=given["version"],
            network=self.network,
            parent=named_hash("genesis", parameters + funded),
            height=0,
            time_ms=given["time_ms"],
            first_position=0,
            note_count=0,
            transaction_count=0,
            supply=funding["accounts"] * funding["opening_balance"],
            account_root=funded_root,
            nullifier_root=named_hash("era", ZERO),
            note_root=ZERO,
            transaction_root=ZERO,
            chain_root=ZERO,
            entries_hash=named_hash("entries", b""),
            interval_ms=0 if began_old else self.block_interval_ms,
        )

    def account_of(self, first_owner: bytes) -> bytes:
        return named_hash("account id", self.network + first_owner)

    def clock(self, header: Header) -> int:
        return header.clock_ms if header.version > 1 else header.height * self.block_interval_ms

    def era_count(self, header: Header) -> int:
        return header.end_position() // self.era_size + 1


@dataclass(frozen=True)
class SignedHeader:
    header: Header
    attestations: list[tuple[int, bytes]]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        header = Header.read(reader)
        return cls(header, reader.sequence(lambda rest: (rest.uint(1), rest.take(64))))

    def encode(self) -> bytes:
        signatures = [uint(replica, 1) + signature for replica, signature in self.attestations]
        return self.header.encode() + sequence(signatures)

    def committed(self, genesis: Genesis) -> Header:
        if self.header == genesis.header:
            return self.header
        require(self.header.network == genesis.network, "the header is another network's")
        signers = [replica for replica, _ in self.attestations]
        require(signers == sorted(set(signers)), "the attestations do not rise")
        charter, keys = genesis.charter, genesis.charter.replica_keys
        require(charter.has_majority(signers, self.header.height), "no majority attests the header")
        require(signers[-1] < len(keys), "an attestation is by no replica")
        digest = self.header.hash()
        for replica, signature in self.attestations:
            require(signed_by(keys[replica], digest, signature), "a false attestation")
        return self.header


def committed_header(genesis: Genesis, signed: bytes) -> Header:
    return decode(SignedHeader.read, signed).committed(genesis)


@dataclass(frozen=True)
class Receipt:
    block: SignedHeader
    index: int
    path: list[bytes]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(SignedHeader.read(reader), reader.uint(4), reader.hashes())

    def encode(self) -> bytes:
        return self.block.encode() + uint(self.index, 4) + sequence(self.path)

    def check(self, genesis: Genesis, intent: bytes) -> Header:
        header = self.block.committed(genesis)
        root = root_by_path(intent, self.index, header.transaction_count, self.path)
        require(root == header.transaction_root, "the receipt's path misses the root")
        return header


@dataclass(frozen=True)
class NotePath:
    height: int
    index: int
    path: list[bytes]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(reader.uint(8), reader.uint(4), reader.hashes())

    def encode(self) -> bytes:
        return uint(self.height, 8) + uint(self.index, 4) + sequence(self.path)

    def position(self, block: Header, commitment: bytes) -> int:
        root = root_by_path(commitment, self.index, block.note_count, self.path)
        require(block.height == self.height, "the note's path is for another block")
        require(root == block.note_root, "the note's path misses the root")
        return block.first_position + self.index


@dataclass(frozen=True)
class BlockPath:
    header: Header
    path: list[bytes]

    @classmethod
    def read(cls, reader: Reader) -> Self:
        return cls(Header.read(reader), reader.hashes())

    def encode(self) -> bytes:
        return self.header.encode() + sequence(self.path)

    def under(self, tip: Header) -> Header:
        if self.header != tip or self.path:
            root = root_by_path(self.header.hash(), self.header.height, tip.height, self.path)
            require(root == tip.chain_root, "the block's path misses the chain root")
        return self.header


def proved_account(tip: Header, account: bytes, proof: bytes) -> bytes | None:
    """The account's leaf value, or None if it is shown to have none."""
    root, value = decode(lambda reader: read_sparse_proof(reader, ACCOUNTS, account), proof)
    require(root == tip.account_root, "the account's proof misses the root")
    return value


def proved_spend(genesis: Genesis, tip: Header, nullifier: bytes, proof: bytes) -> int | None:
    """The height at which the nullifier was spent, or None if it is shown to be unspent."""
    era, eras = int.from_bytes(nullifier[:4], "little"), genesis.era_count(tip)
    if era >= eras:
        return None
    (era_root, value), path = decode(
        lambda reader: (read_sparse_proof(reader, SPENT, nullifier[4:]), reader.hashes()), proof
    )
    root = root_by_path(named_hash("era", era_root), era, eras, path)
    require(root == tip.nullifier_root, "the nullifier's proof misses the root")
    return None if value is None else int.from_bytes(value, "little")
