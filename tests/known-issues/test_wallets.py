"""Wallets, through `tally wallet`."""

import asyncio
import os
import shutil
import signal
import socket
import ssl
import time
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import pytest
from bech32m.codecs import CHARSET, convertbits
from tally.v1 import public_pb2 as api

from harness.api import GATEWAY_NAME, Caller, accounts, payment
from harness.losses import restored, resume
from harness.network import Network
from harness.program import TALLY, released, until, with_faults
from harness.relay import copy, relay
from harness.verdict import expect, known
from harness.wallets import Device, Till, client_file, issuer
from protocol.crypto import SealingKey
from protocol.encoding import decode
from protocol.headers import Genesis
from protocol.pages import proved_page
from protocol.transactions import Address, Note


@pytest.fixture
def binding() -> Any:
    return pytest.importorskip("tally_wallet", reason="needs crates/wallet/ffi/check's wheel")


def far_away(net: Network, seconds: float) -> Path:
    """A `client.json` whose gateway is that far off, each way."""

    def slowly(piece: bytes, _: bool) -> bytes:
        time.sleep(seconds)
        return piece

    return client_file(net, [relay(net, "gateway-0", lambda near, far: copy(near, far, slowly))])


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


@known("record-11")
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


@known("merchant-12")
async def test_a_tills_key_is_not_taken_for_a_payrolls_row(net: Network) -> None:
    net.init().start().ready()
    bank, supplier = issuer(net), Device(net, "supplier").new().address
    bank("pay", supplier, 1, "--key=order:17")
    sheet = net.scratch / "payroll.csv"
    sheet.write_text(f"address,amount\n{supplier},777\n")
    paid = bank.attempt("payout", sheet)
    expect(paid.returncode == 0, paid.stdout + paid.stderr)


@known("wallet-6")
async def test_a_list_of_many_transactions_is_paid_whole_or_not_at_all(
    net: Network, binding: Any
) -> None:
    """The provers stop after its first transaction, until its give-up time has passed."""
    net.init(slots=1).start().ready()
    bank, payee = issuer(net), Device(net, "payee").new()
    address, proofs = payee.address, partial(net.metric, "prover-0", "prover_proofs")
    payments = [binding.Payment(key=f"k{it}", to=address, amount=1) for it in range(5000)]
    wallet = binding.Wallet.load(str(bank.path), binding.Options(give_up_seconds=20))
    before = proofs()
    with ThreadPoolExecutor() as thread:
        paying = thread.submit(wallet.pay_many, payments)
        until(lambda: proofs() > before or paying.done())
        net.signal(signal.SIGSTOP, "prover-0")
        time.sleep(22)
        net.signal(signal.SIGCONT, "prover-0")
        error = paying.exception()
    wallet.release()
    paid = payee.worth()
    assert proofs() > before, error
    expect(paid in (0, len(payments)), f"{paid} of {len(payments)} were paid: {type(error)}")


@known("purse-6")
async def test_a_list_keeps_its_money_while_its_unfinished_payment_ends(
    net: Network, binding: Any
) -> None:
    net.init().start().ready()
    bank, ann, shop = issuer(net), Device(net, "ann").new(), Device(net, "shop").new()
    bank("pay", ann.address, 100)
    ann("claim")
    goods, delivery, lunch = (
        binding.Payment(key=f"k{amount}", to=shop.address, amount=amount) for amount in (30, 50, 60)
    )
    wallet = binding.Wallet.load(str(ann.path))
    net.signal(signal.SIGSTOP, *net.all("dispatcher"))  # This only fixes the order of the calls.
    with ThreadPoolExecutor() as threads:
        for call, given in (
            (wallet.pay, goods),
            (wallet.pay_many, [goods, delivery]),
            (wallet.pay, lunch),
        ):
            threads.submit(call, given)
            time.sleep(1)
        net.signal(signal.SIGCONT, *net.all("dispatcher"))
    wallet.release()
    expect(shop.worth() != 90, "the list's delivery lost its money to the later lunch")


@known("purse-3")
async def test_an_old_copy_opens_after_a_migration_was_killed(net: Network) -> None:
    old = released()
    if not shutil.which("strace"):
        pytest.skip("needs strace")
    net.init().start().ready()
    bank, ann = issuer(net), Device(net, "ann", old).new()
    bank("pay", ann.address, 1000)
    ann("pay", bank.address, 1)
    before = {path: path.read_bytes() for path in net.scratch.glob("ann.wallet*")}
    trace = net.scratch / "trace"

    def migrate(*options: str) -> None:
        Path(f"{ann.path}-journal").unlink(missing_ok=True)
        for path, content in before.items():
            path.write_bytes(content)
        ann.program = "strace", "-f", f"--output={trace}", "--trace=pwrite64", *options, TALLY
        ann.attempt("history", "--offline")
        ann.program = (TALLY,)

    migrate()
    writes = trace.read_text().count("pwrite64(")
    assert writes
    for write in range(max(1, writes - 60), writes, 2):
        migrate(f"--inject=pwrite64:signal=KILL:when={write}")
        ann.path.write_bytes(before[ann.path])
        opened = ann.attempt("history", "--offline")
        expect(opened.returncode == 0, opened.stderr)


@known("purse-4")
async def test_a_command_keeps_its_timeout_beside_a_server_of_71001ba(net: Network) -> None:
    shop = Device(net, "shop", released())
    net.init().start().ready()
    Till(shop.new())
    shop.program, began = (TALLY,), time.monotonic()
    shop.attempt("--timeout=5", "balance")
    waited = time.monotonic() - began
    expect(waited < 30, f"it waited {waited:.0f} s")


@known("till-1")
async def test_a_request_that_reads_expired_is_not_paid(net: Network) -> None:
    net.init().start().ready()
    payer, till = issuer(net), Till(Device(net, "shop").new())
    payer.program = with_faults(net.scratch, DATE_OFF_BY=-2)
    uri = till("requests", {"amount": 5, "id": "order", "expires_in": 2})["uri"]
    until(lambda: till("requests?id=order")["status"] == "expired")
    expect(payer.attempt("pay", uri).returncode, "a wallet whose date is 2 s behind paid it")


@known("till-2")
async def test_a_reclaim_that_waits_across_a_loss_is_not_called_too_late(net: Network) -> None:
    net.init().start().ready()
    till, payee = Till(issuer(net), "--timeout=300"), Device(net, "payee").new().address
    till("payments", {"to": payee, "amount": 250, "key": "gift", "reclaim_after_seconds": 40})
    with ThreadPoolExecutor() as thread:
        with restored(net):
            till("payments", {"to": payee, "amount": 3, "key": "later"})
            reclaim = thread.submit(till, "reclaims", {"key": "gift"})
            time.sleep(2)
        resume(net, net.folder)
    expect(reclaim.result().get("code") != "not_reclaimable", str(reclaim.result()))


@known("till-4")
async def test_watch_prints_beside_other_commands_on_a_slow_link(net: Network) -> None:
    net.init(gateways=1).start().ready()
    bank, shop = issuer(net), Device(net, "shop").new()
    bank("pay", shop.address, 700)
    shop("network", far_away(net, 1.25))
    shop.spawn("watch")
    payee, deadline = bank.address, time.monotonic() + 45
    while time.monotonic() < deadline and '"cursor"' not in shop.printed():
        time.sleep(2)
        shop.attempt("pay", payee, 1)
    expect('"cursor"' in shop.printed(), "it printed nothing in 45 s")


@known("till-5")
async def test_a_waiting_reclaim_outlasts_an_outage_of_half_its_timeout(net: Network) -> None:
    net.init().start().ready()
    bank, payee = issuer(net), Device(net, "payee").new().address
    bank("pay", payee, 250, "--key=gift", "--reclaim-after=40s")
    reclaim = bank.spawn("--timeout=30", "reclaim", "gift")
    time.sleep(17.5)  # A quiet wallet asks for the newest block after 19 s.
    net.signal(signal.SIGSTOP, *net.all("replica"))
    time.sleep(15)
    net.signal(signal.SIGCONT, *net.all("replica"))
    expect(reclaim.wait() == 0, bank.printed())
