"""Wallets, through `tally wallet`."""

import os

from bech32m.codecs import CHARSET, convertbits

from harness.api import Caller, accounts, payment
from harness.network import Network
from harness.verdict import expect, known
from harness.wallets import Device, issuer
from protocol.crypto import SealingKey
from protocol.encoding import decode
from protocol.transactions import Address, Note


def address_of(device: Device) -> Address:
    digits = bytes(map(CHARSET.index, device.address.removeprefix("tally1")[:-6]))
    return decode(Address.read, bytes(convertbits(digits, 5, 8, False))[1:])


@known("record-7")
async def test_a_committed_note_can_be_found_however_it_was_sealed(net: Network) -> None:
    net.init().start().ready()
    caller, (payer,), payee = Caller(net), accounts(net), Device(net, "payee").new()
    address = address_of(payee)._replace(sealing_key=SealingKey().public)
    note = Note(address.account, 700, os.urandom(16))
    made = payment(payer, await caller.tip(), life_s=20, pays=[(note, address)])
    await caller.prove(made)
    due = note.amount if await caller.ending(made) == "committed" else 0
    expect(payee.worth() == due, f"{due} was paid, and the payee cannot find it")


@known("merchant-12")
async def test_a_tills_key_is_not_taken_for_a_payrolls_row(net: Network) -> None:
    net.init().start().ready()
    bank, supplier = issuer(net), Device(net, "supplier").new().address
    bank("pay", supplier, 1, "--key=order:17")
    sheet = net.scratch / "payroll.csv"
    sheet.write_text(f"address,amount\n{supplier},777\n")
    paid = bank.attempt("payout", sheet)
    expect(paid.returncode == 0, paid.stdout + paid.stderr)
