"""A cursor that 0.4.0 gave for one account is passed to another account's `watch` of 0.5.0.
`--control` takes the cursor from 0.5.0."""

from labs.caveat_net import NEW, OLD, main
from labs.common import CONTROL, need


def case(net):
    net.up()
    first, second = (
        net.wallet("first", program=NEW if CONTROL else need(OLD, "TALLY_OLD is not set")),
        net.wallet("second"),
    )
    for shop, count in (first, 3), (second, 5):
        for amount in range(1, count + 1):
            net.bank("pay", shop.address, amount)
            shop("claim")
    cursor = first("watch", "--once").lines[-1]["cursor"]
    read = second.attempt("watch", "--once", "--cursor", cursor)
    listed = [it["amount"] for it in read.lines if "amount" in it]
    return (
        read.rc == 0 and len(listed) < 5,
        f"with another account's cursor {cursor}, watch exited with {read.rc} and listed "
        f"{listed} of five payments",
    )


main(case)
