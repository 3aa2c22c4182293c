"""Calls to the public API, built with the independent check's client."""

import asyncio
import contextlib
import itertools
import os
import socket
import ssl
from collections.abc import Iterator
from typing import Any

import grpc
from tally.v1 import public_pb2 as api

from client.sessions import GrpcSession
from client.wallet import Plan, Transaction, Wallet, build
from harness.network import HOST, OPENING_BALANCE, Network
from harness.program import PATIENCE_S
from protocol.headers import Genesis, Header, committed_header
from protocol.pages import Page
from protocol.transactions import Note

GATEWAY_NAME = "gateway.tally.internal"


def word(reply: api.Reply) -> str:
    """Such as `accepted`, `POOL_FULL` or `header`."""
    match reply.WhichOneof("body"):
        case "refusal":
            return api.Refusal.Cause.Name(reply.refusal.cause)
        case "outcome":
            return str(reply.outcome.WhichOneof("outcome"))
        case kind:
            return kind or "no answer"


def connect(net: Network, protocol: str, source: str = HOST) -> ssl.SSLSocket:
    """A bare TLS connection to the first gateway."""
    tls = ssl.create_default_context(cadata=net.public["authority_pem"])
    tls.set_alpn_protocols([protocol])
    plain = socket.create_connection(net.address("gateway-0"), PATIENCE_S, (source, 0))
    return net.cleanup.enter_context(tls.wrap_socket(plain, server_hostname=GATEWAY_NAME))


def replies(session: ssl.SSLSocket) -> Iterator[api.Reply]:
    """Until the session ends."""
    with contextlib.suppress(ConnectionError), session.makefile("rb") as stream:
        while start := stream.read(5):
            yield from api.Replies.FromString(stream.read(int.from_bytes(start[1:]))).replies


def accounts(net: Network) -> list[Wallet]:
    """Those that genesis funds."""
    genesis = Genesis(net.public["genesis"])
    authority = net.key("operator/secrets/authority.key")
    wallets = [Wallet(genesis, authority, owner) for owner in net.owners]
    for wallet in wallets:
        wallet.state = wallet.state._replace(balance=OPENING_BALANCE)
    return wallets


def payment(
    payer: Wallet, tip: Header, life_s: float = 600, page: Page | None = None, **plan: Any
) -> Transaction:
    """By default the payer pays itself 1. Its next payment builds on this one."""
    plan.setdefault("pays", [(Note(payer.account, 1, os.urandom(16)), payer.address)])
    planned = Plan(payer, "", patience_ms=int(life_s * 1000), **plan)
    made = build(planned, payer.state, tip, page or Page(tip, [], []))
    payer.state = made.witness.new
    return made


class Caller:
    """One session with one gateway."""

    def __init__(self, net: Network, gateway: str = "gateway-0") -> None:
        public = net.public
        self.genesis = Genesis(public["genesis"])
        self._pool = bytes.fromhex(public["genesis"]["parameters"]["pool"])
        trust = grpc.ssl_channel_credentials(public["authority_pem"].encode())
        options = [
            ("grpc.ssl_target_name_override", GATEWAY_NAME),
            ("grpc.enable_http_proxy", 0),
            ("grpc.use_local_subchannel_pool", 1),
        ]
        host, port = net.address(gateway)
        self.channel = grpc.aio.secure_channel(f"{host}:{port}", trust, options)
        net.cleanup.push_async_callback(self.channel.close)
        self._session = GrpcSession(self.channel, [])
        self._ids = itertools.count(1)

    def call(self, seconds: float = PATIENCE_S, **body: Any) -> asyncio.Task[api.Reply]:
        call = api.Call(id=next(self._ids), **body)
        return asyncio.create_task(self._session.call(call, seconds))

    async def tip(self) -> Header:
        async with asyncio.timeout(PATIENCE_S):
            while word(reply := await self.call(get_header={})) != "header":
                await asyncio.sleep(0.1)
        return committed_header(self.genesis, reply.header.header)

    def job(self, made: Transaction) -> dict[str, Any]:
        """The fields of a `Prove`."""
        sealed, anchor = made.witness.sealed_to(self._pool, made.id), made.witness.anchor
        height = anchor.height if anchor else None
        return {"intent": made.intent.encode(), "sealed_witness": sealed, "anchor_height": height}

    def prove(self, made: Transaction) -> asyncio.Task[api.Reply]:
        return self.call(prove=self.job(made))

    async def outcome(self, made: Transaction, wait_s: float = 0) -> str:
        asked = {"intent": made.intent.encode(), "wait_ms": int(wait_s * 1000)}
        return word(await self.call(get_outcome=asked))

    async def ending(self, made: Transaction) -> str:
        """Waits for `committed` or `never`."""
        while (outcome := await self.outcome(made, 1)) not in ("committed", "never"):
            await asyncio.sleep(0.1)
        return outcome

    async def commit(self, made: Transaction) -> None:
        while (answer := word(await self.prove(made))) != "committed":
            assert answer not in ("never", "BAD_WITNESS"), answer
            await asyncio.sleep(0.1)
