"""Credentials, transaction proofs, and the log's batches and directives."""

from dataclasses import dataclass

from protocol.charters import Charter
from protocol.crypto import Signer, signed_by
from protocol.encoding import ZERO, Reader, decode, named_hash, require, uint
from protocol.headers import Genesis, Reference
from protocol.transactions import intent_id

PROVER_GRANT, DEVICE_GRANT, GATEWAY_GRANT, OFFICER_GRANT = (uint(kind, 1) for kind in range(4))
BATCH, DIRECTIVE = b"\1", b"\2"
REVOKE, UPGRADE, RESTORED, CHARTER, CONTROL, PERMIT = (uint(kind, 1) for kind in range(6))
AMEND, OFFICERS_PERMIT = b"\6", b"\7"
FREEZE, UNFREEZE, CEILING, REQUIRE_PERMITS = (uint(kind, 1) for kind in range(4))
RELEASE = 7
# Serial 1, and two rules: leaps end no reclaim window, and the bond.
FIRST_RULEBOOK = (
    uint(1, 4) + uint(2, 4) + uint(0, 1) + uint(1, 1) + uint(86_400_000, 8) + uint(8, 2)
)


def credential_digest(genesis: Genesis, grant: bytes, key: bytes) -> bytes:
    return named_hash("credential", genesis.network + grant + key)


def read_grant(reader: Reader) -> bytes:
    kind = reader.take(1)
    return kind + reader.take(32 if kind == DEVICE_GRANT else 0)


def read_credential(reader: Reader) -> tuple[bytes, bytes, bytes]:
    """The grant, the key and the authority's signature."""
    return read_grant(reader), reader.take(32), reader.take(64)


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
        kernel = uint(RELEASE, 8) + named_hash("rulebook", FIRST_RULEBOOK)[:16]
        work = uint(timer, 1) + result[:8] + kernel
        return self.credential + work + self.key.sign(named_hash("proof", transaction + work))


def revocation(genesis: Genesis, authority: Signer, key: bytes) -> bytes:
    return signed_directive(genesis, authority, REVOKE + key)


def signed_charter(genesis: Genesis, signed: bytes) -> Charter:
    """As `GetGenesis` gives it."""
    if not signed:
        return genesis.first_charter
    digest = directive_digest(genesis, CHARTER + signed[:-64])
    require(signed_by(genesis.authority, digest, signed[-64:]), "the charter's signature fails")
    return decode(Charter.read, signed[:-64])


def signed_directive(genesis: Genesis, authority: Signer, directive: bytes) -> bytes:
    return DIRECTIVE + directive + authority.sign(directive_digest(genesis, directive))


def directive_digest(genesis: Genesis, directive: bytes) -> bytes:
    return named_hash("directive", genesis.network + directive)


@dataclass(frozen=True)
class Directive:
    digest: bytes
    proof_holds: bool
    kind: bytes
    body: bytes
    officer: bytes | None
    """The key that signed it, if the authority did not."""

    @classmethod
    def decode(cls, genesis: Genesis, directive: bytes, signature: bytes) -> "Directive":
        kind, reader = directive[:1], Reader(directive[1:])
        credential, body = None, directive[1:]
        if kind == AMEND:
            reader.take(65)  # The revision that it expects, and how it was drafted.
            credential = reader.option(read_credential)
        elif kind == OFFICERS_PERMIT:
            credential, body = read_credential(reader), reader.rest()
        officer, holds = None, True
        if credential:
            grant, officer, certified = credential
            granted = credential_digest(genesis, grant, officer)
            holds = grant == OFFICER_GRANT and signed_by(genesis.authority, granted, certified)
        digest = directive_digest(genesis, directive)
        holds = holds and signed_by(officer or genesis.authority, digest, signature)
        return cls(digest, holds, kind, body, officer)


@dataclass(frozen=True)
class Batch:
    digest: bytes
    proof_holds: bool
    gateway: bytes
    transactions: list[tuple[bytes, bytes, bytes, Reference | None]]
    """Each one's intent id, intent, prover key and, from version 2, reference."""


def decode_entry(genesis: Genesis, entry: bytes) -> Batch | Directive:
    if entry[:1] == DIRECTIVE:
        return Directive.decode(genesis, entry[1:-64], entry[-64:])

    reader = Reader(entry)
    kind, version, gateway = reader.take(1), reader.uint(1), reader.take(32)
    require(kind == BATCH and version in (1, 2), "the entry is no directive or known batch")
    provers = [reader.take(32) for _ in range(reader.uint(2))]
    listed = reader.uint(2) if version > 1 else 0
    references = [Reference(reader.uint(8), reader.take(32)) for _ in range(listed)]
    count = reader.uint(2)
    hashed = [genesis.network, entry[: reader.at]]
    transactions = []
    for _ in range(count):
        indexes = reader.take(4 if version > 1 else 2)
        prover, place = (int.from_bytes(each, "little") for each in (indexes[:2], indexes[2:]))
        require(prover < len(provers), "a transaction names no listed key")
        require(version == 1 or place < listed, "a transaction names no listed reference")
        intent = reader.take(reader.uint(4))
        name = intent_id(genesis.network, intent)
        hashed += indexes, name
        transactions.append((name, intent, provers[prover], references[place] if listed else None))
    digest = named_hash("batch", b"".join(hashed))
    holds = (
        reader.take(33) == GATEWAY_GRANT + gateway
        and signed_by(
            genesis.authority, credential_digest(genesis, GATEWAY_GRANT, gateway), reader.take(64)
        )
        and signed_by(gateway, digest, reader.rest())
    )
    return Batch(digest, holds, gateway, transactions)
