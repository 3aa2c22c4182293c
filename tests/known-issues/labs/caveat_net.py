"""A small network of real processes, of either release, for the scripts about the manual's
caveats.

The operator's folder is `net/`. Each node runs from a copy of its folder under `hosts/`, as on a
machine of its own."""

import contextlib
import json
import os
import random
import shutil
import signal
import socket
import struct
import subprocess
import tempfile
import time
import urllib.request
import uuid
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from labs.common import SOURCE, conclude, copy, need

NEW, OLD = os.environ["TALLY"], os.environ.get("TALLY_OLD")
HOST = "127.0.0.1"
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))
later = ThreadPoolExecutor(32).submit


def within(seconds, look):
    end = time.monotonic() + seconds
    while not (value := look()) and time.monotonic() < end:
        time.sleep(0.2)
    return value


class Answer(dict):
    """The last line of JSON, with the exit code `rc`, all such `lines`, and the whole `text`."""


def run(program, *words, check=True, timeout=150, stdin=""):
    began = time.monotonic()
    done = subprocess.run(
        [program, *map(str, words)], input=stdin, capture_output=True, text=True, timeout=timeout
    )
    lines = []
    for line in done.stdout.splitlines():
        with contextlib.suppress(ValueError):
            lines.append(json.loads(line))
    it = Answer(lines[-1] if lines and isinstance(lines[-1], dict) else {})
    it.rc, it.out, it.lines, it.took = done.returncode, done.stdout, lines, time.monotonic() - began
    it.text = " ".join((done.stdout + done.stderr).split())
    need(not check or it.rc == 0, f"tally {' '.join(map(str, words))}: {it.rc} {it.text[:600]}")
    return it


class Net:
    """`program` is the release with which commands are given and nodes are started."""

    def __init__(self):
        self.root = Path(tempfile.mkdtemp(prefix="caveat-"))
        self.dir, self.hosts, self.store = (
            self.root / "net",
            self.root / "hosts",
            self.root / "store",
        )
        self.client = self.dir / "client.json"
        self.running, self.children, self.held, self.program, self.before = {}, [], [], NEW, {}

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
        self, *options, program=NEW, replicas=3, gateways=1, dispatchers=1, store=True, settings=""
    ):
        self.program = need(program, "TALLY_OLD must name the program of 0.4.0")
        first = HOST if isinstance(replicas, int) else replicas[0]

        def hosts(count):
            return ",".join([first] * count if isinstance(count, int) else count)

        self.op(
            "init",
            "--replicas",
            hosts(replicas),
            "--gateways",
            hosts(gateways),
            "--dispatchers",
            hosts(dispatchers),
            "--provers",
            first,
            "--first-port",
            self.ports(30),
            "--work-rounds=1000",
            *options,
        )
        if store:
            self.store.mkdir()
            self.op("backup set-store", *([self.store] if store is True else store))
        for replica in self.all("replica") if settings else ():
            path = self.dir / replica / "node.toml"
            start, mark, rest = path.read_text().partition("[settings.store]")
            path.write_text(f"{start}\n[settings]\n{settings}\n{mark}{rest}")
        self.deploy(*self.nodes)
        return self

    def up(self, *options, **how):
        self.init(*options, **how).start().ready()
        self.bank = Wallet(
            self, "issuer", ["--issuer-key", self.dir / "operator/secrets/issuer.key"]
        )
        self.bank("mint", 10**9)
        return self

    @property
    def nodes(self):
        return {it["node"]: it for it in json.loads((self.dir / "operator/nodes.json").read_text())}

    def all(self, role):
        return sorted(it for it in self.nodes if it.startswith(role))

    def deploy(self, *nodes):
        for node in nodes:
            shutil.copytree(self.dir / node, self.hosts / node, dirs_exist_ok=True)

    def op(self, command, *words, dir=None, **how):
        return run(self.program, *command.split(), "--dir", dir or self.dir, *words, **how)

    def spawn(self, *line, log):
        with (self.root / f"{log}.log").open("ab") as out:
            child = subprocess.Popen(
                [*map(str, line)], stdin=subprocess.PIPE, stdout=out, stderr=out
            )
        self.children.append(child)
        return child

    def start(self, *nodes):
        for node in nodes or [it for it in self.nodes if it not in self.running]:
            kind = node.split("-")[0]
            self.running[node] = self.spawn(
                *self.before.get(node, self.before.get(kind, ())),
                self.program,
                kind,
                "--dir",
                self.hosts / node,
                "--supervised",
                log=node,
            )
        return self

    def ready(self, seconds=60):
        self.op("status", "--wait", seconds)
        return self

    def send(self, number, *nodes):
        for it in nodes:
            self.running[it].send_signal(number)

    def kill(self, *nodes, how=signal.SIGKILL):
        children = [self.running.pop(it) for it in nodes or list(self.running)]
        for it in children:
            it.send_signal(how)
        for it in children:
            it.wait(60)

    def stop(self, *nodes):
        self.kill(*nodes, how=signal.SIGTERM)

    def upgrade(self):
        """The manual's steps, from 0.4.0."""
        nodes = list(self.running)
        self.stop(*nodes)
        self.program = NEW
        self.start(*nodes)
        need(within(60, lambda: all(self.status(it) for it in nodes)), "a node did not start")
        self.op("upgrade")
        self.op("upgrade", "--finish")

    def status(self, node):
        if self.nodes[node]["host"] != HOST:  # Its status port needs a certificate.
            return next(
                (
                    it
                    for it in json.loads(self.op("status", "--json", check=False).out)
                    if it["node"] == node
                ),
                {},
            )
        try:
            with DIRECT.open(
                f"http://{HOST}:{self.nodes[node]['metrics_port']}/status", timeout=3
            ) as page:
                return json.load(page)
        except (OSError, ValueError):
            return {}

    def alarms(self):
        return {it: alarm for it in self.nodes if (alarm := self.status(it).get("alarm"))}

    def serves(self, seconds):
        return within(
            seconds, lambda: all(self.status(it).get("ready") for it in self.all("replica"))
        )

    def snapshot(self, *nodes):
        """Of these machines' disks, by default all, as after a power cut. They then run again."""
        self.kill(*(nodes := nodes or list(self.running)))
        for it in nodes:
            copy(self.hosts / it, self.root / "snapshot" / it)
        self.start(*nodes).ready()

    def roll_back(self):
        """Leaves those machines stopped."""
        nodes = [it.name for it in (self.root / "snapshot").iterdir()]
        for it in nodes:
            if it in self.running:
                self.kill(it)
        for it in nodes:
            copy(self.root / "snapshot" / it, self.hosts / it)
        return self

    def resume(self, *words, **how):
        need(
            within(
                60,
                lambda: (
                    self.op("backup resume --give-up-backups", *words, check=False, **how).rc == 0
                ),
            ),
            "the resume failed",
        )
        need(
            within(60, lambda: all(self.status(it).get("ready") for it in self.running)),
            "nobody serves after the resume",
        )

    def lose_blocks(self):
        """Every block since the snapshot, by the steps of docs/recovery.md. The notary stays
        well."""
        time.sleep(2.5)
        self.roll_back().start().resume()

    def new_boot(self, date_off_by=0):
        """Replicas that start from now on see another boot id, and a date that is off by so many
        seconds."""
        if not (library := self.root / "preload.so").exists():
            source = SOURCE / "tests/independent/one_machine/preload.c"
            subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
        (date := self.file("")).write_bytes(struct.pack("q", date_off_by))
        self.before["replica"] = [
            "env",
            f"LD_PRELOAD={library}",
            f"BOOT_FILE={self.file(str(uuid.uuid4()))}",
            f"DATE_FILE={date}",
        ]
        return self

    def file(self, contents):
        path = self.root / f"file-{random.randrange(10**9)}"
        path.write_text(contents if isinstance(contents, str) else json.dumps(contents))
        return path

    def wallet(self, name, funds=0, **how):
        wallet = Wallet(self, name, **how)
        if funds:
            self.bank("pay", wallet.address, funds)
            need(
                within(
                    20, lambda: wallet("claim") is None or wallet("balance")["balance"] == funds
                ),
                "the funds did not arrive",
            )
        return wallet

    def member(self):
        made = run(NEW, "wallet", "--json", "member", "new")
        return made["key"], made["phrase"]

    def join(self, name, kit, phrase):
        return Wallet(self, name, phrase=phrase, make=["join", kit])

    def start_recovery(self, owner, kit, heir, guardian):
        """`heir` and `guardian` are each a key and its phrase. Gives the heir's wallet."""

        def step(who, *words):
            return self.file(
                run(
                    NEW,
                    "wallet",
                    "--json",
                    "recover",
                    *words,
                    "--network",
                    self.client,
                    stdin=who[1],
                )["request"]
            )

        known = "--account", owner.address, "--heir", heir[0]
        approved = step(guardian, "approve", step(heir, "request", kit), *known)
        return Wallet(
            self, "heir", phrase=heir[1], make=["--give-up", 5, "recover", "start", kit, approved]
        )

    def close(self):
        for it in self.children:
            it.kill()
        for it in self.children:
            it.wait()
        shutil.rmtree(self.root, ignore_errors=True)


class Wallet:
    def __init__(self, net, name, options=(), client=None, program=None, phrase=None, make=None):
        self.net, self.name, self.program, self.path = (
            net,
            name,
            program or net.program,
            net.root / f"{name}.wallet",
        )
        self.words = ["wallet", "--json", "-w", self.path]
        made = self(
            *(make or ["restore" if phrase else "new"]),
            "--network",
            client or net.client,
            *options,
            stdin=phrase or "",
        )
        self.phrase, self.address = phrase or made.get("phrase"), self("address")["address"]

    def __call__(self, *words, **how):
        return run(self.program, *self.words, *words, **how)

    def attempt(self, *words, **how):
        return self(*words, check=False, **how)

    def spawn(self, *words):
        return self.net.spawn(self.program, *self.words, *words, log=self.name)

    def log(self):
        return (self.net.root / f"{self.name}.log").read_text()

    def twin(self, name, **how):
        return Wallet(self.net, name, phrase=self.phrase, **how)

    def worth(self):
        funds = self("balance")
        return funds["balance"] + funds["unclaimed"]

    def set_policy(self, *roles, **fields):
        """Gives the kit."""
        self(
            "policy",
            "set",
            self.net.file({"roles": [role("owner", "govern", "self"), *roles], **fields}),
        )
        return self.net.file(self("policy", "kit")["kit"])


def role(name, power, *keys, **limits):
    return {"name": name, "power": power, "keys": list(keys), **limits}


def with_other_sealing_key(address, donor):
    """The same account and mailbox, with the sealing key of `donor`."""
    letters, check = "qpzry9x8gf2tvdw0s3jn54khce6mua7l", 1
    own, other = ("".join(f"{letters.index(c):05b}" for c in it[6:-6]) for it in (address, donor))
    bits = own[: 37 * 8] + other[37 * 8 : 69 * 8] + own[69 * 8 :]
    digits = [int(bits[at : at + 5], 2) for at in range(0, len(bits), 5)]
    for digit in [
        *(c >> 5 for c in b"tally"),
        0,
        *(c & 31 for c in b"tally"),
        *digits,
        *[0] * 6,
    ]:  # Bech32m.
        top, check = check >> 25, (check & 0x1FFFFFF) << 5 ^ digit
        for bit, term in enumerate((0x3B6A57B2, 0x26508E6D, 0x1EA119FA, 0x3D4233DD, 0x2A1462B3)):
            check ^= term * (top >> bit & 1)
    return "tally1" + "".join(
        letters[it]
        for it in [*digits, *((check ^ 0x2BC830A3) >> 5 * (5 - at) & 31 for at in range(6))]
    )


def main(case):
    """`case(net)` gives whether the bug showed, and what it saw."""
    net = Net()
    conclude(lambda: case(net), net.close)
