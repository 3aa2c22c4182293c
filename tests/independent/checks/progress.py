"""The promises that something will happen, and soon, unless a fault excuses it."""

import math
from bisect import bisect_right
from itertools import pairwise

from checks.decoded import Decoded
from checks.faults import Faults
from checks.findings import Check, Findings
from checks.replay import Chain
from protocol.headers import Genesis
from protocol.transactions import intent_id
from record import LEFT_ALONE, PULSE, Attempt

PROMPT_SECONDS = 5
ENOUGH_JOBS = 10


def check_payments_go_on(
    attempts: list[Attempt], exchanges: list[Decoded], faults: Faults, findings: Findings
) -> None:
    pulses = {attempt.intent for attempt in attempts if attempt.scenario == PULSE}
    calls = [each for each in exchanges if each.intent in pulses]
    receipts = [each.exchange.ended for each in calls if each.reply.outcome.HasField("committed")]
    first = min((each.exchange.sent for each in calls), default=0)
    last = max((each.exchange.ended for each in calls), default=0)
    longest = checked = 0.0
    for start, end in faults.enough_well():
        start, end = max(start, first), min(end, last)
        if start >= end:
            continue
        checked += end - start
        for sooner, later in pairwise([start, *(at for at in receipts if start < at < end), end]):
            longest = max(longest, later - sooner)
            if later - sooner > PROMPT_SECONDS:
                date = sooner + faults.unix_at_zero
                findings.add(Check.PAYMENTS_GO_ON, f"{later - sooner:.1f} s from {date:.1f}")
    findings.figures["payments_go_on"] = {
        "checked_s": round(checked),
        "longest_gap_s": round(longest, 2),
        "slowest_replica_restart_s": round(faults.slowest_restart, 2),
    }


def check_jobs_go_on(
    genesis: Genesis,
    chain: Chain,
    attempts: list[Attempt],
    exchanges: list[Decoded],
    seen: list[float],
    faults: Faults,
    findings: Findings,
) -> None:
    """The client waits longer than this allows before it sends such a job again."""
    unheard = {attempt.intent for attempt in attempts if attempt.scenario == LEFT_ALONE}
    accepted_at = {
        each.intent: each.exchange.ended
        for each in reversed(exchanges)
        if each.reply.outcome.HasField("accepted")
    }
    checked = lost = 0
    for each in exchanges:
        if each.intent not in unheard:
            continue
        unheard.remove(each.intent)
        due = each.exchange.ended + PROMPT_SECONDS
        left = each.asked == "prove" and not each.answered
        if left and faults.calm(each.exchange.sent, due):
            checked += 1
            done = chain.committed.get(intent_id(genesis.network, each.intent))
            if not done or seen[done.height] > due:
                lost += 1
                if accepted_at.get(each.intent, math.inf) < due:
                    findings.add(Check.JOB_GOES_ON, str(each))
    # Without `accepted`, one job may have been refused or never have arrived. Most cannot have.
    if checked >= ENOUGH_JOBS and 2 * lost > checked:
        findings.add(Check.JOB_GOES_ON, f"{lost} of {checked} jobs ended with their calls")
    findings.figures["jobs_left_alone"] = {"checked": checked, "not_committed": lost}


def check_subscriptions(
    chain: Chain, exchanges: list[Decoded], seen: list[float], faults: Faults, findings: Findings
) -> None:
    ends = [header.end_position() for header in chain.headers]
    checked = 0
    for each in exchanges:
        asked, answer = each.call.get_notes, each.reply.notes
        sent, ended = each.exchange.sent, each.exchange.ended
        if not asked.wait_ms or each.answered == "refusal" or not faults.calm(sent, ended):
            continue
        checked += 1
        due = (at for at in chain.mailboxes[asked.tag] if at >= asked.from_position)
        came = next((seen[bisect_right(ends, position)] for position in due), math.inf)
        empty = each.answered and not answer.notes and not answer.more
        if ended - max(came, sent) > PROMPT_SECONDS:
            findings.add(Check.SUBSCRIPTION, f"{each}, held {ended - came:.1f} s past its note")
        elif empty and ended - sent < 0.9 * asked.wait_ms / 1000:
            findings.add(Check.SUBSCRIPTION, f"{each}, empty after {ended - sent:.1f} s")
    findings.figures["subscriptions"] = checked
