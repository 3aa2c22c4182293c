"""`backup resume --force` stops the replicas and never finishes while the notary can be read but
not written.

It needs minio. With --control the store is wholly down instead."""

import time

from labs.common import CONTROL, need, say
from labs.rescue_net import main, text
from labs.rescue_s3 import Bucket, Relay


def case(net):
    bucket = Bucket(net)
    relay = Relay(bucket)
    net.init(store=bucket.words(relay.endpoint)).start().ready()
    bank = net.issuer()
    net.snapshot()
    time.sleep(4)
    net.roll_back()
    if CONTROL:
        bucket.server.kill()
    relay.is_full = not CONTROL
    net.start()
    for _ in range(3):
        resumed = net.op("backup resume", "--force", check=False)
        say(text(resumed)[:300])
        if resumed.returncode == 0:
            break
    pays = bank.attempt("--give-up", 15, "--timeout", 15, "mint", 1).returncode == 0
    need(pays == (resumed.returncode == 0), "the resume's answer and the payment's disagree")
    return (
        not pays,
        "the forced resume went on, and payments work"
        if pays
        else "three forced resumes FAILED, and nobody is served",
    )


main(case)
