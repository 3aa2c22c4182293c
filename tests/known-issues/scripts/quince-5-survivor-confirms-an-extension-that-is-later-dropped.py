"""A pair's leader is killed during extensions, and callers repeat them on the survivor, which
answers with the later expiry. That server is then killed too, and leads on a backup past the
first expiry. With --control both are killed at once."""

import itertools
import random
import threading
import time

from labs.books_lab import Wallet, main, pair, within
from labs.common import CONTROL, came_about, copy, say


def meet(*servers):
    for it in servers:
        it.runs or it.start(wait=False)
    is_paired = within(60, lambda: {it.role for it in servers} == {"leader", "follower"})
    came_about(is_paired, "the pair did not form")
    return sorted(servers, key=lambda it: it.role != "leader")


def one_try(lab, servers, ids):
    leader, follower = meet(*servers)
    order = {"amount": 5, "expires_in": 6}
    told = {it: leader("/v1/requests", {**order, "id": it})["expires"] for it in ids}
    first, lives, done = max(told.values()), itertools.count(100), threading.Event()
    follower.stop()
    copy(follower.wallet.folder, lab.dir / "backup")
    meet(*servers)

    def extend():
        while not done.is_set():
            body = {**order, "id": (name := random.choice(ids)), "expires_in": next(lives)}
            status, answer = random.choice(servers).call("/v1/requests", body, timeout=5)
            if status == 200:
                told[name] = max(told[name], answer["expires"])
            else:
                time.sleep(0.02)

    callers = [threading.Thread(target=extend) for _ in range(6)]
    for it in callers:
        it.start()
    time.sleep(random.uniform(0.05, 0.3))
    CONTROL and follower.process.kill()
    leader.kill()
    time.sleep(0.8)
    follower.kill()
    done.set()
    for it in callers:
        it.join()

    copy(lab.dir / "backup", follower.wallet.folder)
    follower.start()
    came_about(within(60, lambda: follower.role == "alone"), "the backup did not lead")
    time.sleep(max(0, first + 1.5 - time.time()))
    follower("/v1/requests", id=ids[0])
    meet(*servers)
    found = [leader("/v1/requests", id=it) for it in ids]
    return [(it["id"], it["status"]) for it in found if it["expires"] < told[it["id"]]]


def case(lab):
    lab.network()
    first = lab.funded("a", 1000)
    servers = pair(first, Wallet(lab, "b").restore(first))
    for n in range(6):
        say(dropped := one_try(lab, servers, [f"{n}-{it}" for it in range(24)]))
        if dropped:
            return True, f"paired again, these have lost an expiry that was answered: {dropped}"
    return False, "every expiry that was answered stands"


main(case)
