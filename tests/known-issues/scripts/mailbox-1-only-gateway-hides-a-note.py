"""A phone's only gateway has a true certificate, and leaves the notes out of its pages and
listings. With `--control` it hides nothing."""

import asyncio
import contextlib
import ssl

from tally.v1 import public_pb2 as api

from harness.api import GATEWAY_NAME
from harness.program import within
from harness.wallets import Device, client_file, issuer
from labs.common import CONTROL
from labs.on_harness import run
from protocol.datagrams import framed


def front(net):
    own, folder = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER), net.folder / "gateway-0"
    own.load_cert_chain(folder / "cert.pem", folder / "secrets/tls.key")
    trust = ssl.create_default_context(cadata=net.public["authority_pem"])
    for tls in own, trust:
        tls.set_alpn_protocols(["tally/2"])

    async def pass_calls(phone, gateway):
        while piece := await phone.read(1 << 16):
            gateway.write(piece)
        gateway.close()

    async def session(from_phone, to_phone):
        from_gateway, to_gateway = await asyncio.open_connection(
            *net.address("gateway-0"), ssl=trust, server_hostname=GATEWAY_NAME
        )
        calls = asyncio.create_task(pass_calls(from_phone, to_gateway))
        with contextlib.suppress(OSError, EOFError):
            while start := await from_gateway.readexactly(5):
                frame = api.Replies.FromString(
                    await from_gateway.readexactly(int.from_bytes(start[1:]))
                )
                for reply in () if CONTROL else frame.replies:
                    if reply.HasField("notes"):
                        del reply.notes.notes[:], reply.notes.blocks[:]
                    elif reply.HasField("note_positions"):
                        del reply.note_positions.positions[:]
                to_phone.write(framed(frame))
        calls.cancel()
        to_phone.close()

    return asyncio.start_server(session, "127.0.0.1", 0, ssl=own)


async def case(net):
    net.init(gateways=1).start().ready()
    server = await front(net)
    client = client_file(net, [f"127.0.0.1:{server.sockets[0].getsockname()[1]}"])

    def steps():
        bank, phone = issuer(net), Device(net, "phone").new(client=client)
        bank("pay", phone.address, 700)
        assert phone.twin("restored").worth() == 700
        seen = within(15, phone.worth)
        return seen != 700, f"of 700, the phone saw {seen} after 15 s, with no error"

    return await asyncio.to_thread(steps)


run(case)
