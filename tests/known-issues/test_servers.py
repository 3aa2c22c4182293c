"""Replicas, and the operator's commands."""

import signal

import pytest

from harness.mount import hanging_mount
from harness.network import Network
from harness.program import until, within
from harness.verdict import expect, known


@known("drill-6")
async def test_a_replica_is_moved_while_the_others_wait_for_it(net: Network) -> None:
    net.init().start().ready()
    net.kill(*net.all("replica"))
    net.start("replica-0", "replica-1")
    until(lambda: net.status("replica-0").get("waiting_for") == [2])
    moved = net.attempt("replicas move", "replica-2", "127.0.0.1", net.ports(4))
    expect(not moved.returncode, moved.stderr)


@known("reports-2")
async def test_a_replica_ends_while_a_call_hangs_in_its_stores_mount(net: Network) -> None:
    net.init().start().ready().stop("replica-0")
    store = net.folder / "replica-0/object-store"
    with hanging_mount(store, lambda: net.start("replica-0")) as hangs:
        until(hangs.is_set)
        until(lambda: net.status("replica-0").get("ready"))
        net.signal(signal.SIGTERM, "replica-0")
        has_ended = within(10, lambda: net.running["replica-0"].poll() is not None)
    expect(has_ended, "the replica's process does not end")


async def test_a_without_counts_on_each_side_of_the_subcommand(net: Network) -> None:
    net.init().start().ready().kill("gateway-0", "dispatcher-0")
    before, after = "--without=gateway-0", "--without=dispatcher-0"
    net.operate("credential replace", "tls-authority", before, after)
    split = net.attempt(f"credential {before} replace", "tls-authority", "--finish", after)
    expect(not split.returncode, split.stderr)


@pytest.mark.parametrize("out", ["monitor/.", "m" * 250], ids=["dot", "long"])
async def test_a_monitor_is_issued_into_any_new_folder(net: Network, out: str) -> None:
    net.init().start().ready()
    issued = net.attempt("credential issue", "monitor", f"--out={net.scratch}/{out}")
    expect(not issued.returncode, issued.stderr)
