"""Connections to a network's gateways and replicas."""

import itertools
import json
import socket
import ssl
from collections import defaultdict
from pathlib import Path
from typing import Any

import grpc
from tally.v1 import public_pb2 as api
from tally.v1 import replica_pb2

from client.sessions import GrpcSession, Session, TlsSession
from protocol.charters import Charter
from protocol.crypto import Signer, first_owner
from protocol.headers import Genesis
from record import UNCERTIFIED

# The field of Reply that answers each field of Call.
REPLY_FIELDS = {
    "get_genesis": "genesis",
    "get_header": "header",
    "get_block": "block",
    "get_block_path": "block_path",
    "get_account": "account",
    "get_nullifiers": "nullifiers",
    "get_notes": "notes",
    "get_note_positions": "note_positions",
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


class Server:
    def __init__(
        self, name: str, address: str, certified_as: str, credentials: grpc.ChannelCredentials
    ) -> None:
        self.name = name
        tls_name = ("grpc.ssl_target_name_override", f"{certified_as}.tally.internal")
        self._channel = grpc.aio.secure_channel(address, credentials, [*CHANNEL_OPTIONS, tls_name])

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

    async def register(self) -> replica_pb2.RegisterHistory | None:
        method: Any = self._channel.unary_unary("/tally.v1.Authority/GetRegister")
        try:
            return replica_pb2.RegisterHistory.FromString(await method(b"", timeout=3))
        except grpc.aio.AioRpcError:
            return None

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


class Gateway(Server):
    def __init__(self, name: str, address: str, authority: str, datagram_key: bytes) -> None:
        super().__init__(name, address, "gateway", grpc.ssl_channel_credentials(authority.encode()))
        host, port = address.rsplit(":", 1)
        self.address = socket.gethostbyname(host), int(port)
        self.datagram_key = datagram_key
        self._tls = ssl.create_default_context(cadata=authority)
        self._tls.set_alpn_protocols(["tally/2"])
        self._sessions: dict[bool, Session] = {}
        self.datagram_calls: defaultdict[int, set[bytes]] = defaultdict(set)
        """The names of the datagram calls that were made from each local port."""
        self.stray_ids: list[int] = []
        self._ids = itertools.count(1)

    async def streamed(self, call: api.Call, seconds: float, *, over_grpc: bool) -> api.Reply:
        session = self._sessions.get(over_grpc)
        if session is None or session.ended():
            session = (
                GrpcSession(self._channel, self.stray_ids)
                if over_grpc
                else TlsSession(self.address, self._tls, self.stray_ids)
            )
            self._sessions[over_grpc] = session
        call.id = next(self._ids)
        reply = await session.call(call, seconds)
        self.datagram_key = session.datagram_key or self.datagram_key
        return reply


class Network:
    """A test network, from the folder that `tally init` made."""

    def __init__(self, folder: Path, gateways_in_a_zone: int | None = None) -> None:
        self.operator = folder / "operator"
        public = json.loads((folder / "client.json").read_text())
        self.genesis = Genesis(public["genesis"])
        self.authority = Signer(self._secret("authority"))
        self.issuer = first_owner(self._secret("issuer"))

        trusted = public["authority_pem"].encode()
        as_anyone = grpc.ssl_channel_credentials(trusted)
        self._as_operator = grpc.ssl_channel_credentials(
            trusted,
            (self.operator / "secrets/tls.key").read_bytes(),
            (self.operator / "cert.pem").read_bytes(),
        )
        keys = dict(enumerate(public.get("gateway_keys", [])))
        self.gateways = [
            Gateway(f"gateway-{at}", address, trusted.decode(), bytes.fromhex(keys.get(at, "")))
            for at, address in enumerate(public["gateways"])
        ]
        nodes = json.loads((self.operator / "nodes.json").read_text())
        self.nodes: dict[str, str] = {node["node"]: node.get("zone", "") for node in nodes}
        self._keep_gateways(gateways_in_a_zone)
        self.addresses = {
            node["node"]: f"{node['host']}:{node['port']}"
            for node in nodes
            if node["node"].startswith("replica-")
        }
        self.replicas: list[Server] = []
        """Those of the newest charter."""
        self.servers: list[Server] = [*self.gateways]
        """With every replica that there has been, as a removed one must not answer wrongly."""
        self._dialled: dict[tuple[str, str], Server] = {}
        self.learn(self.genesis.charter)
        self.uncertified = [
            Server(name + UNCERTIFIED, at, name, as_anyone) for name, at in self.addresses.items()
        ]
        """The replicas again, dialled with no certificate."""

    def _keep_gateways(self, in_a_zone: int | None) -> None:
        """As in a phone's list, a gateway's next is in another zone."""
        if in_a_zone:
            zones = defaultdict(list)
            for gateway in self.gateways:
                zones[self.nodes[gateway.name]].append(gateway)
            turns = itertools.islice(itertools.zip_longest(*zones.values()), in_a_zone)
            self.gateways = [gateway for turn in turns for gateway in turn if gateway]

    def learn(self, charter: Charter) -> None:
        if charter.serial < self.genesis.charter.serial:
            return
        self.genesis.charter = charter
        self.addresses |= {each.name: each.address for each in charter.replicas if each.address}
        names = [each.name for each in charter.replicas]
        self.replicas = [self.replica(name) for name in names if name in self.addresses]

    def replica(self, name: str) -> Server:
        place = name, self.addresses[name]
        if place not in self._dialled:
            self._dialled[place] = Server(*place, name, self._as_operator)
            self.servers.append(self._dialled[place])
        return self._dialled[place]

    def _secret(self, name: str) -> bytes:
        return bytes.fromhex((self.operator / f"secrets/{name}.key").read_text())

    async def close(self) -> None:
        for server in self.servers + self.uncertified:
            await server.close()
