"""Only the replicas' machines are rolled back. The gateway and the dispatcher keep running, and
the operator's folder has seen the later blocks. The store, which holds the notary, was not
mounted while the lost blocks were made. The lost blocks hold a payment and a freeze. `--control`
leaves the store mounted. `--old` runs 0.4.0. `--store-too` has no outage, and rolls the store
back with the replicas. `--no-notary` has no outage either: it upgrades three machines of 0.4.0
with the default stores, in a network namespace of its own."""

import json
import os
import shutil
import signal
import subprocess
import sys
import time

from labs.caveat_net import NEW, OLD, main, within
from labs.common import CONTROL, copy, need, say

IS_OLD, STORE_TOO = "--old" in sys.argv, "--store-too" in sys.argv
NO_NOTARY, MACHINES = "--no-notary" in sys.argv, ["192.0.2.1", "192.0.2.2", "192.0.2.3"]
if NO_NOTARY and not os.environ.get("IN_OWN_NETWORK"):
    os.execvpe(
        "unshare",
        ["unshare", "--net", sys.executable, *sys.argv],
        {**os.environ, "IN_OWN_NETWORK": "1"},
    )


def make_machines(net):
    def ip(*lines, on=()):
        return [subprocess.run([*on, "ip", *it.split()], check=True) for it in lines]

    ip(
        "link set lo up",
        "link add hub type bridge",
        f"address add {MACHINES[0]}/24 dev hub",
        "link set hub up",
    )
    for n in 1, 2:
        holder = net.spawn("unshare", "--net", "cat", log="holder")
        need(
            within(
                5,
                lambda: (
                    os.readlink(f"/proc/{holder.pid}/ns/net") != os.readlink("/proc/self/ns/net")
                ),
            ),
            "no namespace",
        )
        net.before[f"replica-{n}"] = enter = ["nsenter", "--net", f"--target={holder.pid}"]
        ip(
            f"link add near{n} type veth peer name far netns {holder.pid}",
            f"link set near{n} master hub up",
        )
        ip("link set lo up", f"address add {MACHINES[n]}/24 dev far", "link set far up", on=enter)


def case(net):
    if NO_NOTARY:
        make_machines(net)
        net.up(program=OLD, replicas=MACHINES, store=False)
        IS_OLD or net.upgrade()
    else:
        net.up(program=OLD if IS_OLD else NEW)
    ann, suspect, shop, other = (
        net.wallet("ann", 700),
        net.wallet("suspect", 50),
        net.wallet("shop"),
        net.wallet("other"),
    )
    phone, outage = ann.twin("phone"), not (CONTROL or STORE_TOO or NO_NOTARY)
    replicas, away = net.all("replica"), net.root / "away"
    if outage:
        net.store.rename(away)
        time.sleep(2)
    net.send(signal.SIGSTOP, *replicas)  # A snapshot of running machines.
    for it in replicas:
        copy(net.hosts / it, net.root / "snapshot" / it)
    STORE_TOO and copy(net.store, away)
    net.send(signal.SIGCONT, *replicas)
    first = ann("pay", shop.address, 700, "--key", "first")
    net.op("control freeze", suspect.address)
    time.sleep(4)
    net.op("status", check=False)
    say("the gateway has seen block", net.status("gateway-0").get("height"))
    net.kill(*replicas)
    net.roll_back()
    if outage or STORE_TOO:
        shutil.rmtree(net.store, ignore_errors=True)
        away.rename(net.store)
    net.start().serves(15)
    time.sleep(15)
    status = net.op("status", check=False)
    say("status:", status.rc, status.text[-500:], "alarms:", net.alarms())

    def pay(who, amount):
        return who.attempt(
            "--give-up", 60, "--timeout", 8, "pay", other.address, amount, "--key", "second"
        )

    if (second := pay(phone, 700)).rc:
        say("restarting the gateway and the pool")
        net.kill("gateway-0", "dispatcher-0", "prover-0")
        net.start()
        time.sleep(5)
        status, second = net.op("status", check=False), pay(phone, 700)
    if second.rc:
        need(
            "resume" in str(net.alarms()),
            f"nothing is paid, but no alarm asks for a resume: {net.alarms()}",
        )
        return False, "the 700 were not paid again, and an alarm asks for a resume"
    losses = json.loads(net.op("audit", "--json").out)["restores"]
    return True, (
        f"the same 700 were paid in block {first['height']} and in block {second['height']}; "
        f"the frozen account's payment exited with "
        f"{pay(suspect, 50).rc}; status exited with {status.rc}; the audit lists the losses "
        f"{losses}"
    )


main(case)
