"""Jobs are accepted only in a short pool, so the faults that must meet some run apart."""

import os
import subprocess
import sys
import time
from pathlib import Path

from conftest import MAIN, SEED
from local_network import NODES, LocalNetwork

from main import judge

SECONDS = 50


def test_accepted_jobs_outlive_one_gateway_and_then_all(tmp_path: Path) -> None:
    network = LocalNetwork(os.environ["TALLY"], tmp_path / "network", "--timer-proofs")
    record = tmp_path / "record"
    options = [f"--network={network.folder}", f"--out={record}", f"--seconds={SECONDS}"]
    try:
        network.start(*NODES)
        network.recover()
        line = [sys.executable, str(MAIN), "record", *options, "--households=10", f"--seed={SEED}"]
        with subprocess.Popen(line) as client:
            try:
                time.sleep(10)
                network.lose_gateways_with_accepted_jobs(record, "gateway-0")
                network.lose_gateways_with_accepted_jobs(record, "gateway-1", "gateway-0")
                assert client.wait() == 0
            finally:
                client.kill()
    finally:
        network.close()
    network.save_faults(record)
    findings = judge(record, follow=False, processes=2)
    assert network.crashed == [] and not findings.violations()
    met = findings.figures["jobs_left_alone"]
    assert isinstance(met, dict) and met["open_at_a_kill"] >= 2, met
    assert met["accepted_at_a_lost_gateway"] and met["accepted_on_disk"], met
