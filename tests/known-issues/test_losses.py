"""Rollbacks, restores and resumes."""

import shutil
import time

from harness.api import Caller
from harness.losses import rolled_back
from harness.network import HOST, Network
from harness.program import within
from harness.verdict import expect, known
from harness.wallets import issuer


def expect_recovery(net: Network) -> None:
    """By itself, or else by a resume."""
    status = net.attempt("status", "--wait=20")
    expect(status.returncode == 0 or net.attempt("backup resume").returncode == 0, status.stdout)


@known("ledger-1")
async def test_replicas_serve_nobody_after_a_rollback_of_their_whole_folders(net: Network) -> None:
    net.init().start().ready()
    bank = issuer(net)
    with rolled_back(net):
        bank("mint", 700)
    serves = within(20, lambda: net.status("replica-0").get("ready"))
    expect(not serves, "the replicas serve a chain that lacks a committed transaction")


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


@known("chain-5")
async def test_a_rollback_to_before_a_removal_can_be_resumed(net: Network) -> None:
    net.init(replicas=5).start().ready()
    with rolled_back(net, *(f"replica-{index}/data" for index in range(3))):
        net.operate("replicas remove", "replica-3,replica-4")
        issuer(net)
    assert "replica-3" not in net.running
    expect_recovery(net)


@known("chain-7")
async def test_a_rollback_to_before_an_addition_hears_the_newcomers(net: Network) -> None:
    net.init().start().ready()
    with rolled_back(net):
        net.operate("replicas add", f"{HOST},{HOST}", net.ports(4))
        issuer(net.start().ready())
        time.sleep(3)
        supply = (await Caller(net).tip()).supply
    expect_recovery(net)
    status = net.attempt("status", "--wait=60")
    expect(status.returncode == 0, status.stdout)
    left = (await Caller(net).tip()).supply
    expect(left == supply, "a mint that two replicas held is gone")
