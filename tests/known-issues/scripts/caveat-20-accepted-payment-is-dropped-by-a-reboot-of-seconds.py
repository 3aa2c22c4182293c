"""Payments with 120 s to live hear `accepted` in a short pool, and their phones leave. The
replicas' machines then restart, which takes some 5 s. `--control` restarts only the replicas'
processes."""

import time

from labs.caveat_net import later, main, within
from labs.common import CONTROL, came_about


def case(net):
    net.up("--timer-proofs", "--slots=1")
    time.sleep(12)  # Gateways that have just started promise nothing.
    shop, crowd = net.wallet("shop"), [net.wallet(f"crowd-{it}") for it in range(30)]
    net.bank("payout", net.file("address,amount\n" + "".join(f"{it.address},10\n" for it in crowd)))
    for it in crowd:
        it("balance")
    paying = [later(it.attempt, "pay", shop.address, 1, "--key=k", "--no-wait") for it in crowd]
    said = [it.result().get("status") for it in paying]
    net.kill(*net.all("replica"))
    came_about("accepted" in said, "no payment was accepted")
    time.sleep(3)
    if not CONTROL:
        net.new_boot()
    net.start().ready()
    promised = said.count("accepted") + said.count("committed")
    is_whole = within(20, lambda: shop.worth() >= promised)
    net.bank("mint", 1)
    return (
        not is_whole,
        f"{promised} phones heard `accepted` or `committed`, and 20 s after the outage the "
        f"shop has {shop.worth()} of their payments",
    )


main(case)
