"""The ledger stalls for 12 s. Payments whose deadline falls in the stall are rightly not
accepted. As the stall ends, 5 s after their deadline, the gateway says `accepted` for them, and
they all expire. `--control` gives them a deadline that outlasts the stall."""

import asyncio
import signal
import time

from harness.api import Caller, accounts, payment, word
from labs.common import CONTROL, came_about
from labs.on_harness import run

ACCOUNTS, STALL_S, LIFE_S = 4, 12, 60 if CONTROL else 7


async def case(net):
    net.init(funded=ACCOUNTS, slots=16).start().ready()
    caller = Caller(net)
    await asyncio.sleep(3)
    followers = [it for it in net.all("replica") if not net.status(it)["leader"]]
    came_about(len(followers) == 2, "the lead was moving")
    tip, began = await caller.tip(), time.monotonic()
    net.signal(signal.SIGSTOP, *followers)

    def now():
        return time.monotonic() - began

    async def poll(made, heard):
        said = word(await caller.call(10, get_outcome={"intent": made.intent.encode()}))
        if not heard or heard[-1][1] != said:
            heard.append((round(now(), 2), said))

    async def phone(wallet):
        await asyncio.sleep(5)  # With 2 s left it is proved, but not promised.
        made = payment(wallet, tip, LIFE_S)
        said = word(await caller.call(3, prove=caller.job(made)))
        heard, polls = [(round(now(), 2), said)], []
        await asyncio.sleep(STALL_S - now())
        while not any(said in ("committed", "never") for _, said in heard):
            polls.append(asyncio.create_task(poll(made, heard)))
            await asyncio.sleep(0.02)
        await asyncio.gather(*polls)
        return heard

    phones = asyncio.gather(*map(phone, accounts(net)))
    await asyncio.sleep(STALL_S)
    net.signal(signal.SIGCONT, followers[0])
    broken = 0
    for heard in await phones:
        print(heard)
        broken += any(at > LIFE_S and said == "accepted" for at, said in heard) and any(
            said == "never" for _, said in heard
        )
    return (
        broken,
        f"{broken} of {ACCOUNTS} payments heard `accepted` after their deadline, and then `never`",
    )


run(case, 90)
