"""The operator once lowered the base tier's --sweep-at. From step 1 of the upgrade a shop of
0.5.0 cannot claim.

--control does not lower it. TALLY_0_5 must name release 0.5.0."""

import os

from labs.common import CONTROL, need
from labs.rollout_net import NEW, main, run, text

OLD = os.environ["TALLY_0_5"]


def case(net):
    need("0.5.0" in run(OLD, "--version").stdout, "TALLY_0_5 must name release 0.5.0")
    net.init(OLD).start().ready()
    bank, shop = net.issuer(), net.wallet("shop")
    base = ["--fee-basis-points=150", "--collector", bank.address, "--plain-transactions=0"]
    net.op("tier base", *base, "--sweep-at=5000")
    bank("pay", shop.address, 200_000)
    shop("claim")
    if not CONTROL:
        net.op("tier base", *base)
    net.stop("prover-0")
    net.program = NEW
    net.start("prover-0")
    net.program = OLD
    net.ready()
    bank("pay", shop.address, 100)
    done = shop.attempt("--timeout=20", "claim")
    return (
        done.returncode != 0,
        f"after step 1 of the upgrade, the claim of a wallet of 0.5.0 exited with "
        f"{done.returncode}: {text(done)[:330]}",
    )


main(case)
