"""What honest users do, races and retries included."""

import asyncio
import os
from dataclasses import replace

from tally.v1 import public_pb2 as api

from client.household import LONG_PATIENCE_MS, Household, pool_job, status_poll, submission
from client.wallet import Plan, Wallet, build
from protocol.datagrams import Request
from protocol.encoding import uint
from protocol.headers import committed_header, proved_account
from protocol.pages import Page
from protocol.transactions import MAX_LIFETIME, Hold, Note, Reclaim
from record import LEFT_ALONE, REPLAYED

BULK_CLAIM_NOTES = 32


def some(home: Household, notes: dict[int, Note], most: int) -> dict[int, Note]:
    return dict(home.rng.sample(list(notes.items()), min(most, len(notes))))


def payment(home: Household, payer: Wallet, payee: Wallet, scenario: str) -> Plan:
    return Plan(payer, scenario, pays=[home.note_for(payee)])


async def pay(home: Household, payer: Wallet, payee: Wallet) -> None:
    notes = [home.note_for(payee) for _ in range(home.rng.choice([1, 1, 2, 5]))]
    riding = some(home, payer.unclaimed, home.rng.choice([0, 2]))
    await home.carry_out(Plan(payer, "pay", riding, notes))


async def pay_equal_notes(home: Household, payer: Wallet, payee: Wallet) -> None:
    await home.carry_out(Plan(payer, "equal notes", pays=[home.note_for(payee)] * 2))


async def claim(home: Household, wallet: Wallet, _: Wallet) -> None:
    """Takes only some, so that others grow old before they are claimed."""
    await home.read_mailbox(wallet)
    if notes := some(home, wallet.unclaimed, home.rng.randint(1, 6)):
        await home.carry_out(Plan(wallet, "claim", notes))


async def pay_and_claim_in_bulk(home: Household, payer: Wallet, payee: Wallet) -> None:
    """The pool gives a claim of this many notes a line of its own."""
    notes = [home.note_for(payee) for _ in range(BULK_CLAIM_NOTES)]
    await home.carry_out(Plan(payer, "pay", pays=notes))
    await home.read_mailbox(payee)
    await home.carry_out(Plan(payee, "bulk claim", some(home, payee.unclaimed, BULK_CLAIM_NOTES)))


async def rotate_key(home: Household, wallet: Wallet, _: Wallet) -> None:
    await home.carry_out(Plan(wallet, "rotate key", new_owner=wallet.another_owner()))


async def race_two_devices(home: Household, payer: Wallet, payee: Wallet) -> None:
    plans = [payment(home, payer, payee, "two devices") for _ in range(2)]
    for plan, won in zip(plans, await home.race(*plans), strict=True):
        if not won:
            await home.carry_out(plan)


async def pay_revocably(home: Household, payer: Wallet, payee: Wallet) -> None:
    now, (note, address) = await home.caller.header(), home.note_for(payee)
    note = note._replace(condition=Reclaim(payer.account, now.clock_ms, now.version))
    plan = Plan(payer, "pay", pays=[(note, address)])
    await home.settle(home.save(build(plan, payer.state, now, Page(now, [], []))), rebuild=False)


async def race_claim_and_reclaim(home: Household, payer: Wallet, payee: Wallet) -> None:
    """For the oldest note that can be taken back."""
    await pay_revocably(home, payer, payee)
    await home.read_mailbox(payee)
    now = (await home.caller.header()).clock_ms
    for position, note in payee.unclaimed.items():
        if isinstance(note.condition, Reclaim) and note.condition.moment <= now:
            plans = (
                Plan(payee, "contested claim", {position: note}),
                Plan(payer, "reclaim", {position: note}),
            )
            await home.race(*plans)
            return


async def claim_under_old_anchor(home: Household, wallet: Wallet, _: Wallet) -> None:
    """With the header and paths that the wallet had when it first saw its oldest note."""
    if wallet.unclaimed:
        position = min(wallet.unclaimed)
        seen = wallet.found_in[position]
        (note,) = (each for each in seen.notes if each.position == position)
        blocks = [block for block in seen.blocks if block.header.height == note.path.height]
        plan = Plan(wallet, "old anchor", {position: wallet.unclaimed[position]})
        claim = build(
            plan, wallet.state, await home.caller.header(), Page(seen.tip, blocks, [note])
        )
        await home.settle(home.save(claim), await home.caller.ask(pool_job(claim)), rebuild=False)


async def cancel(home: Household, payer: Wallet, payee: Wallet) -> None:
    plans = payment(home, payer, payee, "not cancelled"), Plan(payer, "cancel")
    rivals = [home.save(await home.build(plan)) for plan in plans]
    await asyncio.gather(*(home.settle(rival, rebuild=False) for rival in rivals))


async def pay_in_a_chain(home: Household, payer: Wallet, payee: Wallet) -> None:
    """The links go to one gateway in any order. Sometimes a rival races the first."""
    now, state, chain = await home.caller.header(), payer.state, []
    for _ in range(home.rng.randint(2, 6)):
        plan = payment(home, payer, payee, "chain")
        chain.append(home.save(build(plan, state, now, Page(now, [], []))))
        state = chain[-1].witness.new
    rivals = []
    if home.rng.random() < 0.4:
        rivals.append(home.save(await home.build(Plan(payer, "cancel a chain"))))
    gateway = home.rng.choice(home.caller.network.gateways)
    calls = [
        pool_job(link) if home.rng.random() < 0.7 else submission(link, now.reference())
        for link in home.rng.sample(chain, len(chain))
    ]
    await asyncio.gather(
        *(home.caller.ask(call, gateway, seconds=1) for call in calls),
        *(home.settle(rival, rebuild=False) for rival in rivals),
    )
    for link in chain:
        if not await home.settle(link, rebuild=False):
            return


async def walk_away(home: Household, payer: Wallet, payee: Wallet) -> None:
    """It hangs up before any answer is due."""
    plan = replace(payment(home, payer, payee, LEFT_ALONE), patience_ms=LONG_PATIENCE_MS)
    transaction = home.save(await home.build(plan))
    gateway = home.rng.choice(home.caller.network.gateways)
    await home.settle(transaction, await home.leave_alone(transaction, gateway, 0.05))


async def replay_datagram(home: Household, payer: Wallet, payee: Wallet) -> None:
    """The very same packets come again from other sockets, at once and after the outcome."""
    caller, gateway = home.caller, home.rng.choice(home.caller.network.gateways)
    if gateway.datagram_key:
        transaction = home.save(await home.build(payment(home, payer, payee, "replayed")))
        request = Request(gateway.datagram_key, pool_job(transaction), packets=1)
        reply, _ = await asyncio.gather(
            caller.ask_by_datagram(gateway, request, 2),
            caller.ask_by_datagram(gateway, request, 0.5, way=REPLAYED),
        )
        await home.settle(transaction, reply)
        await caller.ask_by_datagram(gateway, request, 1, way=REPLAYED)


async def spend_twice(home: Household, wallet: Wallet, _: Wallet) -> None:
    """A hold cannot be consumed without change, so its own scenario spends it twice."""
    notes = {at: note for at, note in wallet.spent.items() if not isinstance(note.condition, Hold)}
    if spent := some(home, notes, 1):
        await home.carry_out(Plan(wallet, "double spend", spent | some(home, wallet.unclaimed, 1)))


async def send_copies(home: Household, payer: Wallet, payee: Wallet) -> None:
    transaction = home.save(await home.build(payment(home, payer, payee, "copies")))
    await asyncio.gather(home.settle(transaction), *(home.send(transaction) for _ in range(3)))


async def resubmit(home: Household, _: Wallet, __: Wallet) -> None:
    """An old transaction, which may have committed, lost or expired."""
    transaction = home.rng.choice(home.honest)
    await home.send(transaction)
    await home.caller.ask(status_poll(transaction))
    await home.caller.ask(status_poll(transaction), home.rng.choice(home.caller.network.replicas))


async def pay_near_expiry(home: Household, payer: Wallet, payee: Wallet) -> None:
    """The reference expires from 2 blocks ago to 4 ahead. The intent may then be proved again."""
    transaction = home.save(await home.build(payment(home, payer, payee, "near expiry")))
    height = max(home.caller.height - MAX_LIFETIME + home.rng.randint(-2, 4), 0)
    reference = (await home.caller.header(height)).reference()
    reply = await home.caller.ask(submission(transaction, reference))
    await home.settle(transaction, reply, rebuild=False)


async def pay_near_deadline(home: Household, payer: Wallet, payee: Wallet) -> None:
    plan = payment(home, payer, payee, "near deadline")
    plan = replace(plan, patience_ms=home.rng.randint(-200, 1200))
    await home.settle(home.save(await home.build(plan)), rebuild=False)


async def read_around(home: Household, wallet: Wallet, _: Wallet) -> None:
    """Every kind of read, each from another server than the last, replicas included."""
    rng, network = home.rng, home.caller.network
    notes = some(home, wallet.spent, 3) | some(home, wallet.unclaimed, 2)
    nullifiers = [note.nullifier(at, home.genesis.era_size) for at, note in notes.items()]
    nullifiers.append(uint(rng.choice([0, 1, 10**6]), 4) + os.urandom(32))
    old_block = rng.randint(0, home.caller.height)
    transactions = api.GetTransactionsRequest(
        account=wallet.account,
        block=max(home.caller.height - rng.randint(0, 12), 0),
        from_nonce=max(wallet.state.nonce - rng.choice([-1, 0, 1, 5, 1000]), 0),
    )
    notes_page = api.GetNotesRequest(tag=wallet.address.mailbox(), limit=rng.randint(1, 8))
    positions = api.GetNotePositionsRequest(
        tag=wallet.address.mailbox(), from_position=rng.choice([0, *notes])
    )
    calls = [
        api.Call(get_genesis=api.GetGenesisRequest()),
        api.Call(get_header=api.GetHeaderRequest(block=old_block)),
        api.Call(get_account=api.GetAccountRequest(account=wallet.account)),
        api.Call(get_account=api.GetAccountRequest(account=os.urandom(32))),
        api.Call(get_nullifiers=api.GetNullifiersRequest(nullifiers=nullifiers)),
        api.Call(get_notes=notes_page),
        api.Call(get_note_positions=positions),
        api.Call(get_block_path=api.GetBlockPathRequest(block=old_block)),
        api.Call(get_transactions=transactions),
    ]
    for call in calls:
        await home.caller.ask(call, rng.choice(network.servers), seconds=1)


async def read_history(home: Household, wallet: Wallet, _: Wallet) -> None:
    """From the block that the account's proof names, as a wallet that is being restored does."""
    reply = await home.caller.insist(
        api.Call(get_account=api.GetAccountRequest(account=wallet.account))
    )
    tip = committed_header(home.genesis, reply.account.tip)
    if leaf := proved_account(tip, wallet.account, reply.account.proof):
        request = api.GetTransactionsRequest(
            account=wallet.account,
            block=int.from_bytes(leaf[-8:], "little"),
            from_nonce=max(wallet.state.nonce - home.rng.choice([0, 3, 50]), 0),
        )
        await home.caller.ask(
            api.Call(get_transactions=request), home.rng.choice(home.caller.network.servers)
        )
