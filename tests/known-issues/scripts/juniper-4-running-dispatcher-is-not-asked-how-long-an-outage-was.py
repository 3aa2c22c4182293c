"""Payments with ten minutes to live hear `accepted`. The machines of every replica and gateway
restart within seconds, while the dispatchers run on. Nobody asks those how long it took, so the
chain clock leaps and the payments expire.
With `--control` the gateways run on too."""

import asyncio
import signal

from harness.api import Caller, accounts, payment, word
from labs.common import CONTROL, came_about
from labs.on_harness import after_a_boot, run

ROUNDS, PAYERS = 6, 30


async def case(net):
    rebooted = after_a_boot(net)
    net.init(funded=ROUNDS * PAYERS, slots=1).start().ready()
    caller, payers, accepted = Caller(net), accounts(net), []
    # A gateway promises nothing until what an earlier run may have sent is too old.
    while (await caller.tip()).height < 130:
        await asyncio.sleep(0.3)
    while payers and len(accepted) < PAYERS // 2:
        tip = await caller.tip()
        made = [payment(payers.pop(), tip) for _ in range(PAYERS)]
        replies = await asyncio.gather(*map(caller.prove, made))
        accepted = [it for it, said in zip(made, replies, strict=True) if word(said) == "accepted"]
    net.signal(signal.SIGSTOP, "prover-0")
    came_about(accepted, "no payment was accepted")

    net.kill(*net.all("replica"), *([] if CONTROL else net.all("gateway")))
    net.signal(signal.SIGCONT, "prover-0")
    net.start(program=rebooted).ready()
    caller = Caller(net)
    endings = [await caller.ending(it) for it in accepted]
    lost = endings.count("never")
    return lost > 0, f"of {len(accepted)} accepted payments, {lost} never committed"


run(case)
