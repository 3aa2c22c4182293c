"""Runs a script on the network of `harness`."""

import asyncio
import shutil
import tempfile
from pathlib import Path

from harness.network import Network
from labs.common import conclude

SCRATCH = Path(tempfile.mkdtemp(prefix="tally-"))


def run(case, seconds=480):
    """`case(net)` gives whether the bug showed, and what it saw."""

    async def play():
        net = Network(SCRATCH)
        async with net.cleanup, asyncio.timeout(seconds):
            return await case(net)

    conclude(
        lambda: asyncio.new_event_loop().run_until_complete(play()), lambda: shutil.rmtree(SCRATCH)
    )
