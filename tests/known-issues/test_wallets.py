"""Wallets, through `tally wallet`."""

import asyncio
import os
import time
from pathlib import Path

import pytest
from bech32m.codecs import CHARSET, convertbits

from harness.api import Caller, accounts, payment
from harness.needs import require
from harness.network import Network
from harness.program import TALLY
from harness.relay import copy, relay
from harness.verdict import expect, known
from harness.wallets import Device, client_file, issuer
from protocol.crypto import SealingKey
from protocol.encoding import decode
from protocol.transactions import Address, Note


def far_away(net: Network, seconds: float) -> Path:
    """A `client.json` whose gateway is that far off, each way."""

    def slowly(piece: bytes, _: bool) -> bytes:
        time.sleep(seconds)
        return piece

    return client_file(net, [relay(net, "gateway-0", lambda near, far: copy(near, far, slowly))])


def narrow(net: Network, bytes_a_second: int, piece_size: int) -> Path:
    """A `client.json` whose gateway is behind a link that carries so much, each way."""

    def slowly(piece: bytes, _: bool) -> bytes:
        time.sleep(len(piece) / bytes_a_second)
        return piece

    link = relay(net, "gateway-0", lambda near, far: copy(near, far, slowly, piece_size))
    return client_file(net, [link])


def address_bytes(device: Device) -> bytes:
    digits = bytes(map(CHARSET.index, device.address.removeprefix("tally1")[:-6]))
    return bytes(convertbits(digits, 5, 8, False))


def address_of(device: Device) -> Address:
    return decode(Address.read, address_bytes(device)[1:])


@known("caveat-18")
async def test_a_wrongly_sealed_note_is_refused_or_reaches_its_payee(net: Network) -> None:
    net.init().start().ready()
    caller, (payer,), payee = Caller(net), accounts(net), Device(net, "payee").new()
    address = address_of(payee)._replace(sealing_key=SealingKey().public)
    note = Note(address.account, 700, os.urandom(16))
    made = payment(payer, await caller.tip(), life_s=20, pays=[(note, address)])
    await caller.prove(made)
    ending, worth = await caller.ending(made), payee.worth()
    expect(worth == (700 if ending == "committed" else 0), f"{ending}, and the payee has {worth}")


@pytest.mark.cores(4)
async def test_a_payment_gets_its_turn_beside_a_device_that_claims(net: Network) -> None:
    """The till claims five notes a second. The phone's round trip is about 200 ms."""
    net.init(funded=150, gateways=1, slots=8).start().ready()
    bank, till = issuer(net), Device(net, "till").new()
    bank("pay", till.address, 1000)
    till("claim")

    phone = till.twin("phone", far_away(net, 0.1))
    caller, address, payee = Caller(net), address_of(till), bank.address
    tip, customers = await caller.tip(), accounts(net)
    till.spawn("watch")

    async def pay_the_till() -> None:
        for customer in customers:
            note = Note(address.account, 1, os.urandom(16))
            caller.prove(payment(customer, tip, pays=[(note, address)]))
            await asyncio.sleep(0.2)

    paying = asyncio.create_task(pay_the_till())
    await asyncio.sleep(3)
    began = time.monotonic()
    paid = await asyncio.to_thread(phone.attempt, "--give-up=20", "pay", payee, 5)
    waited = time.monotonic() - began
    paying.cancel()
    expect(paid.returncode == 0 and waited < 5, f"after {waited:.0f} s: {paid.stdout}")


async def test_a_tills_key_is_not_taken_for_a_payrolls_row(net: Network) -> None:
    net.init().start().ready()
    bank, supplier = issuer(net), Device(net, "supplier").new().address
    till = Device(net, "till").new()
    bank("pay", till.address, 1000)
    till("pay", supplier, 1, "--key=order:17")
    sheet = net.scratch / "payroll.csv"
    sheet.write_text(f"address,amount\n{supplier},777\n")
    paid = till.twin("office").attempt("payout", sheet)
    expect(paid.returncode == 0, paid.stdout + paid.stderr)


def test_watch_finishes_a_very_slow_claim_beside_steady_commands(net: Network) -> None:
    """The link carries 8 kB a second. One claim of all the notes would take 70 s."""
    net.init(gateways=1).start().ready()
    bank, till = issuer(net), Device(net, "till").new()
    payroll = net.scratch / "payroll.csv"
    payroll.write_text("address,amount\n" + f"{till.address},1\n" * 600)
    bank("payout", payroll)
    till("balance")
    client = narrow(net, 8_000, piece_size=1 << 16)
    till.attempt("network", client).check_returncode()
    till.spawn("watch")
    end = time.monotonic() + 130
    while time.monotonic() < end and '"amount"' not in till.log.read_text():
        time.sleep(1)
        till.attempt("network", client)
    expect('"amount"' in till.log.read_text(), "it has printed nothing in two minutes")


async def test_a_disk_that_fails_to_read_is_not_called_damage(net: Network) -> None:
    require("strace")
    net.init()
    phone, errors = Device(net, "phone").new(), set()
    for first in range(1, 17):
        fail = f"--inject=pread64:error=EIO:when={first}+"
        phone.program = ("strace", "-f", "-o", os.devnull, "-P", str(phone.path), fail, TALLY)
        errors.add(phone.attempt("balance", "--offline").stdout)
    assert any("disk I/O error" in it for it in errors), errors
    assert not any("damaged" in it for it in errors), errors
