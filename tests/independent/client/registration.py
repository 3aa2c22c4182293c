"""Registers the devices' keys, which prove nothing until then."""

import asyncio
import os
from itertools import cycle

from client.servers import Network
from client.wallet import Wallet
from protocol.amendments import Amendment, Change
from protocol.encoding import decode, option, sequence, uint
from protocol.proofs import AMEND, DEVICE_GRANT, signed_directive


def registration(wallet: Wallet) -> bytes:
    name = b"check-" + wallet.account[:8].hex().encode()
    holder = uint(len(name), 4) + name + DEVICE_GRANT + wallet.account
    return uint(Change.REGISTER, 1) + holder + wallet.device.key.public + 3 * option(None)


async def register_devices(network: Network, wallets: list[Wallet]) -> None:
    if not (network.operator / "opening").exists():
        return  # Release 0.4.0 made the network, so any certified key proves.
    changes = sequence([registration(wallet) for wallet in wallets])
    for replica in cycle(network.replicas):
        if (history := await replica.register()) and history.amendments:
            if any(changes in each for each in history.amendments):
                return
            last = decode(Amendment.read, history.amendments[-1][:-64])
            time_ms = max(history.time_ms, last.time_ms + 1)
            stamp = uint(history.restored_ms, 8) + uint(time_ms, 8) + os.urandom(8)
            amendment = AMEND + last.revision + stamp + b"\0" + option(None) + changes
            await replica.order(signed_directive(network.genesis, network.authority, amendment))
        await asyncio.sleep(0.1)
