"""gateway-2 is added to a running network with `credential issue gateway`, and accepts payments.
The gateways and replicas are killed and restarted, gateway-2 about ten seconds after the others.
Each account's other device sends a claim meanwhile. The claims commit, and the accepted payments
never do. `--control` has `init` make gateway-2, so that the others' node.toml lists it."""

import asyncio
import time

from harness.api import Caller, accounts, payment, word
from harness.network import HOST
from labs.common import CONTROL, came_about, say
from labs.on_harness import run
from protocol.pages import proved_page
from protocol.transactions import Note

PAIRS, FILLERS = 5, 60


async def case(net):
    net.init(funded=PAIRS + FILLERS, gateways=3 if CONTROL else 2, slots=1).start().ready()
    if not CONTROL:
        net.operate("credential issue gateway", f"--host={HOST}", net.ports(2))
        net.start().ready()
    caller, wallets, pairs = Caller(net, "gateway-2"), accounts(net), []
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
    while net.status("gateway-2")["details"].get("not_accepting_because"):
        await asyncio.sleep(0.3)
    for wallet in wallets[PAIRS:]:
        caller.prove(payment(wallet, tip))
    await asyncio.sleep(0.5)
    said = [word(it) for it in await asyncio.gather(*(caller.prove(it) for it, _ in pairs))]
    came_about("accepted" in said, f"the payments heard {said}")

    net.kill(*net.all("gateway"), *net.all("replica"))
    killed = time.monotonic()
    net.start(*net.all("replica"), "gateway-0", "gateway-1")
    while not net.status("gateway-1").get("ready"):
        await asyncio.sleep(0.1)
    other = Caller(net, "gateway-1")
    await other.tip()
    await asyncio.sleep(3)
    for _, claim in pairs:
        other.prove(claim)
    await asyncio.sleep(4)
    net.start()
    away = time.monotonic() - killed
    came_about(away < 20, f"gateway-2 was away for {away:.0f} s")
    ends = [(await other.ending(pay), await other.ending(claim)) for pay, claim in pairs]
    say(f"away {away:.0f} s; the payments heard", said, "and they and the claims ended as", ends)
    both = zip(said, ends, strict=True)
    lost = sum(it == "accepted" and end == "never" for it, (end, _) in both)
    return lost, f"{lost} of {said.count('accepted')} accepted payments lost to a claim"


run(case)
