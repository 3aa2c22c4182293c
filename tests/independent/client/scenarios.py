"""What honest users do, races and retries included."""

import asyncio
import os
from dataclasses import replace

from tally.v1 import public_pb2 as api

from client.household import Household, status_poll
from client.wallet import Plan, Wallet, build
from protocol.encoding import uint
from protocol.pages import Page
from protocol.transactions import MAX_LIFETIME, Note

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


async def change_supply(home: Household, _: Wallet, __: Wallet) -> None:
    for wallet in home.wallets:
        if wallet.account == home.genesis.issuer_account:
            await home.carry_out(Plan(wallet, "mint", minted=home.rng.randint(1, 1000)))
            await home.carry_out(Plan(wallet, "redeem", minted=-home.rng.randint(1, 1000)))


async def race_two_devices(home: Household, payer: Wallet, payee: Wallet) -> None:
    plans = [payment(home, payer, payee, "two devices") for _ in range(2)]
    for plan, won in zip(plans, await home.race(*plans), strict=True):
        if not won:
            await home.carry_out(plan)


async def race_claim_and_reclaim(home: Household, payer: Wallet, payee: Wallet) -> None:
    note, address = home.note_for(payee)
    note = note._replace(reclaim=(payer.account, home.caller.height))
    await home.carry_out(Plan(payer, "pay", pays=[(note, address)]))
    await home.read_mailbox(payee)
    contested = {position: found for position, found in payee.unclaimed.items() if found == note}
    await home.race(Plan(payee, "contested claim", contested), Plan(payer, "reclaim", contested))


async def spend_twice(home: Household, wallet: Wallet, _: Wallet) -> None:
    if spent := some(home, wallet.spent, 1):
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
    """The expiry is from 2 blocks ago to 4 ahead, so it falls on both sides of the limit."""
    lifetime = home.rng.choice([MAX_LIFETIME, home.rng.randint(1, MAX_LIFETIME)])
    tip = (await home.caller.header()).height
    reference = await home.caller.header(max(0, min(tip, tip - lifetime + home.rng.randint(-2, 4))))
    plan = replace(payment(home, payer, payee, "near expiry"), lifetime=lifetime)
    await home.settle(home.save(build(plan, payer.state, Page(reference, [], []))), rebuild=False)


async def read_around(home: Household, wallet: Wallet, _: Wallet) -> None:
    """Every kind of read, each from another server than the last, replicas included."""
    rng, network = home.rng, home.caller.network
    notes = some(home, wallet.spent, 3) | some(home, wallet.unclaimed, 2)
    nullifiers = [note.nullifier(at, home.genesis.era_size) for at, note in notes.items()]
    nullifiers.append(uint(rng.choice([0, 1, 10**6]), 4) + os.urandom(32))
    old_block = rng.randint(0, home.caller.height)
    old = rng.choice(home.honest).statement
    likely_block = min(old.reference_height + rng.randint(1, 3), home.caller.height)
    transactions = api.GetTransactionsRequest(
        account=old.account, block=likely_block, from_nonce=max(old.nonce - rng.randint(-1, 9), 0)
    )
    calls = [
        api.Call(get_genesis=api.GetGenesisRequest()),
        api.Call(get_header=api.GetHeaderRequest(block=old_block)),
        api.Call(get_account=api.GetAccountRequest(account=wallet.account)),
        api.Call(get_account=api.GetAccountRequest(account=os.urandom(32))),
        api.Call(get_nullifiers=api.GetNullifiersRequest(nullifiers=nullifiers)),
        api.Call(get_notes=api.GetNotesRequest(tag=wallet.address.tag, limit=rng.randint(1, 8))),
        api.Call(get_transactions=transactions),
    ]
    for call in calls:
        await home.caller.ask(call, rng.choice(network.gateways + network.replicas), seconds=1)
