"""A wallet that is paused for 20 s during one proof takes itself for too slow, and proves no more.

With --control the pause comes between two payments.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from labs.common import came_about
from labs.policy_lib import Net, main, must

# The device's proofs take their usual time.
op = Net.op
Net.op = lambda net, command, *words: op(
    net, command, *(it for it in words if not str(it).startswith("--work-rounds"))
)


def cpu_seconds(process):
    fields = Path(f"/proc/{process.pid}/stat").read_text().rsplit(")", 1)[1].split()
    return int(fields[11]) / os.sysconf("SC_CLK_TCK")


def case(net, control):
    to, shop, key = net.wallet("payee").address(), net.wallet("shop", 1000), net.tmp / "device.json"
    must(net.op("credential issue device", "--account", shop.address(), "--out", key))
    server = shop.serve("--device-key", key, "--on-device")

    def pay(name):
        return server("/v1/payments", {"to": to, "amount": 1, "key": name})

    assert pay("before").rc == 200
    before = cpu_seconds(server.child)
    paused = ThreadPoolExecutor(1).submit(pay, "paused")
    while not paused.done() and (control or cpu_seconds(server.child) < before + 0.06):
        time.sleep(0.002)
    came_about(control or not paused.done(), "the pause missed the proof")
    server.child.send_signal(signal.SIGSTOP)
    time.sleep(20)
    # So that the device's late proof comes before the pool's, as it mostly does anyway.
    net.running["prover-0"].send_signal(signal.SIGSTOP)
    server.child.send_signal(signal.SIGCONT)
    time.sleep(2)
    net.running["prover-0"].send_signal(signal.SIGCONT)
    paused.result()
    assert pay("paused").rc == 200
    # These also let the wallet's measure of its round trip recover.
    for number in range(30):
        assert server("/v1/balance").rc == 200 and pay(f"calm-{number}").rc == 200
    net.kill("prover-0")
    began, answer = time.time(), pay("after")
    said = [it for it in (net.tmp / "shop.log").read_text().splitlines() if "device needs" in it]
    return (
        answer.rc != 200,
        f"30 payments later, one with the pool down gave HTTP {answer.rc} after "
        f"{time.time() - began:.1f} s; the server said {said[-1:]}",
    )


main(case)
