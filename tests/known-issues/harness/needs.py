"""Skips a case on a machine that lacks what it needs."""

import functools
import shlex
import subprocess
import sys

import pytest

APART = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--fork", "--kill-child"]
"""Gives a command ports and mounts of its own, and ends all its processes with it."""


def apart(commands: str) -> str:
    return shlex.join([*APART, "sh", "-ec", commands])


PROBES = {
    "namespaces": apart("ip link set lo up; mount -t tmpfs none /run"),
    "user namespaces": "unshare --map-root-user --mount mount -t tmpfs none /run",
    "time namespaces": "unshare --time --boottime=1 --fork true",
    "links": apart("ip link add hub type bridge; ip link add near type veth peer name far"),
    "nftables": apart(
        "nft 'table ip t { chain c { type filter hook output priority 0; meta skgid 1 drop; }; }'"
    ),
    "tc": apart(
        "for kind in htb bfifo 'tbf rate 1mbit burst 9k limit 9k'; do"
        " tc qdisc add dev lo root $kind; tc qdisc del dev lo root; done"
    ),
    "fuse": apart(
        "hash fusermount3; exec 3<> /dev/fuse;"
        " mount -ic -t fuse -o fd=3,rootmode=40000,user_id=0,group_id=0 none /mnt"
    ),
    "real-time priority": "chrt --fifo 1 true",
    "strace": "strace true",
    "binding": f"{shlex.quote(sys.executable)} -m pip show tally-wallet",
    "0.4.0": 'test -x "$TALLY_OLD"',
    "0.5.0": 'test -x "$TALLY_0_5"',
}


@functools.cache
def has(need: str) -> bool:
    probe = PROBES.get(need, f"command -v {shlex.quote(need)}")
    return subprocess.run(probe, shell=True, capture_output=True).returncode == 0


def require(*needs: str) -> None:
    for need in needs:
        if not has(need):
            pytest.skip(f"needs {need}")
