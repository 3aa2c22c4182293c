"""One short run with faults, whose record all the tests share."""

import os
import random
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

import pytest
from local_network import NODES, LocalNetwork

MAIN = Path(__file__).parent.parent / "main.py"
SEED = 1
SECONDS = 40


@dataclass(frozen=True)
class ShortRun:
    record: Path
    crashed: list[str]


@pytest.fixture(scope="session")
def short_run(tmp_path_factory: pytest.TempPathFactory) -> ShortRun:
    scratch = tmp_path_factory.mktemp("run")
    network, record = LocalNetwork(os.environ["TALLY"], scratch / "network"), scratch / "record"
    options = [f"--network={network.folder}", f"--out={record}", f"--seconds={SECONDS}"]
    try:
        network.start(*NODES)
        network.recover()
        line = [sys.executable, str(MAIN), "record", *options, "--households=24", f"--seed={SEED}"]
        with subprocess.Popen(line) as client:
            try:
                time.sleep(3)
                network.suffer(random.Random(SEED))
                assert client.wait() == 0
            finally:
                client.kill()
    finally:
        network.kill(*network.running)
    return ShortRun(record, network.crashed)
