"""Of six dispatchers, those of two zones fall silent, as when their machines lose power. The
prover, in zone a, stays well. Zones b and c take turns as the one that is left. `--control`
leaves zone a instead, so the prover keeps its cell."""

import asyncio
import signal
import time

from harness.api import Caller, accounts, payment
from labs.common import CONTROL
from labs.on_harness import run


async def case(net):
    zones = dict(replicas="abc", gateways="abc", dispatchers="abcabc", provers="a")
    hosts = [
        f"--{role}=" + ",".join(f"127.0.0.{'abc'.index(zone) + 1}@{zone}" for zone in each)
        for role, each in zones.items()
    ]
    net.operate(
        "init",
        *hosts,
        net.ports(30),
        *net.fund(1),
        "--slots=16",
        "--timer-proofs",
        "--work-rounds=1000",
    )
    net.start().ready()
    caller, [payer], waits = Caller(net), accounts(net), []
    for left in "aa" if CONTROL else "bc":
        await asyncio.sleep(8)
        await caller.commit(payment(payer, await caller.tip()))
        silent = [it for it in net.all("dispatcher") if net.nodes[it]["zone"] != left]
        net.signal(signal.SIGSTOP, *silent)
        began = time.monotonic()
        await caller.commit(payment(payer, await caller.tip()))
        waits.append(round(time.monotonic() - began, 1))
        net.signal(signal.SIGCONT, *silent)
        net.kill("prover-0")
        net.start().ready()
    return (
        max(waits) > 7,
        f"with every replica and gateway, the prover and two dispatchers well, the first "
        f"receipt took {waits} s",
    )


run(case)
