"""The store is lost, and is replaced as docs/backups.md says. Later every machine is rolled back to
a snapshot from before that. The new store is well and holds no payment that the disks lack, so a
plain `backup resume` must pass. `--control` takes the snapshot after the replacement."""

import time

from labs.common import CONTROL, need, say
from labs.rescue_net import main, text, within


def case(net):
    net.init(settings="checkpoint_blocks = 40")
    net.start().ready()
    net.issuer()
    need(within(60, lambda: list(net.store.glob("*/backups/*"))), "no backup")
    if not CONTROL:
        net.snapshot()
    net.store.rename(net.root / "lost")
    net.store.mkdir(exist_ok=True)
    time.sleep(2)
    net.op("backup adopt-store")
    time.sleep(12)
    if CONTROL:
        net.snapshot()
    time.sleep(5)
    net.roll_back()
    net.start()
    time.sleep(5)
    resumed = net.op("backup resume", check=False)
    say(resumed.returncode, text(resumed))
    return bool(resumed.returncode), text(resumed)[:500]


main(case)
