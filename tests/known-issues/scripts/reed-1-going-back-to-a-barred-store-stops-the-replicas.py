"""A network of 0.5.0 gets this release (step 2 of the upgrade), and its store moves. The
operator then undoes both: each replica in turn goes back to 0.5.0 and to the old store, by the
manual's steps. `tally status` passes and no alarm shows. Later the replicas restart together,
and must serve.

With --control they go back to 0.5.0 at the new store. TALLY_0_5 must name release 0.5.0."""

import os
import shutil
import signal
import time

from labs.caveat_net import NEW, main
from labs.common import CONTROL, came_about, say

OLD = os.environ["TALLY_0_5"]


def move(net, old, new):
    net.op("backup set-store", new)
    for node in net.all("replica"):
        net.stop(node)
        if old != new:
            net.send(signal.SIGSTOP, *net.running)
            shutil.copytree(old, new, dirs_exist_ok=True, ignore=shutil.ignore_patterns("*#*"))
            net.send(signal.SIGCONT, *net.running)
        shutil.copy(net.dir / node / "node.toml", net.hosts / node)
        came_about(net.start(node).serves(40), f"{node} did not come back: {net.alarms()}")
        time.sleep(3)


def case(net):
    net.up(program=OLD)
    ann = net.wallet("ann")
    (new := net.root / "new-store").mkdir()
    net.program = NEW
    move(net, net.store, new)
    net.program = OLD
    move(net, new, new if CONTROL else net.store)
    time.sleep(12)
    say("paid in block", net.bank("pay", ann.address, 5)["height"])
    status = net.op("status", check=False)
    say("status:", status.rc, "alarms:", net.alarms())
    say(sorted(it.name for it in net.store.glob("*/notary/chains/*")))
    net.stop(*net.all("replica"))
    if net.start().serves(25):
        return False, "the replicas serve after the restart"
    alarm = net.alarms().get("replica-0")
    say("resume --force:", net.op("backup resume --force", check=False).text, net.serves(20))
    time.sleep(3)
    net.stop(*net.all("replica"))
    say("serves after one more restart:", net.start().serves(15))
    return True, f"status gave {status.rc}, and after a restart nobody is served: {alarm}"


main(case)
