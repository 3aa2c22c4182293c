"""Clients that do one thing all the time, so that the record shows when it stopped working."""

import asyncio
import time
from itertools import cycle, islice

from tally.v1 import public_pb2 as api

from client.caller import Caller
from client.household import LONG_PATIENCE_MS, Household, is_final, pool_job, status_poll
from client.servers import Gateway, Server
from client.tasks import is_wanted
from client.wallet import Plan, Transaction, Wallet, build
from protocol.encoding import decode
from protocol.headers import Receipt
from protocol.pages import Page
from record import LEFT_ALONE, PHONE, PULSE

LISTEN_MS = 8000
HEDGE_SECONDS, PING_SECONDS = 1.2, 2
"""How long the phone of docs/links.md waits for a payment's answer, and for an outcome's."""


async def probe(caller: Caller, server: Server, every: float) -> None:
    """Asks as a client that has seen nothing, so only the server keeps the answer fresh."""
    while is_wanted():
        await caller.ask(api.Call(get_header=api.GetHeaderRequest()), server, forgetful=True)
        await asyncio.sleep(every)


async def listen(caller: Caller, wallet: Wallet) -> None:
    request = api.GetNotesRequest(tag=wallet.address.mailbox(), wait_ms=LISTEN_MS)
    while is_wanted():
        reply = await caller.ask(api.Call(get_notes=request), seconds=LISTEN_MS / 1000 + 2)
        if reply.HasField("notes"):
            request.from_position = reply.notes.next_position
        else:
            await caller.back_off(reply)


async def stay(home: Household, transaction: Transaction, gateway: Gateway) -> api.Reply:
    """Sends the job to this gateway alone, and retries soon."""
    call = pool_job(transaction)
    while not is_final(reply := await home.caller.ask(call, gateway, seconds=1)):
        await asyncio.sleep(0.1)
    return reply


async def roam(home: Household, transaction: Transaction, gateway: Gateway) -> api.Reply:
    """As a phone: it waits where it hears `accepted`, and otherwise tries the next gateway."""
    caller, call = home.caller, pool_job(transaction)
    gateways = caller.network.gateways
    turns = islice(cycle(gateways), gateways.index(gateway), None)
    while True:
        gateway = next(turns)
        reply = await caller.ask(call, gateway, seconds=HEDGE_SECONDS)
        while reply.outcome.HasField("accepted"):
            reply = await caller.ask(status_poll(transaction, 1000), gateway, seconds=PING_SECONDS)
        if is_final(reply):
            return reply
        await asyncio.sleep(0.05)


async def leave(home: Household, transaction: Transaction, gateway: Gateway) -> api.Reply:
    """As a phone that goes offline once it hears `accepted`."""
    await asyncio.sleep(0.8)  # So that an outage mostly finds its job not yet in the log.
    return await home.leave_alone(transaction, gateway, hang_up_after=2)


HABITS = {PULSE: stay, PHONE: roam, LEFT_ALONE: leave}
AT_EACH_GATEWAY = PULSE, PHONE, *3 * [LEFT_ALONE]
"""The habit of each wallet that a gateway has to itself."""


async def keep_paying(home: Household, scenario: str, gateway: Gateway, until: float) -> None:
    """Has the pool prove one transaction after another, each sent first to `gateway`."""
    (wallet,) = home.wallets
    await home.claim_all(wallet)
    now = await home.caller.header()
    while time.monotonic() < until:
        plan = Plan(wallet, scenario, patience_ms=LONG_PATIENCE_MS)
        transaction = home.save(build(plan, wallet.state, now, Page(now, [], [])))
        reply = await HABITS[scenario](home, transaction, gateway)
        await home.settle(transaction, reply, rebuild=False)
        if reply.outcome.HasField("committed"):
            now = decode(Receipt.read, reply.outcome.committed).block.header
        else:
            now = await home.caller.header()
    await home.close()
