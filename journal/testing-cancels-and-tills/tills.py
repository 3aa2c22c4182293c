"""`tills.py fees`: tills of both releases refund, with and without a fee and a daily amount.

`tills.py mixed` does so in an upgrade, beside a prover of 0.6.0.
`tills.py rivals`: a till acts after its owner has heard "accepted", and the other way round.
"""

import asyncio
import json
import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from itertools import product

from harness.api import payment
from harness.network import Network
from harness.program import TALLY, tally
from harness.wallets import Device, issuer
from phones import Phones, main, run, say

PROGRAMS = {"old": (os.environ["TALLY_0_6"],), "new": (TALLY,)}


def open_shop(net: Network, name: str, release: str, collector: str = "", **limits: int):
    shop, till, payer = (Device(net, f"{name}-{it}") for it in ("shop", "till", "payer"))
    till.program, file = PROGRAMS[release], net.scratch / name
    BANK[0]("pay", shop.new().address, 10_000)
    BANK[0]("pay", payer.new().address, 10_000)
    shop("claim")
    key = till("member", "new")
    roles = [
        {"name": "owner", "power": "govern", "keys": ["self"]},
        {"name": "till", "power": "till", "keys": [key["key"]], **limits},
    ]
    file.write_text(json.dumps({"roles": roles}))
    shop("policy", "set", file)
    if collector:
        fee = "--fee-basis-points=150", f"--collector={collector}", "--sweep-at=1"
        file.write_text(net.operate("tier issue", shop.address, "merchant", *fee))
        shop("tier", "add", file)
    file.write_text(tally("wallet", f"--wallet={shop.path}", "policy", "kit").stdout)
    till("join", file, f"--network={net.client}", stdin=key["phrase"])
    return shop, till, payer


def told(device: Device, *words: object) -> str:
    began, done = time.monotonic(), device.attempt("--timeout=100", *words)
    answer = json.loads(done.stdout.splitlines()[-1]) if done.stdout else {}
    return f"{answer.get('code') or answer.get('status')} in {time.monotonic() - began:.0f} s"


def refunds(name: str, shop: Device, till: Device, payer: Device) -> None:
    lines = []
    for amount, back in (200, 197), (200, 1), (1, 1), (200, 198), (200, 200):
        sale = payer("pay", shop.address, amount, "--return-address")["note"]
        till("claim")
        lines.append(f"{back} of {amount}: {told(till, '--give-up=8', 'refund', sale, back)}")
    say(name, lines, "shop", shop.worth(), "payer", payer.worth())


async def fees(net: Network) -> None:
    collector, shops = Device(net, "collector").new().address, {}
    net.operate("tier base")
    for release, has_fee, most in product(PROGRAMS, (False, True), (0, 1000)):
        name = f"{release}-fee-{has_fee}-daily-{most}"
        limits = {"daily_amount": most} if most else {}
        shops[name] = open_shop(net, name, release, collector * has_fee, **limits)
    if sys.argv[1] == "mixed":
        for node in [it for role in ("replica", "dispatcher", "gateway") for it in net.all(role)]:
            net.stop(node)
            net.start(node).ready()
        say(net.operate("credential issue prover", "--host=127.0.0.1", net.ports(2)))
        net.start().ready()
    await asyncio.gather(*(run(refunds, name, *it) for name, it in shops.items()))
    if sys.argv[1] == "mixed":
        for absent in "prover-1", "prover-0":
            net.stop(absent)
            await run(refunds, f"without {absent}", *shops["old-fee-True-daily-0"])
            net.start(absent).ready()


async def ones(net: Network) -> None:
    """A thief with a till that has a daily amount pays 1, claims it and refunds it."""
    net.operate("tier base")
    collector = Device(net, "collector").new()
    shop, till, thief = open_shop(net, "ones", "new", collector.address, daily_amount=20)
    sales = [thief("pay", shop.address, 1, "--return-address")["note"] for _ in range(22)]
    till("claim")
    say([told(till, "refund", it) for it in sales][-3:])
    say("shop", shop.worth(), "thief", thief.worth(), "collector", collector.worth())


PAYS = "shop pay {payer} 7 --key=a --no-wait"
ACTS = {
    "claims": [PAYS, "till claim"],
    "refunds": [PAYS, "till refund {sale} 1"],
    "gives-up": [PAYS, "till --give-up=8 refund {sale} 1", "till claim"],
    "pays": [PAYS, "till pay {payer} 1 --key=b"],
    "cancels-its-refund": [PAYS, "till refund {sale} 1 &", "till cancel refund-{sale:.32}-1"],
    "withdraws": [PAYS, "till request 5 --id=r", "till withdraw-request r"],
}


def act(name: str, shop: Device, till: Device, payer: Device, sale: str) -> str:
    lines = []
    for line in ACTS[name[4:]]:
        who, *words = line.format(payer=payer.address, sale=sale).split()
        if words[-1] == "&":
            child = till.spawn(*words[:-1])
            time.sleep(4)
            child.kill()
            continue
        lines.append(told(shop if who == "shop" else till, *words))
        time.sleep(2)
    return " | ".join(lines)


async def rivals(net: Network) -> None:
    shops = {}
    for release, name in product(PROGRAMS, ACTS):
        shop, till, payer = open_shop(net, f"{release}-{name}", release)
        sale = payer("pay", shop.address, 100, "--return-address")["note"]
        till("claim")
        payer("pay", shop.address, 100)
        shops[f"{release}-{name}"] = shop, till, payer, sale
    phones = await Phones(net).begin()
    crowd = [phones.send(payment(phones.wallets.pop(), phones.tip, 120), "") for _ in range(200)]
    await asyncio.gather(*crowd)
    lines = await asyncio.gather(*(run(act, name, *it) for name, it in shops.items()))
    await asyncio.sleep(45)
    for (name, it), line in zip(shops.items(), lines, strict=True):
        say(name, "the payer got", await run(it[2].worth) - 9800, line)
    await phones.judge()


BANK: list[Device] = []


async def case(net: Network) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(32))
    name = sys.argv[1]
    net.program = PROGRAMS["old" if name == "mixed" else "new"]
    net.init(funded=200, slots=1 if name == "rivals" else 4).start(program=net.program).ready()
    BANK.append(issuer(net))
    await globals()[name.replace("mixed", "fees")](net)


main(case)
