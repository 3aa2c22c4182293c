"""Each gateway's data is on a small volume, a tmpfs in a mount namespace of its own. One surge
fills it with accepted jobs. They all commit, so the journal should be empty, and a second, small
surge should hear `accepted`. `--control` gives the volume room for the first surge."""

import asyncio
import os
import time

from harness.program import TALLY
from labs.common import CONTROL, came_about
from labs.on_harness import run
from labs.porter_load import Phones


async def case(net):
    net.init(funded=1600, slots=16)
    gateways = net.all("gateway")
    for gateway in gateways:
        (data := net.folder / gateway / "data").mkdir(exist_ok=True)
        mount = f'mount -t tmpfs -o size={"64m" if CONTROL else "256k"} none {data} && exec "$@"'
        net.start(gateway, program=("unshare", "-rm", "sh", "-c", mount, "sh", TALLY))
    net.start().ready()
    time.sleep(12)  # Gateways that have just started promise nothing.
    phones = Phones(net, life_s=120)
    await phones.pay(rate=80, seconds=5, burst=800)
    count, lost = await phones.broken()
    assert count and not lost
    while any(net.status(it)["details"]["jobs"] for it in gateways):
        await asyncio.sleep(0.5)
    await asyncio.sleep(10)
    files = [
        len(os.listdir(f"/proc/{net.running[it].pid}/root{net.folder}/{it}/data/accepted"))
        for it in gateways
    ]
    print(
        f"the first surge heard {dict(phones.heard)}. `tally status` now exits with "
        f"{net.attempt('status').returncode}"
    )
    phones.heard.clear()
    await phones.pay(rate=350, seconds=1)
    print(f"the second surge heard {dict(phones.heard)}")
    came_about(phones.heard.total() > 150, "the machine was too slow for the load")
    return (
        not phones.heard["accepted"],
        f"10 s after their last job had ended the journals held {files} files, and then "
        f"{phones.heard['accepted']} queued payments heard `accepted`",
    )


run(case)
