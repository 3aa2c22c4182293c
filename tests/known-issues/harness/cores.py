"""Shares out the cores among the cases that must have some to themselves."""

import contextlib
import fcntl
import os
import time
from collections.abc import Iterator
from pathlib import Path

CORES = sorted(os.sched_getaffinity(0))


@contextlib.contextmanager
def own_cores(count: int, locks: Path) -> Iterator[None]:
    """Waits for that many. One case gathers at a time, so two never wait for each other's."""
    with contextlib.ExitStack() as held:
        files = {core: held.enter_context((locks / f"core-{core}").open("w")) for core in CORES}
        own: set[int] = set()
        with (locks / "gathering").open("w") as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)
            while len(own) < count:
                time.sleep(0.1)
                for core, file in files.items():
                    if len(own) < count:
                        with contextlib.suppress(BlockingIOError):
                            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
                            own.add(core)
        os.sched_setaffinity(0, own)
        held.callback(os.sched_setaffinity, 0, CORES)
        yield
