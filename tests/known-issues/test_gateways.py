"""Gateways and the pool, through the public API."""

import asyncio
import contextlib
import os
import ssl
import struct
import time
from itertools import islice
from typing import Any

import grpc
from tally.v1 import public_pb2 as api

from harness.api import Caller, accounts, connect, payment, replies, word
from harness.network import OPENING_BALANCE, Network
from harness.program import TALLY
from harness.verdict import expect, known
from protocol.datagrams import framed
from protocol.pages import proved_page
from protocol.transactions import Note, Reclaim


@known("record-3")
async def test_a_receipt_comes_in_5_s_once_the_provers_are_back(net: Network) -> None:
    """The pool is 85% busy, and away for 10 s."""
    net.init(funded=171).start().ready()
    caller, (late, *payers) = Caller(net), accounts(net)
    tip = await caller.tip()
    net.kill("prover-0")
    for payer in payers:
        caller.prove(payment(payer, tip))
        await asyncio.sleep(10 / len(payers))
    net.start("prover-0")
    while not net.status("prover-0").get("ready"):
        await asyncio.sleep(0.1)
    began = time.monotonic()
    await caller.commit(payment(late, tip))
    waited = time.monotonic() - began
    expect(waited <= 5, f"the receipt took {waited:.1f} s")


@known("record-8")
async def test_one_address_cannot_take_every_connection(net: Network) -> None:
    """A low limit on open files stands in for the 400,000 connections of a large gateway."""
    net.init().start("gateway-0", program=("prlimit", "--nofile=256", TALLY)).start().ready()

    def connects(source: str) -> bool:
        with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
            return bool(connect(net, "tally/2", source))
        return False

    held = sum(connects("127.0.0.2") for _ in range(256))
    assert held
    expect(connects("127.0.0.3"), f"one address holds {held} connections, and another gets none")


@known("gateway-4")
async def test_filling_a_mailbox_costs_money(net: Network) -> None:
    net.init(funded=2).start().ready()
    caller, (payer, payee) = Caller(net), accounts(net)
    tip, at_once = await caller.tip(), Reclaim(payer.account, 0)
    notes = [Note(payee.account, 1, os.urandom(16), reclaim=at_once) for _ in range(1024)]
    await caller.commit(payment(payer, tip, pays=[(note, payee.address) for note in notes]))
    listed = await caller.call(get_notes={"tag": payee.address.mailbox()})
    page = proved_page(caller.genesis, listed.notes)
    consumes = {found.position: note for found, note in zip(page.notes, notes, strict=False)}
    await caller.commit(payment(payer, tip, page=page, pays=[], consumes=consumes))
    cost = OPENING_BALANCE - payer.state.balance
    expect(cost, f"{len(notes)} notes were put in another's mailbox for nothing")


@known("gateway-12")
async def test_a_burst_keeps_to_the_limit_on_bad_witnesses(net: Network) -> None:
    net.init().start().ready()
    caller, (payer,) = Caller(net), accounts(net)
    model = payment(payer, await caller.tip()).intent._replace(old_commitment=bytes(32))
    intents = (model._replace(account=os.urandom(32)).encode() for _ in range(20_000))
    calls = [
        api.Call(id=number, prove={"intent": intent, "sealed_witness": os.urandom(100)})
        for number, intent in enumerate(intents, 1)
    ]
    session, began = connect(net, "tally/2"), time.monotonic()
    for start in range(0, len(calls), 1000):
        session.sendall(framed(api.Calls(calls=calls[start : start + 1000])))
    assert len(list(islice(replies(session), len(calls)))) == len(calls)
    allowed = 1000 + 200 * (time.monotonic() - began)
    judged = net.metric("prover-0", "prover_bad_witnesses")
    expect(judged <= 1.5 * allowed, f"provers judged {judged:.0f}, and {allowed:.0f} are allowed")


@known("gateway-5")
async def test_a_message_over_8_mib_is_refused_as_too_large(net: Network) -> None:
    net.init().start().ready()
    session = connect(net, "tally/2")
    session.sendall(b"\0" + (9 << 20).to_bytes(4))
    answers = [word(it) for it in replies(session)]
    expect(answers == ["TOO_LARGE"], f"the session ended after {answers}")


@known("gateway-5")
async def test_an_unknown_unary_call_is_refused_as_unavailable(net: Network) -> None:
    net.init().start().ready()
    caller = Caller(net)
    await caller.tip()
    method: Any = caller.channel.unary_unary("/tally.v1.Tally/GetSomethingNewer")
    code = await method(b"").code()
    expect(code == grpc.StatusCode.UNAVAILABLE, f"the status is {code}")


@known("reports-11")
async def test_a_grpc_connection_may_have_65536_calls_under_way(net: Network) -> None:
    net.init().start().ready()
    connection = connect(net, "h2")
    no_settings = bytes([0, 0, 0, 4, 0, 0, 0, 0, 0])
    connection.sendall(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n" + no_settings)
    with connection.makefile("rb") as stream:
        size = int.from_bytes(stream.read(9)[:3])
        settings = dict(struct.iter_unpack(">HI", stream.read(size)))
    max_concurrent_streams = settings.get(3, 65_536)
    expect(max_concurrent_streams >= 65_536, f"it may have {max_concurrent_streams}")
