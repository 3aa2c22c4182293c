"""The store is being moved by the manual's steps, and replica-0 has moved. It then dies, and
every machine gets a snapshot. A payment commits, whose block the other two write to the old notary.
After a rollback of every machine, all believe the new notary, which nobody had written to since,
and serve for a moment.

With --control no replica has moved yet. With --old the programs are those of TALLY_0_5."""

import os
import shutil
import signal
import sys
import time

from labs.caveat_net import NEW, later, main, within
from labs.common import CONTROL, came_about, copy, say


def tip(store):
    tips = store.glob("*/notary/tips/*")
    return max(int(it.name.split("-")[1]) for it in tips if "#" not in it.name)


def case(net):
    net.up(program=os.environ["TALLY_0_5"] if "--old" in sys.argv else NEW)
    payer, first, second = net.wallet("payer", 500), net.wallet("first"), net.wallet("second")
    (new := net.root / "new-store").mkdir()
    if not CONTROL:
        net.op("backup set-store", new)
        net.stop("replica-0")
        skip = shutil.ignore_patterns("*#*")
        net.send(signal.SIGSTOP, "replica-1", "replica-2")
        shutil.copytree(net.store, new, dirs_exist_ok=True, ignore=skip)
        net.send(signal.SIGCONT, "replica-1", "replica-2")
        shutil.copy(net.dir / "replica-0/node.toml", net.hosts / "replica-0")
        net.start("replica-0").ready()
        time.sleep(3)
    before, reader = payer.twin("before"), payer.twin("reader")
    net.kill("replica-0")
    time.sleep(3)
    net.send(signal.SIGSTOP, *net.running)
    for it in net.nodes:
        copy(net.hosts / it, net.root / "snapshot" / it)
    net.send(signal.SIGCONT, *net.running)
    time.sleep(3)
    paid = payer("pay", first.address, 500)["height"]
    came_about(within(15, lambda: tip(net.store) > paid), "the notary lacks the payment's block")
    time.sleep(3)
    held = tip(net.store)
    say("alarms before the rollback:", net.alarms())
    net.roll_back().start("dispatcher-0", "prover-0", *net.all("replica"))
    time.sleep(0.2)
    net.start()
    served, end = set(), time.monotonic() + 8
    while time.monotonic() < end and not net.status("gateway-0").get("ready"):
        served |= {it for it in net.all("replica") if net.status(it).get("ready")}
        time.sleep(0.02)
    read = later(reader.attempt, "--timeout", 5, "balance")
    again = before.attempt("--give-up", 8, "--timeout", 8, "pay", second.address, 500)
    balance = read.result().get("balance")
    twice = f"PAID AGAIN in block {again['height']}" if again.rc == 0 else "not paid again"
    return bool(served) or balance == 500 or again.rc == 0, (
        f"500 were paid in block {paid}, and the old notary held block {held}. After the rollback "
        f"these served: {sorted(served)}; another device read the balance {balance}; {twice}"
    )


main(case)
