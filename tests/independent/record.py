"""What a run leaves in its folder: the client writes it, and the checks read nothing else."""

import json
import shutil
import time
from base64 import b64decode, b64encode
from collections.abc import Iterator
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path
from typing import Any, BinaryIO, Self, get_args

from tally.v1 import public_pb2 as api

from protocol.charters import REPLICA_NAMES
from protocol.encoding import Reader, uint
from protocol.headers import Genesis, Header

SETTING, FUNDED, EVENTS, BLOCKS = "setting.json", "funded.bin", "events.jsonl", "blocks.bin"
FAULTS = "faults.jsonl"
UPGRADED = "upgraded"
"""Whoever upgrades a network of release 0.5.0 makes this file once every server is new."""
PULSE, PHONE, LEFT_ALONE, CONTROLLED = "pulse", "phone", "left alone", "controlled"
WITH_A_PASS = "with a pass"
"""The scenarios that the checks know by name."""
ACCEPTED_ALONE_SECONDS = 20
"""How long after sending it the client leaves an accepted job alone."""
FAR_BACK, FAR_BACK_MS = "far-back-at-", 1500
"""The client makes this file, with a gateway's name, when it leaves a job with so long to wait."""
EFFECTS = ("unwell", "restart", "clock")
REPLAYED = "replayed datagram"
"""The way of a call whose very packets were sent before."""
UNCERTIFIED = " without a certificate"
"""Ends the server's name in a call that a replica must not answer."""


@dataclass
class Exchange:
    """One call and its reply. Times are seconds on the client's monotonic clock."""

    server: str
    sent: float
    ended: float
    call: bytes
    reply: bytes
    """Empty if the connection failed or timed out."""
    status: str
    """A unary call's gRPC status, or empty."""
    honest: bool
    way: str


@dataclass
class Traffic:
    """The datagrams of one socket, in order: bytes sent are positive, and received negative."""

    server: str
    sizes: list[int]


@dataclass
class Stray:
    """A reply that names no call under way on its session or socket."""

    server: str
    named: str


@dataclass
class Attempt:
    """An intent that the client built."""

    intent: bytes
    witness: bytes
    payment: str
    """The idempotency key, which all attempts at one payment share."""
    scenario: str
    forgery: str = ""
    """Why this transaction must never commit, if it must not."""
    fools_gateway: bool = False
    """It is a forgery that only the ledger can stop."""


@dataclass
class Copy:
    """A block as one replica served it."""

    server: str
    height: int
    digest: bytes
    closing: bool


@dataclass
class History:
    """All that a replica proved of one account when a run had ended."""

    account: bytes
    state: bytes
    """A GetAccountResponse."""
    transactions: list[bytes]
    """Each is a CommittedTransaction."""


@dataclass
class Trouble:
    """Something that the client could not finish."""

    message: str


@dataclass
class Clock:
    """Ties the client's monotonic clock to the date."""

    unix_at_zero: float


@dataclass
class Fault:
    """A line of faults.jsonl, which whoever injects the faults writes. Times are Unix seconds."""

    start: float
    end: float
    nodes: list[str]
    effect: str
    """One of `EFFECTS`, which README.md explains."""


Event = Exchange | Traffic | Stray | Attempt | Copy | History | Trouble | Clock
EVENT_KINDS = {kind.__name__: kind for kind in get_args(Event)}


def block_digest(block: api.GetBlockResponse) -> bytes:
    """Covers all but the attestations, which may differ from replica to replica."""
    digest = sha256(Header.read(Reader(block.header)).encode())
    for entry in block.entries:
        for part in entry.entry, entry.accepted:
            digest.update(uint(len(part), 4))
            digest.update(part)
    return digest.digest()


@dataclass
class Setting:
    genesis: Genesis
    accounts: set[bytes]
    mailboxes: set[bytes]
    """The client's own accounts and mailboxes, whose history the checks keep."""
    nodes: dict[str, str]
    """Each one's zone, which may be empty."""
    is_excerpt: bool
    """The record holds the blocks' headers and the client's own histories, and no other entries."""

    @classmethod
    def load(cls, folder: Path) -> Self:
        saved = json.loads((folder / SETTING).read_text())
        accounts, boxes = ({*map(bytes.fromhex, saved[key])} for key in ("accounts", "mailboxes"))
        return cls(Genesis(saved["genesis"]), accounts, boxes, saved["nodes"], saved["excerpt"])

    def save(self, folder: Path) -> None:
        saved = {
            "genesis": self.genesis.json,
            "accounts": [*self.accounts],
            "mailboxes": [*self.mailboxes],
            "nodes": self.nodes,
            "excerpt": self.is_excerpt,
        }
        (folder / SETTING).write_text(json.dumps(saved, default=bytes.hex))


def wait_for_a_job_far_back(folder: Path, gateway: str, seconds: float) -> bool:
    """Whether the client leaves one at this gateway within that time. `*` stands for any."""
    for mark in folder.glob(FAR_BACK + gateway):
        mark.unlink()
    until = time.monotonic() + seconds
    while not (found := any(folder.glob(FAR_BACK + gateway))) and time.monotonic() < until:
        time.sleep(0.02)
    return found


class Recorder:
    def __init__(self, folder: Path, setting: Setting, funded: Path) -> None:
        folder.mkdir(parents=True)
        self.folder = folder
        setting.save(folder)
        if setting.genesis.header.supply and not setting.is_excerpt:
            shutil.copy(funded, folder / FUNDED)
        (folder / FAULTS).touch()
        self._events = (folder / EVENTS).open("w")
        self._blocks = (folder / BLOCKS).open("wb")

    def add(self, event: Event) -> None:
        line = json.dumps(
            [type(event).__name__, vars(event)],
            default=lambda data: {"base64": b64encode(data).decode()},
        )
        if not self._events.closed:  # A datagram socket may linger past the end.
            print(line, file=self._events)

    def add_block(self, block: api.GetBlockResponse) -> None:
        data = block.SerializeToString()
        self._blocks.write(uint(len(data), 4) + data)
        self._blocks.flush()

    def close(self) -> None:
        # The end mark goes last: a checker that follows the blocks then finds every event.
        self._events.close()
        self._blocks.write(uint(0, 4))
        self._blocks.close()


@dataclass
class Record:
    exchanges: list[Exchange] = field(default_factory=list)
    traffic: list[Traffic] = field(default_factory=list)
    strays: list[Stray] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    copies: list[Copy] = field(default_factory=list)
    histories: list[History] = field(default_factory=list)
    troubles: list[Trouble] = field(default_factory=list)
    clocks: list[Clock] = field(default_factory=list)
    faults: list[Fault] = field(default_factory=list)

    @classmethod
    def load(cls, folder: Path) -> Self:
        def revive(fields: dict[str, Any]) -> Any:
            return b64decode(fields["base64"]) if "base64" in fields else fields

        events: dict[str, list[Any]] = {name: [] for name in EVENT_KINDS}
        with (folder / EVENTS).open() as lines:
            for line in lines:
                name, fields = json.loads(line, object_hook=revive)
                events[name].append(EVENT_KINDS[name](**fields))
        record = cls(*events.values())
        record.faults = [
            Fault(**json.loads(line)) for line in (folder / FAULTS).read_text().splitlines()
        ]
        nodes = [*Setting.load(folder).nodes, *REPLICA_NAMES]
        for fault in record.faults:
            if fault.effect not in EFFECTS or fault.end < fault.start or {*fault.nodes} - {*nodes}:
                raise SystemExit(f"{FAULTS}: {fault} has an unknown effect or node, or no length")
        return record


def read_funded(folder: Path) -> bytes:
    """The rows of funded.bin. Block 0's account root vouches for them."""
    path = folder / FUNDED
    return path.read_bytes()[len(b"tally funded v1\n") : -4] if path.exists() else b""


def read_blocks(folder: Path, *, follow: bool = False) -> Iterator[api.GetBlockResponse]:
    def take(file: BinaryIO, size: int) -> bytes:
        data = file.read(size)
        while len(data) < size:
            if not follow:
                raise EOFError(f"{folder} holds a run that has not ended")
            time.sleep(0.2)
            data += file.read(size - len(data))
        return data

    with (folder / BLOCKS).open("rb") as file:
        while size := int.from_bytes(take(file, 4), "little"):
            yield api.GetBlockResponse.FromString(take(file, size))
