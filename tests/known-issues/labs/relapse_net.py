"""Shared set-up: a scratch folder, a `tally up` network in it, and wallets."""

import contextlib
import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from harness.program import TALLY
from labs.common import conclude, unless_right


class Answer:
    def __init__(self, code, out, err, seconds):
        self.code, self.out, self.err, self.seconds = code, out, err, seconds

    @property
    def lines(self):
        return [json.loads(line) for line in self.out.splitlines() if line.strip()]

    @property
    def json(self):
        return self.lines[0]

    @property
    def why(self):
        return (self.err.strip().splitlines() or [""])[-1][:220]

    def __repr__(self):
        return f"exit {self.code} in {self.seconds:.1f} s: {self.out.strip()[:200]} {self.why}"


def tally(*args, stdin="", timeout=150, check=False, **more):
    began = time.monotonic()
    data = stdin if isinstance(stdin, bytes) else stdin.encode()
    done = subprocess.run(
        [TALLY, *map(str, args)], input=data, capture_output=True, timeout=timeout, **more
    )
    answer = Answer(
        done.returncode,
        done.stdout.decode(errors="replace"),
        done.stderr.decode(errors="replace"),
        time.monotonic() - began,
    )
    assert not check or answer.code == 0, f"tally {' '.join(map(str, args))[:150]}: {answer}"
    return answer


def until(test, seconds, what):
    deadline = time.monotonic() + seconds
    while not (value := test()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {seconds} s for {what}")
        time.sleep(0.1)
    return value


def descendants(pid):
    found = []
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        try:
            for child in map(int, listing.read_text().split()):
                found += [child, *descendants(child)]
        except OSError:
            pass
    return found


def send(pids, sig):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, sig)


class Wallet:
    def __init__(self, net, name):
        self.net, self.path, self.phrase = net, net.dir / f"{name}.wallet", None

    def __call__(self, *args, **more):
        return tally("wallet", "-w", self.path, "--json", *args, **more)

    def ok(self, *args, **more):
        return self(*args, check=True, **more).json

    @property
    def address(self):
        return self.ok("address")["address"]


class Net:
    def __init__(self, folder):
        self.dir, self.up, self.children, self.count = folder, None, [], 0
        self.home = folder / "net"
        self.client = self.home / "client.json"

    def start(self, *options, resume=False):
        """Proofs are made cheap, so that cases can share a machine. With --timer-proofs they
        take 200 ms."""
        log = self.dir / "up.log"
        with open(log, "w") as out:
            self.up = subprocess.Popen(
                [
                    TALLY,
                    "up",
                    "--dir",
                    str(self.home),
                    "--work-rounds",
                    "20000",
                    "--join-delay",
                    "0",
                    "--max-provers",
                    "2",
                    *map(str, options),
                ],
                stdin=subprocess.DEVNULL,
                stdout=out,
                stderr=out,
            )
        if resume:
            until(
                lambda: tally("backup", "resume", "--dir", self.home).code == 0,
                40,
                "the restored replicas",
            )
        until(
            lambda: "Tally is up" in log.read_text() or self.up.poll() is not None, 60, "tally up"
        )
        assert self.up.poll() is None, log.read_text()
        return self

    def stop(self):
        if self.up and self.up.poll() is None:
            ours = descendants(self.up.pid)
            send([*ours, self.up.pid], signal.SIGCONT)
            self.up.terminate()
            try:
                self.up.wait(15)
            except subprocess.TimeoutExpired:
                send([*descendants(self.up.pid), self.up.pid], signal.SIGKILL)
                self.up.wait()
        self.up = None

    def pids(self, role, index=None):
        """Of this network's own nodes."""
        found = []
        for pid in descendants(self.up.pid):
            try:
                words = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            except OSError:
                continue
            if words[1:2] == [role] and (
                index is None or any(w.endswith(f"{role}-{index}") for w in words)
            ):
                found.append(pid)
        return found

    def blank(self, name=None):
        self.count += 1
        return Wallet(self, name or f"w{self.count}")

    def issuer(self, amount=10**9):
        wallet = self.blank("issuer")
        wallet.ok(
            "new",
            "--network",
            self.client,
            "--issuer-key",
            self.home / "operator/secrets/issuer.key",
        )
        wallet.ok("mint", amount)
        self.bank = wallet
        return wallet

    def wallet(self, name=None, funds=0):
        wallet = self.blank(name)
        wallet.phrase = wallet.ok("new", "--network", self.client)["phrase"]
        if funds:
            self.bank.ok("pay", wallet.address, funds)
            wallet.ok("claim")
        return wallet

    def sheet(self, rows):
        self.count += 1
        path = self.dir / f"sheet{self.count}.csv"
        path.write_text(
            "address,amount,memo\n" + "".join(",".join(map(str, row)) + "\n" for row in rows)
        )
        return path


def run(case):
    """`case(net)` gives whether the product is right, and what it saw."""
    net = Net(Path(tempfile.mkdtemp(prefix="tally-")))

    def close():
        for child in net.children:
            child.kill()
        net.stop()
        shutil.rmtree(net.dir)

    conclude(lambda: unless_right(*case(net)), close)
