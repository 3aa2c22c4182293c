"""The notary is down through 260 elections. Every replica then loses its archive, and all
restart beside the notary. No block was rolled back. `--control` has 5 elections. It takes some
minutes."""

import shutil
import time

from labs.caveat_net import main, within
from labs.common import CONTROL, need, say


def case(net):
    (notary := net.root / "notary").mkdir()
    net.up(store=[net.store, "--notary", notary], settings="checkpoint_blocks = 20")
    replicas = net.all("replica")

    def term():
        return max((net.status(it).get("details") or {}).get("term", 0) for it in replicas)

    time.sleep(3)
    notary.rename(net.root / "away")
    notary.write_text("")
    last = term() + (5 if CONTROL else 260)
    while term() < last:
        leader = need(
            within(30, lambda: [it for it in replicas if net.status(it).get("leader")]), "no leader"
        )[0]
        net.stop(leader)
        net.start()
        if not net.serves(30):
            for it in replicas:
                say(
                    it,
                    net.running[it].poll(),
                    net.status(it),
                    (net.root / f"{it}.log").read_text()[-2500:],
                )
            need(False, f"the restart of {leader} failed")
        time.sleep(0.4)  # Or else it may meet caveat-33.
    time.sleep(12)
    net.stop(*replicas)
    for it in replicas:
        shutil.rmtree(net.hosts / it / "data/archive")
    notary.unlink()
    (net.root / "away").rename(notary)
    served = net.start().serves(40)
    return (
        not served,
        "the replicas serve"
        if served
        else f"nobody is served after 40 s: {net.alarms().get('replica-0', 'no alarm')[-330:]}",
    )


main(case)
