"""Credentials, transaction proofs, and the log's batches and directives."""

from dataclasses import dataclass

from protocol.crypto import Signer, signed_by
from protocol.encoding import ZERO, Reader, named_hash, require, uint
from protocol.headers import Genesis
from protocol.transactions import transaction_id

PROVER_GRANT, DEVICE_GRANT, GATEWAY_GRANT = b"\0", b"\1", b"\2"
BATCH, DIRECTIVE = b"\1", b"\2"
REVOKE = b"\0"


def credential_digest(genesis: Genesis, grant: bytes, key: bytes) -> bytes:
    return named_hash("credential", genesis.network + grant + key)


class Prover:
    """A key, with whatever grant `authority` gives it."""

    def __init__(self, genesis: Genesis, authority: Signer, grant: bytes, key: Signer) -> None:
        self.genesis = genesis
        self.key = key
        certified = authority.sign(credential_digest(genesis, grant, key.public))
        self.credential = grant + key.public + certified

    def prove(self, transaction: bytes, *, timer: bool) -> bytes:
        result = ZERO if timer else transaction
        for _ in range(0 if timer else self.genesis.work_rounds):
            result = named_hash("work", result)
        work = uint(timer, 1) + result
        return self.credential + work + self.key.sign(named_hash("proof", transaction + work))


def revocation(genesis: Genesis, authority: Signer, key: bytes) -> bytes:
    directive = REVOKE + key
    return DIRECTIVE + directive + authority.sign(directive_digest(genesis, directive))


def directive_digest(genesis: Genesis, directive: bytes) -> bytes:
    return named_hash("directive", genesis.network + directive)


@dataclass(frozen=True)
class Directive:
    digest: bytes
    proof_holds: bool
    revokes: bytes | None


@dataclass(frozen=True)
class Batch:
    digest: bytes
    proof_holds: bool
    gateway: bytes
    transactions: list[tuple[bytes, bytes, bytes]]
    """Each one's id, statement and prover key."""


def decode_entry(genesis: Genesis, entry: bytes) -> Batch | Directive:
    if entry[:1] == DIRECTIVE:
        directive = entry[1:-64]
        digest = directive_digest(genesis, directive)
        revokes = directive[1:] if directive[:1] == REVOKE else None
        return Directive(digest, signed_by(genesis.authority, digest, entry[-64:]), revokes)

    reader = Reader(entry)
    require(reader.take(2) == BATCH + b"\1", "the entry is no directive or batch of version 1")
    gateway = reader.take(32)
    provers = [reader.take(32) for _ in range(reader.uint(2))]
    count = reader.uint(2)
    hashed = [genesis.network, entry[: reader.at]]
    transactions = []
    for _ in range(count):
        prover = reader.uint(2)
        require(prover < len(provers), "a statement names no listed key")
        statement = reader.take(reader.uint(4))
        transaction = transaction_id(genesis.network, statement)
        hashed += uint(prover, 2), transaction
        transactions.append((transaction, statement, provers[prover]))
    digest = named_hash("batch", b"".join(hashed))
    holds = (
        reader.take(33) == GATEWAY_GRANT + gateway
        and signed_by(
            genesis.authority, credential_digest(genesis, GATEWAY_GRANT, gateway), reader.take(64)
        )
        and signed_by(gateway, digest, reader.rest())
    )
    return Batch(digest, holds, gateway, transactions)
