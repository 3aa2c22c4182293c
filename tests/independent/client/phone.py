"""Calls by datagram. Each has a socket of its own, so that its bytes can be counted."""

import asyncio
import contextlib
from collections import defaultdict
from typing import Any

from tally.v1 import public_pb2 as api

from client.servers import Gateway
from protocol.datagrams import (
    MOST_REQUEST_PACKETS,
    PART_SIZE,
    REPLY,
    TOO_LARGE,
    USE_A_SESSION,
    Packet,
    Request,
)
from record import Recorder, Stray, Traffic

LINGER_SECONDS = 1
"""A socket stays open this long after its call, to count whatever else is sent to it."""


def fits_datagram(call: api.Call) -> bool:
    kind = str(call.WhichOneof("body"))
    waits = getattr(getattr(call, kind), "wait_ms", 0)
    small = call.ByteSize() + 100 < MOST_REQUEST_PACKETS * PART_SIZE
    return small and not waits and kind not in ("get_block", "get_transactions")


class Receiver(asyncio.DatagramProtocol):
    def __init__(self, name: bytes) -> None:
        self.others: set[bytes] = set()
        """The other calls that packets have named."""
        self._name = name
        self.sizes: list[int] = []
        self.sealed = asyncio.Future[bytes]()
        """The reply, or nothing if the gateway says that none will come."""
        self._parts: defaultdict[int, dict[int, bytes]] = defaultdict(dict)

    def datagram_received(self, data: bytes, addr: Any) -> None:
        packet = Packet.decode(data)
        if packet.call != self._name:
            self.others.add(packet.call)
            return
        self.sizes.append(-len(data))
        if self.sealed.done():
            return
        if packet.kind == REPLY:
            parts = self._parts[packet.copy]
            parts[packet.place] = packet.part
            if len(parts) == packet.total:
                self.sealed.set_result(b"".join(part for _, part in sorted(parts.items())))
        elif packet.kind in (TOO_LARGE, USE_A_SESSION):
            self.sealed.set_result(b"")


async def send_datagram(
    gateway: Gateway, request: Request, seconds: float, recorder: Recorder
) -> api.Reply:
    loop = asyncio.get_running_loop()
    socket, receiver = await loop.create_datagram_endpoint(
        lambda: Receiver(request.name), remote_addr=gateway.address
    )
    # A late reply may rightly reach the next socket that gets this port.
    sent_from_here = gateway.datagram_calls[socket.get_extra_info("sockname")[1]]
    sent_from_here.add(request.name)

    def close() -> None:
        socket.close()
        recorder.add(Traffic(gateway.name, receiver.sizes))
        for name in receiver.others - sent_from_here:
            recorder.add(Stray(gateway.name, f"datagram {name.hex()}"))

    loop.call_later(seconds + LINGER_SECONDS, close)
    for packet in request.packets:
        socket.sendto(packet)
        receiver.sizes.append(len(packet))
    with contextlib.suppress(TimeoutError):
        if sealed := await asyncio.wait_for(receiver.sealed, seconds):
            return request.open_reply(sealed)
    return api.Reply()
