"""Under 0.4.0 an account is frozen, a backup is saved, and the account is unfrozen. After the
upgrade, a restore of that backup and a resume leave it frozen, if the register holds any other
control.

--control leaves out that other control."""

import json
import shutil
import time

from labs.common import CONTROL, need, say
from labs.rollout_net import NEW, OLD, main, text


def case(net):
    net.init(OLD).start().ready()
    bank, ann, other, saved = (
        net.issuer(),
        net.wallet("ann"),
        net.wallet("other"),
        net.root / "saved",
    )
    bank("pay", ann.address, 1000)
    net.op("control freeze", ann.address)

    def frozen():
        return json.loads(net.op("control show", "--json").stdout)["frozen"]

    [account] = frozen()
    net.stop("replica-2")
    net.op("backup save", "--store", saved, dir=net.hosts / "replica-2")
    net.start().ready()
    say(text(net.op("control unfreeze", ann.address)))

    net.roll(NEW)
    net.op("upgrade", "--finish")
    if not CONTROL:
        net.op("control freeze", other.address)
    need(account not in frozen(), "the account is frozen before the loss")

    replicas = net.all("replica")
    net.kill(*replicas)
    for replica in replicas:
        shutil.rmtree(net.hosts / replica / "data")
        net.op("backup restore", "--store", saved, dir=net.hosts / replica)
    net.start()
    time.sleep(3)
    say(text(net.op("backup resume")))
    net.ready()
    paid = ann.attempt("--give-up", 15, "pay", bank.address, 1)
    return (
        account in frozen(),
        f"after the resume the unfrozen account is "
        f"{'FROZEN' if account in frozen() else 'free'}, and its payment exits with "
        f"{paid.returncode}",
    )


main(case)
