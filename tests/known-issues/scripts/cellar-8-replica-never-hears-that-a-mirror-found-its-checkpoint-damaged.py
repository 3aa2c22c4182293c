"""One bit flips in a running replica's checkpoint. An emptied mirror fetches that checkpoint and
finds the damage, but the replica raises no alarm and mends nothing. With `--control` an emptied
replica finds it instead."""

import asyncio
import os
import shutil

from labs.cellar_lab import main, within
from labs.common import MissedError, say


async def case(net, control):
    net.make(mirrors=1, funded=2000)
    for node in [*net.all("replica"), "mirror-0"]:
        net.configure(node, "checkpoint_blocks = 16\nretained_log_bytes = 1024")
    net.start()
    await net.be_ready()
    await asyncio.sleep(10)

    def flip(node):
        path = max(net.data(node).glob("ledger/accounts-*.run"), key=lambda it: it.stat().st_size)
        with path.open("r+b") as file:
            byte = os.pread(file.fileno(), 1, 5000)[0]
            os.pwrite(file.fileno(), bytes([byte ^ 1]), 5000)
        return path

    leader = next(it for it in net.all("replica") if net.status(it)["leader"])
    finder = next(it for it in net.all("replica") if it != leader) if control else "mirror-0"
    # Only one checkpoint is damaged at a time, until it is the one that the finder asks for.
    for source in [leader] if control else net.all("replica") * 5:
        net.kill(finder)
        shutil.rmtree(net.data(finder))
        path = flip(source)
        damaged = path.read_bytes()
        net.start(finder)

        async def has_found_it():
            return "fails its check" in net.log(finder)

        if await within(15 if control else 3, has_found_it):
            break
        flip(source)
    else:
        raise MissedError("nobody fetched the damaged checkpoint")
    say(finder, "found the damage in the checkpoint of", source)

    async def alarm():
        return (await net.look(source)).get("alarm")

    if said := await within(30, alarm):
        return False, f"{source} raised an alarm: {said[:80]}"
    is_there = path.exists() and path.read_bytes() == damaged
    return (
        is_there,
        f"30 s after {finder} found the damage, {source} has no alarm, and the damaged file "
        f"is {'still there' if is_there else 'gone'}",
    )


main(case)
