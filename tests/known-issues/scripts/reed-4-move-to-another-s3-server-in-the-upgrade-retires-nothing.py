"""The steps of cobalt-4 on S3: each machine gets a snapshot and then this release, and the
store moves in the same restart, to a bucket of the same name on another server. The replicas
keep their data. A payment commits, and every machine is rolled back, to its disk and to the
program of 0.5.0.

With --control the new bucket has another name, on the old server. With --new the snapshots hold
this release. It needs minio and aws. TALLY_0_5 must name release 0.5.0."""

import os
import shutil
import socket
import sys
import time

from labs.caveat_net import HOST, NEW, main, run, within
from labs.common import CONTROL, came_about, copy, need, say

OLD = NEW if "--new" in sys.argv else os.environ["TALLY_0_5"]
USER, SECRET = "tester", "tester-secret"
os.environ.update(
    MINIO_ROOT_USER=USER, MINIO_ROOT_PASSWORD=SECRET, MINIO_BROWSER="off", MINIO_UPDATE="off",
    AWS_ACCESS_KEY_ID=USER, AWS_SECRET_ACCESS_KEY=SECRET, AWS_DEFAULT_REGION="us-east-1",
    AWS_EC2_METADATA_DISABLED="true", NO_PROXY=HOST, no_proxy=HOST,
)  # fmt: skip


def s3(endpoint, *words, **how):
    return run("aws", "--endpoint-url", endpoint, "s3", *words, **how)


def server(net, name):
    port = net.ports(1)
    net.spawn("minio", "server", net.root / name, "--address", f"{HOST}:{port}", log=name)
    need(within(40, lambda: socket.socket().connect_ex((HOST, port)) == 0), "no minio")
    return f"http://{HOST}:{port}"


def case(net):
    first = server(net, "first")
    second, bucket = (first, "s3://other") if CONTROL else (server(net, "second"), "s3://tally")
    for endpoint, name in (first, "s3://tally"), (second, bucket):
        need(within(40, lambda: s3(endpoint, "mb", name, check=False).rc == 0), "no bucket")
    keys = net.file(f'access_key_id = "{USER}"\nsecret_access_key = "{SECRET}"\n')
    net.up(program=OLD, store=["s3://tally/net", "--endpoint", first, "--keys", keys])
    payer, one, two = net.wallet("payer", 500), net.wallet("one"), net.wallet("two")
    before = payer.twin("before")
    net.program = NEW
    net.snapshot(*[it for it in net.nodes if it not in net.all("replica")])
    net.op("backup set-store", f"{bucket}/net", "--endpoint", second)
    for node in net.all("replica"):
        net.stop(node)
        copy(net.hosts / node, net.root / "snapshot" / node)
        s3(first, "sync", "s3://tally", net.root / node, check=False)
        s3(second, "sync", net.root / node, bucket)
        shutil.copy(net.dir / node / "node.toml", net.hosts / node)
        came_about(net.start(node).serves(60), f"{node} did not come back")
        time.sleep(3)
    paid = payer("pay", one.address, 500)["height"]
    time.sleep(12)
    say("status:", net.op("status", check=False).rc, "alarms after the move:", net.alarms())
    listed = s3(first, "ls", "--recursive", "s3://tally").out.split()
    say("the old place:", [it.split("/")[-1] for it in listed if "/chains/" in it])
    net.roll_back().program = OLD
    net.start()
    if not within(60, lambda: net.status("gateway-0").get("ready")):
        came_about(alarms := net.alarms(), "the replicas neither serve nor say why")
        return False, f"after the rollback nobody is served: {alarms}"
    again = before.attempt("pay", two.address, 500)
    came_about(again.rc == 0, f"the rollback is served, but: {again.text}")
    return True, f"500 were paid in block {paid}, and after the rollback in block {again['height']}"


main(case)
