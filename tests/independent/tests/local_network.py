"""A network of real processes on this machine, and the faults that need no second machine."""

import json
import os
import random
import re
import shutil
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from record import FAULTS, Fault, wait_for_a_job_far_back

COUNTS = {"replica": 3, "gateway": 2, "dispatcher": 2, "prover": 2}
NODES = [f"{role}-{index}" for role, count in COUNTS.items() for index in range(count)]
REPLICAS = NODES[: COUNTS["replica"]]
PROVERS = NODES[-COUNTS["prover"] :]
NEWCOMERS = ["replica-3", "replica-4"]
SMALL_SETTINGS = """
[settings]
checkpoint_blocks = 20
retained_log_bytes = 4096

[settings.store]
location = "object-store"
local_bytes = 262144
"""


def hold_ports(count: int) -> tuple[int, ExitStack]:
    """Holds a run of ports, below those that outgoing connections take, and gives the first.

    A socket allows reuse only once it is bound. So another network's search fails on it, even
    while its node is down, and the node can still listen there.
    """
    while True:
        first = random.randrange(10_000, 30_000)
        try:
            with ExitStack() as held:
                for port in range(first, first + count):
                    holder = held.enter_context(socket.socket())
                    holder.bind(("127.0.0.1", port))
                    holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                    with socket.socket(type=socket.SOCK_DGRAM) as datagrams:
                        datagrams.bind(("127.0.0.1", port))
                return first, held.pop_all()
        except OSError:
            continue


class LocalNetwork:
    def __init__(self, tally: str, folder: Path, *options: str) -> None:
        self.tally = tally
        self.folder = folder
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.crashed: list[str] = []
        self.faults: list[Fault] = []
        first_port, self._ports = hold_ports(2 * (len(NODES) + len(NEWCOMERS)))
        self._first_port = f"--first-port={first_port}"
        hosts = [f"--{role}s={','.join(['127.0.0.1'] * count)}" for role, count in COUNTS.items()]
        # Short blocks and small eras let a short run reach expiries, and eras that are on disk.
        genesis = ["--block-interval-ms=100", "--era-size=32", "--work-rounds=1000"]
        self.run("init", *hosts, *genesis, self._first_port, "--bench-wallets=100", *options)
        for replica in REPLICAS:
            self.keep_little(replica)

    def keep_little(self, replica: str) -> None:
        """So that peers catch up from checkpoints, and old blocks come from the object store."""
        path = self.folder / replica / "node.toml"
        path.write_text(path.read_text().split("[settings")[0] + SMALL_SETTINGS)
        (self.folder / replica / "object-store").mkdir(exist_ok=True)

    def only_in_store(self) -> list[str]:
        def size(folder: Path) -> int:
            return sum(path.stat().st_size for path in folder.rglob("*") if path.is_file())

        return [
            replica
            for replica in REPLICAS
            if 2 * size(self.folder / replica / "data/bodies")
            < sum(map(size, (self.folder / replica / "object-store").rglob("segments")))
        ]

    def run(self, command: str, *arguments: str) -> None:
        line = [self.tally, *command.split(), f"--dir={self.folder}", *arguments]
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

    def close(self) -> None:
        self.kill(*self.running)
        self._ports.close()

    @contextmanager
    def fault(self, effect: str, *nodes: str) -> Iterator[None]:
        start = time.time()
        yield
        self.faults.append(Fault(start, time.time(), [*nodes], effect))

    def save_faults(self, record: Path) -> None:
        lines = [json.dumps(vars(fault)) + "\n" for fault in self.faults]
        (record / FAULTS).write_text("".join(lines))

    @contextmanager
    def down(self, *nodes: str) -> Iterator[None]:
        with self.fault("restart", *nodes):
            self.kill(*nodes)
            yield
            self.start(*nodes)

    def restart(self, *nodes: str) -> None:
        with self.down(*nodes):
            time.sleep(0.5)

    def pause(self, seconds: float, *nodes: str) -> None:
        with self.paused(*nodes):
            time.sleep(seconds)

    @contextmanager
    def paused(self, *nodes: str) -> Iterator[None]:
        with self.fault("unwell", *nodes):
            for node in nodes:
                self.running[node].send_signal(signal.SIGSTOP)
            yield
            for node in nodes:
                self.running[node].send_signal(signal.SIGCONT)

    def swap_disk(self, replica: str, other: Path | None) -> None:
        with self.down(replica):
            shutil.rmtree(self.folder / replica / "data")
            if other:
                other.rename(self.folder / replica / "data")

    def upgrade(self, tally: str) -> None:
        """Moves to `tally` by a rolling restart."""
        self.tally = tally
        for node in NODES:
            with self.fault("restart", node):
                self.running[node].terminate()
                self.running[node].wait()
                self.running.pop(node).communicate()
                self.start(node)
            self.recover()

    def damage(self, replica: str, rng: random.Random) -> None:
        """Flips a byte in each file of blocks, under the running replica."""
        for path in (self.folder / replica / "data/archive").rglob("*.bodies"):
            with path.open("r+b") as file:
                if (size := path.stat().st_size) > 4096:
                    at = rng.randrange(100, size)
                    os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, at)[0] ^ 255]), at)

    def recover(self) -> None:
        """Waits for every node, as at most a minority of the disks may be stale at once."""
        try:
            self.run("status", "--wait=120")
        except subprocess.CalledProcessError as error:
            codes = {node: process.poll() for node, process in self.running.items()}
            raise AssertionError(f"a node is not ready; exit codes: {codes}") from error
        time.sleep(1)

    def lose_gateways_with_accepted_jobs(self, record: Path, *gateways: str) -> None:
        """They are killed in a pool of one slot, once the first has accepted a job far back in it.

        The network must allow timer proofs, since its others take no time.
        """
        settings = self.folder / PROVERS[0] / "node.toml"
        usual = settings.read_text()
        with self.down(*PROVERS):
            settings.write_text(re.sub(r"(?m)^slots = .*", "slots = 1", usual))
            self.start(PROVERS[0])
            assert wait_for_a_job_far_back(record, gateways[0], 40), "no job was accepted"
            self.kill(PROVERS[0])
            self.restart(*gateways)
            settings.write_text(usual)
        time.sleep(6)

    def lose_a_gateway_in_an_outage(self, gateway: str) -> None:
        """While the ledger stands still, the pool proves on, and jobs pile up at gateways."""
        with self.down(*REPLICAS):
            time.sleep(2.5)
            self.restart(gateway)
        time.sleep(6)

    def change_replicas_and_keys(self, emptied: str) -> None:
        self.run("credential replace", "pool")
        # The newcomers start late. Their disks and the emptied one are not a lost majority.
        with self.fault("restart", *NEWCOMERS):
            self.run("replicas add", "127.0.0.1,127.0.0.1", self._first_port)
            self.swap_disk(emptied, None)
            self.start(*NEWCOMERS)
        self.recover()
        with self.fault("restart", "replica-1"):
            self.run("credential replace", "replica-1")
        self.recover()
        self.run("credential replace", "pool", "--finish")
        self.run("replicas remove", "replica-0,replica-4")  # They run on, and must not mislead.
        self.recover()

    def suffer(self, rng: random.Random) -> None:
        """One fault of each kind, on targets drawn at random."""
        rolled_back, old_disk = rng.choice(REPLICAS), self.folder / "old-disk"
        with self.down(rolled_back):
            shutil.copytree(self.folder / rolled_back / "data", old_disk)
        self.recover()
        self.lose_a_gateway_in_an_outage(f"gateway-{rng.randrange(COUNTS['gateway'])}")
        for replica in rng.sample(REPLICAS, len(REPLICAS)):
            self.pause(2, replica)
        # Longer than receipts may stop for, so the others have to take over.
        self.pause(7, *(f"{role}-{rng.randrange(count)}" for role, count in COUNTS.items()))
        # Blocks stretch while the pool is silent.
        self.pause(6, *PROVERS)
        for role in "gateway", "dispatcher", "prover":
            self.restart(f"{role}-{rng.randrange(COUNTS[role])}")
        self.recover()
        self.swap_disk(rolled_back, old_disk)
        self.recover()
        self.restart(*NODES)
        self.recover()
        rebuilt = rng.choice(REPLICAS)
        self.change_replicas_and_keys(rebuilt)
        self.damage(rebuilt, rng)
