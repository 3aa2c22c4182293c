"""Both gateways share a quarter of a core, and cold phones overload them for 15 s. Wallets that
need a session come long after. It needs root and 6 cores. `--control` leaves out the
overload."""

import contextlib
import json
import socket
import ssl
import time

from labs.common import CONTROL, came_about, need
from labs.crush_net import CORES, EVENING, main

CALM = 200
PEAK = CALM if CONTROL else 4500


def handshake_s(net, gateway):
    tls = ssl.create_default_context(
        cadata=json.loads((net.dir / "client.json").read_text())["authority_pem"]
    )
    began = time.monotonic()
    with (
        contextlib.suppress(OSError),
        socket.create_connection(("127.0.0.1", net.nodes[gateway]["port"]), 3) as plain,
    ):
        tls.wrap_socket(plain, server_hostname="gateway.tally.internal").close()
        return round(time.monotonic() - began, 1)
    return float("inf")


def case(net):
    net.init(wallets=300_000, provers=2).start(gateway=CORES[:1], rest=CORES[1:3]).ready()
    net.slow_core(CORES[0], 0.25)
    rate = f"[[0, {CALM}], [4, {CALM}], [4.1, {PEAK}], [19, {PEAK}], [19.1, {CALM}], [60, {CALM}]]"
    bench = net.bench(
        CORES[3:6],
        "--pace-ms=4",
        "--shards=3",
        wallets=300_000,
        rate=rate,
        cold_share=0.5,
        **EVENING,
    )
    net.at(45)
    came_about("the start time passed" not in net.log("bench"), "the load was slow to set up")
    need(bench.poll() is None, net.log("bench"))
    waits = [handshake_s(net, it) for it in net.all("gateway") * 2]
    return sum(
        it > 1 for it in waits
    ) >= 2, f"from 26 s after the load fell, handshakes took {waits} s"


main(case, cores=6)
