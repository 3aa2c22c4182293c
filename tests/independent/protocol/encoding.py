"""Borsh, and the named hash."""

from collections.abc import Callable, Sequence
from hashlib import sha256
from typing import TypeVar

T = TypeVar("T")
ZERO = bytes(32)


class Invalid(Exception):
    """Bytes that do not decode, or a proof that does not hold."""


def require(holds: bool, problem: str) -> None:
    if not holds:
        raise Invalid(problem)


def domain(name: str) -> bytes:
    return f"tally1 {name}\n".encode()


def named_hash(name: str, data: bytes) -> bytes:
    return sha256(domain(name) + data).digest()


def uint(value: int, size: int) -> bytes:
    return value.to_bytes(size, "little")


def sequence(items: Sequence[bytes]) -> bytes:
    return uint(len(items), 4) + b"".join(items)


def option(item: bytes | None) -> bytes:
    return b"\0" if item is None else b"\1" + item


class Reader:
    def __init__(self, data: bytes) -> None:
        self.data = data
        self.at = 0

    def take(self, size: int) -> bytes:
        start = self.at
        self.at += size
        if self.at > len(self.data):
            raise Invalid("the bytes end too soon")
        return self.data[start : self.at]

    def rest(self) -> bytes:
        return self.take(len(self.data) - self.at)

    def uint(self, size: int) -> int:
        return int.from_bytes(self.take(size), "little")

    def sequence(self, item: Callable[["Reader"], T]) -> list[T]:
        return [item(self) for _ in range(self.uint(4))]

    def hashes(self) -> list[bytes]:
        return self.sequence(lambda reader: reader.take(32))

    def option(self, item: Callable[["Reader"], T]) -> T | None:
        present = self.uint(1)
        require(present < 2, "an option starts with 0 or 1")
        return item(self) if present else None


def decode(read: Callable[[Reader], T], data: bytes) -> T:
    reader = Reader(data)
    value = read(reader)
    require(reader.at == len(data), "bytes are left over")
    return value
