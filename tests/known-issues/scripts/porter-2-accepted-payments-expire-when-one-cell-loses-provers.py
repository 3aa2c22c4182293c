"""Two zones each have two dispatchers and 8 provers, so there are two cells. In an overload, 5
of the 16 provers die, all in one zone. With `--control` each zone has one dispatcher, so the
same provers die in a pool of one cell."""

import asyncio

from labs.common import CONTROL, came_about
from labs.on_harness import run
from labs.porter_load import Phones, build, pool


async def case(net):
    build(net, 5200, gateways="ab", dispatchers="ab" if CONTROL else "aabb", provers="ab" * 8)
    net.ready()
    await asyncio.sleep(12)  # Gateways that have just started promise nothing.
    await asyncio.sleep(2)
    phones = Phones(net, life_s=40)
    load = asyncio.create_task(
        phones.pay(rate=80, seconds=45, burst=1500)
    )  # The pool proves 80 a second, so 19 s of work queue.
    await asyncio.sleep(10)
    print("before:", pool(net))
    net.kill(*(f"prover-{it}" for it in (2, 4, 6, 8, 10)))
    await asyncio.sleep(10)
    print("after: ", pool(net))
    came_about(
        sum(net.metric(it, "pool_slots ") for it in net.all("dispatcher")) >= 10,
        "the provers were between dispatchers",
    )
    await load
    count, lost = await phones.broken()
    return lost, f"with 11 of 16 slots left, {len(lost)} of {count} accepted payments expired"


run(case)
