"""Restarts of every replica's machine with a wrong date, which earlier releases fail."""

import asyncio
import struct
import subprocess
import uuid
from pathlib import Path

from harness.api import Caller
from harness.network import Network
from harness.program import TALLY, until

PRELOAD = Path(__file__).parent.parent / "independent/one_machine/preload.c"
OUTAGE_S = 20
LEADER_IS_AHEAD_S = 50
"""It is within the tolerance, so the leader dates blocks by its own clock."""


def boot(net: Network) -> None:
    """Starts every node, with each replica on a machine that has just restarted."""
    for replica in net.all("replica"):
        (boot_id := net.scratch / f"{replica}.boot").write_text(str(uuid.uuid4()))
        machine = f"BOOT_FILE={boot_id}", f"DATE_FILE={net.scratch}/{replica}.date"
        net.start(replica, program=("env", f"LD_PRELOAD={net.scratch}/preload.so", *machine, TALLY))
    net.start().ready()


def build_preload(net: Network) -> None:
    subprocess.run(
        ["cc", "-shared", "-fPIC", "-o", net.scratch / "preload.so", PRELOAD], check=True
    )


def set_date(net: Network, replica: str, ahead_s: int) -> None:
    (date := net.scratch / f"{replica}.date").touch()
    with date.open("r+b") as mapped:
        mapped.write(struct.pack("q", ahead_s))


async def test_a_power_cut_that_loses_the_clocks_notes_extends_no_deadline(net: Network) -> None:
    build_preload(net)
    replicas = net.init().all("replica")
    for replica in replicas:
        set_date(net, replica, 0)
    boot(net)
    leaders = until(lambda: [it for it in replicas if net.status(it).get("leader")])
    set_date(net, leaders[0], LEADER_IS_AHEAD_S)
    await asyncio.sleep(3)
    before = await Caller(net).tip()
    net.kill(*net.running)
    for replica in replicas:
        (net.folder / replica / "chain-clock").write_bytes(b"")
    await asyncio.sleep(OUTAGE_S)
    boot(net)
    caller, restarted = Caller(net), max(net.status(it)["height"] for it in replicas)
    while (after := await caller.tip()).height <= restarted:
        await asyncio.sleep(0.1)
    assert after.clock_ms - before.clock_ms >= OUTAGE_S * 1000


async def test_one_date_that_jumps_in_a_power_cut_does_not_make_the_clock_leap(
    net: Network,
) -> None:
    """No two dates are the same, so whoever leads next disagrees with the last block's."""
    build_preload(net)
    replicas = net.init().all("replica")
    for number, replica in enumerate(replicas):
        set_date(net, replica, 10 * number)
    boot(net)
    caller = Caller(net)
    # By then the gateways have followed the clock, and a leap waits for their word.
    while (before := await caller.tip()).height < 100:
        await asyncio.sleep(0.1)
    until(lambda: all((net.folder / it / "chain-clock").exists() for it in replicas))
    leaders = until(lambda: [it for it in replicas if net.status(it).get("leader")])
    net.kill(*replicas)
    set_date(net, leaders[0], LEADER_IS_AHEAD_S)
    boot(net)
    restarted = max(net.status(it)["height"] for it in replicas)
    while (after := await caller.tip()).height <= restarted:
        await asyncio.sleep(0.1)
    assert after.clock_ms >> 40 == before.clock_ms >> 40
