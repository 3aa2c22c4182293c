"""While the object store is silent, wallets with old notes fill a gateway's window of paged reads.
A wallet whose only note is new can then neither see nor spend it. `--control` keeps the store up,
and `--no-crowd` leaves out the wallets with old notes."""

import asyncio
import os
import random
import sys
import time
from collections import Counter

from harness.api import Caller, accounts, payment, word
from harness.wallets import Device, issuer
from labs.cellar_bucket import Bucket
from labs.cellar_lab import main, within
from labs.common import came_about, say
from protocol.transactions import Note

WALLETS = 600


async def case(net, control):
    net.make(funded=1)
    bucket = Bucket(net).give_to_replicas(
        "checkpoint_blocks = 16\nretained_log_bytes = 4096\nrecent_block_bytes = 0", 65536
    )
    net.start()
    await net.be_ready()
    bank = await asyncio.to_thread(issuer, net)
    alice = await asyncio.to_thread(Device(net, "alice").new)

    say("paying", WALLETS, "mailboxes one note each")
    (payer,), caller = accounts(net), Caller(net)
    addresses = [payer.address._replace(tag=os.urandom(8)) for _ in range(WALLETS)]
    tip, paying = await caller.tip(), []
    for at in range(0, WALLETS, 5):
        pays = [
            (Note(payer.account, 1, os.urandom(16), "x" * 140), it) for it in addresses[at : at + 5]
        ]
        pays += [
            (Note(payer.account, 1, os.urandom(16), "x" * 140), payer.address) for _ in range(12)
        ]
        paying.append(asyncio.create_task(caller.commit(payment(payer, tip, pays=pays))))
        await asyncio.sleep(0.125)
    await asyncio.gather(*paying)

    async def moved():
        return all(net.metric(it, "store_local_bytes") < 100_000 for it in net.all("replica"))

    await asyncio.sleep(10)
    came_about(await within(60, moved), "the old blocks have not left the disks")

    if not control:
        say("the store falls silent")
        bucket.answers.clear()
    await asyncio.to_thread(lambda: bank("pay", alice.address, 500))
    height = (await caller.tip()).height
    while (await caller.tip()).height < height + 70:  # Past what a gateway answers from its feed.
        await asyncio.sleep(0.5)

    old = Counter()

    async def wallet_with_an_old_note(address):
        await asyncio.sleep(random.uniform(0, 5))
        own = Caller(net)
        while (answer := word(await own.call(get_notes={"tag": address.mailbox()}))) != "notes":
            old[answer] += 1
            await asyncio.sleep(2)
        old[answer] += 1

    if "--no-crowd" not in sys.argv:
        for address in addresses:
            net.background(wallet_with_an_old_note(address))
    await asyncio.sleep(8)

    async def empty_mailbox(after):
        await asyncio.sleep(after)
        began = time.monotonic()
        answer = word(await Caller(net).call(get_notes={"tag": os.urandom(8)}))
        return answer, time.monotonic() - began

    def pay():
        began = time.monotonic()
        done = alice.attempt("--give-up=20", "pay", bank.address, 100)
        return done.returncode, time.monotonic() - began, (done.stdout + done.stderr).strip()[:160]

    paid = asyncio.create_task(asyncio.to_thread(pay))
    reads = await asyncio.gather(*(empty_mailbox(at) for at in range(20)))
    await asyncio.wait([paid], timeout=20)
    say("wallets with old notes heard", dict(old))
    bucket.answers.set()
    code, took, words = await paid
    say("alice's payment:", code, f"{took:.1f} s", words)
    refused = Counter(answer for answer, _ in reads if answer != "notes")
    waits = sorted(wait for _, wait in reads)
    return bool(refused or waits[10] > 3 or code or took > 10), (
        f"of 20 reads of an empty mailbox, {refused.total()} were refused {dict(refused)}, "
        f"and the median "
        f"wait was {waits[10]:.2f} s; a payment from a new note exited with {code} after "
        f"{took:.1f} s"
    )


main(case)
