"""One client's view of the network: it carries its highest height, and records every call."""

import asyncio
import random
import time

from tally.v1 import public_pb2 as api

from client.servers import Network, Server
from protocol.headers import Header, committed_header
from record import Exchange, Recorder

READ_SECONDS = 2.0


class Caller:
    def __init__(self, network: Network, recorder: Recorder, rng: random.Random) -> None:
        self.network = network
        self.recorder = recorder
        self.rng = rng
        self.height = 0

    async def ask(
        self,
        call: api.Call,
        server: Server | None = None,
        *,
        seconds: float = READ_SECONDS,
        honest: bool = True,
        forgetful: bool = False,
    ) -> api.Reply:
        """Makes the call once, by default on a random gateway, as a unary call or on a session."""
        server = server or self.rng.choice(self.network.gateways)
        call = api.Call.FromString(call.SerializeToString())
        getattr(call, str(call.WhichOneof("body"))).min_height = 0 if forgetful else self.height
        sent = time.monotonic()
        if server in self.network.gateways and self.rng.random() < 0.5:
            reply, status = await server.streamed(call, seconds), ""
        else:
            reply, status = await server.unary(call, seconds)
        asked, answered = call.SerializeToString(), reply.SerializeToString()
        self.recorder.add(
            Exchange(server.name, sent, time.monotonic(), asked, answered, status, honest)
        )
        if (kind := reply.WhichOneof("body")) not in (None, "refusal"):
            self.height = max(self.height, getattr(reply, str(kind)).height)
        return reply

    async def insist(self, call: api.Call) -> api.Reply:
        """Repeats a read until some gateway answers it."""
        while (reply := await self.ask(call)).WhichOneof("body") in (None, "refusal"):
            await self.back_off(reply)
        return reply

    async def back_off(self, reply: api.Reply) -> None:
        # Coming back early is allowed, and keeps calls in flight while a fault ends.
        hinted = min(reply.refusal.retry_after_ms / 1000, 1)
        await asyncio.sleep(hinted + self.rng.uniform(0.05, 0.4))

    async def header(self, block: int | None = None) -> Header:
        reply = await self.insist(api.Call(get_header=api.GetHeaderRequest(block=block)))
        return committed_header(self.network.genesis, reply.header.header)
