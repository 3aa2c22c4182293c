"""A phone hears "accepted" and leaves, and then another device of its account acts.

`devices.py old` uses wallets of 0.6.0, and `devices.py new old` only for the other device.
Each line says whether the phone's payment was made.
"""

import asyncio
import os
import sys
from asyncio import sleep

from harness.api import payment
from harness.network import Network
from harness.program import TALLY
from harness.wallets import Device, issuer
from phones import Phones, main, run, say

RELEASES = sys.argv[1:] or ["new"]
PROVES = "--device-key={key}"
# A command that ends in "&" is killed after 4 s.
ACTS = {
    "nothing": [],
    "pays": ["pay {to} 1 --key=b"],
    "pays-and-gives-up": ["--give-up=8 pay {to} 1 --key=b"],
    "gives-up-and-watches": ["--give-up=8 pay {to} 1 --key=b", "watch"],
    "gives-up-and-pays": ["--give-up=8 pay {to} 1 --key=b", "pay {to} 1 --key=c"],
    "gives-up-twice": ["--give-up=8 pay {to} 1 --key=b", "pay {to} 1 --key=b --again"],
    "proves": [PROVES + " pay {to} 1 --key=b"],
    "proves-and-gives-up": [PROVES + " --give-up=8 pay {to} 1 --key=b"],
    "claims": ["watch"],
    "proves-a-claim": [PROVES + " --on-device claim"],
    "overdraws": ["pay {to} 999999 --key=b"],
    "withdraws-a-request": ["request 5 --id=r", "withdraw-request r"],
    "cancels-another": ["--give-up=8 pay {to} 1 --key=b --no-wait", "cancel b"],
    "cancels-it": ["pay {payee} 7 --key=a &", "cancel a"],
    "list-gives-up": ["--give-up=8 pay-list {rows} --key=l"],
    "payout-gives-up": ["--give-up=8 payout {rows} --key=l"],
    "cancels-a-list": ["pay-list {rows} --key=l &", "cancel l/1"],
    "cancels-a-row": ["payout {rows} --key=l &", "cancel l:1"],
    "pays-the-same-key": ["pay {payee} 7 --key=a"],
}


def device(net: Network, name: str) -> Device:
    made = Device(net, name)
    is_old = RELEASES[-name.endswith("-other")] == "old"
    made.program = (os.environ["TALLY_0_6"] if is_old else TALLY,)
    return made


def prepare(net: Network, bank: Device, name: str) -> tuple[Device, Device, Device]:
    phone, payee = device(net, name).new(), device(net, f"{name}-payee").new()
    bank("pay", phone.address, 100)
    phone("claim")
    bank("pay", phone.address, 50) if "claim" in name else None
    other = device(net, f"{name}-other")
    other("restore", f"--network={net.client}", stdin=phone.phrase)
    if "proves" in name:
        out = f"--out={net.scratch}/{name}.key"
        net.operate("credential issue device", f"--account={phone.address}", out)
    return phone, other, payee


async def play(net: Network, to: str, phone: Device, other: Device, payee: Device) -> None:
    first = await run(phone.attempt, "pay", payee.address, 7, "--key=a", "--no-wait")
    say(phone.name, "| the phone:", first.stdout.strip()[:120], first.stderr.strip()[:200])
    await sleep(2)
    for act in ACTS[phone.name]:
        key, rows = f"{net.scratch}/{phone.name}.key", net.scratch / "rows.csv"
        line = act.format(to=to, payee=payee.address, key=key, rows=rows)
        child = other.spawn("--timeout=100", *line.removesuffix(" &").split())
        if line.endswith("&"):
            await sleep(4)
            child.kill()
        while line != "watch" and child.poll() is None:
            await sleep(0.2)
        say(phone.name, "| the other:", act, child.poll(), other.log.read_text()[-230:].strip())


async def case(net: Network) -> None:
    net.init(funded=700, slots=1).start().ready()
    bank = issuer(net)
    rows = "".join(f"{bank.address},1,row {it}\n" for it in range(60))
    (net.scratch / "rows.csv").write_text(f"address,amount,memo\n{rows}")
    sets = [prepare(net, bank, name) for name in ACTS]
    phones = await Phones(net).begin()
    crowd = [phones.send(payment(phones.wallets.pop(), phones.tip, 120), "") for _ in range(250)]
    await asyncio.gather(*crowd)
    plays = [asyncio.create_task(play(net, bank.address, *it)) for it in sets]
    await sleep(125)
    for phone, _, payee in sets:
        say("PAID" if await run(payee.worth) == 7 else "NOT PAID", phone.name)
    await asyncio.wait(plays, timeout=1)
    await phones.judge()


main(case)
