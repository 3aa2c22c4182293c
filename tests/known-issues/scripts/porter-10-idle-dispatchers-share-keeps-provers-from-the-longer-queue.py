"""Three zones each have a dispatcher and 12 provers, which is one cell. While payments queue,
dispatcher-2 is restarted cleanly, and so stays without provers. Five seconds later ten provers
of one zone die. `--control` leaves out the restart."""

import asyncio

from labs.common import CONTROL
from labs.on_harness import run
from labs.porter_load import Phones, build, pool


async def case(net):
    build(net, 12_200, gateways="ab", dispatchers="abc", provers="abc" * 12)
    net.ready()
    await asyncio.sleep(12)  # Gateways that have just started promise nothing.
    await asyncio.sleep(2)
    phones = Phones(net, life_s=40)
    load = asyncio.create_task(
        phones.pay(rate=180, seconds=45, burst=4000)
    )  # The pool proves 180 a second.
    await asyncio.sleep(6)
    if not CONTROL:
        await asyncio.to_thread(net.stop, "dispatcher-2")
        net.start("dispatcher-2")
    await asyncio.sleep(5)
    print("before:", pool(net))
    net.kill(*(f"prover-{it}" for it in range(0, 30, 3)))
    await asyncio.sleep(5)
    print("after: ", pool(net))
    await load
    count, lost = await phones.broken()
    return lost, f"with 26 of 36 slots left, {len(lost)} of {count} accepted payments expired"


run(case)
