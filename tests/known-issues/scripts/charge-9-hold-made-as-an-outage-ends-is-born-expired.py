"""A hold that is given near the end of an outage counts its life from the outage's start.

With --control the hold is given just after the same outage.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from labs.common import CONTROL, came_about
from labs.wallet_net import Net, main

OUTAGE_S, LIFE_S = 35, 30


def case():
    with Net() as net, ThreadPoolExecutor(1) as caller:
        guest, hotel = net.wallet("guest", 1000), net.wallet("hotel", 10)
        to, most = hotel.address, net.replicas[:2]
        net.send(signal.SIGSTOP, *most)
        time.sleep(OUTAGE_S)
        if CONTROL:
            net.send(signal.SIGCONT, *most)
            net.bank("pay", to, 1)
        given = time.time()
        held = caller.submit(guest, "hold", to, 50, f"--expires-in={LIFE_S}s")
        time.sleep(1)
        net.send(signal.SIGCONT, *most)
        hold = held.result()["hold"]
        took = time.time() - given
        came_about(took < LIFE_S - 10, "the network was slow to return")
        entry, captured = hotel("holds", hold)[0], hotel.attempt("capture", hold, 37)[1]
        life = entry["expires_time_ms"] / 1000 - given
        return captured["status"] == "committed", (
            f"a hold of {LIFE_S} s committed {took:.1f} s after it was given. The hotel saw "
            f"it as {entry['status']}, "
            f"ending {life:.1f} s after it was given, and its capture gave "
            f"{captured.get('code', captured['status'])}"
        )


main(case)
