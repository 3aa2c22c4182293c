"""One client's view of the network: it carries its highest height, and records every call."""

import asyncio
import random
import time

from tally.v1 import public_pb2 as api

from client.phone import fits_datagram, send_datagram
from client.servers import Gateway, Network, Server
from protocol.datagrams import Request
from protocol.encoding import Reader
from protocol.headers import Header, SignedHeader, committed_header
from protocol.proofs import signed_charter
from record import Exchange, Recorder

READ_SECONDS = 2.0
CHARTER_TRIES = 5


def header_of(reply: api.Reply) -> SignedHeader | None:
    body = getattr(reply, reply.WhichOneof("body") or "refusal")
    # A receipt begins with its header.
    fields = (getattr(body, name, b"") for name in ("tip", "header", "committed"))
    return next((SignedHeader.read(Reader(signed)) for signed in fields if signed), None)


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
        way: str = "",
    ) -> api.Reply:
        """Makes the call once, by default on a random gateway and by a random way in."""
        server = server or self.rng.choice(self.network.gateways)
        call = api.Call.FromString(call.SerializeToString())
        getattr(call, str(call.WhichOneof("body"))).min_height = 0 if forgetful else self.height
        if not isinstance(server, Gateway):
            sent = time.monotonic()
            reply, status = await server.unary(call, seconds)
            return await self._note(server, sent, call, reply, status, honest, "unary")
        datagram = ["datagram"] if server.datagram_key and fits_datagram(call) else []
        way = way or self.rng.choice(["unary", "gRPC session", "TLS session", *datagram])
        sent, status = time.monotonic(), ""
        if way == "datagram":
            request = Request(server.datagram_key, call, packets=self.rng.choice([0, 1, 1, 1, 4]))
            return await self.ask_by_datagram(server, request, seconds, honest=honest)
        if way == "unary":
            reply, status = await server.unary(call, seconds)
        else:
            reply = await server.streamed(call, seconds, over_grpc=way == "gRPC session")
        return await self._note(server, sent, call, reply, status, honest, way)

    async def ask_by_datagram(
        self,
        gateway: Gateway,
        request: Request,
        seconds: float,
        *,
        honest: bool = True,
        way: str = "datagram",
    ) -> api.Reply:
        sent = time.monotonic()
        reply = await send_datagram(gateway, request, seconds, self.recorder)
        await self._note(gateway, sent, request.call, reply, "", honest, way)
        return reply if reply.id == request.call.id else api.Reply()

    async def _note(
        self,
        server: Server,
        sent: float,
        call: api.Call,
        reply: api.Reply,
        status: str,
        honest: bool,
        way: str,
    ) -> api.Reply:
        asked, answered = call.SerializeToString(), reply.SerializeToString()
        self.recorder.add(
            Exchange(server.name, sent, time.monotonic(), asked, answered, status, honest, way)
        )
        if (kind := reply.WhichOneof("body")) not in (None, "refusal"):
            self.height = max(self.height, getattr(reply, str(kind)).height)
        if reply.HasField("genesis"):
            self.network.learn(signed_charter(self.network.genesis, reply.genesis.charter))
        elif not call.HasField("get_genesis"):
            await self._follow_charter(reply)
        return reply

    async def _follow_charter(self, reply: api.Reply) -> None:
        """Asks for the newest charter if the reply names one, or its header needs one."""
        genesis, header = self.network.genesis, header_of(reply)
        signers = [key for key, _ in header.attestations] if header else []
        for _ in range(CHARTER_TRIES):
            known = genesis.charter
            proved = not (header and signers) or (
                signers[-1] < len(known.replica_keys)
                and known.has_majority(signers, header.header.height)
            )
            if proved and reply.charter <= known.serial:
                return
            await self.insist(api.Call(get_genesis=api.GetGenesisRequest()))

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
