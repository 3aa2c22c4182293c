"""A hold of 15 s meets an outage of 25 s, in which every replica's machine restarts. `--control`
restarts only the processes."""

import re
import time

from labs.caveat_net import main
from labs.common import CONTROL, say


def case(net):
    net.up()
    guest, hotel = net.wallet("guest", 1000), net.wallet("hotel", 1)
    hold = guest("hold", hotel.address, 50, "--expires-in", "15s")["hold"]
    net.kill(*net.all("replica"), *net.all("gateway"))
    time.sleep(25)
    CONTROL or net.new_boot()
    net.start().ready()
    say(listed := guest("holds", hold).text)
    expiry = int(re.search(r'"expir\w*_ms": ?(\d{13})', listed)[1]) / 1000
    past, captured = time.time() - expiry, hotel.attempt("capture", hold, 50)
    return (
        past > 0 and captured.rc == 0,
        f"{past:.0f} s after the expiry that the payer's wallet lists, a capture exited with "
        f"{captured.rc}",
    )


main(case)
