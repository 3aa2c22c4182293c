"""A phone of 0.4.0 waits in `pay --again`. Its tablet cancels the key, and hears that the cancel
won. Every replica's machine restarts, and the phone wakes and pays. `--control` restarts only
the replicas' processes. `--old` runs servers of 0.4.0."""

import signal
import sys
import time

from labs.caveat_net import NEW, OLD, main, within
from labs.common import CONTROL, need


def case(net):
    net.up(program=OLD if "--old" in sys.argv else NEW)
    phone, landlord = (
        net.wallet("phone", 10, program=need(OLD, "TALLY_OLD is not set")),
        net.wallet("landlord"),
    )
    tablet, rent = phone.twin("tablet"), ["pay", landlord.address, 500, "--key", "rent"]
    need(phone.attempt(*rent).rc == 4, "the first try did not fail")
    net.bank("pay", phone.address, 1000)
    net.kill("gateway-0")
    trying = phone.spawn(*rent, "--again", "--timeout", 110)
    need(within(20, lambda: "trying" in phone.log()), "the phone is not waiting")
    trying.send_signal(signal.SIGSTOP)  # It stays out of reach.
    net.start().ready()
    time.sleep(10)
    tablet("cancel", "rent")
    net.kill(*net.all("replica"), *net.all("gateway"), *net.all("dispatcher"))
    CONTROL or net.new_boot()
    net.start().ready()
    time.sleep(2)
    trying.send_signal(signal.SIGCONT)
    code, paid = trying.wait(100), landlord.worth()
    return (
        paid,
        f"`cancel` exited with 0; the try that began before it exited with {code}, and the "
        f"landlord has {paid}",
    )


main(case)
