"""As nettle-3: copy A replaces two replicas' keys, all is rolled back, the store is lost, and
copy B resumes with --force. Payments work. Later the replicas restart while the store is not
mounted, and wait. Their alarm names `tally backup adopt-store`, which the operator runs from
copy A. It is refused. The store is mounted again.

With --control the command is run from copy B. With --resume it is a plain `backup resume`."""

import shutil
import sys
import time

from labs.caveat_net import main, within
from labs.common import CONTROL, copy, need, say


def case(net):
    net.up()
    payer, other = net.wallet("payer", 500), copy(net.dir, net.root / "B")
    net.snapshot()
    for what in "replica-1", "replica-2":
        net.op("credential replace", what)
        net.deploy(*net.nodes)
        net.ready()
    net.roll_back()
    shutil.rmtree(net.store)
    net.store.mkdir()
    net.start().resume("--force", dir=other)

    def pay(key):
        words = ["--give-up", 10, "--timeout", 10, "pay", net.bank.address, 1, "--key", key]
        return payer.attempt(*words).rc

    payer("pay", net.bank.address, 1, "--key", "before")
    command = "backup resume" if "--resume" in sys.argv else "backup adopt-store"
    net.op("backup adopt-store", dir=other)
    net.kill(*net.all("replica"))
    net.store.rename(net.root / "away")
    net.start()
    need(within(60, lambda: "adopt-store" in str(net.alarms())), "no alarm names the command")
    time.sleep(3)
    say(net.op(command, dir=other if CONTROL else net.dir, check=False).text)
    shutil.rmtree(net.store, ignore_errors=True)
    (net.root / "away").rename(net.store)
    net.serves(30)
    time.sleep(5)
    say(net.op("status", dir=other, check=False).text)
    code = pay("after")
    if code and "--cure" in sys.argv:
        net.deploy(*net.all("replica"))
        say(net.op("backup resume --force", check=False).text)
        say("after copy A's folders and forced resume:", net.serves(20), pay("cured"))
    return code != 0, f"after `tally {command}`, a payment exited with {code}"


main(case)
