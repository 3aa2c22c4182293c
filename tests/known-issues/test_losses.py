"""Rollbacks, restores and resumes."""

import shutil

from harness.losses import rolled_back
from harness.network import Network
from harness.program import until, within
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


@known("served-2")
async def test_a_drills_stray_replica_changes_no_keys_of_production(net: Network) -> None:
    net.init().start().ready()
    replica, stray = net.folder / "replica-1", net.scratch / "stray"
    with rolled_back(net, "operator", *net.nodes):
        net.operate("backup resume", "--unnoticed")
        net.ready().operate("credential replace", "replica-1")
        net.kill("replica-1")
        shutil.copytree(replica, stray)
    net.ready().kill("replica-1")
    assert not net.status("gateway-0")["charter"]
    shutil.rmtree(replica)
    stray.rename(replica)
    net.start("replica-1")
    follows = within(20, lambda: net.status("gateway-0").get("charter"))
    expect(not follows, "a gateway of production follows the drill's charter")


@known("served-3")
async def test_replicas_serve_nobody_after_a_rollback_to_an_old_tls_authority(net: Network) -> None:
    net.init().start().ready()
    with rolled_back(net, *net.all("replica"), *net.all("gateway")):
        net.operate("credential replace", "tls-authority")
        until(lambda: not net.attempt("credential replace", "tls-authority", "--finish").returncode)
    until(lambda: "retired certificates" in net.attempt("status").stderr)
    assert "runs with a retired certificate" in net.attempt("backup resume").stderr
    expect(not net.status("replica-0")["ready"], "the replicas serve what no witness can judge")
