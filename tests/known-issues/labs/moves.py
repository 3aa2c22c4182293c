"""A move of the store, and then a rollback to the snapshots that were taken on the way."""

import shutil
import signal
import time

from labs.caveat_net import NEW, within
from labs.common import MissedError, came_about, copy, say


def move(net, node, new, empties):
    """The steps of docs/backups.md for one replica, after a snapshot of its machine."""
    net.stop(node)
    copy(net.hosts / node, net.root / "snapshot" / node)
    net.send(signal.SIGSTOP, *net.running)
    try:
        shutil.copytree(net.store, new, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*#*"))
    except shutil.Error as error:
        raise MissedError("an object was deleted during the copy") from error
    net.send(signal.SIGCONT, *net.running)
    shutil.copy(net.dir / node / "node.toml", net.hosts / node)
    if empties:
        shutil.rmtree(net.hosts / node / "data")
    came_about(net.start(node).serves(60), f"{node} did not come back")
    time.sleep(3)


def pays_twice(net, program, empties=False):
    """The snapshots hold `program`, and each machine runs this release after its snapshot."""
    net.up(program=program)
    payer, first, second = net.wallet("payer", 500), net.wallet("first"), net.wallet("second")
    before = payer.twin("before")
    net.program = NEW
    for node in [it for it in net.nodes if it not in net.all("replica")]:
        net.snapshot(node)
    (new := net.root / "new-store").mkdir()
    net.op("backup set-store", new)
    for node in net.all("replica"):
        move(net, node, new, empties)
    paid = payer("pay", first.address, 500)["height"]
    time.sleep(3)
    say("alarms after the move:", net.alarms())

    net.roll_back().program = program
    net.start()
    if not within(30, lambda: net.status("gateway-0").get("ready")):
        say(alarms := net.alarms())
        came_about(
            "only the notary can show" in str(alarms), "the replicas neither serve nor say why"
        )
        return False, "after the rollback nobody is served"
    again = before.attempt("pay", second.address, 500)
    came_about(again.rc == 0, f"the rollback is served, but: {again.text}")
    return True, f"500 were paid in block {paid}, and after the rollback in block {again['height']}"
