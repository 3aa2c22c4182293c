"""Two accounts are frozen under 0.4.0, so the upgrade records both in one amendment. One is then
thawed. All of that is lost, and an old copy forces a resume beside an empty notary. The notary's
objects are copied back, and the replicas restart in turn. `--control` freezes only the account
that is thawed."""

import os
import shutil
import time

from labs.caveat_net import NEW, OLD, main, within
from labs.common import CONTROL, copy, need


def case(net):
    net.up(program=OLD, store=False)
    notary = net.hosts / "notary"
    cleared, suspect, away = net.wallet("cleared", 50), net.wallet("suspect"), net.root / "away"
    old_copy, account = copy(net.dir, net.root / "old-copy"), cleared("address")["account"]
    net.snapshot()
    for it in [cleared, suspect][: 1 if CONTROL else 2]:
        net.op("control freeze", it.address)
    net.upgrade()
    net.op("control unfreeze", cleared.address)
    time.sleep(3)
    net.roll_back()
    notary.rename(away)
    notary.mkdir()
    net.start().resume("--force", dir=old_copy)

    def is_frozen():
        return account in net.op("control show", dir=old_copy).text

    need(not is_frozen(), "it was frozen by the resume")
    shutil.copytree(
        away,
        notary,
        dirs_exist_ok=True,
        copy_function=lambda old, new: os.path.exists(new) or shutil.copy(old, new),
    )
    for replica in net.all("replica"):
        net.stop(replica)
        net.start().serves(30)
    frozen = within(25, is_frozen)
    net.kill("gateway-0")
    net.start()
    time.sleep(3)
    cleared.program = NEW
    paid = cleared.attempt("--give-up", 8, "--timeout", 8, "pay", net.bank.address, 50)
    return (
        frozen,
        f"after the notary's return the thawed account is {'FROZEN' if frozen else 'free'}, "
        f"and its payment exited with {paid.rc}",
    )


main(case)
