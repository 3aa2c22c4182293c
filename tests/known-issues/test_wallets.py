"""Wallets, through `tally wallet`."""

import os
import time

from bech32m.codecs import CHARSET, convertbits

from harness.api import Caller, accounts, payment
from harness.network import Network
from harness.relay import copy, relay
from harness.verdict import expect, known
from harness.wallets import Device, client_file, issuer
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


@known("till-4")
async def test_watch_prints_a_slow_page_while_other_commands_keep_coming(net: Network) -> None:
    net.init(gateways=1).start().ready()
    bank = issuer(net)

    def slowly(piece: bytes, is_reply: bool) -> bytes:
        time.sleep(len(piece) / 8000 if is_reply else 0)
        return piece

    link = client_file(net, [relay(net, "gateway-0", lambda near, far: copy(near, far, slowly))])
    till = Device(net, "till").new(client=link)
    sheet = net.scratch / "payroll.csv"
    sheet.write_text("address,amount\n" + f"{till.address},1\n" * 300)
    bank("payout", sheet)
    till.spawn("watch")
    end = time.monotonic() + 45
    while time.monotonic() < end and '"cursor"' not in till.log.read_text():
        till("network", link)
    expect('"cursor"' in till.log.read_text(), "it has printed nothing")


@known("shop-10")
async def test_another_accounts_cursor_is_refused(net: Network) -> None:
    net.init().start().ready()
    bank, shops = issuer(net), [Device(net, name).new() for name in ("one", "other")]
    for shop in shops:
        bank("pay", shop.address, 5)
    cursor = shops[0]("watch", "--once")["cursor"]
    shops[1]("claim")
    went_on = shops[1].attempt("watch", "--once", "--cursor", cursor)
    expect(went_on.returncode != 0, f"it takes {cursor}, and prints {went_on.stdout!r}")
