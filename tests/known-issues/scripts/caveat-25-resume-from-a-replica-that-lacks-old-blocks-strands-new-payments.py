"""A replica was away, catches up by a checkpoint, and has yet to fetch the blocks between when
the other two machines are lost. The steps of docs/recovery.md follow. They give up the hole, and
a new wallet is then paid. The replicas must come to rest with no alarm.
`--control` lets it fetch those blocks first. It needs root, to slow the links in a network
namespace of its own."""

import os
import signal
import subprocess
import sys
import time

from labs.caveat_net import main, within
from labs.common import CONTROL, came_about, copy, need, say

if not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        {**os.environ, "IN_OWN_NETWORK": "1"},
    )


def shell(line):
    return subprocess.run(line.split(), check=True)


def case(net):
    shell("ip link set lo up mtu 1500")
    net.up(
        store="--shared" in sys.argv, settings="checkpoint_blocks = 10\nretained_log_bytes = 2000"
    )
    ann, missing = (
        net.wallet("ann", 1000),
        lambda: (net.status("replica-0").get("details") or {}).get("blocks_missing"),
    )
    others = "replica-1", "replica-2"
    for round in range(4):
        net.stop("replica-0")
        net.bank(
            "payout",
            net.file("address,amount\n" + f"{net.wallet(f'crowd-{round}').address},1\n" * 40_000),
        )
        time.sleep(4)
        shell("tc qdisc add dev lo root tbf rate 16mbit burst 64k latency 50ms")
        net.start("replica-0")
        within(30, lambda: missing() and net.status("replica-0").get("ready"))
        CONTROL and within(60, lambda: missing() == 0)
        net.send(signal.SIGSTOP, *others)
        shell("tc qdisc del dev lo root")
        time.sleep(1)
        if CONTROL or missing():
            break
        net.send(signal.SIGCONT, *others)
        net.ready()
    lacks = missing()
    came_about(bool(lacks) != CONTROL, f"it lacks {lacks} blocks")
    net.kill(*others)
    net.stop("replica-0")
    saved = net.op(
        "backup save", "--store", net.root / "saved", dir=net.hosts / "replica-0", check=False
    )
    say("save:", saved.rc, saved.text)
    saved.rc and net.op(
        "backup save", "--store", net.root / "saved", "--allow-damage", dir=net.hosts / "replica-0"
    )
    for it in others:
        copy(net.dir / it, net.hosts / it)
        say(
            "restore:",
            net.op(
                "backup restore",
                "--store",
                net.root / "saved",
                *["--allow-damage"] * bool(saved.rc),
                dir=net.hosts / it,
            ).text,
        )
    net.start()
    say(
        "resume:",
        need(
            within(
                60,
                lambda: (
                    (it := net.op("backup resume --give-up-old-blocks", check=False)).rc == 0
                    and it.text
                ),
            ),
            "the resume failed",
        ),
    )
    bo = net.wallet("bo")
    time.sleep(5)
    ann("pay", bo.address, 250)
    need(bo("balance")["unclaimed"] == 250, "the payee does not see the payment")
    alarms = within(45, net.alarms)
    return bool(alarms), f"the survivor lacked {lacks} old blocks, and the alarms are {alarms}"


main(case)
