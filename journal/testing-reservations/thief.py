"""A thief with the owner's key keeps a chain of accepted payments on a busy pool.

The owner reads the account, sends a rival on that state, and does so again whenever it loses.
"""

import asyncio
import time
from asyncio import sleep

from client.wallet import Wallet
from harness.api import payment
from harness.network import Network
from phones import Phones, Sent, main, say


async def play(phones: Phones, wallet: Wallet, act: str, gap_s: float) -> None:
    states, chain = [wallet.state], list[Sent]()

    async def steal() -> None:
        while True:
            wallet.state = states[-1]
            made = payment(wallet, phones.tip, 120)
            states.append(wallet.state)
            began = time.monotonic()
            chain.append(await phones.send(made, "thief", 0.1, "gateway-0"))
            await sleep(began + gap_s - time.monotonic())

    stealing = asyncio.create_task(steal())
    await sleep(25)
    began, nonce, tries, end = time.monotonic(), 0, 0, ""
    while end != "committed" and time.monotonic() < began + 120:
        for sent in chain[nonce:]:
            asked = {"intent": sent.made.intent.encode()}
            reply = await phones.call("gateway-1", get_outcome=asked)
            if not reply.outcome.committed:
                break
            nonce += 1
        wallet.state, tries = states[nonce], tries + 1
        plan = {"pays": [], "new_owner": wallet.another_owner()} if act == "rotates" else {}
        made = payment(wallet, phones.tip, 120, **plan)
        await sleep(0.2)
        sent = await phones.send(made, "owner", 0.1, "gateway-1", is_void=False)
        while (end := sent.heard[-1][2]) not in ("committed", "never"):
            if time.monotonic() > began + 120:
                break
            sent = await phones.send(made, "owner", 0.1, "gateway-1", is_void=False)
    accepted = [round(it.at - began) for it in chain if it.was_told("accepted")]
    say(f"OWNER {act}, a theft every {gap_s} s: {end} after {time.monotonic() - began:.0f} s,")
    say(f"  {tries} tries. Accepted: {len(accepted)} of {len(chain)}, the last at {accepted[-1:]}")
    stealing.cancel()


async def case(net: Network) -> None:
    net.init(funded=4500, slots=4).start().ready()
    phones = await Phones(net).begin()

    async def crowd() -> None:
        """It holds the queue at about 15 s."""
        wait_ms = 0
        while True:
            count = 40 if wait_ms < 15_000 else 4
            made = [payment(phones.wallets.pop(), phones.tip, 120) for _ in range(count)]
            sent = await asyncio.gather(*(phones.send(it, "", 0.1) for it in made))
            wait_ms = max(it.heard[-1][3] for it in sent)
            await sleep(0.3)

    crowding = asyncio.create_task(crowd())
    await sleep(15)
    cases = [(act, gap_s) for act in ("rotates", "pays") for gap_s in (0.5, 1, 3)]
    await asyncio.gather(*(play(phones, phones.wallets.pop(), *it) for it in cases))
    crowding.cancel()


main(case)
