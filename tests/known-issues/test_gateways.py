"""Gateways and the pool, through the public API."""

import asyncio
import contextlib
import signal
import socket
import ssl
import time
from collections import Counter

from harness.api import GATEWAY_NAME, Caller, accounts, payment, word
from harness.network import Network
from harness.program import PATIENCE_S, until
from harness.verdict import expect, known


@known("record-2")
async def test_an_accepted_payment_meets_its_deadline(net: Network) -> None:
    """No fault. The pool gets 12 s of work, and each payment has 8 s."""
    net.init(funded=60, slots=1).start().ready()
    caller, payers = Caller(net), accounts(net)
    tip = await caller.tip()
    payments = [payment(payer, tip, life_s=8) for payer in payers]
    replies = await asyncio.gather(*map(caller.prove, payments))
    accepted = [
        it for it, reply in zip(payments, replies, strict=True) if word(reply) == "accepted"
    ]
    endings = Counter([await caller.ending(it) for it in accepted])
    expect(not endings["never"], f"the accepted payments ended as {endings}")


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
    net.init().start("gateway-0", under=("prlimit", "--nofile=256")).start().ready()
    tls = ssl.create_default_context(cadata=net.public["authority_pem"])
    tls.set_alpn_protocols(["tally/2"])

    def connects(source: str) -> bool:
        with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
            plain = socket.create_connection(net.address("gateway-0"), PATIENCE_S, (source, 0))
            net.cleanup.enter_context(tls.wrap_socket(plain, server_hostname=GATEWAY_NAME))
            return True
        return False

    held = sum(connects("127.0.0.2") for _ in range(256))
    assert held
    expect(connects("127.0.0.3"), f"one address holds {held} connections, and another gets none")


@known("record-13")
async def test_a_starting_gateway_holds_a_waiting_get_notes(net: Network) -> None:
    net.init().start().ready()
    net.kill("gateway-0")
    net.signal(
        signal.SIGSTOP, *net.all("replica")
    )  # So that the call comes before its first block.
    net.start("gateway-0")
    until(lambda: net.status("gateway-0"))
    began, asking = time.monotonic(), Caller(net).call(get_notes={"tag": bytes(8), "wait_ms": 5000})
    await asyncio.sleep(0.3)
    net.signal(signal.SIGCONT, *net.all("replica"))
    answer, held = word(await asking), time.monotonic() - began
    expect(answer != "notes" or held > 4, f"an empty page came after {held:.1f} s of 5")
