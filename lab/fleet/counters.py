"""What Linux counts of a machine, and of the processes of one run. Times are totals in seconds."""

import contextlib
import os
import shutil
from collections import Counter
from dataclasses import dataclass
from pathlib import Path

TICK_S = 1 / os.sysconf("SC_CLK_TCK")
LOAD = "load"
PROTOCOL_COUNTERS = {
    "Udp": ("RcvbufErrors",),
    "Tcp": ("RetransSegs", "PassiveOpens", "CurrEstab"),
}


@dataclass(frozen=True)
class Process:
    """`node` is its name in the run, such as gateway-3. It is empty for any other process."""

    path: Path
    command: str
    node: str


def machine(disk: Path) -> dict[str, float]:
    ticks = [int(word) * TICK_S for word in Path("/proc/stat").read_text().split()[1:9]]
    idle, stolen = ticks[3] + ticks[4], ticks[7]
    rows = [line.replace(":", "").split() for line in lines("/proc/net/snmp")]
    tables = {
        names[0]: dict(zip(names, values, strict=True))
        for names, values in zip(rows[::2], rows[1::2], strict=True)
    }
    free_kb = int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0])
    # The busiest disk counts, since a volume's time is also its device's.
    disks = [line.split() for line in lines("/proc/diskstats")]
    return {
        "busy": round(sum(ticks) - idle - stolen, 2),
        "idle": round(idle, 2),
        "stolen": round(stolen, 2),
        "disk_busy": max((int(it[12]) for it in disks), default=0) / 1000,
        "free_mb": free_kb >> 10,
        "disk_free_mb": shutil.disk_usage(disk).free >> 20,
        **{it: int(tables[table][it]) for table, its in PROTOCOL_COUNTERS.items() for it in its},
    }


def interfaces() -> dict[str, dict[str, int]]:
    """The bytes that each has received and sent."""
    rows = [line.replace(":", " ").split() for line in lines("/proc/net/dev")[2:]]
    return {way: {it[0]: int(it[at]) for it in rows} for way, at in (("received", 1), ("sent", 9))}


def processes(program: Path, net: Path) -> list[Process]:
    """Those of the run are `program` with a folder in `net`, and the load's helpers."""
    found, parents, nodes = [], {}, {}
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            first, *words = (path / "cmdline").read_text(errors="replace").split("\0")
            if not words:
                continue
            is_tally = first == str(program)
            folders = [it for it in map(Path, words) if it.is_relative_to(net)]
            if is_tally and folders:
                nodes[path.name] = LOAD if words[0] == "bench" else folders[0].name
            parents[path] = stat(path)[1][1]
            found.append((path, f"tally {words[0]}" if is_tally else Path(first).name))
    return [
        Process(path, command, nodes.get(path.name) or nodes.get(parents[path], ""))
        for path, command in found
    ]


def threads(running: list[Process]) -> dict[str, float]:
    """The CPU time of all threads, by their command and their name."""
    ticks: Counter[str] = Counter()
    for process in running:
        with contextlib.suppress(OSError):
            for task in (process.path / "task").iterdir():
                name, fields = stat(task)
                ticks[f"{process.command}/{name}"] += int(fields[11]) + int(fields[12])
    return {name: round(count * TICK_S, 2) for name, count in ticks.items() if count}


def times(process: Process) -> dict[str, float]:
    """Its time in its own code, in the kernel, and waiting for a core. Empty once it ends."""
    try:
        fields = stat(process.path)[1]
        tasks = (process.path / "task").iterdir()
        waited_ns = sum(int((task / "schedstat").read_text().split()[1]) for task in tasks)
    except OSError:
        return {}
    return {
        "own": round(int(fields[11]) * TICK_S, 2),
        "kernel": round(int(fields[12]) * TICK_S, 2),
        "runnable": round(waited_ns / 1e9, 2),
    }


def stat(task: Path) -> tuple[str, list[str]]:
    name, _, fields = (task / "stat").read_text().partition("(")[2].rpartition(")")
    return name, fields.split()


def lines(path: str) -> list[str]:
    return Path(path).read_text().splitlines()
