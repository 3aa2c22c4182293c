"""The operator's controls, as the directives so far have left them."""

import math
from dataclasses import dataclass

from protocol.encoding import Reader
from protocol.proofs import CEILING, FREEZE, REQUIRE_PERMITS, UNFREEZE
from protocol.transactions import Intent

EVERYONE = b""


@dataclass
class InForce:
    """The blocks in which one control held."""

    cause: str
    account: bytes
    first: int
    last: float = math.inf


class Controls:
    def __init__(self) -> None:
        self.history: list[InForce] = []
        self.permits: set[bytes] = set()
        self._now: dict[tuple[str, bytes], InForce] = {}
        self._serial = -1
        self._ceiling: int | None = None

    def obey(self, body: bytes, height: int) -> None:
        reader = Reader(body)
        if (serial := reader.uint(8)) > self._serial:
            self.change(reader.rest(), serial, height)

    def change(self, control: bytes, serial: int, height: int) -> None:
        self._serial = max(self._serial, serial)
        kind, reader = control[:1], Reader(control[1:])
        if kind in (FREEZE, UNFREEZE):
            self._set("FROZEN", reader.take(32), kind == FREEZE, height)
        elif kind == CEILING:
            self._ceiling = reader.option(lambda rest: rest.uint(8))
            self._set("OVER_CEILING", EVERYONE, self._ceiling is not None, height)
        elif kind == REQUIRE_PERMITS:
            self._set("NO_PERMIT", EVERYONE, bool(reader.uint(1)), height)

    def _set(self, cause: str, account: bytes, holds: bool, height: int) -> None:
        if ended := self._now.pop((cause, account), None):
            ended.last = height
        if holds:
            self.history.append(InForce(cause, account, height))
            self._now[cause, account] = self.history[-1]

    def stop(self, intent: Intent, supply: int, *, needs_permit: bool) -> bool:
        over = self._ceiling is not None and supply + intent.minted > self._ceiling
        unpermitted = needs_permit and intent.account not in self.permits
        return (
            ("FROZEN", intent.account) in self._now
            or (over and intent.minted > 0)
            or (unpermitted and ("NO_PERMIT", EVERYONE) in self._now)
        )

    def held_since(self, cause: str, account: bytes, height: int) -> bool:
        return any(
            each.cause == cause and each.account in (account, EVERYONE) and each.last >= height
            for each in self.history
        )
