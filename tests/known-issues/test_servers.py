"""Replicas, and the operator's commands."""

import json
import re
import shutil
import socket

from harness.network import Network
from harness.program import until, within
from harness.relay import copy, relay
from harness.verdict import expect, known


@known("record-12")
async def test_a_replica_is_rebuilt_over_links_that_keep_breaking(net: Network) -> None:
    """Each connection breaks after 1 MB, which is less than the checkpoint's file of accounts."""
    net.init(funded=50_000)
    for replica in net.all("replica"):
        with (net.folder / replica / "node.toml").open("a") as config:
            config.write("[settings]\ncheckpoint_blocks = 20\nretained_log_bytes = 4096\n")
    limit, carried = float("inf"), 0

    def carry(near: socket.socket, far: socket.socket) -> None:
        sent = 0

        def count(piece: bytes, _: bool) -> bytes:
            nonlocal sent, carried
            sent, carried = sent + len(piece), carried + len(piece)
            if sent > limit:
                raise ConnectionResetError
            return piece

        copy(near, far, count)

    relays = json.dumps([relay(net, replica, carry) for replica in net.all("replica")])
    for replica in net.all("replica"):
        path = net.folder / replica / "node.toml"
        path.write_text(re.sub(r"(?m)^replicas = .*", f"replicas = {relays}", path.read_text()))
    net.start().ready()
    until(lambda: net.status("replica-0")["height"] > 100)
    net.kill("replica-2")
    shutil.rmtree(net.folder / "replica-2/data")
    limit, carried = 1e6, 0
    net.start("replica-2")
    is_ready = within(30, lambda: net.status("replica-2").get("ready"))
    expect(is_ready, f"it is not ready after 30 s, in which its links carried {carried} bytes")
