"""A pair's leader withdraws a request while its partner is stopped, and that block is lost. The
link is paid before the leader is back. The leader calls the payment late and the request
withdrawn, and its partner calls it paid. In the control no block is lost."""

import time

from labs.books_lab import Wallet, main, pair, settled, until
from labs.common import CONTROL


def case(lab):
    lab.network()
    first, customer = lab.funded("a", 1000), lab.funded("customer", 1000)
    a, b = pair(first, Wallet(lab, "b").restore(first))
    a.start()
    until(lambda: a.role == "alone")
    b.start()
    settled(a, b)
    link = a("/v1/requests", {"id": "order-17", "amount": 250})["uri"]
    lab.save_backup()
    b.stop()
    a("/v1/requests/withdrawals", {"id": "order-17"})
    a.stop()
    if not CONTROL:
        lab.lose_blocks()
    customer("pay", link)

    def verdict(server):
        def payments():
            page = server.call("/v1/incoming")[1].get("payments", [])
            return [it for it in page if it["amount"] == 250]

        return until(payments)[0]["late"], server("/v1/requests", id="order-17")["status"]

    a.start()
    until(lambda: a.role == "alone")
    b.start()
    settled(a, b)
    time.sleep(3)
    before = verdict(b)
    a.stop()
    until(lambda: b.role == "alone")
    after = verdict(b)
    return before != after, f"(late, status) was {before}, and after a take-over {after}"


main(case)
