"""Ways to lose blocks, by the steps of docs/operations.md."""

import shutil
import signal
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.network import Network
from harness.program import tally, until


@contextmanager
def rolled_back(net: Network) -> Iterator[None]:
    """Afterwards the replicas run from snapshots of their whole folders, taken before."""
    replicas = net.all("replica")
    net.kill(*replicas)
    for replica in replicas:
        shutil.copytree(net.folder / replica, net.scratch / replica)
    net.start().ready()
    yield
    net.kill(*net.running)
    for replica in replicas:
        shutil.rmtree(net.folder / replica)
        (net.scratch / replica).rename(net.folder / replica)
    net.start()


@contextmanager
def restored(net: Network) -> Iterator[None]:
    """Afterwards the replicas run from a backup that was saved before, and wait for a resume."""
    store = f"--store={net.scratch}/saved"
    time.sleep(1)  # So that this replica has every block so far.
    net.signal(signal.SIGTERM, "replica-0")
    net.running.pop("replica-0").wait()
    tally("backup", "save", f"--dir={net.folder}/replica-0", store)
    net.start().ready()
    yield
    net.kill(*net.running)
    for replica in net.all("replica"):
        shutil.rmtree(net.folder / replica / "data")
        tally("backup", "restore", f"--dir={net.folder / replica}", store)
    net.start()


def resume(net: Network, folder: Path) -> None:
    until(lambda: tally("backup", "resume", f"--dir={folder}", check=False).returncode == 0)
    net.ready()
