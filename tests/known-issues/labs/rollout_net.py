"""A small network of real processes, of either release, for the scripts about upgrades and the
register.

The operator's folder is `net/`. Each node runs from a copy of its folder under `hosts/`, as on a
machine of its own."""

import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
import urllib.request
from pathlib import Path

from labs.common import SetupError, conclude, need

NEW, OLD = os.environ.get("TALLY"), os.environ.get("TALLY_OLD")
HOST = "127.0.0.1"
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
ENV = {k: v for k, v in os.environ.items() if not k.lower().endswith("_proxy")}


def text(done):
    return " ".join((done.stdout + done.stderr).split())


def run(program, *words, check=True, timeout=120, stdin=""):
    try:
        done = subprocess.run(
            [program, *map(str, words)],
            input=stdin,
            capture_output=True,
            text=True,
            timeout=timeout,
            env=ENV,
        )
    except subprocess.TimeoutExpired as late:
        done = subprocess.CompletedProcess(
            words,
            124,
            (late.stdout or b"").decode(),
            (late.stderr or b"").decode() + f" (no end in {timeout} s)",
        )
    if check and done.returncode:
        raise SetupError(f"tally {' '.join(map(str, words))}: {done.stdout}{done.stderr}")
    return done


def within(seconds, look):
    end = time.monotonic() + seconds
    while not (value := look()) and time.monotonic() < end:
        time.sleep(0.2)
    return value


class Net:
    """`program` is the release with which commands are given and nodes are started."""

    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="rollout-"))
        self.dir, self.hosts, self.store = (
            self.root / "net",
            self.root / "hosts",
            self.root / "store",
        )
        self.running, self.children, self.held, self.program = {}, [], [], NEW

    def ports(self, count=4):
        while True:
            first, held = random.randrange(10_000, 30_000), []
            try:
                for port in range(first, first + count):
                    held.append(socket.socket())
                    held[-1].bind((HOST, port))
                    held[-1].setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                self.held += held
                return first
            except OSError:
                for it in held:
                    it.close()

    def init(
        self,
        program=NEW,
        replicas=3,
        gateways=1,
        dispatchers=1,
        provers=1,
        zones="",
        store=True,
        options=(),
    ):
        self.program = need(program, "TALLY and TALLY_OLD must name the programs")

        def hosts(count):
            return ",".join(
                f"127.0.0.{11 + n % len(zones)}@{zones[n % len(zones)]}" if zones else HOST
                for n in range(count)
            )

        run(
            program,
            "init",
            "--dir",
            self.dir,
            "--replicas",
            hosts(replicas),
            "--gateways",
            hosts(gateways),
            "--dispatchers",
            hosts(dispatchers),
            "--provers",
            hosts(provers),
            "--first-port",
            self.ports(40),
            "--work-rounds=1000",
            *options,
        )
        if store:
            self.store.mkdir()
            self.op("backup set-store", self.store)
        self.deploy(*self.nodes())
        return self

    def nodes(self, dir=None):
        return {
            it["node"]: it
            for it in json.loads(((dir or self.dir) / "operator/nodes.json").read_text())
        }

    def all(self, role):
        return sorted(it for it in self.running if it.startswith(role))

    def deploy(self, *nodes, dir=None):
        """Copies the nodes' folders over those on their hosts."""
        for node in nodes:
            shutil.copytree((dir or self.dir) / node, self.hosts / node, dirs_exist_ok=True)

    def op(self, command, *words, dir=None, program=None, **how):
        return run(
            program or self.program, *command.split(), "--dir", dir or self.dir, *words, **how
        )

    def spawn(self, *line, log):
        with (self.root / f"{log}.log").open("ab") as out:
            child = subprocess.Popen(
                [*map(str, line)], stdin=subprocess.PIPE, stdout=out, stderr=out, env=ENV
            )
        self.children.append(child)
        return child

    def start(self, *nodes):
        for node in nodes or [it for it in self.nodes() if it not in self.running]:
            self.running[node] = self.spawn(
                self.program,
                node.split("-")[0],
                "--dir",
                self.hosts / node,
                "--supervised",
                log=node,
            )
        return self

    def ready(self, seconds=60, dir=None):
        self.op("status", "--wait", seconds, dir=dir, timeout=seconds + 60)
        return self

    def kill(self, *nodes, how=signal.SIGKILL):
        children = [self.running.pop(it) for it in nodes or list(self.running)]
        for it in children:
            it.send_signal(how)
        for it in children:
            it.wait(60)

    def stop(self, *nodes):
        self.kill(*nodes, how=signal.SIGTERM)

    def roll(self, program=NEW, dir=None):
        """The manual's rolling restart, into `program`."""
        operators = self.program
        for node in list(self.running):
            self.stop(node)
            self.program = program
            self.start(node)
            self.program = operators
            self.ready(dir=dir)
        self.program = program

    def status(self, node, dir=None):
        place = self.nodes(dir)[node]
        try:
            with DIRECT.open(
                f"http://{place['host']}:{place['metrics_port']}/status", timeout=3
            ) as page:
                return json.load(page)
        except (OSError, ValueError):
            return {}

    def credentials(self, dir=None):
        """`credential list`, as (name, state, key)."""
        return [
            tuple(line.split()[:3])
            for line in self.op("credential list", dir=dir).stdout.splitlines()
        ]

    def wallet(self, name, *options, **how):
        return Wallet(self, name, options, **how)

    def issuer(self, name="issuer", **how):
        bank = self.wallet(name, "--issuer-key", self.dir / "operator/secrets/issuer.key", **how)
        bank("mint", 1_000_000)
        return bank

    def close(self):
        for child in self.children:
            child.kill()
        for child in self.children:
            child.wait()
        shutil.rmtree(self.root, ignore_errors=True)


class Wallet:
    def __init__(self, net, name, options=(), client=None, program=None, phrase=None):
        self.program, self.file = program or net.program, net.root / f"{name}.wallet"
        self.words = ["wallet", "--json", "-w", self.file]
        made = self(
            "restore" if phrase else "new",
            "--network",
            client or net.dir / "client.json",
            *options,
            stdin=phrase or "",
        )
        self.phrase = phrase or made.get("phrase")
        self.address = self("address")["address"]

    def attempt(self, *words, **how):
        return run(self.program, *self.words, *words, check=False, **how)

    def __call__(self, *words, **how):
        lines = run(self.program, *self.words, *words, **how).stdout.splitlines()
        return json.loads(lines[0]) if lines else {}


def main(case):
    """`case(net)` gives whether the bug showed, and what it saw."""
    net = Net()
    conclude(lambda: case(net), net.close)
