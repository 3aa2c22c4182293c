"""Restores a backup of 24 MB from minio over a steady link of 5 Mbit/s, which should take 40 s.

With --control the link has 20 Mbit/s. It needs root and minio.
"""

import shutil

from labs.common import CONTROL
from labs.field_net import HOST, TALLY, main, sh, within
from labs.field_s3 import MINIO, Bucket, back_up_often

RATE = "20mbit" if CONTROL else "5mbit"


def case(net):
    bucket = Bucket(net.init("--bench-wallets=1", "--idle-accounts=300000", timer=False))
    back_up_often(net, 100)
    net.operate(
        "backup set-store",
        "s3://tally/net",
        f"--endpoint=http://{HOST}:{MINIO}",
        f"--keys={bucket.keys}",
    )
    net.up()
    assert within(90, lambda: list(bucket.objects.glob("net/*/backups/*/xl.meta")))
    net.stop()
    shutil.rmtree(net.folder / "replica-0/data")
    sh("ip", "link", "set", "lo", "mtu", "1500")
    sh(
        "tc",
        "qdisc",
        "add",
        "dev",
        "lo",
        "root",
        "tbf",
        "rate",
        RATE,
        "burst",
        "64k",
        "latency",
        "50ms",
    )
    for tries in 1, 2, 3:
        restore = sh(TALLY, "backup", "restore", f"--dir={net.folder}/replica-0", check=False)
        if restore.returncode == 0:
            return True, f"at {RATE} try {tries} restored it"
    return False, f"at {RATE} three tries failed: {restore.stderr.splitlines()[-1]}"


main(case)
