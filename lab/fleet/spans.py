"""Reads the machines' samples, and says what changed between two seconds of a run."""

import contextlib
import gzip
import json
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any

from samples import FILE

Sample = dict[str, Any]


@dataclass(frozen=True)
class Span:
    """One machine's samples. There are at least two."""

    name: str
    samples: list[Sample]

    @property
    def last(self) -> Sample:
        return self.samples[-1]

    def rates(self, *keys: str) -> dict[str, float]:
        """How much each total under those keys grew in a second. One that fell began again at 0."""
        rows = [(it["at"], row) for it in self.samples if (row := dig(it, keys))]
        growth: dict[str, float] = {}
        for (_, before), (_, after) in pairwise(rows):
            for name, value in after.items():
                gain = value - before.get(name, 0)
                growth[name] = growth.get(name, 0) + (value if gain < 0 else gain)
        return {name: gain / (rows[-1][0] - rows[0][0]) for name, gain in growth.items()}

    def cores_by_node(self) -> dict[str, dict[str, float]]:
        """The cores that each node used or waited for, over all of its processes."""
        cores: dict[str, dict[str, float]] = {}
        for before, after in pairwise(self.samples):
            for process, times in after["processes"].items():
                node = cores.setdefault(process.partition(" ")[0], {})
                for name, time in times.items():
                    # A thread that ends takes its wait for a core with it.
                    gain = max(0, time - before["processes"].get(process, {}).get(name, time))
                    node[name] = node.get(name, 0) + gain / self.seconds
        return cores

    def seconds_down(self, node: str) -> int:
        """The samples in which the node was not ready, or did not answer."""
        return sum(not dig(it, ("metrics", node)).get("ready") for it in self.samples)

    @property
    def seconds(self) -> float:
        return float(self.last["at"] - self.samples[0]["at"])


def dig(sample: Sample, keys: tuple[str, ...]) -> dict[str, Any]:
    for key in keys:
        sample = sample.get(key, {})
    return sample


def total(rows: list[dict[str, float]]) -> dict[str, float]:
    sums: dict[str, float] = {}
    for row in rows:
        for name, value in row.items():
            sums[name] = sums.get(name, 0) + value
    return sums


def read(folder: Path, start: float, begin: int, end: int) -> list[Span]:
    """`folder` is one machine's, or holds those of several. `start` is the run's, in Unix time."""
    spans = []
    for path in sorted(folder.rglob(FILE), key=lambda it: (len(str(it)), it)):
        samples = []
        # The file has no end while its writer runs.
        with contextlib.suppress(EOFError), gzip.open(path, "rt") as lines:
            for sample in map(json.loads, lines):
                if begin - 0.5 <= sample["at"] - start < end + 0.5:
                    samples.append(sample)
        if len(samples) > 1:
            spans.append(Span(path.parent.name, samples))
    if not spans:
        raise SystemExit(f"{folder} has no two samples of a machine from {begin} to {end} s")
    return spans
