"""A gateway's link to the replicas is slow, so that one full page of a mailbox takes about 5 s to
cross it. The gateway takes the read back after 2 s and asks again beside the first answer, which
it then throws away. The read is refused, every time.
`--control` makes the link ten times as fast."""

import asyncio
import os
import threading
import time

from harness.api import Caller, accounts, payment, word
from harness.relay import copy, relay
from labs.common import CONTROL, say
from labs.on_harness import run
from protocol.transactions import Note

CROSSING_S, TRIES = 0.5 if CONTROL else 5, 3


class Link:
    """From the replicas to one gateway. Its connections take turns, a packet at a time."""

    def __init__(self, net, gateway):
        self.bytes_per_s, self.free_at, self.lock = None, 0.0, threading.Lock()
        config = net.folder / gateway / "node.toml"
        text = config.read_text()
        for replica in net.all("replica"):
            address = "{}:{}".format(*net.address(replica))
            text = text.replace(address, relay(net, replica, self.carry))
        config.write_text(text)

    def carry(self, near, far):
        copy(near, far, self.delay, piece_size=4096)

    def delay(self, piece, is_from_replica):
        if is_from_replica and self.bytes_per_s:
            with self.lock:
                start = max(self.free_at, time.monotonic() - 0.02)
                ends = self.free_at = start + len(piece) / self.bytes_per_s
            time.sleep(max(0, ends - time.monotonic()))
        return piece


async def case(net):
    net.init(gateways=1)
    link = Link(net, "gateway-0")
    net.start().ready()
    caller, (shop,) = Caller(net), accounts(net)
    pays = [(Note(shop.account, 1, os.urandom(16)), shop.address) for _ in range(1024)]
    await caller.commit(payment(shop, await caller.tip(), pays=pays))
    asked = {"tag": shop.address.mailbox(), "min_height": (await caller.tip()).height}
    size = (await caller.call(get_notes=asked)).ByteSize()
    link.bytes_per_s = size / CROSSING_S
    say(f"the page has {size} bytes, and the link carries {link.bytes_per_s:.0f} a second")
    said = []
    for _ in range(TRIES):
        began = time.monotonic()
        reply = await caller.call(get_notes=asked)
        said.append(f"{word(reply)} after {time.monotonic() - began:.1f} s")
        say(said[-1], reply.refusal, net.status("gateway-0")["state"])
        await asyncio.sleep(5)
    return not any(it.startswith("notes") for it in said), f"the reads heard {said}"


run(case)
