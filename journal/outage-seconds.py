#!/usr/bin/env python3
"""Prints chosen seconds of a benchmark's output side by side, in thousands: outage-seconds.py DIR 9 55-70"""

import csv
import sys

COLUMNS = {
    "com": "committed", "sent": "calls_sent", "sub": "submissions", "out": "outcome_calls", "acc": "account_reads",
    "box": "mailbox_reads", "ref": "refusals", "read": "reads_served", "tls": "handshakes", "p99": "p99_ms",
    "srv": "server_cpu_ms", "prv": "prover_cpu_ms", "gen": "cpu_ms",
}
LATE = ["phones_late_ms", "chores_late_ms", "servers_late_ms", "connections_late_ms"]


def thousands(text):
    value = float(text or 0) / 1000
    return f"{value:.0f}" if value >= 3 or value < 0.05 else f"{value:.1f}"


tables = [list(csv.DictReader(open(f"{sys.argv[1]}/{name}.csv"))) for name in ["seconds", "calls", "generator"]]
print("s", *COLUMNS, "late")
for span in sys.argv[2:]:
    ends = [int(it) for it in span.split("-")]
    for second in range(ends[0], ends[-1] + 1):
        row = {key: value for table in tables for key, value in table[second].items()}
        print(second, *(thousands(row[it]) for it in COLUMNS.values()), "/".join(row[it] for it in LATE))
