#!/usr/bin/env python3
"""The fleet's pool is a published list of prover nodes. Each hosting machine runs its share.

As a command, this is the scaler's provider: `pool.py LIST start|list|stop NAME...`.
"""

import fcntl
import json
import random
import subprocess
import sys
import time
from pathlib import Path

from files import fetch, publish
from layout import Fleet, Machine

LIST = "pool.json"
JOIN_DELAY_S = (120, 180)


def begin(path: Path, count: int) -> None:
    """The list says when each node boots. These first ones are not the scaler's."""
    publish(path, json.dumps({f"fixed-{number}": 0 for number in range(count)}))


def host(fleet: Fleet, me: Machine, command: list[str], copy: Path) -> None:
    hosts, running = fleet.of("prover"), set[str]()
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.DEVNULL, text=True)
    while process.poll() is None:
        boots = json.loads(fetch(fleet.operator.host, LIST, copy).read_text())
        mine = (name for name in boots if hosts[int(name.partition("-")[2]) % len(hosts)] == me)
        wanted = {name for name in mine if boots[name] <= time.time()}
        orders = [f"start {name}\n" for name in wanted - running] + [
            f"kill {name}\n" for name in running - wanted
        ]
        print(*orders, sep="", end="", file=process.stdin, flush=True)
        running = wanted
        time.sleep(2)


def provide(path: Path, verb: str, names: list[str]) -> None:
    with path.with_suffix(".lock").open("w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        boots = json.loads(path.read_text())
        for name in names:
            if verb == "start":
                boots.setdefault(name, time.time() + random.uniform(*JOIN_DELAY_S))
            else:
                boots.pop(name, None)
        publish(path, json.dumps(boots))
    if verb == "list":
        print(*boots)


if __name__ == "__main__":
    provide(Path(sys.argv[1]), sys.argv[2], sys.argv[3:])
