"""The promises about time, by the client's own clock: no server's clock is believed."""

import math
from itertools import accumulate, pairwise

from checks.answers import Decoded
from checks.findings import Check, Findings
from checks.replay import Chain
from protocol.headers import Genesis
from protocol.transactions import transaction_id

STALEST_SECONDS = 10
"""What the docs' "a few seconds old" is taken to allow."""
CLOCK_RATE_TOLERANCE = 0.01


def first_seen(exchanges: list[Decoded], blocks: int) -> list[float]:
    """For each height and one more, a time by which that block was certainly sealed."""
    seen = [math.inf] * (blocks + 1)
    for each in exchanges:
        if each.height is not None and each.height < blocks:
            seen[each.height] = min(seen[each.height], each.exchange.ended)
    return list(accumulate(reversed(seen), min))[::-1]


def check_freshness(exchanges: list[Decoded], seen: list[float], findings: Findings) -> None:
    stalest = 0.0
    for each in exchanges:
        # A final outcome holds at any height, so only reads can be stale.
        if each.height is not None and each.height + 1 < len(seen) and not each.statement:
            age = each.exchange.sent - seen[each.height + 1]
            stalest = max(stalest, age)
            if age > STALEST_SECONDS:
                findings.add(Check.FRESH, f"{each}, {age:.1f} s after a later block was seen")
    findings.figures["stalest_answer_s"] = round(stalest, 2)


def check_pace(
    genesis: Genesis, chain: Chain, exchanges: list[Decoded], seen: list[float], findings: Findings
) -> None:
    """A block was sealed after its transactions were first sent, and each later one after that."""
    sealed_after = [-math.inf] * len(seen)
    first_sent: dict[bytes, float] = {}
    for each in exchanges:
        if each.statement:
            sent = each.exchange.sent
            first_sent[each.statement] = min(sent, first_sent.get(each.statement, sent))
    for statement, sent in first_sent.items():
        if done := chain.committed.get(transaction_id(genesis.network, statement)):
            sealed_after[done.height] = max(sealed_after[done.height], sent)

    interval = genesis.block_interval_ms / 1000 * (1 - CLOCK_RATE_TOLERANCE)
    earliest = -math.inf
    for height, (after, by) in enumerate(zip(sealed_after, seen, strict=True)):
        earliest = max(earliest + interval, after)
        if by < earliest:
            findings.add(Check.BLOCK_PACE, f"block {height} came {earliest - by:.3f} s too soon")
            earliest = after


def check_timing(
    genesis: Genesis, chain: Chain, exchanges: list[Decoded], findings: Findings
) -> None:
    seen = first_seen(exchanges, len(chain.headers))
    check_freshness(exchanges, seen, findings)
    check_pace(genesis, chain, exchanges, seen, findings)
    gaps = [later - sooner for sooner, later in pairwise(seen) if later < math.inf]
    findings.figures["longest_stall_s"] = round(max(gaps, default=0), 2)
