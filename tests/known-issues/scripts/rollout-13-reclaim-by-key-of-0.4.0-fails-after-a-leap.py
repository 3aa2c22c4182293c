"""The changelog says that 0.4.0's `reclaim KEY` works after a leap. If its window has over 30 s
left, it does not wait for its time, and fails with "the network does not answer".

Deleting `chain-clock` stands for a restart of each replica's machine. --control keeps those
files."""

import time

from labs.common import CONTROL, SOURCE, need, say
from labs.rollout_net import OLD, main, text


def case(net):
    net.init().start().ready()
    bank, ann, bob = (
        net.issuer(),
        net.wallet("ann", program=need(OLD, "no TALLY_OLD")),
        net.wallet("bob"),
    )
    bank("pay", ann.address, 10_000)
    ann("pay", bob.address, 5000, "--key", "deposit", "--reclaim-after", "60s")
    replicas = net.all("replica")
    net.kill(*replicas, *net.all("gateway"))
    if not CONTROL:
        for it in replicas:
            (net.hosts / it / "chain-clock").unlink()
    net.start().ready()
    began = time.monotonic()
    done = ann.attempt("reclaim", "deposit")
    say(text(done))
    bank("pay", bob.address, 1)
    claims_it = "while `reclaim KEY` works." in (SOURCE / "CHANGELOG.md").read_text()
    return done.returncode != 0 and claims_it, (
        f"0.4.0's `reclaim deposit` exited with {done.returncode} after "
        f"{time.monotonic() - began:.0f} s, "
        f"and the changelog {'says' if claims_it else 'does not say'} that it works"
    )


main(case)
