"""A notary's orders come back after a forced resume, but the replicas never read them.

The notary has a place of its own, which was emptied and which the replicas have begun to fill
again. With --control its objects come back before the resume."""

import os
import time

from labs.common import CONTROL, came_about, need, say
from labs.rescue_net import main, text


def case(net):
    notary, away, desk = net.root / "notary", net.root / "away", net.root / "desk"
    notary.mkdir()
    net.init(store=[net.store, "--notary", notary]).start().ready()
    bank, thief = net.issuer(), net.wallet("thief")
    bank("pay", thief.address, 500, "--key", "a")
    thief("claim")
    net.op("credential issue officer", "--out", desk)
    net.op(
        "control", "ceiling", 10**9
    )  # With a control in the kept blocks, rescue-14 plays no part.
    net.snapshot()
    frozen = text(net.op("control", "freeze", thief.address, dir=desk))
    came_about("not yet witnessed" not in frozen, "the notary did not get the freeze")
    time.sleep(2)

    # As from a bucket's old versions. Each object appears whole, and none is overwritten.
    def bring_back():
        for old in sorted(it for it in away.rglob("*") if it.is_file()):
            place = notary / old.relative_to(away)
            place.parent.mkdir(parents=True, exist_ok=True)
            place.exists() or os.link(old, place)

    net.roll_back()
    notary.rename(away)
    notary.mkdir()
    if CONTROL:
        bring_back()
    net.start()
    say(text(net.op("backup resume", "--force")))
    net.ready()
    time.sleep(3)
    bring_back()
    time.sleep(25)
    status = net.op("status", check=False)
    need(bank.attempt("mint", 1).returncode == 0, "the network does not serve")
    paid = thief.attempt("--give-up", 6, "--timeout", 6, "pay", bank.address, 500, "--key", "x")
    say("the frozen account's payment:", text(paid)[:200])
    return paid.returncode == 0, (
        f"the frozen account {'PAID' if paid.returncode == 0 else 'could not pay'} 25 s "
        f"after the notary's orders "
        f"were back; status says {status.stdout.splitlines()[0]!r}"
    )


main(case)
