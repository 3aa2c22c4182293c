"""A phone's link to the case's own gateways: a round trip's delay on TCP (its handshake too) and
on UDP."""

import asyncio
import json
import socket
import threading
from pathlib import Path


class Radio:
    """`client` is a client.json whose gateways lie behind the link. `rtt` may be changed at any
    time."""

    def __init__(self, net) -> None:
        self.rtt, self.bytes = 0.0, 0
        self.loop = asyncio.new_event_loop()
        threading.Thread(target=self.loop.run_forever, daemon=True).start()
        config = json.loads(net.client.read_text())
        doors = [self._open(int(gateway.split(":")[1])) for gateway in config["gateways"]]
        config["gateways"] = [
            f"127.0.0.1:{asyncio.run_coroutine_threadsafe(d, self.loop).result()}" for d in doors
        ]
        self.client: Path = net.dir / "radio.json"
        self.client.write_text(json.dumps(config))

    async def _open(self, port: int) -> int:
        server = await asyncio.start_server(
            lambda r, w: self._connection(port, r, w), "127.0.0.1", 0
        )
        near = server.sockets[0].getsockname()
        door = socket.socket(type=socket.SOCK_DGRAM)
        door.bind(near)
        self.loop.add_reader(door, self._datagram, door, port, {})
        return near[1]

    def _later(self, send, data: bytes, *to) -> None:
        self.bytes += len(data)
        self.loop.call_later(self.rtt / 2, send, data, *to)

    def _datagram(self, door: socket.socket, port: int, flows: dict) -> None:
        data, phone = door.recvfrom(65535)
        if phone not in flows:
            far = flows[phone] = socket.socket(type=socket.SOCK_DGRAM)
            self.loop.add_reader(far, lambda: self._later(door.sendto, far.recv(65535), phone))
        self._later(flows[phone].sendto, data, ("127.0.0.1", port))

    async def _connection(self, port: int, reader, writer) -> None:
        await asyncio.sleep(self.rtt)
        far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
        await asyncio.gather(
            self._carry(reader, far_writer), self._carry(far_reader, writer), return_exceptions=True
        )

    async def _carry(self, reader, writer) -> None:
        try:
            while data := await reader.read(65536):
                self._later(writer.write, data)
        finally:
            self.loop.call_later(self.rtt / 2 + 0.001, writer.close)
