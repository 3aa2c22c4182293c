"""While one gateway is stopped, the ledger stalls for 5 s. Another gateway forgets the claims
that it has sent to the log, and says `accepted` for payments with their nonces. The claims
commit, and the payments never do. `--control` keeps every gateway running. `--revoked` also
revokes the stopped gateway, so the stall is the only fault."""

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
    caller, pairs = Caller(net), []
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
    if not CONTROL:
        net.stop("gateway-2")
        if "--revoked" in sys.argv:
            net.operate("credential revoke", "gateway-2")
    await asyncio.sleep(6)
    followers = [it for it in net.all("replica") if not net.status(it)["leader"]]
    came_about(len(followers) == 2, "the lead was moving")
    for claim, _ in pairs:
        caller.prove(claim)
    await asyncio.sleep(
        0.12
    )  # Their proofs take 200 ms, so the claims reach only the leader's log.
    net.signal(signal.SIGSTOP, *followers)
    await asyncio.sleep(2)
    said = [
        word(it)
        for it in await asyncio.gather(*(caller.call(3, prove=caller.job(pay)) for _, pay in pairs))
    ]
    net.signal(
        signal.SIGCONT, followers[0]
    )  # If both woke at once, they might elect one that lacks the claims.
    ends = [(await caller.ending(claim), await caller.ending(pay)) for claim, pay in pairs]
    for answer, (claim, pay) in zip(said, ends, strict=False):
        print(f"the payment heard: {answer}. The claim: {claim}. The payment: {pay}")
    broken = sum(
        answer == "accepted" and pay == "never"
        for answer, (_, pay) in zip(said, ends, strict=False)
    )
    return (
        broken,
        f"{said.count('accepted')} of {ACCOUNTS} payments heard `accepted`, and {broken} of "
        f"those lost their nonce to an earlier claim",
    )


run(case)
