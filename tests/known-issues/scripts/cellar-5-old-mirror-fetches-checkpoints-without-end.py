"""A mirror returns after its last block has left the replicas' disks, while the object store
refuses calls. It never serves, and fetches the whole checkpoint again and again. `--control`
empties its disk first."""

import asyncio
import shutil

from labs.cellar_bucket import Bucket
from labs.cellar_lab import Load, main, within
from labs.common import say


async def case(net, control):
    net.make(mirrors=1, funded=4)
    bucket = Bucket(net).give_to_replicas(
        "checkpoint_blocks = 16\nretained_log_bytes = 4096\nrecent_block_bytes = 0", 65536
    )
    net.configure("mirror-0", "checkpoint_blocks = 16")
    net.start()
    await net.be_ready()
    load = Load(net, pause=0.1).start()
    await asyncio.sleep(6)
    await asyncio.to_thread(net.stop, "mirror-0")
    await asyncio.sleep(25)
    say("the store goes down")
    bucket.refuses = True
    # So small a history would otherwise lie in the replicas' caches of 128 MiB.
    for node in net.all("replica"):
        await asyncio.to_thread(net.stop, node)
        net.start(node)
        assert await within(30, lambda: is_ready(net, node))
    if control:
        shutil.rmtree(net.data("mirror-0"))
    net.start("mirror-0")
    serves = await within(40, lambda: is_ready(net, "mirror-0"))
    status, log = await net.look("mirror-0"), net.log("mirror-0")
    say(*[it for it in log.splitlines() if "for want of" in it][-1:])
    assert all([await is_ready(net, it) for it in net.all("replica")])
    fetches = log.count("fetched a peer's checkpoint")
    return not serves, (
        f"the mirror is {status['state']!r} at block {status['height']} of "
        f"{len(load.headers) - 1}, "
        f"and has fetched the whole checkpoint {fetches} times"
    )


async def is_ready(net, node):
    return (await net.look(node)).get("ready")


main(case)
