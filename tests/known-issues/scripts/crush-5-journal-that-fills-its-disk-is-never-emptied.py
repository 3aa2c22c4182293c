"""A surge fills each gateway's small data disk with its own journal. The surge ends, and the
disk stays full.

Needs root, for a tmpfs in its own mount namespace. --control leaves out the first surge."""

import os
import re
import subprocess
import time

from labs.common import CONTROL, MissedError
from labs.crush_net import CORES, main


def surge(net, name, seconds):
    """The pool makes 1,000 proofs a second. Returns how many payments were told "accepted"."""
    net.bench(
        CORES,
        name=name,
        lead=2,
        wallets=30_000,
        rate=f"[[0, 2200], [{seconds}, 2200]]",
        claim="[]",
        give_up_s=8 + seconds,
    )
    net.results(name)
    return int((re.search(r'told "accepted": (\d+)', net.log(name)) or [0, 0])[1])


def case(net):
    net.init(wallets=60_000, provers=2, slots=100)
    gateways = net.all("gateway")
    disks = [net.dir / it / "data" for it in gateways]
    try:
        for disk in disks:
            disk.mkdir(exist_ok=True)
            subprocess.run(
                ["mount", "-t", "tmpfs", "-o", "size=4m,mode=700", "none", disk], check=True
            )
        net.start().ready()
        time.sleep(12)  # Gateways that have just started promise nothing.
        if not CONTROL and not surge(net, "long", 8):
            raise MissedError("the first surge had no payment accepted")
        time.sleep(10)
        if jobs := sum(net.metrics(it)["gateway_jobs"] for it in gateways):
            raise MissedError(f"{jobs} jobs are left")
        files = sum(len(os.listdir(it / "accepted")) for it in disks)
        status = net.tally("status", f"--dir={net.dir}", check=False).returncode
        accepted = surge(net, "short", 2)
    finally:
        for disk in disks:
            subprocess.run(["umount", "-l", disk])
    return accepted == 0, (
        f"10 s after every job had ended the journals held {files} files, and `tally status` "
        f"exited with {status}; "
        f'in a short surge after that, {accepted} payments were told "accepted"'
    )


main(case)
