"""A till claims steadily. The owner's phone, whose view is 8 s old, sends one payment and loses
its link. The script measures the longest gap between the till's lines. `--control` leaves the
phone out."""

import signal
import threading
import time

from labs.caveat_net import later, main
from labs.common import CONTROL


def case(net):
    net.up()
    till = net.wallet("till", 1000)
    phone, done = till.twin("phone"), threading.Event()
    phone("pay", net.bank.address, 1)
    till.spawn("watch")

    def customers():
        while not done.wait(0.1):
            net.bank("pay", till.address, 1)

    paying = later(customers)
    time.sleep(8)
    net.send(
        signal.SIGSTOP, "gateway-0"
    )  # For a moment, so that the phone's call is on its way and no answer reaches it.
    sending = CONTROL or phone.spawn("pay", net.bank.address, 5)
    time.sleep(0.3)
    CONTROL or sending.kill()
    net.send(signal.SIGCONT, "gateway-0")
    lines, longest, last, end = 0, 0, time.monotonic(), time.monotonic() + 25
    while (now := time.monotonic()) < end:
        longest = max(longest, now - last)
        if (count := till.log().count('"amount"')) > lines:
            lines, last = count, now
        time.sleep(0.05)
    done.set()
    paying.result()
    return (
        longest > 5,
        f"while payments kept arriving, the till printed nothing for {longest:.1f} s",
    )


main(case)
