"""Connections to a network's gateways and replicas."""

import asyncio
import itertools
import json
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import grpc
from tally.v1 import public_pb2 as api
from tally.v1 import replica_pb2

from protocol.crypto import Signer, first_owner
from protocol.headers import Genesis
from record import UNCERTIFIED

# The field of Reply that answers each field of Call.
REPLY_FIELDS = {
    "get_genesis": "genesis",
    "get_header": "header",
    "get_block": "block",
    "get_account": "account",
    "get_nullifiers": "nullifiers",
    "get_notes": "notes",
    "get_note_paths": "notes",
    "get_transactions": "transactions",
    "get_outcome": "outcome",
    "submit": "outcome",
    "prove": "outcome",
}
CHANNEL_OPTIONS = [
    ("grpc.enable_http_proxy", 0),
    ("grpc.max_receive_message_length", 8 << 20),
    ("grpc.initial_reconnect_backoff_ms", 100),
    ("grpc.max_reconnect_backoff_ms", 500),
    ("grpc.keepalive_time_ms", 3000),
    ("grpc.http2.ping_timeout_ms", 3000),
    ("grpc.enable_retries", 0),
]


class Session:
    """One Session stream. When it breaks, every call on it gets an empty reply."""

    def __init__(self, channel: grpc.aio.Channel) -> None:
        self._outbox: asyncio.Queue[api.Call | None] = asyncio.Queue()
        self._waiting: dict[int, asyncio.Future[api.Reply]] = {}
        self.reader = asyncio.create_task(self._read(channel))

    async def _messages(self) -> AsyncIterator[api.Calls]:
        while not self.reader.done():
            calls = [await self._outbox.get()]
            calls += [self._outbox.get_nowait() for _ in range(self._outbox.qsize())]
            yield api.Calls(calls=filter(None, calls))

    async def _read(self, channel: grpc.aio.Channel) -> None:
        method: Any = channel.stream_stream(
            "/tally.v1.Tally/Session", api.Calls.SerializeToString, api.Replies.FromString
        )
        try:
            async for message in method(self._messages()):
                for reply in message.replies:
                    self._answer(reply.id, reply)
        except grpc.aio.AioRpcError:
            pass
        finally:
            self._outbox.put_nowait(None)  # Wakes the sender, so that it ends too.
            for call in list(self._waiting):
                self._answer(call, api.Reply())

    def _answer(self, call: int, reply: api.Reply) -> None:
        if (waiter := self._waiting.pop(call, None)) and not waiter.done():
            waiter.set_result(reply)

    async def call(self, call: api.Call, seconds: float) -> api.Reply:
        waiter = self._waiting[call.id] = asyncio.Future[api.Reply]()
        self._outbox.put_nowait(call)
        try:
            return await asyncio.wait_for(waiter, seconds)
        except TimeoutError:
            return api.Reply()


class Server:
    def __init__(
        self, name: str, address: str, certified_as: str, credentials: grpc.ChannelCredentials
    ) -> None:
        self.name = name
        tls_name = ("grpc.ssl_target_name_override", f"{certified_as}.tally.internal")
        self._channel = grpc.aio.secure_channel(address, credentials, [*CHANNEL_OPTIONS, tls_name])
        self._session: Session | None = None
        self._ids = itertools.count(1)

    async def unary(self, call: api.Call, seconds: float) -> tuple[api.Reply, str]:
        """The answer in the form that a session gives it, and the call's gRPC status."""
        kind = str(call.WhichOneof("body"))
        method: Any = self._channel.unary_unary("/tally.v1.Tally/" + kind.title().replace("_", ""))
        reply = api.Reply()
        try:
            answer = await method(getattr(call, kind).SerializeToString(), timeout=seconds)
        except grpc.aio.AioRpcError as error:
            trailers: Any = error.trailing_metadata()
            if trailers and (refusal := trailers.get("tally-refusal-bin")):
                reply.refusal.MergeFromString(refusal)
            return reply, error.code().name
        body = getattr(reply, REPLY_FIELDS[kind])
        body.SetInParent()
        body.MergeFromString(answer)
        return reply, "OK"

    async def streamed(self, call: api.Call, seconds: float) -> api.Reply:
        if self._session is None or self._session.reader.done():
            self._session = Session(self._channel)
        call.id = next(self._ids)
        return await self._session.call(call, seconds)

    async def order(self, entry: bytes) -> bool:
        """Whether a majority is known to have stored the entry."""
        method: Any = self._channel.unary_unary("/tally.v1.Replica/Order")
        try:
            await method(replica_pb2.OrderRequest(entry=entry).SerializeToString(), timeout=3)
        except grpc.aio.AioRpcError:
            return False
        return True

    async def close(self) -> None:
        await self._channel.close()


class Network:
    """A test network, from the folder that `tally init` made."""

    def __init__(self, folder: Path) -> None:
        self.operator = folder / "operator"
        public = json.loads((folder / "client.json").read_text())
        self.genesis = Genesis(public["genesis"])
        self.authority = Signer(self._secret("authority"))
        self.issuer = first_owner(self._secret("issuer"))

        trusted = public["authority_pem"].encode()
        as_anyone = grpc.ssl_channel_credentials(trusted)
        as_operator = grpc.ssl_channel_credentials(
            trusted,
            (self.operator / "secrets/tls.key").read_bytes(),
            (self.operator / "cert.pem").read_bytes(),
        )
        self.gateways = [
            Server(f"gateway-{index}", address, "gateway", as_anyone)
            for index, address in enumerate(public["gateways"])
        ]
        replicas = {
            node["node"]: f"{node['host']}:{node['port']}"
            for node in json.loads((self.operator / "nodes.json").read_text())
            if node["node"].startswith("replica-")
        }
        self.replicas = [Server(name, at, name, as_operator) for name, at in replicas.items()]
        self.uncertified = [
            Server(name + UNCERTIFIED, at, name, as_anyone) for name, at in replicas.items()
        ]
        """The replicas again, dialled with no certificate."""

    def _secret(self, name: str) -> bytes:
        return bytes.fromhex((self.operator / f"secrets/{name}.key").read_text())

    async def close(self) -> None:
        for server in self.gateways + self.replicas + self.uncertified:
            await server.close()
