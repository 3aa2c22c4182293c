"""Traces the benchmark's accepted payments that never committed. Only an outage excuses one."""

import csv
from collections import Counter
from pathlib import Path

from checks.faults import role
from record import Fault

UNEXPLAINED = "no outage"


def is_outage(fault: Fault, nodes: list[str]) -> bool:
    hit, there = Counter(map(role, fault.nodes)), Counter(map(role, nodes))
    lost_a_role = any(hit[each] == there[each] for each in ("gateway", "dispatcher", "prover"))
    return lost_a_role or 2 * hit["replica"] > there["replica"]


def trace(table: Path, start: float, give_up: float, outages: list[Fault]) -> Counter[str]:
    """Counts them by the last outage that began before they were given up."""
    causes: Counter[str] = Counter()
    with table.open() as rows:
        for row in csv.DictReader(rows):
            tap = start + int(row["tap_ms"]) / 1000
            met = [each for each in outages if each.start < tap + give_up and tap < each.end]
            causes[f"outage at {met[-1].start - start:.0f} s" if met else UNEXPLAINED] += 1
    return causes
