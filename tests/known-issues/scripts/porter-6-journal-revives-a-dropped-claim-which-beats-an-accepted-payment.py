"""In a short pool, each phone's claim is accepted at gateway-0. As wallets do, it then pays
under the same nonce, through gateway-1, hears `accepted` and leaves. Gateway-0 drops the claim.
Both gateways are killed, and gateway-0 starts 10 s before gateway-1. `--control` starts them in
the other order."""

import asyncio
import collections
import time

from harness.api import Caller, payment, word
from labs.common import CONTROL, came_about
from labs.on_harness import run
from labs.porter_load import Phones
from labs.ruled import mail

ACCOUNTS = 30


async def case(net):
    net.init(funded=ACCOUNTS + 1000, slots=16).start().ready()
    time.sleep(12)  # Gateways that have just started promise nothing.
    phones, pairs = Phones(net, life_s=120), []
    first, second = phones.callers["gateway-0"], phones.callers["gateway-1"]
    wallets, tip = [next(phones.wallets) for _ in range(ACCOUNTS)], await first.tip()
    await asyncio.gather(*(first.commit(payment(it, tip)) for it in wallets))
    for wallet in wallets:
        (page, notes), state = await mail(first, wallet), wallet.state
        claim = payment(wallet, tip, 3600, page, consumes=notes, pays=[])
        wallet.state = state
        pairs.append((claim, payment(wallet, tip, 120, page, consumes=notes)))

    async def phone(claim, pay):
        await asyncio.sleep(3)
        first.prove(
            payment(next(phones.wallets), tip, 120)
        )  # As at any real rate, others' payments come at the same moment.
        heard = await first.prove(claim)
        if (
            word(heard) != "accepted" and not heard.refusal.is_queued
        ):  # A claim is now queued with no promise.
            return False
        await asyncio.sleep(1)
        return (
            word(await second.prove(pay)) == "accepted" and await first.outcome(claim) == "pending"
        )

    load = asyncio.create_task(phones.pay(rate=200, seconds=4.5))  # The pool proves 80 a second.
    calls = [asyncio.create_task(phone(*it)) for it in pairs]
    await asyncio.wait([load, *calls], timeout=5.5)
    left = [it for it, call in zip(pairs, calls, strict=False) if call.done() and call.result()]
    came_about(len(left) >= 5, "too few claims were dropped")
    order = ["gateway-1", "gateway-0"] if CONTROL else ["gateway-0", "gateway-1"]
    net.kill(*order)
    net.start(order[0])
    await asyncio.sleep(10)
    net.start(order[1]).ready()
    caller = Caller(net)
    ends = [(await caller.ending(claim), await caller.ending(pay)) for claim, pay in left]
    lost = sum(pay == "never" for _, pay in ends)
    print("claim, payment:", dict(collections.Counter(ends)))
    return (
        lost,
        f"{lost} of {len(left)} accepted payments lost their nonce to a claim that had been "
        f"dropped for them",
    )


run(case)
