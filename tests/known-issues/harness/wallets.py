"""Wallet files, used through `tally wallet`."""

import json
import subprocess
from pathlib import Path
from typing import Any, Self

from harness.network import Network
from harness.program import PATIENCE_S, TALLY, json_lines, tally


class Device:
    def __init__(self, net: Network, name: str) -> None:
        self.net, self.name, self.phrase = net, name, ""
        self.log = net.scratch / f"{name}.log"
        self.path = net.scratch / f"{name}.wallet"
        self.program = (TALLY,)
        self._words = ["wallet", "--json", f"--wallet={self.path}"]

    def new(self, *options: str, client: Path | None = None) -> Self:
        self.phrase = self("new", f"--network={client or self.net.client}", *options).get("phrase")
        return self

    def twin(self, name: str, client: Path | None = None) -> "Device":
        """Another device of the same account."""
        twin = Device(self.net, name)
        twin("restore", f"--network={client or self.net.client}", stdin=self.phrase)
        return twin

    def attempt(self, *words: object) -> subprocess.CompletedProcess[str]:
        return tally(*self._words, *words, check=False, program=self.program)

    def lines(self, *words: object, stdin: str = "") -> list[Any]:
        line = (*self._words, f"--timeout={PATIENCE_S}", *words)
        return json_lines(tally(*line, stdin=stdin, program=self.program).stdout)

    def __call__(self, *words: object, stdin: str = "") -> Any:
        return self.lines(*words, stdin=stdin)[0]

    def spawn(self, *words: object) -> subprocess.Popen[bytes]:
        return self.net.spawn(*self.program, *self._words, *words, log=self.name)

    @property
    def address(self) -> str:
        return str(self("address")["address"])

    def worth(self) -> int:
        funds = self("balance")
        return int(funds["balance"] + funds["unclaimed"])


def issuer(net: Network) -> Device:
    bank = Device(net, "issuer").new(f"--issuer-key={net.folder}/operator/secrets/issuer.key")
    bank("mint", 10**9)
    return bank


def client_file(net: Network, gateways: list[str]) -> Path:
    """A `client.json` that names these addresses for the gateways."""
    path = net.scratch / "relayed.json"
    path.write_text(json.dumps({**net.public, "gateways": gateways}))
    return path
