"""Gathers a call's arguments in Python, and copies them to the library once.

The generated builder calls through ctypes for each field, which was half of a large `pay_many`.
This replaces it, so it follows the pinned UniFFI's private names.
"""

import struct
from typing import Any

from ._generated import tally_wallet as generated

_Builder: Any = generated._UniffiRustBufferBuilder


class _Gathering(_Builder):  # type: ignore[misc]
    def __init__(self) -> None:
        super().__init__()
        self._bytes = bytearray()

    def _pack_into(self, size: int, format: str, value: object) -> None:
        self._bytes += struct.pack(format, value)

    def write(self, value: bytes) -> None:
        self._bytes += value

    def finalize(self) -> Any:
        super().write(bytes(self._bytes))
        return super().finalize()


def install() -> None:
    generated._UniffiRustBufferBuilder = _Gathering  # type: ignore[misc]
