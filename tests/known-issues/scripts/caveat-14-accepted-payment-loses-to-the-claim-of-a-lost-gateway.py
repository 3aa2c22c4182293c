"""Claims go through gateway-2, and reach only the leader's log before the ledger stalls and that
gateway dies. Payments for the same nonces then hear `accepted` at gateway-0, and never commit.
`--control` leaves gateway-2 running."""

import asyncio
import signal
import time

from harness.api import Caller, accounts, payment, word
from labs.common import CONTROL
from labs.on_harness import run
from protocol.pages import proved_page
from protocol.transactions import Note


async def case(net):
    net.init(funded=8, gateways=3, slots=16).start().ready()
    time.sleep(12)  # Gateways that have just started promise nothing.
    phone, till, pairs = Caller(net), Caller(net, "gateway-2"), []
    for wallet in accounts(net):
        await till.commit(payment(wallet, await till.tip()))
        tip = await till.tip()
        answer = await till.call(
            get_notes={"tag": wallet.address.mailbox(), "min_height": tip.height}
        )
        page, state = proved_page(till.genesis, answer.notes), wallet.state
        notes = {
            it.position: Note.unseal(wallet.account, wallet.sealing, it.output) for it in page.notes
        }
        claim = payment(wallet, tip, page=page, consumes=notes, pays=[])
        wallet.state = state
        pairs.append((claim, payment(wallet, tip, page=page, consumes=notes)))
    await phone.tip()
    await asyncio.sleep(4)
    followers = [it for it in net.all("replica") if not net.status(it)["leader"]]
    calls = [till.prove(claim) for claim, _ in pairs]
    await asyncio.sleep(0.12)  # Their proofs take 200 ms.
    net.signal(signal.SIGSTOP, *followers)
    await asyncio.sleep(0.4)
    CONTROL or ([it.cancel() for it in calls], net.kill("gateway-2"))
    await asyncio.sleep(3)
    said = await asyncio.gather(
        *(phone.call(3, prove=phone.job(pay)) for _, pay in pairs), return_exceptions=True
    )
    said = ["no answer" if isinstance(it, Exception) else word(it) for it in said]
    net.signal(
        signal.SIGCONT, followers[0]
    )  # If both woke at once, they might elect one that lacks the claims.
    ends = [await phone.ending(pay) for _, pay in pairs]
    broken = list(zip(said, ends, strict=False)).count(("accepted", "never"))
    print(list(zip(said, ends, strict=False)))
    return (
        broken,
        f"{said.count('accepted')} of 8 payments heard `accepted`, and {broken} of those "
        f"lost their nonce to an earlier claim",
    )


run(case)
