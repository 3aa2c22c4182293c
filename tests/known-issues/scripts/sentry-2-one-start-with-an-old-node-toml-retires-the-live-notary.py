"""After a finished move of the store, one replica starts once with its old node.toml, and is
then given the right one. It has retired the live notary meanwhile. `status` passes, but after a
power cut nobody is served.

With --control the replica restarts with the right node.toml both times."""

import shutil
import subprocess
import time

from labs.common import CONTROL, need, say
from labs.rescue_net import main, serves, text


def case(net):
    net.init().start().ready()
    bank, new, old = (
        net.issuer(),
        net.root / "new-store",
        (net.dir / "replica-2/node.toml").read_text(),
    )
    new.mkdir()
    net.op("backup set-store", new)
    for replica in net.all("replica"):
        net.stop(replica)
        subprocess.run(["cp", "-rn", f"{net.store}/.", new], capture_output=True)
        shutil.copy(net.dir / replica / "node.toml", net.hosts / replica)
        net.start(replica).ready()
    time.sleep(4)
    right = (net.dir / "replica-2/node.toml").read_text()
    for config in right if CONTROL else old, right:
        net.stop("replica-2")
        (net.hosts / "replica-2/node.toml").write_text(config)
        net.start("replica-2")
        serves(net, 20)
        time.sleep(4)
        say(
            "alarms:",
            net.alarms(),
            "the live notary:",
            sorted(it.name for it in new.glob("*/notary/chains/*")),
        )
    time.sleep(8)
    status = net.op("status", check=False).returncode
    bank("mint", 1)
    net.kill()
    net.start()
    if serves(net, 25):
        return False, "the network came back by itself"
    say("alarms:", need(net.alarms(), "the network neither serves nor has an alarm"))
    adopted = net.op("backup adopt-store", check=False)
    say("adopt-store:", text(adopted))
    say(
        "resume --force:",
        text(net.op("backup resume", "--force", check=False)),
        "serves:",
        serves(net, 15),
    )
    return True, (
        f"no disk lost anything and status exited with {status}, but after a restart NOBODY "
        f"IS SERVED; "
        f"adopt-store exited with {adopted.returncode}"
    )


main(case)
