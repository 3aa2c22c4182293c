"""Replicas, and the operator's commands."""

import json
import re
import shutil
import socket
from pathlib import Path

from harness.network import Network
from harness.program import released, until, within
from harness.relay import copy, relay
from harness.verdict import expect, known


@known("record-12")
async def test_a_replica_is_rebuilt_over_links_that_keep_breaking(net: Network) -> None:
    """Each connection breaks after 1 MB, which is less than the checkpoint's file of accounts."""
    net.init(funded=50_000).configure_replicas("checkpoint_blocks = 20\nretained_log_bytes = 4096")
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


@known("chain-8")
async def test_a_network_that_71001ba_made_begins(net: Network) -> None:
    net.program = released()
    status = net.init().start().attempt("status", "--wait=20")
    expect(status.returncode == 0 or "backup resume" in status.stderr, status.stdout)


@known("vault-1")
async def test_a_replica_starts_with_an_unreadable_mark_of_its_store(net: Network) -> None:
    net.init().configure_replicas("checkpoint_blocks = 20").start().ready()
    mark = net.folder / "replica-2/data/store-mark"
    until(mark.exists)
    net.stop("replica-2")
    mark.unlink()
    mark.symlink_to("/proc/self/mem")  # Reading its start fails with EIO.
    replica = net.start("replica-2").running["replica-2"]
    until(lambda: replica.poll() is not None or net.status("replica-2").get("ready"))
    expect(replica.poll() is None, "it exits")


@known("vault-6")
async def test_the_chart_keeps_a_replicas_note_of_the_chain_clock(net: Network) -> None:
    net.init().start().ready()
    until((net.folder / "replica-0/chain-clock").exists)
    pod = Path(__file__).parents[2] / "ops/helm/tally/templates/_pod.tpl"
    (kept,) = re.findall(r"for name in ([^;]*);", pod.read_text())
    expect("chain-clock" in kept.split(), f"a pod's volume keeps only {kept}")
