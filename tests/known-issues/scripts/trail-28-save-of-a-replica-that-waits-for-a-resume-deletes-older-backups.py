"""The machines are rolled back, and wait for a resume. One is saved with `--keep 1`. The control
saves with `--keep 7`."""

import time

from labs.common import CONTROL, need, say
from labs.rescue_net import main, tally, text, within


def case(net):
    saved = net.root / "saved"
    net.init().start().ready()

    def save(*more):
        return text(
            tally("backup", "save", "--dir", net.hosts / "replica-0", "--store", saved, *more)
        )

    def names():
        return sorted(it.name for it in saved.glob("**/backups/*/*")) or sorted(
            it.name for it in saved.glob("**/backups/*")
        )

    net.issuer()
    net.stop("replica-0")
    save()
    net.start().ready()
    time.sleep(3)
    net.stop()
    net.start().ready()
    net.snapshot()
    time.sleep(4)
    net.roll_back()
    net.start()
    need(within(40, lambda: "resume" in str(net.alarms())), "the replicas do not wait for a resume")
    before = need(names(), "no backup")
    net.stop("replica-0")
    say(save("--keep", 7 if CONTROL else 1))
    return not set(before) <= set(names()), f"the folder had {before}, and now has {names()}"


main(case)
