"""After a rollback, two copies of the operator's folder resume at once, in up to ten rounds.
`--control` resumes from one."""

import time

from labs.caveat_net import later, main, within
from labs.common import CONTROL, copy, need, say


def case(net):
    net.up()
    for round in range(1, 11):
        folders = [net.dir, copy(net.dir, net.root / "second")][: 1 if CONTROL else 2]
        net.snapshot()
        time.sleep(3)
        net.roll_back().start()
        need(
            within(40, lambda: sum("backup resume" in it for it in net.alarms().values()) >= 3),
            "the rollback was not noticed",
        )
        ends = [
            it.result()
            for it in [later(net.op, "backup resume", dir=it, check=False) for it in folders]
        ]
        say([(it.rc, f"{it.took:.0f} s", it.text[-260:]) for it in ends])
        if not net.serves(20):
            return (
                True,
                f"in round {round} the resumes exited with {[it.rc for it in ends]} after "
                f"{max(it.took for it in ends):.0f} s, and 20 s later nobody is served",
            )
        net.ready()
    return False, "the network served after each of 10 rounds"


main(case)
