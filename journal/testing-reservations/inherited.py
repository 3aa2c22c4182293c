"""0.6.0 accepts payments, and is upgraded in the manual's order while they wait.

`claims`: other devices' claims wait at the new gateways when the last step comes.
`wipe`: the gateways lose their disks just after that step. `tier`: a new rulebook follows it.
"""

import asyncio
import os
import shutil
import sys
from asyncio import sleep

from harness.api import payment
from harness.network import Network
from harness.program import TALLY
from phones import Phones, Sent, main, run, say
from protocol.pages import proved_page


async def claim(phones: Phones, sent: Sent) -> None:
    wallet, gateway = sent.made.plan.wallet, phones.gateway()
    listed = await phones.call(gateway, 20, get_notes={"tag": wallet.address.mailbox()})
    page, wallet.state = proved_page(wallet.genesis, listed.notes), sent.made.witness.old
    consumes = {page.notes[0].position: phones.notes[wallet.account]}
    made = payment(wallet, phones.tip, 300, page, pays=[], consumes=consumes)
    await phones.send(made, "claim", 60, gateway)


async def case(net: Network) -> None:
    net.program = (os.environ["TALLY_0_6"],)
    net.init(funded=901, gateways=3, slots=1).start(program=net.program).ready()
    phones = await Phones(net).begin()
    await phones.fund_notes(phones.wallets[:60])
    while phones.tip.height < 130:
        await sleep(1)
    while phones.wallets:
        made = [payment(phones.wallets.pop(), phones.tip, 600) for _ in range(50)]
        await asyncio.gather(*(phones.send(it, "single") for it in made))
    net.program = (TALLY,)
    for node in [it for role in ("replica", "dispatcher", "gateway") for it in net.all(role)]:
        await run(net.kill if node.startswith("gateway") else net.stop, node)
        # `tally status` fails while a gateway of 0.6.0 holds last copies, so it is not asked.
        net.start(node)
        while not net.status(node).get("ready"):
            await sleep(0.5)
        await sleep(2)
        say("upgraded", node)
    await run(net.stop, "prover-0")
    await run(net.start().ready)
    if sys.argv[1] == "claims":
        phones.tasks += [asyncio.create_task(claim(phones, it)) for it in phones.record[-60:]]
        await sleep(25)

    def show(when: str) -> None:
        jobs = [net.status(it)["details"]["inherited_jobs"] for it in net.all("gateway")]
        say(when, "inherited", jobs, "reserved", net.metric("replica-0", "reservations"))

    show("before")
    await run(net.operate, "upgrade", "--finish")
    show("finished")
    if sys.argv[1] == "tier":
        say(await run(net.attempt, "tier base", "--balance-cap=10", "--daily-cap=0"))
    if sys.argv[1] == "wipe":
        net.kill(*net.all("gateway"))
        for node in net.all("gateway"):
            shutil.rmtree(net.folder / node / "data")
        await run(net.start().ready)
    for _ in range(3):
        await sleep(3)
        show("later")
    while net.metric("replica-0", "reservations"):
        await sleep(1)
    if sys.argv[1] == "wipe":
        await sleep(5)
        for sent in phones.record:
            asked = {"intent": sent.made.intent.encode()}
            reply = await phones.call("gateway-0", get_outcome=asked)
            sent.end = "committed" if reply.outcome.committed else "never"
        say("gateways hold", [net.metric(it, "gateway_jobs") for it in net.all("gateway")])
    await phones.judge()


main(case)
