"""Rollbacks, restores and resumes."""

import shutil
import signal
import time

from harness.losses import rolled_back, save
from harness.network import Network
from harness.program import tally, until, within
from harness.verdict import expect, known
from harness.wallets import issuer


@known("ledger-1")
async def test_replicas_serve_nobody_after_a_rollback_of_every_nodes_folder(net: Network) -> None:
    net.init().start().ready()
    bank = issuer(net)
    with rolled_back(net):
        bank("mint", 700)
    serves = within(20, lambda: net.status("replica-0").get("ready"))
    expect(not serves, "the replicas serve a chain that lacks a committed transaction")


@known("chain-6")
async def test_replicas_serve_nobody_after_a_rollback_to_before_a_resume(net: Network) -> None:
    net.init().start().ready()
    with rolled_back(net):
        net.operate("backup resume", "--unnoticed")
    until(lambda: "drill" in net.attempt("status").stderr)
    stops = within(10, lambda: not net.status("replica-0").get("ready"))
    expect(stops, "the replicas serve a chain from before the resume")


@known("operator-10")
async def test_an_old_copy_of_the_operators_folder_begins_no_second_chain(net: Network) -> None:
    net.init()
    unused = shutil.copytree(net.folder, net.scratch / "unused")
    issuer(net.start().ready())
    net.kill(*net.running)
    shutil.rmtree(net.folder)
    unused.rename(net.folder)
    net.start()
    status = net.attempt("status", "--wait=20")
    expect(status.returncode, "the network has begun again from block 0")


@known("revive-2")
async def test_a_resume_takes_a_backup_that_is_newer_than_busy_snapshots(net: Network) -> None:
    net.init("--block-interval-ms=2000").start().ready()
    bank, replicas = issuer(net), net.all("replica")
    minting = bank.spawn("mint", 700)
    time.sleep(1.5)  # The last mint ended with a block, so this one is now in an open block.
    net.signal(signal.SIGSTOP, *replicas)
    for replica in replicas:
        shutil.copytree(net.folder / replica, net.scratch / replica)
    net.signal(signal.SIGCONT, *replicas)
    minting.wait()
    bank("mint", 1)
    save(net).check_returncode()
    net.kill(*net.running)
    for replica in replicas:
        shutil.rmtree(net.folder / replica)
        (net.scratch / replica).rename(net.folder / replica)
    net.start()
    until(lambda: all("backup resume" in str(net.status(it).get("alarm")) for it in replicas))
    time.sleep(5)  # They close that block in their own way.
    net.kill("replica-0")
    shutil.rmtree(net.folder / "replica-0/data")
    tally("backup", "restore", f"--dir={net.folder}/replica-0", f"--store={net.scratch}/saved")
    net.start()
    until(lambda: net.status("replica-0").get("alarm"))
    refusal = net.attempt("backup resume").stderr
    expect("no sound disk" not in refusal, refusal)
