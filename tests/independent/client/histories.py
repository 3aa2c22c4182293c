"""Reads the whole history of the client's accounts, for a record that holds no blocks."""

import asyncio

from tally.v1 import public_pb2 as api

from client.caller import Caller
from protocol.headers import committed_header, proved_account
from protocol.transactions import Intent
from record import History

READERS = 16
PAGE_SECONDS = 20


async def ask_replicas(caller: Caller, call: api.Call) -> api.Reply:
    while True:
        replica = caller.rng.choice(caller.network.replicas)
        reply = await caller.ask(call, replica, seconds=PAGE_SECONDS)
        if reply.WhichOneof("body") not in (None, "refusal"):
            return reply
        await caller.back_off(reply)


async def read_history(caller: Caller, account: bytes) -> History:
    call = api.Call(get_account=api.GetAccountRequest(account=account))
    state = (await ask_replicas(caller, call)).account
    leaf = proved_account(committed_header(caller.network.genesis, state.tip), account, state.proof)
    last_block = int.from_bytes(leaf[-8:], "little") if leaf else 0
    request = api.GetTransactionsRequest(account=account, block=last_block)
    found: dict[int, bytes] = {}
    while request.block:
        page = (await ask_replicas(caller, api.Call(get_transactions=request))).transactions
        given = {Intent.decode(x.intent).nonce: x.SerializeToString() for x in page.transactions}
        found |= given
        if page.more:
            request.from_nonce = max(given) + 1
        else:
            request.block, request.from_nonce = page.earlier_block, 0
    return History(account, state.SerializeToString(), [found[nonce] for nonce in sorted(found)])


async def record_histories(caller: Caller, accounts: list[bytes]) -> None:
    unread = iter(accounts)

    async def read() -> None:
        for account in unread:
            caller.recorder.add(await read_history(caller, account))

    await asyncio.gather(*(read() for _ in range(READERS)))
