"""Cases that release 0.4.0 fails, and that the notary has closed."""

import shutil

from harness.losses import rolled_back
from harness.network import Network
from harness.program import until, within
from harness.wallets import issuer


def assert_waits_for_a_resume(net: Network) -> None:
    assert not within(10, lambda: net.status("replica-0").get("ready"))
    until(lambda: "tally backup resume" in (net.status("replica-0").get("alarm") or ""))


async def test_replicas_serve_nobody_after_a_rollback_of_every_nodes_folder(net: Network) -> None:
    net.init().start().ready()
    bank = issuer(net)
    with rolled_back(net):
        bank("mint", 700)
    assert_waits_for_a_resume(net)


async def test_replicas_serve_nobody_after_a_rollback_to_before_a_resume(net: Network) -> None:
    net.init().start().ready()
    with rolled_back(net):
        net.operate("backup resume", "--unnoticed")
    assert_waits_for_a_resume(net)


async def test_replicas_serve_nobody_after_a_rollback_to_an_old_tls_authority(net: Network) -> None:
    net.init().start().ready()
    with rolled_back(net, *net.all("replica"), *net.all("gateway")):
        net.operate("credential replace", "tls-authority")
        until(lambda: not net.attempt("credential replace", "tls-authority", "--finish").returncode)
    assert_waits_for_a_resume(net)


async def test_an_old_copy_of_the_operators_folder_begins_no_second_chain(net: Network) -> None:
    net.init().operate("backup set-store", net.scratch / "store")
    unused = shutil.copytree(net.folder, net.scratch / "unused")
    issuer(net.start().ready())
    net.kill(*net.running)
    shutil.rmtree(net.folder)
    unused.rename(net.folder)
    assert net.start().attempt("status", "--wait=10").returncode
    assert_waits_for_a_resume(net)


async def test_one_lost_store_keeps_no_restarted_network_down(net: Network) -> None:
    net.init().start().ready()
    until((net.folder / "replica-2/data/store-mark").exists)
    net.kill(*net.running)
    shutil.rmtree(net.folder / "replica-2/object-store")
    net.start()
    until(lambda: net.status("replica-0").get("ready"))
