"""The store is a versioned minio bucket, with the delete markers that a week of tips leaves.
Every replica restarts.

Payments must return. The markers are copies of one that the product left, made in minio's
folder. With --control they lie under another prefix. It needs root, minio and curl."""

import hashlib
import os
import time

from labs.common import CONTROL
from labs.field_net import HOST, main, sh, within
from labs.field_s3 import MINIO, Bucket

MARKERS = 7 * 86_400
VERSIONING = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"


def case(net):
    (net.scratch / "minio").mkdir()
    sh("mount", "-t", "tmpfs", "-o", "nr_inodes=0", "none", net.scratch / "minio")
    try:
        bucket = Bucket(net.init(timer=False))
        net.operate(
            "backup set-store",
            "s3://tally/net",
            f"--endpoint=http://{HOST}:{MINIO}",
            f"--keys={bucket.keys}",
        )
        sh(
            "curl",
            "-sSf",
            "--aws-sigv4",
            "aws:amz:us-east-1:s3",
            "--user",
            "tally-test:tally-test-secret",
            "-X",
            "PUT",
            "--data-binary",
            VERSIONING,
            "-H",
            f"x-amz-content-sha256: {hashlib.sha256(VERSIONING.encode()).hexdigest()}",
            f"http://{HOST}:{MINIO}/tally?versioning=",
        )
        net.up()

        def deleted():
            return [
                it
                for it in bucket.objects.glob("net/*/notary/tips/**/xl.meta")
                if b"DelObj" in it.read_bytes()
            ]

        if not within(40, deleted):
            return True, "the notary deletes no tips"
        marker = min(deleted(), key=lambda it: it.stat().st_mtime)
        stem = bucket.objects / "elsewhere/tip" if CONTROL else marker.parent
        stem.parent.mkdir(exist_ok=True)
        for number in range(MARKERS):
            os.mkdir(f"{stem}{number:07}")
            os.link(marker, f"{stem}{number:07}/xl.meta")
        net.bank("mint", 1)
        net.stop(*net.replicas)
        began, status = (
            time.monotonic(),
            net.start().operate("status", "--wait=75", check=False).stdout,
        )
    finally:
        sh("umount", "-l", net.scratch / "minio")
    alarm = next((it.split("ALARM:")[1][:110] for it in status.splitlines() if "ALARM:" in it), "")
    return (
        status.startswith("Payments work"),
        f"{time.monotonic() - began:.0f} s after the restart, with {MARKERS} markers: "
        f"{status.splitlines()[0]} {alarm}",
    )


main(case)
