"""Rollbacks, restores and resumes."""

import shutil

from harness.losses import rolled_back
from harness.network import Network
from harness.program import within
from harness.verdict import expect, known


@known("served-2")
async def test_a_drills_stray_replica_changes_no_keys_of_production(net: Network) -> None:
    net.init().start().ready()
    replica, stray = net.folder / "replica-1", net.scratch / "stray"
    with rolled_back(net, "operator", "notary", *net.nodes):
        net.operate("backup resume", "--force")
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
