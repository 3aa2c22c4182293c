"""Every machine restarts, and one of three gateways stays down. A majority, two gateways, the
dispatchers and the prover are well, yet no receipt comes for 10 s. The promise is 5 s.
`--control` starts that gateway too."""

import asyncio
import time

from harness.api import Caller, accounts, payment
from labs.common import CONTROL
from labs.on_harness import after_a_boot, run


async def case(net):
    rebooted = after_a_boot(net)
    # With no checkpoint, a replica may not wait at all: see fjord-4.
    net.init(gateways=3).configure_replicas("checkpoint_blocks = 32").start().ready()
    caller = Caller(net)
    while (before := await caller.tip()).height < 70:
        await asyncio.sleep(0.3)
    net.kill(*net.running)
    net.start(*(it for it in net.nodes if CONTROL or it != "gateway-2"), program=rebooted)
    while not all(net.status(it).get("ready") for it in net.all("replica")):
        await asyncio.sleep(0.1)
    began, caller = time.monotonic(), Caller(net)
    while (tip := await caller.tip()).clock_ms < before.clock_ms + 10**9:
        await asyncio.sleep(0.1)
    await caller.commit(payment(accounts(net)[0], tip))
    took = time.monotonic() - began
    return took > 7, f"the first receipt came {took:.1f} s after every replica said it was ready"


run(case)
