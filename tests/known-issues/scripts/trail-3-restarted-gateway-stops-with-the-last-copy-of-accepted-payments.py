"""Payments hear `accepted` in a long queue. The replicas pause for 16 s. Both gateways are
killed, and only gateway-0 comes back, with its journal. It is then stopped with SIGTERM, as when
its machine is drained, and the other one starts on an empty disk. `--control` kills only
gateway-1."""

import asyncio
import shutil
import signal
import threading
import time

from harness.api import Caller, accounts, payment, word
from labs.common import CONTROL, came_about
from labs.on_harness import run

PAYMENTS = 150


async def case(net):
    net.init(funded=PAYMENTS, slots=1).start().ready()
    time.sleep(12)  # Gateways that have just started promise nothing.
    caller = Caller(net)
    await asyncio.sleep(3)
    tip = await caller.tip()
    made = [payment(it, tip, 80) for it in accounts(net)]
    said = await asyncio.gather(*(caller.call(4, prove=caller.job(it)) for it in made))
    accepted = [it for it, answer in zip(made, said, strict=False) if word(answer) == "accepted"]
    came_about(len(accepted) > 100, "too few payments were accepted")
    net.signal(signal.SIGSTOP, *net.all("replica"))
    net.kill("gateway-1", *([] if CONTROL else ["gateway-0"]))
    if not CONTROL:
        net.start("gateway-0")
    await asyncio.sleep(4)
    began = time.monotonic()
    waking = threading.Timer(12, net.signal, [signal.SIGCONT, *net.all("replica")])
    waking.start()
    net.stop("gateway-0")
    took = time.monotonic() - began
    waking.join()
    shutil.rmtree(net.folder / "gateway-1/data")
    net.start("gateway-1")
    await asyncio.sleep(3)
    caller = Caller(net, "gateway-1")
    lost = [await caller.ending(it) for it in accepted].count("never")
    return (
        lost,
        f"the gateway stopped {took:.0f} s after SIGTERM, and {lost} of {len(accepted)} "
        f"accepted payments never committed",
    )


run(case)
