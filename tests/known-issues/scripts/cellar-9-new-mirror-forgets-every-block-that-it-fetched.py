"""An empty mirror joins a chain that is larger than `mirror_block_bytes`. It fills its allowance
with old blocks, and then forgets all of them. With `--control` the same mirror runs from the
start."""

import asyncio
import shutil

from harness.api import word
from labs.cellar_lab import Load, main, within
from labs.common import came_about


async def case(net, control):
    net.make(mirrors=2, funded=4)
    for node in net.all("mirror"):  # `local_bytes` only makes the segments small.
        net.configure(
            node,
            "checkpoint_blocks = 16\nmirror_block_bytes = "
            "1000000\n[settings.store]\nlocal_bytes = 800000",
        )
    net.start()
    await net.be_ready()
    if not control:
        net.kill("mirror-1")
        shutil.rmtree(net.data("mirror-1"))
    load = Load(net, pause=0.1).start()

    async def is_over_the_limit():
        return net.metric("mirror-0", "mirror_oldest_block") > 50

    came_about(await within(150, is_over_the_limit), "the machine was too slow for the load")
    load.is_on = False
    height = (await net.tip()).height - 30
    net.start()
    await net.be_ready()
    await asyncio.sleep(15)
    answers = [word(await net.ask(it, get_block={"block": height})) for it in net.all("mirror")]
    oldest = [int(net.metric(it, "mirror_oldest_block")) for it in net.all("mirror")]
    used = [
        sum(it.stat().st_size for it in net.data(node).rglob("*.bodies"))
        for node in net.all("mirror")
    ]
    assert answers[0] == "block" and answers[1] in ("block", "NOT_HERE_YET"), answers
    return answers[1] != "block", (
        f"asked for block {height}, the mirrors say {answers}; their oldest blocks are "
        f"{oldest}, and their segments take {used} bytes"
    )


main(case)
