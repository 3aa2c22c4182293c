"""Lets a record be compared with anything, as in `wallet.cancel(key) == None`.

The generated `__eq__` reads the other side's fields whatever that is, and raises AttributeError.
"""

from typing import Any

from ._generated import tally_wallet as generated


def _guard(record: Any) -> None:
    by_fields = record.__eq__

    def equals(self: object, other: object) -> Any:
        return by_fields(self, other) if isinstance(other, record) else NotImplemented

    record.__eq__ = equals


def install() -> None:
    for kind in vars(generated).values():
        is_generated = isinstance(kind, type) and kind.__module__ == generated.__name__
        if is_generated and "__eq__" in vars(kind):
            _guard(kind)
