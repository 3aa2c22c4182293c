"""The store is moved as the manual says, and each machine unmounts the old one before its
replica starts again. The bare mount point passes for a notary that needs no retiring, with no
alarm. Snapshots of every machine from before the move, which mount the old store again, then
serve their old history.

Each replica has a mount namespace of its own, so this needs root. With --control the old store
stays mounted. With --same-path the new volume is mounted where the old one was."""

import shutil
import subprocess
import sys
import time

from labs.common import CONTROL, came_about, copy, need, say
from labs.rescue_net import TALLY, main, serves, spend_again

SAME = "--same-path" in sys.argv


def case(net):
    net.init().start().ready()
    bank, payer, first, second = net.issuer(), *map(net.wallet, ["payer", "first", "second"])
    bank("pay", payer.address, 500, "--key", "a")
    payer("claim")

    new, bare, replicas = net.root / "new-store", net.root / "bare", net.all("replica")
    new.mkdir()
    bare.mkdir()
    others = [it for it in net.nodes if it not in replicas]
    for it in others:
        copy(net.hosts / it, net.root / "snapshot" / it)
    SAME or net.op("backup set-store", new)
    for replica in replicas:
        net.stop(replica)
        copy(net.hosts / replica, net.root / "snapshot" / replica)
        subprocess.run(["cp", "-rn", f"{net.store}/.", new], capture_output=True)
        shutil.copy(net.dir / replica / "node.toml", net.hosts / replica)
        over = net.store if CONTROL else new if SAME else bare
        net.running[replica] = net.spawn(
            "unshare",
            "--mount",
            "sh",
            "-c",
            'mount --bind "$1" "$2" && shift 2 && exec "$@"',
            "sh",
            over,
            net.store,
            TALLY,
            "replica",
            "--dir",
            net.hosts / replica,
            "--supervised",
            log=replica,
        )
        net.ready()
        time.sleep(3)
    paid = payer("pay", first.address, 500, "--key", "first")
    time.sleep(12)
    tip = max(
        int(it.name.split("-")[1]) for it in new.glob("*/notary/tips/*") if "#" not in it.name
    )
    came_about(tip > paid["height"], "the notary did not get the payment's block")
    alarms, status = net.alarms(), net.op("status", check=False).returncode
    say(
        "alarms:",
        alarms,
        "status:",
        status,
        "the old notary:",
        [it.name for it in net.store.glob("*/notary/chains/*")],
    )
    if "former notary" in str(alarms):
        return False, "an alarm says that the old notary is not retired"

    net.kill()
    for it in replicas + others:
        copy(net.root / "snapshot" / it, net.hosts / it)
    net.start()
    serves(net, 15)
    time.sleep(5)
    if not serves(net, 3):
        need(net.alarms(), "the network neither serves nor has an alarm")
        return False, "the rollback was noticed, and nobody is served"
    again, losses = spend_again(net, payer, second, 500)
    return not losses, (
        f"the same 500 were PAID TWICE, in blocks {paid['height']} and {again}, though the "
        f"notary holds block "
        f"{tip}; alarms after the move: {len(alarms)}; losses in the audit: {len(losses)}"
    )


main(case)
