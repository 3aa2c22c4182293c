"""A client with a `pay` role's key makes the owner's coming hold of ten minutes, but counts it from
20 hours later. The owner then gives the order. With --control it counts from the present."""

import time

from harness.api import Caller
from harness.wallets import Device, issuer
from labs.common import CONTROL
from labs.member_client import MemberClient, new_member, policy_file
from labs.on_harness import SCRATCH, run
from labs.ruled import address_of, derive, seed_of
from protocol.crypto import first_owner
from protocol.encoding import uint
from protocol.transactions import Hold, Note, measured

MINUTE_MS = 60_000


async def case(net):
    net.init(gateways=1, dispatchers=1).start().ready()
    bank, guest, hotel = issuer(net), Device(net, "guest").new(), Device(net, "hotel").new()
    bank("pay", guest.address, 1000)
    guest("claim")
    owner, clerk = first_owner(seed_of(guest.phrase)), new_member()[1]
    roles = ("owner", "govern", owner), ("clerk", "pay", clerk)
    (file := SCRATCH / "policy").write_text(policy_file(roles))
    thief = MemberClient(Caller(net), guest, roles, 1)
    await thief.read(guest("policy", "set", file)["height"])

    tip, to, period = await thief.caller.tip(), address_of(hotel.address), 10 * MINUTE_MS
    start = measured(tip.clock_ms) + (0 if CONTROL else 20 * 60 * MINUTE_MS)
    serial = derive(thief.secret, b"serial", bytes(2))[:16]
    note = Note(to.account, 250, serial, "", thief.own, Hold(0, start + period, False))
    order = b"\x10\x07stay-12" + b"".join(to) + uint(250, 8) + bytes(4 + 2) + uint(period, 8)
    await thief.send(order + uint(start, 8) + uint(tip.time_ms, 8), made=[(note, to)])

    ordered = guest("hold", hotel.address, 250, "--expires-in=10min", "--key=stay-12")
    minutes = round(hotel("holds")[0]["expires_time_ms"] / MINUTE_MS - time.time() / 60)
    return minutes > 10, f"the hold of 10 minutes is `{ordered['status']}`, and lasts for {minutes}"


run(case)
