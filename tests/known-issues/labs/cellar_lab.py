"""A small network of real processes, a load of payments and late claims, and a model of the
chain."""

import asyncio
import os
import random
import shutil
import time
import traceback
from collections import Counter, defaultdict

import grpc
from tally.v1 import public_pb2 as api

from client.servers import Server
from client.wallet import Plan, build
from harness.api import accounts, word
from harness.network import HOST, Network
from labs.common import CONTROL, conclude, say
from labs.on_harness import SCRATCH
from protocol.headers import Genesis, committed_header
from protocol.pages import Page, proved_page
from protocol.proofs import Batch, decode_entry
from protocol.transactions import Intent, Note


class Lab(Network):
    def make(
        self,
        *options,
        replicas=3,
        gateways=1,
        dispatchers=1,
        funded=8,
        slots=64,
        timer=True,
    ):
        counts = {
            "replica": replicas,
            "gateway": gateways,
            "dispatcher": dispatchers,
            "prover": 1,
        }
        hosts = [f"--{role}s={','.join([HOST] * n)}" for role, n in counts.items() if n]
        self.operate(
            "init",
            *hosts,
            self.ports(2 * sum(counts.values()) + 4),
            *self.fund(funded),
            f"--slots={slots}",
            *["--timer-proofs"] * timer,
            "--work-rounds=1000",
            *options,
        )
        self.genesis = Genesis(self.public["genesis"])
        self._servers = {}
        return self

    def configure(self, node, settings):
        """Replaces the node's [settings]."""
        path = self.folder / node / "node.toml"
        path.write_text(path.read_text().split("[settings")[0] + f"\n[settings]\n{settings}\n")

    def data(self, node):
        return self.folder / node / "data"

    def log(self, node):
        return (self.scratch / f"{node}.log").read_text(errors="replace")

    def server(self, node):
        if node not in self._servers:
            trusted, operator = self.public["authority_pem"].encode(), self.folder / "operator"
            address = "{}:{}".format(*self.address(node))
            if node.startswith("gateway"):
                made = Server(node, address, "gateway", grpc.ssl_channel_credentials(trusted))
            else:
                made = Server(
                    node,
                    address,
                    node,
                    grpc.ssl_channel_credentials(
                        trusted,
                        (operator / "secrets/tls.key").read_bytes(),
                        (operator / "cert.pem").read_bytes(),
                    ),
                )
            self.cleanup.push_async_callback(made.close)
            self._servers[node] = made
        return self._servers[node]

    async def ask(self, node, seconds=10, **body):
        return (await self.server(node).unary(api.Call(**body), seconds))[0]

    async def tip(self, node="gateway-0"):
        while word(reply := await self.ask(node, get_header={})) != "header":
            await asyncio.sleep(0.1)
        return committed_header(self.genesis, reply.header.header)

    async def look(self, node):
        return await asyncio.to_thread(self.status, node)

    async def be_ready(self):
        await asyncio.to_thread(self.ready)

    def background(self, work):
        task = asyncio.create_task(work)
        task.add_done_callback(
            lambda it: (
                it.cancelled() or not it.exception() or traceback.print_exception(it.exception())
            )
        )
        self.cleanup.callback(task.cancel)
        return task


async def within(seconds, look):
    deadline = time.monotonic() + seconds
    while not (value := await look()) and time.monotonic() < deadline:
        await asyncio.sleep(0.2)
    return value


class Load:
    """The funded accounts pay each other through the pool, and claim notes of any age."""

    def __init__(self, net, outputs=8, claims=7, pause=0.0, memo=""):
        self.net, self.outputs, self.claims, self.pause, self.memo = (
            net,
            outputs,
            claims,
            pause,
            memo,
        )
        self.wallets = accounts(net)
        self.made = {}
        self.headers = [net.genesis.header]
        self.mailboxes = defaultdict(list)
        self.spent, self.nullifiers, self.intents = {}, [], []
        self.by_account = defaultdict(list)
        self.counts, self.wrong = Counter(), []
        self.is_on = True

    def start(self):
        self.net.background(self.follow())
        for wallet in self.wallets:
            self.net.background(self.pay(wallet))
        return self

    def bad(self, *what):
        self.wrong.append(what)
        say("WRONG:", *what)

    async def follow(self):
        net = self.net
        while True:
            height, entries, node = len(self.headers), [], random.choice(net.all("replica"))
            while True:
                reply = await net.ask(
                    node, 2, get_block={"block": height, "from_entry": len(entries)}
                )
                entries += reply.block.entries
                if word(reply) != "block" or len(entries) == reply.block.entry_count:
                    break
            if word(reply) != "block":
                await asyncio.sleep(0.03)
                continue
            header = committed_header(net.genesis, reply.block.header)
            if header.parent != self.headers[-1].hash():
                self.bad("fork", node, height)
            position = header.first_position
            for entry in entries:
                batch = decode_entry(net.genesis, entry.entry)
                for at, (name, raw, *_) in enumerate(
                    batch.transactions if isinstance(batch, Batch) else []
                ):
                    if not entry.accepted[at // 8] >> at % 8 & 1:
                        continue
                    intent = Intent.decode(raw)
                    self.intents.append((name, raw, height))
                    self.by_account[intent.account].append((raw, height))
                    if intent.nonce != len(self.by_account[intent.account]):
                        self.bad("nonce", height)
                    for nullifier in intent.nullifiers:
                        if nullifier in self.spent:
                            self.bad("spent twice", nullifier.hex())
                        self.spent[nullifier] = height
                    for output in intent.outputs:
                        self.mailboxes[output.mailbox].append(position)
                        if known := self.made.pop(output.commitment, None):
                            known[1].unclaimed[position] = known[0]
                            self.nullifiers.append(
                                known[0].nullifier(position, net.genesis.era_size)
                            )
                        position += 1
            self.headers.append(header)

    async def pay(self, wallet):
        net = self.net
        while True:
            await asyncio.sleep(self.pause)
            if not self.is_on:
                await asyncio.sleep(0.1)
                continue
            gateway = random.choice(net.all("gateway"))
            count = min(len(wallet.unclaimed), random.randint(0, 2 * self.claims))
            consumes = {
                at: wallet.unclaimed[at] for at in random.sample(list(wallet.unclaimed), count)
            }
            cheats = bool(wallet.spent) and random.random() < 0.1
            if cheats:
                again = random.choice(list(wallet.spent))
                consumes[again] = wallet.spent[again]
            if consumes:
                reply = await net.ask(
                    gateway,
                    get_note_paths={
                        "positions": sorted(consumes),
                        "min_height": len(self.headers) - 1,
                    },
                )
                if word(reply) != "notes":
                    self.counts["paths " + word(reply)] += 1
                    await asyncio.sleep(0.2)
                    continue
                page = proved_page(net.genesis, reply.notes)
            else:
                page = Page(await net.tip(gateway), [], [])
            pays = []
            for _ in range(random.randint(0, 2 * self.outputs)):
                payee = random.choice(self.wallets)
                note = Note(payee.account, 1, os.urandom(16), self.memo)
                self.made[note.commitment()] = note, payee
                pays.append((note, payee.address))
            made = build(
                Plan(wallet, "", consumes, pays, patience_ms=60_000), wallet.state, page.tip, page
            )
            pool = bytes.fromhex(net.public["genesis"]["parameters"]["pool"])
            job = {
                "intent": made.intent.encode(),
                "sealed_witness": made.witness.sealed_to(pool, made.id),
                "anchor_height": page.tip.height if consumes else None,
            }
            while word(reply := await net.ask(gateway, prove=job)) not in ("committed", "never"):
                self.counts["prove " + word(reply)] += 1
                await asyncio.sleep(0.2)
            self.counts[("respend " if cheats else "") + word(reply)] += 1
            if word(reply) == "committed":
                if cheats:
                    self.bad("a spent note was taken again")
                wallet.state = made.witness.new
                for at in consumes:
                    wallet.spent[at] = wallet.unclaimed.pop(at)
            elif not cheats and reply.outcome.never.reason != api.Never.EXPIRED:
                self.bad("a good transaction was refused", reply.outcome.never)


def main(case):
    """`case(net, control)` gives whether the bug showed, and what it saw."""

    async def play():
        net = Lab(SCRATCH)
        async with net.cleanup:
            return await case(net, CONTROL)

    conclude(lambda: asyncio.run(play()), lambda: shutil.rmtree(SCRATCH))
