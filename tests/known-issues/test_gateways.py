"""Gateways and the pool, through the public API."""

import asyncio
import os
import time

import pytest

from harness.api import Caller, accounts, payment, word
from harness.network import OPENING_BALANCE, Network
from harness.verdict import expect, known
from protocol.pages import proved_page
from protocol.transactions import Note, Reclaim


@pytest.mark.cores(4)
async def test_receipts_resume_in_5_s_and_then_come_at_the_pools_rate(net: Network) -> None:
    """The pool is 85% busy, and away for 10 s."""
    net.init(funded=171).start().ready()
    caller, (late, *payers) = Caller(net), accounts(net)
    tip = await caller.tip()
    net.kill("prover-0")
    backlog = [payment(payer, tip) for payer in payers]
    for made in backlog:
        caller.prove(made)
        await asyncio.sleep(10 / len(payers))
    net.start("prover-0")
    while not net.status("prover-0").get("ready"):
        await asyncio.sleep(0.1)
    began = time.monotonic()
    last = asyncio.create_task(caller.commit(payment(late, tip)))
    assert await caller.ending(backlog[0]) == "committed"
    assert time.monotonic() - began <= 5
    await last
    assert time.monotonic() - began <= len(backlog) / 20 + 5
    assert {await caller.ending(made) for made in backlog} == {"committed"}


async def test_the_money_that_fills_a_mailbox_does_not_come_back_at_once(net: Network) -> None:
    net.init(funded=2).start().ready()
    caller, (payer, payee) = Caller(net), accounts(net)
    tip, at_once = await caller.tip(), Reclaim(payer.account, 0)
    notes = [Note(payee.account, 1, os.urandom(16), condition=at_once) for _ in range(1024)]
    await caller.commit(payment(payer, tip, pays=[(note, payee.address) for note in notes]))
    listed = await caller.call(get_notes={"tag": payee.address.mailbox()})
    page = proved_page(caller.genesis, listed.notes)
    consumes = {found.position: note for found, note in zip(page.notes, notes, strict=False)}
    answer = await caller.prove(payment(payer, tip, page=page, pays=[], consumes=consumes))
    assert word(answer) == "BAD_WITNESS"


@known("gateway-4")
async def test_a_few_junk_notes_cost_money(net: Network) -> None:
    net.init(funded=2).start().ready()
    caller, (payer, payee) = Caller(net), accounts(net)
    tip, at_once = await caller.tip(), Reclaim(payer.account, 0)
    notes = [Note(payee.account, 1, os.urandom(16), condition=at_once) for _ in range(8)]
    await caller.commit(payment(payer, tip, pays=[(note, payee.address) for note in notes]))
    listed = await caller.call(get_notes={"tag": payee.address.mailbox()})
    page = proved_page(caller.genesis, listed.notes)
    consumes = {found.position: note for found, note in zip(page.notes, notes, strict=True)}
    await caller.commit(payment(payer, tip, page=page, pays=[], consumes=consumes))
    cost = OPENING_BALANCE - payer.state.balance
    expect(cost, f"{len(notes)} notes were put in another's mailbox for nothing")
