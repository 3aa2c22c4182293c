"""Gateway-0 has promised the pool's next half minute. Every gateway is killed, and gateway-0 is
the last to start again. Meanwhile the others promise the same room to new payments. `--control`
starts all three together."""

import asyncio

from harness.api import Caller, accounts, payment, word
from labs.common import CONTROL, came_about
from labs.on_harness import run

COUNT, LIFE_S = 170, 45


async def case(net):
    net.init(funded=2 * COUNT, gateways=3, slots=1).start().ready()
    await asyncio.sleep(12)  # Gateways that have just started promise nothing.
    wallets = accounts(net)

    async def accepted(caller, payers):
        tip = await caller.tip()
        made = [payment(it, tip, LIFE_S) for it in payers]
        said = await asyncio.gather(*(caller.call(2, prove=caller.job(it)) for it in made))
        return [it for it, answer in zip(made, said, strict=False) if word(answer) == "accepted"]

    await asyncio.sleep(3)
    early = await accepted(Caller(net), wallets[:COUNT])
    came_about(len(early) > 100, "too few payments were accepted")
    net.kill(*net.all("gateway"))
    net.start("gateway-1", "gateway-2", *["gateway-0"] * CONTROL)
    await asyncio.sleep(12)
    caller = Caller(net, "gateway-1")
    late = await accepted(caller, wallets[COUNT:])
    came_about(late, "no payment was accepted while a gateway was away")
    net.start()
    lost = [[await caller.ending(it) for it in group].count("never") for group in (early, late)]
    return (
        lost[1],
        f"{lost[1]} of {len(late)} payments that were accepted after the outage never "
        f"committed, and {lost[0]} of {len(early)} from before it",
    )


run(case)
