"""Runs `tally bench` on a cluster of its own."""

import csv
from pathlib import Path

from harness.program import tally

EVENING = Path(__file__).parents[3] / "workloads/evening-peak.toml"


class Run:
    """The evening's workload with no bursts, and with `changes`, whose text is TOML."""

    def __init__(self, scratch: Path, *more: str, **changes: int | str | list[str]) -> None:
        self._out = scratch / "run"
        options = [f"--out={self._out}", "--set=bursts=[]", *more]
        for key, value in changes.items():
            text = f"[{', '.join(value)}]" if isinstance(value, list) else value
            options.append(f"--set={key}={text}")
        # It fails whenever its audit finds something, which is for the case to judge.
        done = tally("bench", EVENING, *options, check=False)
        assert (self._out / "summary.json").exists(), done

    def rows(self, table: str) -> list[dict[str, str]]:
        with (self._out / f"{table}.csv").open() as file:
            return list(csv.DictReader(file))
