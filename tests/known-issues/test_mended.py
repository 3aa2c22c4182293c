"""Bugs of earlier releases. With TALLY as 0.4.0, or as the one that a case names, it fails."""

import json
import re
import shutil
import time
import urllib.request
from pathlib import Path
from typing import Any

from harness.losses import restore, resume, save
from harness.network import DIRECT, Network
from harness.program import TALLY, tally, until
from harness.wallets import Device, issuer


def funded(net: Network, name: str) -> tuple[Device, Device]:
    """The issuer, and a wallet that it has paid 700."""
    bank, wallet = issuer(net), Device(net, name).new()
    bank("pay", wallet.address, 700)
    wallet("claim")
    return bank, wallet


def address_for_http(net: Network) -> str:
    return f"127.0.0.1:{net.ports(1).split('=')[1]}"


def call(url: str, token: Path | None = None, body: object = None) -> str:
    """Empty if no answer comes."""
    headers = {"Authorization": f"Bearer {token.read_text().strip()}"} if token else {}
    request = urllib.request.Request(url, json.dumps(body).encode() if body else None, headers)
    try:
        with DIRECT.open(request, timeout=6) as page:
            return str(page.read().decode())
    except OSError:
        return ""


async def test_a_resume_from_an_old_copy_lifts_no_freeze(net: Network) -> None:
    net.init().start().ready()
    bank, ann = funded(net, "ann")
    copy = net.scratch / "copy"
    shutil.copytree(net.folder / "operator", copy / "operator")
    shutil.copy(net.client, copy)
    assert save(net).returncode == 0
    net.start().ready()
    net.operate("control", "freeze", ann.address)
    restore(net)
    resume(net, copy)
    assert ann.attempt("--give-up=5", "--timeout=10", "pay", bank.address, 1).returncode != 0


async def test_a_cancel_that_is_lost_with_blocks_lets_no_device_pay(net: Network) -> None:
    net.init().start().ready()
    bank, phone = funded(net, "phone")
    tablet, payee = phone.twin("tablet"), Device(net, "payee").new()
    tablet("pay", bank.address, 1)
    assert save(net).returncode == 0
    net.start().ready().kill("prover-0")
    address, token = address_for_http(net), net.scratch / "tablet.wallet-token"
    server = tablet.spawn("--give-up=1800", "serve", f"--listen={address}")
    until(lambda: token.exists() and call(f"http://{address}/v1/balance", token))
    order = {"to": payee.address, "amount": 300, "key": "rent"}
    assert not call(f"http://{address}/v1/payments", token, order)
    server.kill()
    server.wait()
    phone.attempt("--give-up=1800", "--timeout=2", "pay", payee.address, 300, "--key=rent")
    net.kill(*net.all("gateway"), *net.all("dispatcher"))
    for gateway in net.all("gateway"):
        shutil.rmtree(net.folder / gateway / "data", ignore_errors=True)
    net.start().ready()
    assert phone("cancel", "rent")["status"] == "cancelled"
    restore(net)
    resume(net, net.folder)
    tablet("balance")
    tablet.spawn("watch")
    time.sleep(8)
    assert payee.worth() == 0


async def test_a_file_with_a_passphrase_shows_no_memo(net: Network) -> None:
    net.init().start().ready()
    (secret := net.scratch / "passphrase").write_text("correct horse battery")
    ann, unlock = (
        Device(net, "ann").new(f"--passphrase-file={secret}"),
        f"--passphrase-file={secret}",
    )
    issuer(net)("pay", ann(unlock, "address")["address"], 77, "--memo=for the clinic")
    ann(unlock, "claim")
    assert "for the clinic" in json.dumps(ann.lines(unlock, "history"))
    assert not any(b"for the clinic" in it.read_bytes() for it in net.scratch.glob("ann.wallet*"))


async def test_two_tills_agree_on_whether_a_payment_is_short(net: Network) -> None:
    net.init().start().ready()
    bank, first = funded(net, "first")
    second = first.twin("second")
    link = first("request", 250, "--id=order")["uri"]
    second("request", 900, "--id=order")
    bank("pay", link)

    def judged(till: Device) -> Any:
        lines = until(lambda: [it for it in till.lines("watch", "--once") if it["request"]])
        return lines[0]["underpaid"]

    assert judged(first) == judged(second)


async def test_the_page_finds_an_old_mint(net: Network) -> None:
    net.init("--block-interval-ms=50").start().ready()
    mint, address = issuer(net)("mint", 5), address_for_http(net)
    net.spawn(TALLY, "page", f"--dir={net.folder}", f"--listen={address}", log="page")
    until(lambda: net.status("replica-0")["height"] > mint["height"] + 520)
    answer = until(lambda: call(f"http://{address}/api/look-up?q={mint['transaction']}"))
    assert re.search(f'"committed.in.block","{mint["height"]}"', answer), answer


async def test_a_wait_of_16_s_has_a_bucket_near_it(net: Network) -> None:
    net.init().start().ready()
    issuer(net)
    metrics = call(f"http://127.0.0.1:{net.nodes['gateway-0']['metrics_port']}/metrics")
    bounds = map(float, re.findall(r'receipt_seconds_bucket\{le="([0-9.]+)"', metrics))
    assert min(bound for bound in bounds if bound >= 16) < 25


async def test_a_payroll_with_a_decimal_comma_is_refused(net: Network) -> None:
    net.init().start().ready()
    bank, ann = funded(net, "ann")
    (sheet := net.scratch / "may.csv").write_text(
        f"address,amount,memo\n{ann.address},12,50 pounds\n"
    )
    assert bank.attempt("payout", sheet, "--key=may", "--check").returncode != 0


async def test_a_stolen_till_cannot_refund_the_shops_money_away_in_fees(net: Network) -> None:
    """Release 0.6.0 let it."""
    net.init(funded=0, gateways=1, dispatchers=1).start().ready()
    bank, shop = funded(net, "shop")
    thief, collector, till = (
        Device(net, "thief").new(),
        Device(net, "to").new(),
        Device(net, "till"),
    )
    bank("pay", thief.address, 10_000)
    key, file = till("member", "new"), net.scratch / "file"
    roles = [
        {"name": "owner", "power": "govern", "keys": ["self"]},
        {"name": "till", "power": "till", "keys": [key["key"]]},
    ]
    file.write_text(json.dumps({"roles": roles}))
    shop("policy", "set", file)
    net.operate("tier base")
    fee = "--fee-basis-points=150", f"--collector={collector.address}", "--sweep-at=1"
    file.write_text(net.operate("tier issue", shop.address, "merchant", *fee))
    shop("tier", "add", file)
    file.write_text(tally("wallet", f"--wallet={shop.path}", "policy", "kit").stdout)
    till("join", file, f"--network={net.client}", stdin=key["phrase"])

    sale = thief("pay", shop.address, 10_000, "--return-address")["note"]
    till("claim")
    for amount in [], [9851]:
        assert "less its fee" in till.attempt("refund", sale, *amount).stderr
    till("refund", sale, 9850)
    until(lambda: (shop.worth(), thief.worth(), collector.worth()) == (700, 9850, 150))
