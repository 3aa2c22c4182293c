"""A request is killed in its write, a backup takes the file's place, and two commands start
together. One holds the lock to judge the journal. The other therefore skips that check, and plays
the journal into the backup. In the control they run in turn. It needs strace, for the kill and to
widen the race."""

import os
import subprocess
from pathlib import Path

from labs.common import CONTROL, came_about
from labs.wallet_net import TALLY, Net, main, within


def traced(call, fault, log=os.devnull):
    return "strace", "-f", "-o", log, "-e", f"trace={call}", "-e", f"inject={call}:{fault}", TALLY


def case():
    with Net() as net:
        shop = net.wallet("shop", 1000)
        backup = shop.path.read_bytes()
        shop("pay", net.bank.address, 1, "--key=rent")
        for n in range(60):
            shop("request", 5, f"--id=order-{n}", "--memo=" + "x" * 80)
        killed = *traced("fsync", "signal=KILL:when=4"), *shop.words, "request", "5", "--id=last"
        subprocess.run(killed, capture_output=True, timeout=60)
        came_about(Path(f"{shop.path}-journal").stat().st_size, "the kill left no journal")
        shop.path.write_bytes(backup)
        log = net.scratch / "locks"
        log.touch()
        slow = traced("flock", "delay_exit=3000000:when=1", log)
        first = net.spawn(*slow, *shop.words, "balance", log="shop")
        came_about(within(20, lambda: "flock" in log.read_text()), "it took no lock")
        if CONTROL:
            first.wait(60)
        shop.attempt("address")
        first.wait(60)
        code, answer = shop.attempt("balance")
        return code == 0, f"a later `balance` gave {code}, {answer}"


main(case)
