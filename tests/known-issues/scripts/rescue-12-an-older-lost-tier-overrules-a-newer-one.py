"""A lost base tier comes back over one that was set after the loss, at an unrelated command from
another copy.

With --control only one tier was set in the lost blocks, and not two."""

import os

from labs.common import CONTROL, copy, need, say
from labs.rescue_net import main, text


def case(net):
    net.init().start().ready()
    bank, alice, other = net.issuer(), net.wallet("alice"), net.root / "other-copy"
    bank("pay", alice.address, 5000, "--key", "a")
    alice("claim")
    copy(net.dir, other)
    net.kill()
    copy(net.store, net.root / "stores-snapshot")
    net.snapshot()
    for cap in [900_000] if CONTROL else [800_000, 900_000]:
        net.op("tier base", "--daily-cap", cap, "--plain-transactions", 200)

    net.roll_back()  # The store goes back too, so the operator gives --force.
    copy(net.root / "stores-snapshot", net.store)
    net.start()
    say(text(net.op("backup resume", "--force", dir=other)))
    say(text(net.op("tier base", "--daily-cap", 100, "--plain-transactions", 200, dir=other)))
    say("before:", text(net.op("tier show", dir=other)))
    say("the first copy:", text(net.op("control", "freeze", os.urandom(32).hex())))
    say("after:", text(net.op("tier show", dir=other)))
    net.ready(dir=other)
    paid = alice.attempt("--give-up", 15, "pay", bank.address, 5000, "--key", "x")
    need(paid.returncode == 0 or "over_limit" in paid.stdout, text(paid))
    return (
        paid.returncode == 0,
        f"with a newest daily cap of 100, a payment of 5,000 "
        f"{'COMMITS' if paid.returncode == 0 else 'is refused'}",
    )


main(case)
