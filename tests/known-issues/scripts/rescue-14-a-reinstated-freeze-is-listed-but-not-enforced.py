"""A freeze and a ceiling that the leader puts back after a forced resume are shown as in force,
but stop nothing.

With --control the kept blocks hold some earlier control, of another account."""

import json
import os
import time

from labs.common import CONTROL, came_about, copy, need, say
from labs.rescue_net import main, text, within


def case(net):
    net.init().start().ready()
    bank, thief, old_copy = net.issuer(), net.wallet("thief"), net.root / "old-copy"
    bank("pay", thief.address, 500, "--key", "a")
    thief("claim")
    if CONTROL:
        net.op("control", "freeze", os.urandom(32).hex())
    copy(net.dir, old_copy)
    net.snapshot()
    for order in ("freeze", thief.address), ("ceiling", 2_000_000):
        came_about(
            "not yet witnessed" not in text(net.op("control", *order)),
            "the notary did not get the control",
        )
    time.sleep(2)

    net.roll_back()
    net.store.rename(net.root / "volume")  # The store, which holds the notary, is not mounted.
    net.store.mkdir()
    net.start()
    say(text(net.op("backup resume", "--force", dir=old_copy)))
    net.store.rename(net.root / "under-the-mount")
    (net.root / "volume").rename(net.store)
    within(20, lambda: "2000000" in net.op("control", "show", dir=old_copy).stdout)
    time.sleep(2)
    say("control show:", text(net.op("control", "show", dir=old_copy)))

    need(bank.attempt("mint", 1).returncode == 0, "the network does not serve")
    soon = "--give-up", 6, "--timeout", 6
    paid = thief.attempt(*soon, "pay", bank.address, 500, "--key", "x").returncode == 0
    minted = bank.attempt(*soon, "mint", 9_000_000).returncode == 0
    findings = json.loads(
        net.op("audit", "--json", dir=old_copy, check=False).stdout.splitlines()[0]
    )["findings"]
    say("audit:", findings)
    return paid or minted, (
        f"the frozen account {'PAID' if paid else 'could not pay'}; a mint above the ceiling "
        f"{'COMMITTED' if minted else 'was stopped'}; violations in the audit: {len(findings)}"
    )


main(case)
