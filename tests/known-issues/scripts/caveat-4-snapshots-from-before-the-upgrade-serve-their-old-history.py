"""The machines are snapshotted before the upgrade from 0.4.0, and later rolled back. The
notary's folder was kept out of the snapshots, and is mounted only after they have started.
`--control` has it mounted from the start."""

import shutil
import time

from labs.caveat_net import NEW, OLD, main
from labs.common import CONTROL, need, say


def case(net):
    net.up(program=OLD, store=False)
    notary = net.hosts / "notary"
    ann, shop, other = net.wallet("ann", 700), net.wallet("shop"), net.wallet("other")
    phone = ann.twin("phone")
    net.snapshot()
    net.upgrade()
    ann.program = phone.program = NEW
    first = ann("pay", shop.address, 700, "--key", "first")
    time.sleep(3)
    net.roll_back()
    if not CONTROL:
        notary.rename(net.root / "away")
        notary.mkdir()
    served = net.start().serves(20)
    say("alarms:", net.alarms())
    second = phone.attempt("--timeout", 10, "pay", other.address, 700, "--key", "second")
    if not CONTROL:
        shutil.rmtree(notary)
        (net.root / "away").rename(notary)
        time.sleep(15)
    say("alarms:", net.alarms())
    if second.rc:
        need(not served, f"the replicas serve, but nothing is paid: {second.text}")
        return False, "nobody was served"
    return True, (
        f"the same 700 were paid in block {first['height']} and, after the rollback, in "
        f"block {second['height']}; "
        f"15 s after the real notary was mounted the replicas "
        f"{'still serve' if net.serves(1) else 'have stopped'}"
    )


main(case)
