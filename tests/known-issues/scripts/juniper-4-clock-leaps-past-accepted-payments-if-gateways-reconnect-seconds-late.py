"""Payments hear `accepted`. Every replica's machine restarts, while the gateways keep running and
all dates are right. The gateways' links to the replicas come back three seconds after the replicas
serve. The clock leaps, and the payments expire with ten minutes left.
`--control` brings the links back with the replicas."""

import asyncio
import contextlib
import socket
import struct
import subprocess
import uuid

from harness.api import Caller, accounts, payment, word
from harness.program import TALLY
from harness.relay import copy, relay
from labs.common import CONTROL, SOURCE, came_about, say
from labs.on_harness import run

QUEUE = 40


class Cable:
    """Between one gateway and the replicas."""

    def __init__(self, net, gateway):
        self.ends, self.is_cut = [], False
        config = net.folder / gateway / "node.toml"
        text = config.read_text()
        for replica in net.all("replica"):
            address = "{}:{}".format(*net.address(replica))
            text = text.replace(address, relay(net, replica, self.carry))
        config.write_text(text)

    def carry(self, near, far):
        self.ends.append(near)
        if not self.is_cut:
            copy(near, far, lambda piece, _: piece)

    def cut(self):
        self.is_cut = True
        for end in self.ends:
            with contextlib.suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)


def obstacle(net, gateway):
    return net.status(gateway)["details"].get("not_accepting_because")


def after_a_boot(net):
    """The program, as it runs on a machine with another boot id."""
    library, boot, date = (net.scratch / it for it in ("preload.so", "boot", "date"))
    source = SOURCE / "tests/independent/one_machine/preload.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    boot.write_text(str(uuid.uuid4()))
    date.write_bytes(struct.pack("q", 0))
    return "env", f"LD_PRELOAD={library}", f"BOOT_FILE={boot}", f"DATE_FILE={date}", TALLY


async def case(net):
    net.init(funded=QUEUE, slots=1)
    cables, rebooted = [Cable(net, it) for it in net.all("gateway")], after_a_boot(net)
    net.start().ready()
    caller = Caller(net)
    while obstacle(net, "gateway-0"):
        await asyncio.sleep(0.3)
    before = await caller.tip()
    made = [payment(it, before) for it in accounts(net)]
    said = [word(it) for it in await asyncio.gather(*map(caller.prove, made))]
    accepted = [it for it, answer in zip(made, said, strict=True) if answer == "accepted"]
    came_about(accepted, "nothing was accepted")

    net.kill(*net.all("replica"))
    if not CONTROL:
        for cable in cables:
            cable.cut()
    net.start(*net.all("replica"), program=rebooted)
    while not any(net.status(it).get("ready") for it in net.all("replica")):
        await asyncio.sleep(0.1)
    say("the replicas serve")
    await asyncio.sleep(3)
    for cable in cables:
        cable.is_cut = False
    ends = [await caller.ending(it) for it in accepted]
    moved = ((await caller.tip()).clock_ms - before.clock_ms) / 1000
    lost = ends.count("never")
    return lost, f"{lost} of {len(ends)} accepted payments expired; the clock moved {moved:.0f} s"


run(case)
