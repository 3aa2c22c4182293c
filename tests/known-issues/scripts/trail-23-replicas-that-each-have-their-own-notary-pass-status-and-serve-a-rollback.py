"""`set-store /full/path`, where that path is a folder on each machine's own disk, as when a
share was never mounted. Each replica has a mount namespace (`unshare -rm`), in which its own
folder is bound to that path.

With --control one shared folder is bound there."""

import time

from labs.common import CONTROL, need
from labs.rescue_net import main, serves, spend_again, text


def case(net):
    spawn = net.spawn

    def on_its_machine(*line, log):
        (folder := net.root / "shared" if CONTROL else net.hosts / f"{log}-store").mkdir(
            exist_ok=True
        )
        bind = (
            "unshare",
            "-rm",
            "sh",
            "-c",
            'mount --bind "$1" "$2" && shift 2 && exec "$@"',
            "sh",
            folder,
            net.store,
        )
        return spawn(*bind, *line, log=log)

    net.spawn = on_its_machine
    net.init().start()
    net.op("status", "--wait", 30, check=False)
    time.sleep(25)
    status = net.op("status", check=False)
    if any(word in text(status) for word in ("notary", "store", "own disk")):
        need(not CONTROL, text(status))
        return False, "the operator is told: " + text(status)[:300]
    need(status.returncode == 0, text(status))
    bank, payer, one, other = net.issuer(), *map(net.wallet, ["payer", "one", "other"])
    bank("pay", payer.address, 500, "--key", "a")
    payer("claim")
    net.snapshot()
    paid = payer("pay", one.address, 500, "--key", "first")
    time.sleep(5)
    net.roll_back()
    net.start()
    if not serves(net, 20):
        need("resume" in str(net.alarms()), "the network neither serves nor asks for a resume")
        return False, "the rollback was noticed"
    again, losses = spend_again(net, payer, other, 500)
    return not losses, (
        f"status said {status.stdout.splitlines()[0]!r} of three separate notaries. After a "
        f"rollback the same 500 were PAID TWICE, "
        f"in blocks {paid['height']} and {again}; losses in the audit: {len(losses)}"
    )


main(case)
