"""In a short pool, gateway-0's links to the replicas stand still for a moment. Claims commit
through gateway-1, and get receipts. Only then do the accounts' other devices pay under the same
nonces, at gateway-0. They hear `accepted`, and can never commit. `--control` leaves the links
alone. `--pause` instead pauses the one replica that feeds gateway-0, which is a closer race."""

import asyncio
import signal
import sys
import threading
import time

from harness.api import Caller, accounts, payment, word
from harness.relay import copy, relay
from labs.common import CONTROL, came_about
from labs.on_harness import run
from protocol.pages import proved_page
from protocol.transactions import Note

ROUNDS, ACCOUNTS, CROWD = 4, 4, 50


async def case(net):
    net.init(funded=ROUNDS * ACCOUNTS + CROWD, gateways=2, dispatchers=1, slots=ACCOUNTS)
    flowing, config = threading.Event(), net.folder / "gateway-0/node.toml"
    flowing.set()
    for replica in net.all("replica"):
        address = relay(
            net,
            replica,
            lambda near, far: copy(near, far, lambda piece, _: flowing.wait() and piece),
        )
        config.write_text(
            config.read_text().replace('"{}:{}"'.format(*net.address(replica)), f'"{address}"')
        )
    net.start().ready()
    time.sleep(12)  # Gateways that have just started promise nothing.
    phone, till, wallets, results = (
        Caller(net, "gateway-0"),
        Caller(net, "gateway-1"),
        accounts(net),
        [],
    )
    crowd, tip = wallets[-CROWD:], await till.tip()
    await asyncio.gather(*(till.commit(payment(it, tip)) for it in wallets[:-CROWD]))
    for first in range(0, ROUNDS * ACCOUNTS, ACCOUNTS):
        await asyncio.sleep(5)
        pairs, tip = [], await phone.tip()
        for wallet in wallets[first : first + ACCOUNTS]:
            answer = await till.call(
                get_notes={"tag": wallet.address.mailbox(), "min_height": tip.height}
            )
            page, state = proved_page(till.genesis, answer.notes), wallet.state
            notes = {
                it.position: Note.unseal(wallet.account, wallet.sealing, it.output)
                for it in page.notes
            }
            claim = payment(wallet, tip, page=page, consumes=notes, pays=[])
            wallet.state = state
            pairs.append((claim, payment(wallet, tip)))
        backlog = [till.job(payment(it, tip)) for it in crowd]
        feeder = [f"replica-{net.status('gateway-0')['details']['feed_from']}"] * (
            "--pause" in sys.argv and not CONTROL
        )
        claims = [till.prove(claim) for claim, _ in pairs]
        await asyncio.sleep(0.05)
        queued = [till.call(prove=job) for job in backlog]
        await asyncio.sleep(0.15)
        net.signal(signal.SIGSTOP, *feeder)
        CONTROL or feeder or flowing.clear()
        receipts = [word(it) for it in await asyncio.gather(*claims)]
        calls = [phone.prove(pay) for _, pay in pairs]
        await asyncio.sleep(0.7)
        flowing.set()
        net.signal(signal.SIGCONT, *feeder)
        for receipt, call, (_, pay) in zip(receipts, calls, pairs, strict=False):
            results += [(word(await call), await till.ending(pay))] * (receipt == "committed")
        await asyncio.gather(*queued)
        print(results[-ACCOUNTS:])
    came_about(results, "no claim got its receipt at once")
    broken = results.count(("accepted", "never"))
    return (
        broken,
        f"{broken} of {len(results)} payments heard `accepted` after another transaction had "
        f"its receipt for their nonce",
    )


run(case)
