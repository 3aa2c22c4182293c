"""The replicas start from old snapshots by mistake. The gateway starts 2 s after them, and shows
the rollback. The operator puts the later disks back, as recovery.md says. The notary was down
while the later blocks were made.

With --control the notary is never down. With --store-too it is never down, but is in the
snapshot."""

import shutil
import signal
import sys
import time

from labs.common import CONTROL, copy, need, say
from labs.rescue_net import main, serves, text, within

STORE_TOO = "--store-too" in sys.argv


def case(net):
    net.init().start().ready()
    bank, shop, replicas, away = (
        net.issuer(),
        net.wallet("shop"),
        net.all("replica"),
        net.root / "away",
    )
    net.kill(*replicas)
    for it in replicas:
        copy(net.hosts / it, net.root / "old" / it)
    STORE_TOO and copy(net.store, away)
    net.start().ready()
    if not STORE_TOO:
        CONTROL or net.store.rename(away)
        time.sleep(2)
        for it in replicas:
            net.running[it].send_signal(signal.SIGSTOP)
        for it in replicas:
            copy(net.hosts / it, net.root / "old" / it)
        for it in replicas:
            net.running[it].send_signal(signal.SIGCONT)
    bank("pay", shop.address, 500, "--key", "a")
    time.sleep(12)
    net.kill(*[it for it in net.nodes if it not in replicas])
    net.kill(*replicas)
    for it in replicas:
        copy(net.hosts / it, net.root / "later" / it)
        copy(net.root / "old" / it, net.hosts / it)
    if not CONTROL:
        shutil.rmtree(net.store, ignore_errors=True)
        away.rename(net.store)
    net.start(*replicas) if not (net.root / "once").exists() else net.start()
    (net.root / "once").touch()
    within(15, lambda: all(net.status(it).get("ready") for it in replicas))
    time.sleep(2)
    net.start()
    need(within(30, lambda: "backup resume" in str(net.alarms())), "the rollback was not noticed")
    net.kill(*replicas)
    for it in replicas:
        copy(net.root / "later" / it, net.hosts / it)
    net.start(*replicas) if not (net.root / "once").exists() else net.start()
    (net.root / "once").touch()
    if serves(net, 25):
        bank("mint", 1)
        return False, "the later disks went on with no loss"
    say("alarms:", set(need(net.alarms(), "no service and no alarm").values()))
    say(
        "resume:",
        text(net.op("backup resume", check=False)),
        "serves:",
        serves(net, 15),
        "the shop:",
        text(shop.attempt("balance")),
    )
    return True, "the later disks hold every payment, but NOBODY IS SERVED from them"


main(case)
