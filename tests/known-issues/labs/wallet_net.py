"""A small network and its wallets, all real processes on loopback."""

import contextlib
import http.client
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from labs.common import conclude, unless_right

TALLY = os.environ.get("TALLY", "tally")
HOST = "127.0.0.1"


def hold_ports(count, stack):
    while True:
        first = random.randrange(10_000, 30_000)
        try:
            with contextlib.ExitStack() as held:
                for port in range(first, first + count):
                    holder = held.enter_context(socket.socket())
                    holder.bind((HOST, port))
                    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
                        datagrams.bind((HOST, port))
                stack.enter_context(held.pop_all())
                return first
        except OSError:
            continue


def run(*words, stdin="", check=True, timeout=300, program=None):
    line = [program or TALLY, *map(str, words)]
    done = subprocess.run(line, input=stdin, capture_output=True, text=True, timeout=timeout)
    assert not check or done.returncode == 0, done
    return done


def within(seconds, look, step=0.1):
    end = time.monotonic() + seconds
    while not (value := look()) and time.monotonic() < end:
        time.sleep(step)
    return value


class Net:
    def __init__(self, *options, slots=16, gateways=2):
        self.stack = contextlib.ExitStack()
        self.scratch = Path(self.stack.enter_context(tempfile.TemporaryDirectory(prefix="holds-")))
        self.folder = self.scratch / "net"
        self.client = self.folder / "client.json"
        self.running = {}
        self.counts = {"replica": 3, "gateway": gateways, "dispatcher": 1, "prover": 1}
        self.options = [f"--slots={slots}", "--timer-proofs", "--work-rounds=1000", *options]

    def __enter__(self):
        try:
            hosts = [f"--{role}s={','.join([HOST] * n)}" for role, n in self.counts.items()]
            first = hold_ports(2 * sum(self.counts.values()), self.stack)
            self.operate("init", *hosts, f"--first-port={first}", *self.options)
            self.nodes = [f"{role}-{i}" for role, n in self.counts.items() for i in range(n)]
            self.replicas = self.nodes[:3]
            self.start().ready()
            self.bank = Device(self, "issuer")
            self.bank(
                "new",
                f"--network={self.client}",
                f"--issuer-key={self.folder}/operator/secrets/issuer.key",
            )
            self.bank("mint", 10**12)
            return self
        except BaseException:
            self.stack.close()
            raise

    def __exit__(self, *_):
        self.stack.close()

    def operate(self, command, *words, check=True):
        return run(*command.split(), f"--dir={self.folder}", *words, check=check)

    def spawn(self, *line, log):
        with (self.scratch / f"{log}.log").open("ab") as out:
            child = subprocess.Popen(
                [*map(str, line)], stdin=subprocess.PIPE, stdout=out, stderr=out
            )
        self.stack.enter_context(child)
        self.stack.callback(child.kill)
        return child

    def start(self, *nodes):
        for node in nodes or [it for it in self.nodes if it not in self.running]:
            line = TALLY, node.split("-")[0], f"--dir={self.folder / node}", "--supervised"
            self.running[node] = self.spawn(*line, log=node)
        return self

    def ready(self):
        self.operate("status", "--wait=120")
        return self

    def send(self, number, *nodes):
        for node in nodes:
            self.running[node].send_signal(number)

    def kill(self, *nodes, number=signal.SIGKILL):
        self.send(number, *nodes)
        for node in nodes:
            self.running.pop(node).wait()

    def save_backup(self):
        time.sleep(1)
        self.kill("replica-0", number=signal.SIGTERM)
        run("backup", "save", f"--dir={self.folder}/replica-0", f"--store={self.scratch}/saved")
        self.start().ready()

    def resume_from_backup(self):
        """By the steps of docs/recovery.md."""
        self.kill(*list(self.running))
        for replica in self.replicas:
            shutil.rmtree(self.folder / replica / "data")
            run(
                "backup",
                "restore",
                f"--dir={self.folder / replica}",
                f"--store={self.scratch}/saved",
            )
        self.start()
        assert within(
            120,
            lambda: self.operate("backup resume --give-up-backups", check=False).returncode == 0,
        )
        self.ready()

    def wallet(self, name, money=0):
        device = Device(self, name)
        device.phrase = device("new", f"--network={self.client}")["phrase"]
        if money:
            self.bank("pay", device.address, money)
            device("claim")
        return device


class Device:
    def __init__(self, net, name):
        self.net, self.name, self.phrase, self.program = net, name, "", TALLY
        self.path = net.scratch / f"{name}.wallet"
        self.log = net.scratch / f"{name}.log"
        self.words = ["wallet", "--json", f"--wallet={self.path}"]

    def attempt(self, *words, stdin="", timeout=300):
        """The exit code, and the first line of JSON."""
        done = run(
            *self.words, *words, stdin=stdin, check=False, timeout=timeout, program=self.program
        )
        self.stderr = done.stderr
        self.lines = [json.loads(it) for it in done.stdout.splitlines() if it[:1] in "[{" and it]
        return done.returncode, self.lines[0] if self.lines else None

    def __call__(self, *words, stdin=""):
        code, answer = self.attempt(*words, stdin=stdin)
        assert code == 0, (self.name, words, code, answer, self.stderr)
        return answer

    def spawn(self, *words):
        return self.net.spawn(self.program, *self.words, *words, log=self.name)

    def twin(self, name):
        twin = Device(self.net, name)
        twin.phrase = self.phrase
        twin("restore", f"--network={self.net.client}", stdin=self.phrase)
        return twin

    @property
    def address(self):
        return self("address")["address"]

    def serve(self, *options, before=()):
        return Server(self, options, before)


class Server:
    def __init__(self, device, options, before):
        self.device, self.port = device, hold_ports(1, device.net.stack)
        self.line = *before, "serve", f"--listen={HOST}:{self.port}", *options
        self.start()

    def start(self):
        self.process = self.device.spawn(*self.line)
        token = Path(f"{self.device.path}-token")

        def is_up():
            with contextlib.suppress(OSError):
                self.token = token.read_text().strip()
                return self.call("/v1/balance")[0] == 200

        assert within(90, is_up), self.device.log.read_text()[-2000:]

    def stop(self, number=signal.SIGTERM):
        self.process.send_signal(number)
        self.process.wait()

    def call(self, path, body=None, timeout=300):
        """The status, and the JSON."""
        with contextlib.closing(
            http.client.HTTPConnection(HOST, self.port, timeout=timeout)
        ) as link:
            sent = None if body is None else json.dumps(body)
            link.request(
                "GET" if body is None else "POST",
                path,
                sent,
                {"Authorization": f"Bearer {self.token}"},
            )
            answer = link.getresponse()
            return answer.status, json.loads(answer.read() or "null")

    def __call__(self, path, body=None):
        status, answer = self.call(path, body)
        assert status == 200, (path, status, answer)
        return answer


def main(case):
    """`case()` gives whether the product is right, and what it saw."""
    conclude(lambda: unless_right(*case()))
