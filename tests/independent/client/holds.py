"""Holds, honest and not. Each scenario ends its hold, so that the others meet only its change."""

import asyncio

from client.forgeries import send_forged
from client.household import Household, pool_job
from client.wallet import Plan, Wallet
from protocol.transactions import Hold, Note, measured

FOR_EVER_MS = 10**9


async def make_hold(
    home: Household, payer: Wallet, payee: Wallet, terms: Hold
) -> tuple[int, Note] | None:
    """The times of `terms` count from now."""
    now, (note, address) = measured((await home.caller.header()).clock_ms), home.note_for(payee)
    hold = terms._replace(opens=now + terms.opens, expires=now + terms.expires)
    note = note._replace(return_address=payer.address, condition=hold)
    if not await home.carry_out(Plan(payer, "hold", pays=[(note, address)])):
        return None
    await home.read_mailbox(payee)
    (found,) = (each for each in payee.unclaimed.items() if each[1] == note)
    return found


def capture(wallet: Wallet, scenario: str, held: tuple[int, Note], amount: int) -> Plan:
    position, note = held
    return Plan(wallet, scenario, dict([held]), [note.change(position, note.amount - amount)])


async def capture_a_part(home: Household, payer: Wallet, payee: Wallet) -> None:
    if held := await make_hold(home, payer, payee, Hold(0, FOR_EVER_MS, is_cancellable=False)):
        most = held[1].amount
        amount = home.rng.choice([0, home.rng.randint(0, most), most])
        await home.carry_out(capture(payee, "capture", held, amount))
        await home.carry_out(capture(payee, "double spend", held, most))


async def capture_near_expiry(home: Household, payer: Wallet, payee: Wallet) -> None:
    """The deadline is the hold's last moment. If that is missed, the payer takes all back."""
    terms = Hold(0, home.rng.randint(500, 3000), is_cancellable=False)
    if not (held := await make_hold(home, payer, payee, terms)):
        return
    hold = held[1].condition
    assert isinstance(hold, Hold)
    built = await home.build(capture(payee, "capture near expiry", held, 1))
    leaps = built.intent.deadline - measured(built.intent.deadline)
    late = built.with_deadline(leaps + hold.expires + 3000)
    await send_forged(home, late, pool_job(late), "a capture that outlasts its hold")
    in_time = home.save(built.with_deadline(leaps + hold.expires - 1))
    if not await home.settle(in_time, rebuild=False):
        while measured((await home.caller.header()).clock_ms) < hold.expires:
            await asyncio.sleep(0.1)
        await home.carry_out(Plan(payer, "take an expired hold back", dict([held])))


async def race_charge_and_cancel(home: Household, payer: Wallet, payee: Wallet) -> None:
    if held := await make_hold(home, payer, payee, Hold(0, FOR_EVER_MS, is_cancellable=True)):
        plans = capture(payee, "charge", held, 1), capture(payer, "cancel a mandate", held, 0)
        await home.race(*plans)


async def cheat_on_a_hold(home: Household, payer: Wallet, payee: Wallet) -> None:
    terms = Hold(home.rng.choice([0, FOR_EVER_MS // 2]), FOR_EVER_MS, is_cancellable=False)
    if not (held := await make_hold(home, payer, payee, terms)):
        return
    change, address = held[1].change(held[0], held[1].amount)
    unreadable = address._replace(sealing_key=payee.address.sealing_key)
    plans = {
        "a capture with no change": Plan(payee, "bad hold", dict([held])),
        "unreadable change": Plan(payee, "bad hold", dict([held]), [(change, unreadable)]),
        "change of no hold": Plan(payee, "bad hold", pays=[(change, address)]),
        "a firm hold taken back": Plan(payer, "bad hold", dict([held])),
    }
    if terms.opens:
        plans = {"a capture before its period": capture(payee, "bad hold", held, 1)}
    what, plan = home.rng.choice(list(plans.items()))
    forged = await home.build(plan)
    await send_forged(home, forged, pool_job(forged), what)
    await home.carry_out(capture(payee, "release", held, 0))
