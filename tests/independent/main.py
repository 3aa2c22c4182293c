"""Checks a Tally network's promises from outside. README.md says how to run it."""

import argparse
import asyncio
import gc
import json
import sys
from pathlib import Path

from checks.excerpt import excerpt
from checks.findings import Findings
from checks.replay import replay
from checks.verdict import check_record
from client.run import MOST_HOUSEHOLDS, Options, run
from record import Record, Setting, read_blocks, read_funded

NEVER = 1 << 30


def judge(folder: Path, *, follow: bool, processes: int) -> Findings:
    setting, findings = Setting.load(folder), Findings()
    blocks = read_blocks(folder, follow=follow)
    if setting.is_excerpt:
        headers, record = list(blocks), Record.load(folder)
        chain = excerpt(setting, headers, record.histories, findings)
    else:
        chain = replay(setting, read_funded(folder), blocks, findings, processes.bit_length() - 1)
        record = Record.load(folder)
    check_record(setting, chain, record, findings)
    return findings


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="use a new test network, and record its answers")
    record.add_argument("--network", type=Path, required=True, help="as `tally init` made it")
    record.add_argument("--out", type=Path, required=True, help="a new folder for the record")
    record.add_argument("--seconds", type=float, default=60)
    record.add_argument("--households", type=int, default=100, help="pairs of wallets")
    record.add_argument("--seed", type=int, default=0)
    record.add_argument("--patience", type=float, default=120, help="seconds allowed for closing")
    record.add_argument("--excerpt", action="store_true", help="copy nobody else's transactions")
    record.add_argument("--gateways-in-a-zone", type=int, help="call only so many of each zone")
    check = commands.add_parser("judge", help="hold a record against the promises")
    check.add_argument("folder", type=Path)
    check.add_argument("--follow", action="store_true", help="keep up with a run until it ends")
    check.add_argument("--processes", type=int, choices=[1, 2, 4, 8, 16], default=4)
    given = vars(parser.parse_args())

    if given.pop("command") == "record":
        if not 1 <= given["households"] <= MOST_HOUSEHOLDS:
            parser.error(f"--households is from 1 to {MOST_HOUSEHOLDS}")
        # A full collection walks every wallet's history, and would stop the client for seconds.
        young, middle, _ = gc.get_threshold()
        gc.set_threshold(young, middle, NEVER)
        asyncio.run(run(Options(**given)))
        return 0
    gc.disable()  # The replay holds millions of objects and makes no cycles.
    findings = judge(**given)
    print(json.dumps({"checked": findings.figures, "violations": findings.violations()}, indent=1))
    return 1 if findings.counts else 0


if __name__ == "__main__":
    sys.exit(main())
