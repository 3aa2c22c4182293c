"""A relay on loopback, in front of one of the case's own nodes."""

import contextlib
import select
import socket
import socketserver
import threading
from collections.abc import Callable

from harness.network import HOST, Network

Carry = Callable[[socket.socket, socket.socket], None]
"""Moves bytes between the caller's connection and the node's. Both close when it returns."""


def relay(net: Network, node: str, carry: Carry) -> str:
    """Gives the address to call."""
    target = net.address(node)

    class Handler(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with contextlib.suppress(OSError), socket.create_connection(target) as far:
                for end in self.request, far:
                    end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                carry(self.request, far)

    server = net.cleanup.enter_context(socketserver.ThreadingTCPServer((HOST, 0), Handler))
    server.daemon_threads = True
    threading.Thread(target=server.serve_forever, daemon=True).start()
    net.cleanup.callback(server.shutdown)
    return f"{HOST}:{server.server_address[1]}"


def copy(
    near: socket.socket,
    far: socket.socket,
    edit: Callable[[bytes, bool], bytes],
    piece_size: int = 1 << 16,
) -> None:
    """Both ways, until either end closes. `edit` gets each piece, and whether the node sent it."""
    while True:
        for end in select.select([near, far], [], [])[0]:
            if not (piece := end.recv(piece_size)):
                return
            (far if end is near else near).sendall(edit(piece, end is far))
