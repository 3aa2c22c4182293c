"""Faults and refusals, on the live network that `../check` starts."""

import json
import os
import signal
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest
from tally_wallet import WalletError

# Half of a proof, so that the call's transaction is under way.
KILL_AFTER_SECONDS = 0.1


def operator(*arguments: str) -> str:
    command = [os.environ["TALLY"], *arguments, "--dir", os.environ["TALLY_NETWORK"]]
    return subprocess.check_output(command, text=True)


def leaders_process() -> int:
    """Waits until every node is well. `tally up` is their parent, and restarts one that ends."""
    nodes = json.loads(operator("status", "--json", "--wait", "120"))
    leader = next(it["node"] for it in nodes if it.get("leader"))
    for process in Path("/proc").glob("[0-9]*"):
        try:
            is_ours = f"PPid:\t{os.environ['TALLY_UP']}\n" in (process / "status").read_text()
            if is_ours and f"/{leader}\0" in (process / "cmdline").read_text():
                return int(process.name)
        except OSError:
            continue
    raise LookupError(f"{leader} has no process")


@contextmanager
def killing_the_leader() -> Iterator[None]:
    kill = threading.Timer(KILL_AFTER_SECONDS, os.kill, [leaders_process(), signal.SIGKILL])
    kill.start()
    yield
    kill.join()
    leaders_process()


@contextmanager
def refused(code: str) -> Iterator[None]:
    with pytest.raises(WalletError.Invalid) as raised:
        yield
    assert raised.value.code == code
