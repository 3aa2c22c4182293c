"""Two gateways are in zone a, and a third in zone b. The third is revoked and stopped, and the
other two restart. They hear each other, so queued payments should hear `accepted`. With
`--control` the third was in zone a too."""

import asyncio
import time

from labs.common import CONTROL, came_about
from labs.on_harness import run
from labs.porter_load import Phones, build


async def case(net):
    build(
        net,
        900,
        gateways="aaa" if CONTROL else "aab",
        dispatchers="aa",
        provers="a",
        slots=16,
        replicas="aaa",
    )
    net.ready().operate("credential revoke", "gateway-2")
    net.stop("gateway-2")
    for gateway in net.all("gateway"):
        net.stop(gateway)
        net.start(gateway).ready()
        time.sleep(12)  # Gateways that have just started promise nothing.
    await asyncio.sleep(10)
    phones = Phones(net, life_s=120)
    await phones.pay(rate=400, seconds=1)
    came_about(phones.heard.total() > 200, "the machine was too slow for the load")
    lacks = [net.status(it)["details"]["lacks_standby"] for it in net.all("gateway")]
    return (
        not phones.heard["accepted"],
        f"phones in a queue heard {dict(phones.heard)}. lacks_standby is {lacks}, and `tally "
        f"status` exits with {net.attempt('status').returncode}",
    )


run(case)
