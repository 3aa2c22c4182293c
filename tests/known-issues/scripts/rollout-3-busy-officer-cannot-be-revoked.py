"""While payments flow, an officer starts ten `tally control freeze` commands a second. The
operator's revocation of that officer then loses every race for the register, and so does that of
a prover.

--control has the officer wait for each freeze to end before it gives the next."""

import json
import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from labs.common import CONTROL, came_about, say
from labs.rollout_net import NEW, main, text, within

PAYERS, MOST_SECONDS = 8, 75


def case(net):
    net.init(provers=2).start().ready()
    bank, payers = net.issuer(), [net.wallet(f"payer-{n}") for n in range(PAYERS)]
    for payer in payers:
        bank("pay", payer.address, 10_000)
    desk = net.root / "desk"
    net.op("credential issue officer", "--out", desk)
    over, end = threading.Event(), time.monotonic() + MOST_SECONDS

    def goes_on(pause):
        return not over.wait(pause) and time.monotonic() < end

    def pay(payer):
        paid = 0
        while goes_on(random.uniform(0, 0.1)):
            paid += payer.attempt("pay", bank.address, 1).returncode == 0
        return paid

    def freeze():
        started = []
        while goes_on(0.1):
            started.append(
                net.spawn(
                    NEW, "control", "--dir", desk, "freeze", os.urandom(32).hex(), log="officer"
                )
            )
            if CONTROL:
                within(35, lambda: started[-1].poll() is not None or over.is_set())
            elif len(started) > 15:
                started.pop(0).kill()

    def revoke(name):
        began = time.monotonic()
        done = net.op("credential revoke", name, check=False)
        say(
            f"revoke {name}: exit {done.returncode} after {time.monotonic() - began:.0f} s:",
            text(done)[:160],
        )
        return done.returncode == 0

    def frozen():
        return len(json.loads(net.op("control show", "--json").stdout)["frozen"])

    with ThreadPoolExecutor(PAYERS + 1) as pool:
        try:
            paying, freezing = [pool.submit(pay, it) for it in payers], pool.submit(freeze)
            time.sleep(4)
            before = came_about(frozen(), "the officer froze nothing")
            failed = [name for name in ["prover-1", "officer-0"] if not revoke(name)]
            valid, more = (
                [
                    name
                    for name, state, _ in net.credentials()
                    if name in failed and state == "valid"
                ],
                frozen() - before,
            )
        finally:
            over.set()
        freezing.result()
        paid = came_about(sum(it.result() for it in paying), "nothing was paid")
    return (
        bool(valid),
        f"revocations that gave up with the key still valid: {valid or 'none'}; meanwhile "
        f"the officer froze {more} more accounts, beside {paid} payments",
    )


main(case)
