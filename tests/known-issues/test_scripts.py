"""Runs each program in scripts/, and takes its last line for its verdict."""

import os
import subprocess
import sys
import tempfile
import tomllib
from pathlib import Path

import pytest

from harness.needs import APART, require
from harness.verdict import BugShownError, known

HERE = Path(__file__).parent
SCRIPTS = {"-".join(it.stem.split("-")[:2]): it for it in sorted(HERE.glob("scripts/*.py"))}
SETTINGS = tomllib.loads((HERE / "scripts.toml").read_text())
LIMIT_S = 1200
INSIDE = 'ip link set lo up; mount -t tmpfs none "$TMPDIR"; env --default-signal "$@"; exit'
"""The shell stays as the namespace's first process, which inherits the orphans."""


def case(bug: str) -> object:
    marks = [known(bug), pytest.mark.timeout(LIMIT_S + 60, func_only=True)]
    if cores := SETTINGS.get(bug, {}).get("cores"):
        marks.append(pytest.mark.cores(cores))
    if SETTINGS.get(bug, {}).get("is_long"):
        marks.append(pytest.mark.long)
    return pytest.param(bug, marks=marks)


def play(bug: str, libraries: list[Path], log: Path) -> int:
    env = {
        name: value
        for name, value in os.environ.items()
        if not name.lower().endswith("_proxy") and not name.startswith("AWS_")
    }
    env |= {"PYTHONPATH": os.pathsep.join(map(str, libraries)), "PYTHONUNBUFFERED": "1"}
    env |= {"GRPC_VERBOSITY": "NONE", "GRPC_ENABLE_FORK_SUPPORT": "0"}
    shell = "sh", "-ec", INSIDE, "sh"
    script = sys.executable, SCRIPTS[bug], *SETTINGS.get(bug, {}).get("options", [])
    # Some scripts run a node as another user, who must be able to reach its folder.
    with tempfile.TemporaryDirectory(dir="/tmp") as scratch, log.open("w") as out:
        return subprocess.run(
            [*APART, *shell, *script],
            env=env | {"TMPDIR": scratch},
            cwd=scratch,
            stdin=subprocess.DEVNULL,
            stdout=out,
            timeout=LIMIT_S,
        ).returncode


@pytest.mark.parametrize("bug", [case(bug) for bug in SCRIPTS])
def test_script(bug: str, pytestconfig: pytest.Config, tmp_path: Path) -> None:
    require("namespaces", *SETTINGS.get(bug, {}).get("needs", []))
    code = play(bug, pytestconfig.getini("pythonpath"), log := tmp_path / "output")
    print(output := log.read_text(errors="replace"))
    verdict, _, seen = output.rstrip().rpartition("\n")[2].partition(":")
    match code, verdict:
        case 1, "BUG":
            raise BugShownError(seen.strip())
        case 3, "MISSED":
            pytest.skip(f"{bug} could not be judged:{seen}")
    assert (code, verdict) == (0, "RIGHT"), f"no verdict:{seen}"
