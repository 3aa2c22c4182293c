"""The operator stops a transaction by a control, and then lets it through."""

import asyncio
import time
from dataclasses import replace

from tally.v1 import public_pb2 as api

from client.household import LONG_PATIENCE_MS, Household, is_final
from client.scenarios import payment
from client.wallet import Plan, Wallet
from protocol.encoding import option, sequence, uint
from protocol.proofs import (
    CEILING,
    CONTROL,
    FREEZE,
    PERMIT,
    REQUIRE_PERMITS,
    UNFREEZE,
    signed_directive,
)
from record import CONTROLLED

PAUSE_SECONDS = 3


async def order(home: Household, directive: bytes) -> None:
    network = home.caller.network
    entry = signed_directive(network.genesis, network.authority, directive)
    while not await home.rng.choice(network.replicas).order(entry):
        await asyncio.sleep(0.05)


async def control(home: Household, body: bytes) -> None:
    await order(home, CONTROL + uint(time.time_ns(), 8) + body)


async def stop_and_allow(home: Household, plan: Plan, cause: int, lift: bytes) -> None:
    """Sends the transaction until it is told the rule, and again once that is lifted."""
    plan = replace(plan, scenario=CONTROLLED, patience_ms=LONG_PATIENCE_MS)
    transaction = home.save(await home.build(plan))
    while not is_final(reply := await home.send(transaction)) and reply.refusal.cause != cause:
        await home.caller.back_off(reply)
    await (order if lift[:1] == PERMIT else control)(home, lift)
    await home.settle(transaction, reply)


async def freeze(home: Household, frozen: Wallet, other: Wallet) -> None:
    """It can still be paid meanwhile."""
    await control(home, FREEZE + frozen.account)
    await home.carry_out(payment(home, other, frozen, "pay"))
    plan = payment(home, frozen, other, CONTROLLED)
    await stop_and_allow(home, plan, api.Refusal.FROZEN, UNFREEZE + frozen.account)


async def cap_supply(home: Household, issuer: Wallet) -> None:
    """A mint may reach the ceiling, and not pass it."""
    supply = (await home.caller.header()).supply
    await control(home, CEILING + option(uint(supply + 5, 8)))
    await home.carry_out(Plan(issuer, "mint", minted=5))
    plan = Plan(issuer, CONTROLLED, minted=1)
    await stop_and_allow(home, plan, api.Refusal.OVER_CEILING, CEILING + option(None))


async def open_by_permit(home: Household, unopened: Wallet) -> None:
    await control(home, REQUIRE_PERMITS + b"\1")
    await home.read_mailbox(unopened)
    plan = Plan(unopened, CONTROLLED, dict(unopened.unclaimed))
    await stop_and_allow(home, plan, api.Refusal.NO_PERMIT, PERMIT + sequence([unopened.account]))
    await control(home, REQUIRE_PERMITS + b"\0")


async def govern(home: Household, others: list[Wallet], until: float) -> None:
    """Only this household orders controls, so their serials rise. It holds the issuer."""
    issuer, wallet = home.wallets
    await home.claim_all(issuer)
    while not all(other.state.nonce for other in others):  # So that none needs a permit.
        await asyncio.sleep(0.1)
    await open_by_permit(home, wallet)
    while time.monotonic() < until:
        await freeze(home, wallet, issuer)
        await cap_supply(home, issuer)
        await home.carry_out(Plan(issuer, "mint", minted=home.rng.randint(1, 1000)))
        await home.carry_out(Plan(issuer, "redeem", minted=-home.rng.randint(1, 1000)))
        await asyncio.sleep(PAUSE_SECONDS)
    await home.close()
