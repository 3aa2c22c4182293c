"""A network from `tally init` on loopback, with each node as a process of its own."""

import json
import signal
import subprocess
import urllib.request
from collections.abc import Sequence
from contextlib import AsyncExitStack
from pathlib import Path
from typing import Any, Self

from harness.program import PATIENCE_S, TALLY, tally
from local_network import hold_ports
from protocol.crypto import Signer

HOST = "127.0.0.1"
OPENING_BALANCE = 1_000_000
DIRECT = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Network:
    def __init__(self, scratch: Path) -> None:
        self.scratch = scratch
        self.folder = scratch / "net"
        self.client = self.folder / "client.json"
        self.cleanup = AsyncExitStack()
        self.running: dict[str, subprocess.Popen[bytes]] = {}
        self.program: Sequence[str] = (TALLY,)
        """For the operator's commands."""
        self.owners: list[Signer] = []

    def init(
        self,
        *options: str,
        funded: int = 1,
        replicas: int = 3,
        gateways: int = 2,
        dispatchers: int = 2,
        slots: int = 4,
    ) -> Self:
        """A proof uses no CPU and holds its slot for 200 ms, so each slot makes five a second."""
        counts = {"replica": replicas, "gateway": gateways, "dispatcher": dispatchers, "prover": 1}
        hosts = [f"--{role}s={','.join([HOST] * count)}" for role, count in counts.items()]
        funds = self.fund(funded) if funded else []
        pool = [f"--slots={slots}", "--timer-proofs", "--work-rounds=1000"]
        self.operate("init", *hosts, self.ports(2 * sum(counts.values())), *funds, *pool, *options)
        return self

    def fund(self, count: int) -> list[str]:
        """The options with which genesis funds that many new accounts."""
        self.owners = [Signer() for _ in range(count)]
        keys = self.scratch / "funded"
        keys.write_text("".join(owner.public.hex() + "\n" for owner in self.owners))
        return [f"--fund={keys}", f"--opening-balance={OPENING_BALANCE}"]

    def ports(self, count: int) -> str:
        first, held = hold_ports(count)
        self.cleanup.enter_context(held)
        return f"--first-port={first}"

    def operate(self, command: str, *words: object) -> str:
        return tally(*command.split(), f"--dir={self.folder}", *words, program=self.program).stdout

    def attempt(self, command: str, *words: object) -> subprocess.CompletedProcess[str]:
        return tally(*command.split(), f"--dir={self.folder}", *words, check=False)

    def configure_replicas(self, settings: str) -> Self:
        for replica in self.all("replica"):
            with (self.folder / replica / "node.toml").open("a") as config:
                config.write(f"[settings]\n{settings}\n")
        return self

    @property
    def nodes(self) -> dict[str, Any]:
        listed = json.loads((self.folder / "operator/nodes.json").read_text())
        return {node["node"]: node for node in listed}

    @property
    def public(self) -> Any:
        return json.loads(self.client.read_text())

    def key(self, path: str) -> Signer:
        return Signer(bytes.fromhex((self.folder / path).read_text()))

    def all(self, role: str) -> list[str]:
        return [node for node in self.nodes if node.startswith(role)]

    def address(self, node: str) -> tuple[str, int]:
        return HOST, self.nodes[node]["port"]

    def spawn(self, *line: object, log: str) -> subprocess.Popen[bytes]:
        """It is killed when the case ends."""
        with (self.scratch / f"{log}.log").open("ab") as out:
            child = subprocess.Popen(
                [*map(str, line)], stdin=subprocess.PIPE, stdout=out, stderr=out
            )
        self.cleanup.enter_context(child)
        self.cleanup.callback(child.kill)
        return child

    def start(self, *nodes: str, program: Sequence[str] = (TALLY,)) -> Self:
        """With no names, every node that does not run."""
        for node in nodes or self.nodes.keys() - self.running.keys():
            line = [*program, node.split("-")[0], f"--dir={self.folder / node}", "--supervised"]
            self.running[node] = self.spawn(*line, log=node)
        return self

    def ready(self) -> Self:
        self.operate("status", f"--wait={PATIENCE_S}")
        return self

    def kill(self, *nodes: str) -> None:
        self.signal(signal.SIGKILL, *nodes)
        for node in nodes:
            self.running.pop(node).wait()

    def stop(self, *nodes: str) -> None:
        self.signal(signal.SIGTERM, *nodes)
        for node in nodes:
            self.running.pop(node).wait()

    def signal(self, number: signal.Signals, *nodes: str) -> None:
        for node in nodes:
            self.running[node].send_signal(number)

    def status(self, node: str) -> Any:
        """Empty if the node does not answer."""
        try:
            return json.loads(self._page(node, "status"))
        except OSError:
            return {}

    def metric(self, node: str, name: str) -> float:
        lines = self._page(node, "metrics").splitlines()
        return sum(float(it.split()[-1]) for it in lines if it.startswith(f"tally_{name}"))

    def _page(self, node: str, path: str) -> str:
        url = f"http://{HOST}:{self.nodes[node]['metrics_port']}/{path}"
        with DIRECT.open(url, timeout=PATIENCE_S) as page:
            return str(page.read().decode())
