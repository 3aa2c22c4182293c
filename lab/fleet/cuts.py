"""Finds when each machine was cut off, from heartbeats that it sends to the operator's."""

import contextlib
import socket
import time
from pathlib import Path

from files import PORT, listen_address
from layout import Fleet, Machine

BEAT_S = 0.05
SHORTEST_CUT_S = 3


def beat(fleet: Fleet, me: Machine) -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as sender:
        while True:
            with contextlib.suppress(OSError):
                sender.sendto(str(me.index).encode(), (fleet.operator.host, PORT))
            time.sleep(BEAT_S)


def listen(fleet: Fleet, log: Path) -> None:
    """Writes a line for each cut once it has ended."""
    heard: dict[int, float] = {}
    with socket.socket(type=socket.SOCK_DGRAM) as receiver, log.open("a", buffering=1) as lines:
        receiver.bind((listen_address(fleet.operator.host), PORT))
        while True:
            index, now = int(receiver.recv(16)), time.time()
            if now - heard.get(index, now) > SHORTEST_CUT_S:
                print(index, heard[index], now, file=lines)
            heard[index] = now


def as_faults(fleet: Fleet, log: Path, start: float) -> str:
    """The text for `tally bench --faults`. All cuts since `start` count as one fault."""
    rows = [line.split() for line in log.read_text().splitlines()]
    cuts = [
        (int(index), float(began), float(ended))
        for index, began, ended in rows
        if float(began) > start
    ]
    if not cuts:
        return ""
    hit = sorted({node for index, _, _ in cuts for node in fleet.servers_on(fleet.machines[index])})
    began, ended = min(cut[1] for cut in cuts), min(cut[2] for cut in cuts)
    return f"[[fault]]\nhit = {hit}\naction = 'partition'\nfrom = {began}\nuntil = {ended}\n"
