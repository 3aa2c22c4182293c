"""A rush of payments to 250 payees each is accepted, since the pool is short. Each gateway's way to
the replicas then narrows to 1 Mbit/s, which cannot carry them in their time.
With `--control` the links stay wide."""

import asyncio
import itertools
import os
import threading
import time

from harness.api import Caller, accounts, payment, word
from harness.relay import relay
from labs.common import CONTROL, came_about, say
from labs.on_harness import run
from protocol.transactions import Note

BYTES_A_SECOND, PAYEES, LIFE_S = 125_000, 250, 15
PAYMENTS = 240
PREPARING_S = 8
NARROW = threading.Event()


class Uplink:
    """One gateway's connections to the replicas share it. The other direction has no limit."""

    def __init__(self, net, gateway):
        self.free_at, self.lock = 0, threading.Lock()
        config = net.folder / gateway / "node.toml"
        text = config.read_text()
        for replica in net.all("replica"):
            address = "{}:{}".format(*net.address(replica))
            text = text.replace(address, relay(net, replica, self.carry))
        config.write_text(text)

    def carry(self, near, far):
        threading.Thread(target=self.pass_on, args=(far, near, False), daemon=True).start()
        self.pass_on(near, far, True)

    def pass_on(self, source, sink, is_limited):
        try:
            while piece := source.recv(1500 if is_limited and NARROW.is_set() else 1 << 16):
                if is_limited and NARROW.is_set() and not CONTROL:
                    with self.lock:
                        start = max(self.free_at, time.monotonic() - 0.01)
                        self.free_at = done = start + len(piece) / BYTES_A_SECOND
                    time.sleep(max(0, done - time.monotonic()))
                sink.sendall(piece)
            sink.shutdown(2)
        except OSError:
            pass


async def case(net):
    net.init(funded=PAYMENTS, slots=16)
    for gateway in net.all("gateway"):
        Uplink(net, gateway)
    net.start().ready()
    callers, wallets = [Caller(net, it) for it in net.all("gateway")], accounts(net)
    tip = await callers[0].tip()

    def payroll(wallet):
        pays = [(Note(wallet.account, 1, os.urandom(16)), wallet.address) for _ in range(PAYEES)]
        return payment(wallet, tip, 1, pays=pays)

    made = [payroll(it) for it in wallets[:PAYMENTS]]
    while any(net.status(it)["details"].get("not_accepting_because") for it in net.all("gateway")):
        await asyncio.sleep(0.3)
    deadline = (await callers[0].tip()).clock_ms + 1000 * (PREPARING_S + LIFE_S)
    start = time.monotonic() + PREPARING_S
    made = [it.with_deadline(deadline) for it in made]
    jobs = [callers[0].job(it) for it in made]
    await asyncio.sleep(came_about(max(0, start - time.monotonic()), "signing was too slow"))
    seen = []

    async def watch():
        while True:
            await asyncio.sleep(0.2)
            height = max(net.status(it).get("height") or 0 for it in net.all("replica"))
            seen.append((time.monotonic(), height))

    watching = asyncio.create_task(watch())

    async def send(caller, job):
        said = word(await caller.call(prove=job))
        return word(await caller.call(prove=job)) if said == "POOL_FULL" else said

    said = await asyncio.gather(*map(send, itertools.cycle(callers), jobs))
    NARROW.set()
    say("they heard", {it: said.count(it) for it in {*said}})
    accepted = [it for it, answer in zip(made, said, strict=True) if answer == "accepted"]
    came_about(len(accepted) >= PAYMENTS / 4, "too few were accepted before the links narrowed")
    lost = [await callers[0].ending(it) for it in accepted].count("never")
    watching.cancel()
    first_seen = sorted({height: at for at, height in reversed(seen)}.values())
    stall = max(later - at for at, later in itertools.pairwise(first_seen))
    came_about(stall < 1.5, f"no block came for {stall:.1f} s, and {lost} expired")
    return lost, f"{lost} of {len(accepted)} accepted payments expired"


run(case)
