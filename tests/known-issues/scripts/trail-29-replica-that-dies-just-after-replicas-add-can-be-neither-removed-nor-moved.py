"""After `replicas add` of two, one of the first three dies for good before the newcomers start.
They are then started. With --control it dies once they serve."""

import time

from labs.common import CONTROL, say
from labs.rollout_net import HOST, main, text


def case(net):
    net.init().start().ready()
    bank = net.issuer()
    net.op("replicas add", f"{HOST},{HOST}", "--first-port", net.ports(8))
    net.deploy("replica-3", "replica-4")
    if CONTROL:
        net.start().ready()
        time.sleep(3)
    net.kill("replica-2")
    if not CONTROL:
        net.start("replica-3", "replica-4")
    time.sleep(20)
    bank("mint", 1)
    states = [net.status(it).get("state") for it in ("replica-3", "replica-4")]
    say(text(net.op("status", check=False)))
    for words in ["remove", "replica-2"], ["move", "replica-2", HOST, "--first-port", net.ports()]:
        say(text(done := net.op(f"replicas {words[0]}", *words[1:], check=False)))
        if done.returncode == 0:
            return False, f"the newcomers are {states}, and `replicas {words[0]}` worked"
    undone = net.op("replicas remove", "replica-3,replica-4", check=False)
    return True, (
        f"the ledger serves, the newcomers are {states}, and both the removal and the move "
        f"of the dead replica were refused; "
        f"removing the newcomers again exited with {undone.returncode}"
    )


main(case)
