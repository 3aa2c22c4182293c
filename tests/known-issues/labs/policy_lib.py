"""A small network and wallets for the cases about policies and tiers. Real processes only."""

import contextlib
import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

from labs.common import CONTROL, conclude

DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def program():
    return os.environ["TALLY"]


class Answer(dict):
    """The last line of JSON, with the exit code and all the output."""

    rc, out, err, lines = 0, "", "", ()

    def brief(self):
        keep = ("status", "code", "repeat", "error", "message")
        return f"exit {self.rc} " + json.dumps({k: self[k] for k in keep if k in self})


def run(*words, stdin="", timeout=200, prog=None):
    time.time()
    done = subprocess.run(
        [prog or program(), *map(str, words)],
        input=stdin,
        capture_output=True,
        text=True,
        timeout=timeout,
    )
    lines = []
    for line in done.stdout.splitlines():
        with contextlib.suppress(ValueError):
            lines.append(json.loads(line))
    answer = Answer(lines[-1] if lines and isinstance(lines[-1], dict) else {})
    answer.rc, answer.out, answer.err, answer.lines = (
        done.returncode,
        done.stdout,
        done.stderr,
        lines,
    )
    return answer


def must(answer):
    if answer.rc != 0:
        raise RuntimeError(
            f"a step of the set-up failed: {answer.rc} {answer.out[:400]} {answer.err[:400]}"
        )
    return answer


def hold_ports(count):
    while True:
        first, held = random.randrange(10_000, 30_000), []
        try:
            for port in range(first, first + count):
                held.append(socket.socket())
                held[-1].bind(("127.0.0.1", port))
                held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
                    datagrams.bind(("127.0.0.1", port))
            return first, held
        except OSError:
            for it in held:
                it.close()


class Net:
    def __init__(self):
        self.tmp = Path(tempfile.mkdtemp(prefix="tally-policy-"))
        self.dir, self.client = self.tmp / "net", self.tmp / "net/client.json"
        self.running, self.children, self.count = {}, [], 0

    def up(self, replicas=3, gateways=2):
        counts = {"replica": replicas, "gateway": gateways, "dispatcher": 1, "prover": 1}
        first, self.held = hold_ports(2 * sum(counts.values()))
        hosts = [f"--{role}s={','.join(['127.0.0.1'] * n)}" for role, n in counts.items()]
        must(
            self.op(
                "init",
                *hosts,
                f"--first-port={first}",
                "--slots=16",
                "--timer-proofs",
                "--work-rounds=1000",
            )
        )
        self.nodes = [
            it["node"] for it in json.loads((self.dir / "operator/nodes.json").read_text())
        ]
        self.start().ready()
        self.bank = Wallet(self, "issuer")
        self.bank.ok(
            "new",
            f"--network={self.client}",
            f"--issuer-key={self.dir}/operator/secrets/issuer.key",
        )
        self.bank.ok("mint", 10**9)
        return self

    def op(self, command, *words):
        return run(*command.split(), f"--dir={self.dir}", *words)

    def spawn(self, log, *words, before=()):
        with (self.tmp / f"{log}.log").open("ab") as out:
            child = subprocess.Popen(
                [*before, program(), *map(str, words)],
                stdin=subprocess.PIPE,
                stdout=out,
                stderr=out,
            )
        self.children.append(child)
        return child

    def start(self, *nodes, before=()):
        for node in nodes or [it for it in self.nodes if it not in self.running]:
            self.running[node] = self.spawn(
                node, node.split("-")[0], f"--dir={self.dir / node}", "--supervised", before=before
            )
        return self

    def kill(self, *nodes):
        for node in nodes or list(self.running):
            child = self.running.pop(node)
            child.kill()
            child.wait()

    def ready(self):
        must(self.op("status", "--wait=100"))
        return self

    def file(self, contents):
        self.count += 1
        path = self.tmp / f"file-{self.count}-{random.randrange(10**6)}"
        path.write_text(contents if isinstance(contents, str) else json.dumps(contents))
        return path

    def wallet(self, name, funds=0):
        wallet = Wallet(self, name)
        wallet.phrase = wallet.ok("new", f"--network={self.client}")["phrase"]
        if funds:
            self.bank.ok("pay", wallet.address(), funds)
            wallet.ok("claim")
        return wallet

    def member(self):
        made = must(run("wallet", "--json", "member", "new"))
        return made["key"], made["phrase"]

    def join(self, name, kit, phrase):
        wallet = Wallet(self, name, phrase)
        wallet.ok("join", kit, f"--network={self.client}", stdin=phrase)
        return wallet

    def restore(self, name, phrase, *options):
        wallet = Wallet(self, name, phrase)
        wallet.ok("restore", f"--network={self.client}", *options, stdin=phrase)
        return wallet

    def start_recovery(self, name, kit, heir, *guardian_phrases):
        """`heir` is a key and its phrase. Gives the heir's wallet and the answer of `recover
        start`."""
        network = f"--network={self.client}"
        request = self.file(
            must(run("wallet", "--json", "recover", "request", kit, network, stdin=heir[1]))[
                "request"
            ]
        )
        approve = ("wallet", "--json", "recover", "approve", request, "--heir", heir[0], network)
        approved = [self.file(must(run(*approve, stdin=it))["request"]) for it in guardian_phrases]
        wallet = Wallet(self, name, heir[1])
        wallet.approved = approved
        return wallet, wallet("recover", "start", kit, *approved, network, stdin=heir[1])

    def close(self):
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()
        shutil.rmtree(self.tmp, ignore_errors=True)


class Wallet:
    def __init__(self, net, name, phrase=""):
        self.net, self.name, self.phrase, self.prog = net, name, phrase, None
        self.path = net.tmp / f"{name}.wallet"
        self.words = ["wallet", "--json", f"--wallet={self.path}"]

    def __call__(self, *words, **how):
        return run(*self.words, *words, prog=self.prog, **how)

    def ok(self, *words, **how):
        return must(self(*words, **how))

    def address(self):
        return self.ok("address")["address"]

    def worth(self):
        funds = self.ok("balance")
        return funds["balance"] + funds["unclaimed"]

    def set_policy(self, roles, *options, **fields):
        return self("policy", "set", self.net.file({"roles": roles, **fields}), *options)

    def kit(self):
        return self.net.file(self.ok("policy", "kit")["kit"])

    def serve(self, *options):
        return Server(self, *options)


class Server:
    def __init__(self, wallet, *options):
        self.port, self.held = hold_ports(1)
        self.child = wallet.net.spawn(
            wallet.name, *wallet.words, "serve", f"--listen=127.0.0.1:{self.port}", *options
        )
        for _ in range(300):
            try:
                self.token = Path(f"{wallet.path}-token").read_text().strip()
                if self("/v1/balance").rc == 200:
                    return
            except OSError:
                pass
            time.sleep(0.1)
        raise RuntimeError("the server did not start")

    def __call__(self, path, body=None, timeout=200):
        time.time()
        request = urllib.request.Request(
            f"http://127.0.0.1:{self.port}{path}",
            None if body is None else json.dumps(body).encode(),
            {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json"},
        )
        try:
            with DIRECT.open(request, timeout=timeout) as page:
                status, text = page.status, page.read().decode()
        except urllib.error.HTTPError as error:
            status, text = error.code, error.read().decode()
        try:
            value = json.loads(text)
        except ValueError:
            value = {}
        answer = Answer(value if isinstance(value, dict) else {"list": value})
        answer.rc, answer.out = status, text
        return answer


def role(name, power, *keys, **limits):
    return {"name": name, "power": power, "keys": list(keys), **limits}


def main(case):
    """`case(net, control)` gives whether the bug showed, and what it saw."""
    net = Net()
    conclude(lambda: case(net.up(), CONTROL), net.close)
