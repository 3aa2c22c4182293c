"""Payments hear `accepted` at gateway-0. Every gateway is killed and restarted, gateway-0 40 s
after the others. Each account's other device sends a claim to gateway-1 meanwhile. The claims
commit, and the accepted payments never do. With `--control` gateway-0 is only 3 s late."""

import asyncio

from harness.api import Caller, accounts, payment, word
from labs.common import CONTROL, came_about, say
from labs.on_harness import run
from protocol.pages import proved_page
from protocol.transactions import Note

PAIRS, FILLERS = 5, 60


async def case(net):
    net.init(funded=PAIRS + FILLERS, gateways=3, slots=1).start().ready()
    caller, wallets, pairs = Caller(net), accounts(net), []
    for wallet in wallets[:PAIRS]:
        await caller.commit(payment(wallet, await caller.tip()))
        tip = await caller.tip()
        asked = {"tag": wallet.address.mailbox(), "min_height": tip.height}
        page = proved_page(caller.genesis, (await caller.call(get_notes=asked)).notes)
        notes = {
            it.position: Note.unseal(wallet.account, wallet.sealing, it.output) for it in page.notes
        }
        state, pay = wallet.state, payment(wallet, tip)
        wallet.state = state  # The account's other device knows nothing of that payment.
        pairs.append((pay, payment(wallet, tip, page=page, consumes=notes, pays=[])))
    while net.status("gateway-0")["details"].get("not_accepting_because"):
        await asyncio.sleep(0.3)
    for wallet in wallets[PAIRS:]:
        caller.prove(payment(wallet, tip))
    await asyncio.sleep(0.5)
    said = [word(it) for it in await asyncio.gather(*(caller.prove(it) for it, _ in pairs))]
    came_about("accepted" in said, f"the payments heard {said}")

    net.kill(*net.all("gateway"))
    net.start(*net.all("gateway")[1:])
    await asyncio.sleep(1.5 if CONTROL else 35)
    other = Caller(net, "gateway-1")
    await other.tip()
    for _, claim in pairs:
        other.prove(claim)
    await asyncio.sleep(1.5 if CONTROL else 5)
    net.start()
    ends = [(await other.ending(pay), await other.ending(claim)) for pay, claim in pairs]
    say("the payments heard", said, "and they and the claims ended as", ends)
    both = zip(said, ends, strict=True)
    lost = sum(it == "accepted" and end == "never" for it, (end, _) in both)
    return lost, f"{lost} of {said.count('accepted')} accepted payments lost to a claim"


run(case)
