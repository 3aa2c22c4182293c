"""Payments hear `accepted`. Every replica's machine restarts, and comes back with a date that
is 4 s slow. Both gateways keep running, and call at once. The clock leaps, and the payments
expire with ten minutes left. `--control` gives them the right date."""

import asyncio
import struct

from harness.api import Caller, accounts, payment, word
from labs.common import CONTROL, came_about
from labs.on_harness import after_a_boot, run


async def case(net):
    net.init(funded=60, slots=1).start().ready()
    caller, rebooted = Caller(net), after_a_boot(net)
    (net.scratch / "date").write_bytes(struct.pack("q", 0 if CONTROL else -4))
    while net.status("gateway-0")["details"].get("not_accepting_because"):
        await asyncio.sleep(0.3)
    before = await caller.tip()
    made = [payment(it, before) for it in accounts(net)]
    said = [word(it) for it in await asyncio.gather(*map(caller.prove, made))]
    accepted = [it for it, answer in zip(made, said, strict=True) if answer == "accepted"]
    came_about(accepted, "nothing was accepted")
    net.kill(*net.all("replica"))
    await asyncio.sleep(5)
    net.start(*net.all("replica"), program=rebooted)
    lost = [await caller.ending(it) for it in accepted].count("never")
    moved = ((await caller.tip()).clock_ms - before.clock_ms) / 1000
    return (
        lost,
        f"{lost} of {len(accepted)} accepted payments expired; the clock moved {moved:.0f} s",
    )


run(case)
