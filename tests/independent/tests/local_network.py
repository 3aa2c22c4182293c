"""A network of real processes on this machine, and the faults that need no second machine."""

import os
import random
import shutil
import signal
import socket
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path

COUNTS = {"replica": 3, "gateway": 2, "dispatcher": 2, "prover": 2}
NODES = [f"{role}-{index}" for role, count in COUNTS.items() for index in range(count)]
REPLICAS = NODES[: COUNTS["replica"]]


def free_ports(count: int) -> int:
    """The first of a run of free ports, below those that outgoing connections take."""
    while True:
        first = random.randrange(10_000, 30_000)
        try:
            with ExitStack() as held:
                for port in range(first, first + count):
                    held.enter_context(socket.socket()).bind(("127.0.0.1", port))
        except OSError:
            continue
        return first


class LocalNetwork:
    def __init__(self, tally: str, folder: Path) -> None:
        self.tally = tally
        self.folder = folder
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.crashed: list[str] = []
        hosts = [f"--{role}s={','.join(['127.0.0.1'] * count)}" for role, count in COUNTS.items()]
        # Short blocks and small eras let a short run reach expiries, and eras that are on disk.
        genesis = ["--block-interval-ms=100", "--era-size=32", "--work-rounds=1000"]
        ports = f"--first-port={free_ports(2 * len(NODES))}"
        self.run("init", *hosts, *genesis, ports, "--bench-wallets=100")
        for replica in REPLICAS:
            with (folder / replica / "node.toml").open("a") as settings:
                settings.write("\n[settings]\ncheckpoint_blocks = 20\nretained_log_bytes = 4096\n")

    def run(self, command: str, *arguments: str) -> None:
        line = [self.tally, command, f"--dir={self.folder}", *arguments]
        subprocess.run(line, check=True, stdout=subprocess.DEVNULL)

    def start(self, *nodes: str) -> None:
        for node in nodes:
            line = [self.tally, node.split("-")[0], f"--dir={self.folder / node}", "--supervised"]
            with (self.folder / f"{node}.log").open("ab") as log:
                self.running[node] = subprocess.Popen(line, stdin=subprocess.PIPE, stderr=log)

    def kill(self, *nodes: str) -> None:
        self.crashed += [node for node in nodes if self.running[node].poll() is not None]
        for node in nodes:
            self.running[node].kill()
        for node in nodes:
            self.running.pop(node).communicate()

    def restart(self, *nodes: str) -> None:
        self.kill(*nodes)
        time.sleep(0.5)
        self.start(*nodes)

    def pause(self, node: str, seconds: float) -> None:
        self.running[node].send_signal(signal.SIGSTOP)
        time.sleep(seconds)
        self.running[node].send_signal(signal.SIGCONT)

    def swap_disk(self, replica: str, other: Path | None) -> None:
        self.kill(replica)
        shutil.rmtree(self.folder / replica / "data")
        if other:
            other.rename(self.folder / replica / "data")
        self.start(replica)

    def damage(self, replica: str, rng: random.Random) -> None:
        """Flips a byte in each file of blocks, under the running replica."""
        for path in (self.folder / replica / "data/archive").rglob("*.bodies"):
            with path.open("r+b") as file:
                if (size := path.stat().st_size) > 4096:
                    at = rng.randrange(100, size)
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 255]), at)

    def recover(self) -> None:
        """Waits for every node, as at most a minority of the disks may be stale at once."""
        self.run("status", "--wait=120")
        time.sleep(1)

    def suffer(self, rng: random.Random) -> None:
        """One fault of each kind, on targets drawn at random."""
        rolled_back, old_disk = rng.choice(REPLICAS), self.folder / "old-disk"
        self.kill(rolled_back)
        shutil.copytree(self.folder / rolled_back / "data", old_disk)
        self.start(rolled_back)
        self.recover()
        for replica in rng.sample(REPLICAS, len(REPLICAS)):
            self.pause(replica, 2)
        for role in "gateway", "dispatcher", "prover":
            self.pause(f"{role}-{rng.randrange(COUNTS[role])}", 1)
            self.restart(f"{role}-{rng.randrange(COUNTS[role])}")
        self.recover()
        self.swap_disk(rolled_back, old_disk)
        self.recover()
        self.restart(*NODES)
        self.recover()
        rebuilt = rng.choice(REPLICAS)
        self.swap_disk(rebuilt, None)
        self.recover()
        self.damage(rebuilt, rng)
