"""The promises about time, by the client's own clock: no server's clock is believed."""

import math
from itertools import accumulate, pairwise

from checks.decoded import Decoded
from checks.faults import Faults, role
from checks.findings import Check, Findings
from checks.replay import Chain
from protocol.headers import Genesis
from protocol.transactions import MAX_LIFETIME, intent_id

STALEST_SECONDS = {"replica": 1.5, "gateway": 1.5 + 1}
"""A gateway may rely for 1 s on what a replica told it."""
CHAIN_CLOCK_SECONDS = 2
"""How far the chain clock may stray over a run. The docs give no figure."""
LEAP_MS = 1 << 40
CLOCK_RATE_TOLERANCE = 0.01
BLOCK_TIME_SECONDS = 60 + 2
"""The docs' minute, and what the client's clock may differ from a right one."""


def first_seen(exchanges: list[Decoded], blocks: int) -> list[float]:
    """For each height and one more, a time by which that block was certainly closed."""
    seen = [math.inf] * (blocks + 1)
    for each in exchanges:
        if each.height is not None and each.height < blocks:
            seen[each.height] = min(seen[each.height], each.exchange.ended)
    return list(accumulate(reversed(seen), min))[::-1]


def check_freshness(exchanges: list[Decoded], seen: list[float], findings: Findings) -> None:
    stalest = 0.0
    for each in exchanges:
        # A final outcome holds at any height, so only reads can be stale.
        if each.height is not None and each.height + 1 < len(seen) and not each.intent:
            age = each.exchange.sent - seen[each.height + 1]
            stalest = max(stalest, age)
            if age * (1 - CLOCK_RATE_TOLERANCE) > STALEST_SECONDS[role(each.exchange.server)]:
                findings.add(Check.FRESH, f"{each}, {age:.1f} s after a later block was seen")
    findings.figures["stalest_answer_s"] = round(stalest, 2)


def last_sent(genesis: Genesis, chain: Chain, exchanges: list[Decoded]) -> list[float]:
    """For each height and one more, when the last of that block's transactions was first sent."""
    closed_after = [-math.inf] * (len(chain.headers) + 1)
    first_sent: dict[bytes, float] = {}
    for each in exchanges:
        if each.intent:
            sent = each.exchange.sent
            first_sent[each.intent] = min(sent, first_sent.get(each.intent, sent))
    for intent, sent in first_sent.items():
        if done := chain.committed.get(intent_id(genesis.network, intent)):
            closed_after[done.height] = max(closed_after[done.height], sent)
    return closed_after


def promised_intervals(genesis: Genesis, chain: Chain) -> list[float]:
    """For each height, the seconds that must pass between the block before and that block."""
    stated = [header.interval_ms for header in chain.headers]
    return [
        max(genesis.shortest_interval_ms, *stated[max(height - MAX_LIFETIME, 0) : height], 0) / 1000
        if header.version > 1
        else genesis.block_interval_ms / 1000
        for height, header in enumerate(chain.headers)
    ]


def check_pace(
    intervals: list[float], closed_after: list[float], seen: list[float], findings: Findings
) -> None:
    earliest = -math.inf
    for height, (interval, after, by) in enumerate(
        zip(intervals, closed_after, seen, strict=False)
    ):
        earliest = max(earliest + interval * (1 - CLOCK_RATE_TOLERANCE), after)
        if by < earliest:
            findings.add(Check.BLOCK_PACE, f"block {height} came {earliest - by:.3f} s too soon")
            earliest = after


def check_chain_clock(
    chain: Chain, faults: Faults, closed_after: list[float], seen: list[float], findings: Findings
) -> None:
    """Each block bounds the chain clock's offset from the client's. One offset must fit all.

    A leap leaves an outage out, so the offset may fall there. It may never rise.
    """
    least, most, worst, leaps_before = -math.inf, math.inf, 0.0, 0
    for header, after, by in zip(chain.headers, accumulate(closed_after, max), seen, strict=False):
        leaps, measured_ms = divmod(header.clock_ms, LEAP_MS)
        clock = measured_ms / 1000
        if leaps > leaps_before:
            least, leaps_before = -math.inf, leaps
            if not faults.may_leap(after, by):
                findings.add(Check.CHAIN_CLOCK, f"block {header.height} leaps with no restart")
        least, most = max(least, clock - by), min(most, clock - after)
        if header.version == 1 or not header.height:
            least, most = -math.inf, math.inf
        worst = max(worst, least - most)
        if least - most > CHAIN_CLOCK_SECONDS:
            findings.add(Check.CHAIN_CLOCK, f"block {header.height}, by {least - most:.1f} s")
            least, most = clock - by, clock - after
    findings.figures["chain_clock_strayed_s"] = round(worst, 2)


def check_block_times(
    chain: Chain, faults: Faults, closed_after: list[float], seen: list[float], findings: Findings
) -> None:
    errors, misdated = [], 0
    for header, after, by in zip(chain.headers, accumulate(closed_after, max), seen, strict=False):
        stated = header.time_ms / 1000 - faults.unix_at_zero
        error = max(stated - by, after - stated, 0)
        if faults.most_clocks_wrong(after, by):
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
    genesis: Genesis,
    chain: Chain,
    exchanges: list[Decoded],
    seen: list[float],
    faults: Faults,
    findings: Findings,
) -> None:
    check_freshness(exchanges, seen, findings)
    closed_after = last_sent(genesis, chain, exchanges)
    check_pace(promised_intervals(genesis, chain), closed_after, seen, findings)
    check_chain_clock(chain, faults, closed_after, seen, findings)
    check_block_times(chain, faults, closed_after, seen, findings)
    gaps = [later - sooner for sooner, later in pairwise(seen) if later < math.inf]
    findings.figures["longest_stall_s"] = round(max(gaps, default=0), 2)
