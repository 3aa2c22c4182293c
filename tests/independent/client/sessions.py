"""A session with a gateway, over gRPC or straight over TLS."""

import asyncio
import contextlib
import ssl
from abc import ABC, abstractmethod
from collections.abc import AsyncIterator
from typing import Any

import grpc
from tally.v1 import public_pb2 as api

from protocol.datagrams import framed

SILENCE_SECONDS = 3
"""The probes keep every session busy, so one that is silent for this long is dialled again."""


class Session(ABC):
    """When it breaks, every call on it gets an empty reply."""

    def __init__(self, stray_ids: list[int]) -> None:
        self._stray_ids = stray_ids
        self.datagram_key = b""
        self._outbox: asyncio.Queue[api.Calls] = asyncio.Queue()
        self._waiting: dict[int, asyncio.Future[api.Reply]] = {}
        self._reader = asyncio.create_task(self._read())

    @abstractmethod
    def _replies(self) -> AsyncIterator[api.Replies]:
        """Connects, sends `_messages` and gives what comes back."""

    def ended(self) -> bool:
        return self._reader.done()

    async def _messages(self) -> AsyncIterator[api.Calls]:
        while not self.ended():
            message = await self._outbox.get()
            for _ in range(self._outbox.qsize()):
                message.MergeFrom(self._outbox.get_nowait())
            yield message

    async def _read(self) -> None:
        try:
            with contextlib.suppress(grpc.aio.AioRpcError, OSError, EOFError):
                async for message in self._replies():
                    self.datagram_key = message.datagram_key or self.datagram_key
                    for reply in message.replies:
                        # A refusal of the whole session has no call to name.
                        of_session = not reply.id and reply.HasField("refusal")
                        if reply.id not in self._waiting and not of_session:
                            self._stray_ids.append(reply.id)
                        self._answer(reply.id, reply)
        finally:
            self._outbox.put_nowait(api.Calls())  # Wakes the sender, so that it ends too.
            for call in list(self._waiting):
                self._answer(call, api.Reply())

    def _answer(self, call: int, reply: api.Reply) -> None:
        if (waiter := self._waiting.pop(call, None)) and not waiter.done():
            waiter.set_result(reply)

    async def call(self, call: api.Call, seconds: float) -> api.Reply:
        waiter = self._waiting[call.id] = asyncio.Future[api.Reply]()
        self._outbox.put_nowait(api.Calls(calls=[call]))
        try:
            return await asyncio.wait_for(waiter, seconds)
        except TimeoutError:
            self._outbox.put_nowait(api.Calls(cancel=[call.id]))
            return api.Reply()


class GrpcSession(Session):
    def __init__(self, channel: grpc.aio.Channel, stray_ids: list[int]) -> None:
        super().__init__(stray_ids)
        self._method: Any = channel.stream_stream(
            "/tally.v1.Tally/Session", api.Calls.SerializeToString, api.Replies.FromString
        )

    async def _replies(self) -> AsyncIterator[api.Replies]:
        async for message in self._method(self._messages(), metadata=[("tally-version", "2")]):
            yield message


class TlsSession(Session):
    def __init__(self, address: tuple[str, int], tls: ssl.SSLContext, stray_ids: list[int]) -> None:
        super().__init__(stray_ids)
        self._address = address
        self._tls = tls

    async def _write(self, writer: asyncio.StreamWriter) -> None:
        async for message in self._messages():
            writer.write(framed(message))

    async def _replies(self) -> AsyncIterator[api.Replies]:
        dialling = asyncio.open_connection(
            *self._address, ssl=self._tls, server_hostname="gateway.tally.internal"
        )
        reader, writer = await asyncio.wait_for(dialling, SILENCE_SECONDS)
        writing = asyncio.create_task(self._write(writer))
        try:
            while True:
                start = await asyncio.wait_for(reader.readexactly(5), SILENCE_SECONDS)
                message = await reader.readexactly(int.from_bytes(start[1:]))
                yield api.Replies.FromString(message)  # A filler reads as an empty one.
        finally:
            writing.cancel()
            writer.transport.abort()
