"""The manual's upgrade from 0.6.0, with no load. The second gateway's turn comes after 100 s."""

import os
import time

from harness.network import Network
from harness.program import TALLY
from phones import main, say


async def case(net: Network) -> None:
    net.program = (os.environ["TALLY_0_6"],)
    net.init(gateways=3).start(program=net.program).ready()
    for node in [*net.all("replica"), *net.all("dispatcher"), "gateway-0"]:
        net.stop(node)
        net.start(node).ready()
    time.sleep(100)
    net.stop("gateway-1")
    net.start("gateway-1")
    done = net.attempt("status", "--wait=30")
    say(TALLY, "status exits with", done.returncode, done.stdout)


main(case)
