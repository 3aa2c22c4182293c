"""Behind a router that breaks requests of several packets, a wallet with `--timeout 10` never
tries TCP, and blames the provers.

The router gives each datagram a new source port. With --drop it loses every packet of a request
but the first. TCP always works. With --control the router is sound. With --patient the wallet
keeps its default time-out of 30 s."""

import socket
import sys
import time

from labs.relapse_net import run
from labs.relapse_radio import Radio


class Router(Radio):
    is_bad, dials = False, 0

    def _datagram(self, door, port, flows):
        if self.is_bad and "--drop" not in sys.argv:
            flows = {}
        elif self.is_bad and door.recv(65535, socket.MSG_PEEK)[11] > 0:
            return door.recv(65535)
        super()._datagram(door, port, flows)

    async def _connection(self, *args):
        self.dials += 1
        await super()._connection(*args)


def main(net):
    net.start("--timer-proofs").issuer()
    router, to, ann = Router(net), net.wallet().address, net.wallet(funds=100)
    router.rtt = 0.05
    ann.ok("network", router.client)
    time.sleep(3)  # A gateway takes datagrams 2.5 s after its start.
    ann.ok("pay", to, 1)
    ann.ok("pay", to, 1)
    net.bank.ok("payout", net.sheet([(ann.address, 1, n) for n in range(6)]))
    router.is_bad, router.dials, before = "--control" not in sys.argv, 0, router.bytes
    options, tries = [] if "--patient" in sys.argv else ["--timeout", 10], []
    while len(tries) < 3 and not any(it.code == 0 for it in tries):
        tries.append(
            ann(*options, "pay", to, 104, "--key", "rent")
        )  # It needs the six notes, and so three packets.
        print(tries[-1])
    assert router.bytes > before, "the wallet went around the router"
    net.bank.ok("pay", to, 1)  # The network is well.
    return tries[-1].code == 0, (
        f"a payment and its repeats exit with {[it.code for it in tries]} "
        f"in {sum(it.seconds for it in tries):.0f} s, and the wallet opened {router.dials} "
        f"connections"
    )


run(main)
