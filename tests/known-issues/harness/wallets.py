"""Wallet files, used through `tally wallet`."""

import json
import re
import subprocess
import urllib.error
import urllib.request
from collections.abc import Sequence
from pathlib import Path
from typing import Any, Self

from harness.network import DIRECT, Network
from harness.program import PATIENCE_S, TALLY, json_lines, tally, until


class Device:
    def __init__(self, net: Network, name: str, program: Sequence[str] = (TALLY,)) -> None:
        self.net, self.name, self.phrase = net, name, ""
        self.program = program
        self.path = net.scratch / f"{name}.wallet"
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
        done = tally(
            *self._words, f"--timeout={PATIENCE_S}", *words, stdin=stdin, program=self.program
        )
        return json_lines(done.stdout)

    def __call__(self, *words: object, stdin: str = "") -> Any:
        return self.lines(*words, stdin=stdin)[0]

    def spawn(self, *words: object) -> subprocess.Popen[bytes]:
        return self.net.spawn(*self.program, *self._words, *words, log=self.name)

    def printed(self) -> str:
        """By the commands that were spawned."""
        return (self.net.scratch / f"{self.name}.log").read_text()

    @property
    def address(self) -> str:
        return str(self("address")["address"])

    def worth(self) -> int:
        funds = self("balance")
        return int(funds["balance"] + funds["unclaimed"])


class Till:
    """A wallet behind `serve`."""

    def __init__(self, device: Device, *options: str) -> None:
        self.server = device.spawn(*options, "serve", "--listen=127.0.0.1:0")
        line = until(lambda: re.findall(r'(?m)^\{.*"url".*\n', device.printed()))[0]
        self._announced = json.loads(line)

    def __call__(self, path: str, body: Any = None) -> Any:
        """The answer's JSON, whatever its status."""
        token = Path(self._announced["token_file"]).read_text().strip()
        request = urllib.request.Request(
            f"{self._announced['url']}/v1/{path}",
            body and json.dumps(body).encode(),
            {"Authorization": f"Bearer {token}"},
        )
        try:
            answer = DIRECT.open(request)
        except urllib.error.HTTPError as refusal:
            answer = refusal
        with answer:
            return json.load(answer)


def issuer(net: Network) -> Device:
    bank = Device(net, "issuer").new(f"--issuer-key={net.folder}/operator/secrets/issuer.key")
    bank("mint", 10**9)
    return bank


def client_file(net: Network, gateways: list[str]) -> Path:
    """A `client.json` that names these addresses for the gateways."""
    path = net.scratch / "relayed.json"
    path.write_text(json.dumps({**net.public, "gateways": gateways}))
    return path
