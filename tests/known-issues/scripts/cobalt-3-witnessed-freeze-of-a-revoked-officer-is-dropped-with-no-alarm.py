"""While the notary is down, an officer freezes an account. The gateway and the dispatcher keep
that order, and are stopped. The replicas are rolled back and resumed, and the officer is revoked.
When the witnesses return, the freeze should be back in force, or an alarm should name it.

With --control the officer is not revoked."""

import shutil
import time

from labs.caveat_net import main, within
from labs.common import CONTROL, need


def case(net):
    net.up()
    suspect, desk, away = net.wallet("suspect", 50), net.root / "desk", net.root / "away"
    net.op("credential issue officer", "--out", desk)
    net.snapshot(*net.all("replica"))
    time.sleep(2)
    net.store.rename(away)
    net.op("control freeze", suspect.address, dir=desk)
    time.sleep(2)
    net.stop("gateway-0", "dispatcher-0")
    net.roll_back()
    shutil.rmtree(net.store, ignore_errors=True)
    away.rename(net.store)
    net.start(*net.all("replica"))
    need(within(60, lambda: not net.op("backup resume", check=False).rc), "the resume failed")
    if not CONTROL:
        net.op("credential revoke", "officer-0")
    net.start()
    time.sleep(8)
    alarms, status = net.alarms(), net.op("status", check=False).rc
    pays = suspect.attempt("--give-up", 6, "--timeout", 6, "pay", net.bank.address, 50).rc == 0
    return pays and not alarms, (
        f"the frozen account {'PAYS' if pays else 'does not pay'}, {len(alarms)} nodes have an "
        f"alarm, and status exits with {status}"
    )


main(case)
