"""A short pool, and phones that each send one payment and leave once they have an answer."""

import asyncio
import collections
import time

from harness.api import Caller, accounts, payment, word
from harness.network import DIRECT, Network
from harness.program import TALLY

# Each zone has a loopback address of its own.
Network.address = lambda net, node: (net.nodes[node]["host"], net.nodes[node]["port"])
Network._page = lambda net, node, path: (
    DIRECT.open(
        f"http://{net.nodes[node]['host']}:{net.nodes[node]['metrics_port']}/{path}", timeout=20
    )
    .read()
    .decode()
)


def build(net, funded, gateways, dispatchers, provers, slots=1, replicas="abc", more=()):
    """Each role is a string with one letter, its zone, for each node. The provers share one
    folder."""
    roles = {
        "replica": replicas,
        "gateway": gateways,
        "dispatcher": dispatchers,
        "prover": provers[:1],
    }
    hosts = [
        f"--{role}s=" + ",".join(f"127.0.0.{ord(zone) - 96}@{zone}" for zone in zones)
        for role, zones in roles.items()
    ]
    net.operate(
        "init",
        *hosts,
        net.ports(2 * sum(map(len, roles.values())) + 2),
        *net.fund(funded),
        f"--slots={slots}",
        "--timer-proofs",
        "--work-rounds=1000",
        *more,
    )
    net.start(*(it for it in net.nodes if not it.startswith("scaler")))
    for number, zone in list(enumerate(provers))[1:]:
        add_prover(net, number, zone)


def add_prover(net, number, zone):
    line = [
        TALLY,
        "prover",
        f"--dir={net.folder}/prover-0",
        f"--name=prover-{number}",
        f"--zone={zone}",
        "--no-metrics",
        "--supervised",
    ]
    net.running[f"prover-{number}"] = net.spawn(*line, log=f"prover-{number}")


class Phones:
    def __init__(self, net, life_s):
        self.net, self.life_s, self.wallets = net, life_s, iter(accounts(net))
        self.callers = {it: Caller(net, it) for it in net.all("gateway")}
        self.heard, self.accepted, self.tasks = collections.Counter(), [], []

    async def one(self, caller, made):
        said = word(await caller.call(20, prove=caller.job(made)))
        self.heard[said] += 1
        if said == "accepted":
            self.accepted.append((time.monotonic() - self.began, made))

    async def pay(self, rate, seconds, burst=0, chain=lambda: 1):
        """`burst` more come in the first five seconds."""
        tip, self.began, sent, turn = (
            await next(iter(self.callers.values())).tip(),
            time.monotonic(),
            0,
            0,
        )
        while (now := time.monotonic() - self.began) < seconds:
            while sent < rate * now + burst * min(1, now / 5):
                wallet, turn = next(self.wallets), turn + 1
                caller = list(self.callers.values())[turn % len(self.callers)]
                for _ in range(chain()):
                    self.tasks.append(
                        asyncio.create_task(
                            self.one(caller, payment(wallet, tip, now + self.life_s))
                        )
                    )
                    sent += 1
            await asyncio.sleep(0.02)
        await asyncio.gather(*self.tasks)

    async def broken(self, before_s=1e9):
        """Waits for the end of each payment that was accepted by then. Gives their count, and
        those that are `never`."""
        caller, asked = (
            Caller(self.net, next(it for it in self.net.running if it.startswith("gateway"))),
            [it for it in self.accepted if it[0] < before_s],
        )
        return len(asked), [
            (at, made) for at, made in asked if await caller.ending(made) == "never"
        ]


def pool(net):
    return ", ".join(
        f"{net.metric(it, 'pool_slots '):.0f} slots for {net.metric(it, 'pool_queued'):.0f} jobs"
        for it in net.all("dispatcher")
    )
