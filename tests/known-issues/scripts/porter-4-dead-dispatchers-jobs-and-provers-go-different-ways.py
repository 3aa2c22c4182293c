"""Two zones each have 8 provers, and one host with two dispatchers. While payments queue, one of
those hosts stands still for 2 s. No prover is lost. `--crash` kills its dispatchers and starts
them again, and `--in-turn` does that 3 s apart. With `--control` each host has one dispatcher,
so the same stall meets a pool of one cell."""

import asyncio
import signal
import sys

from labs.common import CONTROL
from labs.on_harness import run
from labs.porter_load import Phones, build, pool


async def case(net):
    build(net, 5600, gateways="ab", dispatchers="ab" if CONTROL else "aabb", provers="ab" * 8)
    net.ready()
    await asyncio.sleep(12)  # Gateways that have just started promise nothing.
    await asyncio.sleep(2)
    phones, struck = Phones(net, life_s=40), net.all("dispatcher")[: 1 if CONTROL else 2]
    load = asyncio.create_task(
        phones.pay(rate=80, seconds=45, burst=1900)
    )  # The pool proves 80 a second.
    await asyncio.sleep(8)
    print("before:", pool(net))
    if "--crash" in sys.argv or "--in-turn" in sys.argv:
        for group in [struck] if "--crash" in sys.argv else zip(struck):
            net.kill(*group)
            net.start(*group)
            await asyncio.sleep(3)
    else:
        net.signal(signal.SIGSTOP, *struck)
        await asyncio.sleep(2)
        net.signal(signal.SIGCONT, *struck)
    await asyncio.sleep(10)
    print("after: ", pool(net))
    await load
    count, lost = await phones.broken()
    return lost, f"with every prover alive, {len(lost)} of {count} accepted payments expired"


run(case)
