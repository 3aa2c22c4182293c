"""A pair confirms a later expiry, and both servers are killed. One starts on a backup and leads
past the first expiry, and the other then returns whole. With --control the kill comes 3 s later."""

import time

from labs.books_lab import Wallet, main, pair, within
from labs.common import CONTROL, came_about, copy


def meet(*servers):
    for it in servers:
        it.runs or it.start()
    is_paired = within(60, lambda: {it.role for it in servers} == {"leader", "follower"})
    came_about(is_paired, "the pair did not form")
    return sorted(servers, key=lambda it: it.role != "leader")


def one_try(lab, servers, customer, name):
    (leader, follower), order = meet(*servers), {"id": name, "amount": 50}
    expires = leader("/v1/requests", {**order, "expires_in": 12})["expires"]
    follower.stop()
    copy(follower.wallet.folder, lab.dir / "backup")
    meet(*servers)
    renewed = leader.call("/v1/requests", {**order, "expires_in": 900})[1]
    time.sleep(3 if CONTROL else 0)
    leader.kill()
    follower.kill()
    came_about(renewed.get("expires", 0) > expires, "the first expiry passed too soon")

    copy(lab.dir / "backup", follower.wallet.folder)
    follower.start()
    came_about(within(60, lambda: follower.role == "alone"), "the backup did not lead")
    time.sleep(max(0, expires + 2 - time.time()))
    meet(*servers)
    before = leader("/v1/requests", id=name)["status"]
    customer("pay", renewed["uri"])
    within(5, lambda: leader("/v1/requests", id=name)["status"] == "paid")
    return before, leader("/v1/requests", id=name)["status"]


def case(lab):
    lab.network()
    first, customer = lab.funded("a", 1000), lab.funded("customer", 1000)
    servers = pair(first, Wallet(lab, "b").restore(first))
    for name in "order-1", "order-2", "order-3":
        before, after = one_try(lab, servers, customer, name)
        if before != "open":
            return True, f"paired again, it read `{before}`, and `{after}` once its link was paid"
    came_about(CONTROL, "each kill may have come after the save that is made once a second")
    return False, "paired again, each request read `open`"


main(case)
