"""Runs the program under test."""

import json
import os
import subprocess
import time
from collections.abc import Callable, Sequence
from typing import Any, TypeVar

TALLY = os.environ["TALLY"]
PATIENCE_S = 120
"""For steps that only set a case up, on a machine that may be busy."""

T = TypeVar("T")


def tally(
    *words: object, stdin: str = "", check: bool = True, program: Sequence[str] = (TALLY,)
) -> subprocess.CompletedProcess[str]:
    done = subprocess.run([*program, *map(str, words)], input=stdin, capture_output=True, text=True)
    assert not check or done.returncode == 0, done
    return done


def json_lines(text: str) -> list[Any]:
    return [json.loads(line) for line in text.splitlines()]


def within(seconds: float, look: Callable[[], T]) -> T:
    """The first true value, or else the last."""
    deadline = time.monotonic() + seconds
    while not (value := look()) and time.monotonic() < deadline:
        time.sleep(0.1)
    return value


def until(look: Callable[[], T]) -> T:
    value = within(PATIENCE_S, look)
    assert value, f"waited {PATIENCE_S} s"
    return value
