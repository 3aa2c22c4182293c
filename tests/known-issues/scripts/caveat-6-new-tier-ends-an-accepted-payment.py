"""A payment waits in a short pool, hears `accepted`, and its phone leaves. The operator then
sets a base tier that allows the amount, with `--plain-transactions 0`, as docs/tiers.md advises.
`--control` has 200 there."""

import time

from labs.caveat_net import main, within
from labs.common import CONTROL, came_about


def case(net):
    net.up("--timer-proofs", "--slots=1")
    time.sleep(12)  # Gateways that have just started promise nothing.
    ann, shop = net.wallet("ann", 1000), net.wallet("shop")
    crowd = [net.wallet(f"crowd-{it}") for it in range(30)]
    net.bank("payout", net.file("address,amount\n" + "".join(f"{it.address},10\n" for it in crowd)))
    for it in crowd:
        it("balance")
    for it in crowd:
        it.spawn("pay", net.bank.address, 1, "--key", "k", "--no-wait")
    within(10, lambda: sum('"accepted"' in it.log() for it in crowd) > 15)
    said = ann.attempt("--give-up", 40, "pay", shop.address, 250, "--key", "lunch", "--no-wait")
    came_about(said.get("status") == "accepted", f"the payment was not accepted: {said.text}")
    net.op("tier base", "--daily-cap", 50000, "--plain-transactions", 200 if CONTROL else 0)
    got = within(42, shop.worth)
    return (
        said["status"] == "accepted" and not got,
        f"the phone heard `{said['status']}` and left; by its deadline the shop had {got} of 250",
    )


main(case)
