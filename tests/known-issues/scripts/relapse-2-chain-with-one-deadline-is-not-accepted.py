"""An idle pool refuses to accept most of a chain of payments that share one deadline, though it
has thirty times the time they need.

The pool makes 20 proofs a second. One account sends 400 payments with ten minutes to live. No
fault. It tries three accounts. With --control each payment's deadline is 1 s later than its
parent's."""

import asyncio
import time

from labs.common import came_about
from labs.relapse_lab import first_answer, run, tally_of

LENGTH = 400


async def main(net, control):
    net.make(wallets=4, slots=4).start().ready()
    await asyncio.sleep(12)  # Gateways that have just started promise nothing.
    session = await net.session()
    for payer in net.wallets[1:]:
        tip = await net.tip(session)
        calls = [
            net.prove(net.payment(payer, tip, life_ms=600_000 + 1000 * at * control))
            for at in range(LENGTH)
        ]
        began = time.monotonic()
        answers = tally_of(
            map(first_answer, await asyncio.gather(*(session.call(prove=it) for it in calls)))
        )
        assert set(answers) <= {"accepted", "committed", "queued"}, answers
        while await net.nonce(session, payer) < LENGTH:
            came_about(time.monotonic() < began + 60, "the pool is slower than planned")
            await asyncio.sleep(0.5)
        saw = (
            f"a chain of {LENGTH} with 600 s to live was answered {answers}, and had committed "
            f"after {time.monotonic() - began:.0f} s"
        )
        print(saw)
        if (
            answers.get("queued", 0) > LENGTH // 4
        ):  # On busy cores a few may miss their promise for other reasons.
            return False, saw.replace("'queued'", "'POOL_FULL, is_queued'")
    return True, saw


run(main)
