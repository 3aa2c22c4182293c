"""A network of 0.5.0 gets the new program, and does not finish the upgrade. Its store is moved, and
the old one is then gone, as after `mv`. It goes back to 0.5.0, which docs/maintenance.md allows.
No disk is lost, so it must serve. TALLY_0_5 is 0.5.0.
`--in-turn` goes back in a rolling restart. `--control` leaves the old store in its place."""

import os
import shutil
import sys
import time

from labs.common import CONTROL, say
from labs.rollout_net import NEW, main, text

OLD = os.environ["TALLY_0_5"]


def case(net):
    net.init(OLD).start().ready()
    bank, ann = net.issuer(), net.wallet("ann")
    net.roll(NEW)
    replicas, other = net.all("replica"), net.root / "new-store"
    other.mkdir()
    net.op("backup set-store", other)
    net.stop(*replicas)
    shutil.copytree(net.store, other, dirs_exist_ok=True)
    if not CONTROL:
        shutil.rmtree(net.store)
    for it in replicas:
        shutil.copy(net.dir / it / "node.toml", net.hosts / it)
    net.start(*replicas)
    time.sleep(12)
    say("paid in block", bank("pay", ann.address, 5)["height"])
    say("alarm before:", net.status("replica-0").get("alarm"))
    net.program = OLD
    if "--in-turn" in sys.argv:
        for it in replicas:
            net.stop(it)
            net.start(it)
            say(it, text(net.op("status", "--wait", 15, check=False))[-300:])
    else:
        net.stop()
        net.start()
    status = net.op("status", "--wait", 25, check=False)
    say(text(status))
    states = [net.status(it) for it in replicas]
    return not all(it.get("ready") for it in states), f"back on 0.5.0: {states[0].get('alarm')}"


main(case)
