"""Runs the whole check on this machine, on the programs that TALLY and TALLY_OLD name."""

import argparse
import os
import signal
import subprocess
import sys
from pathlib import Path

from one_machine.run import check_network
from one_machine.shapes import SHAPES

UNSHARE = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child"]
"""When the first process in there ends, so do all the others, the links and the mounts."""


def main() -> int:
    parser = argparse.ArgumentParser(prog="one-machine", description=__doc__)
    parser.add_argument("--out", type=Path, required=True, help="gets a folder for each network")
    parser.add_argument("--networks", nargs="+", choices=SHAPES, default=["five", "changing"])
    parser.add_argument("--scale", type=float, help="of the load: 0.3, or 1 for peak, by default")
    parser.add_argument("--inside", choices=SHAPES, help=argparse.SUPPRESS)
    given = parser.parse_args()
    out, tally, old = given.out.resolve(), os.environ.get("TALLY"), os.environ.get("TALLY_OLD", "")
    if not tally or (not old and any(SHAPES[name].is_upgraded for name in given.networks)):
        parser.error("TALLY must name a release build, and TALLY_OLD one to upgrade from")
    if os.geteuid():
        parser.error("namespaces and mounts need root")

    if given.inside:
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        shape = SHAPES[given.inside]
        shape = shape.at_scale(given.scale or shape.scale)
        programs = os.path.abspath(tally), os.path.abspath(old)
        return 0 if check_network(shape, *programs, out / given.inside) else 1

    if any((out / name).exists() for name in given.networks):
        parser.error(f"{out} holds an earlier run")
    runs = {}
    for name in given.networks:
        (out / name).mkdir(parents=True)
        line = [*UNSHARE, sys.executable, "-m", "one_machine", *sys.argv[1:], f"--inside={name}"]
        with (out / name / "run.log").open("w") as log:
            runs[name] = subprocess.Popen(line, stdout=log, stderr=log)
    for name, run in runs.items():
        print(f"{name}: {'FAILED' if run.wait() else 'passed'}. See {out / name}")
        if (verdict := out / name / "verdict.json").exists():
            print(verdict.read_text())
    return 1 if any(run.returncode for run in runs.values()) else 0


if __name__ == "__main__":
    sys.exit(main())
