"""A network of real processes, and a small client of the public API."""

import asyncio
import itertools
import json
import os
import random
import shutil
import signal
import socket
import ssl
import subprocess
import tempfile
import urllib.request
from pathlib import Path

from tally.v1 import public_pb2 as api

from client.wallet import Plan, Wallet, build
from harness.network import HOST
from harness.program import TALLY
from labs.common import CONTROL, conclude, unless_right
from protocol.crypto import Signer
from protocol.datagrams import framed
from protocol.headers import Genesis, committed_header, proved_account
from protocol.pages import Page
from protocol.transactions import Note

OPENING_BALANCE = 1_000_000


def free_ports(host, count):
    for _ in range(200):
        first, held = random.randrange(10_000, 30_000), []
        try:
            for port in range(first, first + count):
                held.append(socket.socket())
                held[-1].bind((host, port))
            return first
        except OSError:
            continue
        finally:
            for holder in held:
                holder.close()
    raise RuntimeError("no free ports")


def verdict(reply):
    """A reply in a word or two."""
    if reply is None:
        return "no answer"
    kind = reply.WhichOneof("body")
    if kind == "refusal":
        return api.Refusal.Cause.Name(reply.refusal.cause)
    if kind == "outcome":
        outcome = reply.outcome.WhichOneof("outcome")
        return (
            f"never {api.Never.Reason.Name(reply.outcome.never.reason)}"
            if outcome == "never"
            else outcome
        )
    return kind


def first_answer(reply):
    """As `verdict`, but "queued" for a job that stays queued with no promise: POOL_FULL with
    `is_queued`."""
    return "queued" if verdict(reply) == "POOL_FULL" and reply.refusal.is_queued else verdict(reply)


class Session:
    """Straight over TLS. A call gets None if the connection ends or the time runs out."""

    async def open(self, address, authority):
        tls = ssl.create_default_context(cadata=authority)
        tls.set_alpn_protocols(["tally/2"])
        self.reader, self.writer = await asyncio.wait_for(
            asyncio.open_connection(*address, ssl=tls, server_hostname="gateway.tally.internal"), 5
        )
        self.ids, self.waiting, self.strays = itertools.count(1), {}, []
        self.task = asyncio.create_task(self._read())
        return self

    async def _read(self):
        try:
            while True:
                start = await self.reader.readexactly(5)
                message = await self.reader.readexactly(int.from_bytes(start[1:], "big"))
                for reply in api.Replies.FromString(message).replies:
                    waiter = self.waiting.pop(reply.id, None)
                    if waiter is None:
                        self.strays.append(reply)
                    elif not waiter.done():
                        waiter.set_result(reply)
        except (OSError, EOFError):
            pass
        finally:
            for waiter in self.waiting.values():
                if not waiter.done():
                    waiter.set_result(None)

    async def call(self, seconds=30, **body):
        if self.task.done():
            return None
        call = api.Call(id=next(self.ids), **body)
        waiter = self.waiting[call.id] = asyncio.get_running_loop().create_future()
        self.writer.write(framed(api.Calls(calls=[call])))
        try:
            return await asyncio.wait_for(waiter, seconds)
        except TimeoutError:
            self.writer.write(framed(api.Calls(cancel=[call.id])))
            return None

    def close(self):
        self.task.cancel()
        self.writer.transport.abort()


class Net:
    def __init__(self, folder):
        self.dir, self.home, self.running = folder, folder / "net", {}

    def make(self, wallets=10, gateways=2, dispatchers=2, provers=1, slots=4, timer=True, more=()):
        """With `timer`, a proof holds its slot for 200 ms and uses no CPU."""
        owners = [Signer() for _ in range(wallets)]
        (self.dir / "funded").write_text("".join(owner.public.hex() + "\n" for owner in owners))
        counts = dict(replica=3, gateway=gateways, dispatcher=dispatchers, prover=provers)
        self.names = [f"{role}-{index}" for role, count in counts.items() for index in range(count)]
        self.tally(
            "init",
            *(f"--{role}s={','.join([HOST] * count)}" for role, count in counts.items()),
            f"--first-port={free_ports(HOST, 2 * len(self.names) + 2)}",
            f"--slots={slots}",
            "--work-rounds=1000",
            *["--timer-proofs"][:timer],
            f"--fund={self.dir / 'funded'}",
            f"--opening-balance={OPENING_BALANCE}",
            *more,
        )
        self.public = json.loads((self.home / "client.json").read_text())
        self.nodes = {
            it["node"]: it for it in json.loads((self.home / "operator/nodes.json").read_text())
        }
        self.genesis = Genesis(self.public["genesis"])
        self.pool_key = bytes.fromhex(self.public["genesis"]["parameters"]["pool"])
        self.authority = Signer(self.secret("authority"))
        self.wallets = [Wallet(self.genesis, self.authority, owner) for owner in owners]
        for wallet in self.wallets:
            wallet.state = wallet.state._replace(balance=OPENING_BALANCE)
        return self

    def secret(self, name):
        return bytes.fromhex((self.home / f"operator/secrets/{name}.key").read_text())

    def tally(self, command, *arguments, check=True):
        done = subprocess.run(
            [TALLY, *command.split(), f"--dir={self.home}", *map(str, arguments)],
            capture_output=True,
            text=True,
            timeout=100,
        )
        assert not check or done.returncode == 0, f"tally {command}: {done.stdout} {done.stderr}"
        return done

    def role(self, role):
        return [name for name in self.names if name.startswith(role)]

    def start(self, *names):
        for name in names or self.names:
            with open(self.dir / f"{name}.log", "ab") as log:
                self.running[name] = subprocess.Popen(
                    [TALLY, name.split("-")[0], f"--dir={self.home / name}", "--supervised"],
                    stdin=subprocess.PIPE,
                    stdout=log,
                    stderr=log,
                )
        return self

    def ready(self):
        self.tally("status", "--wait=60")
        return self

    def signal(self, number, *names):
        for name in names:
            self.running[name].send_signal(number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        for name in names:
            self.running.pop(name).communicate()

    def log(self, name):
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def page(self, name, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with opener.open(
            f"http://{HOST}:{self.nodes[name]['metrics_port']}/{path}", timeout=3
        ) as page:
            return page.read().decode()

    def metric(self, name, metric):
        lines = [
            line
            for line in self.page(name, "metrics").splitlines()
            if line.startswith("tally_" + metric)
        ]
        return sum(float(line.split()[-1]) for line in lines)

    def address(self, gateway):
        return HOST, self.nodes[f"gateway-{gateway}"]["port"]

    async def session(self, gateway=0):
        return await Session().open(self.address(gateway), self.public["authority_pem"])

    async def tip(self, session):
        reply = await session.call(get_header={})
        assert verdict(reply) == "header", reply
        return committed_header(self.genesis, reply.header.header)

    def payment(self, wallet, tip, life_ms=120_000, to=None, amount=1, old=None, **plan):
        """Built on `old`, or else on the wallet's state, which it then moves on."""
        to = to or self.wallets[0]
        plan.setdefault("pays", [(Note(to.account, amount, os.urandom(16)), to.address)])
        page = plan.pop("page", Page(tip, [], []))
        made = build(Plan(wallet, "", patience_ms=life_ms, **plan), old or wallet.state, tip, page)
        if old is None:
            wallet.state = made.witness.new
        return made

    def prove(self, made, **more):
        """The fields of a Prove call."""
        anchor = {"anchor_height": made.witness.anchor.height} if made.witness.anchor else {}
        sealed = made.witness.sealed_to(self.pool_key, made.id)
        return dict(intent=made.intent.encode(), sealed_witness=sealed, **anchor, **more)

    async def outcome(self, session, made, wait_ms=0):
        asked = dict(intent=made.intent.encode(), wait_ms=wait_ms)
        return verdict(await session.call(wait_ms / 1000 + 15, get_outcome=asked))

    async def nonce(self, session, wallet):
        """By a checked account proof."""
        reply = await session.call(get_account=dict(account=wallet.account))
        assert verdict(reply) == "account", reply
        leaf = proved_account(
            committed_header(self.genesis, reply.account.tip), wallet.account, reply.account.proof
        )
        return int.from_bytes(leaf[32:40], "little") if leaf else 0


def tally_of(items):
    counts = {}
    for item in items:
        counts[item] = counts.get(item, 0) + 1
    return counts


def run(case):
    """`case(net, control)` gives whether the product is right, and what it saw."""
    net = Net(Path(tempfile.mkdtemp(prefix="tally-")))

    def close():
        net.kill(*net.running)
        shutil.rmtree(net.dir)

    conclude(lambda: unless_right(*asyncio.run(case(net, CONTROL))), close)
