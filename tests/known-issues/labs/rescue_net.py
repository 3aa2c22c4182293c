"""A small network of real processes, for the scripts about backups and recovery.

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

from labs.common import SetupError, conclude, copy

TALLY = os.environ["TALLY"]
HOST = "127.0.0.1"
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
ENV = {
    k: v
    for k, v in os.environ.items()
    if not k.lower().endswith("_proxy") and not k.startswith("AWS_")
}


def text(done):
    return " ".join((done.stdout + done.stderr).split())


def tally(*words, check=True, timeout=120, stdin=""):
    try:
        done = subprocess.run(
            [TALLY, *map(str, words)],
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
    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="rescue-"))
        self.dir, self.hosts, self.store = (
            self.root / "net",
            self.root / "hosts",
            self.root / "store",
        )
        self.running, self.others, self.held, self.undo = {}, [], [], []

    def ports(self, count):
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

    def init(self, replicas=3, store=(), settings="", store_settings="", gateways=1, options=()):
        """`store` is the words for `set-store`: by default a shared folder, and None for each
        replica's default."""
        self.first_port = self.ports(40)
        tally(
            "init",
            "--dir",
            self.dir,
            "--replicas",
            ",".join([HOST] * replicas),
            "--gateways",
            ",".join([HOST] * gateways),
            "--dispatchers",
            HOST,
            "--provers",
            HOST,
            "--first-port",
            self.first_port,
            "--work-rounds=1000",
            *options,
        )
        if store is not None:
            self.store.mkdir(exist_ok=True)
            self.op("backup set-store", *(store or [self.store]))
        for replica in self.all("replica"):
            path = self.dir / replica / "node.toml"
            config = path.read_text()
            if "[settings.store]" not in config:
                config += "\n[settings.store]\n"
            path.write_text(
                config.replace(
                    "[settings.store]\n",
                    f"[settings]\n{settings}\n[settings.store]\n{store_settings}\n",
                )
            )
        for node in self.nodes:
            self.deploy(node)
        return self

    @property
    def nodes(self):
        return {it["node"]: it for it in json.loads((self.dir / "operator/nodes.json").read_text())}

    def all(self, role):
        return sorted(it for it in self.nodes if it.startswith(role))

    def deploy(self, node):
        copy(self.dir / node, self.hosts / node)

    def op(self, command, *words, dir=None, **how):
        return tally(*command.split(), "--dir", dir or self.dir, *words, **how)

    def spawn(self, *line, log, env=ENV):
        with (self.root / f"{log}.log").open("ab") as out:
            child = subprocess.Popen(
                [*map(str, line)], stdin=subprocess.PIPE, stdout=out, stderr=out, env=env
            )
        self.others.append(child)
        return child

    def start(self, *nodes):
        for node in nodes or [it for it in self.nodes if it not in self.running]:
            self.running[node] = self.spawn(
                TALLY, node.split("-")[0], "--dir", self.hosts / node, "--supervised", log=node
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

    def status(self, node):
        try:
            with DIRECT.open(
                f"http://{HOST}:{self.nodes[node]['metrics_port']}/status", timeout=3
            ) as page:
                return json.load(page)
        except (OSError, ValueError):
            return {}

    def alarms(self):
        return {it: alarm for it in self.all("replica") if (alarm := self.status(it).get("alarm"))}

    def snapshot(self, name="snapshot"):
        """Of every machine's disk, as after a power cut. The network then runs again."""
        self.kill()
        copy(self.hosts, self.root / name)
        self.start().ready()

    def roll_back(self, name="snapshot"):
        self.kill()
        copy(self.root / name, self.hosts)

    def objects(self, store=None):
        """The folder of this network's objects."""
        return next(it for it in (store or self.store).iterdir() if it.is_dir())

    def wallet(self, name, *options):
        return Wallet(self, name, options)

    def issuer(self):
        bank = self.wallet("issuer", "--issuer-key", self.dir / "operator/secrets/issuer.key")
        bank("mint", 1_000_000)
        return bank

    def close(self):
        for child in self.others:
            child.kill()
        for child in self.others:
            child.wait()
        for undo in self.undo:
            undo()
        shutil.rmtree(self.root, ignore_errors=True)


class Wallet:
    def __init__(self, net, name, options=(), client=None):
        self.words = ["wallet", "--json", "-w", net.root / f"{name}.wallet"]
        self.phrase = self("new", "--network", client or net.dir / "client.json", *options).get(
            "phrase"
        )
        self.address = self("address")["address"]

    def attempt(self, *words):
        return tally(*self.words, *words, check=False)

    def __call__(self, *words):
        lines = tally(*self.words, *words).stdout.splitlines()
        return json.loads(lines[0]) if lines else {}


def spend_again(net, payer, payee, amount):
    """After a rollback that is served: the block in which another phone of `payer` pays, and the
    audit's losses."""
    payer.words[-1] = net.root / "other-phone.wallet"
    tally(*payer.words, "restore", "--network", net.dir / "client.json", stdin=payer.phrase)
    again = payer("pay", payee.address, amount, "--key", "second")
    return again["height"], json.loads(net.op("audit", "--json").stdout)["restores"]


def serves(net, seconds):
    return within(seconds, lambda: all(net.status(it).get("ready") for it in net.nodes))


def main(case):
    """`case(net)` gives whether the bug showed, and what it saw."""
    net = Net()
    conclude(lambda: case(net), net.close)
