"""The machines go back to snapshots from before "Moving the store". A plain resume reads the old
store's notary.

With --control the same steps are taken, but the store stays where it is."""

import shutil
import subprocess
import time

from labs.common import CONTROL, came_about, need, say
from labs.rescue_net import main, text, within


def case(net):
    desk = net.root / "desk"
    net.init().start().ready()
    bank, thief = net.issuer(), net.wallet("thief")
    bank("pay", thief.address, 500, "--key", "a")
    thief("claim")
    net.op("credential issue officer", "--out", desk)
    net.op(
        "control", "ceiling", 10**9
    )  # With a control in the kept blocks, rescue-14 plays no part.
    net.snapshot()
    time.sleep(3)
    new = net.store if CONTROL else net.root / "new-store"
    new.mkdir(exist_ok=True)
    net.op("backup set-store", new)
    for replica in net.all("replica"):
        net.stop(replica)
        if not CONTROL:
            subprocess.run(["cp", "-rn", f"{net.store}/.", new], capture_output=True)
        shutil.copy(net.dir / replica / "node.toml", net.hosts / replica)
        net.start(replica).ready()
    time.sleep(11)
    frozen = text(net.op("control", "freeze", thief.address, dir=desk))
    came_about("not yet witnessed" not in frozen, "the notary did not get the freeze")
    time.sleep(2)
    net.roll_back()
    net.start()
    need(within(40, lambda: net.alarms()), "no alarm")
    time.sleep(3)
    say("alarms:", net.alarms())
    resumed = net.op("backup resume", check=False)
    say("resume:", text(resumed))
    if resumed.returncode:
        need(not CONTROL and "notary" in text(resumed), text(resumed))
        return False, "the resume refuses: " + text(resumed)
    net.ready()
    time.sleep(12)
    status = net.op("status", check=False)
    paid = thief.attempt("--give-up", 8, "--timeout", 8, "pay", bank.address, 500, "--key", "x")
    return paid.returncode == 0, (
        f"the frozen account {'PAID' if paid.returncode == 0 else 'could not pay'} after a "
        f"resume with no --force; "
        f"status says {status.stdout.splitlines()[0]!r}"
    )


main(case)
