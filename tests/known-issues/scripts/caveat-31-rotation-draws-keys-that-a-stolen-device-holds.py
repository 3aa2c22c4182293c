"""The chance is 1 in 4,096, so this repeats the trial: 200 stolen files each hold an unfinished
rotation, and the owner rotates up to 200 times. A secret in a stolen file then opens a payment
to the new address. `--control` steals files that hold no rotation."""

import asyncio
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness.api import Caller
from harness.program import TALLY
from harness.wallets import Device, issuer
from labs.common import CONTROL
from labs.on_harness import SCRATCH, run
from labs.ruled import address_of, derive, seed_of
from protocol.crypto import SealingKey
from protocol.encoding import uint
from protocol.pages import proved_page
from protocol.transactions import Note


async def case(net):
    net.init(funded=0, gateways=1, dispatchers=1).start().ready()
    bank, owner = issuer(net), Device(net, "owner").new()
    bank("pay", owner.address, 10)
    owner("claim")
    net.kill("dispatcher-0")

    def steal(number):
        path = Path(shutil.copy(owner.path, SCRATCH / f"stolen-{number}.wallet"))
        CONTROL or subprocess.run(
            ["timeout", "-sKILL", "1", TALLY, "wallet", "-w", path, "--give-up=3", "rotate"],
            input=owner.phrase,
            text=True,
            capture_output=True,
        )
        return b"".join(it.read_bytes() for it in SCRATCH.glob(path.name + "*"))

    stolen = b"".join(ThreadPoolExecutor(8).map(steal, range(200)))
    await asyncio.sleep(6)
    net.start().ready()
    labels = derive(
        seed_of(owner.phrase), b"labels", bytes(4)
    )  # Only to know which bytes to look for.
    roots = {
        SealingKey(derive(it, b"sealing")).public: it
        for it in (derive(labels, b"generation", uint(n, 2)) for n in range(4096))
    }
    for count in range(1, 41 if CONTROL else 201):
        address = address_of(words := owner("rotate", stdin=owner.phrase)["address"])
        if (root := roots.get(address.sealing_key)) and (
            root in stolen or derive(root, b"sealing") in stolen
        ):
            caller, height = Caller(net), bank("pay", words, 777, "--memo=private")["height"]
            page = proved_page(
                caller.genesis,
                (
                    await caller.call(get_notes={"tag": address.mailbox(), "min_height": height})
                ).notes,
            )
            note = Note.unseal(
                address.account, SealingKey(derive(root, b"sealing")), page.notes[-1].output
            )
            return (
                True,
                f"after rotation {count}, a key in one of 200 stolen files read a new "
                f'payment: {note.amount}, "{note.memo}"',
            )
    return False, f"no stolen file held the keys of any of {count} rotations"


run(case)
