"""The store answers every call, after 0.8 s. The operator unfreezes an account. It needs minio.
The control has no delay."""

from labs.common import CONTROL
from labs.rescue_net import main, text
from labs.rescue_s3 import Bucket, Relay


def case(net):
    bucket = Bucket(net)
    relay = Relay(bucket)
    net.init(store=bucket.words(relay.endpoint)).start().ready()
    address = net.wallet("shop").address
    net.op("control", "freeze", address)
    relay.delay = 0 if CONTROL else 0.8
    thawed, status = (
        net.op("control", "unfreeze", address, check=False),
        net.op("status", check=False),
    )
    return thawed.returncode and not status.returncode and not net.alarms(), (
        f"the unfreeze said {text(thawed)[:150]!r}; status exited with {status.returncode}; "
        f"alarms: {len(net.alarms())}"
    )


main(case)
