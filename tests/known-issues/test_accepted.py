"""What becomes of accepted payments when gateways stop, or hear of them twice."""

import asyncio
import signal
from collections import Counter

from client.wallet import Wallet
from harness.api import Caller, accounts, payment
from harness.network import Network
from harness.program import until, within
from harness.verdict import expect, known
from protocol.transactions import Note


def drain(net: Network) -> None:
    until(lambda: not any(net.metric(it, "gateway_jobs") for it in net.all("gateway")))


@known("surge-4")
async def test_a_chain_that_is_sent_to_two_gateways_keeps_its_place(net: Network) -> None:
    """Others keep the pool's queue at about 3 s, and each chain has 30 s."""
    net.init(funded=65).start().ready()
    first, second = Caller(net), Caller(net, "gateway-1")
    payer, *others = accounts(net)
    owners, crowd = others[:4], others[4:]
    notes, tip = await first.give(payer, owners), await first.tip()

    async def keep_paying(wallet: Wallet) -> None:
        while True:
            await first.prove(made := payment(wallet, tip))
            await first.ending(made)

    async def send_twice(owner: Wallet, note: Note, after_s: int) -> str:
        await asyncio.sleep(after_s)
        chain = await first.claim(owner, note, 30), payment(owner, await first.tip(), 30)
        for caller in first, second:
            await asyncio.gather(*map(caller.prove, chain))
        return await first.ending(chain[1])

    for wallet in crowd:
        net.cleanup.callback(asyncio.create_task(keep_paying(wallet)).cancel)
    endings = Counter(await asyncio.gather(*map(send_twice, owners, notes, range(4, 12, 2))))
    expect(not endings["never"], f"the payments ended as {endings}")


@known("surge-5")
async def test_a_stopping_gateway_exits_after_its_jobs_deadlines(net: Network) -> None:
    net.init(funded=60, slots=1).start().ready()
    await Caller(net).crowd(accounts(net), life_s=15)
    net.signal(signal.SIGTERM, *net.running)
    has_exited = within(45, lambda: all(it.poll() is not None for it in net.running.values()))
    expect(has_exited, "a gateway still runs 30 s after the last deadline")
