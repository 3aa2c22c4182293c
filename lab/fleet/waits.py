"""Quantiles of waits, as measured and at the least."""

import csv
import math
from collections.abc import Iterable
from itertools import product
from pathlib import Path
from statistics import NormalDist

PROOF_MS = 200
BLOCK_MS = 125
# So many waits lie between a low and a high bound, in ms.
Buckets = dict[tuple[float, float], float]


def quantile(buckets: Buckets, share: float) -> float:
    """It takes a bucket's waits to be spread evenly. With no waits it is not a number."""
    wanted = share * sum(buckets.values())
    for (low, high), count in sorted(buckets.items()):
        if count and wanted <= count:
            return high if high == math.inf else low + (high - low) * wanted / count
        wanted -= count
    return math.nan


def of_histogram(rates: dict[str, float], histogram: str) -> Buckets:
    bounds = {name: name.split()[2:] for name in rates if name.startswith(f"{histogram} bucket ")}
    return {(float(lo) * 1000, float(hi) * 1000): rates[it] for it, (lo, hi) in bounds.items()}


def mean(rates: dict[str, float], histogram: str) -> float | None:
    name, brace, labels = histogram.partition("{")
    count = rates.get(f"{name}_count{brace}{labels}")
    return rates.get(f"{name}_sum{brace}{labels}", 0) / count * 1000 if count else None


def of_taps(path: Path, begin: int, end: int) -> dict[str, dict[str, Buckets]]:
    """From waits.csv or notices.csv, by the kind of phone and then by the generator's part.

    A tap that was never paid waits for ever.
    """
    kinds: dict[str, dict[str, Buckets]] = {}
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            if begin <= int(row["second"]) < end:
                wait = float(row["wait_ms"] or math.inf)
                buckets = kinds.setdefault(row["phones"], {}).setdefault(row["part"], {})
                buckets[wait, wait] = buckets.get((wait, wait), 0) + int(row["count"])
    return kinds


def together(parts: Iterable[Buckets]) -> Buckets:
    total: Buckets = {}
    for buckets in parts:
        for bounds, count in buckets.items():
            total[bounds] = total.get(bounds, 0) + count
    return total


def least(rtt_ms: list[float], majority_ms: float) -> Buckets:
    """A phone's round trip, a proof, an even wait for the next block, and a majority's answer."""
    (median, p99), normal, steps = rtt_ms, NormalDist(), 500
    shares = [(step + 0.5) / steps for step in range(steps)]
    spread = math.log(p99 / median) / normal.inv_cdf(0.99) if median else 0
    trips = [median * math.exp(spread * normal.inv_cdf(share)) for share in shares]
    buckets: Buckets = {}
    for trip, share in product(trips, shares):
        wait = round(trip + PROOF_MS + BLOCK_MS * share + majority_ms)
        buckets[wait, wait] = buckets.get((wait, wait), 0) + 1
    return buckets
