"""Copies the chain as it grows, and later reads it again from every replica."""

import asyncio
import random
import time
from collections.abc import Awaitable, Callable
from itertools import takewhile
from pathlib import Path
from typing import NamedTuple

from tally.v1 import public_pb2 as api

from client.servers import Network, Server
from client.tasks import is_wanted
from record import Copy, Recorder, block_digest


async def fetch_block(server: Server, height: int) -> api.GetBlockResponse | None:
    block = api.GetBlockResponse()
    while not block.header or len(block.entries) < block.entry_count:
        request = api.GetBlockRequest(block=height, from_entry=len(block.entries))
        reply, _ = await server.unary(api.Call(get_block=request), 5)
        if not reply.HasField("block") or (block.header and not reply.block.entries):
            return None
        block.MergeFrom(reply.block)
    return block


async def fetch_header(server: Server, height: int) -> api.GetBlockResponse | None:
    reply, _ = await server.unary(api.Call(get_header=api.GetHeaderRequest(block=height)), 5)
    return api.GetBlockResponse(header=reply.header.header) if reply.HasField("header") else None


class Part(NamedTuple):
    """What is copied of each block, and of how many at once."""

    fetch: Callable[[Server, int], Awaitable[api.GetBlockResponse | None]]
    from_a_gateway: int
    from_a_replica: int


BLOCKS, HEADERS = Part(fetch_block, 1, 4), Part(fetch_header, 8, 32)


class Copier:
    def __init__(
        self, network: Network, recorder: Recorder, rng: random.Random, part: Part
    ) -> None:
        self.part = part
        self._network = network
        self._recorder = recorder
        self._rng = rng
        self.copied = 0

    async def follow(self) -> None:
        """Takes each block from a gateway as soon as one serves it."""
        gateway = self._network.gateways[0]
        while is_wanted():
            heights = range(self.copied, self.copied + self.part.from_a_gateway)
            fetched = await asyncio.gather(*(self.part.fetch(gateway, at) for at in heights))
            for block in filter(None, takewhile(bool, fetched)):
                self._recorder.add_block(block)
                self.copied += 1
            if not all(fetched):
                gateway = self._rng.choice(self._network.gateways)
                await asyncio.sleep(0.1)

    async def sample(self, replica: Server) -> None:
        """Reads old blocks during the faults, when a rebuilt replica may still lack them."""
        while is_wanted():
            await asyncio.sleep(2)
            height = self._rng.randrange(max(self.copied, 1))
            if block := await self.part.fetch(replica, height):
                self._recorder.add(Copy(replica.name, height, block_digest(block), closing=False))


def reread(
    folder: Path, name: str, address: str, part: Part, blocks: int, patience: float
) -> list[Copy]:
    """Runs in a process of its own. It gives up after `patience` seconds with no block."""

    async def read_all() -> list[Copy]:
        network = Network(folder)
        network.addresses[name] = address
        replica = network.replica(name)
        heights, copies, progressed = iter(range(blocks)), [], time.monotonic()

        async def read() -> None:
            nonlocal progressed
            for height in heights:
                while not (block := await part.fetch(replica, height)):
                    if time.monotonic() > progressed + patience:
                        return
                    await asyncio.sleep(0.5)
                copies.append(Copy(replica.name, height, block_digest(block), closing=True))
                progressed = time.monotonic()

        await asyncio.gather(*(read() for _ in range(part.from_a_replica)))
        await network.close()
        return copies

    return asyncio.run(read_all())
