"""After "Moving the store", the old store still passes for the notary.

Each replica's machine is snapshotted while it is stopped for its move. All go back to those
snapshots later. With --control the same steps are taken, but the store stays where it is."""

import shutil
import subprocess
import time

from labs.common import CONTROL, came_about, copy, need, say
from labs.rescue_net import main, serves, spend_again


def case(net):
    net.init().start().ready()
    bank, payer, first, second = net.issuer(), *map(net.wallet, ["payer", "first", "second"])
    bank("pay", payer.address, 500, "--key", "a")
    payer("claim")

    new, replicas = net.store if CONTROL else net.root / "new-store", net.all("replica")
    new.mkdir(exist_ok=True)
    net.op("backup set-store", new)
    for replica in replicas:
        net.stop(replica)
        copy(net.hosts / replica, net.root / "snapshot" / replica)
        if not CONTROL:  # Old tips may go while it copies.
            subprocess.run(["cp", "-rn", f"{net.store}/.", new], capture_output=True)
        shutil.copy(net.dir / replica / "node.toml", net.hosts / replica)
        net.start(replica).ready()
        time.sleep(11)
    paid = payer("pay", first.address, 500, "--key", "first")
    time.sleep(12)
    tip = max(
        int(it.name.split("-")[1]) for it in new.glob("*/notary/tips/*") if "#" not in it.name
    )
    came_about(
        tip > paid["height"] and not net.alarms(), "the notary did not get the payment's block"
    )

    net.kill()
    for it in replicas:
        copy(net.root / "snapshot" / it, net.hosts / it)
    net.start()
    status = net.op("status", "--wait", 20, check=False)
    say(status.stdout.splitlines()[0])
    if not serves(net, 3):
        need(net.alarms(), "the network neither serves nor has an alarm")
        return False, "the rollback was noticed, and nobody is served"
    again, losses = spend_again(net, payer, second, 500)
    return not losses, (
        f"the same 500 were PAID TWICE, in blocks {paid['height']} and {again}, though the "
        f"notary holds block "
        f"{tip}; alarms: {len(net.alarms())}; losses in the audit: {len(losses)}"
    )


main(case)
