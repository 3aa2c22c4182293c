"""Counts TCP's packets and bytes between roles, at the end of each connection that dialled."""

import contextlib
import ipaddress
import os
import socket
import struct
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from typing import Any

from counters import Process

# From linux/sock_diag.h, linux/inet_diag.h and linux/tcp.h.
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY, DUMP_REQUEST, ERROR, DONE = 4, 20, 0x301, 2, 3
ESTABLISHED, INET_DIAG_INFO = 1, 2
HEADER = struct.Struct("=IHHII")
REQUEST = struct.Struct("=BBBxI48x")
SOCKET = struct.Struct("=6x2s16x16s28xI")
ATTRIBUTE = struct.Struct("=HH")
TOTALS = struct.Struct("=120xQQII")


@dataclass(frozen=True)
class Connection:
    inode: int
    peer: tuple[str, int]
    # The bytes sent and received, and then the packets.
    totals: tuple[int, ...]


class Traffic:
    """A connection counts up to the last look at which it was open."""

    def __init__(self, places: list[dict[str, Any]]) -> None:
        self.places = [it for it in places if it["port"]]
        self.servers: dict[tuple[str, int], str] = {}
        self.seen: dict[int, tuple[int, ...]] = {}
        self.totals: Counter[str] = Counter()

    def look(self, running: list[Process]) -> dict[str, int]:
        """The totals so far. `gateway replica bytes` are those that gateways sent to replicas."""
        self.resolve()
        owners = {inode: role_of(it.node) for it in running if it.node for inode in sockets(it)}
        earlier, self.seen = self.seen, {}
        for it in connections():
            if (owner := owners.get(it.inode)) and (server := self.servers.get(it.peer)):
                self.seen[it.inode] = it.totals
                ways = (f"{owner} {server}", f"{server} {owner}")
                names = [f"{way} {unit}" for unit in ("bytes", "packets") for way in ways]
                before = earlier.get(it.inode, (0, 0, 0, 0))
                for name, now, then in zip(names, it.totals, before, strict=True):
                    self.totals[name] += now - then
        return dict(self.totals)

    def resolve(self) -> None:
        """A machine that is added later has no address at first."""
        for place in list(self.places):
            with contextlib.suppress(socket.gaierror):
                for *_, address in socket.getaddrinfo(place["host"], None):
                    self.servers[str(address[0]), place["port"]] = role_of(place["node"])
                self.places.remove(place)


def role_of(node: str) -> str:
    return node.partition("-")[0]


def sockets(process: Process) -> Iterator[int]:
    with contextlib.suppress(OSError):
        for entry in os.scandir(process.path / "fd"):
            with contextlib.suppress(OSError):
                if (target := os.readlink(entry)).startswith("socket:["):
                    yield int(target[8:-1])


def connections() -> Iterator[Connection]:
    for family, address_bytes in ((socket.AF_INET, 4), (socket.AF_INET6, 16)):
        for message in dump(family):
            port, address, inode = SOCKET.unpack_from(message)
            peer = (str(ipaddress.ip_address(address[:address_bytes])), int.from_bytes(port))
            at = SOCKET.size
            while at < len(message):
                length, kind = ATTRIBUTE.unpack_from(message, at)
                if kind == INET_DIAG_INFO:
                    yield Connection(inode, peer, TOTALS.unpack_from(message, at + ATTRIBUTE.size))
                at += aligned(length)


def dump(family: int) -> Iterator[bytes]:
    """The kernel's description of each established TCP connection."""
    request = REQUEST.pack(family, socket.IPPROTO_TCP, 1 << INET_DIAG_INFO - 1, 1 << ESTABLISHED)
    header = HEADER.pack(HEADER.size + REQUEST.size, SOCK_DIAG_BY_FAMILY, DUMP_REQUEST, 0, 0)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(header + request)
        while True:
            messages, at = kernel.recv(1 << 16), 0
            while at < len(messages):
                length, kind, *_ = HEADER.unpack_from(messages, at)
                if kind in (DONE, ERROR):
                    return
                yield messages[at + HEADER.size : at + length]
                at += aligned(length)


def aligned(length: int) -> int:
    return length + 3 & ~3
