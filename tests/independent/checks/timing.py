"""The promises about time, by the client's own clock: no server's clock is believed."""

import math
from itertools import accumulate, pairwise

from checks.answers import Decoded
from checks.findings import Check, Findings
from checks.replay import Chain
from protocol.headers import Genesis
from protocol.transactions import transaction_id
from record import Clock

STALEST_SECONDS = 10
"""What the docs' "a few seconds old" is taken to allow."""
CLOCK_RATE_TOLERANCE = 0.01
BLOCK_TIME_SECONDS = 60 + 2
"""The docs' minute, and what the client's clock may differ from a right one."""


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


def last_sent(genesis: Genesis, chain: Chain, exchanges: list[Decoded]) -> list[float]:
    """For each height and one more, when the last of that block's transactions was first sent."""
    sealed_after = [-math.inf] * (len(chain.headers) + 1)
    first_sent: dict[bytes, float] = {}
    for each in exchanges:
        if each.statement:
            sent = each.exchange.sent
            first_sent[each.statement] = min(sent, first_sent.get(each.statement, sent))
    for statement, sent in first_sent.items():
        if done := chain.committed.get(transaction_id(genesis.network, statement)):
            sealed_after[done.height] = max(sealed_after[done.height], sent)
    return sealed_after


def check_pace(
    genesis: Genesis, sealed_after: list[float], seen: list[float], findings: Findings
) -> None:
    interval = genesis.block_interval_ms / 1000 * (1 - CLOCK_RATE_TOLERANCE)
    earliest = -math.inf
    for height, (after, by) in enumerate(zip(sealed_after, seen, strict=True)):
        earliest = max(earliest + interval, after)
        if by < earliest:
            findings.add(Check.BLOCK_PACE, f"block {height} came {earliest - by:.3f} s too soon")
            earliest = after


def check_block_times(
    chain: Chain, clock: Clock, sealed_after: list[float], seen: list[float], findings: Findings
) -> None:
    errors, misdated = [], 0
    for header, after, by in zip(chain.headers, accumulate(sealed_after, max), seen, strict=False):
        stated = header.time_ms / 1000 - clock.unix_at_zero
        error = max(stated - by, after - stated, 0)
        if any(start <= by and after <= end for start, end in clock.majority_wrong):
            misdated += error > BLOCK_TIME_SECONDS
        elif header.height:
            errors.append(error)
            if error > BLOCK_TIME_SECONDS:
                findings.add(Check.BLOCK_TIME, f"block {header.height}, by {error:.1f} s")
    findings.figures["block_times"] = {
        "checked": len(errors),
        "worst_error_s": round(max(errors, default=0), 2),
        "misdated_while_clocks_were_wrong": misdated,
    }


def check_timing(
    genesis: Genesis, chain: Chain, exchanges: list[Decoded], clock: Clock, findings: Findings
) -> None:
    seen = first_seen(exchanges, len(chain.headers))
    check_freshness(exchanges, seen, findings)
    sealed_after = last_sent(genesis, chain, exchanges)
    check_pace(genesis, sealed_after, seen, findings)
    check_block_times(chain, clock, sealed_after, seen, findings)
    gaps = [later - sooner for sooner, later in pairwise(seen) if later < math.inf]
    findings.figures["longest_stall_s"] = round(max(gaps, default=0), 2)
