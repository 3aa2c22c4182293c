"""The ledger stalls with claims in the leader's log. Their gateway is killed and restarts.
Payments for the same nonces then come to the other gateway, or with --same to the restarted one.
`--control` restarts no gateway."""

import asyncio
import signal
import sys
import time

from harness.api import Caller, accounts, payment, word
from labs.common import CONTROL, came_about
from labs.on_harness import run
from protocol.pages import proved_page
from protocol.transactions import Note

ACCOUNTS = 8


async def case(net):
    net.init(funded=ACCOUNTS, gateways=3, slots=16).start().ready()
    time.sleep(12)  # Gateways that have just started promise nothing.
    caller, other, pairs = Caller(net), Caller(net, "gateway-1"), []
    for wallet in accounts(net):
        await caller.commit(payment(wallet, await caller.tip()))
        tip = await caller.tip()
        answer = await caller.call(
            get_notes={"tag": wallet.address.mailbox(), "min_height": tip.height}
        )
        page, state = proved_page(caller.genesis, answer.notes), wallet.state
        notes = {
            it.position: Note.unseal(wallet.account, wallet.sealing, it.output) for it in page.notes
        }
        assert notes
        claim = payment(wallet, tip, page=page, consumes=notes, pays=[])
        wallet.state = (
            state  # As a wallet does, the payment replaces the claim and takes its notes along.
        )
        pairs.append((claim, payment(wallet, tip, page=page, consumes=notes)))
    await other.tip()
    await asyncio.sleep(4)
    followers = [it for it in net.all("replica") if not net.status(it)["leader"]]
    came_about(len(followers) == 2, "the lead was moving")
    for claim, _ in pairs:
        caller.prove(claim)
    await asyncio.sleep(
        0.12
    )  # Their proofs take 200 ms, so the claims reach only the leader's log.
    net.signal(signal.SIGSTOP, *followers)
    await asyncio.sleep(0.4)
    if not CONTROL:
        net.kill("gateway-0")
        net.start("gateway-0")
    await asyncio.sleep(1.6)
    to = Caller(net) if "--same" in sys.argv else other
    said = [
        word(it)
        for it in await asyncio.gather(*(to.call(3, prove=to.job(pay)) for _, pay in pairs))
    ]
    net.signal(
        signal.SIGCONT, followers[0]
    )  # If both woke at once, they might elect one that lacks the claims.
    ends = [
        (await other.ending(claim), await other.ending(pay)) if answer == "accepted" else ("", "")
        for answer, (claim, pay) in zip(said, pairs, strict=False)
    ]
    print(list(zip(said, ends, strict=False)))
    broken = sum(pay == "never" for _, pay in ends)
    return (
        broken,
        f"{said.count('accepted')} of {ACCOUNTS} payments heard `accepted`, and {broken} of "
        f"those lost their nonce to an earlier claim",
    )


run(case)
