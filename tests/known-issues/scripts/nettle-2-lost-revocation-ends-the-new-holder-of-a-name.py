"""prover-1 is issued and revoked. Then the replicas' machines are rolled back and the store is lost
for good, while the dispatcher's machine, which has witnessed the revocation, is down. An older copy
of the operator's folder resumes and adopts an empty store. It issues a prover, which is called
prover-1 again, and retires prover-0. Then that dispatcher's machine comes back.

With --control the first prover-1 is never revoked. With --early the witness is there all along."""

import shutil
import sys
import time

from labs.caveat_net import HOST, main
from labs.common import CONTROL, came_about, copy, need, say

EARLY = "--early" in sys.argv


def issue(net):
    options = ["--host", HOST, "--first-port", net.ports(), "--slots", 2]
    name = net.op("credential issue prover", *options).text.split()[1].rstrip(".")
    say("issued", name)
    return name


def case(net):
    net.up(dispatchers=2)
    old_copy = copy(net.dir, net.root / "old-copy")
    net.snapshot(*(it for it in net.nodes if it != "dispatcher-1"))
    first = issue(net)
    if not CONTROL:
        net.op("credential revoke", first)
    time.sleep(2)
    if not EARLY:
        net.kill("dispatcher-1")
    net.roll_back()
    shutil.rmtree(net.store)
    net.store.mkdir()
    copy(old_copy, net.dir)
    net.start(*(it for it in net.nodes if it != "dispatcher-1")).resume("--force")
    net.op("backup adopt-store")
    second = issue(net)
    net.deploy(second)
    net.start(second)
    time.sleep(3)
    if not EARLY:
        net.op("credential revoke", "prover-0")
        net.kill("prover-0")
        came_about((code := net.bank.attempt("mint", 1).rc) != 3, "the mint ran out of time")
        need(code == 0, "the new prover does not work")
        net.start("dispatcher-1")
        time.sleep(8)
    listed = net.op("credential list").out.splitlines()
    state = next(it.split()[1] for it in listed if it.startswith(second))
    paid = net.bank.attempt("--give-up", 10, "--timeout", 10, "mint", 2)
    say(net.op("status", check=False).text)
    return state != "valid", (
        f"the new {second}, which nobody revoked, is {state}, and a payment exited with {paid.rc}"
    )


main(case)
