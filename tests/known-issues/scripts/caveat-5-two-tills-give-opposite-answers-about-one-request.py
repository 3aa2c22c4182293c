"""Two tills of one shop, with no fault. Each of two orders is handled at both.
`--control` gives every command to the first till, and the second only reads the payments."""

import re
import time

from labs.caveat_net import main
from labs.common import CONTROL


def case(net):
    net.up()
    front, customer = net.wallet("front"), net.wallet("customer", 5000)
    back = front.twin("back")
    second, wrong = front if CONTROL else back, []

    def link(answer):
        return re.search(r'tally:[^"\s]+', answer.out)[0]

    def status(id):
        return front("request-status", id)["status"]

    def seen(till, id):
        return next(it for it in till("watch", "--once").lines if it.get("request") == id)

    # An id is given a second amount. Its memo leaves no room for the stamp.
    front("request", 900, "--id", "order-2")
    if (made := second.attempt("request", 100, "--id", "order-2", "--memo", "x" * 120)).rc == 0:
        customer("pay", link(made))
        short = [seen(it, "order-2")["underpaid"] for it in (front, second)]
        if set(short) == {True, False}:
            wrong.append(f"`underpaid` is {short}")

    # A request is repeated with a later expiry, while it is still open.
    front("request", 250, "--id", "order-3", "--expires-in", 3)
    made = second.attempt("request", 250, "--id", "order-3", "--expires-in", 900)
    time.sleep(6)
    before = status("order-3")
    made.rc or customer("pay", link(made))
    front("claim")
    if (before, status("order-3")) == ("expired", "paid"):
        wrong.append("a request went from `expired` to `paid`")
    return wrong, "on the two tills: " + ("; ".join(wrong) or "the answers agree, and none changed")


main(case)
