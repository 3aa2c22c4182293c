"""The notary is down. The replicas are restarted in turn, each as soon as all three say that
they are ready. It is a race, so this tries for 80 s. `--control` has the notary up."""

import time

from labs.caveat_net import main
from labs.common import BEGAN, CONTROL, need, say


def case(net):
    (notary := net.root / "notary").mkdir()
    net.up(store=[net.store, "--notary", notary], settings="checkpoint_blocks = 20")
    replicas = net.all("replica")
    time.sleep(2)
    if not CONTROL:
        notary.rename(net.root / "away")
        notary.write_text("")
    count, since = 0, time.monotonic()
    while time.monotonic() - since < 20:
        if all(net.status(it).get("ready") for it in replicas):
            if time.monotonic() - BEGAN > 80:
                return False, f"the replicas served after each of {count} restarts"
            net.stop(replicas[count % 3])
            net.start()
            count, since = count + 1, time.monotonic()
        time.sleep(0.003)
    for it in replicas:
        say(
            it, net.running[it].poll(), net.status(it), (net.root / f"{it}.log").read_text()[-1800:]
        )
    waiting = need(
        [name for name, it in net.alarms().items() if "only the notary can show" in it],
        "not all are ready, for another cause",
    )
    return (
        True,
        f"20 s after restart {count}, {waiting} wait for the notary, and a mint exits with "
        f"{net.bank.attempt('--timeout', 5, 'mint', 1).rc}",
    )


main(case)
