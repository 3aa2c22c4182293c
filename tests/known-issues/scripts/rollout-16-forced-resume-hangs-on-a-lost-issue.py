"""Blocks that issued a key are lost, and the notary is down. `tally backup resume --force`, from
the only operator's folder, never gets the replicas to serve.

--control has the lost blocks hold a freeze in place of the issue."""

import time

from labs.common import CONTROL, copy, say
from labs.rollout_net import main, text

SECONDS = 60


def ending(code):
    return f"had not ended after {SECONDS} s" if code == 124 else f"exited with {code}"


def case(net):
    net.init().start().ready()
    bank, ann = net.issuer(), net.wallet("ann")
    net.kill()
    copy(net.hosts, net.root / "snapshot")
    net.start().ready()
    if CONTROL:
        net.op("control freeze", ann.address)
    else:
        net.op(
            "credential issue device", "--account", ann.address, "--out", net.root / "phone.json"
        )

    net.kill()
    copy(net.root / "snapshot", net.hosts)
    net.store.rename(net.root / "away")
    net.store.write_text("not mounted")
    net.start()
    time.sleep(2)
    resumed = net.op("backup resume", "--force", check=False, timeout=SECONDS)
    say(f"resume: exit {resumed.returncode}:", text(resumed))
    say(net.op("status", check=False).stdout[:900])
    paid = bank.attempt("--timeout", 15, "pay", ann.address, 1)
    return paid.returncode != 0, (
        f"the forced resume {ending(resumed.returncode)}, "
        f"and a payment exits with {paid.returncode}"
    )


main(case)
