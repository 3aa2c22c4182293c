"""With a store that answers in half a second, the leader writes no tip for many seconds at a
time, with no alarm.

A rollback then loses a payment that was confirmed 5 s earlier, nothing records it, and its money
is spent again. It needs minio. With --control the store has no delay."""

import json
import signal
import time

from labs.common import CONTROL, copy, need, say
from labs.rescue_net import main, tally, within
from labs.rescue_s3 import Bucket, Relay

AGE = 5


def case(net):
    bucket = Bucket(net)
    relay = Relay(bucket)
    net.init(store=bucket.words(relay.endpoint)).start().ready()
    bank, payer, first, second = net.issuer(), *map(net.wallet, ["payer", "first", "second"])
    bank("pay", payer.address, 500, "--key", "a")
    payer("claim")
    replicas, relay.delay = net.all("replica"), 0 if CONTROL else 0.5

    def unwitnessed():
        tips = (net.root / "minio/tally/net").glob("*/notary/tips/*")
        return net.status("replica-0").get("height", 0) - max(
            int(it.name.split("-")[1]) for it in tips
        )

    # The snapshot is taken as a gap between tips begins, if there is one.
    time.sleep(14)
    within(15, lambda: unwitnessed() < 8)
    within(20, lambda: unwitnessed() > 15)
    for it in replicas:
        net.running[it].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    for it in replicas:
        copy(net.hosts / it, net.root / "snapshot" / it)
    for it in replicas:
        net.running[it].send_signal(signal.SIGCONT)
    paid = payer("pay", first.address, 500, "--key", "first")
    time.sleep(AGE)
    alarms = net.alarms()
    say(
        f"paid in block {paid['height']}; {AGE} s later the notary lacks {unwitnessed()} "
        f"blocks; alarms: {alarms}"
    )
    net.kill()
    for it in replicas:
        copy(net.root / "snapshot" / it, net.hosts / it)
    net.start()

    if net.op("status", "--wait", 25, check=False).returncode:
        need("resume" in str(net.alarms()), "the network neither serves nor asks for a resume")
        return False, "the rollback was noticed, and the replicas wait for a resume"
    payer.words[-1] = net.root / "payers-other-phone.wallet"
    tally(*payer.words, "restore", "--network", net.dir / "client.json", stdin=payer.phrase)
    again = payer("pay", second.address, 500, "--key", "second")
    restores = json.loads(net.op("audit", "--json").stdout)["restores"]
    return not alarms and not restores, (
        f"the same 500 were PAID TWICE, in blocks {paid['height']} and {again['height']}, "
        f"though the first was confirmed "
        f"{AGE} s before the rollback; alarms before it: {len(alarms)}; losses in the audit: "
        f"{len(restores)}"
    )


main(case)
