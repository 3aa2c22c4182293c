"""One server of a pair is down while three payments come, and the other closes their period. The
network loses them. Once paired again, `lost_payments` depends on which server leads. In the
control no period is closed."""

import time

from labs.books_lab import Wallet, main, now_ms, pair, settled, until, utc
from labs.common import CONTROL


def case(lab):
    lab.network()
    first, customer = lab.funded("a", 1000), lab.funded("customer", 1000)
    a, b = pair(first, Wallet(lab, "b").restore(first))
    a.start()
    b.start()
    settled(a, b)
    lab.save_backup()
    time.sleep(2)
    b.stop()
    for key in "123":
        customer("pay", first.address, 10, "--key", key)
    until(lambda: a("/v1/balance")["balance"] == 1030)
    end = utc(now_ms())
    time.sleep(1.2)
    if not CONTROL:
        first("close-period", "--to", end, "--out", first.folder / "may.csv")
    lab.lose_blocks()
    b.start()
    until(lambda: {a.role, b.role} == {"leader", "follower"})
    time.sleep(5)
    leader, other = (a, b) if a.role == "leader" else (b, a)
    counts = [leader("/v1/balance")["lost_payments"]]
    leader.stop()
    until(lambda: other.role == "alone")
    counts.append(other("/v1/balance")["lost_payments"])
    return counts != [3, 3], f"lost_payments before and after a take-over: {counts}"


main(case)
