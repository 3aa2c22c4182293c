"""The evening peak, with a flood of reads and impatient phones, and most provers pause for 8 s.
The control pauses none. It needs 32 quiet cores."""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path

from labs.common import came_about, conclude, need

WORKLOAD = """seed = 5
wallets = 3000000
rate = [[0, 4000], [12, 10000], [50, 10000]]
claim = [[0.8, 0, 3]]
rtt_ms = [50, 200]
reads_per_payment = 28
give_up_s = 20
impatient = [0.6, 250]
duplicate_share = 0.25
provers = [1000, 1000, 1000]
slots_per_prover = 5
"""
FAULT = 'fault = [{ at_s = 20, role = "provers", action = "pause", share = 0.75, for_s = 8 }]\n'


def case(folder):
    workload, out = Path(folder, "load.toml"), Path(folder, "out")
    workload.write_text(WORKLOAD + FAULT * ("--control" not in sys.argv))
    run = subprocess.run(
        [os.environ["TALLY"], "bench", workload, "--out", out], capture_output=True, text=True
    )
    print(run.stdout, run.stderr)
    need((out / "audit.json").exists(), "the benchmark did not finish")
    came_about("run valid" in run.stdout, "the run was not valid")
    broken = {
        name: count
        for name, count in json.loads((out / "audit.json").read_text())["violations"].items()
        if count
    }
    return broken, f"the audit of a valid run found {broken or 'nothing'}"


scratch = tempfile.TemporaryDirectory()
conclude(lambda: case(scratch.name), scratch.cleanup)
