"""Replicas run under the kernel's default hard limit of 4,096 open files, with 4,200 eras on
disk. One is emptied. It is never rebuilt. `--control` sets the limit to 16,384."""

import asyncio
import os
import resource
import shutil
import time

from harness.api import Caller, accounts, payment
from labs.cellar_lab import main, within
from labs.common import say
from protocol.pages import proved_page
from protocol.transactions import Note

ERAS, ERA = 4200, 1


async def case(net, control):
    resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 16384 if control else 4096))
    net.make(f"--era-size={ERA}", funded=1)
    for node in net.all("replica"):
        net.configure(node, "checkpoint_blocks = 48\nretained_log_bytes = 4096")
    net.start()
    await net.be_ready()
    exits = net.supervise()
    (payer,), caller = accounts(net), Caller(net)
    position = 0
    while position < ERAS * ERA:
        notes = [Note(payer.account, 1, os.urandom(16)) for _ in range(700)]
        await caller.commit(
            payment(payer, await caller.tip(), pays=[(it, payer.address) for it in notes])
        )
        consumes = dict(enumerate(notes, position))
        reply = await caller.call(
            get_note_paths={"positions": consumes, "min_height": (await caller.tip()).height}
        )
        page = proved_page(net.genesis, reply.notes)
        await caller.commit(payment(payer, page.tip, page=page, consumes=consumes, pays=[]))
        position += len(notes)

    async def are_on_disk():
        return all(
            len(list(net.data(it).glob("ledger/*.pages"))) >= ERAS for it in net.all("replica")
        )

    assert await within(60, are_on_disk)
    await asyncio.sleep(8)
    await net.be_ready()
    assert not exits, exits

    follower = next(it for it in net.all("replica") if not net.status(it)["leader"])
    say("all is well with", ERAS, "eras on disk; emptying", follower)
    net.kill(follower)
    shutil.rmtree(net.data(follower))
    net.start(follower)
    gaps = [0.0]

    async def watch_blocks():
        height, since = 0, time.monotonic()
        while True:
            newest = max([(await net.look(it)).get("height") or 0 for it in net.all("replica")])
            if newest > height:
                height, since = newest, time.monotonic()
            gaps.append(time.monotonic() - since)
            await asyncio.sleep(0.3)

    net.background(watch_blocks())

    async def is_rebuilt():
        return (await net.look(follower)).get("ready")

    rebuilt = await within(50, is_rebuilt)
    for node in net.all("replica"):
        status = await net.look(node)
        say(node, status.get("state"), status.get("height"), status.get("alarm"))
    say(*[it[:400] for it in net.log(follower).splitlines() if "cannot fetch" in it][-1:])
    return not rebuilt or bool(exits), (
        f"the emptied replica was {'' if rebuilt else 'not '}rebuilt within 50 s; sound "
        f"replicas exited "
        f"{len(exits)} times, and the longest time with no block was {max(gaps):.1f} s"
    )


main(case)
