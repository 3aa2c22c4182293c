"""The replicas' machines restart, which takes some 5 s. Meanwhile a payment with 120 s to live
hears `accepted`, and its phone leaves. `--control` restarts only the replicas' processes.
`--old` runs 0.4.0."""

import sys
import time

from labs.caveat_net import NEW, OLD, main, within
from labs.common import CONTROL, need


def case(net):
    net.up(program=OLD if "--old" in sys.argv else NEW)
    ann, shop = net.wallet("ann", 1000), net.wallet("shop")
    net.kill(*net.all("replica"))
    began = time.monotonic()
    time.sleep(3)
    said = ann.attempt("--timeout", 5, "pay", shop.address, 250, "--key", "lunch", "--no-wait")[
        "status"
    ]
    CONTROL or net.new_boot()
    net.start().ready()
    time.sleep(12)  # Gateways that have just started promise nothing.
    took, got = time.monotonic() - began, within(20, shop.worth)
    need(got or net.bank("mint", 1), "payments do not work")
    return (
        said == "accepted" and not got,
        f"the phone heard `{said}` in an outage of {took:.0f} s; 20 s after its end the shop "
        f"has {got} of 250",
    )


main(case)
