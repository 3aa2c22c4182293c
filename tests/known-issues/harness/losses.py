"""Ways to lose blocks, by the steps of docs/recovery.md."""

import shutil
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from harness.network import Network
from harness.program import tally, until


@contextmanager
def rolled_back(net: Network, *folders: str) -> Iterator[None]:
    """Afterwards the network runs with these as they were before: by default, every node's own."""
    paths = [(net.folder / it, net.scratch / "snapshots" / it) for it in folders or net.nodes]
    net.kill(*net.running)
    for path, snapshot in paths:
        shutil.copytree(path, snapshot)
    net.start().ready()
    yield
    net.kill(*net.running)
    for path, snapshot in paths:
        shutil.rmtree(path)
        snapshot.rename(path)
    net.start()


def save(net: Network, *options: str) -> subprocess.CompletedProcess[str]:
    """Stops the first replica if it runs, and tries to save a backup of it."""
    if "replica-0" in net.running:
        time.sleep(1)  # So that it has every block so far.
        net.stop("replica-0")
    folders = f"--dir={net.folder}/replica-0", f"--store={net.scratch}/saved"
    return tally("backup", "save", *folders, *options, check=False)


def restore(net: Network) -> None:
    """Afterwards the replicas run from the newest saved backup, and wait for a resume."""
    net.kill(*net.running)
    for replica in net.all("replica"):
        shutil.rmtree(net.folder / replica / "data")
        tally("backup", "restore", f"--dir={net.folder / replica}", f"--store={net.scratch}/saved")
    net.start()


def resume(net: Network, folder: Path) -> None:
    until(
        lambda: (
            tally(
                "backup", "resume", "--give-up-backups", f"--dir={folder}", check=False
            ).returncode
            == 0
        )
    )
    net.ready()
