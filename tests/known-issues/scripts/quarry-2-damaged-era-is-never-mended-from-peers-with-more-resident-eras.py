"""One bit flips in an old era's pages on replica-0. Its peers have sound checkpoints, but keep
more eras in memory (`resident_eras`), so it never takes theirs and stays damaged. With
`--control` all three have the same setting."""

import asyncio

from labs.cellar_lab import Load, main, within
from labs.common import came_about, say


async def case(net, control):
    net.make("--era-size=100")
    for node in net.all("replica"):
        net.configure(
            node,
            f"checkpoint_blocks = 16\nresident_eras = {1 if control or node == 'replica-0' else 2}",
        )
    net.start()
    await net.be_ready()
    load = Load(net).start()
    await asyncio.sleep(5)
    load.outputs = 0  # Claims alone, so that the last eras have spent notes too.
    await asyncio.sleep(3)
    load.is_on = False
    await asyncio.sleep(6)
    net.kill("replica-0")
    pages = list(net.data("replica-0").glob("ledger/era0-*.pages"))
    path = max(
        came_about(pages, "the load was too slow to fill an era"), key=lambda it: it.stat().st_size
    )
    data = bytearray(path.read_bytes())
    data[len(data) // 2] ^= 1
    path.write_bytes(data)
    net.start("replica-0")

    async def alarm():
        return (await net.look("replica-0")).get("alarm") or ""

    async def is_mended():
        return "has been replaced" in await alarm() and not (
            path.exists() and path.read_bytes() == data
        )

    assert await within(15, alarm), "the damage was not found"
    if await within(30, is_mended):
        return False, "replica-0 replaced its damaged checkpoint"
    say(*net.log("replica-0").splitlines()[-3:])
    refused = net.log("replica-0").count("keeps an old era in memory")
    return (
        path.exists() and path.read_bytes() == data,
        f"30 s on, the file is still damaged, and {refused} sound checkpoints of peers were "
        f"fetched and refused: {await alarm()}",
    )


main(case)
