"""A network namespace for each machine, and the links between them. No packet can leave them."""

import fcntl
import os
import struct
import subprocess
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import combinations, product
from pathlib import Path

from one_machine.shapes import ZONES
from one_machine.tools import compiled, shell

MOST_MACHINES = 32
"""As in switch.c."""
LARGE_PACKETS = 9000
TUNSETIFF, TUN_WITHOUT_HEADERS = 0x400454CA, 0x1001


@dataclass(frozen=True, eq=False)
class Damage:
    """To every packet from one of `senders` to one of `receivers`."""

    senders: list[str]
    receivers: list[str]
    delay_ms: int = 0
    loss_percent: int = 0


class Links:
    def __init__(self, zones: dict[str, str], one_way_ms: tuple[int, ...], folder: Path) -> None:
        self._zones = zones
        self._one_way_ms = dict(zip(combinations(ZONES, 2), one_way_ms, strict=True))
        self.machines = [*zones]
        self._table = os.open(folder / "links", os.O_CREAT | os.O_RDWR)
        self._damage: list[Damage] = []
        self._megabits: dict[str, int] = {}
        self._lock = threading.Lock()
        self._packet_size = LARGE_PACKETS
        self._publish()
        devices = [os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK) for _ in zones]
        for machine, device in zip(zones, devices, strict=True):
            request = struct.pack("16sH22x", machine.encode(), TUN_WITHOUT_HEADERS)
            fcntl.ioctl(device, TUNSETIFF, request)
            self._plug_in(machine)
        line = [compiled("switch", folder), folder / "links", *devices]
        subprocess.Popen([*map(str, line)], pass_fds=devices)

    def address(self, machine: str) -> str:
        return f"10.0.0.{self.machines.index(machine) + 1}"

    def on(self, machine: str, *words: object) -> list[str]:
        return ["nsenter", f"--net=/run/netns/{machine}", *map(str, words)]

    def _plug_in(self, machine: str) -> None:
        shell("ip", "netns", "add", machine)
        shell("ip", "link", "set", machine, "netns", machine)
        ip = "ip", "-n", machine
        shell(*ip, "address", "add", f"{self.address(machine)}/24", "dev", machine)
        shell(*ip, "link", "set", machine, "mtu", self._packet_size, "txqueuelen", 20_000, "up")
        shell(*ip, "link", "set", "lo", "up")

    def forget_connections(self, machine: str) -> None:
        """As a reboot does. The sockets stay behind in a namespace that has no link."""
        with self._lock:
            shell("ip", "-n", machine, "link", "set", machine, "netns", os.getpid())
            shell("ip", "netns", "delete", machine)
            self._plug_in(machine)

    def set_packet_size(self, size: int) -> None:
        with self._lock:
            self._packet_size = size
            for machine in self.machines:
                shell("ip", "-n", machine, "link", "set", machine, "mtu", size)

    def _publish(self) -> None:
        with self._lock:
            paths = [0] * (2 * MOST_MACHINES**2)
            for (row, sender), (column, receiver) in product(enumerate(self.machines), repeat=2):
                met = [x for x in self._damage if sender in x.senders and receiver in x.receivers]
                one, other = sorted((self._zones[sender], self._zones[receiver]))
                distance = self._one_way_ms.get((one, other), 0)
                at = 2 * (row * MOST_MACHINES + column)
                paths[at] = 1000 * (distance + sum(x.delay_ms for x in met))
                paths[at + 1] = max((x.loss_percent for x in met), default=0)
            table = paths + [self._megabits.get(machine, 0) for machine in self.machines]
            os.pwrite(self._table, struct.pack(f"{len(table)}I", *table), 0)

    @contextmanager
    def damaged(self, *damage: Damage) -> Iterator[None]:
        self._damage += damage
        self._publish()
        yield
        with self._lock:
            for each in damage:
                self._damage.remove(each)
        self._publish()

    @contextmanager
    def bad(
        self, machine: str, *, delay_ms: int = 0, loss_percent: int = 0, megabits: int = 0
    ) -> Iterator[None]:
        """All that the machine sends is late. Loss and the limit hold in both directions."""
        self._megabits[machine] = megabits
        sent = Damage([machine], self.machines, delay_ms, loss_percent)
        with self.damaged(sent, Damage(self.machines, [machine], 0, loss_percent)):
            yield
            del self._megabits[machine]
