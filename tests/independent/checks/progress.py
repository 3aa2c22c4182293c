"""The promises that something will happen, and soon, unless a fault excuses it."""

import math
from bisect import bisect_right
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise, takewhile

from tally.v1 import public_pb2 as api

from checks.decoded import Decoded
from checks.faults import Faults, Period
from checks.findings import Check, Findings
from checks.replay import Chain
from checks.timing import CLOCK_RATE_TOLERANCE
from protocol.headers import Genesis
from protocol.transactions import Intent, intent_id
from record import ACCEPTED_ALONE_SECONDS, LEFT_ALONE, PHONE, PULSE, Attempt

PROMPT_SECONDS = 5
LONGEST_REST_SECONDS = 16
"""For how long a gateway that is well again may still send wallets away."""
ENOUGH_JOBS = 10


def calls_by_wallet(
    scenario: str, attempts: list[Attempt], exchanges: list[Decoded]
) -> list[list[Decoded]]:
    owners = {
        each.intent: Intent.decode(each.intent).account
        for each in attempts
        if each.scenario == scenario
    }
    calls = defaultdict(list)
    for each in exchanges:
        if each.intent in owners:
            calls[owners[each.intent]].append(each)
    return list(calls.values())


def gaps(calls: list[Decoded], marks: list[Decoded], periods: list[Period]) -> Iterator[Period]:
    """The parts of `periods`, while the wallet was calling, that lie between two marks."""
    first = min(each.exchange.sent for each in calls)
    last = max(each.exchange.ended for each in calls)
    times = sorted(each.exchange.ended for each in marks)
    for start, end in periods:
        start, end = max(start, first), min(end, last)
        if start < end:
            yield from pairwise([start, *(at for at in times if start < at < end), end])


def check_payments_go_on(
    attempts: list[Attempt], exchanges: list[Decoded], faults: Faults, findings: Findings
) -> None:
    """Each wallet is judged by itself, so that one gateway's receipts excuse no other."""

    def longest(check: Check, calls: list[Decoded], among: list[Period], limit: float) -> float:
        for sooner, later in among:
            if later - sooner > limit:
                wallet, date = calls[0].exchange.server, sooner + faults.unix_at_zero
                findings.add(check, f"at {wallet}: {later - sooner:.1f} s from {date:.1f}")
        return round(max((later - sooner for sooner, later in among), default=0), 2)

    def receipts(calls: list[Decoded]) -> list[Decoded]:
        return [each for each in calls if each.reply.outcome.HasField("committed")]

    phones, held, checked = {}, {}, []
    for calls in calls_by_wallet(PHONE, attempts, exchanges):
        waits = list(gaps(calls, receipts(calls), faults.enough_well()))
        checked.append(sum(later - sooner for sooner, later in waits))
        gateway = calls[0].exchange.server
        phones[gateway] = longest(Check.PAYMENTS_GO_ON, calls, waits, PROMPT_SECONDS)
    for calls in calls_by_wallet(PULSE, attempts, exchanges):
        gateway = calls[0].exchange.server
        well, paid = faults.enough_well(gateway), receipts(calls)
        sent_away = [each for each in calls if each.reply.refusal.cause == api.Refusal.UNAVAILABLE]
        waits = list(gaps(calls, paid + sent_away, well))
        held[gateway] = longest(Check.GATEWAY_SERVES, calls, waits, PROMPT_SECONDS)
        unpaid = list(gaps(calls, paid, well))
        longest(Check.GATEWAY_SERVES, calls, unpaid, LONGEST_REST_SECONDS + PROMPT_SECONDS)
    findings.figures["payments_go_on"] = {
        "checked_s": round(min(checked, default=0)),
        "longest_gap_s": dict(sorted(phones.items())),
        "longest_hold_s": dict(sorted(held.items())),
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
    jobs: dict[bytes, list[Decoded]] = {
        attempt.intent: [] for attempt in attempts if attempt.scenario == LEFT_ALONE
    }
    for each in exchanges:
        if each.intent in jobs:
            jobs[each.intent].append(each)

    def late(job: Decoded, due: float) -> bool:
        done = chain.committed.get(intent_id(genesis.network, job.intent))
        return not done or seen[done.height] > due

    well = faults.enough_well()

    def due_after(since: float) -> float:
        dues = ((max(start, since) + PROMPT_SECONDS, end) for start, end in well)
        return next((due for due, end in dues if due <= end), math.inf)

    kinds = "accepted", "accepted_at_a_lost_gateway", "accepted_on_disk", "unanswered", "lost"
    counts = dict.fromkeys((*kinds, "open_at_a_kill"), 0)
    for job, *later in filter(None, jobs.values()):
        sent, ended = job.exchange.sent, job.exchange.ended
        if job.asked != "prove" or job.answered == "refusal":
            continue
        alone = [job, *takewhile(lambda each: each.asked == "get_outcome", later)]
        if accepted := [each for each in alone if each.reply.outcome.HasField("accepted")]:
            since = accepted[0].exchange.ended
            due = due_after(since)
            hit = faults.gateways_hit(sent, due)
            bereft = job.exchange.server in hit
            kind = "accepted_at_a_lost_gateway" if bereft else "accepted"
            if not faults.spare_a_standby(hit):
                # Its standby may have failed too, so it waits for its gateway's journal.
                kind, due = (
                    "accepted_on_disk",
                    due_after(max(since, faults.gateways_back(sent, due))),
                )
                if not faults.spare_a_standby(faults.gateways_hit(due - PROMPT_SECONDS + 0.1, due)):
                    continue
            if due <= sent + ACCEPTED_ALONE_SECONDS:
                counts[kind] += 1
                killed = faults.killed_at(job.exchange.server, since)
                counts["open_at_a_kill"] += killed < due and late(job, killed)
                if late(job, due):
                    findings.add(Check.ACCEPTED_OUTLIVES if bereft else Check.JOB_GOES_ON, str(job))
        elif not job.answered and faults.calm(sent, ended + PROMPT_SECONDS):
            counts["unanswered"] += 1
            counts["lost"] += late(job, ended + PROMPT_SECONDS)
    # Without `accepted`, one job may have been refused or never have arrived. Most cannot have.
    lost, unanswered = counts["lost"], counts["unanswered"]
    if unanswered >= ENOUGH_JOBS and 2 * lost > unanswered:
        findings.add(Check.JOB_GOES_ON, f"{lost} of {unanswered} jobs ended with their calls")
    findings.figures["jobs_left_alone"] = counts


def check_subscriptions(
    chain: Chain, exchanges: list[Decoded], seen: list[float], faults: Faults, findings: Findings
) -> None:
    ends = [header.end_position() for header in chain.headers]
    checked = 0
    for each in exchanges:
        asked, answer = each.call.get_notes, each.reply.notes
        sent, ended = each.exchange.sent, each.exchange.ended
        if not asked.wait_ms or each.answered == "refusal":
            continue
        if not faults.can_serve(each.exchange.server, sent, ended):
            continue
        checked += 1
        due = (at for at in chain.mailboxes[asked.tag] if at >= asked.from_position)
        came = next((seen[bisect_right(ends, position)] for position in due), math.inf)
        empty = each.answered and not answer.notes and not answer.more
        if ended - max(came, sent) > PROMPT_SECONDS:
            findings.add(
                Check.SUBSCRIPTION,
                f"{each}, took {ended - sent:.1f} s, to {ended - came:.1f} s past its note",
            )
        elif empty and ended - sent < (1 - CLOCK_RATE_TOLERANCE) * asked.wait_ms / 1000:
            findings.add(Check.SUBSCRIPTION, f"{each}, empty after {ended - sent:.1f} s")
    findings.figures["subscriptions"] = checked
