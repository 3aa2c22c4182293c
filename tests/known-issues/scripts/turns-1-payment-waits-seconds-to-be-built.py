"""Two seeds of the simulation, in which a payment has no receipt in time while one machine
limps. A change to any state machine changes what a seed does, so others may have to be searched
for. It has no control."""

import os
import subprocess
from pathlib import Path

from labs.common import came_about, conclude, need


def case():
    program = Path(os.environ["TALLY"]).with_name("tally-sim")
    came_about(program.exists(), "tally-sim is not built")
    runs = [
        subprocess.run([program, f"--seed={seed}"], capture_output=True, text=True)
        for seed in (102, 106)
    ]
    said = "".join(it.stdout + it.stderr for it in runs)
    need(said.count("seeds passed") == len(runs), said)
    failures = [it for it in said.splitlines() if " failed: " in it]
    late = [it for it in failures if "has no receipt" in it]
    need(late == failures, f"a seed fails in another way: {failures}")
    return late, "; ".join(late) or "both seeds pass"


conclude(case)
