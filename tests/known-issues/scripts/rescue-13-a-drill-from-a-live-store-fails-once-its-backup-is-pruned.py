"""A drill from the running replicas' store fails if it outlasts their seven backups.

The replicas back up every 2 s here, and the drill's link to the store is slow while it restores.
That stands for a large ledger and the default of a minute. It needs minio. With --control the
replicas are stopped first."""

from labs.common import CONTROL, came_about, need
from labs.rescue_net import TALLY, main, within
from labs.rescue_s3 import Bucket, Relay


def case(net):
    bucket = Bucket(net)
    net.init(replicas=5, store=bucket.words(), settings="checkpoint_blocks = 16").start().ready()
    net.issuer()

    def backups():
        return {it.name for it in (net.root / "minio/tally/net").glob("*/backups/*")}

    need(within(60, lambda: len(backups()) >= 5), "the replicas make no backups")
    if CONTROL:
        net.stop()
    relay = Relay(bucket)
    relay.delay = 0.05
    drill = net.spawn(
        TALLY,
        "drill",
        "--dir",
        net.root / "drill",
        "--network",
        net.dir / "client.json",
        "--store",
        *bucket.words(relay.endpoint),
        log="drill",
    )
    within(60, lambda: (net.root / "drill/operator").exists() or drill.poll() is not None)
    relay.delay, then = 2, backups()
    is_pruned = within(25 if CONTROL else 80, lambda: not then & backups())
    relay.delay = 0
    drill.wait(120)
    said = " ".join((net.root / "drill.log").read_text().split())
    came_about(
        CONTROL or is_pruned or drill.returncode, "the replicas did not get through seven backups"
    )
    need(drill.returncode == 0 or "deleted" in said, said)
    return (
        drill.returncode,
        f"the drill {'FAILED' if drill.returncode else 'passed'}: {said[-170:]}",
    )


main(case)
