"""One phone hears "accepted" and leaves, and then opens again for something else."""

import asyncio
import os
import time
from asyncio import sleep
from concurrent.futures import ThreadPoolExecutor

from harness.api import payment
from harness.network import Network
from harness.program import TALLY
from harness.wallets import Device, issuer
from phones import Phones, main, run, say

WALLET = (os.environ.get("TALLY_WALLETS", TALLY),)
A, B = "pay {payee} 1 --key=a --no-wait", "pay {payee} 10 --key=b --no-wait"
ACTS = {
    "repeats": [A],
    "second": [B],
    "third": [B, "pay {payee} 20 --key=c --no-wait"],
    "second-gives-up": ["--give-up=8 " + B],
    "proves-second": ["--device-key={key} " + B],
    "proves-and-gives-up": ["--device-key={key} --give-up=3 " + B],
    "proves-it": ["--device-key={key} --on-device " + A],
    "cancels": ["cancel a"],
    "cancels-second": [B, "cancel b"],
    "cancels-first": [B, "cancel a"],
    "overdraws": ["pay {payee} 9999 --key=b --no-wait"],
    "balance": ["balance"],
    "rotates": ["rotate"],
}


def prepare(net: Network, bank: Device, name: str) -> tuple[Device, Device]:
    phone = Device(net, name)
    phone.program = WALLET
    bank("pay", phone.new().address, 100)
    phone("claim")
    if "proves" in name:
        out = f"--out={net.scratch}/{name}.key"
        net.operate("credential issue device", f"--account={phone.address}", out)
    return phone, Device(net, f"{name}-payee").new()


def play(net: Network, phone: Device, payee: Device) -> str:
    told = []
    for act in [A, *ACTS[phone.name]]:
        line = act.format(payee=payee.address, key=f"{net.scratch}/{phone.name}.key")
        began, child = time.monotonic(), phone.spawn("--timeout=100", *line.split())
        child.communicate(phone.phrase.encode())
        last = [it for it in phone.log.read_text().splitlines() if it.startswith("{")][-1]
        told.append(f"{time.monotonic() - began:.0f} s {last[:42]}")
        time.sleep(2)
    return " | ".join(told)


async def case(net: Network) -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(32))
    net.init(funded=700, slots=1).start().ready()
    bank = issuer(net)
    sets = [prepare(net, bank, name) for name in ACTS]
    phones = await Phones(net).begin()
    crowd = [phones.send(payment(phones.wallets.pop(), phones.tip, 120), "") for _ in range(150)]
    await asyncio.gather(*crowd)
    told = await asyncio.gather(*(run(play, net, *it) for it in sets))
    await sleep(45)
    for (phone, payee), lines in zip(sets, told, strict=True):
        say(phone.name, "PAID", await run(payee.worth), lines)


main(case)
