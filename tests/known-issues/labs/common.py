"""What every script shares, and how it gives its verdict."""

import contextlib
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

SOURCE = Path(__file__).resolve().parents[3]
CONTROL = "--control" in sys.argv
BEGAN = time.monotonic()


class SetupError(Exception):
    """A step that has to work did not."""


class MissedError(Exception):
    """The trigger did not come about, or the machine was too slow to judge."""


def need(value, why):
    if not value:
        raise SetupError(why)
    return value


def came_about(value, why):
    """For a step that a race or a busy machine can spoil."""
    if not value:
        raise MissedError(why)
    return value


def say(*words):
    print(f"[{time.monotonic() - BEGAN:5.1f}]", *words, flush=True)


def copy(source, target):
    shutil.rmtree(target, ignore_errors=True)
    return shutil.copytree(source, target, symlinks=True)


def own_namespaces():
    """Starts the script again where its links and mounts are its own."""
    if not os.environ.get("IN_OWN_NETWORK"):
        os.environ["IN_OWN_NETWORK"] = "1"
        os.execvp("unshare", ["unshare", "--net", "--mount", sys.executable, *sys.argv])
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)


def conclude(play, close=lambda: None):
    """`play` gives whether the bug showed, and what it saw. The verdict is the last line."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        shown, seen = play()
        code, line = (1, f"BUG: {seen}") if shown else (0, f"RIGHT: {seen}")
    except MissedError as why:
        code, line = 3, f"MISSED: {why}"
    except BaseException as error:
        traceback.print_exc()
        code, line = 2, f"BROKEN: {error!r}"[:600]
    with contextlib.suppress(OSError):
        close()
    print(" ".join(line.split()), flush=True)
    os._exit(code)


def unless_right(is_right, seen):
    return not is_right, seen
