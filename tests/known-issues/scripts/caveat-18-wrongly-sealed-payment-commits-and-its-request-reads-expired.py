"""A link names the shop's account and mailbox with another sealing key, and an unchanged wallet
pays it. `--control` has the right key."""

import time

from labs.caveat_net import main, with_other_sealing_key
from labs.common import CONTROL


def case(net):
    net.up()
    shop, payer = net.wallet("shop"), net.wallet("payer", 1000)
    shop("request", 700, "--id", "order-17", "--expires-in", 4)
    address = shop.address if CONTROL else with_other_sealing_key(shop.address, payer.address)
    paid = payer.attempt("pay", f"tally:{address}?amount=700&id=order-17")
    if paid.rc:
        return False, f"the payment is refused: {paid.text[:200]}"
    time.sleep(6)
    shop("claim")
    has, before = shop.worth(), shop("request-status", "order-17")["status"]
    shop.attempt("claim", "--receipt", net.file(payer("receipt", paid["key"]).out))
    after = shop("request-status", "order-17")["status"]
    return (
        has < 700,
        f"the payment committed; the shop saw {has} of 700, and its request read `{before}`; "
        f"with the payer's receipt it reads `{after}`",
    )


main(case)
