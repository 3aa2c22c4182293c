import asyncio

from client.phone import Receiver
from protocol.datagrams import REPLY, Packet


def test_a_phone_takes_only_packets_that_name_its_call() -> None:
    async def receive() -> None:
        mine, other = b"a" * 8, b"b" * 8
        receiver = Receiver(mine)
        receiver.datagram_received(Packet(REPLY, other, 0, 0, 1, b"theirs").encode(), None)
        receiver.datagram_received(Packet(REPLY, mine, 0, 0, 1, b"mine").encode(), None)
        assert (receiver.sealed.result(), receiver.others) == (b"mine", {other})

    asyncio.run(receive())
