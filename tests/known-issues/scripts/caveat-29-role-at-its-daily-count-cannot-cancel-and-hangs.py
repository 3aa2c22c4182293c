"""A clerk has used its daily count. It gives an order while offline, and cancels it once online.
Another device is then given the key. `--control` has a higher count."""

from labs.caveat_net import main, role
from labs.common import CONTROL, need


def case(net):
    net.up()
    owner, shop, key = net.wallet("owner", 1000), net.wallet("shop"), net.member()
    clerk = net.join(
        "clerk",
        owner.set_policy(role("clerk", "pay", key[0], daily_transactions=9 if CONTROL else 1)),
        key[1],
    )
    clerk("pay", net.bank.address, 1)
    order = "pay", shop.address, 100, "--key", "invoice"
    net.kill("gateway-0")
    need(clerk.attempt("--timeout", 1, "--give-up", 60, *order).rc == 3, "the order was not saved")
    net.start().ready()
    cancel = clerk.attempt("--timeout", 5, "cancel", "invoice")
    owner.attempt(*order)
    return (
        (paid := shop.worth()),
        f"with `--timeout 5` the cancel exited with {cancel.rc} after {cancel.took:.0f} s, "
        f"and another device then paid {paid} under the key",
    )


main(case)
