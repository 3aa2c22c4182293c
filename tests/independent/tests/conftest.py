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

from checks.findings import Findings
from main import judge
from record import UPGRADED

MAIN = Path(__file__).parent.parent / "main.py"
SEED = 1
SECONDS = 95
CALM_SECONDS = 15


@dataclass(frozen=True)
class ShortRun:
    record: Path
    crashed: list[str]
    only_in_store: list[str]
    """The replicas that kept their oldest blocks nowhere else."""


@pytest.fixture(scope="session")
def short_run(tmp_path_factory: pytest.TempPathFactory) -> ShortRun:
    scratch = tmp_path_factory.mktemp("run")
    tally, old = os.environ["TALLY"], os.environ.get("TALLY_OLD")
    network, record = LocalNetwork(old or tally, scratch / "network"), scratch / "record"
    seconds = SECONDS + (2 * CALM_SECONDS if old else 0)
    options = [f"--network={network.folder}", f"--out={record}", f"--seconds={seconds}"]
    try:
        network.start(*NODES)
        network.recover()
        line = [sys.executable, str(MAIN), "record", *options, "--households=10", f"--seed={SEED}"]
        with subprocess.Popen(line) as client:
            try:
                time.sleep(CALM_SECONDS)
                if old:
                    network.upgrade(tally)
                    (record / UPGRADED).touch()
                    time.sleep(CALM_SECONDS)
                network.suffer(random.Random(SEED))
                assert client.wait() == 0
            finally:
                client.kill()
    finally:
        network.close()
    network.save_faults(record)
    return ShortRun(record, network.crashed, network.only_in_store())


@pytest.fixture(scope="session")
def findings(short_run: ShortRun) -> Findings:
    return judge(short_run.record, follow=False, processes=2)
