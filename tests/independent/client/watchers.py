"""Clients that do one thing all the time, so that the record shows when it stopped working."""

import asyncio
import time

from tally.v1 import public_pb2 as api

from client.caller import Caller
from client.household import Household, is_final, pool_job
from client.servers import Gateway, Server
from client.wallet import Plan, Wallet, build
from protocol.encoding import decode
from protocol.headers import Receipt, committed_header
from protocol.pages import Page
from record import PULSE

LISTEN_MS = 8000


async def probe(caller: Caller, server: Server, every: float) -> None:
    """Asks as a client that has seen nothing, so only the server keeps the answer fresh."""
    while True:
        await caller.ask(api.Call(get_header=api.GetHeaderRequest()), server, forgetful=True)
        await asyncio.sleep(every)


async def listen(caller: Caller, wallet: Wallet) -> None:
    request = api.GetNotesRequest(tag=wallet.address.mailbox(), wait_ms=LISTEN_MS)
    while True:
        reply = await caller.ask(api.Call(get_notes=request), seconds=LISTEN_MS / 1000 + 2)
        if reply.HasField("notes"):
            request.from_position = reply.notes.next_position
        else:
            await caller.back_off(reply)


async def pulse(home: Household, gateway: Gateway, until: float) -> None:
    """Has the pool prove one transaction after another through one gateway, and retries soon."""
    (wallet,) = home.wallets
    await home.claim_all(wallet)
    while (now := await home.caller.header()).version == 1 and time.monotonic() < until:
        await asyncio.sleep(0.2)
    while time.monotonic() < until:
        transaction = home.save(build(Plan(wallet, PULSE), wallet.state, now, Page(now, [], [])))
        call = pool_job(transaction)
        while not is_final(reply := await home.caller.ask(call, gateway, seconds=1)):
            await asyncio.sleep(0.1)
        await home.settle(transaction, reply, rebuild=False)
        if reply.outcome.HasField("committed"):
            now = decode(Receipt.read, reply.outcome.committed).block.header
        else:
            now = committed_header(home.genesis, reply.outcome.tip)
    await home.close()
