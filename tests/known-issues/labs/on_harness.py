"""Runs a script on the network of `harness`."""

import asyncio
import shutil
import struct
import subprocess
import tempfile
import uuid
from pathlib import Path

from harness.network import Network
from harness.program import TALLY
from labs.common import SOURCE, conclude

SCRATCH = Path(tempfile.mkdtemp(prefix="tally-"))


def after_a_boot(net):
    """The program, as it runs on a machine with another boot id."""
    library, boot, date = (net.scratch / it for it in ("preload.so", "boot", "date"))
    source = SOURCE / "tests/independent/one_machine/preload.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    boot.write_text(str(uuid.uuid4()))
    date.write_bytes(struct.pack("q", 0))
    return "env", f"LD_PRELOAD={library}", f"BOOT_FILE={boot}", f"DATE_FILE={date}", TALLY


def run(case, seconds=480):
    """`case(net)` gives whether the bug showed, and what it saw."""

    async def play():
        net = Network(SCRATCH)
        async with net.cleanup, asyncio.timeout(seconds):
            return await case(net)

    conclude(
        lambda: asyncio.new_event_loop().run_until_complete(play()), lambda: shutil.rmtree(SCRATCH)
    )
