"""Replicas that are restored from a saved backup take a bare mount point for their store and
notary.

When the real store is mounted again they refuse it, so its freeze never comes back. Renames
stand for mounting. With --control the store is mounted throughout."""

import time

from labs.common import CONTROL, came_about, need, say
from labs.rescue_net import main, text


def case(net):
    net.init().start().ready()
    bank, thief, desk, saved = (
        net.issuer(),
        net.wallet("thief"),
        net.root / "desk",
        net.root / "saved",
    )
    bank("pay", thief.address, 500, "--key", "a")
    thief("claim")
    net.op("credential issue officer", "--out", desk)
    net.op(
        "control", "ceiling", 10**9
    )  # With a control in the kept blocks, rescue-14 plays no part.
    time.sleep(2)
    net.stop("replica-2")
    net.op("backup save", "--store", saved, dir=net.hosts / "replica-2")
    net.start().ready()
    frozen = text(net.op("control", "freeze", thief.address, dir=desk))
    came_about("not yet witnessed" not in frozen, "the notary did not get the freeze")

    net.kill()
    if not CONTROL:
        net.store.rename(net.root / "volume")
        net.store.mkdir()
    for replica in net.all("replica"):  # Every disk is lost.
        net.deploy(replica)
        net.op("backup restore", "--store", saved, dir=net.hosts / replica)
    net.start()
    say(text(net.op("backup resume", "--force")))
    time.sleep(5)
    say("alarms:", net.alarms())
    if not CONTROL:
        say(
            "files written to the bare mount point:",
            sum(it.is_file() for it in net.store.rglob("*")),
        )
        net.store.rename(net.root / "under-the-mount")
        (net.root / "volume").rename(net.store)
    time.sleep(25)
    say("alarm of replica-0:", net.alarms().get("replica-0"))
    need(bank.attempt("mint", 1).returncode == 0, "the network does not serve")
    paid = thief.attempt("--give-up", 6, "--timeout", 6, "pay", bank.address, 500, "--key", "x")
    return (
        paid.returncode == 0,
        f"the frozen account {'PAID' if paid.returncode == 0 else 'could not pay'} 25 s "
        f"after the notary was back",
    )


main(case)
