"""A replica that missed a removal makes an emptied one wait for the removed replicas, so nobody
is served.

Of the three replicas that stay, all run, and only one has lost its disk. With --control the
replica goes down just after the removal, and not just before it."""

import time

from labs.common import CONTROL, need, say
from labs.rescue_net import main, text


def case(net):
    net.init(replicas=5).start().ready()
    bank = net.issuer()
    if not CONTROL:
        net.kill("replica-2")
    removed = net.op("replicas remove", "replica-3,replica-4", check=False)
    say(text(removed))
    if removed.returncode and not CONTROL:
        need(
            bank.attempt("mint", 1).returncode == 0, "the removal failed, and payments do not work"
        )
        return False, "the removal was refused, and payments go on"
    need(removed.returncode == 0, "the removal failed")
    time.sleep(1)
    net.kill("replica-3", "replica-4", *["replica-2"] * CONTROL)
    bank("mint", 1)
    time.sleep(2)

    net.kill("replica-1")
    net.deploy("replica-1")  # Its disk is lost, and it starts empty from the spare folder.
    net.start()
    status = net.op("status", "--wait", 45, check=False)
    say(status.stdout)
    if bank.attempt("--give-up", 6, "--timeout", 6, "mint", 2).returncode == 0:
        return False, "payments work again"
    say("resume:", text(net.op("backup resume", check=False)))
    waits = [it.split("; ")[-1] for it in status.stdout.splitlines() if it.startswith("replica-1")]
    return (
        True,
        f"45 s after all three replicas run, NO PAYMENT commits; the emptied one says {waits}",
    )


main(case)
