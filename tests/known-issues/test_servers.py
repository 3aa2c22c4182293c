"""Replicas, and the operator's commands."""

import shutil

from harness.network import Network
from harness.program import until, within
from harness.verdict import expect, known


@known("record-12")
async def test_a_hole_that_a_power_cut_leaves_in_the_log_raises_no_alarm(net: Network) -> None:
    net.init().start().ready()
    net.kill("replica-2")
    index = max((net.folder / "replica-2/data/log/index").glob("*.wal"))
    index.write_bytes(index.read_bytes() + bytes(100))
    net.start("replica-2")
    until(lambda: net.status("replica-2").get("ready"))
    alarm = net.status("replica-2")["alarm"]
    expect(not alarm, alarm)


@known("storm-4")
async def test_one_lost_store_keeps_no_restarted_network_down(net: Network) -> None:
    net.init().start().ready()
    until((net.folder / "replica-2/data/store-mark").exists)
    net.kill(*net.running)
    shutil.rmtree(net.folder / "replica-2/object-store")
    net.start()
    expect(within(15, lambda: net.status("replica-0").get("ready")), "no replica serves")


@known("vault-1")
async def test_a_mark_that_was_damaged_before_it_had_a_copy_is_mended(net: Network) -> None:
    net.init().start().ready()
    mark = net.folder / "replica-2/data/store-mark"
    until(mark.exists)
    net.stop("replica-2")
    whole = mark.read_text()
    mark.write_text(("1" if whole[0] == "0" else "0") + whole[1:])
    mark.with_name("store-mark-copy").unlink()
    net.start("replica-2")
    expect(within(10, lambda: mark.read_text() == whole), "it is not mended")
