"""The amendments that change the register."""

from collections.abc import Callable
from dataclasses import dataclass
from enum import IntEnum

from protocol.charters import Charter
from protocol.encoding import ZERO, Reader, named_hash, require, uint
from protocol.proofs import CEILING, REQUIRE_PERMITS, read_credential, read_grant

EMPTY_REVISION = uint(0, 8) + ZERO

BOND, TIERS = b"\x01", b"\x02"


class Change(IntEnum):
    LEAST_RELEASE = 0
    RULEBOOK = 1
    REQUIRE_REGISTRATION = 2
    REGISTER = 3
    REVOKE = 4
    DISMISS = 5
    NODE = 6
    CONTROL = 7
    CHARTER = 8
    TICKET_KEY = 9
    LEAST_LEAPS = 10
    EARLIER_CONTROL = 11


def read_text(reader: Reader) -> bytes:
    return reader.take(reader.uint(4))


def read_key(reader: Reader) -> bytes:
    return reader.take(32)


@dataclass(frozen=True)
class RegisteredKey:
    name: bytes
    grant: bytes
    key: bytes

    @classmethod
    def read(cls, reader: Reader) -> "RegisteredKey":
        registered = cls(read_text(reader), read_grant(reader), read_key(reader))
        for unused in (read_key, read_key, read_text):
            reader.option(unused)
        return registered


def skip_node(reader: Reader) -> None:
    for _ in ("name", "host", "zone"):
        read_text(reader)
    reader.option(lambda port: port.take(2))
    reader.take(2)


def skip_rulebook(reader: Reader) -> None:
    reader.take(4)
    for _ in range(int.from_bytes(reader.take(4), "little")):
        kind = reader.take(1)
        if kind == BOND:
            reader.take(10)
        elif kind == TIERS:
            read_text(reader)
            reader.option(lambda balance_cap: balance_cap.take(8))
            reader.option(lambda daily_cap: daily_cap.take(8))
            reader.option(lambda fee: fee.take(82))
            reader.take(32 * int.from_bytes(reader.take(4), "little"))
            reader.option(lambda last_nonce: last_nonce.take(8))


def skip_control(reader: Reader) -> None:
    kind = reader.take(1)
    if kind == CEILING:
        reader.option(lambda supply: supply.take(8))
    else:
        reader.take(1 if kind == REQUIRE_PERMITS else 32)


BODIES: dict[Change, Callable[[Reader], object]] = {
    Change.LEAST_RELEASE: lambda reader: reader.take(2),
    Change.RULEBOOK: skip_rulebook,
    Change.REQUIRE_REGISTRATION: lambda _: None,
    Change.REGISTER: RegisteredKey.read,
    Change.REVOKE: read_key,
    Change.DISMISS: read_text,
    Change.NODE: skip_node,
    Change.CONTROL: skip_control,
    Change.CHARTER: lambda reader: (Charter.read(reader), reader.take(64)),
    Change.TICKET_KEY: read_key,
    Change.LEAST_LEAPS: lambda reader: reader.take(4),
    Change.EARLIER_CONTROL: skip_control,
}


def read_change(reader: Reader) -> tuple[Change, bytes]:
    kind, start = reader.uint(1), reader.at
    require(kind < len(Change), "an amendment holds an unknown change")
    BODIES[Change(kind)](reader)
    return Change(kind), reader.data[start : reader.at]


@dataclass(frozen=True)
class Amendment:
    expects: bytes
    revision: bytes
    time_ms: int
    changes: list[tuple[Change, bytes]]

    @classmethod
    def read(cls, reader: Reader) -> "Amendment":
        number, previous = reader.uint(8), reader.take(32)
        _chain, time_ms, _random = (reader.uint(8) for _ in range(3))
        _is_replay, _officer = reader.uint(1), reader.option(read_credential)
        changes = reader.sequence(read_change)
        revision = uint(number + 1, 8) + named_hash("amendment", reader.data)
        return cls(uint(number, 8) + previous, revision, time_ms, changes)
