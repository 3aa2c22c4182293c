"""The bucket answers conditional writes with 409, so it stores none. Either an alarm comes, or a
rollback is noticed.

With --control it answers 503 instead. It needs root and minio."""

import shutil
import signal
import time

from labs.common import CONTROL
from labs.field_net import Device, main, within
from labs.field_s3 import Bucket, error, metric

REFUSAL = error(503, "SlowDown") if CONTROL else error(409, "ConditionalRequestConflict")


def case(net):
    bucket = Bucket(net.init(timer=False))
    payer, to, copies = net.up().wallet("payer", 100), net.bank.address, net.scratch / "snapshots"
    time.sleep(2)
    bucket.meddle = lambda method, path, headers, forward: (
        REFUSAL if method == "PUT" and headers["If-None-Match"] else forward()
    )
    time.sleep(2)
    for node in net.replicas:
        net.running[node].send_signal(signal.SIGSTOP)
    for node in net.replicas:
        shutil.copytree(net.folder / node, copies / node)
    for node in net.replicas:
        net.running[node].send_signal(signal.SIGCONT)
    paid = payer("pay", to, 100, "--key=first")
    if within(40, lambda: "notary" in net.operate("status", check=False).stdout, 1):
        return True, "an alarm named the notary"
    claimed = max(metric(net, it, "notary_height") for it in net.replicas)
    held = max(int(it.name.split("-")[1]) for it in bucket.objects.glob("net/*/notary/tips/*"))
    net.stop()
    bucket.meddle = lambda method, path, headers, forward: forward()
    for node in net.replicas:
        shutil.rmtree(net.folder / node)
        shutil.copytree(copies / node, net.folder / node)
    for node in "gateway-0", "gateway-1":
        shutil.rmtree(net.folder / node / "data")
    if net.start().operate("status", "--wait=20", check=False).returncode:
        return True, "the rollback was not served"
    again = Device(net, "again")
    again("restore", f"--network={net.client}", stdin=payer.phrase)
    code, _ = again.attempt("pay", net.wallet("other").address, 100, "--key=second")
    return False, (
        f"no alarm in 40 s; tally_notary_height was {claimed:.0f} and the notary held "
        f"{held}; a rollback past the payment "
        f"in block {paid['height']} was served, and paying the same 100 again exited {code}"
    )


main(case)
