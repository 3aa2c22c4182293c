"""A wallet has 1,000 unclaimed notes in as many old blocks. The store is well, and answers in 50
ms. `tally wallet claim` fails after 150 s, so this takes four minutes. `--control` has the store
answer at once."""

import asyncio
import os
import time

from harness.api import Caller, accounts, payment
from harness.wallets import Device
from labs.cellar_bucket import Bucket
from labs.cellar_lab import main, within
from labs.common import came_about, say
from protocol.encoding import decode
from protocol.transactions import Address, Note

NOTES, TRIES = 1000, 1
SMALL = "retained_log_bytes = 4096\nrecent_block_bytes = 0\ncheckpoint_blocks = 100"


def address_of(text):
    bits = "".join(
        f"{'qpzry9x8gf2tvdw0s3jn54khce6mua7l'.index(it):05b}" for it in text[len("tally1") : -6]
    )
    return decode(Address.read, bytes(int(bits[at : at + 8], 2) for at in range(8, 77 * 8, 8)))


async def case(net, control):
    net.make("--block-interval-ms=50", funded=1, slots=256)
    bucket = Bucket(net).give_to_replicas(SMALL, 65536)
    net.start()
    await net.be_ready()
    alice = await asyncio.to_thread(Device(net, "alice").new)
    (payer,), caller, to = accounts(net), Caller(net), address_of(alice.address)
    tip, paying = await caller.tip(), []
    for _ in range(NOTES):
        others = [
            (Note(payer.account, 1, os.urandom(16), "x" * 140), payer.address) for _ in range(15)
        ]
        pays = [(Note(to.account, 1, os.urandom(16)), to), *others]
        paying.append(asyncio.create_task(caller.commit(payment(payer, tip, pays=pays))))
        await asyncio.sleep(0.05)
    await asyncio.gather(*paying)
    assert (await asyncio.to_thread(alice, "balance"))["unclaimed"] == NOTES

    async def moved():
        return all(net.metric(it, "store_local_bytes") < 200_000 for it in net.all("replica"))

    came_about(await within(60, moved), "the old blocks have not left the disks")
    for node in net.all("replica"):  # From here on a backup comes once a minute, as by default.
        await asyncio.to_thread(net.stop, node)
        config = net.folder / node / "node.toml"
        config.write_text(
            config.read_text().replace("checkpoint_blocks = 100", "checkpoint_blocks = 1200")
        )
        net.start(node)
        await net.be_ready()

    bucket.delay = 0 if control else 0.05
    for attempt in range(1, TRIES + 1):
        began = time.monotonic()
        done = await asyncio.to_thread(alice.attempt, "claim")
        say(
            f"claim {attempt}: exit {done.returncode} after {time.monotonic() - began:.0f} s:",
            done.stdout.strip()[:200],
        )
        if done.returncode == 0:
            return attempt > 1, f"claim number {attempt} succeeded"
    status = await asyncio.to_thread(net.attempt, "status")
    return (
        True,
        f"the claim failed {TRIES} of {TRIES} times, while `tally status` says "
        f"{status.stdout.splitlines()[0]!r}",
    )


main(case)
