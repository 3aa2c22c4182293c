"""Wallets, through `tally wallet`."""

import os
import signal
import socket
import ssl
import time

from bech32m.codecs import CHARSET, convertbits
from tally.v1 import public_pb2 as api

from harness.api import GATEWAY_NAME, Caller, accounts, payment
from harness.network import Network
from harness.program import until
from harness.relay import copy, relay
from harness.verdict import expect, known
from harness.wallets import Device, client_file, issuer
from protocol.crypto import SealingKey
from protocol.encoding import decode
from protocol.headers import Genesis
from protocol.pages import proved_page
from protocol.transactions import Address, Note


def address_of(device: Device) -> Address:
    digits = bytes(map(CHARSET.index, device.address.removeprefix("tally1")[:-6]))
    return decode(Address.read, bytes(convertbits(digits, 5, 8, False))[1:])


@known("record-6")
async def test_watch_prints_a_note_that_one_gateway_hid(net: Network) -> None:
    """The till reaches only a gateway that leaves out the first note, until it turns honest."""
    net.init(gateways=1).start().ready()
    bank, phone = issuer(net), Device(net, "phone").new()
    genesis = Genesis(net.public["genesis"])
    as_gateway = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    folder = net.folder / "gateway-0"
    as_gateway.load_cert_chain(folder / "cert.pem", folder / "secrets/tls.key")
    as_wallet = ssl.create_default_context(cadata=net.public["authority_pem"])
    for context in as_gateway, as_wallet:
        context.set_alpn_protocols(["tally/2"])
    hides = True

    def doctored(message: bytes) -> bytes:
        replies = api.Replies.FromString(message)
        replies.ClearField("directory")
        for reply in replies.replies if hides else []:
            page = proved_page(genesis, reply.notes) if reply.notes.notes else None
            if page and page.notes[0].position == 0:
                del reply.notes.notes[0], reply.notes.blocks[0]
            if 0 in reply.note_positions.positions:
                reply.note_positions.positions.remove(0)
        return b"\0" + replies.ByteSize().to_bytes(4) + replies.SerializeToString()

    def carry(near: socket.socket, far: socket.socket) -> None:
        unread = b""

        def edit(piece: bytes, is_reply: bool) -> bytes:
            nonlocal unread
            if not is_reply:
                return piece
            unread, whole = unread + piece, b""
            while len(unread) >= (size := 5 + int.from_bytes(unread[1:5])):
                whole, unread = whole + doctored(unread[5:size]), unread[size:]
            return whole

        with (
            as_gateway.wrap_socket(near, server_side=True) as wallet,
            as_wallet.wrap_socket(far, server_hostname=GATEWAY_NAME) as gateway,
        ):
            copy(wallet, gateway, edit)

    till = phone.twin("till", client_file(net, [relay(net, "gateway-0", carry)]))
    for amount in 700, 5:
        bank("pay", phone.address, amount)
        phone("claim")
    printed = till.lines("watch", "--once")
    hides = False
    till("balance")
    printed += till.lines("watch", "--once", "--cursor", printed[-1]["cursor"] if printed else 0)
    amounts = [it["amount"] for it in printed]
    expect(sorted(amounts) == [5, 700], f"700 and 5 were paid, and watch printed {amounts}")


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


@known("merchant-13")
async def test_a_cancel_whose_server_stops_has_an_unknown_outcome(net: Network) -> None:
    net.init(gateways=1).start().ready()
    till, landlord = issuer(net), Device(net, "landlord").new().address
    net.signal(signal.SIGSTOP, "gateway-0")
    for key in range(10):
        till.attempt("--timeout=1", "pay", landlord, 5, f"--key={key}")
        till.log.unlink(missing_ok=True)
        server = till.spawn("serve", "--listen=127.0.0.1:0")
        until(lambda: '"url"' in till.log.read_text())
        cancel = till.spawn("cancel", key)
        time.sleep(1)
        server.terminate()
        code = cancel.wait()
        server.wait()
        expect(code != 1, f"it exits with 1 and not 3: {till.log.read_text().splitlines()[-1]}")
