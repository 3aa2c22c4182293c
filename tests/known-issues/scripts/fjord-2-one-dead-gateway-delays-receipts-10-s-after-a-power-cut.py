"""Every machine restarts while accepted payments wait, and one of three gateways stays down. All
else is well, yet no receipt comes for 10 s. The promise is 5 s.
`--control` starts that gateway too."""

import asyncio
import time

from harness.api import Caller, accounts, payment, word
from labs.common import CONTROL, came_about
from labs.on_harness import after_a_boot, run


async def case(net):
    rebooted = after_a_boot(net)
    # With no checkpoint, a replica may not wait at all: see fjord-4.
    net.init(gateways=3, funded=41, slots=1).configure_replicas(
        "checkpoint_blocks = 32"
    ).start().ready()
    caller = Caller(net)
    while (before := await caller.tip()).height < 70:
        await asyncio.sleep(0.3)
    payer, *others = accounts(net)
    said = await asyncio.gather(*(caller.prove(payment(it, before)) for it in others))
    came_about("accepted" in map(word, said), "no payment was accepted")
    net.kill(*net.running)
    net.start(*(it for it in net.nodes if CONTROL or it != "gateway-2"), program=rebooted)
    while not all(net.status(it).get("ready") for it in net.all("replica")):
        await asyncio.sleep(0.1)
    began, caller = time.monotonic(), Caller(net)
    while (tip := await caller.tip()).clock_ms < before.clock_ms + 10**9:
        await asyncio.sleep(0.1)
    await caller.commit(payment(payer, tip))
    took = time.monotonic() - began
    return took > 7, f"the first receipt came {took:.1f} s after every replica said it was ready"


run(case)
